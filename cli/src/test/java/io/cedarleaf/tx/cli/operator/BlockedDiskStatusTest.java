package io.cedarleaf.tx.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BlockedDiskStatusTest {
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2);
  private static final int LEADER_ID = 0;

  @Test
  @DetectsMutation(
      name = "operator-blocked-disk-serving",
      rule = "A group that needs a blocked disk does not count as serving.")
  void reportsAnOutageIfTheLeaderOrAMajorityIsBlocked() {
    for (Set<Integer> blockedIds : List.of(Set.of(LEADER_ID), Set.of(1, 2), Set.of(0, 1, 2))) {
      ClusterStatus status = createStatus(blockedIds, Set.of());

      assertThat(status.serving()).as("blockedIds=%s", blockedIds).isFalse();
      assertThat(status.problems()).hasSize(2);
      assertThat(status.problems().getLast())
          .contains("Not serving: shards [0] and the timestamp oracle", "blocked disk");
    }
  }

  @Test
  void reportsAnOutageIfOneFollowerIsBlockedAndTheOtherIsRecovering() {
    assertThat(createStatus(Set.of(2), Set.of(1)).serving()).isFalse();
  }

  @Test
  @DetectsMutation(
      name = "operator-blocked-disk-stop",
      rule = "A replica with a blocked disk does not count as healthy.")
  void permitsStoppingOnlyTheBlockedFollower() {
    ClusterStatus status = createStatus(Set.of(2), Set.of());

    assertThat(status.findUnsafeStopReason(0)).isPresent();
    assertThat(status.findUnsafeStopReason(1)).isPresent();
    assertThat(status.findUnsafeStopReason(2)).isEmpty();
    assertThat(status.serving()).isTrue();
    assertThat(status.problems()).singleElement().asString().contains("Blocked disk", "nodes [2]");
  }

  @Test
  @DetectsMutation(
      name = "operator-blocked-load-status",
      rule = "A follower whose loads alone are blocked counts toward a majority.")
  void reportsAnOutageForBlockedLoadsOnlyOnTheLeader() {
    ClusterStatus status = createStatus(Set.of(2), Set.of(1), /* onlyLoadsBlocked= */ true);

    assertThat(status.serving()).isTrue();
    assertThat(status.problems()).anyMatch(problem -> problem.startsWith("Blocked disk"));
    assertThat(createStatus(Set.of(LEADER_ID), Set.of(), /* onlyLoadsBlocked= */ true).serving())
        .isFalse();
  }

  private static ClusterStatus createStatus(Set<Integer> blockedIds, Set<Integer> recoveringIds) {
    return createStatus(blockedIds, recoveringIds, /* onlyLoadsBlocked= */ false);
  }

  private static ClusterStatus createStatus(
      Set<Integer> blockedIds, Set<Integer> recoveringIds, boolean onlyLoadsBlocked) {
    var placement = GroupPlacement.newBuilder().addAllNodeIds(NODE_IDS);
    var map = ClusterMap.newBuilder().addShards(placement).setMetadata(placement);
    Map<Integer, NodeStatus> statuses = new HashMap<>();
    for (int nodeId : NODE_IDS) {
      map.addNodesBuilder().setNodeId(nodeId);
      var node = NodeStatus.newBuilder().setNodeId(nodeId);
      for (int group = 0; group < 2; group++) {
        node.addReplicasBuilder()
            .setGroup(group)
            .addAllVoterIds(NODE_IDS)
            .setServing(nodeId == LEADER_ID)
            .setRecovering(recoveringIds.contains(nodeId))
            .setOnlyLoadsBlocked(onlyLoadsBlocked && blockedIds.contains(nodeId))
            .setDiskBlocked(blockedIds.contains(nodeId));
      }
      statuses.put(nodeId, node.build());
    }
    return ClusterStatus.create(map.build(), statuses);
  }
}
