package io.cedarleaf.tx.transaction.gateway;

/**
 * Tells overload from a backlog. A stall, latency or a cold leader also makes requests wait, but
 * only under overload do they keep accumulating while congested leaders work at full speed.
 */
final class OverloadDetector {
  /** The wait, in periods, that may accumulate under congestion. */
  private static final double MAX_DELAY_PERIODS = 3;

  private static final double PEAK_DECAY_PER_PERIOD = 0.95;

  /** Overload ends after this many periods without a refusal. */
  private static final int QUIET_PERIOD_COUNT = 4;

  private boolean congested;
  private int lastWaitingCount;
  private double peakFinishedCount = 1;
  private double delayPeriods;
  private int remainingPeriodCount;

  boolean isOverloaded() {
    return remainingPeriodCount > 0;
  }

  /** Notes that a congested and warm leader has answered a request. */
  void recordCongestedRequest() {
    congested = true;
  }

  void recordRefusal() {
    remainingPeriodCount = QUIET_PERIOD_COUNT;
  }

  /** finishedCount requests were answered in the period, and waitingCount wait at its end. */
  void finishPeriod(int finishedCount, int waitingCount) {
    peakFinishedCount =
        Math.max(Math.max(1, finishedCount), peakFinishedCount * PEAK_DECAY_PER_PERIOD);
    double growthPeriods = (waitingCount - lastWaitingCount) / peakFinishedCount;
    if (growthPeriods < 0 || (congested && 2 * finishedCount >= peakFinishedCount)) {
      delayPeriods = waitingCount == 0 ? 0 : Math.max(0, delayPeriods + growthPeriods);
    }
    remainingPeriodCount = Math.max(0, remainingPeriodCount - 1);
    if (delayPeriods > MAX_DELAY_PERIODS) {
      delayPeriods = 0;
      recordRefusal();
    }
    lastWaitingCount = waitingCount;
    congested = false;
  }
}
