package io.cedarleaf.tx.workload.history;

import io.cedarleaf.tx.client.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Delays and loops over futures, driven by a scheduler instead of threads. */
public final class AsyncLoops {
  /** The body of a loop. It is called on the scheduler. */
  @FunctionalInterface
  public interface Iteration {
    /** Starts the next iteration of loop loopIndex, or returns null to end that loop. */
    @Nullable CompletableFuture<?> startNext(int loopIndex);
  }

  private final Scheduler scheduler;
  private final Iteration iteration;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private int runningCount;

  private AsyncLoops(Scheduler scheduler, int loopCount, Iteration iteration) {
    this.scheduler = scheduler;
    this.iteration = iteration;
    runningCount = loopCount;
  }

  public static CompletableFuture<Void> createDelay(Scheduler scheduler, long delayNanos) {
    var timer = new CompletableFuture<Void>();
    scheduler.schedule(delayNanos, () -> timer.complete(null));
    return timer;
  }

  /** Runs loopCount (at least 1) concurrent loops. The first failure ends them all. */
  public static CompletableFuture<Void> runLoops(
      Scheduler scheduler, int loopCount, Iteration iteration) {
    var loops = new AsyncLoops(scheduler, loopCount, iteration);
    for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
      loops.scheduleIteration(loopIndex);
    }
    return loops.result;
  }

  private void scheduleIteration(int loopIndex) {
    scheduler.schedule(
        0,
        () -> {
          try {
            runIteration(loopIndex);
          } catch (RuntimeException failure) {
            result.completeExceptionally(new CompletionException(failure));
          }
        });
  }

  // Each iteration is a new task, since a chain of composed futures would grow without bound.
  @SuppressWarnings("FutureReturnValueIgnored")
  private void runIteration(int loopIndex) {
    CompletableFuture<?> next = result.isDone() ? null : iteration.startNext(loopIndex);
    if (next != null) {
      next.whenComplete(
          (_, failure) -> {
            if (failure == null) {
              scheduleIteration(loopIndex);
            } else {
              result.completeExceptionally(failure);
            }
          });
    } else if (--runningCount == 0) {
      result.complete(null);
    }
  }
}
