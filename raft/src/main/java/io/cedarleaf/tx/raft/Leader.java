package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.RaftMessage;
import io.cedarleaf.tx.raft.proto.TimeoutNow;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One term of leadership: proposals, commits, confirmations, transfers and membership changes. */
final class Leader {
  private final ReplicaState state;
  private final RaftLog log;
  private final ReplicatorSet peers;
  private final MembershipPlanner planner;
  private final long firstIndex;
  // While false, only ticks look for a membership change, so that a commit does not pay for it.
  private boolean membershipChanging = true;
  private boolean commitAnnouncementDue;
  private long requestedRound;
  private long startedRound;
  private long confirmedRound;
  private int transferTargetId = RaftReplica.NO_NODE;
  private long transferDeadlineTick;
  private boolean timeoutNowDue;

  Leader(ReplicaState state, Election election) {
    this.state = state;
    log = state.log;
    peers = new ReplicatorSet(state);
    planner = new MembershipPlanner(state, peers);
    peers.updateMembers();
    peers.getReplicators().forEach(election::initializeReplicator);
    firstIndex = log.getLastIndex() + 1;
    if (!appendMembership(election.createAllVoterMembership())) {
      appendEntry(Entry.newBuilder());
    }
  }

  @Nullable Replicator getReplicator(int nodeId) {
    return peers.getReplicator(nodeId);
  }

  boolean canPropose() {
    long completedIndex = Math.min(state.applier.getAppliedIndex(), log.getDurableIndex());
    return transferTargetId == RaftReplica.NO_NODE
        && log.getCachedBytesAbove(completedIndex) < state.options.maxUncommittedBytes();
  }

  long appendEntry(Entry.Builder entry) {
    log.appendEntry(entry.setIndex(log.getLastIndex() + 1).setTerm(state.getTerm()).build());
    return log.getLastIndex();
  }

  boolean proposeMembership(Membership membership) {
    planner.validateRequest(membership);
    return canChangeMembership() && appendMembership(planner.planRequestedChange(membership));
  }

  long requestConfirmation() {
    requestedRound = startedRound + 1;
    updateQuorumState();
    return requestedRound;
  }

  long getConfirmedRound() {
    return confirmedRound;
  }

  boolean startTransfer(int targetId) {
    if (transferTargetId != RaftReplica.NO_NODE
        || targetId == state.nodeId
        || !state.getVoterIds().contains(targetId)
        || !isCaughtUp(targetId)) {
      return false;
    }
    transferTargetId = targetId;
    transferDeadlineTick = state.nowTick + state.options.minElectionTicks();
    timeoutNowDue = true;
    return true;
  }

  void handleAppendResponse(RaftMessage message) {
    Replicator replicator = getReplicator(message.getSourceId());
    if (replicator == null) {
      return;
    }
    membershipChanging |= message.getNonce() != replicator.getProcess().nonce();
    if (!replicator.acceptSender(message)) {
      return;
    }
    replicator.handleResponse(message.getAppendResponse());
    if (!peers.isAwaitingAdmission(message.getSourceId())) {
      replicator.setAbsentTicks(0);
    }
    updateQuorumState();
  }

  /** Advances the commit index and the confirmed round to what a quorum has acknowledged. */
  void updateQuorumState() {
    long quorumIndex = peers.getQuorumValue(log.getDurableIndex(), Replicator::getMatchIndex);
    if (quorumIndex >= firstIndex) {
      log.advanceCommitIndex(quorumIndex);
    }
    if (confirmedRound < requestedRound) {
      confirmedRound =
          Math.max(
              confirmedRound,
              peers.getQuorumValue(requestedRound, Replicator::getAcknowledgedRound));
    }
  }

  boolean hasRecentMajorityContact() {
    return hasQuorum(Replicator::isResponsive);
  }

  /** Returns whether the voters that are ahead of nodeId form a quorum with this leader. */
  boolean isOutsideFastestQuorum(int nodeId) {
    Replicator target = getReplicator(nodeId);
    return target != null && hasQuorum(peer -> peer.isResponsive() && peer.isAheadOf(target));
  }

  /** Returns whether so many voters have restarted that only an all-voter election can help. */
  boolean isBlockedByRestarts() {
    return membershipChanging && !hasQuorum(_ -> true);
  }

