package io.cedarleaf.tx.server.loop.replica;

import com.google.common.collect.Streams;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.raft.Memberships;
import io.cedarleaf.tx.raft.RaftReplica;
import io.cedarleaf.tx.raft.StoreState;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.disk.LoopDisk;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks.Kind;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Handles damage to one replica's store, and describes the replica's condition. */
public final class ReplicaHealth {
  private static final Logger logger = LoggerFactory.getLogger(ReplicaHealth.class);

  /** How long a damaged leader keeps sending its log to its successor. */
  private static final long HANDOVER_NANOS = Duration.ofMillis(200).toNanos();

  /** A quarantined leader that has found no successor for this long is the group's last replica. */
  private static final long SUCCESSOR_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private final ReplicaDriver replica;
  private final RaftReplica raft;
  private final LoopContext context;
  private final LoopDisk disk;

  ReplicaHealth(ReplicaDriver replica, LoopContext context, LoopDisk disk) {
    this.replica = replica;
    this.context = context;
    this.disk = disk;
    raft = replica.getRaft();
  }

  /** Like {@link #markDamaged}, but ignores a report about rows that are no longer in use. */
  public void reportDamage(String cause) {
    if (!replica.isClosed() && raft.getStoreState().isUsable()) {
      markDamaged(cause);
    }
  }

  /** Stops using the store, and asks the leader for a snapshot. The log and the votes stay. */
  public void markDamaged(String cause) {
    int group = replica.getGroup();
    logger.warn("The replica of group {} is damaged, and waits for a snapshot: {}", group, cause);
    context.countEvent(LoopEvent.REPLICA_DAMAGED);
    disk.getMarks().addMark(group, Kind.DAMAGED, () -> {});
    if (replica.transferLeadership(TransferUrgency.FORCED, _ -> true)) {
      raft.reportStoreFailing(cause);
      replica.markRaftChanged();
      context.schedule(HANDOVER_NANOS, this::endHandover);
    } else {
      requestSnapshot(cause);
    }
  }

  /** Returns whether this replica is quarantined, and knows that no other can serve. */
  public boolean isInconsistent() {
    return switch (replica.getComparison().quarantine.getReason()) {
      case NONE -> false;
      // mutation scrub-trust-outvoted-follower: replace statement with `case SUSPECTED, OUTVOTED ->
      // raft.getLeaderId() == Memberships.NO_NODE;`
      // mutation scrub-trust-outvoted-leader: replace statement with `case SUSPECTED, OUTVOTED ->
      // raft.isLeader();`
      case SUSPECTED, OUTVOTED ->
          replica.getQuarantinedLeadershipNanos() >= SUCCESSOR_TIMEOUT_NANOS;
      case INCONSISTENT -> true;
    };
  }

  /** Follows a received entry that has failed its checksum. */
  void reportDroppedEntry() {
    context.countEvent(LoopEvent.MALFORMED_RECORD_DROPPED);
    logger.error(
        "Dropped a log entry of group {} from node {} that fails its checksum; check the memory of both machines",
        replica.getGroup(),
        replica.getRaft().getLeaderId());
  }

  boolean isBlockedByDataLoss() {
    return raft.isBlockedByDataLoss()
        || isInconsistent()
        || (replica.isDamaged() && raft.getLeaderId() == Memberships.NO_NODE);
  }

  /** Returns the fields that do not depend on the state machine. */
  ReplicaStatus.Builder createStatus() {
    return ReplicaStatus.newBuilder()
        .setGroup(replica.getGroup())
        .setTerm(raft.getTerm())
        .setLeaderId(raft.getLeaderId())
        .setDiskSpace(disk.getSpaceMonitor().getSpace())
        .setRecovering(raft.isRecovering())
        .setLost(raft.isLost())
        .setRelocated(raft.isRelocated())
        .setLacksData(raft.lacksData())
        .setDamage(raft.getStoreState().damage())
        .setInconsistent(isInconsistent())
        .setQuarantined(replica.isQuarantined())
        .setComparisonAgeMillis(replica.getComparison().getPassAgeMillis())
        .setBlockedByDataLoss(isBlockedByDataLoss())
        .setLastIndex(raft.getLastIndex())
        .setCommitIndex(raft.getCommitIndex())
        .setAppliedIndex(raft.getAppliedIndex())
        .addAllVoterIds(replica.getVoterIds())
        .addAllDemotedIds(raft.getMembership().getDemotedIdsList())
        .addAllSilentIds(listSilentIds());
  }

  private List<Integer> listSilentIds() {
    return Streams.stream(replica.getMemberIds())
        .filter(id -> id != context.getNodeId())
        .filter(id -> !replica.getPeerReports().hasCurrentReport(id, context.getNowNanos()))
        .toList();
  }

  private void endHandover() {
    if (raft.getStoreState() instanceof StoreState.Failing(String cause)) {
      requestSnapshot(cause);
    }
  }

  private void requestSnapshot(String cause) {
    raft.reportStoreDamaged(cause);
    replica.markRaftChanged();
  }
}
