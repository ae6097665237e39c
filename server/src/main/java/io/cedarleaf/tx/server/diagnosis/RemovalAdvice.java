package io.cedarleaf.tx.server.diagnosis;

import io.cedarleaf.tx.server.diagnosis.ClusterStatus.GroupSummary;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.NodeState;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.NodeSummary;
import io.cedarleaf.tx.server.membership.Placement;
import java.util.List;

/** Advises the decommission of a dead node only with the steps that the cluster requires for it. */
final class RemovalAdvice {
  private RemovalAdvice() {}

  /**
   * Returns a sentence with a leading space. It is empty if a group must be recovered first, since
   * that group's problem names the remedy. The last of groups is the metadata group.
   */
  static String describeRemoval(int nodeId, List<NodeSummary> nodes, List<GroupSummary> groups) {
    List<GroupSummary> ownGroups =
        groups.stream().filter(group -> group.nodeIds().contains(nodeId)).toList();
    if (groups.getLast().leaderId() == null
        || ownGroups.stream().anyMatch(GroupSummary::lacksMajority)) {
      return "";
    }
    long machineCount =
        nodes.stream()
            .filter(node -> !node.state().isSilent())
            .filter(node -> node.state() != NodeState.DECOMMISSIONING)
            .filter(node -> node.state() != NodeState.DECOMMISSIONED)
            .map(NodeSummary::machineId)
            .distinct()
            .count();
    boolean needsNode =
        ownGroups.stream()
            .anyMatch(
                group -> machineCount < Math.min(group.nodeIds().size(), Placement.REPLICA_COUNT));
    return " If it is gone for good, %srun 'cedartx node decommission --node %d'."
        .formatted(needsNode ? "add a node, and then " : "", nodeId);
  }
}
