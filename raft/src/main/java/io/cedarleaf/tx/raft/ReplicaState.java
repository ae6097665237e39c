package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.RaftMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** The state that all roles of one replica share. */
final class ReplicaState {
  private static final int MAX_QUEUED_MESSAGES = 256;

  final int nodeId;
  final long nonce;
  final RaftOptions options;
  final RaftLog log;
  final Applier applier;

  /** The number of ticks since this start. */
  long nowTick;

  /** Set from the start until this replica provably holds all that it ever acknowledged. */
  boolean recovering = true;

  /** Set from {@link RaftReplica#reportLostData} until this replica has recovered. */
  boolean lost;

  /** An entry that is known to be committed, even if this replica's log lacks it. */
  LogPosition committedPosition = LogPosition.getDefaultInstance();

  private final int group;
  private final List<RaftMessage> queuedMessages = new ArrayList<>();
  private HardState hardState;

  ReplicaState(int group, int nodeId, long nonce, RaftOptions options, StoredState stored) {
    this.group = group;
    this.nodeId = nodeId;
    this.nonce = nonce;
    this.options = options;
    log = new RaftLog(stored);
    applier = new Applier(log, nodeId, stored.checkpoint().getIndex());
    hardState = stored.hardState();
    long lastTerm = log.getTermAt(log.getLastIndex());
    if (lastTerm > getTerm()) {
      setHardState(lastTerm, RaftReplica.NO_NODE);
    }
  }

  long getTerm() {
    return hardState.getTerm();
  }

  int getVotedFor() {
    return hardState.getVotedFor();
  }

  void setHardState(long term, int votedFor) {
    if (term != getTerm() || votedFor != getVotedFor()) {
      hardState = HardState.newBuilder().setTerm(term).setVotedFor(votedFor).build();
      log.getWrites().addHardState(hardState);
    }
  }

  boolean isHardStateDurable() {
    return log.getWrites().isHardStateDurable();
  }

  boolean isDiskStalled() {
    return log.getWrites().getPendingTicks(nowTick) >= options.diskStallTicks();
  }

  List<Integer> getVoterIds() {
    return log.getMembership().getVoterIdsList();
  }

  boolean isLearner() {
    return log.getMembership().getLearnerIdsList().contains(nodeId);
  }

  /** Returns whether a log that ends at lastPosition lacks committedPosition, and must not lead. */
  boolean lacksCommittedEntry(LogPosition lastPosition) {
    return lastPosition.getTerm() == committedPosition.getTerm()
        ? lastPosition.getIndex() < committedPosition.getIndex()
        : lastPosition.getTerm() < committedPosition.getTerm();
  }

  boolean hasCommittedEntry() {
    return !lacksCommittedEntry(log.getPosition(log.getLastIndex()));
  }

  /** Returns whether a majority of the voters satisfies predicate. */
  boolean hasMajority(IntPredicate predicate) {
    Membership membership = log.getMembership();
    int matchCount = 0;
    for (int i = 0; i < membership.getVoterIdsCount(); i++) {
      matchCount += predicate.test(membership.getVoterIds(i)) ? 1 : 0;
    }
    return matchCount > membership.getVoterIdsCount() / 2;
  }

  RaftMessage.Builder createMessage(int targetId) {
    return RaftMessage.newBuilder()
        .setGroup(group)
        .setSourceId(nodeId)
        .setTargetId(targetId)
        .setTerm(getTerm())
        .setNonce(nonce)
        .setRecovering(recovering)
        .setLost(lost);
  }

  /** Sends message once the hard state is durable. Drops it if the queue is full. */
  void queueMessage(RaftMessage.Builder message) {
    if (queuedMessages.size() < MAX_QUEUED_MESSAGES) {
      queuedMessages.add(message.build());
    }
  }

  void flushMessages(RaftEffects effects) {
    if (isHardStateDurable()) {
      queuedMessages.forEach(effects::sendMessage);
      queuedMessages.clear();
    }
  }
}
