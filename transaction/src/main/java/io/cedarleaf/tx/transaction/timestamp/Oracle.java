package io.cedarleaf.tx.transaction.timestamp;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.raft.proto.DataLoss;
import io.cedarleaf.tx.storage.ShardStore;
import io.cedarleaf.tx.storage.ShardStore.StateRow;
import io.cedarleaf.tx.transaction.proto.MetadataState;
import io.cedarleaf.tx.transaction.rpc.GroupReplica;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.LoopContext;
import io.cedarleaf.tx.transaction.runtime.Protos;
import io.cedarleaf.tx.transaction.runtime.ReplicatedLog;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.transaction.sbe.TickCallDecoder;
import io.cedarleaf.tx.transaction.sbe.TickReplyEncoder;
import io.cedarleaf.tx.transaction.sbe.TickReplyEncoder.VotersEncoder;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The oracle's part of the metadata group. Its leader issues ticks below a replicated ceiling. */
public final class Oracle implements GroupReplica {
  private static final long CEILING_INTERVAL = Timestamps.toInterval(Timestamps.MAX_TICK_LEAD);

  /** The clock follows the wall clock, but loses at most this fraction on the monotonic clock. */
  private static final int LOSS_DIVISOR = 10;

  /** How far ticks may run ahead of the oracle's clock in order to pass read ceilings. */
  private static final long MAX_LEAD_MICROS = 1_000_000;

  /** The group's other tables hold the cluster map. */
  private static final int TABLE = 0;

  private final int group;
  private final LoopContext context;
  private final ReplicatedLog log;
  private final ShardStore store;
  private final TickCallDecoder callDecoder = new TickCallDecoder();
  private final TickReplyEncoder replyEncoder = new TickReplyEncoder();

  private long ceiling;

  /** See MetadataState.residue_start. */
  private long residueStart;

  // See MetadataState.
  private long lossVersion;
  private long lossTerm;

  private boolean leading;
  private boolean ceilingProposed;
  private long lastTick;
  private int residue;

  /** A follower derives it from the ceiling, so that a change of leader never advances it. */
  private long clockMicros;

  private long clockReadMicros;

  public Oracle(int group, LoopContext context, ReplicatedLog log, ShardStore store) {
    this.group = group;
    this.context = context;
    this.log = log;
    this.store = store;
  }

