package io.cedarleaf.tx.simulation;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Tracks, for each group, the replicas that have lost durable data and are not yet repaired, and
 * admits another loss only within the bound that the group tolerates.
 */
final class DataLossBudget {
  /** A loss lasts until a process of nodeId that started after startCount others has recovered. */
  private record Loss(int nodeId, int group, int startCount, boolean isCopy, int groupCount) {
    /** The node may also lose its replica of a group that a split has created since. */
    boolean affectsGroup(int otherGroup) {
      return otherGroup == group || otherGroup >= groupCount;
    }
  }

  private final SimulatedCluster cluster;
  private final boolean unbounded;
  private final List<Loss> losses = new ArrayList<>();
  private final Set<Integer> exceededGroups = new TreeSet<>();
  private boolean hadLongFault;
  private boolean awaitsRecoveryFromTrust;

  /** If unbounded, every loss that a replica can detect is admitted, and no other. */
  DataLossBudget(SimulatedCluster cluster, boolean unbounded) {
    this.cluster = cluster;
    this.unbounded = unbounded;
  }

  boolean isUnbounded() {
    return unbounded;
  }

  /** Returns the groups that have had more losses at one time than they tolerate. */
  Set<Integer> getExceededGroups() {
    return exceededGroups;
  }

  /** Reports that voters can be demoted even with the default delay. */
  void reportLongFault() {
    hadLongFault = true;
  }

  /** Admits an old copy of node's disk, or a second process. */
  boolean admitCopy(SimulatedNode node) {
    awaitsRecoveryFromTrust =
        awaitsRecoveryFromTrust && !cluster.getGroups().allMatch(this::hasRecovered);
    return !unbounded && !awaitsRecoveryFromTrust && admitLoss(node, _ -> true, /* isCopy= */ true);
  }

  boolean admitDestruction(SimulatedNode node) {
    return !unbounded && admitDetectableLoss(node, _ -> true);
  }

  /**
   * Returns whether trust-disk promises to lose nothing on node: its disk is current, and no node
   * runs from a copy. If so, no copy is admitted until every replica has recovered.
   */
  boolean admitTrust(SimulatedNode node) {
    losses.removeIf(this::isRepaired);
    boolean admitted =
        losses.stream().noneMatch(loss -> loss.isCopy || loss.nodeId == node.getId());
    awaitsRecoveryFromTrust |= admitted;
    return admitted;
  }

  /** Returns whether node may lose the log of the groups in filter, and if so records the loss. */
  boolean admitDetectableLoss(SimulatedNode node, IntPredicate filter) {
    return admitLoss(node, filter, /* isCopy= */ false);
  }

  private boolean admitLoss(SimulatedNode node, IntPredicate filter, boolean isCopy) {
    // A move can give node any group before the loss ends.
    List<Integer> groups =
        cluster
            .getGroups()
            .filter(filter)
            .filter(
                group ->
                    cluster.getConfig().hasMoves() || cluster.getReplicaNodes(group).contains(node))
            .boxed()
            .toList();
    if (!admitDamage(node, groups)) {
      return false;
    }
    groups.forEach(
        group ->
            losses.add(
                new Loss(
                    node.getId(),
                    group,
                    cluster.getStartCount(),
                    isCopy,
                    cluster.getShardMap().getGroupCount())));
    return true;
  }

  /** Returns whether node's stores of groups may be damaged. The disk itself shows that damage. */
  boolean admitDamage(SimulatedNode node, List<Integer> groups) {
    List<Integer> exceeded =
        groups.stream()
            .filter(
                group ->
                    IntStream.concat(listLostNodeIds(group), listBlobDamagedNodeIds(group))
                            .distinct()
                            .filter(id -> id != node.getId())
                            .count()
                        >= getBound(group))
            .toList();
    if (unbounded) {
      exceededGroups.addAll(exceeded);
    }
    return unbounded || exceeded.isEmpty();
  }

  /** Makes the losses of nodeId last until after its next start. */
  void extendLosses(int nodeId) {
    losses.replaceAll(
        loss ->
            loss.nodeId == nodeId
                ? new Loss(
                    nodeId, loss.group, cluster.getStartCount(), loss.isCopy, loss.groupCount)
                : loss);
  }

  boolean hasLosses() {
    return cluster.getGroups().flatMap(this::listLostNodeIds).findAny().isPresent();
  }

  private IntStream listLostNodeIds(int group) {
    losses.removeIf(this::isRepaired);
    return IntStream.concat(
            losses.stream().filter(loss -> loss.affectsGroup(group)).mapToInt(Loss::nodeId),
            cluster.getNodes().stream()
                .filter(node -> node.canStart() && node.hasDamage(group))
                .mapToInt(SimulatedNode::getId))
        .distinct();
  }

  /**
   * A corrupted log segment outlives the log as a blob file, unnoticed until a value is read. It
   * may spare group, so it only prevents faults, and never excuses a refusal.
   */
  private IntStream listBlobDamagedNodeIds(int group) {
    return cluster.getNodes().stream()
        .filter(
            node ->
                !unbounded
                    && node.canStart()
                    && node.getDisk().getStore(group).hasCorruptedBlobFile())
        .mapToInt(SimulatedNode::getId);
  }

  /** A replica that is cut off may not know that it was demoted, so all must agree. */
  private boolean hasRecovered(int group) {
    List<ReplicaStatus> replicas = cluster.getReplicaStatuses(group);
    int replicaCount = cluster.getReplicaNodes(group).size();
    return replicas.size() == replicaCount
        && replicas.stream()
            .allMatch(
                replica ->
                    !replica.getRecovering()
                        && replica.getLeaderId() >= 0
                        && replica.getVoterIdsCount() == replicaCount);
  }

  private boolean isRepaired(Loss loss) {
    SimulatedNode node = cluster.getNode(loss.nodeId);
    if (cluster.hasTwin(loss.nodeId)) {
      return false;
    }
    return node.canStart()
        ? node.getStartNumber() > loss.startCount
            && node.isReady()
            && node.getReplicaStatuses().stream().noneMatch(ReplicaStatus::getRecovering)
        : SimulatedOperator.listGroups(cluster.getMap(), loss.nodeId).isEmpty();
  }

  /** A group that has grown counts with its size in the oldest map that a node can start from. */
  private int getBound(int group) {
    int voterCount =
        cluster.getNodes().stream()
            .filter(SimulatedNode::canStart)
            .map(
                node ->
                    node.getStoredMap().getVersion() > 0
                            && ShardMap.of(node.getStoredMap()).hasGroup(group)
                        ? node.getStoredMap()
                        : cluster.getMap())
            .mapToInt(map -> Sharding.getPlacement(map, group).getNodeIdsCount())
            .min()
            .orElseThrow();
    boolean changesVoters = hadLongFault || cluster.getConfig().changesVoters();
    return Math.min(voterCount / 2, changesVoters ? 1 : Integer.MAX_VALUE);
  }
}
