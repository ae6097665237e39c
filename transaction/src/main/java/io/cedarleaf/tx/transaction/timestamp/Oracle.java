package io.cedarleaf.tx.transaction.timestamp;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ClusterVersionNumbers;
import io.cedarleaf.tx.api.proto.ClockHistory;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.raft.proto.DataLoss;
import io.cedarleaf.tx.storage.shard.ShardStore;
import io.cedarleaf.tx.storage.shard.ShardStore.StateRow;
import io.cedarleaf.tx.transaction.proto.ClockLag;
import io.cedarleaf.tx.transaction.proto.ClockReport;
import io.cedarleaf.tx.transaction.proto.HostClocks;
import io.cedarleaf.tx.transaction.proto.MetadataState;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.rpc.GroupReplica;
import io.cedarleaf.tx.transaction.rpc.Messenger;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.runtime.Protos;
import io.cedarleaf.tx.transaction.runtime.ReplicatedLog;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.transaction.sbe.TimestampCallDecoder;
import io.cedarleaf.tx.transaction.sbe.TimestampReplyEncoder;
import io.cedarleaf.tx.transaction.sbe.TimestampReplyEncoder.VotersEncoder;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The oracle's part of the metadata group. Its leader issues timestamps below a replicated ceiling.
 */
public final class Oracle implements GroupReplica {
  private static final long CEILING_INTERVAL = Timestamps.toInterval(Timestamps.MAX_ORACLE_LEAD);

  /** How far timestamps may run ahead of the oracle's clock in order to pass read ceilings. */
  private static final long MAX_LEAD_MICROS = 1_000_000;

  /** A clock that trails a quorum of the host clocks by more jumps to them. */
  private static final long MAX_LAG_MICROS = 1_000_000;

  /** The group's other tables hold the cluster map. */
  private static final int TABLE = 0;

  private final int group;
  private final ProtocolContext context;
  private final Messenger messenger;
  private final ReplicatedLog log;
  private final ShardStore store;
  private final TimestampCallDecoder callDecoder = new TimestampCallDecoder();
  private final TimestampReplyEncoder replyEncoder = new TimestampReplyEncoder();
  private final HostClock hostClock;

  private long ceiling;

  /** See MetadataState.residue_start. */
  private long residueStart;

  // See MetadataState.
  private long lossVersion;
  private long lossTerm;
  private ClockHistory history = ClockHistory.getDefaultInstance();
  private ClockLag lag = ClockLag.getDefaultInstance();

  private boolean leading;
  private boolean ceilingProposed;

  /** Null unless this replica leads. */
  private @Nullable ClockPoll poll;

  /** The history and the lag that this leader proposes. */
  private ClockHistoryWriter historyWriter = new ClockHistoryWriter(history, lag);

  /** Whether this leader has compared its clock with the host clocks, and may issue timestamps. */
  private boolean isClockCurrent;

  private long lastTimestamp;
  private int residue;

  /** A follower derives it from the ceiling, so that a change of leader never advances it. */
  private long clockMicros;

  private long clockReadMicros;

  /** The clock of a follower less the monotonic time. A leader keeps it for when it steps down. */
  private long followerOffsetMicros;

  /** The monotonic time up to which the clock has gained or lost. */
  private long slewedMicros;

  public Oracle(
      int group,
      ProtocolContext context,
      Messenger messenger,
      ReplicatedLog log,
      ShardStore store) {
    this.group = group;
    this.context = context;
    this.log = log;
    this.store = store;
    this.messenger = messenger;
    this.hostClock = new HostClock(context);
    setFollowerClock(0);
  }

  @Override
  public void restore(Runnable callback) {
    store.loadStateRows(
        rows -> {
          ceiling = 0;
          residueStart = 0;
          lossVersion = 0;
          lossTerm = 0;
          history = ClockHistory.getDefaultInstance();
          lag = ClockLag.getDefaultInstance();
          rows.stream().filter(row -> row.table() == TABLE).forEach(r -> applyState(r.value()));
          callback.run();
        });
  }

  @Override
  public void applyEntry(
      long index, DirectBuffer buffer, int offset, int length, long logPosition) {
    applyState(Protos.copyBytes(buffer, offset, length));
  }

  private void applyState(ByteString data) {
    MetadataState state = Protos.parse(MetadataState.parser(), data);
    ceiling = Math.max(ceiling, state.getTimestampCeiling());
    residueStart = Math.max(residueStart, state.getResidueStart());
    lossVersion = Math.max(lossVersion, state.getLossVersion());
    lossTerm = Math.max(lossTerm, state.getLossTerm());
    history = state.hasClockHistory() ? state.getClockHistory() : history;
    lag = state.getClockLag();
    ceilingProposed = false;
    setFollowerClock((ceiling - CEILING_INTERVAL) / Timestamps.ORACLE_SPACING);
  }

