package io.cedarleaf.tx.transaction.timestamp;

import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.rpc.Messenger;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.LoopContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Fetches one tick for all callers that were waiting when the request left. Other loops and nodes
 * can be among those callers, which makes this loop their relay.
 */
public final class TickClient {
  private static final int MAX_ROUND_COUNT = 16;
  private static final long RESEND_TIMEOUT_MILLIS = 20;

  private record Caller(BooleanSupplier isActive, LongConsumer callback) {}

  /** Another loop, of this node or another, that asks this one for ticks. */
  private record Requester(int nodeId, int loopIndex) {}

  /** One request, and those who waited when it was first sent. */
  private static final class Round {
    final List<Caller> callers = new ArrayList<>();

    /** One reply per requester suffices, because it also ends the requester's earlier rounds. */
    final Map<Requester, Responder> requesters = new LinkedHashMap<>();

    final TickQuorum quorum = new TickQuorum();
    long callId;
  }

  private final LoopContext context;
  private final TickSender sender;

  /** Oldest first. */
  private final ArrayDeque<Round> sentRounds = new ArrayDeque<>();

  private Round nextRound = new Round();
  private long nextRoundNanos;
  private boolean turnRequested;
  private long resendNanos;
  private long newestTick;
  private long usedTimestamp;
  private long readCeiling;

  public TickClient(LoopContext context, Messenger messenger) {
    this.context = context;
    this.sender = new TickSender(context, messenger);
    this.nextRoundNanos = context.getNowNanos();
  }

  public long getNewestTick() {
    return newestTick;
  }

  /** Must be called when the map has changed. */
  public void updateRoute() {
    sender.updateRoute();
  }

  /** Takes note of a tick that another loop has accepted. */
  public void learnTick(long tick) {
    newestTick = Math.max(newestTick, tick);
  }

  /**
   * Makes later requests tell the oracle of a stored timestamp. It is above that already, unless an
   * operator has trusted an old disk of the metadata group.
   */
  public void reportUsedTimestamp(long timestamp) {
    usedTimestamp = Math.max(usedTimestamp, timestamp);
  }

  /** Makes later requests ask the oracle to skip past ceiling, which it may do only in part. */
  public void reportReadCeiling(long ceiling) {
    readCeiling = Math.max(readCeiling, ceiling);
  }

  /** Calls back with a tick above every timestamp that anyone had acknowledged before this call. */
  public void fetchTick(BooleanSupplier isActive, LongConsumer callback) {
    nextRound.callers.add(new Caller(isActive, callback));
  }

  /** Answers a relay_tick call. A round that is already sent may bring a tick that is too old. */
  public void relayTick(Call call, Responder responder) {
    reportUsedTimestamp(call.getUsedTimestamp());
    reportReadCeiling(call.getReadCeiling());
    nextRound.requesters.put(new Requester(responder.nodeId(), responder.loopIndex()), responder);
  }

  public void finishTurn() {
    if ((nextRound.callers.isEmpty() && nextRound.requesters.isEmpty())
        || sentRounds.size() >= MAX_ROUND_COUNT) {
      return;
    }
    boolean isPaced = sender.getRoute().isPaced();
    if (context.hasPassed(nextRoundNanos) || (sentRounds.isEmpty() && !isPaced)) {
      sendNextRound();
    } else if (isPaced && !turnRequested) {
      turnRequested = true;
      context.environment.requestTurn(nextRoundNanos - context.getNowNanos());
    }
  }

  private void sendNextRound() {
    if (sentRounds.isEmpty()) {
      resendNanos = computeResendNanos();
    }
    nextRound.callId = context.allocateCallId();
    sender.sendRequest(nextRound.callId, createBounds());
    sentRounds.add(nextRound);
    nextRound = new Round();
    nextRoundNanos = context.getNowNanos() + sender.getRoute().intervalNanos();
    turnRequested = false;
  }

  public void tick() {
    if (!sentRounds.isEmpty() && context.hasPassed(resendNanos)) {
      resendNanos = computeResendNanos();
      nextRound.callers.removeIf(caller -> !caller.isActive.getAsBoolean());
      sender.resendRequest(sentRounds.getLast().callId, createBounds());
    }
  }

  public void receiveReply(int sourceNodeId, long callId, Reply reply) {
    if (reply.hasRelayedTick()) {
      sender.recordRelayReply(sourceNodeId);
    }
    for (Round round : sentRounds) {
      if (round.callId == callId) {
        receiveRoundReply(sourceNodeId, round, reply);
        return;
      }
    }
  }

  private void receiveRoundReply(int sourceNodeId, Round round, Reply reply) {
    if (reply.hasRelayedTick()) {
      finishRounds(round, reply.getRelayedTick());
      return;
    }
    List<Integer> confirmingIds = round.quorum.addReply(sourceNodeId, reply);
    if (!confirmingIds.isEmpty()) {
      context.countEvent(Event.TICK_FETCHED);
      sender.recordConfirmation(confirmingIds);
      finishRounds(round, round.quorum.getTick());
    }
  }

  /** The tick of answered is new enough for the earlier rounds too, but not for later ones. */
  private void finishRounds(Round answered, long tick) {
    learnTick(tick);
    resendNanos = computeResendNanos();
    while (sentRounds.contains(answered)) {
      Round round = sentRounds.remove();
      for (Responder responder : round.requesters.values()) {
        context.countEvent(Event.TICK_RELAYED);
        responder.sendReply(Reply.newBuilder().setRelayedTick(tick));
      }
      for (Caller caller : round.callers) {
        if (caller.isActive.getAsBoolean()) {
          caller.callback.accept(tick);
        }
      }
    }
  }

  /** Few nodes ask the oracle itself, so they can look for its new leader at the full rate. */
  private long computeResendNanos() {
    int factor = sender.getRoute().relayIds().isEmpty() ? 1 : context.getIntervalFactor();
    return context.getDeadlineNanos(RESEND_TIMEOUT_MILLIS * factor);
  }

  private Call createBounds() {
    return Call.newBuilder()
        .setUsedTimestamp(Math.max(usedTimestamp, newestTick))
        .setReadCeiling(readCeiling)
        .build();
  }
}
