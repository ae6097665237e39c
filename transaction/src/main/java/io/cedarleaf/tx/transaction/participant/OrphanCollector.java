package io.cedarleaf.tx.transaction.participant;

import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.proto.TransactionIdList;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Drops the staged intents of transactions that are not open: those of refused or interrupted
 * requests, and those whose home's notice was lost. It asks the homes about all intents in rounds.
 */
final class OrphanCollector {
  private static final long ROUND_INTERVAL_MILLIS = 3_000;
  private static final int MAX_QUERY_COUNT_PER_SWEEP = 2_048;

  private final Leadership leadership;
  private final Consumer<TransactionId> intentRemover;
  private final ArrayDeque<TransactionId> unaskedIds = new ArrayDeque<>();

  /** The transactions that have staged a step here since the round began. Never iterated. */
  private Set<UUID> stagingIds = new HashSet<>();

  private long roundNumber;
  private long nextRoundNanos;

  OrphanCollector(Leadership leadership, Consumer<TransactionId> intentRemover) {
    this.leadership = leadership;
    this.intentRemover = intentRemover;
    this.nextRoundNanos = computeNextRoundNanos();
  }

  /** The home may have answered for id before it got this staging request, and then list it. */
  void recordStaging(TransactionId id) {
    stagingIds.add(Messages.toUuid(id));
  }

  void sweepIntents() {
    if (unaskedIds.isEmpty()) {
      if (!leadership.context.hasPassed(nextRoundNanos)) {
        return;
      }
      roundNumber++;
      stagingIds = new HashSet<>();
      unaskedIds.addAll(leadership.state.stagedIntents.listIds());
    }
    nextRoundNanos = computeNextRoundNanos();
    Map<Integer, TransactionIdList.Builder> idsByHome = new TreeMap<>();
    for (int count = 0; count < MAX_QUERY_COUNT_PER_SWEEP && !unaskedIds.isEmpty(); count++) {
      TransactionId id = unaskedIds.remove();
      idsByHome
          .computeIfAbsent(leadership.context.getHomeShard(id), _ -> TransactionIdList.newBuilder())
          .addIds(id);
    }
    long askedRoundNumber = roundNumber;
    // mutation transaction-orphan-round: delete `&& roundNumber == askedRoundNumber`
    idsByHome.forEach(
        (home, ids) ->
            leadership.rpcClient.callSlots(
                leadership.context.shardMap,
                home,
                Call.newBuilder().setFindOrphanedIntents(ids)::build,
                () -> leadership.isActive() && roundNumber == askedRoundNumber,
                this::dropOrphanedIntents,
                /* moveCallback= */ () -> {},
                /* stallCallback= */ () -> {}));
  }

  private void dropOrphanedIntents(Reply reply) {
    for (TransactionId id : reply.getOrphanedIds().getIdsList()) {
      // mutation transaction-orphan-staged-again: replace condition with `true`
      if (!stagingIds.contains(Messages.toUuid(id))) {
        intentRemover.accept(id);
      }
    }
  }

  private long computeNextRoundNanos() {
    return leadership.context.getDeadlineNanos(
        ROUND_INTERVAL_MILLIS * leadership.context.getIntervalFactor());
  }
}
