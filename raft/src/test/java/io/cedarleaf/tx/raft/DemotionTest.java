package io.cedarleaf.tx.raft;

import static io.cedarleaf.tx.raft.TestCluster.carriesMembership;
import static io.cedarleaf.tx.raft.TestCluster.involvesNode;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Demotion and readmission of an absent voter. Node 0 leads at the start of each test. */
final class DemotionTest {
  private static final int DEMOTION_TICKS = RaftOptions.DEFAULT.demotionTicks() + 20;

  private final TestCluster cluster = TestCluster.startCluster(3);
  private final TestNode nodeA = cluster.getNode(0);
  private final TestNode nodeB = cluster.getNode(1);
  private final TestNode nodeC = cluster.getNode(2);

  @Test
  @DetectsMutation(
      name = "raft-full-disk-demotion",
      rule = "A voter that stays behind on a full disk is demoted.")
  void demotesAVoterWithAFullDiskOnlyOnceItLacksCommittedEntries() {
    RaftReplica leader = cluster.getNode(0).replica;
    leader.reportDiskExhausted(2, /* isExhausted= */ true);
    cluster.runTicks(RaftOptions.DEFAULT.demotionTicks() + 20);
    assertThat(leader.getMembership().getDemotedIdsList()).isEmpty();

    cluster.blockedMessages =
        message ->
            message.getTargetId() == 2
                && message.hasAppendRequest()
                && message.getAppendRequest().entries().count() > 0;
    cluster.commitValue();
    assertThat(leader.isCaughtUp(2)).isFalse();
    cluster.runTicks(RaftOptions.DEFAULT.demotionTicks() + 20);
    assertThat(leader.getMembership().getDemotedIdsList()).containsExactly(2);

    cluster.healNetwork();
    cluster.runUntil(() -> leader.getMembership().getVoterIdsCount() == 3);
  }

  @Test
  @DetectsMutation(
      name = "raft-blocked-disk-demotion",
      rule = "A voter whose disk stays blocked is demoted.")
  void demotesAVoterWithABlockedDiskUntilItStoresEntries() {
    nodeC.diskStalled = true;
    nodeA.replica.reportDiskBlocked(nodeC.id, /* isBlocked= */ true);
    cluster.runTicks(DEMOTION_TICKS);
    assertThat(nodeA.replica.getMembership().getDemotedIdsList()).containsExactly(nodeC.id);

    nodeC.diskStalled = false;
    nodeA.replica.reportDiskBlocked(nodeC.id, /* isBlocked= */ false);
    cluster.runUntil(() -> nodeA.replica.getMembership().getVoterIdsCount() == 3);
  }

  @Test
  @DetectsMutation(
      name = "raft-blocked-disk-quorum",
      rule = "A voter with a blocked disk is not demoted if the others need another blocked disk.")
  void retiresNoVoterBesideAnotherBlockedDisk() {
    Membership expected = nodeA.replica.getMembership();
    nodeC.diskStalled = true;
    nodeA.replica.reportDiskBlocked(nodeC.id, /* isBlocked= */ true);
    for (TestNode node : List.of(nodeA, nodeB)) {
      nodeA.replica.reportDiskBlocked(node.id, /* isBlocked= */ true);
      cluster.runTicks(DEMOTION_TICKS);
      assertThat(nodeA.replica.getMembership()).isEqualTo(expected);
      nodeA.replica.reportDiskBlocked(node.id, /* isBlocked= */ false);
    }
  }

  @Test
  void demotesADeadVoterBesideDisksWithLongWaits() {
    nodeA.replica.reportDiskBlocked(nodeA.id, /* isBlocked= */ true);
    nodeA.replica.reportDiskBlocked(nodeB.id, /* isBlocked= */ true);
    nodeA.replica.reportDiskBlocked(nodeC.id, /* isBlocked= */ true);
    nodeC.stop();
    cluster.runTicks(DEMOTION_TICKS);
    assertThat(nodeA.replica.getMembership().getDemotedIdsList()).containsExactly(nodeC.id);
  }

