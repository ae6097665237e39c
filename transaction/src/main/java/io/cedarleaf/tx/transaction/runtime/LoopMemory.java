package io.cedarleaf.tx.transaction.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cedarleaf.tx.storage.runtime.MemoryReservation;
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

  LoopMemory(Environment environment) {
    this.environment = environment;
    headLoadReservation = new MemoryReservation(environment.getMemoryBudget(), Use.HEAD_LOADS);
    maxHeadLoadBytes = headLoadReservation.getFreeBytes();
    refusalCount = environment.getMemoryBudget().getHeapRefusalCount();
    contentionEndNanos = environment.getNowNanos();
  }

  /** Returns whether this node has recently refused a holder, which may still need room. */
  public boolean isContended() {
    return environment.getNowNanos() - contentionEndNanos < 0;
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
    long newRefusalCount = environment.getMemoryBudget().getHeapRefusalCount();
    if (newRefusalCount != refusalCount) {
      refusalCount = newRefusalCount;
      contentionEndNanos = environment.getNowNanos() + CONTENTION_NANOS;
    }
  }
}
