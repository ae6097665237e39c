package io.cedarleaf.tx.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.DiskSpace;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import io.cedarleaf.tx.server.proto.Diagnosis;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The status page is green only if its diagnosis is serving, and has no problem. */
class PageDiagnosisTest {
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2);
  private static final int LEADER_ID = 0;

  @Test
  void reportsNoProblemOfAHealthyCluster() {
    Diagnosis diagnosis = diagnoseCluster(Set.of(), _ -> {});

    assertThat(diagnosis.getServing()).isTrue();
    assertThat(diagnosis.getProblemsList()).isEmpty();
  }

  @Test
  void reportsANearlyFullDisk() {
    Diagnosis diagnosis =
        diagnoseCluster(Set.of(2), node -> node.setDiskSpace(DiskSpace.DISK_SPACE_LOW));

    assertThat(diagnosis.getServing()).isTrue();
    assertThat(diagnosis.getProblemsList()).singleElement().asString().contains("nearly full");
  }

  @Test
  void reportsADamagedReplica() {
    Diagnosis diagnosis =
        diagnoseCluster(Set.of(2), node -> node.getReplicasBuilder(0).setDamage("wrong checksum"));

    assertThat(diagnosis.getServing()).isTrue();
    assertThat(diagnosis.getProblemsList()).isNotEmpty();
    assertThat(diagnosis.getShards(0).getRolesMap()).containsEntry(2, "damaged");
  }

  @Test
  void reportsAnOutageIfMostDisksAreBlocked() {
    Diagnosis diagnosis =
        diagnoseCluster(Set.of(1, 2), node -> node.getReplicasBuilder(0).setDiskBlocked(true));

    assertThat(diagnosis.getServing()).isFalse();
    assertThat(diagnosis.getShards(0).getAcceptsRequests()).isFalse();
    assertThat(diagnosis.getProblemsList()).anyMatch(problem -> problem.startsWith("Blocked disk"));
  }

  private static Diagnosis diagnoseCluster(
      Set<Integer> faultyIds, Consumer<NodeStatus.Builder> addFault) {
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
            .setServing(nodeId == LEADER_ID);
      }
      if (faultyIds.contains(nodeId)) {
        addFault.accept(node);
      }
      statuses.put(nodeId, node.build());
    }
    return PageDiagnosis.convertStatus(
        ClusterStatus.create(map.build(), statuses), ShardMap.of(map.build()));
  }
}
