package io.cedarleaf.tx.simulation;

import static io.cedarleaf.tx.simulation.RandomValues.chooseValue;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** Destroys durable data. Each method returns false if it injected nothing. */
final class DiskFaults {
  private static final String BLOB_FILE_PATTERN = ".*[.](values|index|manifest)";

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
        || ShardMap.of(map)
            .listGroups()
            .allMatch(group -> Sharding.getPlacement(map, group).getNodeIdsCount() > 1)) {
      oldDisksByNodeId.put(node.getId(), node.copyDisk());
    }
  }

  boolean rollBackDisk(SimulatedNode node) {
    NodeDisk image = oldDisksByNodeId.get(node.getId());
    if (image == null || !budget.admitCopy(node)) {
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
    if (!admitLossInLoop(node, group)) {
      return false;
    }
    node.corruptLog(group % node.getDisk().logs().size());
    cluster.logEvent("the log of group %d is corrupted on node %d".formatted(group, node.getId()));
    return true;
  }

  /** Deletes some or all of the blob files, indexes and manifest of group's loop. */
  boolean deleteBlobFiles(SimulatedNode node, int group) {
    MemoryDirectory directory = getBlobDirectory(node, group);
    double probability = chooseValue(random, List.of(0.3, 1.0));
    List<String> names =
        directory.listFiles().stream()
            .filter(name -> name.matches(BLOB_FILE_PATTERN) && random.nextDouble() < probability)
            .toList();
    if (names.isEmpty() || !admitLossInLoop(node, group)) {
      return false;
    }
    names.forEach(directory::deleteFile);
    cluster.logEvent("%s are deleted on node %d".formatted(names, node.getId()));
    return true;
  }

  /** Spares the files that the log still has: a shorter log is an old disk, and undetectable. */
  boolean truncateBlobFile(SimulatedNode node, int group) {
    MemoryDirectory directory = getBlobDirectory(node, group);
    List<LogFile> logFiles =
        node.getDisk().logs().stream()
            .flatMap(log -> log.listFiles().stream().map(log::openFile))
            .toList();
    List<String> names =
        directory.listFiles().stream()
            .filter(name -> name.matches(BLOB_FILE_PATTERN))
            .filter(name -> !logFiles.contains(directory.openFile(name)))
            .toList();
    if (names.isEmpty() || !admitLossInLoop(node, group)) {
      return false;
    }
    String name = chooseValue(random, names);
    try {
      LogFile file = directory.openFile(name);
      file.truncate((long) (random.nextDouble() * file.getSize()));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    cluster.logEvent("%s is truncated on node %d".formatted(name, node.getId()));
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

  /** Such a loss may go unnoticed until the next start, so this also schedules a restart. */
  private boolean admitLossInLoop(SimulatedNode node, int group) {
    int loopCount = node.getDisk().logs().size();
    if (!budget.admitDetectableLoss(node, other -> other % loopCount == group % loopCount)) {
      return false;
    }
    repairs.repairLater(() -> repairs.restartLater(node, SimulatedNode::kill));
    return true;
  }

  private static MemoryDirectory getBlobDirectory(SimulatedNode node, int group) {
    return (MemoryDirectory) node.getDisk().getStore(group).getBlobOptions().directory();
  }
}