  private void setFollowerClock(long micros) {
    followerOffsetMicros = micros - NANOSECONDS.toMicros(context.getNowNanos());
    if (!leading) {
      setClock(micros);
    }
  }

  private void setClock(long micros) {
    clockMicros = micros;
    clockReadMicros = NANOSECONDS.toMicros(context.getNowNanos());
    slewedMicros = clockReadMicros;
  }

  @Override
  public void writeCheckpoint() {
    // mutation transaction-residue-start-restart: replace `residueStart` with `0`
    MetadataState.Builder state = createState(ceiling, residueStart, lossVersion, lossTerm, lag);
    // mutation lifetime-history-checkpoint: replace condition with `false`
    if (history.getSerializedSize() > 0) {
      state.setClockHistory(history);
    }
    store.putStateRow(new StateRow(TABLE, ByteString.EMPTY, state.build().toByteString()));
  }

  @Override
  public void startLeading(long term) {
    leading = true;
    ceilingProposed = false;
    // mutation transaction-oracle-start: replace statement with `if (true) {
    // setClock(hostClock.getWallMicros()); }`
    lastTimestamp = ceiling;
    // mutation transaction-oracle-clock: insert `setClock(ceiling / Timestamps.ORACLE_SPACING);`
    residue = Timestamps.getResidue(ceiling);
    isClockCurrent = false;
    historyWriter = new ClockHistoryWriter(history, lag);
    poll =
        new ClockPoll(
            group, context, messenger, log, this::readHostClocks, this::estimateClockMicros);
    followHostClocks();
    log.requestProposal();
  }

  /** Returns false unless reply answers this leader's request for a host clock. */
  public boolean receiveReply(TransactionMessage reply) {
    if (poll == null || !poll.receiveReply(reply)) {
      return false;
    }
    followHostClocks();
    return true;
  }

  /** Jumps to the time that a quorum has reached, since no monotonic clock measures a downtime. */
  private void followHostClocks() {
    if (poll == null || !poll.hasResult()) {
      return;
    }
    long clock = readClock();
    long earliestDate = poll.getEarliestMicros() * Timestamps.ORACLE_SPACING;
    long earliestWallDate = poll.getEarliestWallMicros() * Timestamps.ORACLE_SPACING;
    long latestWallDate = poll.getLatestWallMicros() * Timestamps.ORACLE_SPACING;
    historyWriter.undoBackwardSteps(clock, earliestWallDate, /* mayBeDowntime= */ !isClockCurrent);
    // mutation oracle-late-clock: replace `earliestDate - clock` with `(isClockCurrent ? 0 :
    // earliestDate - clock)`
    if (earliestDate - clock > MAX_LAG_MICROS * Timestamps.ORACLE_SPACING) {
      setClock(earliestDate / Timestamps.ORACLE_SPACING);
      // mutation lifetime-lag-removal: replace condition with `false`
      if (isClockCurrent) {
        historyWriter.addLagRemoval(clock, earliestDate);
      } else if (ceiling != 0) {
        historyWriter.addDowntime(clock, earliestDate);
      }
    }
    if (!isClockCurrent && ceiling == 0) {
      residue = Timestamps.getResidue(readClock());
    }
    if (!isClockCurrent && isLossNew()) {
      skipLostTimestamps(log.getLastLoss(), poll.getLatestMicros());
    }
    isClockCurrent = true;
    historyWriter.compareClocks(readClock(), earliestWallDate, latestWallDate);
    historyWriter.confirmJumps(readClock(), earliestDate);
    if (needsCeiling()) {
      log.requestProposal();
    }
  }

  /**
   * Clients may hold lost timestamps that no node knows. Those were at most a lead past hostMicros.
   */
  private void skipLostTimestamps(DataLoss loss, long hostMicros) {
    if (loss.getMinTimestamp() > ceiling) {
      residue = Timestamps.getResidue(loss.getMinTimestamp());
    }
    // mutation loss-oracle-collected: replace `loss.getMinTimestamp()` with `0`
    long knownMicros = Math.max(ceiling, loss.getMinTimestamp()) / Timestamps.ORACLE_SPACING;
    long start = readClock();
    // mutation loss-oracle-wall-clock: replace `hostMicros` with `0`
    setClock(Math.max(knownMicros, hostMicros) + CEILING_INTERVAL / Timestamps.ORACLE_SPACING);
    lastTimestamp = readClock();
    historyWriter.addSkip(start, lastTimestamp);
  }

