package io.cedarleaf.tx.server.loop.replica;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.DiskSpace;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.raft.LogEntry;
import io.cedarleaf.tx.raft.RaftReplica;
import io.cedarleaf.tx.raft.StoreState;
import io.cedarleaf.tx.raft.StoredState;
import io.cedarleaf.tx.raft.proto.DataLoss;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.server.loop.context.EntryMemory;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.disk.LoopDisk;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks.Kind;
import io.cedarleaf.tx.server.loop.messaging.FrameBatcher;
import io.cedarleaf.tx.server.loop.verification.ComparisonState;
import io.cedarleaf.tx.server.proto.ReplicaReport;
import io.cedarleaf.tx.storage.mvcc.ReplicaStore;
import io.cedarleaf.tx.transaction.runtime.DiskShortage;
import io.cedarleaf.tx.transaction.runtime.GroupStateMachine;
import io.cedarleaf.tx.transaction.runtime.ReplicatedLog;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Connects the Raft replica, the state machine and the store of one group. */
public final class ReplicaDriver implements ReplicatedLog, ReplicaMarks.MarkedReplica {
  /** What the loop does for its replicas. */
  public interface Host {
    /** Asks for advance and flush at the end of this turn. */
    void markDirty(ReplicaDriver replica);

    FrameBatcher getFrameBatcher();

    IntentMemory getIntentMemory();

    /** Closes replica, in whose group another process has taken over this node's ID. */
    void handleSuperseded(ReplicaDriver replica);

    void sendSnapshot(ReplicaDriver replica, int targetId, long term);

    /** Returns the best successor that passes filter. The caller must start that transfer. */
    Optional<Integer> chooseSuccessor(
        ReplicaDriver replica, TransferUrgency urgency, IntPredicate filter);
  }

  private static final long NOT_LEADING = -1;

  /** A replica that does not serve has a backlog if it has more unapplied entries than this. */
  private static final int MAX_CURRENT_ENTRY_COUNT = 32;

  private final int group;
  private final LoopContext context;
  private final LoopDisk disk;
  private final Host host;
  private final ReplicaStore store;
  private final RaftReplica raft;
  private final GroupStateMachine stateMachine;
  private final Predicate<DirectBuffer> proposalVerifier;
  private final LogRetention retention;
  private final ReplicaVersion version;
  private final PeerReports peerReports;
  private final GroupSpace space;
  private final ConfirmationQueue confirmations;
  private final ComparisonState comparison;
  private final ReplicaIo io;
  private final EntryMemory.Account memoryAccount;
  private final IntentMemory.Account intentAccount;
  private final ReplicaHealth health;
  private final ValueSalvager salvager;
  private final LeaderChangeTracker leaderChanges;

  private long leadingTerm = NOT_LEADING;

  /** A term of this leader with an applied entry, in which the state machine has yet to lead. */
  private long pendingTerm = NOT_LEADING;

  /** The last term in which this replica led Raft during a quarantine. It never serves in it. */
  private long quarantinedTerm = NOT_LEADING;

  private long quarantinedTermStartNanos;

  private long checkpointIndex;
  private int demotedCount;

  /** The state machine has loaded the store's checkpoint. */
  private boolean restored;

  private boolean wasAdmitted;
  private boolean hasReportedParticipation;
  private boolean isRecordingParticipation;
  private boolean proposalRequested;
  private boolean awaitsRound;
  private boolean dirty;
  private boolean closed;

