package io.cedarleaf.tx.transaction.timestamp;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.rpc.Messenger;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.transaction.sbe.RelayReplyDecoder;
import io.cedarleaf.tx.transaction.sbe.RelayReplyEncoder;
import io.cedarleaf.tx.transaction.sbe.TimestampCallDecoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.IntArrayList;

/**
 * Fetches one timestamp for all callers that were waiting when the request left. Other loops and
 * nodes can be among those callers, which makes this loop their relay.
 */
public final class TimestampClient {
  private static final int MAX_ROUND_COUNT = 16;
  private static final long MIN_RESEND_TIMEOUT_MILLIS = 20;

  /**
   * In a cluster with relays, the resend timeout is at least this multiple of a round's mean
   * duration.
   */
  private static final int RESEND_TIMEOUT_ROUNDS = 3;

  /** A longer round, as in an election, counts as this long. */
  private static final long MAX_ROUND_NANOS = MILLISECONDS.toNanos(40);

  private static final int SMOOTHING_ROUND_COUNT = 32;

  /** A loop that has client requests asks the oracle at least this often. */
  private static final long CHECK_INTERVAL_MILLIS = 100;

  /** A loop is isolated once none of its requests has been answered for this long. */
  private static final long ISOLATION_TIMEOUT_MILLIS = 300;

  /** One request, and those who waited when it was first sent. Reusable. */
  private static final class Round {
    final ArrayDeque<TimestampWaiter> waiters = new ArrayDeque<>();

    /** The other loops, of this node or another, that have asked this one. */
    final List<Responder> requesters = new ArrayList<>();

    final TimestampQuorum quorum = new TimestampQuorum();
    long callId;
    long sentNanos;

    /** One reply per loop suffices, because it also ends that loop's earlier rounds. */
    void addRequester(Responder responder) {
      for (int index = 0; index < requesters.size(); index++) {
        Responder earlier = requesters.get(index);
        if (earlier.nodeId() == responder.nodeId()
            && earlier.loopIndex() == responder.loopIndex()) {
          requesters.set(index, responder);
          return;
        }
      }
      requesters.add(responder);
    }
  }

  private final ProtocolContext context;
  private final TimestampSender sender;
  private final ClockHistoryClient historyClient;
  private final TimestampCallDecoder callDecoder = new TimestampCallDecoder();
  private final RelayReplyDecoder relayDecoder = new RelayReplyDecoder();
  private final RelayReplyEncoder relayEncoder = new RelayReplyEncoder();
  private final IntArrayList confirmingIds = new IntArrayList();
  private final ArrayDeque<Round> freeRounds = new ArrayDeque<>();

  /** Oldest first. */
  private final ArrayDeque<Round> sentRounds = new ArrayDeque<>();

  private Round nextRound = new Round();
  private long nextRoundNanos;
  private boolean turnRequested;
  private long resendNanos;
  private long meanRoundNanos;
  private long nextCheckNanos;
  private long isolationNanos;
  private volatile boolean isolated;
  private long newestTimestamp;
  private long newestTimestampNanos;
  private int lastSourceNodeId;
  private long residueStart = Long.MAX_VALUE;

  public TimestampClient(ProtocolContext context, Messenger messenger) {
    this.context = context;
    this.sender = new TimestampSender(context, messenger);
    this.historyClient = new ClockHistoryClient(context, messenger);
    this.nextRoundNanos = context.getNowNanos();
    this.nextCheckNanos = context.getDeadlineNanos(CHECK_INTERVAL_MILLIS);
  }

  /** Returns whether this loop asks for a timestamp without getting one. Thread-safe. */
  public boolean isIsolated() {
    return isolated;
  }

  /** Keeps {@link #isIsolated} current on a loop whose own requests need no timestamp. */
  public void checkOracle() {
    if (sentRounds.isEmpty() && context.hasPassed(nextCheckNanos)) {
      fetchTimestamp(() -> true, _ -> {});
    }
  }

  /** Returns the node whose reply has completed the timestamp that a waiter is being given. */
  public int getLastSourceNodeId() {
    return lastSourceNodeId;
  }

  public long getNewestTimestamp() {
    return newestTimestamp;
  }

  /**
   * Returns the start for a lifetime that begins now. The newest timestamp is as old as an outage
   * of the oracle, and this one, which was not issued, is not.
   */
  public long estimateTimestamp() {
    // mutation lifetime-oracle-outage: replace statement with `return newestTimestamp;`
    return newestTimestamp + Timestamps.toInterval(context.getNowNanos() - newestTimestampNanos);
  }

  public Lifetimes getLifetimes() {
    return new Lifetimes(historyClient.getHistory(), getLifetimeTimestamp());
  }

