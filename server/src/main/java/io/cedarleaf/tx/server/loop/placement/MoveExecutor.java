package io.cedarleaf.tx.server.loop.placement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.DiskSpace;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.Move;
import io.cedarleaf.tx.raft.RaftReplica;
import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.maintenance.ReplicaComparator;
import io.cedarleaf.tx.server.loop.replica.PeerReports;
import io.cedarleaf.tx.server.loop.replica.ReplicaDriver;
import io.cedarleaf.tx.server.loop.replica.TransferUrgency;
import io.cedarleaf.tx.server.loop.verification.ComparisonState;
import io.cedarleaf.tx.server.loop.verification.PromotionCheck;
import io.cedarleaf.tx.server.membership.MembershipEnvironment;
import io.cedarleaf.tx.server.proto.LossReport;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import io.cedarleaf.tx.server.proto.MoveResult;
import io.cedarleaf.tx.server.proto.ReplicaReport;
import io.cedarleaf.tx.server.proto.StalledTarget;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Changes the membership of the groups that this loop leads, one step at a time, until it equals
 * the target in the map: add a learner, promote it, remove a voter.
 *
 * <p>It keeps no durable state, so a new leader simply continues. Each step carries the move's
 * epoch, and a leader whose map is older than the epoch in its log does nothing.
 */
public final class MoveExecutor implements LoopComponent {
  private static final int STEP_INTERVAL_TICKS = 5;

  private final LoopContext context;
  private final MembershipEnvironment environment;
  private final Collection<ReplicaDriver> replicas;
  private final StallDetector stallDetector;

  public MoveExecutor(
      LoopContext context, MembershipEnvironment environment, Collection<ReplicaDriver> replicas) {
    this.context = context;
    this.environment = environment;
    this.replicas = replicas;
    stallDetector = new StallDetector(context);
  }

  @Override
  public void tick(long tickNumber) {
    if (tickNumber % STEP_INTERVAL_TICKS != 0) {
      return;
    }
    if (tickNumber % PeerReports.REPORT_INTERVAL_TICKS == 0) {
      for (StalledTarget target : stallDetector.findStalledTargets(replicas)) {
        sendToMetadataGroup(MembershipMessage.newBuilder().setStalledTarget(target));
      }
    }
    for (ReplicaDriver replica : replicas) {
      GroupPlacement placement = Sharding.getPlacement(context.getMap(), replica.getGroup());
      RaftReplica raft = replica.getRaft();
      boolean hasUnrecordedLoss =
          replica.getLastLoss().getTerm()
              > Sharding.getLossTerm(context.getMap(), replica.getGroup());
      // A removed replica learns only from the map whether to export its data before the deletion.
      if (placement.hasMove()
          && raft.isLeader()
          && !hasUnrecordedLoss
          && replica.isRunning()
          && !replica.isQuarantined()
          && raft.getMembership().getEpoch() <= placement.getMove().getEpoch()) {
        advanceMove(replica, placement.getMove());
      }
      if (tickNumber % PeerReports.REPORT_INTERVAL_TICKS == 0
          && placement.hasMove()
          && raft.isLeader()
          && !hasPendingTransfer(replica, placement.getMove())) {
        sendToMetadataGroup(MembershipMessage.newBuilder().setWaitingGroup(replica.getGroup()));
      }
      if (placement.hasMove() && raft.isLeader() && isCopied(replica, placement.getMove())) {
        sendToMetadataGroup(MembershipMessage.newBuilder().setCopiedGroup(replica.getGroup()));
      }
      if (context.getMap().hasSplit() && raft.isLeader() && replica.isRunning()) {
        reportActivation(replica);
        compareParent(replica, placement);
      }
      if (raft.isLeader() && hasUnrecordedLoss) {
        reportLoss(replica);
      }
    }
  }

  /** A new shard is a copy of its parent's leader, so it waits for the same pass as a learner. */
  private void compareParent(ReplicaDriver replica, GroupPlacement placement) {
    ShardMap shardMap = context.getShardMap();
    int newShard = shardMap.getShardOfGroup(replica.getGroup()) + shardMap.getShardCount() / 2;
    ComparisonState comparison = replica.getComparison();
    if (placement.hasMove()
        || !shardMap.isShard(replica.getGroup())
        || !context.getMap().getSplit().getCopyingShardsList().contains(newShard)) {
      return;
    }
    if (comparison.splitShardCount != shardMap.getShardCount()) {
      comparison.splitShardCount = shardMap.getShardCount();
      comparison.promotionCheck =
          new PromotionCheck(/* term= */ -1, /* moveEpoch= */ -1, context.getNowNanos());
    }
    comparison.splitCheckedTerm =
        finishPromotionCheck(replica, placement.getMove()) ? replica.getTerm() : -1;
  }

