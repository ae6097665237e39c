package io.cedarleaf.tx.transaction.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cedarleaf.tx.transaction.runtime.LoopContext;

/**
 * Adapts the work that one loop has in progress to what the cluster finishes promptly. Beyond that,
 * more concurrency only adds timeouts and resends, which lower the throughput.
 */
final class ConcurrencyLimit {
  private static final long TARGET_LATENCY_NANOS = MILLISECONDS.toNanos(100);
  private static final long WINDOW_MILLIS = 50;
  private static final int MIN_LIMIT = 128;

  private final LoopContext context;
  private final int maxLimit;
  private int limit = MIN_LIMIT;
  private int cost;

  private long windowEndNanos;
  private int peakCost;
  private int fastCount;
  private int slowCount;

  /** Fast commits minus slow ones. */
  private int commitBalance;

  ConcurrencyLimit(LoopContext context, int maxLimit) {
    this.context = context;
    this.maxLimit = maxLimit;
    this.windowEndNanos = context.getNowNanos();
  }

  boolean hasCapacity() {
    return cost < Math.min(limit, maxLimit);
  }

  int getCost() {
    return cost;
  }

  void acquire(int requestCost) {
    cost += requestCost;
    peakCost = Math.max(peakCost, cost);
  }

  void release(int requestCost) {
    cost -= requestCost;
  }

  void recordLatency(long latencyNanos, boolean isCommit) {
    boolean slow = latencyNanos > TARGET_LATENCY_NANOS;
    if (isCommit) {
      commitBalance += slow ? -1 : 1;
    }
    if (slow) {
      slowCount++;
    } else {
      fastCount++;
    }
  }

  void tick() {
    if (!context.hasPassed(windowEndNanos)) {
      return;
    }
    // One slow home delays every read of a hot counter, and fewer reads would be no faster.
    if (slowCount > fastCount && commitBalance <= 0) {
      limit = Math.min(limit, peakCost) * 7 / 8;
    } else if (fastCount > 0) {
      limit = Math.max(limit, slowCount * 10 < fastCount ? peakCost * 3 / 2 : peakCost * 9 / 8);
    } else if (!hasCapacity()) {
      // Nothing finished. Requests for a shard that is down must not lock out all others.
      limit += MIN_LIMIT / 4;
    }
    limit = Math.max(MIN_LIMIT, Math.min(limit, maxLimit));
    windowEndNanos = context.getDeadlineNanos(WINDOW_MILLIS);
    peakCost = cost;
    fastCount = 0;
    slowCount = 0;
    commitBalance = 0;
  }
}
