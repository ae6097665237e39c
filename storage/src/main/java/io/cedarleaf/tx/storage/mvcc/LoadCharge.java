package io.cedarleaf.tx.storage.mvcc;

import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.storage.runtime.MemoryReservation;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;

/**
 * The charge of one read's result, which grows as the result is loaded or merged. One thread at a
 * time.
 */
public final class LoadCharge {
  /** The records, and their serialized or merged form. */
  private static final int COPY_COUNT = 2;

  /** A scan adds thousands of small parts, and each update of the budget is a contended write. */
  private static final int MIN_INCREMENT_BYTES = 16 << 10;

  private final NodeMemoryBudget budget;
  private long sizeBytes;
  private final MemoryReservation reservation;

  public LoadCharge(NodeMemoryBudget budget) {
    this.budget = budget;
    this.reservation = new MemoryReservation(budget, Use.LOADS);
  }

  /** Throws OVERLOADED if the budget has no room for addedBytes more of the result. */
  public void addBytes(long addedBytes) {
    raiseCharge(budget.capCharge(COPY_COUNT * (sizeBytes + addedBytes)));
    sizeBytes += addedBytes;
  }

  /** Like addBytes, for memory that the serialized form does not repeat. */
  public void addOverhead(long overheadBytes) {
    addBytes(overheadBytes / COPY_COUNT);
  }

  private void raiseCharge(long requiredBytes) {
    long chargedBytes = reservation.getSizeBytes();
    if (requiredBytes <= chargedBytes) {
      return;
    }
    // A small result is charged less than twice its requirement.
    long incrementBytes = Math.min(chargedBytes, MIN_INCREMENT_BYTES);
    long totalBytes = budget.capCharge(Math.max(requiredBytes, chargedBytes + incrementBytes));
    if (!reservation.tryResize(totalBytes)) {
      throw new InvalidRequestException(
          RefusalCode.OVERLOADED, budget.describeShortage("the result"));
    }
  }

  public long getChargedBytes() {
    return reservation.getSizeBytes();
  }

  public void release() {
    reservation.release();
  }
}
