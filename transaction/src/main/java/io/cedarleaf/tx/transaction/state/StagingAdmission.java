package io.cedarleaf.tx.transaction.state;

import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.storage.runtime.MemoryReservation;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;

/** Decides whether a leader and its followers have the memory for further staged steps. */
public final class StagingAdmission {
  /** A follower repeats its report at this interval while its node has no room for staged steps. */
  public static final long REPORT_INTERVAL_MILLIS = 100;

  private static final long REPORT_LIFETIME_MILLIS = 5 * REPORT_INTERVAL_MILLIS;

  private final ProtocolContext context;
  private final MemoryReservation.Group reservations;
  private int fullNodeId;
  private long reportDeadlineNanos;

  StagingAdmission(ProtocolContext context, MemoryReservation.Group reservations) {
    this.context = context;
    this.reservations = reservations;
    this.reportDeadlineNanos = context.getNowNanos();
  }

  /** Takes note that the follower on nodeId has no room for staged steps. */
  public void recordFullFollower(int nodeId) {
    fullNodeId = nodeId;
    reportDeadlineNanos = context.getDeadlineNanos(REPORT_LIFETIME_MILLIS);
  }

  /**
   * Reserves room for stepCount listed steps whose keys total keyBytes, or throws OVERLOADED.
   *
   * @param heldBytes what the same request has reserved on this node already
   */
  public MemoryReservation reserveSteps(int stepCount, long keyBytes, long heldBytes) {
    if (!context.hasPassed(reportDeadlineNanos)) {
      throw new InvalidRequestException(
          RefusalCode.OVERLOADED,
          "the memory budget of node %d has no room for more staged steps; retry later"
              .formatted(fullNodeId));
    }
    NodeMemoryBudget budget = context.environment.getMemoryBudget();
    MemoryReservation reservation = reservations.createReservation(Use.STAGING);
    // mutation transaction-staging-reservation: replace
    // `StagedTransaction.estimateAddition(stepCount, keyBytes)` with `0`
    long sizeBytes = StagedTransaction.estimateAddition(stepCount, keyBytes);
    if (!budget.tryReserveStaging(reservation, sizeBytes, heldBytes)) {
      throw new InvalidRequestException(
          RefusalCode.OVERLOADED, budget.describeShortage("more staged steps"));
    }
    return reservation;
  }
}
