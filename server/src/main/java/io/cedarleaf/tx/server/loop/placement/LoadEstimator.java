package io.cedarleaf.tx.server.loop.placement;

import io.cedarleaf.tx.server.health.PlacementRule;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.replica.PeerReports;
import io.cedarleaf.tx.server.loop.replica.ReplicaDriver;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * Estimates the cost of leading each group of a loop, and the loads of the loop and its peers with
 * the transfers that no measurement includes yet.
 */
final class LoadEstimator {
  /** The CPU time of a follower, relative to that of a leader. */
  private static final double FOLLOWER_WEIGHT = 0.25;

  /** Spreads even idle groups over the successors. */
  private static final double MIN_TRANSFER_COST = 0.02;

  /** The part of a transfer's cost that the reported loads still lack after one interval. */
  private static final double UNMEASURED_FRACTION = 0.5;

  private static final double HOT_FACTOR = 2;

  private final LoopContext context;
  private final HealthMonitor health;
  private final IntUnaryOperator callCountPoller;
  private final Collection<ReplicaDriver> replicas;
  private final Map<Integer, Integer> ownCallRatesByGroup = new HashMap<>();

  /** The share of the loop's CPU time that each group takes or would take as a leader. */
  private final Map<Integer, Double> leaderSharesByGroup = new HashMap<>();

  private final Map<Integer, Double> sentCostsByNodeId = new HashMap<>();

  /** The targets of the transfers that have started in this interval. */
  private final Map<Integer, Integer> successorIdsByGroup = new HashMap<>();

  private double sentCost;

  LoadEstimator(
      LoopContext context,
      HealthMonitor health,
      IntUnaryOperator callCountPoller,
      Collection<ReplicaDriver> replicas) {
    this.context = context;
    this.health = health;
    this.callCountPoller = callCountPoller;
    this.replicas = replicas;
  }

  /** Must be called about once a second, with the time since the last call. */
  void finishInterval(long elapsedNanos) {
    ownCallRatesByGroup.clear();
    leaderSharesByGroup.clear();
    double totalRate = 0;
    for (ReplicaDriver replica : replicas) {
      int group = replica.getGroup();
      int ownRate = (int) Math.round(1e9 * callCountPoller.applyAsInt(group) / elapsedNanos);
      ownCallRatesByGroup.put(group, ownRate);
      double rate = ownRate + sumPeerCallRates(replica);
      leaderSharesByGroup.put(group, rate);
      totalRate += replica.getRaft().isLeader() ? rate : FOLLOWER_WEIGHT * rate;
    }
    double divisor = Math.max(1, totalRate);
    leaderSharesByGroup.replaceAll((_, rate) -> rate / divisor);
    sentCostsByNodeId.replaceAll((_, cost) -> UNMEASURED_FRACTION * cost);
    sentCostsByNodeId.values().removeIf(cost -> cost < MIN_TRANSFER_COST / 2);
    sentCost *= UNMEASURED_FRACTION;
    successorIdsByGroup.clear();
  }

  /** After a transfer, the former leader and the new one each report a part of the calls. */
  private double sumPeerCallRates(ReplicaDriver replica) {
    PeerReports reports = replica.getPeerReports();
    return replica.getVoterIds().stream()
        .filter(nodeId -> reports.hasCurrentReport(nodeId, context.getTaskStartNanos()))
        .mapToDouble(nodeId -> reports.getReport(nodeId).getCallRate())
        .sum();
  }

  /** Returns the calls a second that replica received in the last interval. */
  int getCallRate(ReplicaDriver replica) {
    return ownCallRatesByGroup.getOrDefault(replica.getGroup(), 0);
  }

  PlacementRule createRule(ReplicaDriver replica) {
    return new PlacementRule(health.getLoad() - sentCost, getCost(replica));
  }

  /** Returns the load that moves with the leadership of replica. */
  double getCost(ReplicaDriver replica) {
    return health.getOwnLoad() * leaderSharesByGroup.getOrDefault(replica.getGroup(), 0.0);
  }

  /** Returns the cost of leading all groups of this loop. */
  double sumCosts() {
    return replicas.stream().mapToDouble(this::getCost).sum();
  }

  /** Returns whether the group of replica costs far more than this loop's other shards, if any. */
  boolean isHot(ReplicaDriver replica) {
    return getCost(replica)
        > HOT_FACTOR * streamOtherShards(replica).mapToDouble(this::getCost).average().orElse(0);
  }

  boolean hasOtherShards(ReplicaDriver replica) {
    return streamOtherShards(replica).findAny().isPresent();
  }

  private Stream<ReplicaDriver> streamOtherShards(ReplicaDriver replica) {
    return replicas.stream()
        .filter(each -> each != replica && context.getShardMap().isShard(each.getGroup()));
  }

  /** Returns the total cost of this loop's groups that nodeId leads or is about to lead. */
  double sumLeaderCosts(int nodeId) {
    return replicas.stream()
        .filter(
            each -> successorIdsByGroup.getOrDefault(each.getGroup(), each.getLeaderId()) == nodeId)
        .mapToDouble(this::getCost)
        .sum();
  }

  /** Returns the load of the loop on nodeId that holds the group of replica. */
  double getPeerLoad(ReplicaDriver replica, int nodeId) {
    return replica.getPeerReports().getReport(nodeId).getLoadPercent() / 100.0
        + sentCostsByNodeId.getOrDefault(nodeId, 0.0);
  }

  /** targetCost is what the group of replica costs on nodeId. */
  void recordTransfer(ReplicaDriver replica, int nodeId, double targetCost) {
    sentCost += Math.max(MIN_TRANSFER_COST, getCost(replica));
    sentCostsByNodeId.merge(nodeId, Math.max(MIN_TRANSFER_COST, targetCost), Double::sum);
    successorIdsByGroup.put(replica.getGroup(), nodeId);
  }
}
