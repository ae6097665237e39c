package io.cedarleaf.tx.server.loop;

import io.cedarleaf.tx.transaction.TransactionService;
import io.cedarleaf.tx.transaction.proto.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.Environment;
import java.util.ArrayDeque;

/** Gives the transaction protocol the clock and network of one loop. */
final class LoopTransactionEnvironment implements Environment {
  private final LoopIdentity identity;
  private final LoopContext context;
  private final LoopEnvironment environment;
  private final Outbox outbox;
  private final ReplicationPacer pacer;
  private final SiblingFrames siblingFrames;

  /** Messages from this loop to itself. */
  private final ArrayDeque<TransactionMessage> localMessages = new ArrayDeque<>();

  LoopTransactionEnvironment(
      LoopContext context, LoopEnvironment environment, Outbox outbox, ReplicationPacer pacer) {
    this.context = context;
    this.environment = environment;
    this.outbox = outbox;
    this.pacer = pacer;
    identity = context.getIdentity();
    siblingFrames = new SiblingFrames(context, environment);
  }

  boolean hasLocalMessages() {
    return !localMessages.isEmpty();
  }

  /** Messages that transactions sends meanwhile wait for the next call. */
  void deliverLocalMessages(TransactionService transactions) {
    for (int count = localMessages.size(); count > 0; count--) {
      transactions.receive(identity.nodeId(), localMessages.remove());
    }
  }

  void flushSiblingFrames() {
    siblingFrames.flush(identity.nodeId());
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
  public void requestTurn(long delayNanos) {
    context.schedule(delayNanos, () -> {});
  }

  @Override
  public long getIncarnation() {
    return identity.incarnation();
  }

  @Override
  public long getNowNanos() {
    return environment.getNowNanos();
  }

  @Override
  public long getEpochMicros() {
    return environment.getEpochMicros();
  }

  @Override
  public void sendLazily(int nodeId, TransactionMessage message) {
    if (nodeId != identity.nodeId() && pacer.isBusy()) {
      outbox.sendLazily(nodeId, message);
    } else {
      send(nodeId, message);
    }
  }

  @Override
  public void send(int nodeId, TransactionMessage message) {
    if (nodeId != identity.nodeId()) {
      outbox.send(nodeId, message);
      return;
    }
    int loopIndex = identity.getTargetLoopIndex(message);
    if (loopIndex == identity.loopIndex()) {
      localMessages.add(message);
    } else {
      siblingFrames.getFrame(loopIndex).addTransactionMessages(message);
    }
  }
}
