package io.cedarleaf.tx.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static com.google.common.base.Verify.verify;
import static com.google.common.base.Verify.verifyNotNull;

import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.GroupRecovery;
import io.cedarleaf.tx.api.proto.RecoveryRequest;
import io.cedarleaf.tx.raft.proto.ControlMessage;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.raft.proto.StartNotice;
import io.cedarleaf.tx.raft.sbe.AppendRequestDecoder;
import io.cedarleaf.tx.raft.sbe.EntryKind;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One replica of one Raft group. The package documentation states the required call order. */
public final class RaftReplica {

  private final ReplicaState state;
  private final RaftLog log;
  private final Applier applier;
  private final VoterTracker voter;
  private final Elector elector;
  private final RecoveryAgent recovery;
  private final LongPredicate isPlanWithdrawn;
  private boolean hasKnownLeader;
  private @Nullable Leader leader;
  private @Nullable Follower follower;

  /** Starts recovering. The first voter of the membership is the preferred leader. */
  public RaftReplica(
      int group,
      int nodeId,
      RaftOptions options,
      RandomGenerator random,
      StoredState stored,
      EntryPool pool) {
    // An odd nonce differs from that of a vacant slot.
    state = new ReplicaState(group, nodeId, random.nextLong() | 1, options, stored, pool);
    log = state.log;
    applier = state.applier;
    voter = state.voter;
    elector = new Elector(state, random);
    recovery = new RecoveryAgent(state, elector);
    isPlanWithdrawn = recovery::isWithdrawn;
    announceStart();
    elector.shortenElectionTimeout();
  }

  /** Advances time by one tick. All groups of a loop get the same, consecutive tick numbers. */
  public void tick(long tickNumber) {
    if (isSuperseded()) {
      return;
    }
    state.nowTick++;
    boolean heartbeatDue = tickNumber % state.options.heartbeatTicks() == 0;
    if (heartbeatDue && !hasKnownLeader) {
      announceStart();
    }
    if (leader == null) {
      elector.tick(heartbeatDue);
    } else if (!leader.tick(heartbeatDue)) {
      stepDown();
    }
    if (heartbeatDue) {
      recovery.advanceRecoveries();
    }
    advanceRole();
  }

  /**
   * Reports ticks that a slow caller has skipped. They count only toward the demotion of voters
   * that were already unresponsive, and toward a new process's wait for the preferred leader.
   */
  public void reportSkippedTicks(long tickCount) {
    elector.advanceDeferral(tickCount);
    if (leader != null) {
      leader.extendAbsences(tickCount);
    }
  }

  public void receive(RaftMessage message) {
    if (message.getControl().hasSupersededNotice()
        && message.getControl().getSupersededNotice().getNonce() == state.nonce) {
      voter.markSuperseded();
    }
    if (isSuperseded()) {
      return;
    }
    // mutation raft-superseded-process: replace condition with `voter.isSuperseded()`
    if (voter.isSenderSuperseded(message)) {
      if (!message.getControl().hasSupersededNotice()) {
        state.queueSupersededNotice(message);
      }
      return;
    }
    if (message.getControl().hasPresenceProbe()) {
      PresenceProbes.handleProbe(state, leader, message);
      return;
    }
    if (recovery.tryReceive(message)) {
      advanceRole();
      return;
    }
    // mutation recovery-withdrawn-vote: replace condition with `false`
    if (message.getControl().getVoteRequest().getRecovery()
        && !message.getControl().getVoteRequest().getPreVote()
        && recovery.isWithdrawn(message.getTerm())) {
      return;
    }
    boolean isNewProcess = state.peerHistory.recordMessage(message);
    if (isNewProcess && !hasKnownLeader) {
      elector.deferToPreferredLeader(message.getSourceId());
    }
    if (message.getControl().hasVoteRequest()) {
      state.recordCandidate(message.getControl().getVoteRequest().getLastPosition());
    }
    boolean stale = message.getTerm() < getTerm();
    if (!stale && message.getControl().hasVoteRequest()) {
      // mutation raft-non-voter-refusal: delete statement
      elector.refuseOutdatedCandidate(message);
      if (elector.isDisruptive(message)) {
        return;
      }
    }
    boolean isNewTerm = message.getTerm() > getTerm();
    observeTerm(message.getTerm());
    if (message.getControl().hasStartNotice()) {
      handleStartNotice(message.getSourceId(), isNewProcess);
    } else if (message.getControl().hasVoteRefusal()) {
      elector.handleRefusal(message.getControl().getVoteRefusal());
    } else if (isNewTerm
        && !hasKnownLeader
        && message.hasControl()
        && message.getControl().getBodyCase() == ControlMessage.BodyCase.BODY_NOT_SET) {
      // The first pre-vote of this process had an old term.
      elector.shortenElectionTimeout();
    } else if (!stale) {
      handleCurrentMessage(message);
    } else if (message.hasAppendRequest() || message.getControl().hasVoteRequest()) {
      state.queueMessage(message.getSourceId(), ControlMessage.newBuilder());
    }
    advanceRole();
  }

