package io.cedarleaf.tx.server.loop;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Finds the least time between the frames of one link that keeps a loop within its frame rate.
 * Turns alone batch little when a loop has many peers, since each has few messages per turn.
 */
final class FrameBudget {
  static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(12);
  private static final long MIN_INTERVAL_NANOS = MICROSECONDS.toNanos(250);

  private final LoopContext context;
  private long intervalNanos;
  private long windowStartNanos;
  private long frameCount;

  FrameBudget(LoopContext context) {
    this.context = context;
    this.windowStartNanos = context.getNowNanos();
  }

  /** Returns 0 while the loop is well within its rate. */
  long getIntervalNanos() {
    return intervalNanos;
  }

  /** Counts a frame in either direction. */
  void countFrame() {
    frameCount++;
  }

  void tick() {
    long nowNanos = context.getNowNanos();
    long allowedCount =
        context.getOptions().batching().maxFrameRate()
            * Math.min(nowNanos - windowStartNanos, SECONDS.toNanos(1))
            / SECONDS.toNanos(1);
    if (frameCount > allowedCount) {
      intervalNanos = Math.clamp(intervalNanos * 9 / 8, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    } else {
      intervalNanos = intervalNanos < MIN_INTERVAL_NANOS ? 0 : intervalNanos * 15 / 16;
    }
    windowStartNanos = nowNanos;
    // Links tend to send in the same tick, so a remainder carries over.
    frameCount = Math.clamp(frameCount - allowedCount, -allowedCount, allowedCount);
  }
}
