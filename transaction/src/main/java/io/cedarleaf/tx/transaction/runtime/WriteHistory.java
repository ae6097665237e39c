package io.cedarleaf.tx.transaction.runtime;

import org.agrona.collections.LongArrayQueue;

/** When a node wrote its newest bytes, up to the size of one disk reserve. */
public final class WriteHistory {
  private static final int STEPS_PER_RESERVE = 64;

  /** The time at which each step was completed, oldest first. */
  private final LongArrayQueue stepEndNanos = new LongArrayQueue();

  private double incompleteSteps;

  public void addWrites(double reserveCount, long nowNanos) {
    incompleteSteps += Math.min(1, reserveCount) * STEPS_PER_RESERVE;
    for (; incompleteSteps >= 1; incompleteSteps--) {
      if (stepEndNanos.size() == STEPS_PER_RESERVE) {
        stepEndNanos.removeLong();
      }
      stepEndNanos.addLong(nowNanos);
    }
  }

  /** Returns how many reserves were written after startNanos, and at most 1. */
  public double sumReservesSince(long startNanos) {
    long stepCount = stepEndNanos.stream().filter(endNanos -> endNanos - startNanos > 0).count();
    return (double) stepCount / STEPS_PER_RESERVE;
  }
}
