package io.cedarleaf.tx.server.loop;

import com.google.common.collect.Iterables;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.raft.EntryFetch;
import io.cedarleaf.tx.raft.LogEntry;
import io.cedarleaf.tx.raft.LogWrite;
import io.cedarleaf.tx.raft.RaftEffects;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.raft.RaftReplica;
import io.cedarleaf.tx.raft.StoredState;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.raft.sbe.BodyType;
import io.cedarleaf.tx.server.loop.ReplicaMarks.Kind;
import io.cedarleaf.tx.server.proto.ReplicaReport;
import io.cedarleaf.tx.server.transport.RecordKind;
import io.cedarleaf.tx.storage.ReplicaStore;
import io.cedarleaf.tx.transaction.runtime.DiskShortage;
import io.cedarleaf.tx.transaction.runtime.GroupStateMachine;
import io.cedarleaf.tx.transaction.runtime.ReplicatedLog;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the Raft replica, the state machine and the store of one group. */
final class ReplicaDriver implements ReplicatedLog, RaftEffects {
  /** What the loop does for its replicas. */
  interface Host {
    /** Asks for advance and flush at the end of this turn. */
    void markDirty(ReplicaDriver replica);

    Outbox getOutbox();

    void sendSnapshot(ReplicaDriver replica, int targetId, long term);
  }

  private enum Phase {
    /** The state machine is loading the store's checkpoint. */
    RESTORING,
    RUNNING,
    /** The store is damaged. Its rows stay untouched until a verified snapshot is offered. */
    DAMAGED,
    /** The store holds no checkpoint, because an install is running or was aborted. */
    ERASED
  }

  private static final Logger logger = LoggerFactory.getLogger(ReplicaDriver.class);
  private static final long NOT_LEADING = -1;

  /** How long a damaged leader keeps sending its log to its successor. */
  private static final long HANDOVER_NANOS = Duration.ofMillis(200).toNanos();

  private final int group;
  private final LoopContext context;
  private final LoopDisk disk;
  private final Host host;
  private final ReplicaStore store;
  private final RaftReplica raft;
  private final GroupStateMachine stateMachine;
  private final LogRetention retention;
  private final PeerReports peerReports = new PeerReports();
  private final ConfirmationQueue confirmations;
  private final ComparisonState comparison;
  private final Runnable finishWriteTask = this::finishWrite;

  // For each write that awaits its sync: its ID, and its last index or 0.
  private final LongArrayQueue pendingWriteIds = new LongArrayQueue();
  private final LongArrayQueue pendingWriteIndexes = new LongArrayQueue();

  private Phase phase = Phase.RESTORING;

  /** The cause, from the report of damage until a snapshot has replaced the store; else empty. */
  private String damage = "";

  private long leadingTerm = NOT_LEADING;

  /** The last term in which this replica led Raft during a quarantine. It never serves in it. */
  private long quarantinedTerm = NOT_LEADING;

  private @Nullable DiskShortage diskShortage;

  private long checkpointIndex;
  private long durableIndex;
  private int demotedCount;
  private boolean proposalRequested;
  private boolean awaitsRound;
  private boolean dirty;
  private boolean closed;

  ReplicaDriver(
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
    confirmations = new ConfirmationQueue(raft);
    comparison = new ComparisonState(group, context, disk.getMarks());
    retention = new LogRetention(stored.baseIndex(), checkpoint.getIndex(), context.getNowNanos());
    checkpointIndex = checkpoint.getIndex();
    durableIndex = raft.getLastIndex();
    demotedCount = checkpoint.getMembership().getDemotedIdsCount();
    stateMachine = stateMachineFactory.apply(this);
  }

  int getGroup() {
    return group;
  }

  /** After a call of a mutator, call {@link #markRaftChanged}. */
  RaftReplica getRaft() {
    return raft;
  }

  ReplicaStore getStore() {
    return store;
  }

  LogRetention getRetention() {
    return retention;
  }

  ComparisonState getComparison() {
    return comparison;
  }

  PeerReports getPeerReports() {
    return peerReports;
  }

  long getCheckpointIndex() {
    return checkpointIndex;
  }

  /** Returns the highest index that is both applied and durable here. */
  long getCompletedIndex() {
    return phase == Phase.ERASED || isDamaged()
        ? 0
        : Math.min(durableIndex, raft.getAppliedIndex());
  }

