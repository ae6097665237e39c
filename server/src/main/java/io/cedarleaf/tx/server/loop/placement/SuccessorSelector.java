package io.cedarleaf.tx.server.loop.placement;

import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.replica.ReplicaDriver;
import io.cedarleaf.tx.server.loop.replica.TransferUrgency;
import io.cedarleaf.tx.server.proto.ReplicaReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/** Chooses the target of every transfer of leadership. See docs/leader-placement.md. */
final class SuccessorSelector {
  /** A process takes about four times as long for the work beyond its slow start's limit. */
  private static final double EXCESS_COST_FACTOR = 3;

  /** Even a process that takes four times as long could lead all groups of this total cost. */
  private static final double LIGHT_TOTAL_COST = 0.25;

  /** A voter in backoff is still a better choice than one with this much more load. */
  private static final double BACKOFF_LOAD = 0.4;

  private static final double MIN_CPU_SHARE = 0.1;

  private final LoopContext context;
  private final HealthMonitor health;
  private final LoadEstimator estimator;
  private final SlowStart slowStart;

  SuccessorSelector(
      LoopContext context, HealthMonitor health, LoadEstimator estimator, SlowStart slowStart) {
    this.context = context;
    this.health = health;
    this.estimator = estimator;
    this.slowStart = slowStart;
  }

  /**
   * Returns the best voter that passes filter and to which replica can transfer its leadership now:
   * those that accept first, a hot group within a slow start's limit, and otherwise by {@link
   * #getTargetLoad}.
   */
  Optional<Integer> findSuccessor(
      ReplicaDriver replica, TransferUrgency urgency, IntPredicate filter) {
    List<Integer> nodeIds = new ArrayList<>(replica.getVoterIds());
    nodeIds.removeIf(
        nodeId ->
            nodeId == context.getNodeId()
                || (urgency != TransferUrgency.FORCED && getAcceptingNanos(replica, nodeId) < 0));
    // The first of equal candidates wins, so this breaks ties by group.
    Collections.rotate(nodeIds, replica.getGroup());
    return nodeIds.stream()
        .filter(replica.getRaft()::canTransferLeadership)
        .filter(filter::test)
        .filter(id -> replica.getComparison().permitsSuccessor(id, getAcceptingNanos(replica, id)))
        .filter(id -> urgency != TransferUrgency.PLANNED || getExcessCost(replica, id) == 0)
        .min(
            Comparator.comparing((Integer id) -> getAcceptingNanos(replica, id) < 0)
                .thenComparing(id -> getExcessCost(replica, id) > 0 && estimator.isHot(replica))
                .thenComparingDouble(
                    id ->
                        getTargetLoad(replica, id)
                            + (getReport(replica, id).getInBackoff() ? BACKOFF_LOAD : 0)));
  }

  /**
   * Returns the load of nodeId, plus what the group of replica would cost there beyond its cost
   * here, because nodeId is in slow start or gets less CPU time.
   */
  double getTargetLoad(ReplicaDriver replica, int nodeId) {
    return estimator.getPeerLoad(replica, nodeId)
        + EXCESS_COST_FACTOR * getExcessCost(replica, nodeId)
        + getTargetCost(replica, nodeId)
        - estimator.getCost(replica);
  }

  /** Returns what the group of replica would cost on nodeId, and at least its cost here. */
  double getTargetCost(ReplicaDriver replica, int nodeId) {
    double slowStartFactor =
        isInSlowStart(replica, nodeId)
            ? slowStart.getCostFactor(getReport(replica, nodeId).getSlowStartPercent())
            : 1;
    return estimator.getCost(replica)
        * Math.max(slowStartFactor, getCpuShareRatio(replica, nodeId));
  }

  /** Returns this loop's CPU share divided by that of nodeId. */
  double getCpuShareRatio(ReplicaDriver replica, int nodeId) {
    double peerShare = 1 - getReport(replica, nodeId).getWithheldCpuPercent() / 100.0;
    return health.getCpuShare() / Math.max(MIN_CPU_SHARE, peerShare);
  }

  boolean isInSlowStart(ReplicaDriver replica, int nodeId) {
    // mutation placement-slow-start: replace `LIGHT_TOTAL_COST` with `Double.MAX_VALUE`
    return Double.isFinite(getCostLimit(replica, nodeId))
        && estimator.sumCosts() > LIGHT_TOTAL_COST;
  }

  /** Returns whether the group of replica can begin the slow start of nodeId, which leads none. */
  boolean isFirstGroup(ReplicaDriver replica, int nodeId) {
    return isInSlowStart(replica, nodeId)
        && estimator.sumLeaderCosts(nodeId) == 0
        && !(estimator.isHot(replica) && estimator.hasOtherShards(replica));
  }

  /** Returns whether this loop's slow start is far behind that of nodeId. */
  boolean isColderThan(ReplicaDriver replica, int nodeId) {
    return slowStart.isFarBehind(getReport(replica, nodeId).getSlowStartPercent());
  }

  List<Integer> listAcceptingIds(ReplicaDriver replica) {
    return replica.getVoterIds().stream()
        .filter(nodeId -> getAcceptingNanos(replica, nodeId) >= 0)
        .toList();
  }

  long getAcceptingNanos(ReplicaDriver replica, int nodeId) {
    return replica.getPeerReports().getAcceptingNanos(nodeId, context.getNowNanos());
  }

  /** Returns by how much the group of replica would take nodeId beyond its slow start's limit. */
  private double getExcessCost(ReplicaDriver replica, int nodeId) {
    if (!isInSlowStart(replica, nodeId)
        || isFirstGroup(replica, nodeId)
        || estimator.getCost(replica) == 0) {
      return 0;
    }
    double totalCost = estimator.sumLeaderCosts(nodeId) + estimator.getCost(replica);
    return Math.max(0, totalCost - getCostLimit(replica, nodeId));
  }

  private double getCostLimit(ReplicaDriver replica, int nodeId) {
    return slowStart.getCostLimit(getReport(replica, nodeId).getSlowStartPercent());
  }

  private static ReplicaReport getReport(ReplicaDriver replica, int nodeId) {
    return replica.getPeerReports().getReport(nodeId);
  }
}
