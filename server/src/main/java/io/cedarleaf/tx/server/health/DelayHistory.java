package io.cedarleaf.tx.server.health;

import java.time.Duration;

/** The longest delay of one resource or link in each recent interval, and which were excessive. */
final class DelayHistory {
  static final int PEER_FACTOR = 3;
  private static final int WINDOW_INTERVAL_COUNT = 16;

  private static final int PERSISTENT_INTERVAL_COUNT = 8;

  /** A delay is excessive above PEER_FACTOR times the peers' delay plus this. */
  private final long toleranceNanos;

  private final int minExcessiveCount;
  private long currentNanos;
  private long previousNanos;
  private int emptyIntervalCount;

  /** Bit i is set if the delay was excessive i intervals ago. */
  private int excessiveBits;

  private long excessiveNanos;

  private DelayHistory(Duration tolerance, int minExcessiveCount) {
    this.toleranceNanos = tolerance.toNanos();
    this.minExcessiveCount = minExcessiveCount;
  }

  /** A stall counts in each interval that it lasts, so one of under 500 ms is ignored. */
  static DelayHistory createForIo() {
    return new DelayHistory(Duration.ofMillis(25), 4);
  }

  /** A scheduler shortens the waits of a starved thread, but a commit has many of them. */
  static DelayHistory createForCpu() {
    return new DelayHistory(Duration.ofMillis(8), 6);
  }

  /** A delayNanos of 0 is no sample. */
  void addSample(long delayNanos) {
    currentNanos = Math.max(currentNanos, delayNanos);
  }

  /** Returns the longest delay since the last finished interval that had a sample began, or 0. */
  long getRecentNanos() {
    return Math.max(currentNanos, previousNanos);
  }

  void finishInterval(long peerDelayNanos) {
    excessiveBits = (excessiveBits << 1) & ((1 << WINDOW_INTERVAL_COUNT) - 1);
    if (currentNanos > PEER_FACTOR * peerDelayNanos + toleranceNanos) {
      excessiveBits |= 1;
      excessiveNanos = currentNanos;
    }
    emptyIntervalCount = currentNanos > 0 ? 0 : emptyIntervalCount + 1;
    if (currentNanos > 0 || emptyIntervalCount >= WINDOW_INTERVAL_COUNT) {
      previousNanos = currentNanos;
    }
    currentNanos = 0;
  }

  /**
   * Returns whether each of the last PERSISTENT_INTERVAL_COUNT intervals had an excessive delay.
   */
  boolean isPersistent() {
    return Integer.numberOfTrailingZeros(~excessiveBits) >= PERSISTENT_INTERVAL_COUNT;
  }

  /** Returns the last excessive delay if enough intervals of the window had one, and else 0. */
  long getSlowDelayNanos() {
    return Integer.bitCount(excessiveBits) >= minExcessiveCount ? excessiveNanos : 0;
  }
}
