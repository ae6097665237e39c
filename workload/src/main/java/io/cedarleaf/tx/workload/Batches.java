package io.cedarleaf.tx.workload;

import com.google.common.base.Throwables;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** Runs blocking work on an index range with bounded concurrency. */
final class Batches {
  /** Handles the indexes from start, inclusive, to end, exclusive. */
  interface Task {
    void runBatch(int start, int end);
  }

  private Batches() {}

  /** Covers 0 to count with batches. Stops at the first failure and throws it. */
  static void runBatches(int count, int batchSize, int concurrency, Task task) {
    var nextStart = new AtomicInteger();
    var failure = new AtomicReference<Throwable>();
    Runnable worker =
        () -> {
          try {
            for (int start = nextStart.getAndAdd(batchSize);
                start < count && failure.get() == null;
                start = nextStart.getAndAdd(batchSize)) {
              task.runBatch(start, Math.min(count, start + batchSize));
            }
          } catch (RuntimeException | Error exception) {
            failure.compareAndSet(null, exception);
          }
        };
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < concurrency; index++) {
        executor.execute(worker);
      }
    }
    Throwable firstFailure = failure.get();
    if (firstFailure != null) {
      Throwables.throwIfUnchecked(firstFailure);
    }
  }
}
