package io.cedarleaf.tx.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The rules for replicas that return. Node 0 leads at the start of each test. */
final class RecoveryTest {
  private final TestCluster cluster = TestCluster.startCluster(3);
  private final TestNode nodeA = cluster.getNode(0);
  private final TestNode nodeB = cluster.getNode(1);
  private final TestNode nodeC = cluster.getNode(2);

  @Test
  void recoversAfterRestartWithoutAnyTimeout() {
    long index = cluster.commitValue();
    nodeB.restartWith(nodeB.disk);
    assertThat(nodeB.replica.isRecovering()).isTrue();
    cluster.drainIo();
    assertThat(nodeB.replica.isRecovering()).isFalse();
    assertThat(nodeB.replica.getAppliedIndex()).isGreaterThan(index);
    assertThat(nodeA.isLeader()).isTrue();
  }

  @Test
  void recoversTwoRestartedFollowersWithoutAnyTimeout() {
    long index = cluster.commitValue();
    nodeB.restartWith(nodeB.disk);
    nodeC.restartWith(nodeC.disk.createEmpty());
    cluster.drainIo();
    assertThat(cluster.nodes).noneMatch(node -> node.replica.isRecovering());
    assertThat(nodeC.disk.getLastIndex())
        .isEqualTo(nodeA.replica.getCommitIndex())
        .isGreaterThan(index);
  }

  @Test
  void recoversWithoutAnyTimeoutWhileTheRemainingVoterCampaigns() {
    cluster.commitValue();
    nodeA.stop();
    nodeB.stop();
    cluster.runTicks(200);
    nodeA.start();
    nodeB.start();
    cluster.drainIo();
    assertThat(cluster.nodes).noneMatch(node -> node.replica.isRecovering());
  }

  @Test
  void electsTheLongestLogAfterPowerCutWithoutAnyTimeout() {
    cluster.isolateNode(nodeB.id);
    long index = cluster.commitValue();
    cluster.healNetwork();
    nodeA.disk = nodeA.disk.createEmpty();
    cluster.nodes.forEach(node -> node.restartWith(node.disk));
    cluster.drainIo();
    assertThat(cluster.getLeader()).isSameAs(nodeC);
    assertThat(nodeC.replica.getAppliedIndex()).isGreaterThan(index);
    assertThat(cluster.nodes)
        .allMatch(node -> !node.replica.isRecovering() && node.disk.getLastIndex() > index);
  }

  @Test
  @DetectsMutation(
      name = "raft-recovering-state",
      rule = "Every start of a replica begins in the recovering state.")
  void refusesServiceUntilTheOnlyCurrentDiskReturns() {
    FakeDisk oldDisk = nodeB.disk.createCopy();
    cluster.isolateNode(nodeC.id);
    long index = cluster.commitValue();
    nodeA.stop();
    nodeB.restartWith(oldDisk);
    cluster.healNetwork();
    cluster.runTicks(500);
    assertThat(cluster.getLeader()).isNull();

    nodeA.start();
    cluster.awaitConvergence(index);
  }

  @Test
  void endsTheWaitWhenTheOperatorTrustsTheDisk() {
    long index = cluster.commitValue();
    nodeA.stop();
    nodeB.restartWith(nodeB.disk);
    cluster.runTicks(300);
    assertThat(cluster.getLeader()).isNull();

    nodeB.trustDisk();
    assertThat(cluster.commitValue()).isGreaterThan(index);
  }

  @Test
  void endsAnUnfinishedAllVoterMembershipWithATrustedMajority() {
    cluster.blockedMessages =
        message -> message.hasAppendRequest() && message.getTargetId() == nodeC.id;
    cluster.nodes.forEach(node -> node.restartWith(node.disk));
    cluster.drainIo();
    nodeC.stop();
    for (TestNode node : List.of(nodeA, nodeB)) {
      cluster.runTicks(300);
      assertThat(cluster.getLeader()).isNull();
      node.trustDisk();
    }
    cluster.commitValue();
    cluster.runUntil(() -> !nodeA.replica.isRecovering() && !nodeB.replica.isRecovering());
  }

  @Test
  @DetectsMutation(
      name = "raft-recovering-vote",
      rule = "The vote of a recovering replica counts only if all voters grant theirs.")
  void doesNotCountTheVoteOfARecoveringReplica() {
    cluster.isolateNode(nodeC.id);
    cluster.commitValue();
    cluster.isolateNode(nodeA.id);
    nodeB.restartWith(nodeB.disk.createEmpty());
    cluster.runTicks(500);
    assertThat(cluster.getLeader()).isNull();
  }

  @Test
  @DetectsMutation(
      name = "raft-one-membership-change",
      rule = "A membership change waits until the previous one has committed.")
  void staysRecoveringUntilTheOthersCommitANewEntry() {
    cluster.isolateNode(nodeC.id);
    nodeB.restartWith(nodeB.disk.createEmpty());
    cluster.runTicks(30);
    assertThat(nodeB.replica.getLastIndex()).isEqualTo(nodeA.replica.getLastIndex());
    assertThat(nodeB.replica.isRecovering()).isTrue();

    cluster.healNetwork();
    cluster.awaitConvergence(nodeA.replica.getLastIndex());
  }

  @Test
  @DetectsMutation(
      name = "raft-recovering-acknowledgment",
      rule = "Only the named process of a voter counts toward a commit or a confirmation.")
  @DetectsMutation(
      name = "raft-recovering-confirmation",
      rule = "A recovering replica does not count toward a leadership confirmation.")
  void doesNotCountARecoveringReplicaForCommitsOrConfirmations() {
    cluster.isolateNode(nodeC.id);
    nodeB.restartWith(nodeB.disk);
    cluster.drainIo();
    long index = nodeA.propose();
    long round = nodeA.requestConfirmation();
    cluster.runTicks(20);
    assertThat(nodeB.disk.getLastIndex()).isEqualTo(index);
    assertThat(nodeA.replica.getCommitIndex()).isLessThan(index);
    assertThat(nodeA.replica.getConfirmedRound()).isLessThan(round);
  }

