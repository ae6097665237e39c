package io.cedarleaf.tx.storage.kv;

import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Makes a background write or sync that fails with ENOSPC as final as any other. RocksDB would
 * repeat it, and report nothing. The callbacks with a BackgroundErrorReason are unusable, because
 * that Java enum lacks the reasons for flushes and manifests. Thread-safe.
 */
final class CompactionFailureListener extends AbstractEventListener {
  private volatile @Nullable Status failure;

  CompactionFailureListener() {
    super(EnabledEventCallback.ON_ERROR_RECOVERY_COMPLETED);
  }

  /** Until then, RocksDB itself fails each flush. */
  @Override
  public void onErrorRecoveryCompleted(Status error) {
    failure = error;
  }

  void throwIfFailed() throws RocksDBException {
    Status error = failure;
    if (error != null) {
      throw new RocksDBException(error);
    }
  }
}
