package io.cedarleaf.tx.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class VersionMismatchTest {
  private static final int STARTING = -1;

  @Test
  void namesTheNodesOfTheOlderReleaseFirst() {
    assertThat(findProblems(0, 4, 0).getFirst()).contains("Version mismatch", "[0, 2]", "Upgrade");
  }

  @Test
  void givesNoAdviceAboutTheNetwork() {
    assertThat(findProblems(0, 4, 0)).singleElement().asString().doesNotContain("firewall");
  }

  @Test
  void ignoresANodeThatIsStarting() {
    assertThat(findProblems(4, 4, STARTING)).singleElement().asString().contains("is starting");
  }

  private static List<String> findProblems(int... wireVersions) {
    var placement = GroupPlacement.newBuilder().addAllNodeIds(List.of(0, 1, 2));
    var map = ClusterMap.newBuilder().addShards(placement).setMetadata(placement);
    Map<Integer, NodeStatus> statuses = new HashMap<>();
    for (int nodeId : placement.getNodeIdsList()) {
      map.addNodesBuilder().setNodeId(nodeId);
      var node = NodeStatus.newBuilder().setNodeId(nodeId);
      if (wireVersions[nodeId] != STARTING) {
        node.setWireVersion(wireVersions[nodeId]);
        if (wireVersions[nodeId] != wireVersions[0]) {
          node.setMetadataLeaderSilent(true).addCutLinkNodeIds(0);
        }
        node.addReplicasBuilder().setServing(nodeId == 0);
        node.addReplicasBuilder().setServing(nodeId == 0).setGroup(1);
      }
      statuses.put(nodeId, node.build());
    }
    return ClusterStatus.create(map.build(), statuses).problems();
  }
}