  @Override
  public void stopLeading() {
    leading = false;
    poll = null;
    // A jump that no applied entry has would otherwise outlive its record in historyWriter.
    // mutation lifetime-deposed-clock: delete statement
    setClock(followerOffsetMicros + NANOSECONDS.toMicros(context.getNowNanos()));
  }

  @Override
  public @Nullable DirectBuffer takeProposal() {
    if (!needsCeiling()) {
      return null;
    }
    ceilingProposed = true;
    long nextCeiling =
        Timestamps.findOracleTimestampAbove(
            Math.max(ceiling, readClock() + CEILING_INTERVAL), residue);
    // A leader issues no timestamp before its first entry, so only earlier releases have used
    // ceiling.
    long nextResidueStart = residueStart == 0 ? ceiling + Timestamps.ORACLE_SPACING : residueStart;
    MetadataState.Builder state =
        createState(
            nextCeiling,
            nextResidueStart,
            context.map.getLossVersion(),
            log.getLastLoss().getTerm(),
            storesHistory() ? historyWriter.getLag() : lag);
    if (isHistoryNew()) {
      state.setClockHistory(historyWriter.getHistory());
    }
    return new UnsafeBuffer(state.build().toByteArray());
  }

  @Override
  public void fillStatus(ReplicaStatus.Builder status) {
    status.setServing(leading && isClockCurrent && isOwnLossInMap()).setHighestTimestamp(ceiling);
    if (leading) {
      status.setClockLagMillis(
          MICROSECONDS.toMillis(hostClock.getWallMicros() - estimateClockMicros()));
      var lifetimes = new Lifetimes(history, estimateClockMicros() * Timestamps.ORACLE_SPACING);
      status.setUnconfirmedJumpMillis(
          MICROSECONDS.toMillis(lifetimes.sumUnconfirmedIntervals() / Timestamps.ORACLE_SPACING));
    }
  }

  @Override
  public void handleCall(TransactionMessage message, Responder responder) {
    if (message.getCall().hasGetHostClocks()) {
      responder.sendReply(Reply.newBuilder().setHostClocks(readHostClocks()));
      return;
    }
    if (message.getCall().hasGetClockReport()) {
      long timestamp = Math.min(ceiling, estimateClockMicros() * Timestamps.ORACLE_SPACING);
      responder.sendReply(
          Reply.newBuilder()
              .setClockReport(
                  ClockReport.newBuilder().setHistory(history).setTimestamp(timestamp)));
      return;
    }
    long oracleTimestamp =
        leading && isOwnLossInMap() && !isLossNew() ? issueTimestamp(message) : 0;
    List<Long> voterNonces = oracleTimestamp == 0 ? List.of() : log.getVoterNonces();
    int length =
        TimestampReplyEncoder.BLOCK_LENGTH
            + VotersEncoder.HEADER_SIZE
            + voterNonces.size() * VotersEncoder.sbeBlockLength();
    VotersEncoder voters =
        replyEncoder
            .wrap(
                responder.reserveReply(MessageType.TIMESTAMP, length),
                TransactionMessage.BODY_OFFSET)
            .nonce(log.getNonce())
            .oracleTimestamp(oracleTimestamp)
            .quorumSize(log.getQuorumSize())
            .slow((byte) (context.environment.isSlow() ? 1 : 0))
            .residueStart(residueStart)
            .lossVersion(lossVersion)
            .hostClockMicros(readHostClockMicros())
            .votersCount(voterNonces.size());
    for (long nonce : voterNonces) {
      voters.next().nonce(nonce);
    }
  }

  /** Returns 0 unless the replicated ceiling covers the next timestamp, and has its residue. */
  private long issueTimestamp(TransactionMessage message) {
    TimestampCallDecoder call =
        callDecoder.wrap(
            message.getBuffer(), message.getBodyOffset(), callDecoder.sbeBlockLength(), 0);
    // mutation oracle-wait-for-clocks: replace condition with `false`
    if (!isClockCurrent) {
      return 0;
    }
    long usedMicros = call.usedTimestamp() / Timestamps.ORACLE_SPACING;
    if (usedMicros * Timestamps.ORACLE_SPACING > lastTimestamp) {
      lastTimestamp = usedMicros * Timestamps.ORACLE_SPACING;
      residue = Timestamps.getResidue(lastTimestamp);
      historyWriter.addSkip(readClock(), lastTimestamp);
      clockMicros = Math.max(clockMicros, usedMicros);
      // No history may have the skip without its date correction.
      followHostClocks();
    }
    skipToReadCeiling(call.readCeiling());
    long oracleTimestamp = getNextTimestamp();
    // mutation transaction-oracle-ceiling: replace condition with `false`
    if (oracleTimestamp > ceiling) {
      return 0;
    }
    // mutation transaction-oracle-residue: replace condition with `false`
    if (isResidueNew()) {
      return 0;
    }
    // Otherwise a failure of this leader could lose the lag with which it has issued timestamps.
    if (isLagNew()) {
      return 0;
    }
    lastTimestamp = oracleTimestamp;
    return oracleTimestamp;
  }