  /** Returns whether a received entry has failed its checksum since the last call. */
  public boolean pollDroppedEntry() {
    return log.pollDroppedEntry();
  }

  /** Throws IllegalArgumentException if message acknowledges an entry that this leader lacks. */
  public void checkMessage(RaftMessage message) {
    if (leader != null && message.hasAppendResponse() && message.getTerm() == getTerm()) {
      long matchIndex = message.getAppendResponse().matchIndex();
      // mutation transport-invalid-acknowledgment: replace `matchIndex <= log.getLastIndex()` with
      // `true`
      checkArgument(
          matchIndex <= log.getLastIndex(),
          "matchIndex=%s exceeds lastIndex=%s",
          matchIndex,
          log.getLastIndex());
    }
  }

  /** Returns whether message would truncate entries from before a recovery with a possible loss. */
  public boolean truncatesEntriesBeforeLoss(RaftMessage message) {
    if (!message.hasAppendRequest()
        || message.getTerm() < getTerm()
        || Generations.getLossOrdinal(message.getTerm())
            <= Generations.getLossOrdinal(log.getTermAt(log.getLastIndex()))) {
      return false;
    }
    AppendRequestDecoder request = message.getAppendRequest();
    long index = request.previousIndex();
    boolean hasConflict = false;
    for (AppendRequestDecoder.EntriesDecoder entry : request.entries()) {
      hasConflict |= log.conflictsWith(++index, entry.term());
      entry.skipBody();
    }
    return hasConflict;
  }

  /**
   * Emits the pending effects. Call it at the end of each turn that called any mutator. A later
   * call only delays them.
   */
  public void flush(RaftEffects effects) {
    voter.update();
    if (isSuperseded()) {
      return;
    }
    // mutation raft-lost-hard-state: delete statement
    state.storeLostFlag();
    RaftOptions options = state.options;
    if (leader != null) {
      leader.flush(effects);
    }
    if (follower != null) {
      follower.flush(effects);
    }
    state.flushMessages(effects);
    log.getWrites().flush(effects, log.getLastIndex(), state.nowTick);
    log.evictEntries(Math.min(getAppliedIndex(), getReplicatedIndex()), 0);
    log.evictEntries(getAppliedIndex(), options.maxCachedBytes());
    log.evictEntries(getCommitIndex(), options.maxCachedBytes() + options.maxUncommittedBytes());
    // One read must yield what one round trip delivers, or a backlog of a busy group never shrinks.
    applier.flush(effects, Math.toIntExact(options.maxInflightBytes()));
  }

  /**
   * Reports that nodeId has no running process. If it was the leader, the other voters campaign in
   * turn without an election timeout, from successorIndex modulo their count on. A wrong report
   * deposes nobody unless a majority gets it.
   */
  public void reportNodeDown(int nodeId, int successorIndex) {
    elector.handleNodeDown(nodeId, successorIndex);
    advanceRole();
  }

  /**
   * Tells a leader whether nodeId may refuse entries for lack of disk space. If so, that voter is
   * demoted once it has lacked committed entries, without progress, for demotionTicks, or at once
   * if it misses their retransmission too.
   */
  public void reportDiskExhausted(int nodeId, boolean isExhausted) {
    Replicator replicator = getReplicator(nodeId);
    if (replicator != null) {
      replicator.setDiskExhausted(isExhausted);
    }
  }

