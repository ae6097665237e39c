package io.cedarleaf.tx.storage.scrub;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;

/**
 * The pace of file checks and replica comparisons.
 *
 * @param interval the time between the end of a pass and the start of the next
 * @param bytesPerSecond the limit on the rate at which files are read
 * @param stepBytes the size of one read and of one slice; must be equal on all nodes
 */
public record ScrubOptions(Duration interval, long bytesPerSecond, int stepBytes) {
  public static final ScrubOptions DEFAULT =
      new ScrubOptions(Duration.ofHours(6), 16 << 20, 512 << 10);

  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(1);

  /** Returns the share of one of loopCount loops. */
  public ScrubOptions divideRate(int loopCount) {
    return new ScrubOptions(interval, bytesPerSecond / loopCount, stepBytes);
  }

  /** Returns the delay of the first pass after a start, and of a repeated step. */
  public long getRetryDelayNanos() {
    return Math.min(interval.toNanos(), MAX_RETRY_DELAY.toNanos());
  }

  /** Returns the delay after a step of sizeBytes. */
  public long getDelayNanos(long sizeBytes) {
    return SECONDS.toNanos(sizeBytes) / bytesPerSecond;
  }
}
