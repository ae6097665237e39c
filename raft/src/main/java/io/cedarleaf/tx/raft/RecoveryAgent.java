package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.GroupRecovery;
import io.cedarleaf.tx.api.proto.RecoveryRequest;
import io.cedarleaf.tx.raft.proto.ControlMessage;
import io.cedarleaf.tx.raft.proto.RecoveryPlan;
import io.cedarleaf.tx.raft.proto.RecoveryQuery;
import io.cedarleaf.tx.raft.proto.RecoveryReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * One replica's part in recoveries: it reports its state, collects the reports of the others for
 * its own coordinators, and resumes a recovery that was interrupted.
 */
final class RecoveryAgent {
  /** In election timeouts. Exceeds the time for which a source waits for its votes. */
  private static final int RESUMPTION_TIMEOUT_COUNT = 4;

  private final ReplicaState state;
  private final RaftLog log;
  private final Elector elector;
  private final List<RecoveryCoordinator> coordinators = new ArrayList<>();
  private final Map<Integer, RecoveryReport> reportsById = new TreeMap<>();

  /** The coordinator that last sent a plan with a possible loss, by the plan's term. */
  private final NavigableMap<Long, RecoveryCoordinator> coordinatorsByLossTerm = new TreeMap<>();

  private GroupPlacement placement = GroupPlacement.getDefaultInstance();
  // From this tick on, the replica has been suspended without a leader or a coordinator.
  private long idleTick;

  RecoveryAgent(ReplicaState state, Elector elector) {
    this.state = state;
    this.elector = elector;
    log = state.log;
  }

  void setPlacement(GroupPlacement newPlacement) {
    placement = newPlacement;
  }

  /** See {@link RaftReplica#startRecovery}. */
  void startRecovery(
      RecoveryRequest request,
      long epochSeconds,
      BooleanSupplier isAwaited,
      Consumer<GroupRecovery> callback) {
    if (!request.getDryRun() && elector.getLeaderId() == Memberships.NO_NODE) {
      state.voter.trustDisk();
    }
    addCoordinator(new RecoveryCommand(request, state.nodeId, epochSeconds), isAwaited, callback);
  }

  /**
   * Returns whether term is that of a plan with a possible loss whose command has ended. The
   * election needs this replica's vote, so a source that was paused cannot complete it later.
   */
  boolean isWithdrawn(long term) {
    RecoveryCoordinator coordinator = coordinatorsByLossTerm.get(term);
    return coordinator != null && !coordinator.isActive();
  }

  /** Call it once per heartbeat interval. */
  void advanceRecoveries() {
    if (!state.isSuspended() || elector.expectsLeader() || !coordinators.isEmpty()) {
      idleTick = state.nowTick;
    } else if (state.nowTick - idleTick
        >= (long) RESUMPTION_TIMEOUT_COUNT * state.options.maxElectionTicks()) {
      addCoordinator(RecoveryCommand.RESUMPTION, () -> true, _ -> {});
    }
    if (!coordinators.isEmpty()) {
      queryReplicas();
      coordinators.removeIf(coordinator -> coordinator.tryFinish(reportsById.values()));
    }
  }

  /** Returns false if message is no query, report or plan. */
  boolean tryReceive(RaftMessage message) {
    ControlMessage control = message.getControl();
    if (control.hasRecoveryQuery()) {
      state.queueMessage(
          message.getSourceId(),
          ControlMessage.newBuilder().setRecoveryReport(createReport(control.getRecoveryQuery())));
    } else if (control.hasRecoveryReport()) {
      addReport(control.getRecoveryReport());
    } else if (control.hasRecoveryPlan()) {
      elector.handleRecoveryPlan(control.getRecoveryPlan());
    } else {
      return false;
    }
    return true;
  }

  private void addCoordinator(
      RecoveryCommand command, BooleanSupplier isAwaited, Consumer<GroupRecovery> callback) {
    coordinators.add(new RecoveryCoordinator(state, command, isAwaited, this::sendPlan, callback));
  }

