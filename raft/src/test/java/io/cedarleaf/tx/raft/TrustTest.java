package io.cedarleaf.tx.raft;

import static io.cedarleaf.tx.raft.TestCluster.carriesMembership;
import static io.cedarleaf.tx.raft.TestCluster.involvesNode;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Trusted intact disks together with demotions and moves. Node 0 leads at the start. */
final class TrustTest {
  private static final int DEMOTION_TICKS = RaftOptions.DEFAULT.demotionTicks() + 20;

  private TestCluster cluster = TestCluster.startCluster(3);

  /** Node 0 keeps the voters {0, 1}, and does not know that nodes 1 and 2 have committed. */
  @Test
  @DetectsMutation(
      name = "raft-trust-outdated-voter",
      rule = "An all-voter election of two voters, one of them lost, also needs every non-voter.")
  void asksTheDemotedVoterOnceOneOfTwoVotersIsLost() {
    demoteNodes(2);
    stopNodes(0);
    startAndTrustNodes(2);
    long index = cluster.commitValue();

    stopNodes(2);
    wipeNode(1);
    cluster.getNode(0).start();
    assertNoLeader();
    cluster.getNode(2).start();
    cluster.awaitConvergence(index);
  }

  /** Node 0 alone holds the removal, and node 2 counts for the vacant slot that precedes it. */
  @Test
  void asksARemovedThirdVoterOnceOneOfTwoVotersIsLost() {
    cluster.blockedMessages =
        message -> carriesMembership(message, next -> next.getVoterIdsCount() == 2);
    Membership reduced = Membership.newBuilder().addAllVoterIds(List.of(0, 1)).build();
    cluster.getNode(0).runTurn(raft -> raft.proposeMembership(reduced));
    cluster.runUntil(() -> cluster.getNode(0).replica.getMembership().getVoterIdsCount() == 2);
    stopNodes(0, 2);
    cluster.healNetwork();
    startAndTrustNodes(2);
    long index = cluster.commitValue();

    stopNodes(2);
    wipeNode(1);
    cluster.getNode(0).start();
    assertNoLeader();
    cluster.getNode(2).start();
    cluster.awaitConvergence(index);
  }

  /**
   * Node 1 keeps the vacant slot of node 2, and could elect with it unless that has the commits.
   */
  @Test
  @DetectsMutation(
      name = "raft-trust-removed-voter",
      rule = "A voter whose removal leaves two voters becomes a learner.")
  void replicatesToARemovedThirdVoterWhileADemotedOneIsTrusted() {
    cluster = TestCluster.startCluster(4);
    demoteNodes(3);
    cluster.blockedMessages =
        message -> carriesMembership(message, next -> next.getVoterIdsCount() == 2);
    Membership reduced =
        Membership.newBuilder().addAllVoterIds(List.of(0, 1)).addDemotedIds(3).build();
    cluster.getNode(0).runTurn(raft -> raft.proposeMembership(reduced));
    cluster.runUntil(() -> cluster.getNode(0).replica.getMembership().getVoterIdsCount() == 2);
    assertThat(cluster.getNode(0).replica.getMembership().getLearnerIdsList()).containsExactly(2);
    stopNodes(1, 2);
    cluster.healNetwork();
    startAndTrustNodes(2, 3);
    cluster.commitValue();

    stopNodes(0, 2, 3);
    startAndTrustNodes(1, 2);
    assertNoLeader();
  }

  /** Node 0 alone holds the entry that removes the demoted node 2. */
  @Test
  @DetectsMutation(
      name = "raft-trust-uncommitted-removal",
      rule = "Elections ask a removed non-voter until its removal is known to be committed.")
  void asksARemovedNonVoterUntilItsRemovalIsCommitted() {
    demoteNodes(2);
    cluster.isolateNode(0);
    cluster
        .getNode(0)
        .runTurn(
            raft ->
                raft.proposeMembership(raft.getMembership().toBuilder().clearDemotedIds().build()));
    cluster.drainIo();
    stopNodes(0);
    cluster.healNetwork();
    startAndTrustNodes(2);
    long index = cluster.commitValue();

    stopNodes(2);
    wipeNode(1);
    cluster.getNode(0).start();
    assertNoLeader();
    cluster.getNode(2).start();
    cluster.awaitConvergence(index);
  }

