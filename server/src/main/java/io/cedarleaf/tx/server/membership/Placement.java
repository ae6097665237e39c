package io.cedarleaf.tx.server.membership;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.server.config.ConfigurationException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Chooses the replicas and preferred leaders of a new cluster.
 *
 * <p>Each replica goes to the least loaded node, among the nodes of the zones that its group uses
 * least. Ties are broken the same way in each round over the nodes, so the same triples recur and
 * their replication traffic shares frames.
 */
public final class Placement {
  public static final int REPLICA_COUNT = 3;
  private static final int MAX_METADATA_VOTER_COUNT = 5;
  private static final MoveSettings DEFAULT_MOVE_SETTINGS =
      MoveSettings.newBuilder()
          .setRebuildDelayMillis(Duration.ofMinutes(5).toMillis())
          .setMaxMoveCount(16)
          .setBytesPerSecond(32 << 20)
          .build();

  private final List<NodeDescriptor> nodes;
  private final int[] replicaCounts;
  private final int[] leaderCounts;
  private final Multiset<String> zoneNodes = HashMultiset.create();
  private final Multiset<String> zoneReplicas = HashMultiset.create();
  private final Multiset<String> machineReplicas = HashMultiset.create();

  private Placement(List<NodeDescriptor> nodes) {
    this.nodes = nodes;
    replicaCounts = new int[nodes.size()];
    leaderCounts = new int[nodes.size()];
    nodes.forEach(node -> zoneNodes.add(node.getZone()));
  }

  /** Returns the first map of a cluster. The index of each node in nodes must be its ID. */
  public static ClusterMap createMap(String clusterId, List<NodeDescriptor> nodes, int shardCount) {
    int replicaCount = Math.min(REPLICA_COUNT, nodes.size());
    long machineCount = nodes.stream().map(NodeDescriptor::getMachineId).distinct().count();
    if (machineCount < replicaCount) {
      throw new ConfigurationException(
          "the %d nodes have %d distinct values of --machine-id, but %d replicas need %d machines"
              .formatted(nodes.size(), machineCount, replicaCount, replicaCount));
    }
    var placement = new Placement(nodes);
    List<List<Integer>> shards = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      shards.add(placement.placeGroup(replicaCount));
    }
    placement.balanceLeaders(shards);
    // Group g runs on loop g % loopCount. Giving consecutive numbers to the groups with the same
    // replicas and leader spreads both evenly over the loops of a node, for any loopCount.
    Comparator<Iterable<Integer>> listOrder =
        Comparators.lexicographical(Comparator.<Integer>naturalOrder());
    shards.sort(
        Comparator.comparing((List<Integer> group) -> group.stream().sorted().toList(), listOrder)
            .thenComparing(List::getFirst));

    var map = ClusterMap.newBuilder().setClusterId(clusterId).setVersion(1).addAllNodes(nodes);
    map.setMetadataGroup(ShardMap.createInitial(shardCount).getMetadataGroup());
    map.setMoveSettings(DEFAULT_MOVE_SETTINGS);
    shards.forEach(group -> map.addShards(GroupPlacement.newBuilder().addAllNodeIds(group)));
    List<Integer> metadata =
        placement.placeGroup(Math.min(computeMetadataVoterCount(nodes, _ -> true), nodes.size()));
    return map.setMetadata(GroupPlacement.newBuilder().addAllNodeIds(metadata)).build();
  }

  /**
   * Returns five if the nodes that satisfy isEligible have five machines, and otherwise three. With
   * three zones or more, only two machines of each count, so that no zone holds a majority.
   */
  public static int computeMetadataVoterCount(
      List<NodeDescriptor> nodes, Predicate<NodeDescriptor> isEligible) {
    Set<String> machineIds = new HashSet<>();
    Multiset<String> zoneMachines = HashMultiset.create();
    int spreadCount = 0;
    for (NodeDescriptor node : nodes) {
      if (isEligible.test(node) && machineIds.add(node.getMachineId())) {
        zoneMachines.add(node.getZone());
        spreadCount += zoneMachines.count(node.getZone()) <= MAX_METADATA_VOTER_COUNT / 2 ? 1 : 0;
      }
    }
    int machineCount =
        zoneMachines.elementSet().size() < REPLICA_COUNT ? machineIds.size() : spreadCount;
    return machineCount < MAX_METADATA_VOTER_COUNT ? REPLICA_COUNT : MAX_METADATA_VOTER_COUNT;
  }

  private List<Integer> placeGroup(int replicaCount) {
    List<Integer> group = new ArrayList<>();
    List<String> machines = new ArrayList<>();
    List<String> zones = new ArrayList<>();
    Comparator<NodeDescriptor> preference =
        Comparator.<NodeDescriptor>comparingInt(n -> Collections.frequency(zones, n.getZone()))
            .thenComparingInt(n -> replicaCounts[n.getNodeId()])
            .thenComparingDouble(
                n -> (double) zoneReplicas.count(n.getZone()) / zoneNodes.count(n.getZone()))
            .thenComparingInt(n -> machineReplicas.count(n.getMachineId()))
            .thenComparingInt(NodeDescriptor::getNodeId);
    while (group.size() < replicaCount) {
      NodeDescriptor node =
          nodes.stream()
              .filter(candidate -> !machines.contains(candidate.getMachineId()))
              .min(preference)
              .orElseThrow();
      group.add(node.getNodeId());
      machines.add(node.getMachineId());
      zones.add(node.getZone());
      replicaCounts[node.getNodeId()]++;
      zoneReplicas.add(node.getZone());
      machineReplicas.add(node.getMachineId());
    }
    Collections.swap(group, 0, findLeastLeadingIndex(group));
    leaderCounts[group.getFirst()]++;
    return group;
  }

  /** Moves leaders until no group's leader leads two more groups than one of its followers. */
  private void balanceLeaders(List<List<Integer>> groups) {
    boolean moved;
    do {
      moved = false;
      for (List<Integer> group : groups) {
        int index = findLeastLeadingIndex(group);
        if (leaderCounts[group.getFirst()] > leaderCounts[group.get(index)] + 1) {
          leaderCounts[group.getFirst()]--;
          leaderCounts[group.get(index)]++;
          Collections.swap(group, 0, index);
          moved = true;
        }
      }
    } while (moved);
  }

  private int findLeastLeadingIndex(List<Integer> group) {
    return group.indexOf(Collections.min(group, Comparator.comparingInt(id -> leaderCounts[id])));
  }
}
