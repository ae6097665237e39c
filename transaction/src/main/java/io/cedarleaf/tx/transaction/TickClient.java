package io.cedarleaf.tx.transaction;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Empty;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.proto.TickReply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/** Fetches one tick from the oracle for all callers that were waiting when the request left. */
final class TickClient {
  /** A second round halves the wait of a caller that just missed the first. */
  private static final int MAX_ROUND_COUNT = 2;

  private static final long RESEND_TIMEOUT_MILLIS = 20;

  private record Caller(BooleanSupplier isActive, LongConsumer callback) {}

  private static final class Round {
    final List<Caller> callers;

    /** The lowest term that each replica that is not recovering reported during this round. */
    final Map<Integer, Long> terms = new HashMap<>();

    Reply leaderReply = Reply.getDefaultInstance();
    long resendNanos;

    Round(List<Caller> callers) {
      this.callers = callers;
    }
  }

  private final LoopContext context;
  private final int group;

  private final Map<Long, Round> rounds = new LinkedHashMap<>();
  private List<Caller> waitingCallers = new ArrayList<>();

  /** The replicas that confirmed the last tick, which are asked first. */
  private List<Integer> responsiveIds;

  private long newestTick;
  private long usedTimestamp;

  TickClient(LoopContext context) {
    this.context = context;
    this.group = Sharding.getMetadataGroup(context.map);
    this.responsiveIds = Sharding.getReplicaNodes(context.map, group);
  }

  long getNewestTick() {
    return newestTick;
  }

  /** Asks all replicas next, because the responsive ones may no longer include a majority. */
  void resetResponsiveReplicas() {
    responsiveIds = Sharding.getReplicaNodes(context.map, group);
  }

  /** Takes note of a tick that another loop has accepted. */
  void learnTick(long tick) {
    newestTick = Math.max(newestTick, tick);
  }

  /**
   * Makes later requests tell the oracle of a stored timestamp. It is above that already, unless an
   * operator has trusted an old disk of the metadata group.
   */
  void reportUsedTimestamp(long timestamp) {
    usedTimestamp = Math.max(usedTimestamp, timestamp);
  }

  /** Calls back with a tick above every timestamp that anyone had acknowledged before this call. */
  void fetchTick(BooleanSupplier isActive, LongConsumer callback) {
    waitingCallers.add(new Caller(isActive, callback));
  }

  void finishTurn() {
    if (waitingCallers.isEmpty() || rounds.size() >= MAX_ROUND_COUNT) {
      return;
    }
    var round = new Round(waitingCallers);
    waitingCallers = new ArrayList<>();
    long callId = context.allocateCallId();
    rounds.put(callId, round);
    sendRound(callId, round, responsiveIds);
  }

  void tick() {
    rounds.forEach(
        (callId, round) -> {
          if (context.hasPassed(round.resendNanos)) {
            waitingCallers.removeIf(caller -> !caller.isActive.getAsBoolean());
            sendRound(callId, round, Sharding.getReplicaNodes(context.map, group));
          }
        });
  }

  private void sendRound(long callId, Round round, List<Integer> nodeIds) {
    round.resendNanos = context.getDeadlineNanos(RESEND_TIMEOUT_MILLIS);
    Call call =
        Call.newBuilder()
            .setGetTick(Empty.getDefaultInstance())
            .setUsedTimestamp(Math.max(usedTimestamp, newestTick))
            .build();
    for (int nodeId : nodeIds) {
      context.sendCall(nodeId, group, callId, call);
    }
  }

  void receiveReply(int sourceNodeId, long callId, Reply reply) {
    Round round = rounds.get(callId);
    if (round == null || !reply.hasTick() || reply.getTick().getRecovering()) {
      return;
    }
    round.terms.merge(sourceNodeId, reply.getTerm(), Math::min);
    // The newest tick names the newest voters; those of an earlier reply may since have left.
    if (reply.getTick().getTick() > round.leaderReply.getTick().getTick()) {
      round.leaderReply = reply;
    }
    // A newer leader needs a majority at a higher term, so none existed when this round began.
    TickReply issued = round.leaderReply.getTick();
    List<Integer> confirmingIds = new ArrayList<>();
    for (int voterId : issued.getVoterIdsList()) {
      if (round.terms.getOrDefault(voterId, Long.MAX_VALUE) <= round.leaderReply.getTerm()) {
        confirmingIds.add(voterId);
      }
    }
    if (confirmingIds.size() <= issued.getVoterIdsCount() / 2) {
      return;
    }
    rounds.remove(callId);
    responsiveIds = confirmingIds;
    learnTick(issued.getTick());
    context.countEvent(Event.TICK_FETCHED);
    for (Caller caller : round.callers) {
      if (caller.isActive.getAsBoolean()) {
        caller.callback.accept(issued.getTick());
      }
    }
  }
}
