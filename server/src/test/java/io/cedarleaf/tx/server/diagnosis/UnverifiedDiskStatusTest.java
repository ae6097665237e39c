package io.cedarleaf.tx.server.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.NodeStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** W600: unverified voters also wait while the nodes of all voters and demoted replicas run. */
class UnverifiedDiskStatusTest {
  private static final int NO_LEADER = -1;

  @Test
  void advisesTrustBeforeRestoreBesideALostReplica() {
    assertThat(findStallProblem(createPlacement(), /* isLastReplicaLost= */ true))
        .containsSubsequence(
            "nodes [2] have lost data",
            "disks of nodes [0, 1] are intact",
            "cedartx cluster trust-disks",
            "If that does not help, restore a backup");
  }

  @Test
  void namesTargetOfAMoveThatIsDown() {
    GroupPlacement.Builder placement = createPlacement();
    placement.getMoveBuilder().addAllTargetNodeIds(List.of(0, 1, 3)).addAddedNodeIds(3);

    assertThat(findStallProblem(placement, /* isLastReplicaLost= */ false))
        .containsSubsequence("Restart nodes [3]", "cedartx cluster trust-disks");
  }

  @Test
  void advisesNoTrustIfEveryMemberTakesPart() {
    assertThat(findStallProblem(createPlacement(), /* isLastReplicaLost= */ false))
        .contains("An election is in progress")
        .doesNotContain("trust");
  }

  @Test
  void advisesTrustForRelocatedDisks() {
    var map = ClusterMap.newBuilder().addShards(createPlacement()).setMetadata(createPlacement());
    Map<Integer, NodeStatus> statuses = new HashMap<>();
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      map.addNodesBuilder().setNodeId(nodeId);
      NodeStatus.Builder status = createStatus(nodeId, /* isLost= */ false).toBuilder();
      status.getReplicasBuilder(0).setRelocated(nodeId < 2);
      statuses.put(nodeId, status.build());
    }
    assertThat(String.join("\n", ClusterStatus.create(map.build(), statuses).problems()))
        .containsSubsequence("Nodes [0, 1] have started on another machine", "trust-disks");
  }

  private static GroupPlacement.Builder createPlacement() {
    return GroupPlacement.newBuilder().addAllNodeIds(List.of(0, 1, 2));
  }

  /** Nodes 0 to 2 have restarted, and node 3 is down. */
  private static String findStallProblem(
      GroupPlacement.Builder placement, boolean isLastReplicaLost) {
    var map = ClusterMap.newBuilder().addShards(placement).setMetadata(placement);
    for (int nodeId = 0; nodeId < 4; nodeId++) {
      map.addNodesBuilder().setNodeId(nodeId);
    }
    Map<Integer, NodeStatus> statuses =
        Map.of(
            0, createStatus(0, /* isLost= */ false),
            1, createStatus(1, /* isLost= */ false),
            2, createStatus(2, isLastReplicaLost));
    return ClusterStatus.create(map.build(), statuses).problems().stream()
        .filter(problem -> problem.startsWith("Not serving"))
        .findFirst()
        .orElseThrow();
  }

  private static NodeStatus createStatus(int nodeId, boolean isLost) {
    var status = NodeStatus.newBuilder().setNodeId(nodeId);
    for (int group = 0; group < 2; group++) {
      status
          .addReplicasBuilder()
          .setGroup(group)
          .setLeaderId(NO_LEADER)
          .setRecovering(true)
          .setLost(isLost);
    }
    return status.build();
  }
}
