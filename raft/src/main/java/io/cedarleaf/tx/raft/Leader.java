package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.ControlMessage;
import io.cedarleaf.tx.raft.proto.GroupVersion;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.TimeoutNow;
import io.cedarleaf.tx.raft.sbe.EntryKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One term of leadership: proposals, commits, confirmations, transfers and membership changes. */
final class Leader {
  private final ReplicaState state;
  private final RaftLog log;
  private final ReplicatorSet peers;
  private final MembershipPlanner planner;
  private final long firstIndex;
  private final LongSupplier quorumMatchIndex;
  private final LongSupplier quorumRound;
  private final LongSupplier quorumRank;
  // While false, only ticks look for a membership change, so that a commit does not pay for it.
  private boolean membershipChanging = true;
  private boolean commitAnnouncementDue;
  private long requestedRound;
  private long startedRound;
  private long confirmedRound;
  private int lastAwaitedId = Memberships.NO_NODE;
  private int transferTargetId = Memberships.NO_NODE;
  private long transferDeadlineTick;
  private boolean timeoutNowDue;

  Leader(ReplicaState state, Election election) {
    this.state = state;
    log = state.log;
    peers = new ReplicatorSet(state);
    planner =
        new MembershipPlanner(state, peers, () -> appendEntry(EntryKind.EMPTY, new UnsafeBuffer()));
    // mutation raft-leader-fsync: replace `getDurableIndex` with `getLastIndex`
    quorumMatchIndex = peers.createQuorumQuery(log::getDurableIndex, Replicator::getMatchIndex);
    quorumRound = peers.createQuorumQuery(() -> requestedRound, Replicator::getAcknowledgedRound);
    quorumRank = peers.createQuorumQuery(() -> Long.MAX_VALUE, Replicator::getRank);
    peers.updateMembers();
    peers.getReplicators().forEach(election::initializeReplicator);
    firstIndex = log.getLastIndex() + 1;
    if (!appendMembership(election.createAllVoterMembership())) {
      appendEntry(EntryKind.EMPTY, new UnsafeBuffer());
    }
  }

  @Nullable Replicator getReplicator(int nodeId) {
    return peers.getReplicator(nodeId);
  }

  /** Returns the size of the entries that were fetched for peers, and wait for their windows. */
  long getFetchedBytes() {
    long sizeBytes = 0;
    for (Replicator replicator : peers.getReplicators()) {
      sizeBytes += replicator.getReader().getFetchedBytes();
    }
    return sizeBytes;
  }

  void discardFetchedEntries() {
    peers.getReplicators().forEach(replicator -> replicator.getReader().discardFetchedEntries());
  }

  boolean canPropose() {
    long completedIndex = Math.min(state.applier.getAppliedIndex(), log.getDurableIndex());
    return transferTargetId == Memberships.NO_NODE
        && log.getCachedBytesAbove(completedIndex) < state.options.maxUncommittedBytes();
  }

  long appendEntry(EntryKind kind, DirectBuffer body) {
    return appendEntry(kind, body, _ -> true);
  }

  /** See {@link RaftReplica#propose(DirectBuffer, Predicate)}. */
  long appendEntry(EntryKind kind, DirectBuffer body, Predicate<DirectBuffer> verifier) {
    long index = log.getLastIndex() + 1;
    int checksum = log.computeChecksum(index, state.getTerm(), kind, body);
    if (!verifier.test(body)) {
      return RaftMessage.NO_INDEX;
    }
    log.appendEntry(index, state.getTerm(), kind, checksum, body);
    return index;
  }

  boolean proposeMembership(Membership membership) {
    planner.validateRequest(membership);
    return canChangeMembership() && appendMembership(planner.planRequestedChange(membership));
  }

  boolean proposeVersion(int version) {
    var raised = GroupVersion.newBuilder().setVersion(version).setIndex(log.getLastIndex() + 1);
    return canChangeMembership()
        && appendMembership(log.getMembership().toBuilder().setGroupVersion(raised).build());
  }

  long requestConfirmation() {
    requestedRound = startedRound + 1;
    updateQuorumState();
    return requestedRound;
  }

  long getConfirmedRound() {
    return confirmedRound;
  }

  boolean canStartTransfer(int targetId) {
    return transferTargetId == Memberships.NO_NODE
        && targetId != state.nodeId
        && state.getVoterIds().contains(targetId)
        && isCaughtUp(targetId);
  }