  public ReplicaDriver(
      int group,
      LoopContext context,
      LoopDisk disk,
      Host host,
      ReplicaStore store,
      SnapshotMetadata checkpoint,
      Function<ReplicatedLog, GroupStateMachine> stateMachineFactory) {
    this.group = group;
    this.context = context;
    this.disk = disk;
    this.host = host;
    this.store = store;
    StoredState stored = disk.recoverGroup(group, checkpoint);
    raft =
        new RaftReplica(
            group,
            context.getNodeId(),
            context.getOptions().raft(),
            context.getRandom(),
            stored,
            context.getEntryPool());
    raft.setSilenceSuccessorIndex(getSuccessorIndex());
    raft.setSuccessorChooser(
        candidateIds -> host.chooseSuccessor(this, TransferUrgency.FORCED, candidateIds::contains));
    leaderChanges = new LeaderChangeTracker(context, raft);
    confirmations = new ConfirmationQueue(raft);
    peerReports = new PeerReports(context.getNowNanos());
    space = new GroupSpace(this, context, disk.getSpaceMonitor());
    comparison = new ComparisonState(group, context, disk.getMarks());
    retention = new LogRetention(stored.baseIndex(), checkpoint.getIndex(), context.getNowNanos());
    version = new ReplicaVersion(group, context, raft, retention);
    version.restoreCheckpoint(checkpoint);
    checkpointIndex = checkpoint.getIndex();
    io = new ReplicaIo(this, context, disk, host);
    memoryAccount = context.getEntryMemory().openAccount(raft);
    health = new ReplicaHealth(this, context, disk);
    salvager =
        new ValueSalvager(
            group,
            context,
            host.getFrameBatcher(),
            store.getLostValues(),
            new ValueFinder(this, disk.getLog()));
    demotedCount = checkpoint.getMembership().getDemotedIdsCount();
    stateMachine = stateMachineFactory.apply(this);
    proposalVerifier = stateMachine::verifyProposal;
    intentAccount = host.getIntentMemory().openAccount(stateMachine, this::markDirty);
  }

  public int getGroup() {
    return group;
  }

  /** Consecutive groups of a loop get different successors when their leader fails. */
  public int getSuccessorIndex() {
    return group / context.getIdentity().loopCount();
  }

  /** After a call of a mutator, call {@link #markRaftChanged}. */
  @Override
  public RaftReplica getRaft() {
    return raft;
  }

  /** Starts a transfer to the best voter that passes filter. Returns false if there is none. */
  public boolean transferLeadership(TransferUrgency urgency, IntPredicate filter) {
    boolean isStarted =
        host.chooseSuccessor(this, urgency, filter).map(raft::transferLeadership).orElse(false);
    if (isStarted) {
      markRaftChanged();
    }
    return isStarted;
  }

  public ReplicaStore getStore() {
    return store;
  }

  public LogRetention getRetention() {
    return retention;
  }

  public ReplicaVersion getVersion() {
    return version;
  }

  /**
   * Starts an election if this replica serves at an earlier cluster version than the active one.
   */
  public void endOutdatedTerm() {
    if (leadingTerm != NOT_LEADING
        && version.isOutdated()
        && raft.canPropose()
        && getVoterIds().contains(context.getNodeId())) {
      raft.restartLeadership();
      markRaftChanged();
    }
  }

  public ComparisonState getComparison() {
    return comparison;
  }

  public ReplicaHealth getHealth() {
    return health;
  }

  public ValueSalvager getSalvager() {
    return salvager;
  }

  public PeerReports getPeerReports() {
    return peerReports;
  }

  public long getCheckpointIndex() {
    return checkpointIndex;
  }

  /** Returns the highest index that is both applied and durable here. */
  public long getCompletedIndex() {
    return isIntact() ? Math.min(io.getDurableIndex(), raft.getAppliedIndex()) : 0;
  }

  public boolean isRunning() {
    return restored && isIntact() && !closed;
  }

  private boolean isIntact() {
    return raft.getStoreState() instanceof StoreState.Intact;
  }

  @Override
  public boolean isDamaged() {
    return raft.getStoreState().isDamaged();
  }

  public boolean isQuarantined() {
    return comparison.quarantine.isActive();
  }

  /** Returns for how long this replica has led Raft in a quarantine, or 0 if it does not. */
  long getQuarantinedLeadershipNanos() {
    return raft.isLeader() && quarantinedTerm == raft.getTerm()
        ? context.getNowNanos() - quarantinedTermStartNanos
        : 0;
  }

  boolean isBlockedByDataLoss() {
    return health.isBlockedByDataLoss();
  }

  public boolean isClosed() {
    return closed;
  }

  /** Returns all nodes of the newest membership in the log. */
  public Iterable<Integer> getMemberIds() {
    Membership membership = raft.getMembership();
    return Iterables.concat(
        membership.getVoterIdsList(),
        membership.getLearnerIdsList(),
        membership.getDemotedIdsList());
  }

  public List<Integer> getVoterIds() {
    return raft.getMembership().getVoterIdsList();
  }

  public boolean isLearner(int nodeId) {
    return raft.getMembership().getLearnerIdsList().contains(nodeId);
  }

  /** Returns whether a move adds this replica to a shard, and has not promoted it yet. */
  public boolean isMoveTarget() {
    int nodeId = context.getNodeId();
    return context.getShardMap().isShard(group)
        && Sharding.getPlacement(context.getMap(), group)
            .getMove()
            .getAddedNodeIdsList()
            .contains(nodeId)
        && !getVoterIds().contains(nodeId);
  }

