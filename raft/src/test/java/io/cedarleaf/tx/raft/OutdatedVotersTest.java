package io.cedarleaf.tx.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes A and B return with a membership in which they are the only voters, and C is demoted. */
final class OutdatedVotersTest {
  private final TestCluster cluster = TestCluster.startCluster(3);
  private final TestNode nodeA = cluster.getNode(0);
  private final TestNode nodeB = cluster.getNode(1);
  private final TestNode nodeC = cluster.getNode(2);
  private FakeDisk oldDiskB;

  @BeforeEach
  void demoteNodeC() {
    cluster.refusesConnections = true;
    nodeC.stop();
    cluster.runTicks(RaftOptions.DEFAULT.demotionTicks() + 20);
    oldDiskB = nodeB.disk.createCopy();
  }

  @Test
  @DetectsMutation(
      name = "raft-non-voter-wait",
      rule = "An all-voter election waits for the answers of the non-voters.")
  void waitForARunningNonVoterWithANewerLog() {
    FakeDisk oldDiskA = nodeA.disk.createCopy();
    nodeC.start();
    long index = commitOnAllNodes();

    cluster.isolateNode(nodeC.id);
    nodeA.restartWith(oldDiskA);
    nodeB.restartWith(oldDiskB);
    cluster.runTicks(RaftOptions.DEFAULT.maxElectionTicks());
    assertThat(List.of(nodeA, nodeB)).noneMatch(TestNode::isLeader);
    cluster.healNetwork();
    cluster.awaitConvergence(index);
  }

  @Test
  @DetectsMutation(
      name = "raft-non-voter-refusal",
      rule = "A non-voter with a newer log stops an all-voter election.")
  void electNobodyWhileANonVoterRefuses() {
    FakeDisk oldDiskA = nodeA.disk.createCopy();
    nodeC.start();
    assertNodeCBlocksOldDisks(commitOnAllNodes(), oldDiskA);
  }

  @Test
  void electNobodyWhileANonVoterHasALaterGeneration() {
    assertNodeCBlocksOldDisks(commitWithTrustedNodeC(), nodeA.disk);
  }

  private void assertNodeCBlocksOldDisks(long index, FakeDisk oldDiskA) {
    cluster.blockedMessages =
        message -> message.getSourceId() == nodeC.id && message.getControl().hasVoteRequest();
    nodeB.restartWith(oldDiskB);
    nodeA.restartWith(oldDiskA);
    cluster.runTicks(1_000);
    assertThat(cluster.getLeader()).isNull();

    cluster.healNetwork();
    cluster.awaitConvergence(index);
  }

  @Test
  void electALeaderOnceANonVoterHasBeenSilent() {
    cluster.isolateNode(nodeC.id);
    List.of(nodeA, nodeB).forEach(node -> node.restartWith(node.disk));
    assertThat(cluster.runUntil(() -> cluster.getLeader() != null))
        .isLessThan(4 * RaftOptions.DEFAULT.maxElectionTicks());
    cluster.commitValue();
  }

  /** The checkpoint of node A covers an entry that node B must have acknowledged. */
  @Test
  @DetectsMutation(
      name = "raft-old-copy-of-two",
      rule = "One of two voters is lost if it lacks a commit that the restarted other one knows.")
  void countADiskBehindTheOthersCheckpointAsLost() {
    cluster.commitValue();
    nodeA.writeCheckpoint(0);
    long index = commitWithTrustedNodeC();
    nodeC.stop();
    nodeB.restartWith(oldDiskB);
    nodeA.start();
    cluster.runTicks(500);
    assertThat(cluster.getLeader()).isNull();
    assertThat(nodeB.replica.isLost()).isTrue();

    nodeC.start();
    cluster.awaitConvergence(index);
  }

  /** Node C has missed several terms, so the abandoned log could pass for the newer one. */
  @Test
  void keepTheCommitsThatFollowAnAcceptedDataLoss() {
    for (TestNode successor : List.of(nodeB, nodeA, nodeB, nodeA)) {
      cluster.getLeader().runTurn(raft -> raft.transferLeadership(successor.id));
      cluster.runTicks(20);
    }
    nodeA.stop();
    nodeB.restartWith(nodeB.disk.createLost());
    nodeC.start();
    cluster.runTicks(200);
    nodeC.trustDisk();
    nodeB.startRecovery(TestCluster.createLossRequest(nodeA.id));
    long index = cluster.commitValue();
    cluster.runTicks(20);

    nodeA.start();
    cluster.awaitConvergence(index);
  }

  private long commitOnAllNodes() {
    cluster.awaitConvergence(0);
    long index = cluster.commitValue();
    cluster.awaitConvergence(index);
    return index;
  }

  private long commitWithTrustedNodeC() {
    nodeA.stop();
    nodeC.start();
    cluster.runTicks(300);
    nodeC.trustDisk();
    long index = cluster.commitValue();
    cluster.runTicks(20);
    return index;
  }
}