  /**
   * Reports whether the disk of nodeId, which may be this node, is blocked. A leader demotes a
   * voter whose disk stays blocked, without progress, for demotionTicks. That includes an idle
   * group, which needs a durable entry after each restart.
   */
  public void reportDiskBlocked(int nodeId, boolean isBlocked) {
    Replicator replicator = getReplicator(nodeId);
    if (replicator != null) {
      replicator.setDiskBlocked(isBlocked);
    } else if (nodeId == state.nodeId) {
      state.diskBlocked = isBlocked;
    }
  }

  /** Reports that the write with writeId and all earlier writes are durable. */
  public void reportDurable(long writeId) {
    log.getWrites().reportDurable(writeId);
    if (leader != null) {
      leader.updateQuorumState();
    }
    advanceRole();
  }

  /**
   * Returns whether a delayed fetch may start now. Otherwise it is cancelled, and the next flush
   * requests another if one is needed.
   */
  public boolean confirmFetch(EntryFetch fetch) {
    if (fetch.consumerId() == state.nodeId) {
      return applier.getReader().confirmFetch(fetch);
    }
    Replicator replicator = getReplicator(fetch.consumerId());
    return replicator != null && replicator.getReader().confirmFetch(fetch);
  }

  /** Returns the size of all entries in memory. */
  public long getEntryBytes() {
    return log.getCachedBytesAbove(0) + getApplyFetchBytes() + getSendFetchBytes();
  }

  /** Returns the size of the fetched entries that {@link #pollCommittedEntry} has yet to return. */
  public long getApplyFetchBytes() {
    return applier.getReader().getFetchedBytes();
  }

  /** Returns the size of the entries that {@link #evictEntries} can remove from memory. */
  public long getEvictableBytes() {
    return log.getCachedBytesAbove(0)
        - log.getCachedBytesAbove(getEvictableIndex())
        + getSendFetchBytes();
  }

  /**
   * Reduces {@link #getEvictableBytes} to at most maxBytes. A later flush fetches what it needs.
   */
  public void evictEntries(long maxBytes) {
    if (leader != null && leader.getFetchedBytes() > maxBytes) {
      leader.discardFetchedEntries();
    }
    long index = getEvictableIndex();
    log.evictEntries(index, log.getCachedBytesAbove(index) + maxBytes - getSendFetchBytes());
  }

  /** Completes fetch. entries is empty if the log no longer holds the first index. */
  public void reportFetched(EntryFetch fetch, List<Entry> entries) {
    if (fetch.consumerId() == state.nodeId) {
      applier.getReader().reportFetched(entries);
      return;
    }
    if (entries.isEmpty() && fetch.firstIndex() <= getAppliedIndex()) {
      // The disk is compacted further than this log knew, so the peer needs a snapshot.
      compactLog(fetch.firstIndex());
    }
    Replicator replicator = getReplicator(fetch.consumerId());
    if (replicator != null) {
      replicator.getReader().reportFetched(entries);
    }
  }

  /**
   * Returns the next committed entry, which the caller must apply at once and not keep, or null.
   * Entries without data (a leader's empty entries, and membership changes) only advance the
   * applied index. An entry may be returned before it is durable on this replica. Do not poll while
   * restoring.
   */
  public @Nullable LogEntry pollCommittedEntry() {
    return applier.pollEntry();
  }

  /** Returns what {@link #pollCommittedEntry} would, but has not verified its checksum. */
  public @Nullable LogEntry peekCommittedEntry() {
    return applier.peekEntry();
  }

  /** Returns the position of the last polled entry, to be stored with a checkpoint. */
  public SnapshotMetadata getAppliedMetadata() {
    return applier.getAppliedMetadata();
  }

  /** Returns whether this replica leads, with no transfer in progress and no backpressure. */
  public boolean canPropose() {
    return leader != null && leader.canPropose();
  }

  /** Appends a copy of data and returns its index. Requires {@link #canPropose}. */
  public long propose(DirectBuffer data) {
    return propose(data, _ -> true);
  }