  @Override
  public void restore(Runnable callback) {
    store.loadStateRows(
        rows -> {
          ceiling = 0;
          residueStart = 0;
          lossVersion = 0;
          lossTerm = 0;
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
    ceiling = Math.max(ceiling, state.getTickCeiling());
    residueStart = Math.max(residueStart, state.getResidueStart());
    lossVersion = Math.max(lossVersion, state.getLossVersion());
    lossTerm = Math.max(lossTerm, state.getLossTerm());
    ceilingProposed = false;
    if (!leading) {
      setClock((ceiling - CEILING_INTERVAL) / Timestamps.TICK_SPACING);
    }
  }

  private void setClock(long micros) {
    clockMicros = micros;
    clockReadMicros = NANOSECONDS.toMicros(context.getNowNanos());
  }

  @Override
  public void writeCheckpoint() {
    // mutation transaction-residue-start-restart: replace `residueStart` with `0`
    store.putStateRow(
        new StateRow(
            TABLE, ByteString.EMPTY, encodeState(ceiling, residueStart, lossVersion, lossTerm)));
  }

  @Override
  public void startLeading(long term) {
    leading = true;
    ceilingProposed = false;
    // mutation transaction-oracle-start: replace statement with `if (true) {
    // setClock(getWallMicros()); }`
    lastTick = ceiling;
    // mutation transaction-oracle-clock: insert `setClock(ceiling / Timestamps.TICK_SPACING);`
    // mutation transaction-oracle-start: delete statement
    if (ceiling == 0) {
      setClock(getWallMicros());
    }
    residue = Timestamps.getResidue(ceiling == 0 ? readClock() : ceiling);
    if (isLossNew()) {
      skipLostTicks(log.getLastLoss());
    }
    log.requestProposal();
  }

  /**
   * Clients may hold lost ticks that no node knows. Those were at most a lead past the wall clock.
   */
  private void skipLostTicks(DataLoss loss) {
    if (loss.getMinTimestamp() > ceiling) {
      residue = Timestamps.getResidue(loss.getMinTimestamp());
    }
    // mutation loss-oracle-collected: replace `loss.getMinTimestamp()` with `0`
    long knownMicros = Math.max(ceiling, loss.getMinTimestamp()) / Timestamps.TICK_SPACING;
    // mutation loss-oracle-wall-clock: replace `getWallMicros()` with `0`
    setClock(Math.max(knownMicros, getWallMicros()) + CEILING_INTERVAL / Timestamps.TICK_SPACING);
    lastTick = readClock();
  }

  @Override
  public void stopLeading() {
    leading = false;
  }

  @Override
  public @Nullable DirectBuffer takeProposal() {
    if (!needsCeiling()) {
      return null;
    }
    ceilingProposed = true;
    long nextCeiling =
        Timestamps.findTickAbove(Math.max(ceiling, readClock() + CEILING_INTERVAL), residue);
    // A leader issues no tick before its first entry, so only earlier releases have used ceiling.
    long nextResidueStart = residueStart == 0 ? ceiling + Timestamps.TICK_SPACING : residueStart;
    ByteString state =
        encodeState(
            nextCeiling,
            nextResidueStart,
            context.map.getLossVersion(),
            log.getLastLoss().getTerm());
    return new UnsafeBuffer(state.toByteArray());
  }

  @Override
  public void fillStatus(ReplicaStatus.Builder status) {
    status.setServing(leading && isOwnLossInMap()).setHighestTimestamp(ceiling);
  }

  @Override
  public void handleCall(TransactionMessage message, Responder responder) {
    long tick = leading && isOwnLossInMap() && !isLossNew() ? issueTick(message) : 0;
    List<Long> voterNonces = tick == 0 ? List.of() : log.getVoterNonces();
    int length =
        TickReplyEncoder.BLOCK_LENGTH
            + VotersEncoder.HEADER_SIZE
            + voterNonces.size() * VotersEncoder.sbeBlockLength();
    VotersEncoder voters =
        replyEncoder
            .wrap(responder.reserveReply(MessageType.TICK, length), TransactionMessage.BODY_OFFSET)
            .nonce(log.getNonce())
            .tick(tick)
            .quorumSize(log.getQuorumSize())
            .slow((byte) (context.environment.isSlow() ? 1 : 0))
            .residueStart(residueStart)
            .lossVersion(lossVersion)
            .votersCount(voterNonces.size());
    for (long nonce : voterNonces) {
      voters.next().nonce(nonce);
    }
  }

  /** Returns 0 unless the replicated ceiling covers the next tick, and has its residue. */
  private long issueTick(TransactionMessage message) {
    TickCallDecoder call =
        callDecoder.wrap(
            message.getBuffer(), message.getBodyOffset(), callDecoder.sbeBlockLength(), 0);
    long usedMicros = call.usedTimestamp() / Timestamps.TICK_SPACING;
    if (usedMicros * Timestamps.TICK_SPACING > lastTick) {
      lastTick = usedMicros * Timestamps.TICK_SPACING;
      residue = Timestamps.getResidue(lastTick);
      clockMicros = Math.max(clockMicros, usedMicros);
    }
    skipToReadCeiling(call.readCeiling());
    long tick = getNextTick();
    // mutation transaction-oracle-ceiling: replace condition with `false`
    if (tick > ceiling) {
      return 0;
    }
    // mutation transaction-oracle-residue: replace condition with `false`
    if (isResidueNew()) {
      return 0;
    }
    lastTick = tick;
    return tick;
  }

  /** Spares a new shard leader the wait. The clock does not follow, so it catches up with ticks. */
  private void skipToReadCeiling(long readCeiling) {
    long maxTick = (clockMicros + MAX_LEAD_MICROS) * Timestamps.TICK_SPACING;
    // mutation transaction-ceiling-lead: replace `Math.min(readCeiling, maxTick)` with
    // `readCeiling`
    lastTick = Math.max(lastTick, Math.min(readCeiling, maxTick));
  }

  @Override
  public long getTerm() {
    return log.getTerm();
  }

  @Override
  public void tick() {
    if (needsCeiling()) {
      log.requestProposal();
    }
  }

  @Override
  public void finishTurn() {}

  private boolean needsCeiling() {
    return leading
        && !ceilingProposed
        && (isResidueNew()
            || isLossNew()
            || lossVersion < context.map.getLossVersion()
            || ceiling - getNextTick() < CEILING_INTERVAL / 2);
  }

  private boolean isLossNew() {
    return lossTerm < log.getLastLoss().getTerm();
  }

  /**
   * Until then, no loop could tell this leader's ticks from those of a lost one that still runs.
   */
  private boolean isOwnLossInMap() {
    return context.getLossTerm(group) >= log.getLastLoss().getTerm();
  }

  /** The next leader takes its residue from the ceiling. */
  private boolean isResidueNew() {
    return residue != Timestamps.getResidue(ceiling);
  }

  private long getNextTick() {
    return Timestamps.findTickAbove(Math.max(lastTick, readClock()), residue);
  }

  /** Returns the clock as a timestamp. */
  private long readClock() {
    long elapsedMicros = NANOSECONDS.toMicros(context.getNowNanos()) - clockReadMicros;
    clockReadMicros += elapsedMicros;
    clockMicros += elapsedMicros;
    clockMicros =
        Math.clamp(
            getWallMicros(),
            clockMicros - elapsedMicros / LOSS_DIVISOR,
            clockMicros + elapsedMicros / Timestamps.GAIN_DIVISOR);
    return clockMicros * Timestamps.TICK_SPACING;
  }

  private long getWallMicros() {
    return Timestamps.toTickMicros(context.environment.getEpochMicros());
  }

  private static ByteString encodeState(
      long ceiling, long residueStart, long lossVersion, long lossTerm) {
    return MetadataState.newBuilder()
        .setTickCeiling(ceiling)
        .setResidueStart(residueStart)
        .setLossVersion(lossVersion)
        .setLossTerm(lossTerm)
        .build()
        .toByteString();
  }
}