  @Test
  @DetectsMutation(
      name = "raft-blocked-disk-empty-entry",
      rule = "A demotion begins only after an empty entry has committed.")
  void commitsWithAVoterThatReturnsBesideABlockedDisk() {
    cluster.blockedMessages = message -> involvesNode(message, nodeC.id);
    nodeB.diskStalled = true;
    nodeA.replica.reportDiskBlocked(nodeB.id, /* isBlocked= */ true);
    cluster.runTicks(DEMOTION_TICKS);

    cluster.healNetwork();
    cluster.runTicks(200);

    long lastIndex = nodeA.replica.getLastIndex();
    assertThat(nodeA.replica.getCommitIndex()).as("commitIndex").isEqualTo(lastIndex);
  }

  @Test
  void commitsWithAVoterThatReturnsBesideAnUnreportedBlockedDisk() {
    cluster.blockedMessages = message -> involvesNode(message, nodeC.id);
    cluster.runTicks(DEMOTION_TICKS - 100);
    nodeB.diskStalled = true;
    cluster.runTicks(100);
    nodeA.replica.reportDiskBlocked(nodeB.id, /* isBlocked= */ true);

    cluster.healNetwork();
    cluster.runTicks(200);

    long lastIndex = nodeA.replica.getLastIndex();
    assertThat(nodeA.replica.getCommitIndex()).as("commitIndex").isEqualTo(lastIndex);
  }

  @Test
  void commitsWithAVoterThatReturnsBesideADiskThatBlocksDuringItsDemotion() {
    Membership membership = nodeA.replica.getMembership();
    cluster.blockedMessages =
        message -> involvesNode(message, nodeC.id) || carriesMembership(message, _ -> true);
    cluster.runTicks(DEMOTION_TICKS - 100);
    cluster.runUntil(() -> !nodeA.replica.getMembership().equals(membership));
    nodeB.diskStalled = true;
    nodeA.replica.reportDiskBlocked(nodeB.id, /* isBlocked= */ true);

    cluster.healNetwork();
    long index = nodeA.propose();
    cluster.runTicks(DEMOTION_TICKS);

    KnownBug.expectFailure(
        "H79",
        "commitIndex",
        () ->
            assertThat(nodeA.replica.getCommitIndex())
                .as("commitIndex")
                .isGreaterThanOrEqualTo(index));
  }

  @Test
  void delaysEachDemotionUntilABlockedDiskResumes() {
    Membership expected = nodeA.replica.getMembership();
    nodeB.diskStalled = true;
    nodeA.replica.reportDiskBlocked(nodeA.id, /* isBlocked= */ true);
    for (int absenceIndex = 0; absenceIndex < 2; absenceIndex++) {
      cluster.healNetwork();
      cluster.runTicks(200);
      assertThat(nodeA.replica.getCommitIndex()).isEqualTo(nodeA.replica.getLastIndex());

      long previousIndex = nodeA.replica.getLastIndex();
      cluster.blockedMessages = message -> involvesNode(message, nodeC.id);
      cluster.runTicks(2 * DEMOTION_TICKS);
      assertThat(nodeA.replica.getMembership()).isEqualTo(expected);
      assertThat(nodeA.replica.getLastIndex()).isEqualTo(previousIndex + 1);
    }

    nodeB.diskStalled = false;
    cluster.runTicks(20);
    assertThat(nodeA.replica.getMembership().getDemotedIdsList()).containsExactly(nodeC.id);
  }

