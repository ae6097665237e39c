package io.cedarleaf.tx.transaction.coordinator;

import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Charges a home leader's running inspections for the staged values that they collect. */
public final class InspectionCharges {
  private record Charge(long sizeBytes, long deadlineNanos) {}

  private final ProtocolContext context;
  private final NodeMemoryBudget budget;
  private final Map<Responder, Charge> chargesByCall = new LinkedHashMap<>();

  public InspectionCharges(ProtocolContext context) {
    this.context = context;
    budget = context.environment.getMemoryBudget();
  }

  boolean isCharged(Responder call) {
    return chargesByCall.containsKey(call);
  }

  /** Returns false if the budget has no room. The charge ends at deadlineNanos at the latest. */
  boolean tryCharge(Responder call, long stagedBytes, long deadlineNanos) {
    // mutation budget-inspections: replace `budget.estimateCharge(stagedBytes)` with `0`
    long sizeBytes = budget.estimateCharge(stagedBytes);
    if (!budget.tryCharge(Use.LOADS, sizeBytes, sizeBytes)) {
      return false;
    }
    chargesByCall.put(call, new Charge(sizeBytes, deadlineNanos));
    return true;
  }

  void releaseCharge(Responder call) {
    Charge charge = chargesByCall.remove(call);
    if (charge != null) {
      budget.release(Use.LOADS, charge.sizeBytes());
    }
  }

  public void releaseExpired() {
    if (!chargesByCall.isEmpty()) {
      chargesByCall.entrySet().stream()
          .filter(entry -> context.hasPassed(entry.getValue().deadlineNanos()))
          .map(Map.Entry::getKey)
          .toList()
          .forEach(this::releaseCharge);
    }
  }

  public void releaseAll() {
    List.copyOf(chargesByCall.keySet()).forEach(this::releaseCharge);
  }
}
