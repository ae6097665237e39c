package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.ControlMessage;
import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.raft.proto.RecoveryPlan;
import io.cedarleaf.tx.raft.proto.TimeoutNow;
import io.cedarleaf.tx.raft.proto.VoteGrant;
import io.cedarleaf.tx.raft.proto.VoteRefusal;
import io.cedarleaf.tx.raft.proto.VoteRequest;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Decides when this replica campaigns, and whom it votes for. */
final class Elector {
  private static final int MAX_BACKOFF_EXPONENT = 3;

  /** A voter that has not yet found the leader down would ignore an earlier pre-vote. */
  private static final int DETECTION_SKEW_TICKS = 2;

  /** The wait of a new process for the preferred leader, in longest election timeouts. */
  private static final int START_DEFERRAL_FACTOR = 4;

  private final ReplicaState state;
  private final RandomGenerator random;

  /** Each node defers the campaign once, so one that keeps restarting blocks no election. */
  private final Set<Integer> startedIds = new TreeSet<>();

  private @Nullable Election election;
  private int leaderId = Memberships.NO_NODE;
  private long leaderNonce;
  private long leaderContactTick;
  private long deadlineTick;
  private int failedElectionCount;
  private int silenceSuccessorIndex;
  private long remainingDeferralTicks;

  Elector(ReplicaState state, RandomGenerator random) {
    this.state = state;
    this.random = random;
    resetDeadline();
  }

  /**
   * Lets the preferred leader campaign first if it runs. Call it for a start notice from nodeId to
   * a process that has known no leader. The election after a power cut needs all voters, so the
   * pending pre-votes of the others would always precede that of the last to start. A cold node
   * that leads more than its share saturates, and recovers slowly. See journal/drill.md.
   */
  void deferToPreferredLeader(int nodeId) {
    // mutation raft-start-deferral: replace condition with `nodeId < 0`
    if (startedIds.add(nodeId)
        && state.getVoterIds().stream().limit(1).anyMatch(startedIds::contains)) {
      withdrawPreVote();
      remainingDeferralTicks = (long) START_DEFERRAL_FACTOR * state.options.maxElectionTicks();
    }
  }

  /** Counts tickCount elapsed ticks toward the end of the wait for the preferred leader. */
  void advanceDeferral(long tickCount) {
    remainingDeferralTicks = Math.max(0, remainingDeferralTicks - tickCount);
  }

  void setSilenceSuccessorIndex(int index) {
    silenceSuccessorIndex = index;
  }

  int getLeaderId() {
    return leaderId;
  }

  /** Records that nodeId, which may be this node, leads the current term. */
  void recordLeaderContact(int nodeId) {
    leaderId = nodeId;
    leaderContactTick = state.nowTick;
    election = null;
    failedElectionCount = 0;
    remainingDeferralTicks = 0;
    resetDeadline();
  }

  /** Records the leader's process. Only its own vote request shows that it has stepped down. */
  void recordLeaderNonce(long nonce) {
    leaderNonce = nonce;
  }

  /** Forgets the leader and any election, because the term or this node's leadership ended. */
  void forgetLeader() {
    if (election != null) {
      scheduleRetry();
    } else if (leaderId == state.nodeId) {
      resetDeadline();
    }
    leaderId = Memberships.NO_NODE;
    election = null;
  }

  /** Campaigns without a full timeout if no leader is known: at once on the preferred leader. */
  void shortenElectionTimeout() {
    if (leaderId != Memberships.NO_NODE || election != null) {
      return;
    }
    if (state.getVoterIds().indexOf(state.nodeId) == 0) {
      startPreVote();
    } else {
      int heartbeatTicks = state.options.heartbeatTicks();
      deadlineTick =
          Math.min(
              deadlineTick, state.nowTick + random.nextInt(2 * heartbeatTicks, 4 * heartbeatTicks));
    }
  }

  /** Ends the wait for the leader if that is nodeId. See {@link RaftReplica#reportNodeDown}. */
  void handleNodeDown(int nodeId, int successorIndex) {
    if (election != null) {
      election.handleNodeDown(nodeId);
    }
    if (nodeId != leaderId || nodeId == state.nodeId) {
      return;
    }
    scheduleSuccession(successorIndex);
    leaderId = Memberships.NO_NODE;
  }

