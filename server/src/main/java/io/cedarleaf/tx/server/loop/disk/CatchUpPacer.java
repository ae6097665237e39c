package io.cedarleaf.tx.server.loop.disk;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cedarleaf.tx.server.loop.context.LoopContext;

/**
 * Limits the rate at which a loop under load sends its log to followers that no commit waits for.
 * At full speed, a returning node's backlog saturates its peers. See journal/slow-nodes.md.
 */
public final class CatchUpPacer {
  public static final int MAX_FETCH_BYTES = 256 << 10;

  /** A backlog is proportional to the write rate, and so is the rate of its transfer. */
  private static final double WRITE_RATE_FACTOR = 1.5;

  private static final double MIN_BYTES_PER_SECOND = 8 << 20;
  private static final double IDLE_BYTES_PER_SECOND = 64 << 10;
  private static final long SECOND_NANOS = SECONDS.toNanos(1);

  /** Commits may need the follower meanwhile, if another fails. */
  private static final long MAX_DELAY_NANOS = SECOND_NANOS;

  private final LoopContext context;
  private long windowStartNanos;
  private long windowStartBytes;
  private double writeBytesPerSecond;
  private long nextSendNanos;

  CatchUpPacer(LoopContext context) {
    this.context = context;
    windowStartNanos = context.getNowNanos();
    nextSendNanos = windowStartNanos;
  }

  public double getWriteRate() {
    return writeBytesPerSecond;
  }

  public boolean isActive() {
    return writeBytesPerSecond > IDLE_BYTES_PER_SECOND;
  }

  /** Returns the limit in bytes per second, which applies while this pacer is active. */
  private long getRate() {
    return (long) Math.max(MIN_BYTES_PER_SECOND, WRITE_RATE_FACTOR * writeBytesPerSecond);
  }

  /** appendedBytes is the total that the loop has written to its log. */
  void updateWriteRate(long appendedBytes) {
    long elapsedNanos = context.getTaskStartNanos() - windowStartNanos;
    if (elapsedNanos >= SECOND_NANOS) {
      writeBytesPerSecond =
          (double) (appendedBytes - windowStartBytes) * SECOND_NANOS / elapsedNanos;
      windowStartNanos += elapsedNanos;
      windowStartBytes = appendedBytes;
    }
  }

  /** Runs task, which sends sizeBytes, once the earlier tasks have used up their time. */
  public void scheduleSend(long sizeBytes, Runnable task) {
    long nowNanos = context.getTaskStartNanos();
    long delayNanos = Math.clamp(nextSendNanos - nowNanos, 0, MAX_DELAY_NANOS);
    nextSendNanos = nowNanos + delayNanos + sizeBytes * SECOND_NANOS / getRate();
    context.schedule(delayNanos, task);
  }
}
