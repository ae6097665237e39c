package io.cedarleaf.tx.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.VerifyException;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** More lost disks than a group tolerates, while node C lacks the commit of nodes A and B. */
final class RolledBackDiskTest {
  private TestCluster cluster = TestCluster.startCluster(3);
  private final TestNode nodeA = cluster.getNode(0);
  private final TestNode nodeB = cluster.getNode(1);
  private final TestNode nodeC = cluster.getNode(2);

  RolledBackDiskTest() {
    cluster.refusesConnections = true;
  }

  /** Node C has seen both nodes restart after their disks were copied. */
  @Test
  @DetectsMutation(
      name = "raft-old-copy-before-admission",
      rule = "A voter whose log lacks the retirement before a known admission is lost.")
  void countsCopiesFromBeforeAKnownAdmissionAsLost() {
    FakeDisk copyA = copyDiskAndRestart(nodeA);
    FakeDisk copyB = copyDiskAndRestart(nodeB);
    commitWithoutNodeC();
    nodeA.restartWith(copyA);
    nodeB.restartWith(copyB);
    nodeC.start();

    assertNoCommitIsLost();
    assertThat(nodeC.replica.getLostVoterIds()).containsExactly(nodeA.id, nodeB.id);
  }

  /** A damaged replica also votes for an older log, which says nothing about its own disk. */
  @Test
  void countsNoDiskAsOldBesideAnOutdatedCandidate() {
    cluster = TestCluster.startCluster(5);
    TestNode node = cluster.getNode(1);
    cluster.isolateNode(4);
    node.restartWith(node.disk);
    cluster.runUntil(() -> !node.replica.isRecovering());
    cluster.healNetwork();
    cluster.partitionedNodes = Set.of(node, cluster.getNode(4));
    node.damageStore();
    node.restartWith(node.disk);
    cluster.runTicks(200);
    assertThat(node.replica.isLost()).isFalse();
  }

  /** The clone has taken over the address of node B, whose first process can still send. */
  @Test
  @DetectsMutation(
      name = "raft-twin-wait",
      rule = "An all-voter election with a lost voter waits for a displaced process to campaign.")
  void electsNoOldCloneWhileTheFirstProcessCampaigns() {
    FakeDisk clone = nodeB.disk.createCopy();
    long index = commitWithoutNodeC();
    nodeA.stop();
    cluster.runTicks(200);
    cluster.unreachableNodes = Set.of(nodeB);
    cluster.startTwin(nodeB, clone);
    nodeA.restartWith(nodeA.disk.createLost());
    nodeC.start();
    assertNoCommitIsLost();

    cluster.findNodes(nodeB.id).getLast().stop();
    cluster.unreachableNodes = Set.of();
    assertThat(cluster.commitValue()).isGreaterThan(index);
  }

  @Test
  @DetectsMutation(
      name = "raft-old-copy",
      rule = "A replica whose data directory is an old copy is lost.")
  void countsReportedOldCopiesAsLost() {
    FakeDisk copyA = nodeA.disk.createCopy();
    FakeDisk copyB = nodeB.disk.createCopy();
    commitWithoutNodeC();
    nodeA.restartWith(copyA);
    nodeB.restartWith(copyB);
    nodeA.replica.reportLostData();
    nodeB.replica.reportLostData();
    nodeC.start();

    assertNoCommitIsLost();
    assertThat(nodeC.replica.getLostVoterIds()).containsExactly(nodeA.id, nodeB.id);
  }

  @Test
  void keepsCommitsDespiteAReportedOldCopyBesideAnEmptyDisk() {
    FakeDisk copyB = nodeB.disk.createRecognizedCopy();
    commitWithoutNodeC();
    nodeA.restartWith(nodeA.disk.createLost());
    nodeB.restartWith(copyB);
    nodeC.start();

    assertNoCommitIsLost();
    assertThat(nodeC.replica.getLostVoterIds()).containsExactly(nodeA.id, nodeB.id);
  }

  /** Node A cannot know whether nodes B and C have recovered without it. */
  @ParameterizedTest
  @CsvSource({"true, 1", "true, 2", "false, 1", "false, 2"})
  void recoversACopyOfOneOfTwoVotersOnceTheDemotedOneReturns(boolean isRecognized, int startCount) {
    FakeDisk copyB =
        isRecognized ? nodeB.disk.createRecognizedCopy() : nodeB.disk.createUnverifiedCopy();
    long index = commitWithoutNodeC();
    cluster.runTicks(RaftOptions.DEFAULT.demotionTicks() + 20);
    for (int i = 0; i < startCount; i++) {
      nodeB.restartWith(copyB);
      cluster.runTicks(500);
      assertThat(cluster.getLeader()).isNull();
      assertThat(nodeB.replica.isLost()).isEqualTo(isRecognized);
    }
    nodeC.start();
    cluster.awaitConvergence(index);
    assertThat(cluster.commitValue()).isGreaterThan(index);
  }