  private void reportActivation(ReplicaDriver replica) {
    ShardMap shardMap = context.getShardMap();
    int shard = shardMap.getShardOfGroup(replica.getGroup());
    if (shardMap.isShard(replica.getGroup())
        && shardMap.isPending(shard)
        && !replica.isPendingShard()) {
      sendToMetadataGroup(MembershipMessage.newBuilder().setActiveShard(shard));
    }
  }

  /** A recovery with a possible loss ends like a move: the map records it, with a log position. */
  private void reportLoss(ReplicaDriver replica) {
    long lossTerm = replica.getLastLoss().getTerm();
    SnapshotMetadata applied = replica.getRaft().getAppliedMetadata();
    if (applied.getTerm() >= lossTerm) {
      var report = LossReport.newBuilder().setGroup(replica.getGroup()).setLossTerm(lossTerm);
      report.getCommittedPositionBuilder().setIndex(applied.getIndex()).setTerm(applied.getTerm());
      sendToMetadataGroup(MembershipMessage.newBuilder().setLossReport(report));
    }
  }

  /** Returns whether the targets have the data, and the move waits for a comparison pass. */
  private static boolean isCopied(ReplicaDriver replica, Move move) {
    PromotionCheck check = replica.getComparison().promotionCheck;
    return check.belongsTo(replica.getTerm(), move.getEpoch())
        && check.isPending(replica.getTerm())
        && listLearnerIds(replica.getRaft().getMembership(), move, replica.getVoterIds()).stream()
            .allMatch(replica.getRaft()::isCaughtUp);
  }

  private static boolean hasPendingTransfer(ReplicaDriver replica, Move move) {
    return !replica.isQuarantined()
        && !listLearnerIds(replica.getRaft().getMembership(), move, replica.getVoterIds())
            .isEmpty();
  }

  private void advanceMove(ReplicaDriver replica, Move move) {
    RaftReplica raft = replica.getRaft();
    Membership membership = raft.getMembership();
    List<Integer> voterIds = membership.getVoterIdsList();
    List<Integer> missingIds = listLearnerIds(membership, move, voterIds);
    List<Integer> surplusIds = subtractIds(voterIds, move.getTargetNodeIdsList());
    if (membership.getDemotedIdsList().stream().anyMatch(move.getTargetNodeIdsList()::contains)
        && missingIds.isEmpty()) {
      replica.getComparison().promotionCheck.restartTimeout(context.getNowNanos());
    }
    // mutation membership-removes-learner: replace `membership.getLearnerIdsCount() > 0` with
    // `false`
    if (membership.getEpoch() < move.getEpoch()) {
      proposeVoters(replica, move, voterIds);
    } else if (!missingIds.isEmpty()) {
      promoteLearner(replica, move, missingIds);
    } else if (!surplusIds.isEmpty()) {
      removeVoter(replica, move, surplusIds);
    } else if (membership.getLearnerIdsCount() > 0
        || !move.getTargetNodeIdsList().containsAll(membership.getDemotedIdsList())) {
      removeFormerVoters(replica, move);
    } else if (raft.getAppliedMetadata().getMembership().equals(membership)
        && mayDeleteFormerReplicas(replica, move)) {
      sendResult(replica, move);
    }
  }

  /** The result makes the other nodes delete their replicas, whether they are running or not. */
  private boolean mayDeleteFormerReplicas(ReplicaDriver replica, Move move) {
    List<Integer> nodeIds = Sharding.getReplicaNodes(context.getMap(), replica.getGroup());
    // mutation repair-salvage-before-move: replace `replica.getSalvager()::mayReplaceRows` with `_
    // -> true`
    return subtractIds(nodeIds, move.getTargetNodeIdsList()).stream()
        .allMatch(replica.getSalvager()::mayReplaceRows);
  }

  private void promoteLearner(ReplicaDriver replica, Move move, List<Integer> learnerIds) {
    for (int learnerId : learnerIds) {
      // mutation membership-promotion-check: delete `&& finishPromotionCheck(replica, move)`
      if (replica.getRaft().isCaughtUp(learnerId) && finishPromotionCheck(replica, move)) {
        List<Integer> voterIds = new ArrayList<>(replica.getVoterIds());
        voterIds.add(learnerId);
        proposeVoters(replica, move, voterIds);
        return;
      }
    }
  }

