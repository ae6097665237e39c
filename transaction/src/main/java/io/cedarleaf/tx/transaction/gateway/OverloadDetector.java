package io.cedarleaf.tx.transaction.gateway;

/**
 * Tells overload from a backlog. A stall, a failover, a cold process and a burst all make requests
 * wait, and most end before a timeout does. So a loop is overloaded only if its backlog grows while
 * congested leaders answer, and requests no longer start in time, or will not within 3 s. Counts
 * are per period of {@link CreditQueue#PERIOD_NANOS}. See journal/late-shedding.md.
 */
final class OverloadDetector {
  /** Replies come in bursts, so one period says little about a rate. */
  private static final int SMOOTHING_PERIOD_COUNT = 4;

  /** After a stall, credits need this long to reach the capacity. */
  private static final int MIN_CONGESTED_PERIOD_COUNT = 8;

  /** A process compiles its code only under load, so its first congestion shows no capacity. */
  private static final int COLD_PERIOD_COUNT = 32;

  /** How far ahead the demand above the capacity is projected. */
  private static final int HORIZON_PERIOD_COUNT = 12;

  /** A half-life of 17 s, which outlasts the moves of leaders after a failure. */
  private static final double CAPACITY_DECAY_PER_PERIOD = 0.99;

  /** Overload ends once the refusals are below this part of the excess that started it. */
  private static final double END_SHARE = 0.25;

  /** Half of the one refusal for three answers that a client gets while it sheds load itself. */
  private static final double MAX_END_EXCESS = 1.0 / 6;

  /** Keeps a queue shrinking in an overload that started with almost no excess. */
  private static final double MIN_EXCESS = 0.05;

  private boolean congested;
  private long consecutiveCongestedCount;
  private long totalCongestedCount;
  private int refusedCount;
  private int lastWaitingCount;
  private long longestWaitNanos;
  private long permittedWaitNanos;
  private double meanFinishedCount;
  private double meanRefusedCount;
  private double meanUnservedCount;
  private double capacityCount;
  private double excess;

  /**
   * Returns the unserved demand at the start of the overload as a multiple of the capacity, or 0 if
   * there is no overload.
   */
  double getExcess() {
    return excess;
  }

  /** Notes that a congested leader has answered a request. */
  void recordCongestedRequest() {
    congested = true;
  }

  /** Notes that a request has waited for a congested leader for waitedNanos of permittedNanos. */
  void recordWait(long waitedNanos, long permittedNanos) {
    longestWaitNanos = Math.max(longestWaitNanos, waitedNanos);
    permittedWaitNanos = Math.max(permittedWaitNanos, permittedNanos);
  }

  /** Notes that a request for a congested leader was refused. */
  void recordRefusal() {
    refusedCount++;
  }

  /** finishedCount requests were answered in the period, and waitingCount wait at its end. */
  void finishPeriod(int finishedCount, int waitingCount) {
    consecutiveCongestedCount = congested ? consecutiveCongestedCount + 1 : 0;
    totalCongestedCount += congested ? 1 : 0;
    meanFinishedCount = smoothCount(meanFinishedCount, finishedCount);
    meanRefusedCount = smoothCount(meanRefusedCount, refusedCount);
    int unservedCount = waitingCount - lastWaitingCount + refusedCount;
    meanUnservedCount = congested ? smoothCount(meanUnservedCount, unservedCount) : 0;
    capacityCount = Math.max(meanFinishedCount, capacityCount * CAPACITY_DECAY_PER_PERIOD);
    if (excess > 0) {
      double endExcess = Math.min(MAX_END_EXCESS, END_SHARE * excess);
      // mutation flow-overload-end: replace `endExcess * meanFinishedCount` with `1`
      if (meanRefusedCount <= endExcess * meanFinishedCount || (!congested && refusedCount == 0)) {
        excess = 0;
      }
    } else if (consecutiveCongestedCount >= MIN_CONGESTED_PERIOD_COUNT
        && meanUnservedCount > 0
        && (isMissingDeadlines() || willMissDeadlines(waitingCount))) {
      excess = Math.max(MIN_EXCESS, meanUnservedCount / Math.max(1, capacityCount));
      meanRefusedCount = Math.max(meanRefusedCount, meanUnservedCount);
    }
    lastWaitingCount = waitingCount;
    congested = false;
    refusedCount = 0;
    longestWaitNanos = 0;
    permittedWaitNanos = 0;
  }

  /** The refusal of a request with a short timeout does not count beside longer ones. */
  private boolean isMissingDeadlines() {
    return refusedCount > 0 && 2 * longestWaitNanos >= permittedWaitNanos;
  }

  /**
   * Lost capacity is not projected, since placement soon restores most of it. Nor is a backlog that
   * has not waited here, such as one that clients have moved after a failover.
   */
  private boolean willMissDeadlines(int waitingCount) {
    // mutation flow-cold-loop: replace condition with `false`
    if (totalCongestedCount < COLD_PERIOD_COUNT) {
      return false;
    }
    // mutation flow-lost-capacity: replace `capacityCount - meanFinishedCount` with `0`
    double excessCount = meanUnservedCount - (capacityCount - meanFinishedCount);
    double projectedCount = waitingCount + HORIZON_PERIOD_COUNT * Math.max(0, excessCount);
    // mutation flow-backlog-after-stall: replace `4 * longestWaitNanos` with `Long.MAX_VALUE`
    return 4 * longestWaitNanos > permittedWaitNanos
        && projectedCount * CreditQueue.PERIOD_NANOS > capacityCount * permittedWaitNanos;
  }

  private static double smoothCount(double meanCount, int count) {
    return meanCount + (count - meanCount) / SMOOTHING_PERIOD_COUNT;
  }
}