  /**
   * A silent demoted replica may have a newer log, which costs 160 ticks and at most one election
   * timeout.
   */
  @ParameterizedTest(name = "refusesConnections={0}")
  @CsvSource({"true, 0", "false, 240"})
  void recoversFromRestartsAndAnOldDiskWhileAVoterIsDown(
      boolean refusesConnections, int recoveryTicks) {
    cluster.refusesConnections = refusesConnections;
    FakeDisk oldDisk = nodeB.disk.createCopy();
    nodeC.stop();
    cluster.runTicks(DEMOTION_TICKS);
    assertThat(nodeA.replica.getMembership().getDemotedIdsList()).containsExactly(nodeC.id);

    List<Runnable> faults =
        List.of(
            () -> nodeB.restartWith(nodeB.disk),
            () -> nodeA.restartWith(nodeA.disk),
            () -> List.of(nodeA, nodeB).forEach(node -> node.restartWith(node.disk)),
            () -> nodeB.restartWith(oldDisk));
    for (Runnable fault : faults) {
      long index = cluster.commitValue();
      fault.run();
      cluster.runTicks(recoveryTicks);
      assertThat(List.of(nodeA, nodeB))
          .allMatch(node -> !node.replica.isRecovering() && node.replica.getAppliedIndex() > index);
    }

    nodeC.start();
    cluster.awaitConvergence(cluster.commitValue());
    assertThat(nodeA.replica.getMembership().getVoterIdsList()).hasSize(3);
  }

  /** The wiped voter and the demoted one could have committed alone after an operator's trust. */
  @Test
  void recoversFromAWipedDiskOnceTheDemotedVoterHasReturned() {
    nodeC.stop();
    cluster.runTicks(DEMOTION_TICKS);
    long index = cluster.commitValue();
    nodeA.restartWith(nodeA.disk.createLost());
    cluster.runTicks(300);
    assertThat(cluster.getLeader()).isNull();

    nodeC.start();
    cluster.awaitConvergence(index);
  }

  @Test
  void demotesFiveVotersDownToTwoAndNoFurther() {
    TestCluster fiveNodes = TestCluster.startCluster(5);
    for (int nodeId = 4; nodeId > 0; nodeId--) {
      fiveNodes.getNode(nodeId).stop();
      fiveNodes.runTicks(DEMOTION_TICKS);
    }
    assertThat(fiveNodes.getNode(0).replica.getMembership().getVoterIdsList())
        .containsExactly(0, 1);

    fiveNodes.nodes.subList(1, 5).forEach(TestNode::start);
    fiveNodes.awaitConvergence(fiveNodes.commitValue());
  }

  @Test
  @DetectsMutation(
      name = "raft-demotion-probe",
      rule = "A voter is not demoted while another voter reaches it.")
  void keepsAVoterThatAnotherVoterReaches() {
    cutLinkBetweenAAndC();
    cluster.runTicks(DEMOTION_TICKS);
    nodeA.runTurn(raft -> raft.reportSkippedTicks(DEMOTION_TICKS));
    cluster.runTicks(100);
    long index = cluster.commitValue();
    assertThat(nodeA.isLeader()).isTrue();

    nodeA.stop();
    assertThat(cluster.commitValue()).isGreaterThan(index);
  }

  @Test
  @DetectsMutation(
      name = "raft-demotion-probe-time",
      rule = "The answer to a probe counts for the time at which the probe was sent.")
  void demotesAVoterThatDiesBehindACutLinkDespiteLateProbes() {
    cutLinkBetweenAAndC();
    cluster.runTicks(100);
    List<RaftMessage> probes =
        cluster.deliveredMessages.stream()
            .filter(message -> message.getControl().hasPresenceProbe())
            .toList();
    assertThat(probes).isNotEmpty();
    nodeC.stop();
    cluster.runTicks(DEMOTION_TICKS / 2);
    probes.forEach(cluster::deliverMessage);
    cluster.runTicks(DEMOTION_TICKS / 2);
    assertThat(nodeA.replica.getMembership().getDemotedIdsList()).containsExactly(nodeC.id);
  }

  /** The new process counts for nothing, and the leader cannot admit it. */
  @Test
  @DetectsMutation(
      name = "raft-demotion-probe-process",
      rule = "Only the named process of a voter answers a probe.")
  void demotesAVoterThatRestartsBehindACutLink() {
    cutLinkBetweenAAndC();
    nodeC.restartWith(nodeC.disk);
    cluster.runTicks(DEMOTION_TICKS);
    assertThat(nodeA.replica.getMembership().getDemotedIdsList()).containsExactly(nodeC.id);
  }

