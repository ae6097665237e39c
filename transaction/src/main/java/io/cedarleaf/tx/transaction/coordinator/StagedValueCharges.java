package io.cedarleaf.tx.transaction.coordinator;

import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Charges a home leader's running commits for the staged values that they load. Their requests hold
 * only digests, so the client port cannot. A refusal here leaves the transaction open.
 */
final class StagedValueCharges {
  private static final int MAX_UNCHARGED_BYTES = 16 << 10;

  /**
   * Saves queue behind running commits in frames and in the log. So a commit above LARGE_BYTES
   * starts only while the node's charges are below this, which is about 4 MiB of values.
   */
  private static final int MAX_RUNNING_CHARGE_BYTES = 16 << 20;

  private static final int LARGE_BYTES = 256 << 10;

  private record Charge(StatusRecord status, long sizeBytes) {}

  private final NodeMemoryBudget budget;
  private final List<Charge> charges = new ArrayList<>();

  StagedValueCharges(NodeMemoryBudget budget) {
    this.budget = budget;
  }

  /** Throws OVERLOADED unless the caller may start a commit of status with stagedBytes. */
  void chargeCommit(StatusRecord status, long stagedBytes) {
    if (stagedBytes <= MAX_UNCHARGED_BYTES) {
      return;
    }
    releaseFinished();
    if (stagedBytes > LARGE_BYTES && budget.getUsedBytes(Use.COMMITS) >= MAX_RUNNING_CHARGE_BYTES) {
      budget.recordCommitRefusal();
      throw new InvalidRequestException(
          RefusalCode.OVERLOADED,
          "the node is committing other large staged values; the transaction stays open, retry later");
    }
    long sizeBytes = budget.estimateCharge(stagedBytes);
    if (!budget.tryCharge(Use.COMMITS, sizeBytes, sizeBytes)) {
      budget.recordCommitRefusal();
      throw new InvalidRequestException(
          RefusalCode.OVERLOADED, budget.describeShortage("the transaction's staged values"));
    }
    charges.add(new Charge(status, sizeBytes));
  }

  void releaseFinished() {
    if (!charges.isEmpty()) {
      releaseMatching(charge -> !charge.status.isBusy());
    }
  }

  void releaseAll() {
    releaseMatching(_ -> true);
  }

  private void releaseMatching(Predicate<Charge> filter) {
    charges.stream()
        .filter(filter)
        .forEach(charge -> budget.release(Use.COMMITS, charge.sizeBytes));
    charges.removeIf(filter);
  }
}