  boolean isRunning() {
    return phase == Phase.RUNNING && !closed;
  }

  boolean isErased() {
    return phase == Phase.ERASED;
  }

  boolean isDamaged() {
    return !damage.isEmpty();
  }

  boolean isQuarantined() {
    return comparison.quarantine.isActive();
  }

  /** Returns whether this replica is quarantined, and knows of no other that could serve. */
  boolean isInconsistent() {
    return switch (comparison.quarantine.getReason()) {
      case NONE, SUSPECTED -> false;
      case OUTVOTED -> raft.isLeader() || getLeaderId() == RaftReplica.NO_NODE;
      case INCONSISTENT -> true;
    };
  }

  boolean isBlockedByDataLoss() {
    return raft.isBlockedByDataLoss()
        || isInconsistent()
        || (isDamaged() && getLeaderId() == RaftReplica.NO_NODE);
  }

  /** Stops using the store, and asks the leader for a snapshot. The log and the votes stay. */
  void reportDamage(String cause) {
    if (closed || phase == Phase.DAMAGED || phase == Phase.ERASED) {
      return;
    }
    logger.warn("The replica of group {} is damaged, and waits for a snapshot: {}", group, cause);
    context.countEvent(LoopEvent.REPLICA_DAMAGED);
    phase = Phase.DAMAGED;
    damage = cause;
    disk.getMarks().addMark(group, Kind.DAMAGED, () -> {});
    if (getVoterIds().stream().anyMatch(raft::transferLeadership)) {
      markRaftChanged();
      context.schedule(HANDOVER_NANOS, this::requestSnapshot);
    } else {
      requestSnapshot();
    }
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns all nodes of the newest membership in the log. */
  Iterable<Integer> getMemberIds() {
    Membership membership = raft.getMembership();
    return Iterables.concat(
        membership.getVoterIdsList(),
        membership.getLearnerIdsList(),
        membership.getDemotedIdsList());
  }

  List<Integer> getVoterIds() {
    return raft.getMembership().getVoterIdsList();
  }

  boolean isLearner(int nodeId) {
    return raft.getMembership().getLearnerIdsList().contains(nodeId);
  }

  boolean isRecovering() {
    return raft.isRecovering();
  }

  /** Ends all applies, proposals, log writes and messages, before the replica is deleted. */
  void close() {
    closed = true;
    markRaftChanged();
  }

  boolean isRestoring() {
    return phase == Phase.RESTORING;
  }

  ReplicaStatus getStatus() {
    ReplicaStatus.Builder status =
        ReplicaStatus.newBuilder()
            .setGroup(group)
            .setTerm(raft.getTerm())
            .setLeaderId(raft.getLeaderId())
            .setDiskSpace(disk.getSpaceMonitor().getSpace())
            .setRecovering(raft.isRecovering())
            .setLost(raft.isLost())
            .setDamage(damage)
            .setInconsistent(isInconsistent())
            .setComparisonAgeMillis(comparison.getPassAgeMillis())
            .setBlockedByDataLoss(isBlockedByDataLoss())
            .setLastIndex(raft.getLastIndex())
            .setCommitIndex(raft.getCommitIndex())
            .setAppliedIndex(raft.getAppliedIndex())
            .addAllVoterIds(getVoterIds())
            .addAllDemotedIds(raft.getMembership().getDemotedIdsList());
    if (isRunning()) {
      stateMachine.fillStatus(status);
    }
    return status.build();
  }

  void receiveReport(int sourceId, ReplicaReport report) {
    peerReports.addReport(sourceId, report, context.getNowNanos());
    retention.releaseHeldEntries(sourceId, report.getIndex());
    updateDiskShortage();
  }

  void updateDiskShortage() {
    diskShortage = disk.getSpaceMonitor().findShortage(this);
  }

  @Override
  public @Nullable DiskShortage getDiskShortage() {
    return diskShortage;
  }

  /** See {@link DiskSpaceMonitor#acceptsRecord}. */
  boolean acceptsRecord(int sizeBytes) {
    return disk.getSpaceMonitor().acceptsRecord(sizeBytes);
  }

  void restoreStateMachine() {
    phase = Phase.RESTORING;
    stateMachine.restore(
        () -> {
          if (phase == Phase.RESTORING) {
            phase = Phase.RUNNING;
            markDirty();
          }
        });
  }

  /**
   * Ends the state machine's leadership at once if Raft's has ended, so that it never acts as
   * leader while getTerm returns a later term.
   */
  void markRaftChanged() {
    if (raft.isLeader() && isQuarantined()) {
      quarantinedTerm = raft.getTerm();
    } else if (raft.isLeader() && quarantinedTerm == raft.getTerm()) {
      // The state machine leads at most once in a term.
      raft.stepDown();
    }
    if (leadingTerm != NOT_LEADING
        && (closed || isQuarantined() || !raft.isLeader() || raft.getTerm() != leadingTerm)) {
      leadingTerm = NOT_LEADING;
      confirmations.clear();
      stateMachine.stopLeading();
    }
    markDirty();
  }

  void markDirty() {
    if (!dirty) {
      dirty = true;
      host.markDirty(this);
    }
  }

  /** Applies committed entries and completes confirmations. Returns false if the store is full. */
  boolean advanceReplica() {
    boolean completed = applyEntries();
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
      if (data != null) {
        raft.propose(data);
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
    boolean wasRecovering = raft.isRecovering();
    raft.flush(this);
    if (raft.isSuperseded()) {
      context.countEvent(LoopEvent.PROCESS_SUPERSEDED);
      throw new SupersededException(context.getNodeId(), group);
    }
    if (wasRecovering && !raft.isRecovering()) {
      context.countEvent(LoopEvent.VOTER_ADMITTED);
    }
    dirty = false;
    if (confirmations.hasConfirmedCallback()) {
      markDirty();
    }
  }

  /** Writes a checkpoint if an entry was applied since the last one. */
  void writeCheckpoint() {
    if (isRunning() && raft.getAppliedIndex() > checkpointIndex) {
      stateMachine.writeCheckpoint();
      store.writeCheckpoint(raft.getAppliedMetadata());
      checkpointIndex = raft.getAppliedIndex();
    }
  }

  /**
   * Erases the store for a snapshot that Raft has accepted. Chunks may follow once callback runs.
   */
  void eraseStore(Runnable callback) {
    phase = Phase.ERASED;
    checkpointIndex = 0;
    retention.reset(0, context.getNowNanos());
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
  void finishInstall(SnapshotMetadata metadata) {
    damage = "";
    comparison.reportRowsReplaced();
    checkpointIndex = metadata.getIndex();
    durableIndex = metadata.getIndex();
    retention.reset(metadata.getIndex(), context.getNowNanos());
    raft.finishSnapshotInstall();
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
  public int getQuorumSize() {
    return raft.getQuorumSize();
  }

  @Override
  public boolean hasRecentMajorityContact() {
    return raft.hasRecentMajorityContact();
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

  @Override
  public void sendMessage(RaftMessage message) {
    DirectBuffer bytes = message.getBuffer();
    reserveMessage(message.getTargetId(), BodyType.CONTROL, bytes.capacity())
        .putBytes(0, bytes, 0, bytes.capacity());
    if (message.getControl().hasSupersededNotice()) {
      host.getOutbox().markToEachProcess(message.getTargetId());
    }
  }

  @Override
  public MutableDirectBuffer reserveMessage(int targetId, BodyType bodyType, int length) {
    boolean canWait = bodyType == BodyType.APPEND_REQUEST && isOutsideQuorum(targetId);
    Outbox.Urgency urgency = canWait ? Outbox.Urgency.NORMAL : Outbox.Urgency.IMMEDIATE;
    return host.getOutbox().reserveRecord(targetId, RecordKind.RAFT, group, length, urgency);
  }

  @Override
  public void writeLog(LogWrite write) {
    pendingWriteIds.addLong(write.id());
    pendingWriteIndexes.addLong(
        write.entries().isEmpty() ? 0 : write.entries().getLast().getIndex());
    disk.writeLog(group, write, finishWriteTask);
  }

  @Override
  public void fetchEntries(EntryFetch fetch) {
    context.countEvent(LoopEvent.LOG_FETCH);
    CatchUpPacer pacer = disk.getCatchUpPacer();
    if (pacer.isActive() && raft.isOutsideFastestQuorum(fetch.consumerId())) {
      readEntries(
          fetch,
          Math.min(fetch.maxBytes(), CatchUpPacer.MAX_FETCH_BYTES),
          entries ->
              pacer.scheduleSend(
                  entries.stream().mapToLong(Entry::getSerializedSize).sum(),
                  () -> finishFetch(fetch, entries)));
    } else {
      readEntries(fetch, fetch.maxBytes(), entries -> finishFetch(fetch, entries));
    }
  }

  @Override
  public void sendSnapshot(int targetId, long term) {
    host.sendSnapshot(this, targetId, term);
  }

  /**
   * A slow follower may have the highest match index now, and still be last with the next entry.
   */
  private boolean isOutsideQuorum(int nodeId) {
    int slowId = peerReports.getSlowNodeId();
    return (slowId == RaftReplica.NO_NODE || slowId == nodeId)
        && raft.isOutsideFastestQuorum(nodeId);
  }

  private void readEntries(EntryFetch fetch, int maxBytes, Consumer<List<Entry>> callback) {
    disk.getLog().readEntries(group, fetch.firstIndex(), fetch.lastIndex(), maxBytes, callback);
  }

  private void finishFetch(EntryFetch fetch, List<Entry> entries) {
    raft.reportFetched(fetch, entries);
    if (entries.isEmpty()) {
      handleDamagedEntry(fetch.firstIndex());
    }
    markRaftChanged();
  }

  private void finishWrite() {
    long writeId = pendingWriteIds.removeLong();
    long lastIndex = pendingWriteIndexes.removeLong();
    if (raft.getMembership().getVoterIdsCount() == 1 && !closed) {
      // No other replica would notice if recovery dropped this write.
      disk.getLog().sealDurableFrames(group, () -> reportDurable(writeId, lastIndex));
    } else {
      reportDurable(writeId, lastIndex);
    }
  }

  private void reportDurable(long writeId, long lastIndex) {
    durableIndex = Math.max(durableIndex, lastIndex);
    raft.reportDurable(writeId);
    markRaftChanged();
  }

  private void countDemotion(Membership applied) {
    if (leadingTerm != NOT_LEADING && applied.getDemotedIdsCount() > demotedCount) {
      context.countEvent(LoopEvent.VOTER_DEMOTED);
    }
    demotedCount = applied.getDemotedIdsCount();
  }

  private void requestSnapshot() {
    if (phase == Phase.DAMAGED) {
      raft.reportStoreDamaged();
      markRaftChanged();
    }
  }

  /** Raft sends a snapshot in place of an applied entry. Any other needs a snapshot from a peer. */
  private void handleDamagedEntry(long index) {
    String problem = "the log entry at index=%d of group=%d is damaged".formatted(index, group);
    disk.reportLogDamage(problem);
    if (index > raft.getAppliedIndex()) {
      reportDamage(problem);
    }
  }

  /** Rows can refer only to durable bytes of the log, and no client waits for a follower. */
  private long getApplicableIndex() {
    return raft.isLeader()
        ? raft.getCommitIndex()
        : Math.min(raft.getCommitIndex(), raft.getDurableIndex());
  }

  private boolean applyEntries() {
    while (isRunning() && raft.getAppliedIndex() < getApplicableIndex()) {
      if (disk.isStoreBacklogFull()) {
        context.countEvent(LoopEvent.APPLY_BLOCKED_BY_STORE);
        return false;
      }
      LogEntry entry = raft.pollCommittedEntry();
      if (entry == null) {
        break;
      }
      if (entry.hasData()) {
        long logPosition = disk.getLog().findDataPosition(group, entry.getIndex(), entry.getTerm());
        stateMachine.applyEntry(
            entry.getIndex(), entry.getBody(), 0, entry.getBody().capacity(), logPosition);
      } else if (entry.hasMembership()) {
        countDemotion(entry.parseMembership());
      }
      comparison.reportApplied(entry.getIndex());
      if (leadingTerm == NOT_LEADING
          && raft.isLeader()
          && entry.getTerm() == raft.getTerm()
          && !isQuarantined()) {
        leadingTerm = entry.getTerm();
        context.countEvent(LoopEvent.LEADERSHIP_STARTED);
        stateMachine.startLeading(leadingTerm);
      }
    }
    return true;
  }
}