  /** Starts the check if necessary, and returns whether it has ended or is skipped. */
  private boolean finishPromotionCheck(ReplicaDriver replica, Move move) {
    return startCheck(replica, move).filter(check -> check.isPending(replica.getTerm())).isEmpty();
  }

  /** No pass has compared a promoted learner yet, and a surplus voter can break a tie. */
  private List<Integer> listRemovableIds(
      ReplicaDriver replica, Move move, List<Integer> surplusIds) {
    // mutation membership-removal-check: replace condition with `true`
    // mutation membership-removal-lagging-voter: replace `surplusIds.isEmpty()` with
    // `surplusIds.stream().noneMatch(replica.getRaft()::isCaughtUp)`
    if (surplusIds.isEmpty() || !ReplicaComparator.hasUnverifiedVoter(replica)) {
      return surplusIds;
    }
    // mutation membership-removal-verified-voters: delete `.filter(id -> check.isFinished() ||
    // !isNeededForComparison(replica, id))`
    return startCheck(replica, move)
        .map(
            check ->
                surplusIds.stream()
                    .filter(check::permitsRemoval)
                    .filter(id -> check.isFinished() || !isNeededForComparison(replica, id))
                    .toList())
        .orElse(surplusIds);
  }

  /** Without two verified voters, no pass can find a wrong row that the copies have inherited. */
  private boolean isNeededForComparison(ReplicaDriver replica, int nodeId) {
    List<Integer> verifiedIds =
        replica.getVoterIds().stream().filter(id -> !isUnverifiedCopy(replica, id)).toList();
    return verifiedIds.contains(nodeId) && verifiedIds.size() <= 2;
  }

  private boolean isUnverifiedCopy(ReplicaDriver replica, int nodeId) {
    return nodeId == context.getNodeId()
        ? replica.getComparison().copyVerification.isPending()
        : replica.getPeerReports().getReport(nodeId).getUnverifiedCopy();
  }

  /**
   * Returns the check of move, and starts it if necessary. It is skipped if a voter has been down
   * for the rebuild delay, or if only two voters are left, which could not outvote a wrong one.
   */
  private Optional<PromotionCheck> startCheck(ReplicaDriver replica, Move move) {
    // mutation membership-promotion-survives-pause: replace
    // `context.getMap().getMoveSettings().getRebuildDelayMillis()` with `1_200`
    long rebuildDelayNanos =
        MILLISECONDS.toNanos(context.getMap().getMoveSettings().getRebuildDelayMillis());
    Predicate<Integer> isDead =
        id ->
            id != context.getNodeId()
                && replica.getPeerReports().getSilenceNanos(id, context.getNowNanos())
                    >= rebuildDelayNanos;
    if (replica.getVoterIds().size() < 3 || replica.getVoterIds().stream().anyMatch(isDead)) {
      return Optional.empty();
    }
    ComparisonState comparison = replica.getComparison();
    if (!comparison.promotionCheck.belongsTo(replica.getTerm(), move.getEpoch())) {
      comparison.promotionCheck =
          new PromotionCheck(replica.getTerm(), move.getEpoch(), context.getNowNanos());
    }
    if (replica.getVoterIds().containsAll(move.getTargetNodeIdsList())) {
      // mutation membership-removal-compares-learner: delete statement
      comparison.promotionCheck.includeLearners(context.getNowNanos());
    }
    return Optional.of(comparison.promotionCheck);
  }

  /** A voter whose disk is blocked or full still answers heartbeats, but stores no entries. */
  private boolean isHealthy(ReplicaDriver replica, int nodeId) {
    ReplicaReport report = replica.getPeerReports().getReport(nodeId);
    long completedIndex =
        nodeId == context.getNodeId() ? replica.getCompletedIndex() : report.getIndex();
    boolean isReportCurrent =
        nodeId == context.getNodeId()
            || replica.getPeerReports().hasCurrentReport(nodeId, context.getNowNanos());
    // mutation membership-removal-needs-current-report: replace `isReportCurrent` with `true`
    // mutation membership-removal-needs-healthy-disks: delete `&& completedIndex >=
    // replica.getRaft().getMembershipIndex()`
    // mutation membership-removal-needs-no-quarantine: delete `!report.getQuarantined() &&`
    return isReportCurrent
        && !report.getQuarantined()
        && replica.getRaft().isCaughtUp(nodeId)
        && completedIndex >= replica.getRaft().getMembershipIndex()
        && report.getDiskSpace() != DiskSpace.DISK_SPACE_EXHAUSTED;
  }

