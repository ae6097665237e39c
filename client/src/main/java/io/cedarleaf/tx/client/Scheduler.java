package io.cedarleaf.tx.client;

/** Runs the client's tasks one at a time, and never inside the call that submits them. */
public interface Scheduler {
  /** Runs task after delayNanos, which may be 0. Any thread that uses the client may call this. */
  void schedule(long delayNanos, Runnable task);

  /** Throws IllegalStateException if blocking the current thread would stop the scheduler. */
  default void checkBlockingAllowed() {}

  /** Called by the client's last task. Tasks that are already scheduled must still run. */
  default void close() {}
}