  /** Returns the nowTimestamp of getLifetimes, without allocating. */
  public long getLifetimeTimestamp() {
    return historyClient.limitTimestamp(newestTimestamp);
  }

  /** Returns the oracle's MetadataState.residue_start, or Long.MAX_VALUE before the first fetch. */
  public long getResidueStart() {
    return residueStart;
  }

  /** Must be called when the map has changed. */
  public void updateRoute() {
    sender.updateRoute();
  }

  /** Takes note of a timestamp that another loop has accepted. */
  public void learnTimestamp(long oracleTimestamp) {
    if (oracleTimestamp > newestTimestamp) {
      newestTimestamp = oracleTimestamp;
      newestTimestampNanos = context.getNowNanos();
    }
    reportUsedTimestamp(oracleTimestamp);
  }

  /**
   * Makes later requests tell the oracle of a stored timestamp. It is above that already, unless an
   * operator has trusted an old disk of the metadata group.
   */
  public void reportUsedTimestamp(long timestamp) {
    sender.raiseBounds(timestamp, 0);
  }

  /** Makes later requests ask the oracle to skip past ceiling, which it may do only in part. */
  public void reportReadCeiling(long ceiling) {
    sender.raiseBounds(0, ceiling);
  }

  /**
   * Calls back with a timestamp above every timestamp that anyone had acknowledged before this
   * call.
   */
  public void fetchTimestamp(TimestampWaiter waiter) {
    nextRound.waiters.add(waiter);
  }

  public void fetchTimestamp(BooleanSupplier isActive, LongConsumer callback) {
    fetchTimestamp(
        new TimestampWaiter() {
          @Override
          public boolean isActive() {
            return isActive.getAsBoolean();
          }

          @Override
          public void onTimestamp(long oracleTimestamp) {
            callback.accept(oracleTimestamp);
          }
        });
  }

  /**
   * Answers a RELAY_TIMESTAMP message. A round that is already sent may bring too old a timestamp.
   */
  public void relayTimestamp(TransactionMessage message, Responder responder) {
    TimestampCallDecoder call =
        callDecoder.wrap(
            message.getBuffer(), message.getBodyOffset(), callDecoder.sbeBlockLength(), 0);
    // mutation transaction-timestamp-relay-used-timestamp: replace `call.usedTimestamp()` with `0`
    sender.raiseBounds(call.usedTimestamp(), call.readCeiling());
    // mutation transaction-timestamp-relay-order: replace statement with `(sentRounds.isEmpty() ?
    // nextRound : sentRounds.getLast()).addRequester(responder);`
    nextRound.addRequester(responder);
  }

  /** Answers get_clock_report on a node without a replica of the oracle. */
  public void relayClockReport(Responder responder) {
    responder.sendReply(Reply.newBuilder().setClockReport(historyClient.relayReport()));
  }

  public void finishTurn() {
    if ((nextRound.waiters.isEmpty() && nextRound.requesters.isEmpty())
        || sentRounds.size() >= MAX_ROUND_COUNT) {
      return;
    }
    boolean isPaced = sender.getRoute().isPaced();
    if (context.hasPassed(nextRoundNanos) || (sentRounds.isEmpty() && !isPaced)) {
      sendNextRound(isPaced);
    } else if (isPaced && !turnRequested) {
      turnRequested = true;
      context.environment.requestTurn(nextRoundNanos - context.getNowNanos());
    }
  }

  private void sendNextRound(boolean isPaced) {
    if (sentRounds.isEmpty()) {
      restartTimers();
    } else if (isPaced && context.hasPassed(sentRounds.getFirst().sentNanos + meanRoundNanos)) {
      // A follower may be late, and the first quorum of this round replaces it.
      sender.selectAllReplicas();
    }
    nextRound.callId = context.allocateCallId();
    nextRound.sentNanos = context.getNowNanos();
    sender.sendRequest(nextRound.callId);
    sentRounds.add(nextRound);
    nextRound = freeRounds.isEmpty() ? new Round() : freeRounds.removeLast();
    long linkIntervalNanos = MICROSECONDS.toNanos(context.environment.getBatchDelayMicros());
    long intervalNanos = sender.getRoute().computeIntervalNanos(meanRoundNanos, linkIntervalNanos);
    // After a pause, two requests need no interval, so a commit does not wait behind its own read.
    long creditNanos =
        isPaced ? Math.min(context.getNowNanos() - nextRoundNanos, intervalNanos) : 0;
    nextRoundNanos = context.getNowNanos() - creditNanos + intervalNanos;
    turnRequested = false;
  }

  public void tick() {
    historyClient.tick(newestTimestamp, lastSourceNodeId);
    if (!sentRounds.isEmpty() && context.hasPassed(resendNanos)) {
      resendNanos = computeResendNanos();
      isolated = context.hasPassed(isolationNanos);
      nextRound.waiters.removeIf(waiter -> !waiter.isActive());
      Round round = sentRounds.getLast();
      sender.resendRequest(round.callId, round.quorum.findQuorumClock());
    }
  }

