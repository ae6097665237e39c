package io.cedarleaf.tx.server.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A Netty event loop that works in turns: it polls its sockets, runs the ready tasks, and then runs
 * one task that ends the turn. Netty's own queues cannot order a task after all of that input.
 */
public final class TurnEventLoop extends SingleThreadIoEventLoop {
  /** Tasks that add more tasks delay the sockets and the end of the turn by at most this long. */
  private static final long TASK_QUANTUM_MILLIS = 2;

  /** The kernel's default timer slack. A shorter sleep would take this long too. */
  private static final long MIN_SLEEP_NANOS = 50_000;

  private final LongSupplier turnIntervalNanos;
  private @Nullable Runnable turnEndTask;

  private long pollNanos = System.nanoTime();

  /**
   * turnIntervalNanos gives the least time between two polls. No input wakes the thread meanwhile.
   */
  public TurnEventLoop(
      IoEventLoopGroup parent,
      Executor executor,
      IoHandlerFactory handlerFactory,
      LongSupplier turnIntervalNanos) {
    super(
        parent,
        executor,
        handlerFactory,
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASK_QUANTUM_MILLIS);
    this.turnIntervalNanos = turnIntervalNanos;
  }

  /** Runs task before the next poll or, if called by such a task, after it. Not thread-safe. */
  public void scheduleTurnEnd(Runnable task) {
    turnEndTask = task;
  }

  @Override
  protected int runIo() {
    Runnable task = turnEndTask;
    if (task != null) {
      turnEndTask = null;
      task.run();
      runAllTasks(MILLISECONDS.toNanos(TASK_QUANTUM_MILLIS));
    }
    waitForNextTurn();
    return super.runIo();
  }

  /** The poll blocks unless this is true. */
  @Override
  protected boolean hasTasks() {
    return turnEndTask != null || isShuttingDown() || super.hasTasks();
  }

  private void waitForNextTurn() {
    long nowNanos = System.nanoTime();
    long sleepNanos = pollNanos + turnIntervalNanos.getAsLong() - nowNanos;
    pollNanos = nowNanos;
    if (sleepNanos > MIN_SLEEP_NANOS) {
      pollNanos += sleepNanos;
      LockSupport.parkNanos(sleepNanos);
    }
  }
}
