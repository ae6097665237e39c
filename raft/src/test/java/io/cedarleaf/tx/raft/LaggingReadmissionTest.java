package io.cedarleaf.tx.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two demoted replicas of five return, and store one entry in each tick. */
final class LaggingReadmissionTest {
  private static final RaftOptions OPTIONS =
      new RaftOptions(10, 50, 80, 100, 50, 1, 1, 4 << 20, 16 << 20, 2 << 20);

  private final TestCluster cluster = new TestCluster(5, 5, OPTIONS, 1);
  private final List<TestNode> slowNodes = List.of(cluster.getNode(3), cluster.getNode(4));
  private TestNode leader;

  private void runLoadAfterTwoDemotions(int backlogCount, int proposalsPerTick) {
    cluster.runTicks(20);
    cluster.blockedMessages =
        message -> TestCluster.involvesNode(message, 3) || TestCluster.involvesNode(message, 4);
    cluster.runTicks(100);
    leader = cluster.getLeader();
    assertThat(getDemotedIds()).containsExactlyInAnyOrder(3, 4);

    cluster.healNetwork();
    slowNodes.forEach(node -> node.diskStalled = true);
    IntStream.range(0, backlogCount).forEach(_ -> leader.propose());
    for (int tick = 0; tick < 500; tick++) {
      IntStream.range(0, proposalsPerTick).forEach(_ -> leader.propose());
      runTick();
    }
  }

  @Test
  @DetectsMutation(
      name = "raft-demotion-short-lag",
      rule = "A demoted replica that trails by less than an election timeout is readmitted.")
  void readmitsBothReplicasThatKeepUpWithTheLoad() {
    runLoadAfterTwoDemotions(/* backlogCount= */ 20, /* proposalsPerTick= */ 1);
    assertThat(getDemotedIds()).isEmpty();
  }

  @Test
  void readmitsBothReplicasUnderLoad() {
    runLoadAfterTwoDemotions(/* backlogCount= */ 100, /* proposalsPerTick= */ 2);
    KnownBug.expectFailure(
        "H89", "demotedIds", () -> assertThat(getDemotedIds()).as("demotedIds").isEmpty());
  }

  @Test
  void readmitsBothReplicasAfterTheLoadEnds() {
    runLoadAfterTwoDemotions(/* backlogCount= */ 100, /* proposalsPerTick= */ 2);
    IntStream.range(0, 1000).forEach(_ -> runTick());

    for (TestNode node : slowNodes) {
      assertThat(leader.getNamedNonce(node.id)).isEqualTo(node.replica.getNonce());
    }
  }

  private void runTick() {
    cluster.runTicks(1);
    slowNodes.forEach(TestNode::completeWrite);
  }

  private List<Integer> getDemotedIds() {
    return leader.replica.getMembership().getDemotedIdsList();
  }
}
