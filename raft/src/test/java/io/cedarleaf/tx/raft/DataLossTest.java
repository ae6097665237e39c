package io.cedarleaf.tx.raft;

import static io.cedarleaf.tx.raft.TestCluster.createLossRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.GroupRecovery.Outcome;
import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.sbe.HeaderEncoder;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that are known to lack entries, by a lost mark or by a reported committed entry. */
final class DataLossTest {
  @ParameterizedTest(name = "{1} of {0}")
  @CsvSource({"1, 1", "2, 2", "3, 2", "3, 3", "4, 2", "5, 3"})
  @DetectsMutation(
      name = "raft-lost-quorum",
      rule = "An all-voter election fails if the lost voters could have been a commit quorum.")
  void electsNoLeaderIfTheLostVotersCouldHaveBeenAQuorum(int voterCount, int lostCount) {
    TestCluster cluster = TestCluster.startCluster(voterCount);
    cluster.blockedMessages = message -> message.getTargetId() > voterCount / 2;
    cluster.commitValue();
    List<Integer> lostIds = restartAsLost(cluster, lostCount);
    cluster.healNetwork();
    cluster.runTicks(500);

    assertThat(cluster.getLeader()).isNull();
    for (TestNode node : cluster.nodes) {
      assertThat(node.replica.isBlockedByDataLoss()).isTrue();
      assertThat(node.replica.getLostVoterIds()).isEqualTo(lostIds);
    }
  }

  @ParameterizedTest(name = "{1} of {0}")
  @CsvSource({"2, 1", "3, 1", "5, 2"})
  void readmitsFewerLostVotersAfterAPowerCut(int voterCount, int lostCount) {
    TestCluster cluster = TestCluster.startCluster(voterCount);
    long index = cluster.commitValue();
    cluster.nodes.forEach(node -> node.restartWith(node.disk));
    restartAsLost(cluster, lostCount);

    cluster.awaitConvergence(index);
    assertThat(cluster.nodes).noneMatch(node -> node.replica.isLost());
  }

  /** Replicas that are wiped between moves restart with different voters. */
  @Test
  @DetectsMutation(
      name = "raft-lost-start-notice",
      rule = "A lost replica answers the start notice of a node that is not among its voters.")
  void reportsDataLossOfReplicasWithDifferentVoters() {
    var cluster = new TestCluster(3, 2, RaftOptions.DEFAULT, 1);
    cluster.commitValue();
    cluster.nodes.forEach(TestNode::stop);
    restartAsLost(cluster, 1);
    var disk = new FakeDisk(Membership.newBuilder().addAllVoterIds(List.of(0, 1, 2)).build());
    disk.markedLost = true;
    // A vote request would get an answer that reports the loss too.
    cluster.blockedMessages = message -> message.getControl().hasVoteRequest();

    cluster.getNode(2).restartWith(disk);
    cluster.runTicks(500);

    assertThat(cluster.getNode(2).replica.getLostVoterIds()).containsExactly(0, 2);
    assertThat(cluster.getNode(2).replica.isBlockedByDataLoss()).isTrue();
  }

  @Test
  @DetectsMutation(
      name = "raft-lost-trust",
      rule = "A lost replica is trusted only if data loss is accepted.")
  void trustsALostDiskOnlyIfDataLossIsAccepted() {
    TestCluster cluster = TestCluster.startCluster(1);
    TestNode node = cluster.getNode(0);
    node.disk.markedLost = true;
    node.restartWith(node.disk);
    assertThat(node.runRecovery(TestCluster.TRUST_ALL_DISKS).getOutcome())
        .isEqualTo(Outcome.NEEDS_ACCEPTED_LOSS);
    cluster.runTicks(200);
    assertThat(node.isLeader()).isFalse();

    assertThat(node.runRecovery(createLossRequest()).getPossibleLoss()).isTrue();
    cluster.commitValue();
    assertThat(node.replica.isLost()).isFalse();
  }

  /**
   * Node 0 alone holds a commit. Node 1 is trusted for the sake of another group, just as the
   * lagging node 2 returns and before this group has elected a leader.
   */
  @ParameterizedTest
  @CsvSource({"0, true", "100, true", "0, false", "100, false"})
  void keepsTheCommitsOfARunningVoterDespiteAnAcceptedDataLoss(
      int silentTicks, boolean awaitsStepDown) {
    for (int seed = 0; seed < 30; seed++) {
      var cluster = new TestCluster(3, 3, RaftOptions.DEFAULT, seed);
      long index = commitWithoutLastNode(cluster);
      long expectedTerm = cluster.getNode(0).replica.getTermAt(index);
      TestNode lostNode = cluster.getNode(1);
      if (awaitsStepDown) {
        lostNode.stop();
        cluster.runUntil(() -> cluster.getLeader() == null);
      }
      lostNode.restartWith(lostNode.disk.createLost());
      cluster.runTicks(200 + seed);

      cluster.isolateNode(0);
      lostNode.startRecovery(createLossRequest());
      cluster.runTicks(silentTicks);
      cluster.healNetwork();

      cluster.awaitConvergence(index);
      assertThat(cluster.getLeader().replica.getTermAt(index)).isEqualTo(expectedTerm);
    }
  }

  /** The operator trusts both lost voters of a blocked group at the same time. */
  @Test
  void keepsTheCommitsOfTheIntactVoterIfBothLostVotersAreTrusted() {
    for (int seed = 0; seed < 30; seed++) {
      var cluster = new TestCluster(3, 3, RaftOptions.DEFAULT, seed);
      long index = cluster.commitValue();
      cluster.awaitConvergence(index);
      long expectedTerm = cluster.getNode(2).replica.getTermAt(index);
      List<Integer> lostIds = restartAsLost(cluster, 2);
      cluster.runTicks(200 + seed);

      lostIds.forEach(id -> cluster.getNode(id).startRecovery(createLossRequest()));

      cluster.awaitConvergence(index);
      assertThat(cluster.getLeader().replica.getTermAt(index)).isEqualTo(expectedTerm);
    }
  }

