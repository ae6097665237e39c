package io.cedarleaf.tx.storage.runtime;

/** The event loop, clock and background threads that one loop's log and store run on. */
public interface StorageEnvironment {
  long getNowNanos();

  /** Runs task on the loop after the tasks that are ready now. Called from any thread. */
  void execute(Runnable task);

  /** Runs task on the loop after delayNanos. Called on the loop. */
  void schedule(long delayNanos, Runnable task);

  /**
   * Runs a blocking task off the loop. Called from any thread. Storage orders its tasks and bounds
   * their number itself, so use a cached thread pool. No task waits for another, so a simulation
   * may run them on the loop's thread, after any delay and in any order.
   */
  void executeInBackground(Runnable task);

  /**
   * Like executeInBackground, for the log's writes and syncs. Called on the loop, one at a time.
   */
  default void executeOnLogThread(Runnable task) {
    executeInBackground(task);
  }

  /**
   * Like execute, for the task that acknowledges a durable frame of the log. Called on the thread
   * that has written the frame, and may block it.
   */
  default void executeAfterLogWrite(Runnable task) {
    execute(task);
  }

  /** Like executeInBackground, for the store's writes and the reads that commits wait for. */
  default void executeOnStoreThread(Runnable task) {
    executeInBackground(task);
  }

  /**
   * Returns how fast work that no commit waits for may run, as a multiple of the loop's write rate.
   * It is infinite while the loop has time. Called on the loop.
   */
  default double getBackgroundSpeed() {
    return Double.POSITIVE_INFINITY;
  }

  /** Returns whether pools overwrite released memory, which exposes a view that outlives it. */
  default boolean poisonsMemory() {
    return false;
  }

  /** Returns the budget that all loops of the node share. The default has no practical limit. */
  default NodeMemoryBudget getMemoryBudget() {
    return NodeMemoryBudget.UNLIMITED;
  }

  /** Must stop the node. Called from any thread. Callbacks of the failed operation never run. */
  void reportFatalError(Throwable error);
}
