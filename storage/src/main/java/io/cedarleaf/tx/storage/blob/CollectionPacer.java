package io.cedarleaf.tx.storage.blob;

/**
 * Spreads the collector's work over time. At speed 1, the collector passes over files as fast as
 * writes fill new ones, and by IDLE_BYTES_PER_SECOND faster.
 */
final class CollectionPacer {
  private static final double IDLE_BYTES_PER_SECOND = 16 << 20;
  private static final double AVERAGING_SECONDS = 10;
  private static final double NANOS_PER_SECOND = 1e9;

  private double writeBytesPerSecond;
  private long lastWrittenBytes;
  private long lastNanos;
  private boolean hasUpdate;

  /** writtenBytes is the total so far, without the collector's own copies. */
  void updateWriteRate(long nowNanos, long writtenBytes) {
    if (hasUpdate) {
      double elapsedSeconds = (nowNanos - lastNanos) / NANOS_PER_SECOND;
      double recentBytes =
          writeBytesPerSecond * AVERAGING_SECONDS + (double) (writtenBytes - lastWrittenBytes);
      writeBytesPerSecond = recentBytes / (AVERAGING_SECONDS + elapsedSeconds);
    }
    hasUpdate = true;
    lastNanos = nowNanos;
    lastWrittenBytes = writtenBytes;
  }

  long computeDelayNanos(double fileBytes, double speed) {
    return (long)
        (NANOS_PER_SECOND * fileBytes / (speed * (writeBytesPerSecond + IDLE_BYTES_PER_SECOND)));
  }
}