  /** In a later generation, the sender's admission index belongs to a log that node 0 lacks. */
  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  @DetectsMutation(
      name = "raft-abandoned-log-supersedes",
      rule = "An abandoned log supersedes no process of the new log.")
  void supersedesNoProcessByAnAbandonedLog(boolean isLaterGeneration, int expectedNoticeCount) {
    TestCluster cluster = TestCluster.startCluster(3);
    cluster.runTicks(50);
    cluster.blockedMessages = message -> message.getSourceId() == 1;
    cluster.commitValue();
    var buffer = new UnsafeBuffer(new byte[cluster.heldMessages.getLast().getBuffer().capacity()]);
    buffer.putBytes(0, cluster.heldMessages.getLast().getBuffer(), 0, buffer.capacity());
    cluster.healNetwork();
    cluster.getNode(1).restartWith(cluster.getNode(1).disk);
    cluster.runUntil(() -> !cluster.getNode(1).replica.isRecovering());
    TestNode holder = cluster.getNode(0);
    long oldTerm = holder.replica.getTerm();
    long term = isLaterGeneration ? Generations.chooseLosslessTerm(oldTerm) : oldTerm + 1;
    new HeaderEncoder().wrap(buffer, 0).term(term);

    holder.runTurn(raft -> raft.receive(new RaftMessage().wrapBuffer(buffer)));

    assertThat(cluster.sentMessages)
        .filteredOn(message -> message.getControl().hasSupersededNotice())
        .hasSize(expectedNoticeCount);
    assertThat(holder.replica.getTerm()).isEqualTo(isLaterGeneration ? term : oldTerm);
  }

  @Test
  void refusesToTrustAnErasedStore() {
    TestCluster cluster = TestCluster.startCluster(1);
    TestNode node = cluster.getNode(0);
    node.writeCheckpoint(0);
    node.disk.eraseStore();
    node.restartWith(node.disk);
    assertThat(node.runRecovery(TestCluster.TRUST_ALL_DISKS).getOutcome())
        .isEqualTo(Outcome.NO_SOURCE);
    assertThat(node.replica.isRecovering()).isTrue();
  }

  /** Both keep their logs, so the intact node 0 is known to have every commit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trustsTheLogOfAnErasedOrDamagedStore(boolean isDamaged) {
    TestCluster cluster = TestCluster.startCluster(3);
    long index = cluster.commitValue();
    cluster.runTicks(20);
    cluster.nodes.forEach(each -> each.writeCheckpoint(0));
    cluster.getNode(2).stop();
    TestNode node = cluster.getNode(1);
    node.damageStore();
    node.stop();
    cluster.runTicks(200);
    node.disk.markedDamaged = isDamaged;
    node.start();

    node.trustDisk();

    assertThat(cluster.commitValue()).isGreaterThan(index);
  }

  @Test
  void repairsADamagedLeaderWithTheNewestLogAfterAPowerCut() {
    TestCluster cluster = TestCluster.startCluster(3);
    long index = cluster.commitValue();
    TestNode node = cluster.getNode(0);
    cluster.runTicks(20);
    cluster.nodes.forEach(each -> each.writeCheckpoint(0));
    cluster.isolateNode(node.id);
    node.propose();
    cluster.drainIo();
    node.damageStore();
    assertThat(node.isLeader()).isFalse();

    cluster.healNetwork();
    cluster.nodes.forEach(each -> each.restartWith(each.disk));
    cluster.awaitConvergence(index);
  }

  @Test
  @DetectsMutation(
      name = "raft-damaged-vote",
      rule = "A damaged replica that votes for an older log counts as lost.")
  void electsNoOlderLogWithTheVoteOfADamagedReplica() {
    TestCluster cluster = TestCluster.startCluster(3);
    cluster.isolateNode(2);
    cluster.commitValue();
    cluster.getNode(1).damageStore();
    cluster.getNode(0).restartWith(cluster.getNode(0).disk.createLost());
    cluster.healNetwork();
    cluster.runTicks(300);
    assertThat(cluster.getLeader()).isNull();
  }

  /** The disk predates the group's growth, and the later entries of that term are lost. */
  @Test
  @DetectsMutation(
      name = "raft-committed-position-recheck",
      rule =
          "A candidate does not lead without an entry that was reported committed during its election.")
  void formerSoleVoterWithoutCommittedEntryDoesNotLead() {
    TestCluster cluster = TestCluster.startCluster(1);
    TestNode node = cluster.getNode(0);
    FakeDisk oldDisk = node.disk.createCopy();
    long index = cluster.commitValue();
    node.committedPosition =
        LogPosition.newBuilder().setIndex(index).setTerm(node.replica.getTerm()).build();
    node.restartWith(oldDisk);
    cluster.runTicks(200);
    assertThat(node.isLeader()).isFalse();
  }

  private static long commitWithoutLastNode(TestCluster cluster) {
    cluster.awaitConvergence(cluster.commitValue());
    cluster.isolateNode(cluster.nodes.getLast().id);
    return cluster.commitValue();
  }

  private static List<Integer> restartAsLost(TestCluster cluster, int lostCount) {
    List<TestNode> lostNodes = cluster.nodes.subList(0, lostCount);
    lostNodes.forEach(node -> node.restartWith(node.disk.createLost()));
    return lostNodes.stream().map(node -> node.id).toList();
  }
}