  /** The survivors campaign in turn, so that the first needs no random delay. */
  private void scheduleSuccession(int successorIndex) {
    List<Integer> survivorIds = state.getVoterIds().stream().filter(id -> id != leaderId).toList();
    int index = survivorIds.indexOf(state.nodeId);
    if (index >= 0) {
      long rank = Math.floorMod(index - successorIndex, survivorIds.size());
      deadlineTick =
          Math.min(
              deadlineTick,
              state.nowTick + DETECTION_SKEW_TICKS + rank * state.options.heartbeatTicks());
    }
  }

  /** Must not be called on a leader. */
  void tick(boolean heartbeatDue) {
    advanceDeferral(1);
    if (leaderId != Memberships.NO_NODE
        && state.nowTick - leaderContactTick == state.options.minElectionTicks()) {
      scheduleSuccession(silenceSuccessorIndex);
    }
    if (election != null && !state.isHardStateDurable()) {
      // The requests have not left yet, so the timeout has not begun.
      deadlineTick++;
    } else if (state.nowTick >= deadlineTick && election == null && remainingDeferralTicks > 0) {
      scheduleRetry();
    } else if (state.nowTick >= deadlineTick
        && (election == null || !election.isWonUnlessRefused())) {
      startPreVote();
    } else if (election != null && heartbeatDue) {
      election.requestVotes();
    }
  }

  void startPreVote() {
    startPreVote(state.getVoterIds().contains(state.nodeId) || isNonVoterTimeoutOver());
  }

  /** Every voter may be unable to campaign, for lack of a store. */
  private boolean isNonVoterTimeoutOver() {
    return state.nowTick - leaderContactTick > 4L * state.options.maxElectionTicks()
        && Memberships.getNonVoterIds(state.log.getMembership()).contains(state.nodeId);
  }

  private void startPreVote(boolean eligible) {
    leaderId = Memberships.NO_NODE;
    resetDeadline();
    election = eligible && canCampaign() ? Election.createPreVote(state) : null;
    if (election != null) {
      election.requestVotes();
    }
  }

  /** Campaigns as the source of plan, unless this replica has changed since its report. */
  void handleRecoveryPlan(RecoveryPlan plan) {
    if (!expectsLeader()
        && Memberships.getNonce(plan.getMembership(), state.nodeId) == state.nonce
        && state.log.compareWith(plan.getLogEnd()) == 0
        && Generations.isEarlier(state.getTerm(), plan.getTerm())
        && state.applier.getStoreState().isUsable()) {
      resetDeadline();
      election = Election.createRecoveryPreVote(state, plan);
      election.requestVotes();
    }
  }

  /** Ends this replica's campaign for a recovery if isWithdrawn accepts the term of its plan. */
  void abandonRecoveryIf(LongPredicate isWithdrawn) {
    if (election != null
        && election.isRecovery()
        && isWithdrawn.test(election.chooseTerm(state.getTerm()))) {
      election = null;
    }
  }

  /** Returns whether this replica knows a leader, or campaigns as the source of a recovery. */
  boolean expectsLeader() {
    return leaderId != Memberships.NO_NODE || (election != null && election.isRecovery());
  }

  void handleTimeoutNow(TimeoutNow transfer) {
    boolean isNamed = Memberships.getNonce(state.log.getMembership(), state.nodeId) == state.nonce;
    // With a Failing store, this replica would lead without serving or sending a snapshot. The
    // sender of transfer holds all of its entries, so no other replica needs it as the leader.
    // mutation raft-failing-store-ignores-transfer: delete `&&
    // !state.applier.getStoreState().isDamaged()`
    if (isNamed && canCampaign() && !state.applier.getStoreState().isDamaged()) {
      startVote(Election.createTransferVote(state, transfer));
      // This vote has no rival, and may need the grant of a leader that hands over because it is
      // slow. A retry would discard that grant.
      // mutation raft-transfer-vote-timeout: delete statement
      deadlineTick = state.nowTick + 2L * state.options.maxElectionTicks();
    }
  }