  @Test
  void countsSkippedTicksOnlyForUnresponsiveVoters() {
    nodeC.stop();
    nodeA.runTurn(raft -> raft.reportSkippedTicks(DEMOTION_TICKS));
    cluster.runTicks(100);
    assertThat(nodeA.replica.getMembership().getDemotedIdsList()).isEmpty();

    nodeA.runTurn(raft -> raft.reportSkippedTicks(DEMOTION_TICKS));
    cluster.runTicks(100);
    assertThat(nodeA.replica.getMembership().getDemotedIdsList()).containsExactly(nodeC.id);
  }

  @Test
  void keepsTheDemotionDeadlineAcrossATransfer() {
    nodeC.stop();
    cluster.runTicks(DEMOTION_TICKS / 2);
    nodeA.runTurn(raft -> raft.transferLeadership(nodeB.id));
    cluster.runTicks(DEMOTION_TICKS / 2);
    assertThat(nodeB.isLeader()).isTrue();
    assertThat(nodeB.replica.getMembership().getDemotedIdsList()).containsExactly(nodeC.id);
  }

  /** Node A alone holds the first entry of the demotion, and only node C keeps a later commit. */
  @Test
  @DetectsMutation(
      name = "raft-all-voter-vacant-slot",
      rule = "An all-voter election needs the vacant slots too.")
  @DetectsMutation(
      name = "raft-demotion-retires-first",
      rule = "A demotion vacates the slot before it removes it.")
  void asksAVacantSlotInAnAllVoterElection() {
    FakeDisk oldDisk = nodeB.disk.createCopy();
    cluster.blockedMessages =
        message -> involvesNode(message, nodeC.id) || carriesMembership(message, _ -> true);
    long lastIndex = nodeA.replica.getLastIndex();
    cluster.runTicks(DEMOTION_TICKS - 100);
    cluster.runUntil(() -> nodeA.replica.getLastIndex() > lastIndex);
    cluster.isolateNode(nodeA.id);
    cluster.runTicks(200);
    long index = cluster.commitValue();

    cluster.isolateNode(nodeC.id);
    nodeB.restartWith(oldDisk);
    cluster.runTicks(300);
    assertThat(cluster.getLeader()).isNull();
    cluster.healNetwork();
    cluster.awaitConvergence(index);
  }

  /** Otherwise node B would still count two voters, and could elect with an old disk of node A. */
  @Test
  @DetectsMutation(
      name = "raft-return-vacant-slot",
      rule = "A voter joins an even number of voters through a vacant slot.")
  void countsAReturningVoterOnlyAfterBothOthersHoldItsSlot() {
    demoteNodeC();
    cluster.isolateNode(nodeB.id);
    cluster.runUntil(() -> nodeA.replica.getMembership().getVoterIdsCount() == 3);
    long index = nodeA.propose();
    cluster.runTicks(20);
    assertThat(nodeC.disk.getLastIndex()).isEqualTo(index);
    assertThat(nodeA.replica.getCommitIndex()).isLessThan(index);
  }

  @Test
  @DetectsMutation(
      name = "raft-removal-retires-first",
      rule = "A requested removal from an odd number of voters vacates the slot first.")
  void retiresAThirdVoterBeforeARequestedRemoval() {
    cluster.isolateNode(nodeA.id);
    Membership reduced = Membership.newBuilder().addAllVoterIds(List.of(0, 1)).build();
    nodeA.runTurn(raft -> raft.proposeMembership(reduced));
    cluster.runTicks(20);
    assertThat(nodeA.replica.getMembership().getVoterIdsList()).hasSize(3);

    cluster.healNetwork();
    cluster.runUntil(() -> nodeB.replica.getMembership().getVoterIdsCount() == 2);
  }

  @Test
  @DetectsMutation(
      name = "raft-retire-committable",
      rule = "A process is retired only while the other voters can commit that.")
  void retiresNoProcessThatTheOthersCouldNotCommitWithout() {
    nodeC.stop();
    cluster.runTicks(100);
    TestNode twin = cluster.startTwin(nodeB, nodeB.disk.createEmpty());
    cluster.partitionedNodes = Set.of(nodeB);
    cluster.drainIo();
    twin.stop();
    cluster.healNetwork();
    cluster.commitValue();
  }