  @Test
  void recoversAnUnverifiedOneOfTwoVotersOnceItIsTrusted() {
    long index = commitWithoutNodeC();
    cluster.runTicks(RaftOptions.DEFAULT.demotionTicks() + 20);
    nodeB.restartWith(nodeB.disk.createUnverifiedCopy());
    cluster.runTicks(500);
    nodeB.trustDisk();
    assertThat(cluster.commitValue()).isGreaterThan(index);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "raft-relocated-cluster",
      rule = "A group whose members have all moved starts unaided.")
  void startsWithAllNodesOnNewMachines(boolean isNodeCDemoted) {
    long index = commitWithoutNodeC();
    cluster.runTicks(isNodeCDemoted ? RaftOptions.DEFAULT.demotionTicks() + 20 : 1);
    cluster.nodes.forEach(node -> node.restartWith(node.disk.createRelocatedCopy()));
    cluster.awaitConvergence(index);
    assertThat(cluster.commitValue()).isGreaterThan(index);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsWithAllDisksUnverified(boolean isNodeCDemoted) {
    long index = commitWithoutNodeC();
    cluster.runTicks(isNodeCDemoted ? RaftOptions.DEFAULT.demotionTicks() + 20 : 1);
    cluster.nodes.forEach(node -> node.restartWith(node.disk.createUnverifiedCopy()));
    cluster.awaitConvergence(index);
    assertThat(cluster.commitValue()).isGreaterThan(index);
  }

  @Test
  @DetectsMutation(
      name = "raft-unverified-beside-lost-non-voter",
      rule = "A lost non-voter does not let an unverified voter count.")
  void electsNoUnverifiedCopyBesideAWipedDemotedReplica() {
    FakeDisk copyB = commitWithoutNodeAAfterATrust();
    nodeC.restartWith(nodeC.disk.createLost());
    nodeB.restartWith(copyB.createUnverifiedCopy());
    nodeA.start();
    assertNoCommitIsLost();
    assertThat(cluster.getLeader()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void electsNoCopyOnANewMachineBesideAnotherOrAnEmptyDisk(boolean isNodeAEmpty) {
    FakeDisk diskA = isNodeAEmpty ? nodeA.disk.createLost() : nodeA.disk.createRelocatedCopy();
    FakeDisk copyB = nodeB.disk.createRelocatedCopy();
    commitWithoutNodeC();
    nodeA.restartWith(diskA);
    nodeB.restartWith(copyB);
    nodeC.start();
    assertNoCommitIsLost();
    assertThat(cluster.getLeader()).isNull();
  }

  @Test
  void recoversTwoMovedDisksOnceTheyAreTrusted() {
    long index = commitWithoutNodeC();
    List.of(nodeA, nodeB).forEach(node -> node.restartWith(node.disk.createRelocatedCopy()));
    nodeC.start();
    cluster.runTicks(500);
    assertThat(nodeC.runRecovery(TestCluster.TRUST_ALL_DISKS).getPossibleLoss()).isFalse();
    cluster.awaitConvergence(index);
  }

  @Test
  void losesCommitsToTwoCopiesIfAllNodesAreOnNewMachines() {
    FakeDisk copyA = nodeA.disk.createRelocatedCopy();
    FakeDisk copyB = nodeB.disk.createRelocatedCopy();
    commitWithoutNodeC();
    nodeA.restartWith(copyA);
    nodeB.restartWith(copyB);
    nodeC.restartWith(nodeC.disk.createRelocatedCopy());
    assertViolationOccurs("lacks committed index");
  }

  /** The outside files of nodes A and B are rolled back with their disks. */
  @Test
  void losesCommitsToTwoCopiesOfRunningNodes() {
    FakeDisk copyA = nodeA.disk.createCopy();
    FakeDisk copyB = nodeB.disk.createCopy();
    commitWithoutNodeC();
    nodeA.restartWith(copyA);
    nodeB.restartWith(copyB);
    nodeC.start();
    assertViolationOccurs("lacks committed index");
  }

  /** The outside files of node B are rolled back with its disk. */
  @Test
  void losesCommitsToACopyBesideAnEmptyDisk() {
    FakeDisk copyB = nodeB.disk.createCopy();
    commitWithoutNodeC();
    nodeA.restartWith(nodeA.disk.createLost());
    nodeB.restartWith(copyB);
    nodeC.start();
    assertViolationOccurs("lacks committed index");
  }

  @Test
  void losesCommitsToACloneOfASilentNodeBesideAnEmptyDisk() {
    FakeDisk clone = nodeB.disk.createCopy();
    commitWithoutNodeC();
    cluster.partitionedNodes = Set.of(nodeB);
    cluster.startTwin(nodeB, clone);
    nodeA.restartWith(nodeA.disk.createLost());
    nodeC.start();
    assertViolationOccurs("lacks committed index");
  }

  /** The outside counter of node B is rolled back with its disk. */
  @Test
  void losesCommitsToACopyAfterATrust() {
    FakeDisk copyB = commitWithoutNodeAAfterATrust();
    nodeC.stop();
    nodeB.restartWith(copyB);
    nodeA.start();
    assertViolationOccurs("different states");
  }

  /** Returns a copy of the disk of node B from before its recovery with the demoted node C. */
  private FakeDisk commitWithoutNodeAAfterATrust() {
    nodeC.stop();
    cluster.runTicks(RaftOptions.DEFAULT.demotionTicks() + 20);
    FakeDisk copyB = nodeB.disk.createCopy();
    nodeA.stop();
    nodeC.start();
    cluster.runTicks(300);
    nodeC.trustDisk();
    cluster.commitValue();
    return copyB;
  }

  @Test
  void losesCommitsToACopyAfterATrustBesideARunningVoter() {
    nodeC.stop();
    cluster.runTicks(RaftOptions.DEFAULT.demotionTicks() + 20);
    FakeDisk copyB = nodeB.disk.createCopy();
    cluster.commitValue();
    cluster.isolateNode(nodeA.id);
    nodeC.start();
    cluster.runTicks(300);
    nodeC.trustDisk();
    cluster.commitValue();
    nodeC.stop();
    nodeB.restartWith(copyB);
    cluster.healNetwork();
    assertViolationOccurs("different states");
  }

  @Test
  void losesCommitsToTwoCopiesAmongFiveVotersAfterAMove() {
    restoreThreeOfFiveVoters();
    cluster.nodes.subList(3, 5).forEach(TestNode::stop);
    assertViolationOccurs("lacks committed index");
  }

  @Test
  void keepsCommitsOfRunningVotersThatTheCopiesDoNotKnow() {
    restoreThreeOfFiveVoters();
    cluster.nodes.subList(0, 3).forEach(node -> node.replica.delayAllVoterElections());
    assertNoCommitIsLost();
    cluster.commitValue();
  }

  /** Starts nodes 0 to 2 with disks from a time when they were the only voters. */
  private void restoreThreeOfFiveVoters() {
    cluster = new TestCluster(5, 3, RaftOptions.DEFAULT, 1);
    cluster.runTicks(20);
    List<TestNode> copiedNodes = cluster.nodes.subList(0, 2);
    List<FakeDisk> copies = copiedNodes.stream().map(node -> node.disk.createCopy()).toList();
    cluster.getNode(2).stop();
    for (int nodeId : List.of(3, 3, 4, 4)) {
      cluster.getLeader().proposeNextRole(nodeId);
      cluster.runTicks(20);
    }
    assertThat(cluster.getLeader().replica.getMembership().getVoterIdsList()).hasSize(5);
    cluster.commitValue();
    copiedNodes.forEach(node -> node.restartWith(copies.get(node.id)));
    cluster.getNode(2).start();
  }

  /** A second cluster with the same seed supplies an image of node B, with the same nonce. */
  @Test
  void losesCommitsToAResumedMemoryImage() {
    TestNode image = TestCluster.startCluster(3).getNode(nodeB.id);
    cluster.isolateNode(nodeC.id);
    cluster.commitValue();
    nodeA.stop();
    nodeB.replica = image.replica;
    nodeB.disk = image.disk;
    nodeB.stateHash = image.stateHash;
    cluster.healNetwork();
    assertViolationOccurs("lacks committed index");
  }

  private FakeDisk copyDiskAndRestart(TestNode node) {
    FakeDisk copy = node.disk.createCopy();
    node.restartWith(node.disk);
    cluster.awaitConvergence(cluster.commitValue());
    return copy;
  }

  private long commitWithoutNodeC() {
    nodeC.stop();
    return cluster.commitValue();
  }

  /**
   * Shows a limit of the fault model in docs/guarantees.md: the processes cannot tell this history
   * from one in which they must serve.
   */
  private void assertViolationOccurs(String expectedMessage) {
    assertThatThrownBy(() -> cluster.runTicks(500))
        .isInstanceOf(VerifyException.class)
        .hasMessageContaining(expectedMessage);
  }

  /**
   * SafetyChecker throws at the election of a leader without a committed entry, or of a second one
   * in a term.
   */
  private void assertNoCommitIsLost() {
    assertThatCode(() -> cluster.runTicks(500)).doesNotThrowAnyException();
  }
}
