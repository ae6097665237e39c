package io.cedarleaf.tx.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Map;
import org.junit.jupiter.api.Test;

class InconsistentStatusTest {
  @Test
  void printsNoControlCharacterOfNodeDescriptor() {
    var placement = GroupPlacement.newBuilder().addNodeIds(0);
    var node = NodeDescriptor.newBuilder().setZone("zone\033[2J").setClientAddress("host\033:1");
    var map = ClusterMap.newBuilder().addNodes(node).addShards(placement).setMetadata(placement);
    var text = new StringWriter();

    new StatusCommand()
        .printStatus(ClusterStatus.create(map.build(), Map.of()), new PrintWriter(text));

    assertThat(text.toString()).contains("zone\\u001b[2J").doesNotContain("\033");
  }

  @Test
  void namesDamagedReplicasThatMayHoldLostValue() {
    var placement = GroupPlacement.newBuilder().addNodeIds(0).addNodeIds(1);
    var map = ClusterMap.newBuilder().addShards(placement).setMetadata(placement);
    map.addNodesBuilder().setNodeId(0);
    map.addNodesBuilder().setNodeId(1);
    var leader = NodeStatus.newBuilder();
    leader.addReplicasBuilder().addLostKeysBuilder().setPartition("note");
    var follower = NodeStatus.newBuilder().setNodeId(1);
    follower.addReplicasBuilder().setDamage("a blob has a wrong checksum");
    var statuses = Map.of(0, leader.build(), 1, follower.build());

    assertThat(ClusterStatus.create(map.build(), statuses).problems())
        .anySatisfy(
            problem ->
                assertThat(problem)
                    .contains("Not serving: shards [0].", "nodes [1]", "may hold a lost value"));
  }

  @Test
  void namesRemediesForDamagedReplicaThatDelaysAnElection() {
    var placement = GroupPlacement.newBuilder().addNodeIds(0).addNodeIds(1);
    var map = ClusterMap.newBuilder().addShards(placement).setMetadata(placement);
    map.addNodesBuilder().setNodeId(0);
    map.addNodesBuilder().setNodeId(1);
    var trusted = NodeStatus.newBuilder();
    trusted.addReplicasBuilder().setRecovering(true);
    var damaged = NodeStatus.newBuilder().setNodeId(1);
    damaged.addReplicasBuilder().setDamage("a table file has a wrong checksum");
    var statuses = Map.of(0, trusted.build(), 1, damaged.build());

    assertThat(ClusterStatus.create(map.build(), statuses).problems())
        .anySatisfy(
            problem ->
                assertThat(problem)
                    .contains(
                        "nodes [1] have lost data or are damaged",
                        "restore a backup",
                        "cedartx cluster recover --accept-data-loss"));
  }

  @Test
  void namesShardWhoseReplicasHaveNoMajority() {
    var placement = GroupPlacement.newBuilder().addNodeIds(0);
    var map = ClusterMap.newBuilder().addNodes(NodeDescriptor.getDefaultInstance());
    map.addShards(placement).setMetadata(placement);
    var status = NodeStatus.newBuilder();
    status.addReplicasBuilder().setServing(true).setInconsistent(true);
    status.addReplicasBuilder().setServing(true).setGroup(1);

    assertThat(ClusterStatus.create(map.build(), Map.of(0, status.build())).problems())
        .anyMatch(problem -> problem.startsWith("Inconsistent: shards [0]."));
  }
}