  /** Handles a new process of nodeId, which may have led, or may complete an election. */
  void handleRestart(int nodeId) {
    if (nodeId == leaderId) {
      forgetLeader();
    }
    if (election != null) {
      election.handleRestart(nodeId);
    }
    shortenElectionTimeout();
  }

  void handleGrant(RaftMessage message) {
    if (election != null) {
      election.handleGrant(message);
    }
  }

  void handleRefusal(VoteRefusal refusal) {
    if (election != null) {
      election.handleRefusal(refusal);
    }
  }

  /** Tells a candidate of a log that is newer than its own, and whose vote it may not need. */
  void refuseOutdatedCandidate(RaftMessage message) {
    VoteRequest request = message.getControl().getVoteRequest();
    LogPosition requiredPosition = state.getNewestCandidatePosition();
    if (request.getTargetNonce() == Memberships.VACANT) {
      // A replica that cannot lead must not block the group for entries that may be uncommitted.
      long index = canCampaign() ? state.log.getLastIndex() : state.log.getCommitIndex();
      requiredPosition =
          Collections.max(
              List.of(requiredPosition, state.committedPosition, state.log.getPosition(index)),
              RaftLog::comparePositions);
    }
    if (RaftLog.comparePositions(request.getLastPosition(), requiredPosition) < 0) {
      var refusal =
          VoteRefusal.newBuilder()
              .setRequestNonce(message.getNonce())
              .setMissingPosition(requiredPosition);
      state.queueMessage(
          message.getSourceId(), ControlMessage.newBuilder().setVoteRefusal(refusal));
    }
  }

  /** Moves from a won pre-vote to the vote. Returns the election once that is won too. */
  @Nullable Election advanceElection() {
    if (election == null || !election.isWon()) {
      return null;
    }
    // mutation raft-committed-position-recheck: replace condition with `state.nodeId < 0`
    if (!election.isRecovery() && !state.hasCommittedEntry()) {
      // The entry was reported after the election began.
      election = null;
      return null;
    }
    if (election.isPreVote()) {
      startVote(election.createVote());
      return null;
    }
    return election;
  }

  /** Returns whether a leader is presumed alive, so that request must not even raise the term. */
  boolean isDisruptive(RaftMessage request) {
    boolean leaderAlive =
        leaderId == state.nodeId
            || (leaderId != Memberships.NO_NODE
                && state.nowTick - leaderContactTick < state.options.minElectionTicks());
    // mutation raft-leader-twin-request: replace `request.getNonce() != leaderNonce` with
    // `leaderNonce == 0`
    return leaderAlive
        && (request.getSourceId() != leaderId || request.getNonce() != leaderNonce)
        && !request.getControl().getVoteRequest().getTransfer();
  }

  /** Handles a request of the current term, and answers only if it grants it. */
  void handleVoteRequest(RaftMessage message) {
    VoteRequest request = message.getControl().getVoteRequest();
    state.voter.observeVoteRequest(request);
    int candidateId = message.getSourceId();
    int logOrder = state.log.compareWith(request.getLastPosition());
    if (logOrder > 0 && !canDiscardUncommittedEntries(request.getLastPosition())) {
      if (request.getPreVote() && election == null) {
        // The candidate also misses a leader, and this replica is the better choice. That holds
        // even if it is no voter by its own membership: its refusal may block every other
        // candidate.
        startPreVote(true);
      }
      return;
    }
    // mutation raft-committed-position-vote: replace condition with `candidateId < 0`
    if (state.lacksCommittedEntry(request.getLastPosition())) {
      // This replica may have been removed and added again, and then holds less than it once did.
      return;
    }
    // mutation raft-wiped-new-voter: delete statement
    state.voter.detectLostLog(request, state.getElectionMembership());
    if (request.getPreVote()) {
      boolean isRecovering = state.voter.isRecovering();
      boolean candidateHasPriority =
          isRecovering != message.isRecovering()
              ? isRecovering
              : logOrder < 0 || candidateId < state.nodeId;
      if (candidateHasPriority) {
        withdrawPreVote();
      }
    } else if (state.recordVote(candidateId, message.getNonce())) {
      election = null;
      resetDeadline();
      // Each of two voters is needed for every commit, so the winner names even a lost one.
      state.mayBeNamed |= !state.voter.isLost() || logOrder > 0 || request.getVoterCount() <= 2;
    } else {
      return;
    }
    queueGrant(message, /* hasNewerLog= */ logOrder > 0);
  }

