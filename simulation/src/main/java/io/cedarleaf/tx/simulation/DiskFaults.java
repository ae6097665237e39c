package io.cedarleaf.tx.simulation;

import static io.cedarleaf.tx.simulation.RandomValues.chooseValue;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** Destroys durable data. Each method returns false if it injected nothing. */
final class DiskFaults {
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final RepairSchedule repairs;
  private final DataLossBudget budget;
  private final Map<Integer, NodeDisk> oldDisksByNodeId = new HashMap<>();

  DiskFaults(
      SimulatedCluster cluster,
      RandomGenerator random,
      RepairSchedule repairs,
      DataLossBudget budget) {
    this.cluster = cluster;
    this.random = random;
    this.repairs = repairs;
    this.budget = budget;
  }

  /** Keeps a copy of node's disk, unless it is a sole voter's, which trusts any copy. */
  void saveDisk(SimulatedNode node) {
    ClusterMap map = node.getStoredMap();
    if (map.getVersion() == 0
        || cluster
            .getGroups()
            .allMatch(group -> Sharding.getPlacement(map, group).getNodeIdsCount() > 1)) {
      oldDisksByNodeId.put(node.getId(), node.copyDisk());
    }
  }

  boolean rollBackDisk(SimulatedNode node) {
    NodeDisk image = oldDisksByNodeId.get(node.getId());
    if (image == null || !budget.admitUndetectableLoss(node)) {
      return false;
    }
    repairs.restartLater(node, SimulatedNode::kill);
    node.replaceDisk(image);
    return true;
  }

  boolean wipeDisk(SimulatedNode node) {
    if (!budget.admitDetectableLoss(node, _ -> true)) {
      return false;
    }
    repairs.restartLater(node, SimulatedNode::kill);
    node.wipeDisk();
    cluster.logEvent("the disk of node " + node.getId() + " is wiped");
    return true;
  }

  /** The damage is found by a read of old entries, or else at the next start. */
  boolean corruptLog(SimulatedNode node, int group) {
    int loopCount = node.getDisk().logs().size();
    if (!budget.admitDetectableLoss(node, other -> other % loopCount == group % loopCount)) {
      return false;
    }
    node.corruptLog(group % loopCount);
    cluster.logEvent("the log of group %d is corrupted on node %d".formatted(group, node.getId()));
    repairs.repairLater(() -> repairs.restartLater(node, SimulatedNode::kill));
    return true;
  }

  /** The damage stays latent until the row is read. */
  boolean damageStore(SimulatedNode node, int group) {
    if (!budget.admitDamage(node, List.of(group))
        || !node.getDisk().getStore(group).damageRow(group, random)) {
      return false;
    }
    cluster.logEvent("a row of group %d is damaged on node %d".formatted(group, node.getId()));
    return true;
  }

  /** Damages most replicas of group at once, as far as the budget admits, each in its own way. */
  boolean damageReplicas(int group) {
    boolean damaged = false;
    for (SimulatedNode node : cluster.getReplicaNodes(group)) {
      damaged |=
          switch (random.nextInt(4)) {
            case 0 -> wipeDisk(node);
            case 1 -> corruptLog(node, group);
            case 2 -> damageStore(node, group);
            default -> false;
          };
    }
    return damaged;
  }

  /** Damages one replica of every group at once, so that each repair reads a damaged disk. */
  boolean damageEveryGroup() {
    Set<Integer> damagedNodeIds = new TreeSet<>();
    for (int group : cluster.getGroups().toArray()) {
      SimulatedNode node = chooseValue(random, cluster.getReplicaNodes(group));
      if (random.nextInt(4) == 0 ? corruptLog(node, group) : damageStore(node, group)) {

        damagedNodeIds.add(node.getId());
      }
    }
    if (damagedNodeIds.size() > 1) {
      cluster.countEvent("several_nodes_damaged");
    }
    return !damagedNodeIds.isEmpty();
  }
}
