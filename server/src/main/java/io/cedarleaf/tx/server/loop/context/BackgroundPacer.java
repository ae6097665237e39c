package io.cedarleaf.tx.server.loop.context;

import static io.cedarleaf.tx.transaction.runtime.ReplicatedLog.AMPLE_DISK_SECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Makes the background work of a loop yield to its saves: snapshots, their verification,
 * comparisons and the collection of garbage. That work runs on other threads, but takes the same
 * cores. So its speed, a multiple of the write rate, falls as the loop's ticks become late. See
 * journal/background-pacing.md.
 */
public final class BackgroundPacer {
  /** The timer of an idle loop is up to this late. */
  private static final long IDLE_LAG_NANOS = MILLISECONDS.toNanos(1);

  /** The further lag at which the speed is 1. */
  private static final double UNIT_LAG_NANOS = MILLISECONDS.toNanos(3);

  /** With ample disk space. A repair ends under any overload. */
  private static final double MIN_SPEED = 0.5;

  /** Speed 1 for a node with few writes. */
  private static final double MIN_UNIT_BYTES_PER_SECOND = 8 << 20;

  private static final int SMOOTHING_TICKS = 32;

  private final SharedRate rate;
  private long meanLagNanos;
  private double speed = Double.POSITIVE_INFINITY;
  private double unitBytesPerSecond;

  /** All loops of a node share rate, so that one transfer can use all of it. */
  BackgroundPacer(SharedRate rate) {
    this.rate = rate;
  }

  /**
   * Call it in each tick.
   *
   * @param writeBytesPerSecond that of the node's logs, or 0 on a loop without load
   * @param diskSeconds the time until the disk is full, up to AMPLE_DISK_SECONDS
   */
  public void recordTick(long lagNanos, double writeBytesPerSecond, int diskSeconds) {
    // A snapshot retains space until it ends, and a collection frees it.
    double urgency = (double) AMPLE_DISK_SECONDS / Math.max(1, diskSeconds);
    double minSpeed = MIN_SPEED * urgency * urgency;
    meanLagNanos += (lagNanos - meanLagNanos) / SMOOTHING_TICKS;
    unitBytesPerSecond = Math.max(MIN_UNIT_BYTES_PER_SECOND, writeBytesPerSecond);
    // mutation repair-yields: replace `writeBytesPerSecond == 0` with `true`
    speed =
        writeBytesPerSecond == 0 || meanLagNanos <= IDLE_LAG_NANOS
            ? Double.POSITIVE_INFINITY
            : Math.max(minSpeed, UNIT_LAG_NANOS / (meanLagNanos - IDLE_LAG_NANOS));
  }

  /** Returns infinity while the loop has no load, or its ticks are on time. */
  public double getSpeed() {
    return speed;
  }

  /** Counts a read of sizeBytes that began at startNanos. Returns when the next may begin. */
  public long addWork(long sizeBytes, long startNanos) {
    return Double.isInfinite(speed)
        ? startNanos
        : rate.addWork(sizeBytes, (long) (speed * unitBytesPerSecond), startNanos);
  }
}
