package io.cedarleaf.tx.server.loop.disk;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cedarleaf.tx.server.loop.context.SharedRate;

/**
 * Makes the snapshots and comparisons of a loop yield to its saves. They read on other threads, but
 * take the same cores, so they slow down while the loop has writes and its ticks are late.
 */
public final class RepairPacer {
  /** A loop with headroom has shorter turns, and waits less for a core. */
  private static final long MAX_LAG_NANOS = MILLISECONDS.toNanos(2);

  private static final int SMOOTHING_TICKS = 32;

  private final SharedRate rate = new SharedRate();
  private long meanLagNanos;
  private long yieldingBytesPerSecond;

  /** Call it in each tick. catchUpRate is in bytes per second, and 0 on a loop without writes. */
  public void recordTick(long lagNanos, long catchUpRate) {
    meanLagNanos += (lagNanos - meanLagNanos) / SMOOTHING_TICKS;
    // The rate of a catch-up exceeds that of the writes, so a repair always ends.
    // mutation repair-yields: replace `catchUpRate` with `0`
    yieldingBytesPerSecond = meanLagNanos > MAX_LAG_NANOS ? catchUpRate : 0;
  }

  /** Counts a read of sizeBytes that began at startNanos. Returns when the next may begin. */
  public long addWork(long sizeBytes, long startNanos) {
    return yieldingBytesPerSecond == 0
        ? startNanos
        : rate.addWork(sizeBytes, yieldingBytesPerSecond, startNanos);
  }
}
