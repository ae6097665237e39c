package io.cedarleaf.tx.transaction.state;

import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;

/** The memory that one leader has charged for what its waiting requests hold. */
public final class WaitCharges {
  private final NodeMemoryBudget budget;
  private long chargedBytes;

  WaitCharges(NodeMemoryBudget budget) {
    this.budget = budget;
  }

  /** Returns false if the budget has no room. Otherwise pass sizeBytes to releaseCharge later. */
  public boolean tryAddCharge(int sizeBytes) {
    long cappedBytes = budget.capCharge(sizeBytes);
    if (!budget.tryCharge(Use.LOADS, cappedBytes, cappedBytes)) {
      return false;
    }
    chargedBytes += cappedBytes;
    return true;
  }

  public void releaseCharge(int sizeBytes) {
    releaseBytes(budget.capCharge(sizeBytes));
  }

  void releaseAll() {
    releaseBytes(chargedBytes);
  }

  private void releaseBytes(long sizeBytes) {
    chargedBytes -= sizeBytes;
    budget.release(Use.LOADS, sizeBytes);
  }
}
