package io.cedarleaf.tx.transaction.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cedarleaf.tx.storage.runtime.MemoryReservation;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;

/**
 * One loop's view of the node's memory budget. It is updated in each tick, so that a save touches
 * no counter that other threads write.
 */
public final class LoopMemory {
  /** Above the longest interval between the resends of a dropped call. */
  private static final long CONTENTION_NANOS = SECONDS.toNanos(7);

  private final Environment environment;
  private final MemoryReservation headLoadReservation;
  private long headLoadBytes;
  private long maxHeadLoadBytes;
  private long refusalCount;
  private long contentionEndNanos;
  private boolean isBudgetLow;

  LoopMemory(Environment environment) {
    this.environment = environment;
    headLoadReservation = new MemoryReservation(environment.getMemoryBudget(), Use.HEAD_LOADS);
    maxHeadLoadBytes = headLoadReservation.getFreeBytes();
    refusalCount = environment.getMemoryBudget().getHeapRefusalCount();
    contentionEndNanos = environment.getNowNanos();
  }

  /** Returns whether under half of the clients' share was free at the last tick. */
  public boolean isBudgetLow() {
    return isBudgetLow;
  }

  /** Returns whether this node may soon refuse a holder, or has recently refused one. */
  public boolean isContended() {
    return isBudgetLow || environment.getNowNanos() - contentionEndNanos < 0;
  }

  /** sizeBytes is the estimated memory of head loads that begin, or negative as they end. */
  public void addHeadLoadBytes(long sizeBytes) {
    headLoadBytes += sizeBytes;
  }

  public boolean hasRoomForHeadLoads() {
    return headLoadBytes < maxHeadLoadBytes;
  }

  public void tick() {
    headLoadReservation.forceResize(headLoadBytes);
    maxHeadLoadBytes = headLoadBytes + headLoadReservation.getFreeBytes();
    NodeMemoryBudget budget = environment.getMemoryBudget();
    isBudgetLow = budget.getFreeBytes() < budget.getLimitBytes() / 2;
    long newRefusalCount = budget.getHeapRefusalCount();
    if (newRefusalCount != refusalCount) {
      refusalCount = newRefusalCount;
      contentionEndNanos = environment.getNowNanos() + CONTENTION_NANOS;
    }
  }
}