  @Test
  void continuesWithATrustedDemotedVoterAfterASecondLoss() {
    demoteNodeC();
    long index = cluster.commitValue();
    nodeA.stop();
    cluster.healNetwork();
    cluster.runTicks(300);
    assertThat(cluster.getLeader()).isNull();
    assertThat(nodeC.replica.isRecovering()).isTrue();

    nodeC.trustDisk();
    assertThat(cluster.commitValue()).isGreaterThan(index);
    cluster.runUntil(() -> !nodeC.replica.isRecovering());
  }

  @Test
  @DetectsMutation(
      name = "raft-demotion-late-response",
      rule = "A late response does not delay a demotion.")
  void keepsTheDemotionDeadlineDespiteALateDuplicate() {
    cluster.runTicks(20);
    RaftMessage duplicate =
        cluster.deliveredMessages.stream()
            .filter(message -> message.hasAppendResponse() && message.getSourceId() == nodeC.id)
            .toList()
            .getLast();
    cluster.runTicks(20);
    nodeC.stop();
    cluster.runTicks(DEMOTION_TICKS / 2);
    cluster.deliverMessage(duplicate);
    cluster.runTicks(DEMOTION_TICKS / 2);
    assertThat(nodeA.replica.getMembership().getDemotedIdsList()).containsExactly(nodeC.id);
  }

  /** One entry is in flight at a time, and node 2 acknowledges one for each two proposals. */
  @Test
  @DetectsMutation(
      name = "raft-demotion-lagging-return",
      rule = "A demoted voter returns to an even number of voters without catching up.")
  @DetectsMutation(
      name = "raft-demotion-progress",
      rule = "A voter that advances toward its admission is not demoted.")
  void readmitsAVoterThatIsSlowerThanTheLoad() {
    var options = new RaftOptions(10, 50, 80, 100, 50, 1, 1, 4 << 20, 16 << 20, 2 << 20);
    var slowCluster = new TestCluster(3, 3, options, 1);
    slowCluster.runTicks(20);
    slowCluster.isolateNode(2);
    slowCluster.runTicks(100);
    TestNode leader = slowCluster.getLeader();
    assertThat(leader.replica.getMembership().getDemotedIdsList()).containsExactly(2);

    slowCluster.healNetwork();
    TestNode slowNode = slowCluster.getNode(2);
    slowNode.diskStalled = true;
    IntStream.range(0, 100).forEach(_ -> leader.propose());
    for (int tick = 0; tick < 500; tick++) {
      leader.propose();
      leader.propose();
      slowCluster.runTicks(1);
      slowNode.completeWrite();
    }
    assertThat(leader.getNamedNonce(2)).isEqualTo(slowNode.replica.getNonce());
  }

  /** Neither voter can campaign, so no request prompts node C to do so. */
  @Test
  void electsADemotedReplicaIfBothVotersNeedASnapshot() {
    demoteNodeC();
    cluster.healNetwork();
    // Node C catches up, but is not readmitted.
    cluster.blockedMessages =
        message ->
            message.hasAppendResponse()
                && message.getSourceId() == nodeC.id
                && message.getAppendResponse().hintIndex() == RaftMessage.NO_INDEX;
    long index = cluster.commitValue();
    cluster.runTicks(50);
    cluster.nodes.forEach(node -> node.writeCheckpoint(0));
    assertThat(nodeC.replica.getMembership().getDemotedIdsList()).containsExactly(nodeC.id);

    cluster.healNetwork();
    for (TestNode node : List.of(nodeA, nodeB)) {
      node.disk.eraseStore();
      node.restartWith(node.disk);
    }
    cluster.runTicks(500);
    cluster.awaitConvergence(index);
  }

  private void cutLinkBetweenAAndC() {
    cluster.blockedMessages =
        message -> involvesNode(message, nodeA.id) && involvesNode(message, nodeC.id);
  }

  private void demoteNodeC() {
    cluster.isolateNode(nodeC.id);
    cluster.runTicks(DEMOTION_TICKS);
    assertThat(nodeB.replica.getMembership().getVoterIdsList()).containsExactly(0, 1);
  }
}
