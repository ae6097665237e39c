package io.cedarleaf.tx.server.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.NodeStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeadNodeAdviceTest {
  private static final int NO_LEADER = -1;

  private final Map<Integer, NodeStatus> statuses = new HashMap<>();

  /** A decommission needs a majority of the metadata group. */
  @Test
  void advisesARecoveryAndNoDecommissionIfTwoOfThreeNodesAreDown() {
    addReplicaNode(0, NO_LEADER);

    assertThat(getProblems(3))
        .doesNotContain("node decommission")
        .contains("Restart nodes [1, 2]. If they are gone for good, restore a backup, or run")
        .contains("--lost-nodes");
  }

  @Test
  void advisesANewNodeBeforeTheDecommissionOfOneOfThree() {
    addReplicaNode(0, 0);
    addReplicaNode(1, 0);

    assertThat(getProblems(3))
        .contains("add a node, and then run 'cedartx node decommission --node 2'");
  }

  @Test
  void advisesOnlyTheDecommissionBesideASpareNode() {
    addReplicaNode(0, 0);
    addReplicaNode(1, 0);
    addNodeWithoutReplicas(3);

    assertThat(getProblems(4)).contains("gone for good, run 'cedartx node decommission --node 2'");
  }

  @Test
  void advisesNoRestartOfNodesThatAreStarting() {
    addReplicaNode(0, NO_LEADER);
    addNodeWithoutReplicas(1);
    addNodeWithoutReplicas(2);

    assertThat(getProblems(3))
        .contains("Nodes [1, 2] are starting.")
        .doesNotContain("Restart", "firewall", "accept-data-loss");
  }

  @Test
  void advisesNoRecoveryWhileAStartingNodeCompletesTheMajority() {
    addReplicaNode(0, NO_LEADER);
    addNodeWithoutReplicas(1);

    assertThat(getProblems(3))
        .contains("Nodes [1] are starting.")
        .doesNotContain("Restart nodes [1", "accept-data-loss");
  }

  private void addReplicaNode(int nodeId, int leaderId) {
    var status = NodeStatus.newBuilder().setNodeId(nodeId);
    for (int group = 0; group < 2; group++) {
      status
          .addReplicasBuilder()
          .setGroup(group)
          .setLeaderId(leaderId)
          .setServing(leaderId == nodeId);
    }
    statuses.put(nodeId, status.build());
  }

  private void addNodeWithoutReplicas(int nodeId) {
    statuses.put(nodeId, NodeStatus.newBuilder().setNodeId(nodeId).build());
  }

  private String getProblems(int nodeCount) {
    var placement = GroupPlacement.newBuilder().addAllNodeIds(List.of(0, 1, 2));
    var map = ClusterMap.newBuilder().addShards(placement).setMetadata(placement);
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      map.addNodesBuilder().setNodeId(nodeId).setMachineId("machine-" + nodeId);
    }
    return String.join("\n", ClusterStatus.create(map.build(), statuses).problems());
  }
}
