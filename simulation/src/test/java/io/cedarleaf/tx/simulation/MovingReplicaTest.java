package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks;
import io.cedarleaf.tx.server.membership.CommandOutcome;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import io.cedarleaf.tx.server.proto.SnapshotMessage;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that lose their disk while a move of shard 0 cannot finish. */
class MovingReplicaTest {
  private static final Duration SETTLE_TIME = Duration.ofSeconds(10);
  private static final int NODE_COUNT = 8;
  private static final MoveSettings SETTINGS =
      MoveSettings.newBuilder()
          .setRebuildDelayMillis(600_000)
          .setMaxMoveCount(4)
          .setBytesPerSecond(1 << 20)
          .build();

  private final SimulatedCluster cluster =
      new SimulatedCluster(ClusterConfig.create(NODE_COUNT, 1).withMoves(0, SETTINGS), 1);
  private final SimulatedOperator operator = new SimulatedOperator(cluster);
  private ClusterMap mapBeforeMove;
  private NodeDisk targetDiskBeforeMove;
  private SimulatedNode source;
  private SimulatedNode target;
  private MessageRule blockedTarget;
  private MessageRule earlyAnswers;

  @BeforeEach
  void startMove() {
    operator.waitUntilSettled();
    cluster.waitUntilReady();
    mapBeforeMove = cluster.getMap();
    earlyAnswers =
        cluster
            .getNetwork()
            .copyMessages(
                Envelope.matching(MembershipMessage.class, MembershipMessage::getFromLeader));
    cluster.runFor(Duration.ofSeconds(1));
    earlyAnswers.stop();
    var disks = cluster.getNodes().stream().map(SimulatedNode::copyDisk).toList();
    source = cluster.getNode(getPlacement().getNodeIds(2));
    blockedTarget =
        blockReplication(id -> !mapBeforeMove.getShards(0).getNodeIdsList().contains(id));
    cluster.waitUntil(
        "the decommission is accepted",
        () -> operator.decommissionNode(source.getId()) instanceof CommandOutcome.Applied);
    cluster.waitUntil("shard 0 moves", () -> getPlacement().hasMove());
    target = cluster.getNode(getPlacement().getMove().getAddedNodeIds(0));
    targetDiskBeforeMove = disks.get(target.getId());
    cluster.runFor(SETTLE_TIME);
  }

  @Test
  void moveLeavesItsNodesReady() {
    assertThat(findReplica(target).orElseThrow().getRecovering()).isTrue();
    assertThat(cluster.getMembers()).allMatch(SimulatedNode::isReady);
  }

  @Test
  @DetectsMutation(
      name = "membership-moving-readiness",
      rule = "A node is not ready while a moving replica may have lost data.")
  void wipedSourceIsNotReadyBeforeItsReplicaHasRecovered() {
    source.kill();
    source.wipeDisk();
    MessageRule blockedSource = blockReplication(id -> id == source.getId());
    assertNeverReady(source);

    blockedSource.stop();
    assertThat(cluster.runUntil(source::isReady, SETTLE_TIME)).isTrue();
    assertThat(findReplica(source).orElseThrow().getRecovering()).isFalse();
  }

  /** The node cannot tell its disk from an old copy, nor whether the move has made it a voter. */
  @Test
  void targetFromAnOldCopyIsNotReadyBeforeItsReplicaHasRecovered() {
    target.kill();
    target.replaceDisk(targetDiskBeforeMove);
    assertNeverReady(target);

    blockedTarget.stop();
    assertThat(cluster.runUntil(target::isReady, SETTLE_TIME)).isTrue();
  }

  @Test
  @DetectsMutation(
      name = "automatic-trust-added",
      rule = "A replica that a move has added is unverified until it is admitted.")
  void targetFromAnUnrecognizedOldCopyIsUnverified() {
    target.kill();
    target.replaceDisk(targetDiskBeforeMove);
    target.storeMap(mapBeforeMove);
    assertNeverReady(target);
    assertThat(target.getDisk().marks().listFiles()).contains("0.unverified");

    blockedTarget.stop();
    operator.waitUntilSettled();
    cluster.waitUntilReady();
    assertThat(target.getDisk().marks().listFiles()).doesNotContain("0.unverified");
  }