  /**
   * Like handleVoteRequest, for the source of a recovery. The plan rests on this process's report,
   * so no other process may grant it, and none whose log has become newer than the source's, or may
   * become so at the end of an install.
   */
  void handleRecoveryVoteRequest(RaftMessage message) {
    VoteRequest request = message.getControl().getVoteRequest();
    // mutation recovery-vote-during-install: delete `|| state.applier.getStoreState() instanceof
    // StoreState.Installing`
    // mutation recovery-vote-newer-log: replace `!request.getTargetUncounted()` with `false`
    if (request.getReporterNonce() != state.nonce
        || state.applier.getStoreState() instanceof StoreState.Installing
        || (state.log.compareWith(request.getLastPosition()) > 0
            && !request.getTargetUncounted())) {
      return;
    }
    if (!request.getPreVote()) {
      if (!state.recordVote(message.getSourceId(), message.getNonce())) {
        return;
      }
      if (request.getTargetNonce() == state.nonce) {
        state.recordRecoveryVote(request.getLastPosition());
      }
    }
    queueGrant(message, /* hasNewerLog= */ false);
  }

  private void queueGrant(RaftMessage request, boolean hasNewerLog) {
    var grant =
        VoteGrant.newBuilder()
            .setPreVote(request.getControl().getVoteRequest().getPreVote())
            .setRequestNonce(request.getNonce())
            .setMayBeNamed(state.mayBeNamed)
            .setUnverified(state.voter.getEvidence().isUnverified())
            .setRelocated(state.voter.getEvidence() == DiskEvidence.RELOCATED)
            .setHasNewerLog(hasNewerLog);
    state.queueMessage(request.getSourceId(), ControlMessage.newBuilder().setVoteGrant(grant));
  }

  /**
   * A damaged replica cannot lead, so its refusal could block the group. It gives up the entries
   * that it does not know to be committed, which makes it a lost disk.
   */
  private boolean canDiscardUncommittedEntries(LogPosition candidatePosition) {
    return state.applier.needsSnapshot()
        && state.applier.getStoreState().isDamaged()
        && RaftLog.comparePositions(
                candidatePosition, state.log.getPosition(state.log.getCommitIndex()))
            >= 0;
  }

  /**
   * Of two simultaneous pre-votes only one continues, which avoids most split votes. That of a
   * recovery continues too, since the other candidate may never win.
   */
  private void withdrawPreVote() {
    if (election != null && election.isPreVote() && !election.isRecovery()) {
      election = null;
      scheduleRetry();
    }
  }

  private void startVote(Election vote) {
    leaderId = Memberships.NO_NODE;
    state.setTerm(vote.chooseTerm(state.getTerm()));
    state.recordVote(state.nodeId, state.nonce);
    state.mayBeNamed = true;
    election = vote;
    election.requestVotes();
    if (vote.isRecovery()) {
      state.recordRecoveryVote(state.log.getPosition(state.log.getLastIndex()));
      // This vote waits for the slowest disk, and a retry costs another generation.
      deadlineTick = state.nowTick + 3L * state.options.maxElectionTicks();
    } else {
      scheduleRetry();
      failedElectionCount++;
    }
  }

  private boolean canCampaign() {
    return !state.isSuspended()
        && !state.applier.needsSnapshot()
        && !state.isDiskStalled()
        && state.hasCommittedEntry();
  }

  private void resetDeadline() {
    RaftOptions options = state.options;
    deadlineTick =
        state.nowTick + random.nextInt(options.minElectionTicks(), options.maxElectionTicks() + 1);
  }

  /** A failed election is retried sooner than a leader is suspected, with exponential backoff. */
  private void scheduleRetry() {
    int minTicks =
        state.options.heartbeatTicks() << Math.min(failedElectionCount, MAX_BACKOFF_EXPONENT);
    deadlineTick = state.nowTick + random.nextInt(minTicks, 3 * minTicks);
  }
}