  /** Node 2 misses the change from four voters to three, under which nodes 0 and 1 commit alone. */
  @Test
  @DetectsMutation(
      name = "raft-trust-four-voters",
      rule =
          "A trusted demoted replica completes half of four voters only if data loss is accepted.")
  void countsADemotedVoterBesideHalfOfFourOnlyIfDataLossIsAccepted() {
    cluster = TestCluster.startCluster(5);
    cluster.blockedMessages =
        message ->
            message.getTargetId() == 2
                && carriesMembership(message, next -> next.getVoterIdsCount() == 3);
    demoteNodes(3, 4);
    cluster.blockedMessages = message -> involvesNode(message, 2);
    long index = cluster.commitValue();

    stopNodes(0, 1);
    cluster.healNetwork();
    startAndTrustNodes(3, 4);
    assertNoLeader();
    cluster.getNode(0).start();
    cluster.getNode(1).start();
    cluster.awaitConvergence(index);
  }

  @Test
  void continuesWithHalfOfFourVotersOnceDataLossIsAccepted() {
    cluster = TestCluster.startCluster(5);
    demoteNodes(4);
    long index = cluster.commitValue();
    cluster.runTicks(20);
    stopNodes(0, 1);
    startAndTrustNodes(4);
    assertNoLeader();

    cluster.getNode(4).startRecovery(TestCluster.createLossRequest(0, 1));
    assertThat(cluster.commitValue()).isGreaterThan(index);
  }

  /** Otherwise nodes 1 and 2 could commit, and later nodes 0 and 3 could elect without them. */
  @Test
  @DetectsMutation(
      name = "raft-trust-all-demoted",
      rule = "One of two voters is replaced only by all demoted replicas together.")
  void replacesOneOfTwoVotersOnlyWithAllOtherMembers() {
    cluster = TestCluster.startCluster(5);
    demoteNodes(4);
    demoteNodes(3);
    demoteNodes(2);
    long index = cluster.commitValue();
    stopNodes(0);
    startAndTrustNodes(2, 3);
    assertNoLeader();

    startAndTrustNodes(4);
    assertThat(cluster.commitValue()).isGreaterThan(index);
  }

  /** Node 0 could hold a vacant slot for the learner, and commit with it once that is trusted. */
  @Test
  @DetectsMutation(
      name = "raft-trust-learners",
      rule = "One of two voters is replaced only if every learner takes part.")
  void replacesOneOfTwoVotersOnlyWithTheLearner() {
    cluster = new TestCluster(4, 3, RaftOptions.DEFAULT, 1);
    cluster.runTicks(20);
    demoteNodes(2);
    TestNode leader = cluster.getNode(0);
    leader.runTurn(
        raft -> raft.proposeMembership(raft.getMembership().toBuilder().addLearnerIds(3).build()));
    long index = cluster.commitValue();
    stopNodes(0, 1, 3);
    startAndTrustNodes(1, 2);
    assertNoLeader();

    startAndTrustNodes(3);
    assertThat(cluster.commitValue()).isGreaterThan(index);
    cluster.runUntil(() -> !cluster.getNode(2).replica.isRecovering());
  }

  /** Node 0 would keep the voters {0, 1}, and could elect with an old copy of node 1. */
  @Test
  void countsNoTrustedProcessForALaterVacantSlot() {
    demoteNodes(2);
    stopNodes(0);
    startAndTrustNodes(2);
    cluster.commitValue();
    List<RaftMessage> lateResponses =
        cluster.deliveredMessages.stream()
            .filter(sent -> sent.hasAppendResponse() && sent.getSourceId() == 2)
            .toList();
    cluster.getNode(0).start();
    cluster.awaitConvergence(cluster.commitValue());
    cluster.isolateNode(2);
    cluster.runTicks(DEMOTION_TICKS);
    TestNode leader = cluster.getNode(1);
    cluster.isolateNode(0);
    cluster.runUntil(() -> leader.replica.getMembership().getVoterIdsCount() == 3);

    long index = leader.propose();
    leader.runTurn(RaftReplica::requestConfirmation);
    cluster.drainIo();
    lateResponses.forEach(cluster::deliverMessage);

    assertThat(leader.isLeader()).isTrue();
    assertThat(leader.replica.getCommitIndex()).isLessThan(index);
    assertThat(leader.replica.getConfirmedRound()).isZero();
  }

  private void demoteNodes(int... nodeIds) {
    stopNodes(nodeIds);
    cluster.runTicks(DEMOTION_TICKS);
  }

  private void stopNodes(int... nodeIds) {
    for (int nodeId : nodeIds) {
      cluster.getNode(nodeId).stop();
    }
  }

  private void wipeNode(int nodeId) {
    TestNode node = cluster.getNode(nodeId);
    node.restartWith(node.disk.createLost());
  }

  private void startAndTrustNodes(int... nodeIds) {
    for (int nodeId : nodeIds) {
      cluster.getNode(nodeId).start();
    }
    cluster.runTicks(300);
    for (int nodeId : nodeIds) {
      cluster.getNode(nodeId).trustDisk();
    }
  }

  private void assertNoLeader() {
    cluster.runTicks(300);
    assertThat(cluster.getLeader()).isNull();
  }
}