  public void receiveReply(int sourceNodeId, TransactionMessage reply) {
    if (reply.getReply().hasClockReport()) {
      historyClient.receiveReport(reply.getReply().getClockReport());
    } else if (reply.getType() == MessageType.RELAYED_TIMESTAMP) {
      sender.recordRelayReply(sourceNodeId);
    }
    for (Round round : sentRounds) {
      if (round.callId == reply.getCallId()) {
        receiveRoundReply(sourceNodeId, round, reply);
        return;
      }
    }
  }

  private void receiveRoundReply(int sourceNodeId, Round round, TransactionMessage reply) {
    lastSourceNodeId = sourceNodeId;
    if (reply.getType() == MessageType.RELAYED_TIMESTAMP) {
      relayDecoder.wrap(reply.getBuffer(), reply.getBodyOffset(), relayDecoder.sbeBlockLength(), 0);
      if (matchesKnownLosses(relayDecoder.lossVersion())) {
        residueStart = relayDecoder.residueStart();
        finishRounds(round, relayDecoder.oracleTimestamp());
      }
    } else if (reply.getType() == MessageType.TIMESTAMP) {
      round.quorum.addReply(sourceNodeId, reply);
      if (round.quorum.findConfirmingNodes(confirmingIds)
          && matchesKnownLosses(round.quorum.getLossVersion())) {
        context.countEvent(Event.TIMESTAMP_FETCHED);
        if (round.quorum.hasSlowReply()) {
          sender.selectAllReplicas();
        } else {
          sender.recordConfirmation(confirmingIds);
        }
        residueStart = round.quorum.getResidueStart();
        finishRounds(round, round.quorum.getOracleTimestamp());
      }
    }
  }

  /**
   * With an older map, this loop would trust a leader whose commits a recovery has discarded. With
   * a newer one, the timestamp may be from such a leader. In both cases the request is resent.
   */
  private boolean matchesKnownLosses(long lossVersion) {
    // mutation loss-timestamp-version: replace statement with `return lossVersion >=
    // context.map.getLossVersion();`
    return context.acceptsLossVersion(lossVersion);
  }

  /** The timestamp of answered is new enough for the earlier rounds too, but not for later ones. */
  private void finishRounds(Round answered, long oracleTimestamp) {
    learnTimestamp(oracleTimestamp);
    long roundNanos = Math.min(context.getNowNanos() - answered.sentNanos, MAX_ROUND_NANOS);
    meanRoundNanos += (roundNanos - meanRoundNanos) / SMOOTHING_ROUND_COUNT;
    restartTimers();
    isolated = false;
    // mutation transaction-timestamp-later-round: replace condition with `!sentRounds.isEmpty()`
    while (sentRounds.contains(answered)) {
      finishRound(sentRounds.remove(), oracleTimestamp);
    }
  }

  private void finishRound(Round round, long oracleTimestamp) {
    for (Responder responder : round.requesters) {
      context.countEvent(Event.TIMESTAMP_RELAYED);
      MutableDirectBuffer buffer =
          responder.reserveReply(MessageType.RELAYED_TIMESTAMP, RelayReplyEncoder.BLOCK_LENGTH);
      relayEncoder
          .wrap(buffer, TransactionMessage.BODY_OFFSET)
          .oracleTimestamp(oracleTimestamp)
          .residueStart(residueStart)
          .lossVersion(context.map.getLossVersion());
    }
    while (!round.waiters.isEmpty()) {
      TimestampWaiter waiter = round.waiters.remove();
      if (waiter.isActive()) {
        waiter.onTimestamp(oracleTimestamp);
      }
    }
    round.requesters.clear();
    round.quorum.clear();
    freeRounds.add(round);
  }

  private void restartTimers() {
    resendNanos = computeResendNanos();
    nextCheckNanos = context.getDeadlineNanos(CHECK_INTERVAL_MILLIS);
    isolationNanos =
        context.getDeadlineNanos(ISOLATION_TIMEOUT_MILLIS * context.getIntervalFactor());
  }

  /** Few nodes ask the oracle itself, so they can look for its new leader at the full rate. */
  private long computeResendNanos() {
    int factor = sender.getRoute().relayIds().isEmpty() ? 1 : context.getIntervalFactor();
    long measuredMillis =
        sender.getRoute().isPaced()
            ? NANOSECONDS.toMillis(RESEND_TIMEOUT_ROUNDS * meanRoundNanos)
            : 0;
    return context.getDeadlineNanos(Math.max(MIN_RESEND_TIMEOUT_MILLIS * factor, measuredMillis));
  }
}
