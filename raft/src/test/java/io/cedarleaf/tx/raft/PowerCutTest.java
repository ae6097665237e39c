package io.cedarleaf.tx.raft;

import static io.cedarleaf.tx.raft.TestCluster.involvesNode;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.testing.DetectsMutation;
import org.junit.jupiter.api.Test;

/** What a group needs once every process has restarted. Node 0 leads at the start of each test. */
final class PowerCutTest {
  private TestCluster cluster = TestCluster.startCluster(3);

  @Test
  void servesBeforeAWipedVoterHasCaughtUp() {
    long index = cluster.commitValue();
    TestNode wipedNode = cluster.getNode(2);
    wipedNode.disk = wipedNode.disk.createLost();
    blockAppendsTo(wipedNode);
    restartNodes();

    assertThat(cluster.commitValue()).isGreaterThan(index);
    assertThat(wipedNode.replica.isLost()).isTrue();
    assertThat(wipedNode.replica.getLastIndex()).isZero();
    cluster.healNetwork();
    cluster.awaitConvergence(index);
  }

  /** Five voters tolerate two old copies, so node 4 may be the only one with the commit. */
  @Test
  @DetectsMutation(
      name = "raft-all-voter-fifth",
      rule = "An all-voter election of five voters needs all five.")
  void waitsForTheFifthOfFiveVoters() {
    cluster = TestCluster.startCluster(5);
    FakeDisk firstCopy = cluster.getNode(0).disk.createCopy();
    FakeDisk secondCopy = cluster.getNode(1).disk.createCopy();
    cluster.blockedMessages = message -> involvesNode(message, 2) || involvesNode(message, 3);
    long index = cluster.commitValue();
    cluster.healNetwork();
    cluster.getNode(0).disk = firstCopy;
    cluster.getNode(1).disk = secondCopy;
    restartNodes();
    cluster.getNode(4).stop();
    cluster.runTicks(500);
    assertThat(cluster.getLeader()).isNull();

    cluster.getNode(4).start();
    cluster.awaitConvergence(index);
  }

  private void blockAppendsTo(TestNode node) {
    cluster.blockedMessages =
        message -> message.hasAppendRequest() && message.getTargetId() == node.id;
  }

  private void restartNodes() {
    cluster.nodes.forEach(node -> node.restartWith(node.disk));
  }
}
