package io.cedarleaf.tx.transaction.state;

import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;

/** The memory that one leader has reserved for staged steps which are not applied yet. */
public final class StagingReservations {
  /** A follower repeats its report at this interval while its node has no room for staged steps. */
  public static final long REPORT_INTERVAL_MILLIS = 100;

  private static final long REPORT_LIFETIME_MILLIS = 5 * REPORT_INTERVAL_MILLIS;

  private final ProtocolContext context;
  private final NodeMemoryBudget budget;
  private long reservedBytes;
  private int fullNodeId;
  private long reportDeadlineNanos;

  StagingReservations(ProtocolContext context) {
    this.context = context;
    this.budget = context.environment.getMemoryBudget();
    this.reportDeadlineNanos = context.getNowNanos();
  }

  /** Takes note that the follower on nodeId has no room for staged steps. */
  public void recordFullFollower(int nodeId) {
    fullNodeId = nodeId;
    reportDeadlineNanos = context.getDeadlineNanos(REPORT_LIFETIME_MILLIS);
  }

  /**
   * Reserves room for stepCount listed steps whose keys total keyBytes, or throws OVERLOADED.
   * Returns the size to pass to {@link #releaseBytes}.
   *
   * @param heldBytes what the same request has reserved on this node already
   */
  public long reserveSteps(int stepCount, long keyBytes, long heldBytes) {
    if (!context.hasPassed(reportDeadlineNanos)) {
      throw new InvalidRequestException(
          RefusalCode.OVERLOADED,
          "the memory budget of node %d has no room for more staged steps; retry later"
              .formatted(fullNodeId));
    }
    // mutation transaction-staging-reservation: replace
    // `StagedTransaction.estimateAddition(stepCount, keyBytes)` with `0`
    long sizeBytes =
        budget.estimateStagingReservation(StagedTransaction.estimateAddition(stepCount, keyBytes));
    if (!budget.tryReserveStaging(sizeBytes, heldBytes)) {
      throw new InvalidRequestException(
          RefusalCode.OVERLOADED, budget.describeShortage("more staged steps"));
    }
    reservedBytes += sizeBytes;
    return sizeBytes;
  }

  public void releaseBytes(long sizeBytes) {
    reservedBytes -= sizeBytes;
    budget.release(Use.STAGING, sizeBytes);
  }

  void releaseAll() {
    releaseBytes(reservedBytes);
  }
}
