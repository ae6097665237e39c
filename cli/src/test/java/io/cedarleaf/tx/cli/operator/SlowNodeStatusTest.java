package io.cedarleaf.tx.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.Slowness;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.NodeState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SlowNodeStatusTest {
  private static final int SLOW_NODE_ID = 2;

  private final ClusterStatus status = createStatus();

  @Test
  void namesTheSlowNodeAndItsResource() {
    assertThat(status.getNode(SLOW_NODE_ID).state()).isEqualTo(NodeState.SLOW);
    assertThat(status.problems()).singleElement().asString().contains("Node 2", "Check its disk");
  }

  @Test
  void permitsStoppingOnlyTheSlowNode() {
    assertThat(status.findUnsafeStopReason(0)).isPresent();
    assertThat(status.findUnsafeStopReason(1)).isPresent();
    assertThat(status.findUnsafeStopReason(SLOW_NODE_ID)).isEmpty();
  }

  private static ClusterStatus createStatus() {
    var placement = GroupPlacement.newBuilder().addAllNodeIds(List.of(0, 1, 2));
    var map = ClusterMap.newBuilder().addShards(placement).setMetadata(placement);
    Map<Integer, NodeStatus> statuses = new HashMap<>();
    for (int nodeId : placement.getNodeIdsList()) {
      map.addNodesBuilder().setNodeId(nodeId);
      var node = NodeStatus.newBuilder().setNodeId(nodeId);
      node.addReplicasBuilder().setServing(nodeId == 0);
      node.addReplicasBuilder().setServing(nodeId == 0).setGroup(1);
      if (nodeId == SLOW_NODE_ID) {
        node.getSlownessBuilder().setResource(Slowness.Resource.DISK);
      }
      statuses.put(nodeId, node.build());
    }
    return ClusterStatus.create(map.build(), statuses);
  }
}
