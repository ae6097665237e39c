package io.cedarleaf.tx.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeferredMoveStatusTest {
  @Test
  void reportsShardsThatAwaitDiskSpace() {
    var placement = GroupPlacement.newBuilder().addNodeIds(0);
    var map = ClusterMap.newBuilder().addShards(placement).setMetadata(placement);
    map.addNodesBuilder();
    var node = NodeStatus.newBuilder().setShardsAwaitingSpaceCount(3);

    assertThat(ClusterStatus.create(map.build(), Map.of(0, node.build())).problems())
        .anyMatch(problem -> problem.startsWith("Waiting for disk space: 3 shards"));
  }
}
