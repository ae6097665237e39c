package io.cedarleaf.tx.server.loop;

import io.cedarleaf.tx.raft.memory.BufferPool;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEnvironment;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.context.LoopIdentity;
import io.cedarleaf.tx.server.loop.messaging.ChunkAssembler;
import io.cedarleaf.tx.server.loop.messaging.FrameBatcher;
import io.cedarleaf.tx.server.loop.messaging.LoadGauge;
import io.cedarleaf.tx.server.loop.messaging.LocalFrames;
import io.cedarleaf.tx.server.loop.placement.HealthMonitor;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.transaction.runtime.CommitStage;
import io.cedarleaf.tx.transaction.runtime.Environment;
import io.cedarleaf.tx.transaction.runtime.SlowCommitLog;
import io.cedarleaf.tx.transaction.runtime.Urgency;
import java.util.function.BooleanSupplier;
import org.agrona.MutableDirectBuffer;

/** Gives the transaction protocol the clock and network of one loop. */
final class LoopTransactionEnvironment implements Environment {
  private final LoopIdentity identity;
  private final LoopContext context;
  private final LoopEnvironment environment;
  private final FrameBatcher frameBatcher;
  private final ChunkAssembler assembler;
  private final LoadGauge load;
  private final HealthMonitor health;
  private final BooleanSupplier isAvoided;
  private final LocalFrames localFrames;

  LoopTransactionEnvironment(
      LoopContext context,
      LoopEnvironment environment,
      FrameBatcher frameBatcher,
      ChunkAssembler assembler,
      LocalFrames localFrames,
      LoadGauge load,
      HealthMonitor health,
      BooleanSupplier isAvoided) {
    this.isAvoided = isAvoided;
    this.context = context;
    this.environment = environment;
    this.frameBatcher = frameBatcher;
    this.assembler = assembler;
    this.load = load;
    this.health = health;
    identity = context.getIdentity();
    this.localFrames = localFrames;
  }

  @Override
  public int getNodeId() {
    return identity.nodeId();
  }

  @Override
  public int getLoopIndex() {
    return identity.loopIndex();
  }

  @Override
  public boolean ownsGroup(int group) {
    return identity.ownsGroup(group);
  }

  @Override
  public boolean isSlow() {
    return health.isSlow();
  }

  @Override
  public boolean isAvoided() {
    return isAvoided.getAsBoolean();
  }

  @Override
  public boolean isTransferring(int nodeId) {
    return frameBatcher.getChunkSender().isSending(nodeId, RecordKind.TRANSACTION)
        || assembler.isReceiving(nodeId, RecordKind.TRANSACTION);
  }

  @Override
  public void requestTurn(long delayNanos) {
    context.schedule(delayNanos, () -> {});
  }

  @Override
  public BufferPool getBufferPool() {
    return context.getBufferPool();
  }

  @Override
  public NodeMemoryBudget getMemoryBudget() {
    return context.getMemoryBudget();
  }

  @Override
  public long getIncarnation() {
    return identity.incarnation();
  }

  @Override
  public long getNowNanos() {
    return context.getTaskStartNanos();
  }

  @Override
  public void recordStage(CommitStage stage, long durationNanos) {
    environment.recordStage(stage, durationNanos);
  }

  @Override
  public SlowCommitLog getSlowCommitLog() {
    return environment.getSlowCommitLog();
  }

  @Override
  public int getBatchDelayMicros() {
    return frameBatcher.getIntervalMicros();
  }

  @Override
  public long getEpochMicros() {
    return environment.getEpochMicros();
  }

  @Override
  public MutableDirectBuffer reserveMessage(
      int nodeId, int loopSelector, int length, Urgency urgency) {
    if (nodeId == identity.nodeId()) {
      return localFrames.reserveRecord(RecordKind.TRANSACTION, loopSelector, length);
    }
    if (urgency == Urgency.LAZY && load.isBusy()) {
      context.countEvent(LoopEvent.MESSAGE_DEFERRED);
    } else if (urgency == Urgency.LAZY) {
      urgency = Urgency.NORMAL;
    }
    return frameBatcher.reserveRecord(
        nodeId, RecordKind.TRANSACTION, loopSelector, length, urgency);
  }
}
