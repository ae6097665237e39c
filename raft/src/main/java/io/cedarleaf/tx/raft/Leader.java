package io.cedarleaf.tx.raft;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.RaftMessage;
import io.cedarleaf.tx.raft.proto.TimeoutNow;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One term of leadership: proposals, commits, confirmations, transfers and membership changes. */
final class Leader {
  private final ReplicaState state;
  private final RaftLog log;
  private final Map<Integer, Replicator> replicators = new TreeMap<>();
  private final long firstIndex;
  private long lastEpoch;
  private long requestedRound;
  private long startedRound;
  private long confirmedRound;
  private int transferTargetId = RaftReplica.NO_NODE;
  private long transferDeadlineTick;
  private boolean timeoutNowDue;

  /** unanimousNonces has each voter's nonce if all voters elected this leader, else nothing. */
  Leader(ReplicaState state, Map<Integer, Long> unanimousNonces) {
    this.state = state;
    log = state.log;
    updateReplicators();
    firstIndex = appendEntry(Entry.newBuilder());
    // This log is at least as up to date as every voter's, and no earlier leader remains. So the
    // starts that voted need no commit by the others, which may all be recovering too.
    unanimousNonces.forEach(
        (voterId, nonce) -> {
          Replicator replicator = replicators.get(voterId);
          if (replicator != null) {
            replicator.getPeerStart().adoptNonce(nonce);
            replicator.getPeerStart().setRecoveryPoint(firstIndex, 0);
          }
        });
  }

  @Nullable Replicator getReplicator(int nodeId) {
    return replicators.get(nodeId);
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
    Set<Integer> oldVoterIds = new TreeSet<>(state.getVoterIds());
    Set<Integer> newVoterIds = new TreeSet<>(membership.getVoterIdsList());
    checkArgument(
        !newVoterIds.isEmpty()
            && Sets.symmetricDifference(oldVoterIds, newVoterIds).size() <= 1
            && getMemberIds(membership).size()
                == membership.getVoterIdsCount() + membership.getLearnerIdsCount(),
        "voterIds=%s and learnerIds=%s must be distinct, keep a voter, and change at most one of"
            + " the voters %s",
        membership.getVoterIdsList(),
        membership.getLearnerIdsList(),
        oldVoterIds);
    // Until an entry of this term commits, an earlier leader's change may still take effect.
    if (log.getCommitIndex() < firstIndex
        || !log.isMembershipCommitted()
        || !canPropose()
        || !Sets.difference(newVoterIds, oldVoterIds).stream().allMatch(this::isCaughtUp)) {
      return false;
    }
    appendEntry(Entry.newBuilder().setMembership(membership));
    updateReplicators();
    return true;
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
    Replicator replicator = replicators.get(message.getSourceId());
    if (replicator == null) {
      return;
    }
    PeerStart peerStart = replicator.getPeerStart();
    long epoch = message.getAppendResponse().getEpoch();
    boolean currentEpoch = peerStart.isCurrentEpoch(epoch);
    if (!peerStart.hasNonce(message.getNonce())) {
      if (!peerStart.provesNewerStart(epoch)) {
        replicator.requestHeartbeat();
        return;
      }
      peerStart.adoptNonce(message.getNonce());
      replicator.handleRestart();
      if (message.getRecovering()) {
        // No earlier start can have acknowledged an entry that is proposed only now.
        long recoveryIndex = appendEntry(Entry.newBuilder());
        peerStart.setRecoveryPoint(recoveryIndex, recoveryIndex);
      }
    }
    if (!message.getRecovering()) {
      peerStart.markRecovered();
    }
    replicator.handleResponse(message, currentEpoch);
    updateQuorumState();
  }

  /** Advances the commit index and the confirmed round to what a majority has acknowledged. */
  void updateQuorumState() {
    long majorityIndex = getMajorityValue(log.getDurableIndex(), Replicator::getCountedMatchIndex);
    if (majorityIndex >= firstIndex) {
      log.advanceCommitIndex(majorityIndex);
    }
    confirmedRound =
        Math.max(
            confirmedRound, getMajorityValue(requestedRound, Replicator::getAcknowledgedRound));
  }

  boolean hasRecentMajorityContact() {
    return hasMajority(Replicator::canJoinMajority);
  }

  /** Returns whether the voters that are ahead of nodeId form a majority with this leader. */
  boolean isOutsideFastestQuorum(int nodeId) {
    Replicator target = replicators.get(nodeId);
    return target != null && hasMajority(peer -> peer.isResponsive() && peer.isAheadOf(target));
  }

  /** Returns whether so many voters are recovering that only an all-voter election can help. */
  boolean isBlockedByRecovery() {
    return !hasMajority(peer -> !peer.getPeerStart().isBlocked());
  }

  long getReplicatedIndex() {
    long index = log.getCommitIndex();
    for (Replicator replicator : replicators.values()) {
      if (replicator.isResponsive()) {
        index = Math.min(index, replicator.getMatchIndex());
      }
    }
    return index;
  }

  /** Returns false if this leader must step down. */
  boolean tick(boolean heartbeatDue) {
    if (heartbeatDue) {
      replicators.values().forEach(Replicator::requestPeriodicHeartbeat);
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
    startedRound = requestedRound;
    List<Integer> voterIds = state.getVoterIds();
    replicators.forEach(
        (nodeId, replicator) -> replicator.flush(effects, startedRound, voterIds.contains(nodeId)));
    Replicator target = timeoutNowDue ? replicators.get(transferTargetId) : null;
    if (target != null && target.getMatchIndex() == log.getLastIndex()) {
      timeoutNowDue = false;
      state.queueMessage(
          state.createMessage(transferTargetId).setTimeoutNow(TimeoutNow.getDefaultInstance()));
    }
  }

  private boolean transferToVoterAbove(long index) {
    for (var peer : replicators.entrySet()) {
      if (peer.getValue().getMatchIndex() > index && startTransfer(peer.getKey())) {
        return true;
      }
    }
    return false;
  }

  private boolean isCaughtUp(int nodeId) {
    Replicator replicator = replicators.get(nodeId);
    return replicator != null && replicator.isCaughtUp();
  }

  private boolean hasMajority(Predicate<Replicator> predicate) {
    return state.hasMajority(
        voterId -> {
          Replicator replicator = replicators.get(voterId);
          return replicator == null || predicate.test(replicator);
        });
  }

  /** Returns the highest value that a majority of the voters has reached. */
  private long getMajorityValue(long ownValue, ToLongFunction<Replicator> peerValue) {
    Membership membership = log.getMembership();
    long[] values = new long[membership.getVoterIdsCount()];
    for (int i = 0; i < values.length; i++) {
      Replicator replicator = replicators.get(membership.getVoterIds(i));
      values[i] = replicator == null ? ownValue : peerValue.applyAsLong(replicator);
    }
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }

  /** Keeps one replicator for each member except this node. */
  private void updateReplicators() {
    Set<Integer> peerIds = getMemberIds(log.getMembership());
    peerIds.remove(state.nodeId);
    replicators.keySet().retainAll(peerIds);
    for (int peerId : peerIds) {
      replicators.computeIfAbsent(
          peerId, id -> new Replicator(state, id, new PeerStart(log, () -> ++lastEpoch)));
    }
  }

  private static Set<Integer> getMemberIds(Membership membership) {
    Set<Integer> memberIds = new TreeSet<>(membership.getVoterIdsList());
    memberIds.addAll(membership.getLearnerIdsList());
    return memberIds;
  }
}
