package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.MoveSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Disk loss beyond the tolerated bound, in groups that have moved. */
class LostGroupTest {
  @Test
  void servesWithoutItsDataOnlyAfterTheDisksAreTrusted() {
    MoveSettings settings =
        MoveSettings.newBuilder()
            .setRebuildDelayMillis(1_000)
            .setMaxMoveCount(4)
            .setBytesPerSecond(1 << 20)
            .build();
    var cluster = new SimulatedCluster(ClusterConfig.create(3, 1).withMoves(1, settings), 1);
    var operator = new SimulatedOperator(cluster);
    cluster.waitUntilReady();
    cluster.getNode(0).destroy();
    operator.joinSpareNodes();
    operator.waitUntilSettled();

    for (SimulatedNode node : cluster.getMembers()) {
      node.kill();
      node.replaceDisk(NodeDisk.createEmpty(1).withMap(cluster.getMap()));
    }
    cluster.getMembers().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.findLeader(0)).isEmpty();

    cluster.getMembers().forEach(node -> node.trustDisk(/* acceptDataLoss= */ true));
    cluster.waitUntilReady();
    cluster.getMembers().forEach(SimulatedNode::cutPower);
    cluster.getMembers().forEach(SimulatedNode::start);
    cluster.waitUntilReady();
    assertThat(cluster.findLeader(0)).isPresent();
  }
}