  private void sendPlan(RecoveryCoordinator coordinator, RecoveryPlan plan, int sourceId) {
    if (plan.getMembership().getLastLoss().getTerm() == plan.getTerm()) {
      coordinatorsByLossTerm.headMap(state.getTerm()).clear();
      coordinatorsByLossTerm.put(plan.getTerm(), coordinator);
    }
    if (sourceId == state.nodeId) {
      elector.handleRecoveryPlan(plan);
    } else {
      state.queueMessage(sourceId, ControlMessage.newBuilder().setRecoveryPlan(plan));
    }
  }

  /** Asks every node that any report lists, since this replica's own lists may be outdated. */
  private void queryReplicas() {
    RecoveryQuery query =
        RecoveryQuery.newBuilder()
            .setCoordinatorNonce(state.nonce)
            .setSendTick(state.nowTick)
            .build();
    addReport(createReport(query));
    Set<Integer> nodeIds = new TreeSet<>();
    for (RecoveryReport report : reportsById.values()) {
      nodeIds.addAll(Memberships.getMemberIds(report.getElectionMembership()));
      nodeIds.addAll(report.getPlacement().getVoterIdsList());
      nodeIds.addAll(report.getPlacement().getAddedIdsList());
    }
    nodeIds.remove(state.nodeId);
    nodeIds.forEach(
        id -> state.queueMessage(id, ControlMessage.newBuilder().setRecoveryQuery(query)));
  }

  private void addReport(RecoveryReport report) {
    RecoveryReport previous = reportsById.getOrDefault(report.getNodeId(), report);
    if (report.getQuery().getCoordinatorNonce() == state.nonce
        && report.getQuery().getSendTick() >= previous.getQuery().getSendTick()) {
      reportsById.put(report.getNodeId(), report);
    }
  }

  private RecoveryReport createReport(RecoveryQuery query) {
    StoreState store = state.applier.getStoreState();
    return describeEarlierMemberships()
        .setQuery(query)
        .setNodeId(state.nodeId)
        .setNonce(state.nonce)
        .setTerm(state.getTerm())
        .setRecoveryTerm(state.getRecoveryTerm())
        .setLogEnd(log.getPosition(log.getLastIndex()))
        .setMembership(log.getMembership())
        .setElectionMembership(state.getElectionMembership())
        .setPlacement(
            RecoveryReport.Placement.newBuilder()
                .setVersion(placement.getChangedVersion())
                .addAllVoterIds(placement.getNodeIdsList())
                .addAllAddedIds(placement.getMove().getAddedNodeIdsList())
                .setCommittedPosition(state.committedPosition))
        .setDiskTrusted(state.voter.isDiskTrusted())
        .setWasAdmitted(state.voter.wasAdmitted())
        .setLost(state.voter.isLost())
        .setUnverified(state.voter.getEvidence().isUnverified())
        .setRelocated(state.voter.getEvidence() == DiskEvidence.RELOCATED)
        .setDamaged(store.isDamaged())
        .setStoreUsable(store.isUsable())
        .setStoreAheadOfLog(state.mayStoreBeAheadOfLog())
        // No replica votes for a recovery during an install.
        .setExpectsLeader(elector.expectsLeader() || store instanceof StoreState.Installing)
        .setServing(
            elector.getLeaderId() == state.nodeId
                && log.getTermAt(log.getCommitIndex()) == state.getTerm()
                && !log.getMembershipAt(log.getCommitIndex()).getRequiresAllVoters())
        .build();
  }

  private RecoveryReport.Builder describeEarlierMemberships() {
    var report = RecoveryReport.newBuilder();
    long index = log.getLastIndex();
    while (log.getMembershipIndexAt(index) > log.getCommitIndex()
        && log.getMembershipAt(index).getRequiresAllVoters()) {
      index = log.getMembershipIndexAt(index) - 1;
      report.addEarlierMemberships(log.getMembershipAt(index));
    }
    return report.setMajorityTerm(log.getTermAt(index));
  }
}
