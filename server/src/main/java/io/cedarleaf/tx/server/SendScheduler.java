package io.cedarleaf.tx.server;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a call sends its responses. Normally each loop turn that adds one wakes the call's
 * thread. With many requests unanswered, they wait for the call's next input, which wakes that
 * thread anyway. See journal/client-port.md.
 */
final class SendScheduler {
  static final int MIN_UNANSWERED_COUNT = 16;
  static final long MAX_DELAY_MICROS = 1_000;

  /** A client with a fixed concurrency waits for at most this part of its responses. */
  private static final int MAX_DELAYED_DIVISOR = 4;

  private final EventLoop callThread;
  private final Runnable sendTask;
  private final AtomicBoolean sendScheduled = new AtomicBoolean();

  /** Responses with a lower number wait. Positive only while timer is pending. */
  private volatile long wakeUpResponseNumber;

  private @Nullable Future<?> timer;

  /** sendAction sends all responses that were added before it began. It runs on callThread. */
  SendScheduler(EventLoop callThread, Runnable sendAction) {
    this.callThread = callThread;
    sendTask =
        () -> {
          wakeUpResponseNumber = 0;
          sendScheduled.set(false);
          sendAction.run();
        };
  }

  /** Must be called after the call's responseNumber-th response was added. Thread-safe. */
  void recordResponse(long responseNumber, Executor afterTurn) {
    if (responseNumber >= wakeUpResponseNumber
        && !sendScheduled.get()
        && sendScheduled.compareAndSet(false, true)) {
      afterTurn.execute(() -> callThread.execute(sendTask));
    }
  }

  /** Must be called on the call's thread before it sends responses, of which it has addedCount. */
  void recordSend(long addedCount, long unansweredCount) {
    if (unansweredCount >= MIN_UNANSWERED_COUNT) {
      if (timer != null) {
        timer.cancel(false);
      }
      timer = callThread.schedule(sendTask, MAX_DELAY_MICROS, MICROSECONDS);
      wakeUpResponseNumber = addedCount + unansweredCount / MAX_DELAYED_DIVISOR;
    }
  }
}