  /** Returns whether this is a new shard whose parent still serves its slots. */
  public boolean isPendingShard() {
    return stateMachine.isPendingShard();
  }

  @Override
  public boolean isComparedForSplit() {
    return comparison.splitCheckedTerm == getTerm()
        && comparison.splitShardCount == context.getShardMap().getShardCount();
  }

  @Override
  public boolean hasLostValues() {
    return !store.getLostValues().getKeys().isEmpty() || isSalvaging();
  }

  @Override
  public boolean isSalvaging() {
    return salvager.isSearching(this);
  }

  public boolean isRecovering() {
    return raft.isRecovering();
  }

  /** See {@link LeaderChangeTracker#hasLeaderOrTransfer}. */
  public boolean hasLeaderOrTransfer() {
    return leaderChanges.hasLeaderOrTransfer();
  }

  /** Returns whether this replica has recovered since its start, even if it no longer counts. */
  public boolean wasAdmitted() {
    return wasAdmitted;
  }

  /** Ends all applies, proposals, log writes and messages, before the replica is deleted. */
  public void close() {
    closed = true;
    memoryAccount.close();
    markRaftChanged();
  }

  public boolean isRestoring() {
    return !restored && raft.getStoreState().isUsable();
  }

  public ReplicaStatus getStatus() {
    ReplicaStatus.Builder status =
        health.createStatus().addAllLostKeys(store.getLostValues().getKeys());
    if (isRunning()) {
      stateMachine.fillStatus(status);
    }
    return status.build();
  }

  void receiveReport(int sourceId, ReplicaReport report) {
    peerReports.addReport(sourceId, report, context.getNowNanos());
    retention.releaseHeldEntries(sourceId, report.getIndex());
    raft.reportDiskExhausted(sourceId, report.getDiskSpace() == DiskSpace.DISK_SPACE_EXHAUSTED);
    raft.reportDiskBlocked(sourceId, report.getDiskBlocked());
    space.update();
  }

  public GroupSpace getSpace() {
    return space;
  }

  @Override
  public @Nullable DiskShortage getDiskShortage() {
    return space.getShortage();
  }

  @Override
  public int getRemainingDiskSeconds() {
    return space.getRemainingSeconds();
  }

  @Override
  public double sumWrittenReserves(Duration period) {
    return disk.getSpaceMonitor().sumWrittenReserves(period);
  }

  /** See {@code DiskSpaceMonitor.acceptsRecord} and {@link EntryMemory#acceptsRecord}. */
  public boolean acceptsRecord(int sizeBytes) {
    return disk.getSpaceMonitor().acceptsRecord(sizeBytes) && fitsInMemory(sizeBytes);
  }

  /** Like {@link #acceptsRecord}, with {@code DiskSpaceMonitor.tryAcceptRaftRecord}. */
  boolean tryAcceptRaftRecord(int sizeBytes, boolean hasData) {
    if (!disk.getSpaceMonitor().acceptsMovedRecord(sizeBytes) && isMoveTarget()) {
      return false;
    }
    boolean isUnbounded =
        hasData && space.isOwnShortageIgnored() && context.getShardMap().isShard(group);
    // mutation disk-full-small-backlog: replace statement with `return acceptsRecord(sizeBytes);`
    return fitsInMemory(sizeBytes)
        && disk.getSpaceMonitor().tryAcceptRaftRecord(sizeBytes, isUnbounded);
  }

  private boolean fitsInMemory(int sizeBytes) {
    return context.getEntryMemory().acceptsRecord(sizeBytes, disk.getLog().getBacklogBytes());
  }

  public void restoreStateMachine() {
    stateMachine.restore(
        () -> {
          if (isRestoring()) {
            restored = true;
            markDirty();
          }
        });
  }

  /**
   * Ends the state machine's leadership at once if Raft's has ended, so that it never acts as
   * leader while getTerm returns a later term.
   */
  public void markRaftChanged() {
    if (raft.isLeader() && isQuarantined()) {
      if (quarantinedTerm != raft.getTerm()) {
        quarantinedTermStartNanos = context.getNowNanos();
      }
      quarantinedTerm = raft.getTerm();
    } else if (raft.isLeader() && quarantinedTerm == raft.getTerm()) {
      // The state machine leads at most once in a term.
      // mutation scrub-quarantine-step-down: delete statement
      raft.stepDown();
    }
    if (leadingTerm != NOT_LEADING
        && (closed || isQuarantined() || !raft.isLeader() || raft.getTerm() != leadingTerm)) {
      leadingTerm = NOT_LEADING;
      confirmations.clear();
      stateMachine.stopLeading();
    }
    if (!isRunning()) {
      intentAccount.reset();
    }
    leaderChanges.recordLeader();
    markDirty();
  }