  /**
   * Like the other propose, but appends nothing and returns a negative index if verifier rejects
   * data. verifier runs after the entry's checksum is computed, so that checksums within data cover
   * the time before it.
   */
  public long propose(DirectBuffer data, Predicate<DirectBuffer> verifier) {
    checkState(canPropose(), "nodeId=%s accepts no proposal now", state.nodeId);
    return requireLeader().appendEntry(EntryKind.DATA, data, verifier);
  }

  /**
   * Starts a change to the node IDs and epoch of membership, which adds or removes at most one
   * voter. It may take two entries. Returns false if it is not possible now: another change is in
   * progress, or a new voter is not yet a caught-up learner.
   */
  public boolean proposeMembership(Membership membership) {
    return leader != null && leader.proposeMembership(membership);
  }

  /**
   * Appends a membership that changes only the group version. Returns false if that is not possible
   * now.
   */
  public boolean proposeVersion(int version) {
    return leader != null && leader.proposeVersion(version);
  }

  /** Ends this leader's term, and campaigns for the next one without a timeout. */
  public void restartLeadership() {
    stepDown();
    elector.startPreVote();
    advanceRole();
  }

  /**
   * Returns the round that will confirm this leader in an exchange that begins after this call. It
   * is confirmed once {@link #getConfirmedRound} reaches it in the same term. Requires isLeader.
   */
  public long requestConfirmation() {
    return requireLeader().requestConfirmation();
  }

  /** Returns the highest confirmed round of the current leadership, or 0 if not leading. */
  public long getConfirmedRound() {
    return leader == null ? 0 : leader.getConfirmedRound();
  }

  /**
   * Starts a transfer, which blocks proposals for at most an election timeout. Returns false unless
   * this replica leads and targetId is a recovered, responsive voter that is nearly caught up.
   */
  public boolean transferLeadership(int targetId) {
    return leader != null && leader.startTransfer(targetId);
  }

  /** Returns whether {@link #transferLeadership} would start a transfer to targetId. */
  public boolean canTransferLeadership(int targetId) {
    return leader != null && leader.canStartTransfer(targetId);
  }

  /** Replaces the default for the transfers that Raft starts itself, the first candidate. */
  public void setSuccessorChooser(SuccessorChooser chooser) {
    state.successorChooser = chooser;
  }

  /**
   * Returns whether this replica leads and nodeId is recovered, responsive and nearly caught up.
   */
  public boolean isCaughtUp(int nodeId) {
    return leader != null && leader.isCaughtUp(nodeId);
  }

  /**
   * Reports that the entry with index and term is committed, in place of any earlier report. The
   * replica then supports no candidate that lacks the entry, itself included. A replica whose data
   * was deleted after its removal must be told the entry that removed it, or a later one, before
   * any other input. Otherwise it could form a second group with other former members.
   */
  public void reportCommittedEntry(long index, long term) {
    state.committedPosition = LogPosition.newBuilder().setIndex(index).setTerm(term).build();
    observeTerm(term);
  }

  /**
   * Reports the version of the node's stored map, before any other input and after each change. A
   * learner answers no leader while its membership's epoch exceeds mapVersion, because a map
   * between the two may delete the replica. Without a report, there is no such limit.
   */
  public void reportMapVersion(long mapVersion) {
    state.mapVersion = mapVersion;
  }

  /** Reports the group's entry in the cluster map, which includes a committed entry. */
  public void reportPlacement(GroupPlacement placement) {
    recovery.setPlacement(placement);
    reportCommittedEntry(placement.getCommittedIndex(), placement.getCommittedTerm());
  }

  /**
   * Reports, before any other input, that this replica has discarded entries or votes, or is an old
   * copy. The next write stores that in the hard state. Until it is durable, the caller must
   * remember the loss.
   */
  public void reportLostData() {
    checkState(isRecovering(), "nodeId=%s has already recovered", state.nodeId);
    // mutation raft-old-copy: delete statement
    voter.markLost();
  }

  /**
   * Reports, before any other input, that nothing has shown the disk to be current. The caller
   * repeats this at every start until the replica has recovered.
   */
  public void reportUnverifiedDisk() {
    checkState(isRecovering(), "nodeId=%s has already recovered", state.nodeId);
    // mutation raft-unverified-copy: delete statement
    voter.markUnverified();
  }

