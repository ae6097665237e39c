package io.cedarleaf.tx.transaction.runtime;

/** Bounds the traces per second, since all commits are slow when a node can least afford them. */
public final class TraceQuota {
  private static final long PERIOD_MILLIS = 1_000;

  private final ProtocolContext context;
  private final int maxCount;
  private long periodEndNanos;
  private int count;

  public TraceQuota(ProtocolContext context, int maxCountPerSecond) {
    this.context = context;
    this.maxCount = maxCountPerSecond;
  }

  public boolean tryAcquire() {
    if (count == 0 || context.hasPassed(periodEndNanos)) {
      periodEndNanos = context.getDeadlineNanos(PERIOD_MILLIS);
      count = 0;
    }
    if (count == maxCount) {
      return false;
    }
    count++;
    return true;
  }
}