  @Test
  void ignoresALateAcknowledgmentOfAnEarlierStart() {
    assertLateAcknowledgmentCommitsNothing();
  }

  @Test
  @DetectsMutation(
      name = "raft-earlier-start-acknowledgment",
      rule = "The leader ignores acknowledgments from earlier starts of a follower.")
  void ignoresALateAcknowledgmentOfAProcessThatCannotBeRetired() {
    nodeC.stop();
    cluster.runTicks(RaftOptions.DEFAULT.minElectionTicks());
    assertLateAcknowledgmentCommitsNothing();
  }

  private void assertLateAcknowledgmentCommitsNothing() {
    cluster.blockedMessages = RaftMessage::hasAppendResponse;
    long index = nodeA.propose();
    cluster.drainIo();
    List<RaftMessage> lateMessages =
        cluster.heldMessages.stream().filter(held -> held.getSourceId() == nodeB.id).toList();
    assertThat(lateMessages).anyMatch(late -> late.getAppendResponse().matchIndex() == index);
    cluster.isolateNode(nodeC.id);
    nodeB.restartWith(nodeB.disk.createEmpty());
    cluster.drainIo();

    lateMessages.forEach(cluster::deliverMessage);
    assertThat(nodeA.replica.getCommitIndex()).isLessThan(index);
  }

  @Test
  @DetectsMutation(
      name = "raft-lower-match-index",
      rule = "The leader lowers a restarted follower's match index to what it really holds.")
  void resendsEntriesThatAnEarlierStartAcknowledged() {
    FakeDisk oldDisk = nodeB.disk.createCopy();
    long index = cluster.commitValue();
    nodeB.restartWith(oldDisk);
    cluster.awaitConvergence(index);
    assertThat(nodeB.stateHash).isEqualTo(nodeA.stateHash);
  }

  @Test
  @DetectsMutation(
      name = "raft-own-admission",
      rule = "A membership admits only the process that it names.")
  void ignoresTheAdmissionOfAnEarlierStart() {
    cluster.commitValue();
    cluster.runTicks(20);
    nodeB.writeCheckpoint(0);
    cluster.isolateNode(nodeB.id);
    nodeB.restartWith(nodeB.disk);
    cluster.runTicks(20);
    assertThat(nodeB.replica.isRecovering()).isTrue();
  }

  @Test
  @DetectsMutation(
      name = "raft-earlier-start-vote",
      rule = "A candidate ignores votes that were granted to an earlier start.")
  void ignoresAVoteGrantedToAnEarlierStart() {
    // The first start asks for votes with a log that holds the commit; its requests are delayed.
    FakeDisk oldDisk = nodeA.disk.createCopy();
    long index = cluster.commitValue();
    cluster.blockedMessages = RecoveryTest::isRealVoteRequest;
    nodeA.restartWith(nodeA.disk);
    cluster.drainIo();
    List<RaftMessage> lateRequests = List.copyOf(cluster.heldMessages);
    List<RaftMessage> preVoteRequests =
        cluster.deliveredMessages.stream()
            .filter(
                sent ->
                    sent.getControl().hasVoteRequest()
                        && sent.getNonce() == lateRequests.getFirst().getNonce())
            .toList();
    assertThat(lateRequests).hasSize(2);

    // The second start lacks the commit and campaigns for the same term.
    cluster.blockedMessages = each -> each.getControl().hasVoteRequest();
    nodeA.restartWith(oldDisk);
    cluster.drainIo();
    preVoteRequests.forEach(cluster::deliverMessage);
    cluster.drainIo();
    lateRequests.forEach(cluster::deliverMessage);
    cluster.drainIo();
    assertThat(nodeA.isLeader()).isFalse();

    cluster.healNetwork();
    cluster.awaitConvergence(index);
  }

  @Test
  void recoversASingleVoterAlone() {
    TestCluster oneNode = TestCluster.startCluster(1);
    long index = oneNode.commitValue();
    TestNode node = oneNode.getNode(0);
    node.restartWith(node.disk);
    oneNode.runTicks(1);
    assertThat(node.replica.getAppliedIndex()).isGreaterThan(index);
    assertThat(node.requestConfirmation()).isEqualTo(node.replica.getConfirmedRound());
  }

  @Test
  void electsANonVoterThatHoldsTheOnlyElectableLog() {
    TestCluster fourNodes = TestCluster.startCluster(4);
    TestNode removedNode = fourNodes.getNode(0);
    Membership reduced = Membership.newBuilder().addAllVoterIds(List.of(1, 2, 3)).build();
    fourNodes.isolateNode(removedNode.id);
    removedNode.runTurn(raft -> assertThat(raft.proposeMembership(reduced)).isTrue());
    fourNodes.drainIo();
    fourNodes.healNetwork();
    fourNodes.nodes.forEach(node -> node.restartWith(node.disk));

    fourNodes.runUntil(
        () -> fourNodes.getLeader() != null && fourNodes.getLeader().id != removedNode.id);
    assertThat(fourNodes.getLeader().replica.getMembership().getVoterIdsList())
        .isEqualTo(reduced.getVoterIdsList());
  }

  private static boolean isRealVoteRequest(RaftMessage message) {
    return message.getControl().hasVoteRequest()
        && !message.getControl().getVoteRequest().getPreVote();
  }
}