  private HostClocks readHostClocks() {
    return HostClocks.newBuilder()
        .setNonce(log.getNonce())
        .setHostClockMicros(readHostClockMicros())
        .setWallClockMicros(hostClock.getWallMicros())
        .build();
  }

  private long readHostClockMicros() {
    return hostClock.readMicros(estimateClockMicros());
  }

  /** Unlike readClock, changes nothing. */
  private long estimateClockMicros() {
    return clockMicros + NANOSECONDS.toMicros(context.getNowNanos()) - clockReadMicros;
  }

  /**
   * Spares a new shard leader the wait. The clock does not follow, so it catches up with
   * timestamps.
   */
  private void skipToReadCeiling(long readCeiling) {
    long maxTimestamp = (clockMicros + MAX_LEAD_MICROS) * Timestamps.ORACLE_SPACING;
    // mutation transaction-ceiling-lead: replace `Math.min(readCeiling, maxTimestamp)` with
    // `readCeiling`
    lastTimestamp = Math.max(lastTimestamp, Math.min(readCeiling, maxTimestamp));
  }

  @Override
  public long getTerm() {
    return log.getTerm();
  }

  @Override
  public void tick() {
    if (poll != null) {
      poll.tick();
      followHostClocks();
    }
    if (needsCeiling()) {
      log.requestProposal();
    }
  }

  private boolean needsCeiling() {
    return leading
        && !ceilingProposed
        && (isClockCurrent || (ceiling != 0 && !isLossNew()))
        && (isResidueNew()
            || isLossNew()
            || isHistoryNew()
            || isLagNew()
            || lossVersion < context.map.getLossVersion()
            || ceiling - getNextTimestamp() < CEILING_INTERVAL / 2);
  }

  private boolean storesHistory() {
    return log.getGroupVersion() >= ClusterVersionNumbers.VERSION_2;
  }

  private boolean isHistoryNew() {
    return storesHistory() && !historyWriter.getHistory().equals(history);
  }

  private boolean isLagNew() {
    return storesHistory()
        && lag.getMaxInterval() == 0
        && historyWriter.getLag().getMaxInterval() != 0;
  }

  private boolean isLossNew() {
    return lossTerm < log.getLastLoss().getTerm();
  }

  /**
   * Until then, no loop could tell this leader's timestamps from those of a lost one that still
   * runs.
   */
  private boolean isOwnLossInMap() {
    return context.getLossTerm(group) >= log.getLastLoss().getTerm();
  }

  /** The next leader takes its residue from the ceiling. */
  private boolean isResidueNew() {
    return residue != Timestamps.getResidue(ceiling);
  }

  private long getNextTimestamp() {
    return Timestamps.findOracleTimestampAbove(Math.max(lastTimestamp, readClock()), residue);
  }

  /** Returns the clock as a timestamp. */
  private long readClock() {
    long nowMicros = NANOSECONDS.toMicros(context.getNowNanos());
    clockMicros += nowMicros - clockReadMicros;
    clockReadMicros = nowMicros;
    long maxGainMicros = (nowMicros - slewedMicros) / Timestamps.GAIN_DIVISOR;
    long elapsedMicros = maxGainMicros * Timestamps.GAIN_DIVISOR;
    slewedMicros += elapsedMicros;
    if (poll != null && isClockCurrent) {
      // mutation oracle-slew-to-quorum: replace `poll.clampTime(clockMicros)`
      // with `hostClock.getWallMicros()`
      long targetMicros = poll.clampTime(clockMicros);
      clockMicros =
          Math.clamp(
              targetMicros,
              clockMicros - elapsedMicros / TimestampDates.LOSS_DIVISOR,
              clockMicros + maxGainMicros);
    }
    return clockMicros * Timestamps.ORACLE_SPACING;
  }

  private static MetadataState.Builder createState(
      long ceiling, long residueStart, long lossVersion, long lossTerm, ClockLag lag) {
    MetadataState.Builder state =
        MetadataState.newBuilder()
            .setTimestampCeiling(ceiling)
            .setResidueStart(residueStart)
            .setLossVersion(lossVersion)
            .setLossTerm(lossTerm);
    return lag.getMaxInterval() == 0 ? state : state.setClockLag(lag);
  }
}
