package io.cedarleaf.tx.transaction.coordinator;

import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.storage.runtime.MemoryReservation;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.transaction.rpc.ShardRpcClient;
import io.cedarleaf.tx.transaction.state.Leadership;
import org.jspecify.annotations.Nullable;

/**
 * Reserves memory for the staged values that a home leader's commits load. Their requests hold only
 * digests, so the client port cannot. A refusal here leaves the transaction open.
 */
final class StagedValueAdmission {
  /**
   * About 4 MiB of values. Saves queue behind running commits in the log, so a commit above
   * LARGE_BYTES starts only while those of the node hold less. The commits that wait for a silent
   * shard use no log, and have this limit for each such shard.
   */
  private static final int MAX_CHARGE_BYTES = 16 << 20;

  private static final int LARGE_BYTES = 256 << 10;

  private StagedValueAdmission() {}

  /** Returns null if stagedBytes need no reservation. Throws OVERLOADED if they get none. */
  static @Nullable MemoryReservation reserveValues(
      Leadership leadership, StepGroups steps, long stagedBytes) {
    if (stagedBytes <= NodeMemoryBudget.MAX_SMALL_BYTES) {
      return null;
    }
    NodeMemoryBudget budget = leadership.context.environment.getMemoryBudget();
    if (stagedBytes > LARGE_BYTES) {
      if (budget.getUsedBytes(Use.COMMITS) >= MAX_CHARGE_BYTES) {
        budget.countRefusal(Use.COMMITS);
        throw createRefusal("the node is committing other large staged values");
      }
      checkAwaitedShards(leadership.rpcClient, steps);
    }
    MemoryReservation reservation = leadership.reservations.createReservation(Use.COMMITS);
    if (!reservation.tryResize(budget.estimateCharge(stagedBytes))) {
      throw new InvalidRequestException(
          RefusalCode.OVERLOADED, budget.describeShortage("the transaction's staged values"));
    }
    return reservation;
  }

  private static void checkAwaitedShards(ShardRpcClient rpcClient, StepGroups steps) {
    for (int start = 0; start < steps.getStepCount(); start = steps.findGroupEnd(start)) {
      int shard = steps.getShard(start);
      // mutation memory-awaited-shard-bytes: replace condition with `false`
      if (rpcClient.isSilent(shard) && rpcClient.sumHeldBytes(shard) >= MAX_CHARGE_BYTES) {
        throw createRefusal("other large staged values are waiting for shard " + shard);
      }
    }
  }

  private static InvalidRequestException createRefusal(String cause) {
    return new InvalidRequestException(
        RefusalCode.OVERLOADED, cause + "; the transaction stays open, retry later");
  }
}
