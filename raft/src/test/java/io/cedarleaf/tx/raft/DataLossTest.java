package io.cedarleaf.tx.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.sbe.HeaderEncoder;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import java.util.List;
import java.util.Set;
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
    node.runTurn(raft -> assertThat(raft.trustDisk(/* acceptDataLoss= */ false)).isFalse());
    cluster.runTicks(200);
    assertThat(node.isLeader()).isFalse();

    node.runTurn(raft -> assertThat(raft.trustDisk(/* acceptDataLoss= */ true)).isTrue());
    cluster.commitValue();
    assertThat(node.replica.isLost()).isFalse();
  }

  /**
   * Node 0 alone holds a commit. Node 1 is trusted for the sake of another group, just as the
   * lagging node 2 returns and before this group has elected a leader.
   */
  @ParameterizedTest
  @CsvSource({"0, true", "100, true", "0, false", "100, false"})
  @DetectsMutation(
      name = "raft-accepted-loss-wait",
      rule = "A quorum that needs an accepted data loss waits for the other members.")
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
      lostNode.runTurn(raft -> raft.trustDisk(/* acceptDataLoss= */ true));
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

      lostIds.forEach(
          id -> cluster.getNode(id).runTurn(raft -> raft.trustDisk(/* acceptDataLoss= */ true)));

      cluster.awaitConvergence(index);
      assertThat(cluster.getLeader().replica.getTermAt(index)).isEqualTo(expectedTerm);
    }
  }

  /** Node 0 campaigns with the newest log, but at first receives no grant. */
  @Test
  @DetectsMutation(
      name = "raft-accepted-loss-newer-log",
      rule = "A quorum that needs an accepted data loss waits longer while a newer log campaigns.")
  void waitsLongerForANewerLogThatCampaigns() {
    TestCluster cluster = TestCluster.startCluster(3);
    long index = cluster.commitValue();
    trustLostFollowersOfUnreachableLeader(cluster);
    cluster.runTicks(400);
    assertThat(cluster.getLeader()).isNull();

    cluster.unreachableNodes = Set.of();
    cluster.awaitConvergence(index);
    assertThat(cluster.getLeader().id).isZero();
  }

  @Test
  @DetectsMutation(
      name = "raft-accepted-loss-plain-trust",
      rule = "A plain trust does not clear an accepted data loss.")
  void keepsAnAcceptedDataLossAfterAPlainTrust() {
    TestCluster cluster = TestCluster.startCluster(3);
    long oldTerm = cluster.getLeader().replica.getTerm();
    cluster.blockedMessages = message -> message.getTerm() > oldTerm;
    trustLostFollowersOfUnreachableLeader(cluster);
    List<TestNode> followers = cluster.nodes.subList(1, 3);
    followers.forEach(node -> node.runTurn(raft -> raft.trustDisk(/* acceptDataLoss= */ false)));

    cluster.runTicks(400);
    assertThat(followers).allMatch(node -> node.replica.getTerm() == oldTerm);
    cluster.runTicks(300);
    assertThat(followers).anyMatch(node -> node.replica.getTerm() >= oldTerm + 1_000_000);
  }

  /** The vote's messages are blocked, because the checker permits no loss while node 0 runs. */
  @Test
  void startsTheVoteOfATrustedReplicaIfTheNewerLogCannotWin() {
    TestCluster cluster = TestCluster.startCluster(3);
    long oldTerm = cluster.getLeader().replica.getTerm();
    cluster.blockedMessages = message -> message.getTerm() > oldTerm;
    trustLostFollowersOfUnreachableLeader(cluster);
    cluster.runTicks(700);
    assertThat(cluster.heldMessages).anyMatch(message -> message.getControl().hasVoteRequest());
  }

  /** After a restart, node 0 does not know that its entries are committed, and grants pre-votes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheCommitsOfADamagedVoterThatIsTrustedLast(boolean restartsHolder) {
    TestCluster cluster = TestCluster.startCluster(3);
    long index = cluster.commitValue();
    TestNode holder = cluster.getNode(0);
    long expectedTerm = holder.replica.getTermAt(index);
    cluster.drainIo();
    FakeDisk salvagedDisk = holder.disk.createCopy();
    trustLostFollowersOfDamagedLeader(cluster, restartsHolder);
    assertThat(cluster.nodes).allMatch(node -> node.replica.getTerm() == expectedTerm);

    cluster.healNetwork();
    holder.restartWith(salvagedDisk);
    holder.runTurn(raft -> raft.trustDisk(/* acceptDataLoss= */ true));

    cluster.awaitConvergence(index);
    assertThat(cluster.getLeader().replica.getTermAt(index)).isEqualTo(expectedTerm);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void startsTheVoteOnceTheDamagedVoterIsStoppedOrTrusted(
      boolean restartsHolder, boolean stopsHolder) {
    TestCluster cluster = TestCluster.startCluster(3);
    trustLostFollowersOfDamagedLeader(cluster, restartsHolder);
    assertThat(cluster.heldMessages).isEmpty();

    if (stopsHolder) {
      cluster.getNode(0).stop();
      cluster.nodes.subList(1, 3).forEach(DataLossTest::acceptDataLoss);
    } else {
      cluster.getNode(0).restartWith(cluster.getNode(0).disk);
      cluster.getNode(0).runTurn(raft -> raft.trustDisk(/* acceptDataLoss= */ true));
    }
    cluster.runTicks(200);

    assertThat(cluster.heldMessages).anyMatch(message -> message.getControl().hasVoteRequest());
  }

  @Test
  @DetectsMutation(
      name = "raft-accepted-loss-damaged-copy",
      rule = "A damaged replica reports its newer log even if it is lost.")
  void startsNoVoteBesideADamagedVoterThatIsAlsoLost() {
    TestCluster cluster = TestCluster.startCluster(3);
    cluster.commitValue();
    cluster.drainIo();
    TestNode holder = cluster.getNode(0);
    holder.restartWith(holder.disk);
    holder.replica.reportOldCopy();

    trustLostFollowersOfDamagedLeader(cluster, /* restartsHolder= */ false);

    assertNoVoteStarted(cluster);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  @DetectsMutation(
      name = "raft-accepted-loss-damaged-restart",
      rule = "The wait for a damaged replica continues while its node is down.")
  void keepsTheCommitsOfADamagedVoterThatIsUnreachableDuringTheWait(
      boolean restartsHolder, boolean stopsHolder) {
    TestCluster cluster = TestCluster.startCluster(3);
    long index = cluster.commitValue();
    TestNode holder = cluster.getNode(0);
    long expectedTerm = holder.replica.getTermAt(index);
    cluster.drainIo();
    FakeDisk salvagedDisk = holder.disk.createCopy();
    trustLostFollowersOfDamagedLeader(cluster, restartsHolder);

    if (stopsHolder) {
      cluster.refusesConnections = true;
      holder.stop();
    } else {
      cluster.partitionedNodes = Set.of(holder);
    }
    cluster.runTicks(1500);
    assertNoVoteStarted(cluster);

    cluster.healNetwork();
    holder.restartWith(salvagedDisk);
    acceptDataLoss(holder);
    cluster.awaitConvergence(index);
    assertThat(cluster.getLeader().replica.getTermAt(index)).isEqualTo(expectedTerm);
  }

  /** Node 0 is silent, as during its reload. After a move, no untrusted lost replica campaigns. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "raft-accepted-loss-repeated",
      rule = "Only a repeated acceptance ends the wait for a silent damaged replica.")
  void waitsForASilentDamagedVoterUntilTheLossIsAcceptedAgain(boolean hasMoved) {
    TestCluster cluster = TestCluster.startCluster(3);
    cluster.commitValue();
    List<TestNode> followers = cluster.nodes.subList(1, 3);
    if (hasMoved) {
      followers.forEach(node -> node.committedPosition = cluster.getNode(0).disk.getLastPosition());
    }
    wipeFollowersOfDamagedLeader(cluster, /* restartsHolder= */ false);
    cluster.partitionedNodes = Set.of(cluster.getNode(0));

    followers.forEach(node -> node.replica.reportCommittedEntry(0, 0));
    followers.forEach(DataLossTest::acceptDataLoss);
    cluster.runTicks(1500);
    assertNoVoteStarted(cluster);
    assertThat(followers).allMatch(node -> node.replica.isBlockedByDataLoss());

    followers.forEach(DataLossTest::acceptDataLoss);
    cluster.runTicks(200);
    assertVoteStarted(cluster);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "raft-accepted-loss-voter-report",
      rule =
          "After one accepted loss, a voter refuses a candidate whose log is older than a reported damaged log.")
  void keepsTheCommitsOfADamagedVoterIfTheCandidateLacksItsReport(boolean reloadsCandidate) {
    TestCluster cluster = TestCluster.startCluster(3);
    long index = cluster.commitValue();
    TestNode holder = cluster.getNode(0);
    long expectedTerm = holder.replica.getTermAt(index);
    cluster.drainIo();
    FakeDisk salvagedDisk = holder.disk.createCopy();

    trustCandidateWithoutReport(cluster, reloadsCandidate);
    assertNoVoteStarted(cluster);

    cluster.healNetwork();
    holder.restartWith(salvagedDisk);
    acceptDataLoss(holder);
    cluster.awaitConvergence(index);
    assertThat(cluster.getLeader().replica.getTermAt(index)).isEqualTo(expectedTerm);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void grantsThePreVoteOnceEachVoterAcceptsTheLossTwice(boolean reloadsCandidate) {
    TestCluster cluster = TestCluster.startCluster(3);
    trustCandidateWithoutReport(cluster, reloadsCandidate);
    assertNoVoteStarted(cluster);
    assertThat(cluster.getNode(1).replica.isBlockedByDataLoss()).isTrue();

    cluster.nodes.subList(1, 3).forEach(DataLossTest::acceptDataLoss);
    cluster.runTicks(400);

    assertVoteStarted(cluster);
  }

  @Test
  void waitsForNoDamagedVoterThatStoppedBeforeTheLossWasAccepted() {
    TestCluster cluster = TestCluster.startCluster(3);
    wipeFollowersOfDamagedLeader(cluster, /* restartsHolder= */ false);
    cluster.refusesConnections = true;
    cluster.getNode(0).stop();
    cluster.runTicks(200);

    cluster.nodes.subList(1, 3).forEach(DataLossTest::acceptDataLoss);
    cluster.runTicks(200);

    assertVoteStarted(cluster);
  }

  @Test
  void startsTheVoteOnceTheDamagedVoterIsWiped() {
    TestCluster cluster = TestCluster.startCluster(3);
    trustLostFollowersOfDamagedLeader(cluster, /* restartsHolder= */ false);

    restartAsLost(cluster, 1);
    cluster.runTicks(200);

    assertVoteStarted(cluster);
  }

  /** Node 2 has not restarted, so it needs no trust, and is the only possible winner. */
  @Test
  @DetectsMutation(
      name = "raft-accepted-loss-damaged-log",
      rule =
          "A damaged replica with a newer log delays an election that needs an accepted data loss.")
  void endsTheWaitOfAnAdmittedCandidateOnceItAcceptsTheLossTwice() {
    TestCluster cluster = TestCluster.startCluster(3);
    commitWithoutLastNode(cluster);
    long oldTerm = cluster.getNode(0).replica.getTerm();
    cluster.getNode(0).damageStore();
    cluster.getNode(1).restartWith(cluster.getNode(1).disk.createLost());
    cluster.blockedMessages = message -> message.getTerm() > oldTerm;
    cluster.runTicks(200);
    acceptDataLoss(cluster.getNode(1));
    cluster.runTicks(200);
    cluster.refusesConnections = true;
    cluster.getNode(0).stop();
    acceptDataLoss(cluster.getNode(1));

    acceptDataLoss(cluster.getNode(2));
    cluster.runTicks(1500);
    assertNoVoteStarted(cluster);

    acceptDataLoss(cluster.getNode(2));
    cluster.runTicks(200);
    assertVoteStarted(cluster);
  }

  @Test
  @DetectsMutation(
      name = "raft-accepted-loss-admitted-candidate",
      rule = "A reported damaged log blocks admitted candidates too.")
  void refusesAnAdmittedCandidateThatLacksTheReport() {
    TestCluster cluster = TestCluster.startCluster(3);
    commitWithoutLastNode(cluster);
    long oldTerm = cluster.getNode(0).replica.getTerm();
    cluster.getNode(0).damageStore();
    cluster.getNode(1).restartWith(cluster.getNode(1).disk.createLost());
    cluster.blockedMessages = message -> message.getTerm() > oldTerm;
    cluster.partitionedNodes = Set.of(cluster.getNode(2));
    cluster.runTicks(200);
    acceptDataLoss(cluster.getNode(1));
    cluster.runTicks(200);

    cluster.partitionedNodes = Set.of(cluster.getNode(0));
    cluster.runTicks(1500);
    assertNoVoteStarted(cluster);

    acceptDataLoss(cluster.getNode(1));
    cluster.runTicks(1500);
    assertVoteStarted(cluster);
  }

  @Test
  @DetectsMutation(
      name = "raft-accepted-loss-admitted-voter",
      rule = "An admitted voter honours its report of a damaged log against a trusted candidate.")
  void admittedVoterRefusesATrustedCandidateThatLacksTheReport() {
    TestCluster cluster = TestCluster.startCluster(3);
    commitWithoutLastNode(cluster);
    cluster.drainIo();
    TestNode candidate = cluster.getNode(1);
    FakeDisk oldCopy = candidate.disk.createCopy();
    cluster.commitValue();
    long oldTerm = cluster.getNode(0).replica.getTerm();
    cluster.getNode(0).damageStore();
    candidate.stop();
    cluster.blockedMessages = message -> message.getTerm() > oldTerm;
    cluster.runTicks(400);

    cluster.partitionedNodes = Set.of(cluster.getNode(0));
    candidate.restartWith(oldCopy);
    acceptDataLoss(candidate);
    cluster.runTicks(1500);
    assertNoVoteStarted(cluster);
    assertThat(cluster.getNode(2).replica.isBlockedByDataLoss()).isTrue();

    acceptDataLoss(cluster.getNode(2));
    acceptDataLoss(cluster.getNode(2));
    cluster.runTicks(1500);
    assertVoteStarted(cluster);
  }

  /** The voter drops the report at its own reload, or at a refused connection to the holder. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retainsTheReportOfTheOnlyVoterThatReceivedIt(boolean reloadsVoter) {
    TestCluster cluster = TestCluster.startCluster(3);
    commitWithoutLastNode(cluster);
    long oldTerm = cluster.getNode(0).replica.getTerm();
    TestNode wipedNode = cluster.getNode(1);
    TestNode voter = cluster.getNode(2);
    cluster.getNode(0).damageStore();
    wipedNode.stop();
    cluster.blockedMessages = message -> message.getTerm() > oldTerm;
    cluster.runTicks(400);

    cluster.refusesConnections = !reloadsVoter;
    cluster.getNode(0).stop();
    if (reloadsVoter) {
      voter.restartWith(voter.disk);
    }
    acceptDataLoss(voter);
    cluster.runTicks(400);
    assertNoVoteStarted(cluster);
    wipedNode.restartWith(wipedNode.disk.createLost());
    acceptDataLoss(wipedNode);
    cluster.runTicks(1500);

    KnownBug.expectFailure("L45", "Expecting no elements", () -> assertNoVoteStarted(cluster));
  }

  /** Otherwise both would count as intact in an all-voter election. */
  @Test
  @DetectsMutation(
      name = "raft-accepted-loss-keeps-flag",
      rule = "A trusted replica stays lost on its disk until it has voted or acknowledged.")
  void keepsTrustedVotersLostIfTheyRestartDuringTheWait() {
    TestCluster cluster = TestCluster.startCluster(3);
    cluster.commitValue();
    trustLostFollowersOfDamagedLeader(cluster, /* restartsHolder= */ true);
    List<TestNode> followers = cluster.nodes.subList(1, 3);

    followers.forEach(node -> node.restartWith(node.disk));
    cluster.runTicks(1500);

    assertNoVoteStarted(cluster);
    assertThat(followers).allMatch(node -> node.replica.isLost());
  }

  /** All voters have restarted, so only an all-voter election can succeed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "raft-accepted-loss-all-voter",
      rule =
          "An all-voter election that needs an accepted data loss waits for a damaged replica's newer log.")
  void electsNoLaggingVoterBesideADamagedAndATrustedVoter(boolean voterLacksReport) {
    TestCluster cluster = TestCluster.startCluster(3);
    commitWithoutLastNode(cluster);
    long expectedTerm = cluster.getNode(0).replica.getTerm();
    cluster.getNode(0).damageStore();
    cluster.nodes.forEach(
        node -> node.restartWith(node.id == 1 ? node.disk.createLost() : node.disk));
    // A report answers a vote request or a start notice.
    cluster.blockedMessages =
        message ->
            message.getTerm() > expectedTerm
                || (voterLacksReport
                    && message.getSourceId() == 1
                    && (message.getControl().hasVoteRequest()
                        || message.getControl().hasStartNotice()));
    cluster.runTicks(200);

    cluster.getNode(1).runTurn(raft -> raft.trustDisk(/* acceptDataLoss= */ true));
    cluster.runTicks(1500);

    assertThat(cluster.nodes).allMatch(node -> node.replica.getTerm() == expectedTerm);
  }

  /** After a term skip, the sender's admission index may belong to a log that node 0 lacks. */
  @ParameterizedTest
  @CsvSource({"1, 1", "1000000, 0"})
  @DetectsMutation(
      name = "raft-abandoned-log-supersedes",
      rule = "An abandoned log supersedes no process of the new log.")
  void supersedesNoProcessByAnAbandonedLog(long termIncrement, int expectedNoticeCount) {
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
    new HeaderEncoder().wrap(buffer, 0).term(oldTerm + termIncrement);

    holder.runTurn(raft -> raft.receive(new RaftMessage().wrapBuffer(buffer)));

    assertThat(cluster.sentMessages)
        .filteredOn(message -> message.getControl().hasSupersededNotice())
        .hasSize(expectedNoticeCount);
    assertThat(holder.replica.getTerm()).isEqualTo(oldTerm);
  }

  @Test
  void refusesToTrustAnErasedStore() {
    TestCluster cluster = TestCluster.startCluster(1);
    TestNode node = cluster.getNode(0);
    node.writeCheckpoint(0);
    node.disk.eraseStore();
    node.restartWith(node.disk);
    assertThat(node.replica.trustDisk(/* acceptDataLoss= */ false)).isFalse();
    assertThat(node.replica.isRecovering()).isTrue();
  }

  @Test
  void trustsAnInterruptedInstallButNotADamagedStore() {
    TestCluster cluster = TestCluster.startCluster(3);
    long index = cluster.commitValue();
    cluster.runTicks(20);
    cluster.nodes.forEach(each -> each.writeCheckpoint(0));
    cluster.getNode(2).stop();
    TestNode node = cluster.getNode(1);
    node.damageStore();
    node.restartWith(node.disk);
    node.runTurn(raft -> assertThat(raft.trustDisk(/* acceptDataLoss= */ false)).isFalse());

    node.stop();
    cluster.runTicks(200);
    node.disk.markedDamaged = false;
    node.start();
    node.runTurn(raft -> assertThat(raft.trustDisk(/* acceptDataLoss= */ false)).isTrue());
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

  private static void trustLostFollowersOfUnreachableLeader(TestCluster cluster) {
    List<TestNode> followers = cluster.nodes.subList(1, 3);
    followers.forEach(TestNode::stop);
    cluster.runUntil(() -> cluster.getLeader() == null);
    cluster.unreachableNodes = Set.of(cluster.getNode(0));
    followers.forEach(node -> node.restartWith(node.disk.createLost()));
    cluster.runTicks(200);
    followers.forEach(node -> node.runTurn(raft -> raft.trustDisk(/* acceptDataLoss= */ true)));
  }

  /** Blocks the messages of any vote, and runs beyond the longest timeout of a pre-vote. */
  private static void trustLostFollowersOfDamagedLeader(
      TestCluster cluster, boolean restartsHolder) {
    wipeFollowersOfDamagedLeader(cluster, restartsHolder);
    cluster.nodes.subList(1, 3).forEach(DataLossTest::acceptDataLoss);
    cluster.runTicks(1500);
  }

  /** Node 0 becomes unreachable after the acceptance on node 1, and before the one on node 2. */
  private static void trustCandidateWithoutReport(TestCluster cluster, boolean reloadsCandidate) {
    wipeFollowersOfDamagedLeader(cluster, /* restartsHolder= */ false);
    acceptDataLoss(cluster.getNode(1));
    cluster.runTicks(200);
    TestNode candidate = cluster.getNode(2);
    if (reloadsCandidate) {
      cluster.partitionedNodes = Set.of(cluster.getNode(0));
      candidate.restartWith(candidate.disk);
    } else {
      cluster.refusesConnections = true;
      cluster.getNode(0).stop();
    }
    cluster.runTicks(200);
    acceptDataLoss(candidate);
    cluster.runTicks(1500);
  }

  private static void wipeFollowersOfDamagedLeader(TestCluster cluster, boolean restartsHolder) {
    TestNode holder = cluster.getNode(0);
    long oldTerm = holder.replica.getTerm();
    cluster.blockedMessages = message -> message.getTerm() > oldTerm;
    holder.damageStore();
    if (restartsHolder) {
      holder.restartWith(holder.disk);
    }
    List<TestNode> followers = cluster.nodes.subList(1, 3);
    followers.forEach(node -> node.restartWith(node.disk.createLost()));
    cluster.runTicks(200);
  }

  private static void acceptDataLoss(TestNode node) {
    node.runTurn(raft -> raft.trustDisk(/* acceptDataLoss= */ true));
  }

  private static void assertNoVoteStarted(TestCluster cluster) {
    assertThat(cluster.heldMessages).noneMatch(message -> message.getControl().hasVoteRequest());
  }

  private static void assertVoteStarted(TestCluster cluster) {
    assertThat(cluster.heldMessages).anyMatch(message -> message.getControl().hasVoteRequest());
  }

  private static List<Integer> restartAsLost(TestCluster cluster, int lostCount) {
    List<TestNode> lostNodes = cluster.nodes.subList(0, lostCount);
    lostNodes.forEach(node -> node.restartWith(node.disk.createLost()));
    return lostNodes.stream().map(node -> node.id).toList();
  }
}
