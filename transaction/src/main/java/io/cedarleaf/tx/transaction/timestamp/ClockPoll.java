package io.cedarleaf.tx.transaction.timestamp;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.cedarleaf.tx.api.ClusterVersionNumbers;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Empty;
import io.cedarleaf.tx.transaction.proto.HostClocks;
import io.cedarleaf.tx.transaction.rpc.Messenger;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.runtime.ReplicatedLog;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.transaction.sbe.TimestampCallEncoder;
import io.cedarleaf.tx.transaction.sbe.TimestampReplyDecoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Reads the host clocks of the oracle's voters for its leader, during one term. It yields an
 * interval that contains the true time or the oracle's clock, if only a minority of the replicas
 * has a wrong clock. Demoted replicas count toward that majority, although their clocks are not
 * used.
 */
final class ClockPoll {
  private static final long INTERVAL_MILLIS = 1_000;
  private static final long RESEND_TIMEOUT_MILLIS = 20;

  /** If the first quorum's clocks differ by more, a round waits for the other voters. */
  private static final long MAX_SPREAD_MICROS = 1_000_000;

  private static final long ALL_VOTERS_TIMEOUT_MICROS = 200_000;

  private static final Call CALL =
      Call.newBuilder().setGetHostClocks(Empty.getDefaultInstance()).build();

  /** Bounds on a clock minus the leader's monotonic clock. */
  private record Offsets(long minMicros, long maxMicros) {}

  /** Only wall includes the forward steps that a {@link HostClock} follows gradually. */
  private record Sample(Offsets host, Offsets wall) {}

  private final int group;
  private final ProtocolContext context;
  private final Messenger messenger;
  private final ReplicatedLog log;
  private final Supplier<HostClocks> ownClocks;
  private final LongSupplier oracleClockMicros;
  private final TimestampCallEncoder encoder = new TimestampCallEncoder();
  private final TimestampReplyDecoder decoder = new TimestampReplyDecoder();
  private final Map<Long, Sample> samplesByNonce = new HashMap<>();

  private long callId;
  private long roundStartMicros;
  private long nextRoundNanos;
  private long resendNanos;
  private boolean isRoundComplete;

  // Of the latest round that is complete.
  private boolean hasResult;
  private Sample result = new Sample(new Offsets(0, 0), new Offsets(0, 0));

  ClockPoll(
      int group,
      ProtocolContext context,
      Messenger messenger,
      ReplicatedLog log,
      Supplier<HostClocks> ownClocks,
      LongSupplier oracleClockMicros) {
    this.group = group;
    this.context = context;
    this.messenger = messenger;
    this.log = log;
    this.ownClocks = ownClocks;
    this.oracleClockMicros = oracleClockMicros;
    startRound();
  }

  boolean hasResult() {
    return hasResult;
  }

  /** Returns the time that a quorum of the host clocks has reached. */
  long getEarliestMicros() {
    return getNowMicros() + result.host.minMicros;
  }

  /** Returns the time that a quorum of the host clocks has not passed. */
  long getLatestMicros() {
    return getNowMicros() + result.host.maxMicros;
  }

  /** Like getEarliestMicros, for the wall clocks. */
  long getEarliestWallMicros() {
    return getNowMicros() + result.wall.minMicros;
  }

  /** Like getLatestMicros, for the wall clocks. */
  long getLatestWallMicros() {
    return getNowMicros() + result.wall.maxMicros;
  }

  /** Returns the time closest to micros that may be the true one. */
  long clampTime(long micros) {
    long nowMicros = getNowMicros();
    return Math.clamp(micros, nowMicros + result.host.minMicros, nowMicros + result.host.maxMicros);
  }

  void tick() {
    if (isRoundComplete) {
      if (context.hasPassed(nextRoundNanos)) {
        startRound();
      }
    } else if (context.hasPassed(resendNanos)) {
      sendCalls();
    }
  }

  /** Returns false if reply does not belong to the current round. */
  boolean receiveReply(TransactionMessage reply) {
    if (reply.getCallId() != callId) {
      return false;
    }
    if (reply.getReply().hasHostClocks()) {
      addSample(reply.getReply().getHostClocks(), roundStartMicros);
      return true;
    }
    if (reply.getType() != MessageType.TIMESTAMP) {
      return false;
    }
    decoder.wrap(reply.getBuffer(), reply.getBodyOffset(), decoder.sbeBlockLength(), 0);
    addSample(
        HostClocks.newBuilder()
            .setNonce(decoder.nonce())
            .setHostClockMicros(decoder.hostClockMicros())
            .setWallClockMicros(decoder.hostClockMicros())
            .build(),
        roundStartMicros);
    return true;
  }