  /**
   * Like {@link #reportUnverifiedDisk}, for a disk that has left its outside counter or machine.
   */
  public void reportRelocatedDisk() {
    reportUnverifiedDisk();
    voter.markRelocated();
  }

  public boolean isRelocated() {
    return voter.getEvidence() == DiskEvidence.RELOCATED;
  }

  /** Returns whether this process has voted, or has known a leader. */
  public boolean hasParticipated() {
    return hasKnownLeader || state.hasVoted;
  }

  /** Returns whether this replica's node may trust its disk without an operator. */
  public boolean permitsAutomaticTrust() {
    return voter.getEvidence().permits(DiskEvidence.Decision.AUTOMATIC_TRUST);
  }

  /**
   * Reports that this process has created the replica, empty, for a move. It is lost if a candidate
   * then names another of its processes.
   */
  public void reportAddedEmpty() {
    voter.markAddedEmpty();
  }

  /**
   * Keeps this process from winning an all-voter election in its first election timeout. In that
   * time, running replicas that an outdated membership does not list can show their newer logs.
   */
  public void delayAllVoterElections() {
    state.firstAllVoterTick = state.options.maxElectionTicks();
  }

  /** Returns whether this replica was reported lost, and has not recovered since. */
  public boolean isLost() {
    return voter.isLost();
  }

  /** Returns the voters that are lost according to their last message, this replica included. */
  public List<Integer> getLostVoterIds() {
    return state.getVoterIds().stream().filter(this::isLostNode).toList();
  }

  /** Returns whether no leader can be elected because the lost voters could have been a quorum. */
  public boolean isBlockedByDataLoss() {
    return getLeaderId() == Memberships.NO_NODE
        && Quorum.couldHaveCommitted(state.getElectionMembership(), this::isLostNode);
  }

  /** Returns whether this replica is lost, damaged, or an erased sole voter. */
  public boolean lacksData() {
    // An interrupted snapshot install costs neither entries nor votes, and a leader repeats it.
    // mutation raft-lost-trust: replace `isLost()` with `false`
    return isLost()
        || getStoreState().isDamaged()
        || (applier.needsSnapshot() && state.getVoterIds().equals(List.of(state.nodeId)));
  }

  /**
   * Coordinates a recovery of the group, unless it has a leader. Without a leader, this also
   * declares that this replica's disk is current, and that no other process has its node ID.
   *
   * @param epochSeconds the wall clock, which orders accepted losses that share no replica
   * @param callback runs once, during a tick within ten election timeouts, and must not call this
   *     replica
   */
  public void startRecovery(
      RecoveryRequest request, long epochSeconds, Consumer<GroupRecovery> callback) {
    startRecovery(request, epochSeconds, () -> true, callback);
  }

  /** Like the other overload, but sends no plan and begins no loss once isAwaited returns false. */
  public void startRecovery(
      RecoveryRequest request,
      long epochSeconds,
      BooleanSupplier isAwaited,
      Consumer<GroupRecovery> callback) {
    recovery.startRecovery(request, epochSeconds, isAwaited, callback);
  }

  /**
   * Returns whether the term belongs to a generation of which the log has no entry. Such a replica
   * does not campaign, and its log may have entries that the group has discarded.
   */
  public boolean isSuspended() {
    return state.isSuspended();
  }

  /** Forgets the entries up to index, which a durable checkpoint must cover. */
  public void compactLog(long index) {
    checkArgument(
        index <= getCommitIndex(), "index=%s exceeds commitIndex=%s", index, getCommitIndex());
    if (!applier.needsSnapshot()) {
      log.compactThrough(Math.min(index, getAppliedIndex()));
    }
  }

  /**
   * Returns the highest index that no responsive follower still needs. Compacting above it is safe,
   * but costs a snapshot.
   */
  public long getReplicatedIndex() {
    return leader == null ? getCommitIndex() : leader.getReplicatedIndex();
  }

  /** Returns the term at index, which is between the base index and the last index. */
  public long getTermAt(long index) {
    return log.getTermAt(index);
  }

  /** Reports the end of {@link RaftEffects#sendSnapshot} with the same targetId and term. */
  public void reportSnapshotSent(int targetId, long term, boolean installed) {
    Replicator replicator = getReplicator(targetId);
    if (replicator != null && term == getTerm()) {
      replicator.reportSnapshotSent(installed);
    }
  }