  void markDirty() {
    if (!dirty) {
      dirty = true;
      host.markDirty(this);
    }
  }

  /**
   * Applies committed entries and completes confirmations. Returns false if it lacks memory, or has
   * a backlog at backlogDeadlineNanos.
   */
  boolean advanceReplica(long backlogDeadlineNanos) {
    boolean completed = applyEntries(backlogDeadlineNanos);
    confirmations.runConfirmedCallbacks();
    return completed;
  }

  /**
   * Returns true, once for each round, if a proposal or a confirmation waits for {@link
   * #startRound}.
   */
  boolean pollRoundRequest() {
    if (awaitsRound || leadingTerm == NOT_LEADING) {
      return false;
    }
    awaitsRound = (proposalRequested && raft.canPropose()) || confirmations.needsRound();
    return awaitsRound;
  }

  /** Passes the waiting proposals and confirmations to Raft. */
  void startRound() {
    awaitsRound = false;
    markDirty();
    confirmations.startRound();
    while (proposalRequested && leadingTerm != NOT_LEADING && raft.canPropose()) {
      proposalRequested = false;
      DirectBuffer data = stateMachine.takeProposal();
      if (data == null) {
        continue;
      }
      if (raft.propose(data, proposalVerifier) < 0) {
        // The state machine already counts on the commands of data, until its leadership ends.
        raft.stepDown();
        markRaftChanged();
      } else {
        proposalRequested = true;
        context.countEvent(LoopEvent.ENTRY_PROPOSED);
      }
    }
  }

  /** Starts the I/O that Raft requests. */
  void flush() {
    if (closed) {
      return;
    }
    // mutation rollback-participation-wait: replace condition with `false`
    if (awaitsParticipationRecord()) {
      dirty = false;
      return;
    }
    boolean wasRecovering = raft.isRecovering();
    raft.flush(io);
    if (raft.pollDroppedEntry()) {
      health.reportDroppedEntry();
    }
    if (raft.isSuperseded()) {
      dirty = false;
      host.handleSuperseded(this);
      return;
    }
    if (wasRecovering && !raft.isRecovering()) {
      wasAdmitted = true;
      context.countEvent(LoopEvent.VOTER_ADMITTED);
    }
    dirty = false;
    if (memoryAccount.enforceLimit() || confirmations.hasConfirmedCallback()) {
      markDirty();
    }
  }

  /**
   * A leader can count an acknowledgment before the replica learns of its admission. So a lost
   * replica's first vote or answer waits until the disk that it has replaced counts as an old copy.
   */
  private boolean awaitsParticipationRecord() {
    if (!hasReportedParticipation && raft.isLost() && raft.hasParticipated()) {
      hasReportedParticipation = true;
      isRecordingParticipation =
          context.tryRecordParticipation(
              group,
              () -> {
                isRecordingParticipation = false;
                markDirty();
              });
    }
    return isRecordingParticipation;
  }

  /** Writes a checkpoint if an entry was applied since the last one. */
  @Override
  public void writeCheckpoint() {
    if (isRunning() && raft.getAppliedIndex() > checkpointIndex) {
      stateMachine.writeCheckpoint();
      store.writeCheckpoint(raft.getAppliedMetadata());
      checkpointIndex = raft.getAppliedIndex();
      intentAccount.reportCheckpoint();
    }
  }

  /**
   * Erases the store for a snapshot that Raft has accepted. Chunks may follow once callback runs.
   */
  public void eraseStore(Runnable callback) {
    restored = false;
    intentAccount.reset();
    checkpointIndex = 0;
    retention.reset(0, context.getNowNanos());
    comparison.copyVerification.reportInstallStarted();
    disk.getMarks()
        .addMark(
            group,
            Kind.ERASED,
            () -> {
              if (!closed) {
                store.deleteAllRows();
                callback.run();
              }
            });
  }

