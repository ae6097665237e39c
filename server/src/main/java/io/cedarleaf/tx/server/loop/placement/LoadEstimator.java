package io.cedarleaf.tx.server.loop.placement;

import io.cedarleaf.tx.server.health.PlacementRule;
import io.cedarleaf.tx.server.loop.replica.ReplicaDriver;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/**
 * Estimates the cost of each group that a loop leads, and the loads of the loop and its peers with
 * the transfers that no measurement includes yet.
 */
final class LoadEstimator {
  /** The CPU time of a follower, relative to that of a leader. */
  private static final double FOLLOWER_WEIGHT = 0.25;

  /** Spreads even idle groups over the successors. */
  private static final double MIN_TRANSFER_COST = 0.02;

  /** The part of a transfer's cost that the reported loads still lack after one interval. */
  private static final double UNMEASURED_FRACTION = 0.5;

  private final HealthMonitor health;
  private final IntUnaryOperator callCountPoller;
  private final Map<Integer, Double> callSharesByGroup = new HashMap<>();
  private final Map<Integer, Double> sentCostsByNodeId = new HashMap<>();

  /** The share of the loop's CPU time that goes to its leaders. */
  private double leaderShare;

  LoadEstimator(HealthMonitor health, IntUnaryOperator callCountPoller) {
    this.health = health;
    this.callCountPoller = callCountPoller;
  }

  /** Must be called about once a second. */
  void finishInterval(Collection<ReplicaDriver> replicas) {
    callSharesByGroup.clear();
    double totalCount = 0;
    int leaderCount = 0;
    for (ReplicaDriver replica : replicas) {
      double count = callCountPoller.applyAsInt(replica.getGroup());
      callSharesByGroup.put(replica.getGroup(), count);
      totalCount += count;
      leaderCount += replica.getRaft().isLeader() ? 1 : 0;
    }
    double divisor = Math.max(1, totalCount);
    callSharesByGroup.replaceAll((_, count) -> count / divisor);
    leaderShare =
        leaderCount / Math.max(1, leaderCount + FOLLOWER_WEIGHT * (replicas.size() - leaderCount));
    sentCostsByNodeId.replaceAll((_, cost) -> UNMEASURED_FRACTION * cost);
    sentCostsByNodeId.values().removeIf(cost -> cost < MIN_TRANSFER_COST / 2);
  }

  PlacementRule createRule(ReplicaDriver replica) {
    double sentCost = sentCostsByNodeId.values().stream().mapToDouble(cost -> cost).sum();
    return new PlacementRule(health.getLoad() - sentCost, getCost(replica));
  }

  /** Returns the load that moves with the leadership of replica. */
  double getCost(ReplicaDriver replica) {
    return health.getOwnLoad()
        * leaderShare
        * callSharesByGroup.getOrDefault(replica.getGroup(), 0.0);
  }

  /** Returns the load of the loop on nodeId that holds the group of replica. */
  double getPeerLoad(ReplicaDriver replica, int nodeId) {
    return replica.getPeerReports().getReport(nodeId).getLoadPercent() / 100.0
        + sentCostsByNodeId.getOrDefault(nodeId, 0.0);
  }

  void recordTransfer(ReplicaDriver replica, int nodeId) {
    sentCostsByNodeId.merge(nodeId, Math.max(MIN_TRANSFER_COST, getCost(replica)), Double::sum);
  }
}