  boolean startTransfer(int targetId) {
    if (!canStartTransfer(targetId)) {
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
    membershipChanging |= message.getNonce() != replicator.getNonce();
    if (!replicator.acceptSender(message)) {
      return;
    }
    replicator.recordPresence(
        message.getAppendResponse(), peers.isAwaitingAdmission(message.getSourceId()));
    replicator.handleResponse(message.getAppendResponse());
    updateQuorumState(message.getSourceId());
  }

  /** Advances the commit index and the confirmed round to what a quorum has acknowledged. */
  void updateQuorumState() {
    updateQuorumState(state.nodeId);
  }

  private void updateQuorumState(int sourceId) {
    // mutation raft-majority-wait: replace `quorumMatchIndex.getAsLong()` with
    // `log.getDurableIndex()`
    long quorumIndex = quorumMatchIndex.getAsLong();
    // mutation raft-own-term-commit: replace `firstIndex` with `0`
    if (quorumIndex >= firstIndex) {
      if (quorumIndex > log.getCommitIndex()) {
        lastAwaitedId = sourceId;
      }
      log.advanceCommitIndex(quorumIndex);
    }
    if (confirmedRound < requestedRound) {
      // mutation raft-recovering-confirmation: replace `quorumRound.getAsLong()` with
      // `peers.getReplicators().stream().mapToLong(Replicator::getAcknowledgedRound).max().orElse(requestedRound)`
      confirmedRound = Math.max(confirmedRound, quorumRound.getAsLong());
    }
  }

  int getLastAwaitedId() {
    return lastAwaitedId;
  }

  boolean hasRecentMajorityContact() {
    return quorumRank.getAsLong() > 0;
  }

  /** Returns whether the voters that are ahead of nodeId form a quorum with this leader. */
  boolean isOutsideFastestQuorum(int nodeId) {
    Replicator target = getReplicator(nodeId);
    return target != null && quorumRank.getAsLong() > target.getRank();
  }

  /** Returns whether so many voters have restarted that only an all-voter election can help. */
  boolean isBlockedByRestarts() {
    return membershipChanging && !peers.hasQuorum(log.getMembership(), _ -> true);
  }

  /** Returns whether nodeId is responsive and nearly caught up, and counts if it is a voter. */
  boolean isCaughtUp(int nodeId) {
    Replicator replicator = getReplicator(nodeId);
    if (replicator != null && replicator.isBehindOnFullDisk()) {
      return false;
    }
    return (replicator == null ? nodeId == state.nodeId : replicator.isCaughtUp())
        && !peers.isAwaitingAdmission(nodeId);
  }

  long getReplicatedIndex() {
    long index = log.getCommitIndex();
    for (Replicator replicator : peers.getReplicators()) {
      // mutation raft-full-disk-log: delete `&& !replicator.lacksSpaceForBacklog()`
      if (replicator.isResponsive() && !replicator.lacksSpaceForBacklog()) {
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
      // mutation raft-demotion-probe: delete statement
      PresenceProbes.sendProbes(state, peers);
      timeoutNowDue = true;
    }
    // A leader that is no voter stays until the voters hold its log, so that one of them can win.
    boolean removed =
        log.getCommitIndex() >= firstIndex
            && log.isMembershipCommitted()
            && !state.getVoterIds().contains(state.nodeId);
    boolean mustStepDown = removed || state.isDiskStalled();
    if (transferTargetId != Memberships.NO_NODE && state.nowTick >= transferDeadlineTick) {
      transferTargetId = Memberships.NO_NODE;
      if (mustStepDown) {
        return false;
      }
    }
    if (mustStepDown && transferTargetId == Memberships.NO_NODE) {
      // If every disk is slow, another leader would be no better.
      boolean transferring = transferToVoterAbove(removed ? 0 : log.getDurableIndex());
      if (removed && !transferring) {
        return false;
      }
    }
    return hasRecentMajorityContact();
  }

  void extendAbsences(long tickCount) {
    for (Replicator replicator : peers.getReplicators()) {
      if (replicator.getAbsentTicks() >= state.options.minElectionTicks()
          && !replicator.isResponsive()) {
        replicator.setAbsentTicks(replicator.getAbsentTicks() + tickCount);
      }
    }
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
      state.queueMessage(
          transferTargetId, ControlMessage.newBuilder().setTimeoutNow(createTimeoutNow()));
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
    List<Integer> candidateIds = new ArrayList<>();
    for (Replicator peer : peers.getReplicators()) {
      if (peer.getMatchIndex() > index && canStartTransfer(peer.getTargetId())) {
        candidateIds.add(peer.getTargetId());
      }
    }
    return !candidateIds.isEmpty()
        && state
            .successorChooser
            .chooseSuccessor(candidateIds)
            .map(this::startTransfer)
            .orElse(false);
  }

  /** Until an entry of this term commits, an earlier leader's change may still take effect. */
  private boolean canChangeMembership() {
    // mutation raft-membership-own-term: delete `log.getCommitIndex() >= firstIndex &&`
    // mutation raft-one-membership-change: delete `&& log.isMembershipCommitted()`
    return log.getCommitIndex() >= firstIndex
        && log.isMembershipCommitted()
        && transferTargetId == Memberships.NO_NODE;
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
    membershipChanging =
        appendMembership(planner.planOwnChange())
            || planner.hasUnnamedVoter()
            || planner.isQuorumCheckPending();
  }

  /** Returns false, and appends nothing, if membership is null. */
  private boolean appendMembership(@Nullable Membership membership) {
    if (membership == null) {
      return false;
    }
    // mutation upgrade-membership-keeps-version: replace statement with `Membership next =
    // membership;`
    Membership next = Memberships.keepVersion(membership, log.getMembership());
    appendEntry(EntryKind.MEMBERSHIP, new UnsafeBuffer(next.toByteArray()));
    peers.updateMembers();
    membershipChanging = true;
    commitAnnouncementDue = true;
    return true;
  }
}