  /**
   * Returns whether to install the snapshot that sourceId offers as leader of term. If so, the
   * caller may erase the store, and must later call {@link #finishSnapshotInstall} or {@link
   * #abortSnapshotInstall}. Until then no entry is appended or applied.
   */
  public boolean beginSnapshotInstall(int sourceId, long term, SnapshotMetadata metadata) {
    if (term < getTerm()) {
      return false;
    }
    observeTerm(term);
    followLeader(sourceId);
    return applier.beginInstall(term, metadata, isSuspended());
  }

  /** Reports that the store durably holds the accepted snapshot as its checkpoint. */
  public void finishSnapshotInstall() {
    boolean wasSuspended = isSuspended();
    applier.finishInstall(wasSuspended);
    if (wasSuspended) {
      // The log may now end below the follower's match index.
      follower = null;
    }
  }

  /** Reports a failed install. The store counts as erased, so another snapshot is requested. */
  public void abortSnapshotInstall() {
    applier.abortInstall();
  }

  /**
   * Reports damage to the store of a leader that has begun a transfer. The caller applies no more
   * entries, and calls {@link #reportStoreDamaged} once the transfer has had time to finish.
   */
  public void reportStoreFailing(String cause) {
    applier.markStoreFailing(cause);
  }

  /**
   * Reports that the store is unusable. The log and votes stay, and a snapshot is requested. The
   * caller repeats this at every start until one is installed.
   */
  public void reportStoreDamaged(String cause) {
    applier.markStoreDamaged(cause);
    if (follower == null || getLeaderId() == Memberships.NO_NODE) {
      stepDown();
    }
  }

  public StoreState getStoreState() {
    return applier.getStoreState();
  }

  VoterState getVoterState() {
    return voter.getState();
  }

  /** Returns whether this replica leads. It may not yet have applied an entry of its term. */
  public boolean isLeader() {
    return leader != null;
  }

  public long getTerm() {
    return state.getTerm();
  }

  /** Returns the leader's node ID, or {@link Memberships#NO_NODE}. */
  public int getLeaderId() {
    return elector.getLeaderId();
  }

  /** Returns false while this process durably holds a committed membership that names it. */
  public boolean isRecovering() {
    return voter.isRecovering();
  }

  /** Returns whether another process was admitted in place of this one, which must then exit. */
  public boolean isSuperseded() {
    return voter.isSuperseded();
  }

  /** Returns the nonce that identifies this process in memberships. */
  public long getNonce() {
    return state.nonce;
  }

  /** Returns how many of the processes that {@link #getMembership} names are a quorum. */
  public int getQuorumSize() {
    return Quorum.getSize(getMembership());
  }

  /** Returns whether this leader heard from a majority within the last election timeout. */
  public boolean hasRecentMajorityContact() {
    return leader != null && leader.hasRecentMajorityContact();
  }

  /** Returns the replica whose write has completed this leader's latest majority, or -1. */
  public int getLastAwaitedId() {
    return leader == null ? Memberships.NO_NODE : leader.getLastAwaitedId();
  }

  /** Returns whether this leader's next commit is unlikely to wait for nodeId. */
  public boolean isOutsideFastestQuorum(int nodeId) {
    return leader != null && leader.isOutsideFastestQuorum(nodeId);
  }

  /** Returns the newest membership in the log, which is in effect even if uncommitted. */
  public Membership getMembership() {
    return log.getMembership();
  }

  /** Returns the index of the entry that holds {@link #getMembership}. */
  public long getMembershipIndex() {
    return log.getMembershipIndexAt(log.getLastIndex());
  }

  /** Returns the index through which the current log is durable on this replica. */
  public long getDurableIndex() {
    return log.getDurableIndex();
  }

  public long getLastIndex() {
    return log.getLastIndex();
  }

  public long getCommitIndex() {
    return log.getCommitIndex();
  }

  public long getAppliedIndex() {
    return applier.getAppliedIndex();
  }

  private void handleCurrentMessage(RaftMessage message) {
    if (message.hasAppendRequest()) {
      elector.recordLeaderNonce(message.getNonce());
      followLeader(message.getSourceId()).handleAppend(message);
    } else if (message.hasAppendResponse()) {
      handleAppendResponse(message);
    } else {
      handleControlMessage(message);
    }
  }