  /** Returns whether nodeId is responsive and nearly caught up, and counts if it is a voter. */
  boolean isCaughtUp(int nodeId) {
    Replicator replicator = getReplicator(nodeId);
    return (replicator == null ? nodeId == state.nodeId : replicator.isCaughtUp())
        && !peers.isAwaitingAdmission(nodeId);
  }

  long getReplicatedIndex() {
    long index = log.getCommitIndex();
    for (Replicator replicator : peers.getReplicators()) {
      if (replicator.isResponsive()) {
        index = Math.min(index, replicator.getMatchIndex());
      }
    }
    return index;
  }

  /** Returns false if this leader must step down. */
  boolean tick(boolean heartbeatDue) {
    if (heartbeatDue || membershipChanging) {
      advanceMembership();
    }
    if (heartbeatDue) {
      peers.getReplicators().forEach(Replicator::requestPeriodicHeartbeat);
      timeoutNowDue = true;
    }
    // A leader that is no voter stays until the voters hold its log, so that one of them can win.
    boolean removed =
        log.getCommitIndex() >= firstIndex
            && log.isMembershipCommitted()
            && !state.getVoterIds().contains(state.nodeId);
    boolean mustLeave = removed || state.isDiskStalled();
    if (transferTargetId != RaftReplica.NO_NODE && state.nowTick >= transferDeadlineTick) {
      transferTargetId = RaftReplica.NO_NODE;
      if (mustLeave) {
        return false;
      }
    }
    if (mustLeave && transferTargetId == RaftReplica.NO_NODE) {
      // If every disk is slow, another leader would be no better.
      boolean transferring = transferToVoterAbove(removed ? 0 : log.getDurableIndex());
      if (removed && !transferring) {
        return false;
      }
    }
    return hasRecentMajorityContact();
  }

  void flush(RaftEffects effects) {
    if (membershipChanging) {
      advanceMembership();
    }
    startedRound = requestedRound;
    List<Integer> voterIds = state.getVoterIds();
    for (Replicator replicator : peers.getReplicators()) {
      replicator.flush(effects, startedRound, voterIds.contains(replicator.getTargetId()));
    }
    Replicator target = timeoutNowDue ? getReplicator(transferTargetId) : null;
    if (target != null && target.getMatchIndex() == log.getLastIndex()) {
      timeoutNowDue = false;
      state.queueMessage(state.createMessage(transferTargetId).setTimeoutNow(createTimeoutNow()));
    }
  }

  private TimeoutNow createTimeoutNow() {
    var timeoutNow = TimeoutNow.newBuilder();
    for (Replicator peer : peers.getReplicators()) {
      if (peer.getAbsentTicks() >= state.options.minElectionTicks()) {
        timeoutNow.putAbsentTicks(peer.getTargetId(), peer.getAbsentTicks());
      }
    }
    return timeoutNow.build();
  }

  private boolean transferToVoterAbove(long index) {
    for (Replicator peer : peers.getReplicators()) {
      if (peer.getMatchIndex() > index && startTransfer(peer.getTargetId())) {
        return true;
      }
    }
    return false;
  }

  private boolean hasQuorum(Predicate<Replicator> predicate) {
    return peers.hasQuorum(log.getMembership(), predicate);
  }

  /** Until an entry of this term commits, an earlier leader's change may still take effect. */
  private boolean canChangeMembership() {
    return log.getCommitIndex() >= firstIndex
        && log.isMembershipCommitted()
        && transferTargetId == RaftReplica.NO_NODE;
  }

  private void advanceMembership() {
    if (!canChangeMembership()) {
      return;
    }
    if (commitAnnouncementDue) {
      // A process recovers when it learns that its admission is committed.
      commitAnnouncementDue = false;
      peers.getReplicators().forEach(Replicator::requestHeartbeat);
    }
    membershipChanging = appendMembership(planner.planOwnChange()) || planner.hasUnnamedVoter();
  }

  /** Returns false, and appends nothing, if membership is null. */
  private boolean appendMembership(@Nullable Membership membership) {
    if (membership == null) {
      return false;
    }
    appendEntry(Entry.newBuilder().setMembership(membership));
    peers.updateMembers();
    membershipChanging = true;
    commitAnnouncementDue = true;
    return true;
  }
}