  /** A copy can hold the mark of a replica without the map that adds it, which is stored later. */
  @ParameterizedTest(name = "hasAddedMark={0}")
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "rollback-added-mark",
      rule = "An old copy holds no replica that a move has just added.")
  void targetFromARecognizedOldCopyIsLost(boolean hasAddedMark) throws IOException {
    target.kill();
    target.replaceDisk(targetDiskBeforeMove);
    target.storeMap(mapBeforeMove);
    if (hasAddedMark) {
      target.getDisk().marks().openFile("0.added");
    }
    ReplicaMarks.markOutdatedReplicas(target.getDisk().marks(), mapBeforeMove, target.getId());
    assertNeverReady(target);
    assertThat(findReplica(target).orElseThrow().getLost()).isTrue();

    blockedTarget.stop();
    operator.waitUntilSettled();
    cluster.waitUntilReady();
  }

  @Test
  @DetectsMutation(
      name = "membership-unconfirmed-map",
      rule = "A wiped node takes no replica for new before its map has been current.")
  void wipedTargetThatCopiesAMapFromBeforeTheMoveIsLost() {
    wipeTargetWithStaleMap();
    assertNeverReady(target);
    assertThat(findReplica(target).orElseThrow().getLost()).isTrue();

    blockedTarget.stop();
    operator.waitUntilSettled();
    cluster.waitUntilReady();
    assertThat(target.getDisk().marks().listFiles()).isEmpty();
  }

  @Test
  void wipedTargetDistrustsItsMapAcrossARestart() {
    wipeTargetWithStaleMap();
    MessageRule blockedMap = blockMapMessages();
    target.start();
    cluster.runFor(SETTLE_TIME);
    target.cutPower();
    blockedMap.stop();
    assertNeverReady(target);
    assertThat(findReplica(target).orElseThrow().getLost()).isTrue();
  }

  /** A leader that resumes from a pause, or a late message, can be older than the move. */
  @Test
  @DetectsMutation(
      name = "membership-confirmed-map",
      rule = "Only a leader that was confirmed after a start makes the map current.")
  void wipedTargetIgnoresALeadersAnswerFromBeforeItsStart() {
    wipeTargetWithStaleMap();
    MessageRule blockedMap = blockMapMessages();
    target.start();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(earlyAnswers.getHeldMessages()).anyMatch(e -> e.targetId() == target.getId());
    earlyAnswers.release();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(target.isReady()).isFalse();

    blockedMap.stop();
    assertNeverReady(target);
    assertThat(findReplica(target).orElseThrow().getLost()).isTrue();
  }

  private void wipeTargetWithStaleMap() {
    target.kill();
    target.wipeDisk();
    target.storeMap(mapBeforeMove);
  }

  private void assertNeverReady(SimulatedNode node) {
    node.start();
    assertThat(cluster.runUntil(node::isReady, SETTLE_TIME)).isFalse();
    assertThat(getPlacement().hasMove()).isTrue();
  }

  /** The map also arrives through the log of the metadata group. */
  private MessageRule blockMapMessages() {
    return cluster.getNetwork().dropMessages(e -> e.targetId() == target.getId());
  }

  /** Loses the entries and snapshots of shard 0 for the nodes that satisfy nodeIds. */
  private MessageRule blockReplication(Predicate<Integer> nodeIds) {
    return cluster
        .getNetwork()
        .dropMessages(
            e ->
                e.record() != null
                    && e.record().target() == 0
                    && nodeIds.test(e.targetId())
                    && (e.message() instanceof SnapshotMessage
                        || (e.message() instanceof RaftMessage message
                            && message.hasAppendRequest()
                            && message.getAppendRequest().entries().count() > 0)));
  }

  private GroupPlacement getPlacement() {
    return cluster.getMap().getShards(0);
  }

  private static Optional<ReplicaStatus> findReplica(SimulatedNode node) {
    return node.getReplicaStatuses().stream().filter(status -> status.getGroup() == 0).findFirst();
  }
}
