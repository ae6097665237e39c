package io.cedarleaf.tx.server.monitoring;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.GroupSummary;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.NodeSummary;
import io.cedarleaf.tx.server.diagnosis.NodeReplies;
import io.cedarleaf.tx.server.proto.Diagnosis;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Gives the status page the {@link ClusterStatus} that the status command prints. */
final class PageDiagnosis {
  private static final String UNREACHABLE_DESCRIPTION =
      "is stopped, or cut off from the node that serves this page. Open the page of another node,"
          + " or run 'cedartx status'.";

  private PageDiagnosis() {}

  static ClusterStatus diagnoseCluster(ClusterMap map, List<NodeQuery> queries) {
    Map<Integer, NodeStatus> statuses = new HashMap<>();
    for (NodeQuery query : queries) {
      NodeStatus status = query.status;
      if (status != null) {
        statuses.put(query.node.getNodeId(), status);
      }
    }
    int metadataGroup = ShardMap.of(map).getMetadataGroup();
    // Without the oracle, this node may be the one that is cut off.
    boolean reachesOracle =
        statuses.values().stream()
            .flatMap(status -> status.getReplicasList().stream())
            .anyMatch(replica -> replica.getGroup() == metadataGroup && replica.getServing());
    Map<Integer, String> failures = new HashMap<>();
    Set<Integer> unreachableIds = new HashSet<>();
    Set<Integer> partitionedIds = new HashSet<>();
    for (NodeQuery query : queries) {
      int nodeId = query.node.getNodeId();
      if (statuses.containsKey(nodeId) || query.isDown) {
        continue;
      }
      if (!reachesOracle) {
        unreachableIds.add(nodeId);
        failures.put(nodeId, UNREACHABLE_DESCRIPTION);
      } else if (query.answersClients) {
        partitionedIds.add(nodeId);
      }
    }
    return ClusterStatus.create(
        new NodeReplies(map, statuses, failures, unreachableIds, partitionedIds));
  }

  static Diagnosis convertStatus(ClusterStatus status, ShardMap shardMap) {
    var diagnosis =
        Diagnosis.newBuilder().setServing(status.serving()).addAllProblems(status.problems());
    for (NodeSummary node : status.nodes()) {
      diagnosis
          .addNodesBuilder()
          .setState(node.state().name().toLowerCase(Locale.ROOT))
          .setReplicaCount(node.replicaCount())
          .setLeaderCount(node.leaderCount())
          .setMaxLag(node.maxLag());
    }
    for (int shard = 0; shard < status.shards().size(); shard++) {
      diagnosis.addShards(convertGroup(status.shards().get(shard), shardMap.getGroup(shard)));
    }
    return diagnosis
        .setOracle(convertGroup(status.metadata(), shardMap.getMetadataGroup()))
        .build();
  }

  private static Diagnosis.Group convertGroup(GroupSummary group, int groupNumber) {
    var result =
        Diagnosis.Group.newBuilder()
            .setGroup(groupNumber)
            .setAcceptsRequests(group.acceptsRequests());
    Integer leaderId = group.leaderId();
    if (leaderId != null) {
      result.setLeaderId(leaderId);
    }
    group.nodeIds().forEach(nodeId -> result.putRoles(nodeId, describeRole(group, nodeId)));
    return result.build();
  }

  private static String describeRole(GroupSummary group, Integer nodeId) {
    if (group.downNodeIds().contains(nodeId)) {
      return "no answer";
    } else if (nodeId.equals(group.leaderId())) {
      return "leader";
    } else if (group.recoveringNodeIds().contains(nodeId)) {
      return "recovering";
    } else if (group.damagedNodeIds().contains(nodeId)) {
      return "damaged";
    } else if (group.partitionedNodeIds().contains(nodeId)) {
      return "partitioned";
    }
    return group.healthyNodeIds().contains(nodeId) ? "follower" : "not ready";
  }
}
