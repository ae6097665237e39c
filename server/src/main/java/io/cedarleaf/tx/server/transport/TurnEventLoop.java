package io.cedarleaf.tx.server.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A Netty event loop that works in turns: it polls its sockets, runs the ready tasks, and then runs
 * one task that ends the turn. Netty's own queues cannot order a task after all of that input.
 */
public final class TurnEventLoop extends SingleThreadIoEventLoop {
  /** Tasks that add more tasks delay the sockets and the end of the turn by at most this long. */
  private static final long TASK_QUANTUM_MILLIS = 2;

  private @Nullable Runnable turnEndTask;

  TurnEventLoop(IoEventLoopGroup parent, Executor executor, IoHandlerFactory handlerFactory) {
    super(
        parent,
        executor,
        handlerFactory,
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASK_QUANTUM_MILLIS);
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
    return super.runIo();
  }

  /** The poll blocks unless this is true. */
  @Override
  protected boolean hasTasks() {
    return turnEndTask != null || isShuttingDown() || super.hasTasks();
  }
}
