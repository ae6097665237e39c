package io.cedarleaf.tx.storage.blob;

/**
 * Spreads a collector's work over time. At speed 1, the collector passes over bytes or rows as fast
 * as they are written, and by idleRate faster.
 */
public final class CollectionPacer {
  /**
   * The least limit for the speed. Above 1, a collection outruns the writes, and so always ends.
   */
  private static final double MIN_SPEED_LIMIT = 1.5;

  private static final double AVERAGING_SECONDS = 10;
  private static final double NANOS_PER_SECOND = 1e9;

  private final double idleRate;
  private double writeRate;
  private long lastWrittenCount;
  private long lastNanos;
  private boolean hasUpdate;

  /** idleRate is per second, in the unit of all counts. */
  public CollectionPacer(double idleRate) {
    this.idleRate = idleRate;
  }

  /** Returns the highest speed at which garbage may be freed at a loop's backgroundSpeed. */
  public static double computeSpeedLimit(double backgroundSpeed) {
    // mutation collection-outruns-writes: replace statement with `return backgroundSpeed;`
    return Math.max(MIN_SPEED_LIMIT, backgroundSpeed);
  }

  /** writtenCount is the total so far, without the collector's own writes. */
  public void updateWriteRate(long nowNanos, long writtenCount) {
    if (hasUpdate) {
      double elapsedSeconds = (nowNanos - lastNanos) / NANOS_PER_SECOND;
      double recentCount =
          writeRate * AVERAGING_SECONDS + (double) (writtenCount - lastWrittenCount);
      writeRate = recentCount / (AVERAGING_SECONDS + elapsedSeconds);
    }
    hasUpdate = true;
    lastNanos = nowNanos;
    lastWrittenCount = writtenCount;
  }

  public long computeDelayNanos(double collectedCount, double speed) {
    return (long) (NANOS_PER_SECOND * collectedCount / (speed * (writeRate + idleRate)));
  }
}
