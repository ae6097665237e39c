package io.cedarleaf.tx.server.loop.placement;

import java.time.Duration;

/**
 * Limits the load that a new process gets as a leader. Until it has compiled a leader's code and
 * filled its record index, it is several times slower than its reported load suggests. See
 * journal/successors.md.
 */
final class SlowStart {
  /** The time from its first leadership after which a process is as fast as its peers. */
  private static final long DURATION_NANOS = Duration.ofSeconds(40).toNanos();

  /** The limit for a process whose progress is half of this one's. */
  private static final double HALFWAY_COST = 0.5;

  /** A saturated loop still lacks speed, and leaves the compiler little CPU time. */
  private static final int SATURATED_DIVISOR = 3;

  /** How much longer a new process takes for a leader's work. */
  private static final double MAX_SURCHARGE = 3;

  private long progressNanos;

  /** Counts elapsedNanos, from the first call with isLeading on. */
  void addProgress(long elapsedNanos, boolean isLeading, boolean isSaturated) {
    if (isLeading || progressNanos > 0) {
      progressNanos =
          Math.min(
              DURATION_NANOS,
              progressNanos + (isSaturated ? elapsedNanos / SATURATED_DIVISOR : elapsedNanos));
    }
  }

  /** Returns the part of this loop's slow start that remains. */
  int getRemainingPercent() {
    return (int) (100 - 100 * progressNanos / DURATION_NANOS);
  }

  /** Returns whether a peer with remainingPercent is over half of a slow start ahead. */
  boolean isFarBehind(int remainingPercent) {
    return getRemainingPercent() - remainingPercent > 50;
  }

  /** Returns the factor by which a cost grows on a peer with remainingPercent. */
  double getCostFactor(int remainingPercent) {
    return Math.max(
        1,
        (100 + MAX_SURCHARGE * remainingPercent) / (100 + MAX_SURCHARGE * getRemainingPercent()));
  }

  /**
   * Returns the total cost of the groups that a peer with remainingPercent may lead. Costs are
   * measured on this process, so there is no limit for a peer that is at least as far.
   */
  double getCostLimit(int remainingPercent) {
    int gapPercent = remainingPercent - getRemainingPercent();
    return gapPercent <= 0
        ? Double.POSITIVE_INFINITY
        : HALFWAY_COST * (100 - remainingPercent) / gapPercent;
  }
}
