package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.server.proto.SnapshotMessage;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Disk loss beyond the tolerated bound, in groups that have moved. */
class LostGroupTest {
  private static final MoveSettings SETTINGS =
      MoveSettings.newBuilder()
          .setRebuildDelayMillis(1_000)
          .setMaxMoveCount(4)
          .setBytesPerSecond(1 << 20)
          .build();

  private final SimulatedCluster cluster =
      new SimulatedCluster(ClusterConfig.create(3, 1).withMoves(1, SETTINGS), 1);

  @Test
  @DetectsMutation(
      name = "repair-trust-keeps-position",
      rule = "Only the acceptance of data loss drops the map's committed position.")
  void trustedDisksFromBeforeAMoveServeOnlyIfDataLossIsAccepted() {
    cluster.waitUntilReady();
    List<SimulatedNode> nodes = List.of(cluster.getNode(1), cluster.getNode(2));
    List<NodeDisk> oldDisks = nodes.stream().map(SimulatedNode::copyDisk).toList();
    replaceNodeZero();

    cluster.getMembers().forEach(SimulatedNode::kill);
    nodes.forEach(
        node -> node.replaceDisk(oldDisks.get(nodes.indexOf(node)).withMap(cluster.getMap())));
    nodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(2));
    nodes.forEach(SimulatedNode::trustDisk);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.findLeader(0)).isEmpty();

    nodes.forEach(node -> node.acceptDataLoss(/* lostNodeIds...= */ 3));
    cluster.waitForLeader(0);
  }

  @Test
  @DetectsMutation(
      name = "recovery-moves-after-loss",
      rule = "After an accepted loss, a shard moves although most of its nodes are dead.")
  void replacesTheLostNodesOfASoleVoter() {
    var twoSpares = new SimulatedCluster(ClusterConfig.create(3, 1).withMoves(2, SETTINGS), 1);
    var operator = new SimulatedOperator(twoSpares);
    twoSpares.waitUntilReady();
    List.of(1, 2).forEach(id -> twoSpares.getNode(id).destroy());
    twoSpares.runFor(Duration.ofSeconds(2));
    twoSpares.getNode(0).acceptDataLoss(1, 2);
    twoSpares.runFor(Duration.ofSeconds(5));

    operator.joinSpareNodes();
    twoSpares.runFor(Duration.ofSeconds(10));

    assertThat(twoSpares.getMap().getShards(0).getNodeIdsList()).containsExactlyInAnyOrder(0, 3, 4);
    List.of(1, 2).forEach(operator::decommissionNode);
    operator.waitUntilSettled();
    assertThat(twoSpares.getMap().getNodes(1).getState()).isEqualTo(MemberState.DECOMMISSIONED);
  }

  /** Node 1 hears from a leader, but receives none of the entries that it lacks. */
  @Test
  void keepsTheCommittedPositionOfAReplicaThatHasALeader() {
    cluster.waitUntilReady();
    SimulatedNode node = cluster.getNode(1);
    NodeDisk oldDisk = node.copyDisk();
    replaceNodeZero();
    cluster.disableLeaderBalancing();
    cluster.moveLeader(0, 2);
    node.kill();
    node.replaceDisk(oldDisk.withMap(cluster.getMap()));
    SimulatedNetwork network = cluster.getNetwork();
    network.dropMessages(Envelope.matching(SnapshotMessage.class, _ -> true));
    network.dropMessages(
        Envelope.matching(
            RaftMessage.class,
            message ->
                message.getTargetId() == 1
                    && message.hasAppendRequest()
                    && message.getAppendRequest().entries().count() > 0));
    node.start();
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(node.getReplicaStatuses().getFirst().getLeaderId()).isEqualTo(2);

    node.acceptDataLoss();
    cluster.runFor(Duration.ofMillis(100));
    List.of(2, 3).forEach(id -> cluster.getNode(id).setPaused(true));
    MessageRule voteRequests =
        network.dropMessages(
            Envelope.matching(
                RaftMessage.class,
                message -> message.getGroup() == 0 && message.getControl().hasVoteRequest()));
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(voteRequests.getMatchCount()).isZero();
  }

  @Test
  void servesWithoutItsDataOnlyAfterTheDisksAreTrusted() {
    cluster.waitUntilReady();
    replaceNodeZero();

    for (SimulatedNode node : cluster.getMembers()) {
      node.kill();
      node.replaceDisk(NodeDisk.createEmpty(1).withMap(cluster.getMap()));
    }
    cluster.getMembers().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.findLeader(0)).isEmpty();

    cluster.getMembers().forEach(SimulatedNode::acceptDataLoss);
    cluster.waitUntilReady();
    cluster.getMembers().forEach(SimulatedNode::cutPower);
    cluster.getMembers().forEach(SimulatedNode::start);
    cluster.waitUntilReady();
    assertThat(cluster.findLeader(0)).isPresent();
  }

  /** The restarted voters cannot know whether the group has moved on to other nodes. */
  @Test
  void listensForUnknownReplicasAfterAPowerCut() {
    cluster.waitUntilReady();
    cluster.getMembers().forEach(SimulatedNode::cutPower);
    cluster.getMembers().forEach(SimulatedNode::start);
    assertThat(cluster.runUntil(() -> cluster.findLeader(0).isPresent(), Duration.ofMillis(700)))
        .isFalse();
    cluster.waitUntilReady();
  }

  private void replaceNodeZero() {
    var operator = new SimulatedOperator(cluster);
    cluster.getNode(0).destroy();
    operator.joinSpareNodes();
    operator.waitUntilSettled();
  }
}
