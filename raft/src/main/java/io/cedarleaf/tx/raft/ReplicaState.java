package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.raft.proto.RaftMessage;
import io.cedarleaf.tx.raft.proto.SupersededNotice;
import java.util.ArrayList;
import java.util.List;

/** The state that all roles of one replica share. */
final class ReplicaState {
  private static final int MAX_QUEUED_MESSAGES = 256;

  final int nodeId;
  final long nonce;
  final RaftOptions options;
  final RaftLog log;
  final Applier applier;
  final Admission admission;
  final PeerHistory peerHistory = new PeerHistory();

  /** The number of ticks since this start. */
  long nowTick;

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
    admission = new Admission(nodeId, nonce, log);
    hardState = stored.hardState();
    long lastTerm = log.getTermAt(log.getLastIndex());
    if (lastTerm > getTerm()) {
      setTerm(lastTerm);
    }
  }

  long getTerm() {
    return hardState.getTerm();
  }

  /** Enters term, which is above the current one, without a vote. */
  void setTerm(long term) {
    setHardState(HardState.newBuilder().setTerm(term).setVotedFor(RaftReplica.NO_NODE).build());
  }

  /** Votes for a process, unless another has the vote of this term. Returns whether it has it. */
  boolean recordVote(int candidateId, long candidateNonce) {
    if (hardState.getVotedFor() == RaftReplica.NO_NODE) {
      setHardState(
          hardState.toBuilder().setVotedFor(candidateId).setVotedForNonce(candidateNonce).build());
    }
    return hardState.getVotedFor() == candidateId && hardState.getVotedForNonce() == candidateNonce;
  }

  private void setHardState(HardState newHardState) {
    hardState = newHardState;
    log.getWrites().addHardState(hardState);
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

  /** Returns whether a log that ends at lastPosition lacks committedPosition, and must not lead. */
  boolean lacksCommittedEntry(LogPosition lastPosition) {
    return RaftLog.comparePositions(lastPosition, committedPosition) < 0;
  }

  boolean hasCommittedEntry() {
    return !lacksCommittedEntry(log.getPosition(log.getLastIndex()));
  }

  RaftMessage.Builder createMessage(int targetId) {
    return admission.createMessage().setGroup(group).setTargetId(targetId).setTerm(getTerm());
  }

  /** Sends message once the hard state is durable. Drops it if the queue is full. */
  void queueMessage(RaftMessage.Builder message) {
    if (queuedMessages.size() < MAX_QUEUED_MESSAGES) {
      queuedMessages.add(message.build());
    }
  }

  /** Tells the sender of message that another process was admitted in its place. */
  void queueSupersededNotice(RaftMessage message) {
    queueMessage(
        createMessage(message.getSourceId())
            .setSupersededNotice(SupersededNotice.newBuilder().setNonce(message.getNonce())));
  }

  void flushMessages(RaftEffects effects) {
    if (isHardStateDurable()) {
      queuedMessages.forEach(effects::sendMessage);
      queuedMessages.clear();
    }
  }
}