  /** Removes a healthy voter only if all targets are healthy too. */
  private void removeVoter(ReplicaDriver replica, Move move, List<Integer> surplusIds) {
    RaftReplica raft = replica.getRaft();
    if (replica.getVoterIds().size() <= Math.min(3, move.getTargetNodeIdsCount())) {
      // A target is demoted. Raft readmits it, or demotes the surplus voter if that is absent.
      return;
    }
    boolean areTargetsHealthy =
        move.getTargetNodeIdsList().stream().allMatch(id -> isHealthy(replica, id));
    List<Integer> candidateIds =
        surplusIds.stream().filter(id -> areTargetsHealthy || !raft.isCaughtUp(id)).toList();
    List<Integer> removableIds = listRemovableIds(replica, move, candidateIds);
    if (removableIds.isEmpty()) {
      return;
    }
    Optional<Integer> removedId =
        removableIds.stream().filter(id -> !raft.isCaughtUp(id)).findFirst();
    if (removedId.isEmpty()) {
      removedId = removableIds.stream().filter(id -> id != context.getNodeId()).findFirst();
    }
    if (removedId.isPresent()) {
      proposeVoters(replica, move, subtractIds(replica.getVoterIds(), List.of(removedId.get())));
      return;
    }
    // The next leader removes this node.
    replica.transferLeadership(TransferUrgency.URGENT, move.getTargetNodeIdsList()::contains);
  }

  /** Proposes voterIds, with the other targets as learners, if a majority of them is healthy. */
  private void proposeVoters(ReplicaDriver replica, Move move, List<Integer> voterIds) {
    RaftReplica raft = replica.getRaft();
    if (voterIds.stream().filter(raft::isCaughtUp).count() > voterIds.size() / 2) {
      proposeMembership(
          replica,
          Membership.newBuilder()
              .setEpoch(move.getEpoch())
              .addAllVoterIds(voterIds)
              .addAllLearnerIds(listLearnerIds(raft.getMembership(), move, voterIds))
              .addAllDemotedIds(raft.getMembership().getDemotedIdsList()));
    }
  }

  /**
   * Removes the demoted voters that are no targets, and the learner that a removed third voter has
   * become. This step is the last, so that a replaced voter that returns earlier is still
   * readmitted.
   */
  private void removeFormerVoters(ReplicaDriver replica, Move move) {
    Membership membership = replica.getRaft().getMembership();
    List<Integer> demotedIds =
        membership.getDemotedIdsList().stream()
            .filter(move.getTargetNodeIdsList()::contains)
            .toList();
    proposeMembership(
        replica,
        membership.toBuilder().clearLearnerIds().clearDemotedIds().addAllDemotedIds(demotedIds));
  }

  private void proposeMembership(ReplicaDriver replica, Membership.Builder membership) {
    if (replica.getRaft().proposeMembership(membership.build())) {
      context.countEvent(LoopEvent.MEMBERSHIP_PROPOSED);
      replica.markRaftChanged();
    }
  }

  private void sendResult(ReplicaDriver replica, Move move) {
    SnapshotMetadata applied = replica.getRaft().getAppliedMetadata();
    sendToMetadataGroup(
        MembershipMessage.newBuilder()
            .setMoveResult(
                MoveResult.newBuilder()
                    .setGroup(replica.getGroup())
                    .setEpoch(move.getEpoch())
                    .setCommittedPosition(
                        LogPosition.newBuilder()
                            .setIndex(applied.getIndex())
                            .setTerm(applied.getTerm()))));
  }

  private void sendToMetadataGroup(MembershipMessage.Builder builder) {
    ClusterMap map = context.getMap();
    MembershipMessage message = builder.setMapVersion(map.getVersion()).build();
    for (int nodeId : Sharding.getReplicaNodes(map, ShardMap.of(map).getMetadataGroup())) {
      environment.sendMessage(nodeId, message);
    }
  }

  /** A demoted target is no learner: Raft readmits it by itself. */
  private static List<Integer> listLearnerIds(
      Membership current, Move move, List<Integer> voterIds) {
    return subtractIds(
        subtractIds(move.getTargetNodeIdsList(), voterIds), current.getDemotedIdsList());
  }

  private static List<Integer> subtractIds(List<Integer> nodeIds, List<Integer> excludedIds) {
    return nodeIds.stream().filter(nodeId -> !excludedIds.contains(nodeId)).toList();
  }
}
