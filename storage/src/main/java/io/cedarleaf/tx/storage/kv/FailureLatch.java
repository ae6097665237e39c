package io.cedarleaf.tx.storage.kv;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Refuses all writes after the first failure. After a failed sync the kernel may drop the unwritten
 * pages, so a second sync would succeed without them. Guard it with the lock of those writes.
 */
public final class FailureLatch {
  /** Writes or syncs. */
  public interface Operation<E extends Exception> {
    void run() throws E;
  }

  private @Nullable Throwable firstFailure;

  public <E extends Exception> void runOperation(Operation<E> operation) throws E {
    if (firstFailure != null) {
      throw new UncheckedIOException(
          new IOException("an earlier write or sync failed: " + firstFailure, firstFailure));
    }
    try {
      operation.run();
    } catch (Throwable failure) {
      // mutation repair-no-sync-retry: delete statement
      firstFailure = failure;
      throw failure;
    }
  }
}
