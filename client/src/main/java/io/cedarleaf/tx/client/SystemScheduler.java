package io.cedarleaf.tx.client;

import com.google.common.base.Preconditions;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The production scheduler and clock: one daemon thread and the system's time. */
final class SystemScheduler implements Scheduler, ClientClock {
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(1, ClientThread::new);

  private static final class ClientThread extends Thread {
    ClientThread(Runnable task) {
      super(task, "cedartx-client");
      setDaemon(true);
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // runTask reports failures.
  public void schedule(long delayNanos, Runnable task) {
    executor.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void checkBlockingAllowed() {
    Preconditions.checkState(
        !(Thread.currentThread() instanceof ClientThread),
        "a blocking call in a callback of the asynchronous client would deadlock");
  }

  /** Lets the thread end when idle. A shutdown would reject tasks that race with close. */
  @Override
  public void close() {
    executor.setKeepAliveTime(100, TimeUnit.MILLISECONDS);
    executor.allowCoreThreadTimeOut(true);
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getEpochMillis() {
    return System.currentTimeMillis();
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
    }
  }
}