  /** Continues from a snapshot that the store holds durably. */
  public void finishInstall(SnapshotMetadata metadata) {
    comparison.reportRowsReplaced();
    version.restoreCheckpoint(metadata);
    checkpointIndex = metadata.getIndex();
    io.reportSnapshotInstalled(metadata.getIndex());
    raft.finishSnapshotInstall();
    retention.reportInstall(metadata.getIndex(), context.getNowNanos());
    markRaftChanged();
    restoreStateMachine();
  }

  @Override
  public long getTerm() {
    return raft.getTerm();
  }

  @Override
  public int getLeaderId() {
    return raft.getLeaderId();
  }

  @Override
  public long getNonce() {
    return raft.getNonce();
  }

  @Override
  public List<Long> getVoterNonces() {
    return raft.getMembership().getVoterNoncesList();
  }

  @Override
  public DataLoss getLastLoss() {
    return raft.getMembership().getLastLoss();
  }

  @Override
  public int getGroupVersion() {
    return version.getAppliedVersion();
  }

  @Override
  public int getQuorumSize() {
    return raft.getQuorumSize();
  }

  @Override
  public int getDemotedCount() {
    return raft.getMembership().getDemotedIdsCount();
  }

  @Override
  public boolean hasRecentMajorityContact() {
    return raft.hasRecentMajorityContact();
  }

  @Override
  public int getLastAwaitedId() {
    return raft.getLastAwaitedId();
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    if (leadingTerm != NOT_LEADING) {
      confirmations.addCallback(callback);
      markDirty();
    }
  }

  @Override
  public void requestProposal() {
    proposalRequested = true;
    markDirty();
  }

  private void countDemotion(Membership applied) {
    if (leadingTerm != NOT_LEADING && applied.getDemotedIdsCount() > demotedCount) {
      context.countEvent(LoopEvent.VOTER_DEMOTED);
    }
    demotedCount = applied.getDemotedIdsCount();
  }

  /** Rows can refer only to durable bytes of the log, and no client waits for a follower. */
  private long getApplicableIndex() {
    return raft.isLeader()
        ? raft.getCommitIndex()
        : Math.min(raft.getCommitIndex(), raft.getDurableIndex());
  }

  private boolean hasBacklog() {
    return getApplicableIndex() - raft.getAppliedIndex() > MAX_CURRENT_ENTRY_COUNT
        && leadingTerm == NOT_LEADING;
  }

  private boolean applyEntries(long backlogDeadlineNanos) {
    while (isRunning() && raft.getAppliedIndex() < getApplicableIndex()) {
      if (disk.isStoreBacklogFull()) {
        context.countEvent(LoopEvent.APPLY_BLOCKED_BY_STORE);
        return false;
      }
      if (hasBacklog() && context.getNowNanos() - backlogDeadlineNanos >= 0) {
        return false;
      }
      LogEntry next = raft.peekCommittedEntry();
      if (next == null
          || !version.canApply(next)
          || (next.hasData() && !intentAccount.prepareEntry(next.getBody()))) {
        break;
      }
      LogEntry entry = requireNonNull(raft.pollCommittedEntry());
      if (entry.hasData()) {
        long logPosition = disk.getLog().findDataPosition(group, entry.getIndex(), entry.getTerm());
        stateMachine.applyEntry(
            entry.getIndex(), entry.getBody(), 0, entry.getBody().capacity(), logPosition);
      } else if (entry.hasMembership()) {
        Membership membership = entry.parseMembership();
        countDemotion(membership);
        version.applyMembership(membership);
      }
      comparison.reportApplied(entry.getIndex());
      if (intentAccount.reportEntryApplied()) {
        context.countEvent(LoopEvent.INTENTS_EVICTED);
        writeCheckpoint();
      }
      if (leadingTerm == NOT_LEADING
          && raft.isLeader()
          && entry.getTerm() == raft.getTerm()
          && !isQuarantined()) {
        pendingTerm = entry.getTerm();
        startLeadingIfCurrent();
      }
    }
    // A transfer that has failed may have kept the version from being proposed.
    startLeadingIfCurrent();
    return true;
  }

  private void startLeadingIfCurrent() {
    if (pendingTerm == raft.getTerm()
        && raft.isLeader()
        && isRunning()
        && !isQuarantined()
        && version.raiseVersion()) {
      leadingTerm = pendingTerm;
      pendingTerm = NOT_LEADING;
      context.countEvent(LoopEvent.LEADERSHIP_STARTED);
      stateMachine.startLeading(leadingTerm);
    }
  }
}
