package io.cedarleaf.tx.server.monitoring;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a query at most once at a time, so that callers who give up leave no queue of work behind.
 * Each caller gets the result of a run that started after its call. Thread-safe.
 */
public final class SharedQuery<T> {
  private final Supplier<CompletableFuture<T>> query;
  private boolean running;
  private @Nullable CompletableFuture<T> nextResult;

  public SharedQuery(Supplier<CompletableFuture<T>> query) {
    this.query = query;
  }

  public CompletableFuture<T> requestResult() {
    CompletableFuture<T> result;
    synchronized (this) {
      if (nextResult == null) {
        nextResult = new CompletableFuture<>();
      }
      // A caller that disconnects must not cancel the shared future.
      result = nextResult.copy();
    }
    startNextRun();
    return result;
  }

  private void startNextRun() {
    CompletableFuture<T> result;
    synchronized (this) {
      // mutation port-shared-query: delete `running ||`
      if (running || nextResult == null) {
        return;
      }
      running = true;
      result = nextResult;
      nextResult = null;
    }
    var _ =
        CompletableFuture.completedFuture(query)
            .thenCompose(Supplier::get)
            .whenComplete((value, failure) -> finishRun(result, value, failure));
  }

  private void finishRun(CompletableFuture<T> result, T value, @Nullable Throwable failure) {
    synchronized (this) {
      running = false;
    }
    if (failure == null) {
      result.complete(value);
    } else {
      result.completeExceptionally(failure);
    }
    startNextRun();
  }
}