  private void handleControlMessage(RaftMessage message) {
    switch (message.getControl().getBodyCase()) {
      case VOTE_REQUEST -> {
        if (leader == null && message.getControl().getVoteRequest().getRecovery()) {
          elector.handleRecoveryVoteRequest(message);
        } else if (leader == null) {
          elector.handleVoteRequest(message);
        }
      }
      case VOTE_GRANT -> elector.handleGrant(message);
      case TIMEOUT_NOW -> elector.handleTimeoutNow(message.getControl().getTimeoutNow());
      case START_NOTICE,
          VOTE_REFUSAL,
          SUPERSEDED_NOTICE,
          PRESENCE_PROBE,
          RECOVERY_QUERY,
          RECOVERY_REPORT,
          RECOVERY_PLAN,
          BODY_NOT_SET -> {}
    }
  }

  private void handleAppendResponse(RaftMessage message) {
    if (leader == null) {
      return;
    }
    leader.handleAppendResponse(message);
    if (leader.isBlockedByRestarts()) {
      stepDown();
      elector.startPreVote();
    }
  }

  /** Spares the other voters a heartbeat interval or an election timeout. */
  private void announceStart() {
    for (int voterId : state.getVoterIds()) {
      if (voterId != state.nodeId) {
        state.queueMessage(
            voterId, ControlMessage.newBuilder().setStartNotice(StartNotice.getDefaultInstance()));
      }
    }
  }

  private void handleStartNotice(int sourceId, boolean isNewProcess) {
    // mutation raft-lost-start-notice: replace condition with `false`
    if (isLost() && !state.getVoterIds().contains(sourceId)) {
      // The sender counts this replica as a voter, and gets no start notice that reports the loss.
      state.queueMessage(sourceId, ControlMessage.newBuilder());
    }
    Replicator replicator = getReplicator(sourceId);
    if (replicator != null) {
      replicator.requestHeartbeat();
    } else if (isNewProcess) {
      elector.handleRestart(sourceId);
    }
  }

  private void observeTerm(long term) {
    if (term > getTerm()) {
      state.setTerm(term);
      stepDown();
    }
  }

  /** Sets the successorIndex of {@link #reportNodeDown} for a leader that only falls silent. */
  public void setSilenceSuccessorIndex(int index) {
    elector.setSilenceSuccessorIndex(index);
  }

  /** Stops leading or following, so that the next election timeout starts an election. */
  public void stepDown() {
    leader = null;
    follower = null;
    elector.forgetLeader();
  }

  private Follower followLeader(int leaderId) {
    verify(leader == null, "nodes %s and %s both lead term=%s", state.nodeId, leaderId, getTerm());
    elector.recordLeaderContact(leaderId);
    if (follower == null) {
      follower = new Follower(state, leaderId);
    }
    return follower;
  }

  /** Makes the transitions that the last input enabled. */
  private void advanceRole() {
    // mutation recovery-withdrawn-campaign: delete statement
    elector.abandonRecoveryIf(isPlanWithdrawn);
    Election wonElection = elector.advanceElection();
    if (follower != null && follower.getTerm() != getTerm()) {
      follower = null;
    }
    if (wonElection != null) {
      elector.recordLeaderContact(state.nodeId);
      leader = new Leader(state, wonElection);
    }
    hasKnownLeader |= getLeaderId() != Memberships.NO_NODE;
  }

  /** A leader's unapplied entries stay cached, because their size limits its proposals. */
  private long getEvictableIndex() {
    return leader == null ? getDurableIndex() : Math.min(getAppliedIndex(), getDurableIndex());
  }

  private long getSendFetchBytes() {
    return leader == null ? 0 : leader.getFetchedBytes();
  }

  private boolean isLostNode(int nodeId) {
    return nodeId == state.nodeId ? isLost() : state.peerHistory.isLost(nodeId);
  }

  private @Nullable Replicator getReplicator(int nodeId) {
    return leader == null ? null : leader.getReplicator(nodeId);
  }

  private Leader requireLeader() {
    return verifyNotNull(leader, "nodeId=%s does not lead", state.nodeId);
  }
}
