package io.cedarleaf.tx.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.testing.DetectsMutation;
import org.junit.jupiter.api.Test;

/** Failover and its absence, in simulated ticks. Node 0 leads at the start. */
final class ElectionTest {
  private final TestCluster cluster = TestCluster.startCluster(3);
  private final TestNode nodeA = cluster.getNode(0);
  private final TestNode nodeC = cluster.getNode(2);

  @Test
  void electsThePreferredLeaderWithoutAnyTimeout() {
    var newCluster = new TestCluster(3, 3, RaftOptions.DEFAULT, 2);
    newCluster.drainIo();
    assertThat(newCluster.getLeader().id).isZero();
  }

  @Test
  void failsOverWithinOneSecond() {
    for (long seed = 0; seed < 1_000; seed++) {
      var seeded = new TestCluster(3, 3, RaftOptions.DEFAULT, seed);
      seeded.commitValue();
      seeded.getLeader().stop();
      long stopTick = seeded.tickNumber;
      seeded.commitValue();
      assertThat(seeded.tickNumber - stopTick).as("ticks with seed=%s", seed).isLessThan(100);
    }
  }

  @Test
  void keepsTheLeaderWhenOneFollowerCannotHearIt() {
    long term = nodeA.replica.getTerm();
    cluster.blockedMessages =
        message -> message.getSourceId() == nodeA.id && message.getTargetId() == nodeC.id;
    cluster.runTicks(500);
    cluster.healNetwork();
    cluster.runTicks(100);
    assertThat(nodeC.replica.getLeaderId()).isEqualTo(nodeA.id);
    assertThat(nodeC.replica.getTerm()).isEqualTo(term);
  }

  @Test
  void keepsTheLeaderWhenOneFollowerWronglyFindsItDown() {
    long term = nodeA.replica.getTerm();
    for (int tick = 0; tick < 200; tick++) {
      nodeC.replica.reportNodeDown(nodeA.id, 1);
      cluster.runTicks(1);
    }
    assertThat(nodeA.replica.isLeader()).isTrue();
    assertThat(nodeA.replica.getTerm()).isEqualTo(term);
  }

  @Test
  void stepsDownWithoutAMajority() {
    cluster.isolateNode(nodeA.id);
    long round = nodeA.requestConfirmation();
    cluster.runTicks(40);
    assertThat(nodeA.replica.getConfirmedRound()).isLessThan(round);
    cluster.runTicks(10);
    assertThat(nodeA.isLeader()).isFalse();
  }

  @Test
  void transfersLeadershipWithoutAnyTimeout() {
    nodeA.propose();
    nodeA.runTurn(raft -> assertThat(raft.transferLeadership(nodeC.id)).isTrue());
    assertThat(nodeA.replica.canPropose()).isFalse();
    cluster.drainIo();
    assertThat(cluster.getLeader()).isSameAs(nodeC);
  }

  @Test
  @DetectsMutation(
      name = "raft-transfer-vote-timeout",
      rule = "The vote of a transfer waits for the late grant of the previous leader.")
  void winsATransferWithTheLateGrantOfThePreviousLeader() {
    long term = nodeA.replica.getTerm();
    cluster.getNode(1).stop();
    nodeA.diskStalled = true;
    nodeA.runTurn(raft -> assertThat(raft.transferLeadership(nodeC.id)).isTrue());
    cluster.runTicks(RaftOptions.DEFAULT.minElectionTicks() - 1);
    assertThat(cluster.getLeader()).isNull();

    nodeA.diskStalled = false;
    cluster.drainIo();

    assertThat(cluster.getLeader()).isSameAs(nodeC);
    assertThat(nodeC.replica.getTerm()).isEqualTo(term + 1);
  }

  @Test
  @DetectsMutation(
      name = "raft-failing-store-ignores-transfer",
      rule = "A replica with a failing store ignores a leadership transfer.")
  void ignoresATransferToAReplicaWithAFailingStore() {
    nodeA.runTurn(
        raft -> {
          assertThat(raft.transferLeadership(nodeC.id)).isTrue();
          raft.reportStoreFailing("checksum mismatch");
        });
    cluster.drainIo();
    assertThat(nodeC.isLeader()).isTrue();
    long term = nodeC.replica.getTerm();

    nodeC.runTurn(raft -> assertThat(raft.transferLeadership(nodeA.id)).isTrue());
    cluster.drainIo();
    assertThat(nodeA.replica.getLeaderId()).isEqualTo(nodeC.id);
    assertThat(nodeA.replica.getTerm()).isEqualTo(term);
  }

  @Test
  void handsOverWhenOnlyItsOwnDiskStalls() {
    nodeA.diskStalled = true;
    nodeA.propose();
    cluster.runTicks(RaftOptions.DEFAULT.diskStallTicks() + 1);
    assertThat(cluster.getLeader()).isNotNull().isNotSameAs(nodeA);
  }

  @Test
  void keepsTheLeaderWhenAllDisksStall() {
    cluster.nodes.forEach(node -> node.diskStalled = true);
    nodeA.propose();
    cluster.runTicks(500);
    assertThat(nodeA.isLeader()).isTrue();
  }
}
