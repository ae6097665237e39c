package io.cedarleaf.tx.raft;

import static io.cedarleaf.tx.raft.TestCluster.TRUST_ALL_DISKS;
import static io.cedarleaf.tx.raft.TestCluster.createLossRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.GroupRecovery;
import io.cedarleaf.tx.api.proto.GroupRecovery.Outcome;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories in which a recovery must not claim that its log has every commit. */
final class RecoveryHistoryTest {
  private final TestCluster cluster = TestCluster.startCluster(3);
  private final TestNode nodeA = cluster.getNode(0);
  private final TestNode nodeB = cluster.getNode(1);
  private final TestNode nodeC = cluster.getNode(2);

  /** Nodes A and B learn the term of node C's generation, but receive none of its entries. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "recovery-lost-later-generation",
      rule = "A lost replica may have held the commits of a later generation alone.")
  void resumesNoEarlierGenerationAfterTheLossOfTheSoleVoter(boolean isWiped) {
    cluster.awaitConvergence(cluster.commitValue());
    FakeDisk oldCopy = nodeC.disk.createCopy();
    oldCopy.markedLost = true;
    nodeA.stop();
    nodeB.stop();
    nodeC.runRecovery(createLossRequest(nodeA.id, nodeB.id));
    cluster.commitValue();
    cluster.blockedMessages = RaftMessage::hasAppendRequest;
    nodeA.start();
    nodeB.start();
    cluster.runUntil(() -> nodeA.replica.isSuspended() && nodeB.replica.isSuspended());

    nodeC.restartWith(isWiped ? oldCopy.createLost() : oldCopy);
    cluster.healNetwork();
    cluster.runTicks(1_500);

    assertThat(cluster.getLeader()).isNull();
    assertThat(nodeA.runRecovery(TRUST_ALL_DISKS).getOutcome())
        .isEqualTo(Outcome.NEEDS_ACCEPTED_LOSS);
    assertThat(nodeA.runRecovery(createLossRequest()).getPossibleLoss()).isTrue();
    cluster.awaitConvergence(cluster.commitValue());
  }

  /** Node C holds the retirement of node B's first process, which is cut off meanwhile. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "recovery-retired-process",
      rule = "A recovery does not count a process that the newest log has retired.")
  void countsNoReplacedProcessBesideATrustedDisk(boolean holdsAdmission) {
    cluster.awaitConvergence(cluster.commitValue());
    assertReplacedProcessIsNotCounted(holdsAdmission);
  }

  @Test
  @DetectsMutation(
      name = "recovery-admitted-trust",
      rule = "An admitted process keeps no trust from an earlier command.")
  void countsNoReplacedProcessByARefusedCommand() {
    cluster.awaitConvergence(cluster.commitValue());
    cluster.partitionedNodes = Set.of(nodeB);
    cluster.runTicks(100);
    assertThat(nodeB.runRecovery(TRUST_ALL_DISKS).getOutcome())
        .isEqualTo(Outcome.NEEDS_ACCEPTED_LOSS);
    cluster.healNetwork();
    cluster.awaitConvergence(cluster.commitValue());

    assertReplacedProcessIsNotCounted(/* holdsAdmission= */ false);
  }

  private void assertReplacedProcessIsNotCounted(boolean holdsAdmission) {
    cluster.partitionedNodes = Set.of(nodeB);
    TestNode successor = cluster.startTwin(nodeB, nodeB.disk.createLost());
    cluster.blockedMessages =
        message ->
            !holdsAdmission
                && message.getTargetId() == nodeC.id
                && TestCluster.carriesMembership(
                    message,
                    next -> Memberships.getNonce(next, nodeB.id) == successor.replica.getNonce());
    cluster.runUntil(() -> !successor.replica.isRecovering());
    cluster.runTicks(20);
    nodeC.stop();
    cluster.commitValue();
    nodeA.stop();
    successor.stop();
    nodeC.start();
    cluster.healNetwork();
    cluster.runTicks(200);

    nodeC.trustDisk();
    cluster.runTicks(1_000);

    assertThat(nodeC.recoveryResult.getOutcome()).isEqualTo(Outcome.NEEDS_ACCEPTED_LOSS);
    assertThat(cluster.getLeader()).isNull();
  }

  /** The second plan continues the log of the first, and so adds no loss of its own. */
  @Test
  void reportsTheLossOfAnEarlierPlanOfTheSameCommand() {
    cluster.awaitConvergence(cluster.commitValue());
    nodeC.stop();
    cluster.commitValue();
    nodeA.stop();
    nodeB.restartWith(nodeB.disk.createLost());
    nodeC.start();
    // The first plan's leader commits, but neither reports nor keeps its leadership.
    cluster.blockedMessages =
        message -> message.getControl().hasRecoveryReport() && nodeC.isLeader();
    nodeB.startRecovery(createLossRequest(nodeA.id));
    cluster.runUntil(() -> nodeC.isLeader() && !nodeB.replica.isRecovering());
    nodeC.restartWith(nodeC.disk);
    cluster.healNetwork();
    cluster.runUntil(() -> !nodeB.coordinatesRecovery);

    GroupRecovery result = nodeB.recoveryResult;
    assertThat(result.getOutcome()).isEqualTo(Outcome.RECOVERED);
    assertThat(result.getEarlierLossEpochSeconds()).isPositive();
  }

  /** The command reaches both sides of the partition, and each begins a generation. */
  @Test
  void keepsTheGenerationOfTheUnlistedNode() {
    cluster.awaitConvergence(cluster.commitValue());
    cluster.partitionedNodes = Set.of(nodeC);
    nodeA.restartWith(nodeA.disk);
    nodeB.restartWith(nodeB.disk);
    nodeC.runRecovery(createLossRequest(nodeA.id, nodeB.id));
    long index = cluster.commitValue();
    long expectedTerm = nodeC.replica.getTermAt(index);

    nodeA.runRecovery(createLossRequest(nodeA.id, nodeB.id));
    cluster.healNetwork();

    cluster.awaitConvergence(index);
    assertThat(cluster.getLeader().replica.getTermAt(index)).isEqualTo(expectedTerm);
  }
}
