package io.cedarleaf.tx.cli.operator;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The state of a cluster, derived from what its nodes report.
 *
 * @param serving every shard and the timestamp oracle has a serving leader
 * @param problems what is wrong and what to do; empty if the cluster is healthy
 */
public record ClusterStatus(
    String clusterId,
    boolean serving,
    List<NodeSummary> nodes,
    List<GroupSummary> shards,
    GroupSummary metadata,
    List<String> problems) {

  /** The state of a node. */
  public enum NodeState {
    UP,
    RECOVERING,
    STARTING,
    DOWN
  }

  /** maxLag is the most entries by which one of the node's replicas trails its leader. */
  public record NodeSummary(
      int nodeId,
      String address,
      String zone,
      String machineId,
      NodeState state,
      int replicaCount,
      int leaderCount,
      long maxLag) {}

  /** One Raft group. The counts are those of its serving leader, and 0 if it has none. */
  public record GroupSummary(
      int group,
      @Nullable Integer leaderId,
      List<Integer> nodeIds,
      List<Integer> downNodeIds,
      List<Integer> recoveringNodeIds,
      long commitIndex,
      long validatedIntentCount,
      long stagedIntentCount,
      long openTransactionCount) {}

  /** statuses holds the nodes that answered, by ID. */
  static ClusterStatus create(ClusterMap map, Map<Integer, NodeStatus> statuses) {
    List<Map<Integer, ReplicaStatus>> replicasByGroup = new ArrayList<>();
    for (int group = 0; group <= map.getShardsCount(); group++) {
      replicasByGroup.add(new TreeMap<>());
    }
    statuses.forEach(
        (nodeId, status) ->
            status
                .getReplicasList()
                .forEach(r -> replicasByGroup.get(r.getGroup()).put(nodeId, r)));
    List<GroupSummary> groups =
        IntStream.range(0, replicasByGroup.size())
            .mapToObj(group -> summarizeGroup(map, group, replicasByGroup.get(group)))
            .toList();
    List<NodeSummary> nodes =
        map.getNodesList().stream()
            .map(node -> summarizeNode(node, statuses.get(node.getNodeId()), groups))
            .toList();
    return new ClusterStatus(
        map.getClusterId(),
        groups.stream().allMatch(group -> group.leaderId() != null),
        nodes,
        groups.subList(0, map.getShardsCount()),
        groups.getLast(),
        findProblems(nodes, groups));
  }

  private static GroupSummary summarizeGroup(
      ClusterMap map, int group, Map<Integer, ReplicaStatus> replicas) {
    List<Integer> nodeIds = Sharding.getReplicaNodes(map, group);
    // A leader that was cut off may not have noticed yet that a later term has begun.
    Optional<Map.Entry<Integer, ReplicaStatus>> leader =
        replicas.entrySet().stream()
            .filter(entry -> entry.getValue().getServing())
            .max(Comparator.comparingLong(entry -> entry.getValue().getTerm()));
    ReplicaStatus status =
        leader.map(Map.Entry::getValue).orElse(ReplicaStatus.getDefaultInstance());
    return new GroupSummary(
        group,
        leader.map(Map.Entry::getKey).orElse(null),
        nodeIds,
        nodeIds.stream().filter(id -> !replicas.containsKey(id)).sorted().toList(),
        replicas.entrySet().stream()
            .filter(entry -> entry.getValue().getRecovering())
            .map(Map.Entry::getKey)
            .toList(),
        status.getCommitIndex(),
        status.getValidatedIntentCount(),
        status.getStagedIntentCount(),
        status.getOpenTransactionCount());
  }

  private static NodeSummary summarizeNode(
      NodeDescriptor node, @Nullable NodeStatus status, List<GroupSummary> groups) {
    List<ReplicaStatus> replicas = status == null ? List.of() : status.getReplicasList();
    int replicaCount =
        (int) groups.stream().filter(group -> group.nodeIds().contains(node.getNodeId())).count();
    NodeState state;
    if (status == null) {
      state = NodeState.DOWN;
    } else if (replicas.size() < replicaCount) {
      state = NodeState.STARTING;
    } else if (replicas.stream().anyMatch(ReplicaStatus::getRecovering)) {
      state = NodeState.RECOVERING;
    } else {
      state = NodeState.UP;
    }
    return new NodeSummary(
        node.getNodeId(),
        node.getClientAddress(),
        node.getZone(),
        node.getMachineId(),
        state,
        replicaCount,
        (int) replicas.stream().filter(ReplicaStatus::getServing).count(),
        replicas.stream()
            .mapToLong(r -> groups.get(r.getGroup()).commitIndex() - r.getAppliedIndex())
            .reduce(0, Math::max));
  }

  private static List<String> findProblems(List<NodeSummary> nodes, List<GroupSummary> groups) {
    List<String> problems = new ArrayList<>();
    for (NodeSummary node : nodes) {
      String subject = "Node %d (%s) ".formatted(node.nodeId(), node.address());
      switch (node.state()) {
        case DOWN -> problems.add(subject + "does not answer. Restart it, or check the network.");
        case STARTING -> problems.add(subject + "is starting. Its log shows the progress.");
        case RECOVERING ->
            problems.add(subject + "is recovering, and does not vote until it has caught up.");
        case UP -> {}
      }
    }
    groups.stream()
        .filter(group -> group.leaderId() == null)
        .collect(
            Collectors.groupingBy(
                group -> explainStall(group, nodes), LinkedHashMap::new, Collectors.toList()))
        .forEach(
            (explanation, stalled) ->
                problems.add(
                    "Not serving: %s. %s"
                        .formatted(nameGroups(stalled, groups.size() - 1), explanation)));
    return problems;
  }

  private static String explainStall(GroupSummary group, List<NodeSummary> nodes) {
    List<Integer> down = group.downNodeIds();
    if (2 * down.size() >= group.nodeIds().size()) {
      return "A majority of the replicas is down. Restart nodes %s.".formatted(down);
    }
    if (down.isEmpty() || group.recoveringNodeIds().isEmpty()) {
      return "An election is in progress. If this lasts, check that the nodes can reach each"
          + " other's peer addresses.";
    }
    String commands =
        group.recoveringNodeIds().stream()
            .map(id -> "'cedartx node trust-disk --endpoints " + nodes.get(id).address() + "'")
            .collect(Collectors.joining(" and "));
    return ("Nodes %s restarted, and cannot verify that their disks are current while nodes %s are"
            + " down. Restart nodes %s. If they are gone for good, run %s.")
        .formatted(group.recoveringNodeIds(), down, down, commands);
  }

  private static String nameGroups(List<GroupSummary> groups, int shardCount) {
    List<Integer> shards =
        groups.stream().map(GroupSummary::group).filter(group -> group < shardCount).toList();
    List<String> names = new ArrayList<>();
    if (!shards.isEmpty()) {
      names.add(shards.size() <= 10 ? "shards " + shards : shards.size() + " shards");
    }
    if (shards.size() < groups.size()) {
      names.add("the timestamp oracle, which every transaction needs");
    }
    return String.join(" and ", names);
  }
}