  private void startRound() {
    callId = context.allocateCallId();
    roundStartMicros = getNowMicros();
    nextRoundNanos = context.getDeadlineNanos(INTERVAL_MILLIS);
    samplesByNonce.clear();
    isRoundComplete = false;
    sendCalls();
  }

  private void sendCalls() {
    resendNanos = context.getDeadlineNanos(RESEND_TIMEOUT_MILLIS);
    for (int nodeId : Sharding.getReplicaNodes(context.map, group)) {
      if (nodeId != context.environment.getNodeId()) {
        sendCall(nodeId);
      }
    }
    addSample(ownClocks.get(), getNowMicros());
  }

  private void sendCall(int nodeId) {
    if (log.getGroupVersion() >= ClusterVersionNumbers.VERSION_2) {
      messenger.sendCall(nodeId, group, callId, CALL);
      return;
    }
    // Release 0.8.0 reports its host clock only in the reply to a request for a timestamp.
    encoder
        .wrap(
            messenger.reserveCall(
                nodeId,
                group,
                callId,
                MessageType.GET_TIMESTAMP,
                TimestampCallEncoder.BLOCK_LENGTH,
                /* isLazy= */ false),
            TransactionMessage.BODY_OFFSET)
        .usedTimestamp(0)
        .readCeiling(0)
        .quorumClockMicros(0)
        .quorumClockTerm(0);
  }

  /** The replica has read clocks between startMicros and now. */
  private void addSample(HostClocks clocks, long startMicros) {
    long nowMicros = getNowMicros();
    long hostMicros = clocks.getHostClockMicros();
    long wallMicros = clocks.getWallClockMicros();
    samplesByNonce.put(
        clocks.getNonce(),
        new Sample(
            new Offsets(hostMicros - nowMicros, hostMicros - startMicros),
            new Offsets(wallMicros - nowMicros, wallMicros - startMicros)));
    // The membership names one process of each voter, so no machine counts twice.
    // mutation oracle-clock-voters: replace `log.getVoterNonces()` with `samplesByNonce.keySet()`
    List<Sample> samples =
        log.getVoterNonces().stream().map(samplesByNonce::get).filter(Objects::nonNull).toList();
    // mutation oracle-quorum-clock: replace `log.getQuorumSize()` with `1`
    int minSampleCount = Math.max(1, log.getQuorumSize());
    if (samples.size() < minSampleCount) {
      return;
    }
    // mutation oracle-demoted-clocks: replace `log.getDemotedCount()` with `0`
    int demotedCount = log.getDemotedCount();
    int quorumSize =
        demotedCount == 0
            ? minSampleCount
            : Math.max(minSampleCount, (log.getVoterNonces().size() + demotedCount) / 2 + 1);
    List<Sample> votes = new ArrayList<>(samples);
    if (votes.size() < quorumSize) {
      // The oracle's clock takes the place of the missing ones, so it neither jumps nor slews.
      long offsetMicros = oracleClockMicros.getAsLong() - nowMicros;
      var offsets = new Offsets(offsetMicros, offsetMicros);
      votes.addAll(Collections.nCopies(quorumSize - votes.size(), new Sample(offsets, offsets)));
    }
    Offsets host = findQuorumOffsets(votes, Sample::host, quorumSize);
    Offsets wall = findQuorumOffsets(votes, Sample::wall, quorumSize);
    long spreadMicros = Math.max(host.maxMicros - host.minMicros, wall.maxMicros - wall.minMicros);
    // mutation oracle-wait-for-all-clocks: replace condition with `true`
    if (spreadMicros <= MAX_SPREAD_MICROS
        || samples.size() == log.getVoterNonces().size()
        || nowMicros - roundStartMicros >= ALL_VOTERS_TIMEOUT_MICROS) {
      isRoundComplete = true;
      hasResult = true;
      result = new Sample(host, wall);
    }
  }

  private static Offsets findQuorumOffsets(
      List<Sample> samples, Function<Sample, Offsets> clock, int quorumSize) {
    long[] minOffsets =
        samples.stream().map(clock).mapToLong(Offsets::minMicros).sorted().toArray();
    long[] maxOffsets =
        samples.stream().map(clock).mapToLong(Offsets::maxMicros).sorted().toArray();
    long minMicros = minOffsets[samples.size() - quorumSize];
    return new Offsets(minMicros, Math.max(minMicros, maxOffsets[quorumSize - 1]));
  }

  private long getNowMicros() {
    return NANOSECONDS.toMicros(context.getNowNanos());
  }
}
