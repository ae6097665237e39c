package io.cedarleaf.tx.raft;

import static io.cedarleaf.tx.raft.TestCluster.createLossRequest;
import static io.cedarleaf.tx.raft.TestCluster.involvesNode;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.GroupRecovery;
import io.cedarleaf.tx.api.proto.GroupRecovery.Outcome;
import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recoveries beside nodes that were listed as lost, but still run. */
final class GenerationTest {
  private TestCluster cluster = TestCluster.startCluster(3);

  /** The plan names nodes 1 and 2. After its report, node 3 gets a commit of the listed node 0. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "recovery-reporters-vote",
      rule = "A recovery needs the vote of every replica whose report it uses.")
  @DetectsMutation(
      name = "recovery-vote-newer-log",
      rule = "A replica whose log has overtaken the source's refuses its recovery.")
  @DetectsMutation(
      name = "recovery-vote-during-install",
      rule = "A replica refuses a recovery while it installs a snapshot.")
  void keepsACommitThatAReplicaReceivesAfterItsReport(boolean isInSnapshot) {
    cluster = new TestCluster(4, 1, RaftOptions.DEFAULT, 1);
    TestNode listedLeader = cluster.getNode(0);
    TestNode receiver = cluster.getNode(3);
    for (int learnerId = 1; learnerId <= 3; learnerId++) {
      cluster.commitValue();
      listedLeader.proposeNextRole(learnerId);
      cluster.runTicks(30);
    }
    Predicate<RaftMessage> isCut = message -> involvesNode(message, 0);
    Predicate<RaftMessage> isVote = message -> message.getControl().getVoteRequest().getRecovery();
    Predicate<RaftMessage> isReport =
        message -> message.getSourceId() == receiver.id && message.getControl().hasRecoveryReport();
    cluster.blockedMessages = isCut.or(isVote);
    cluster.getNode(1).startRecovery(createLossRequest(0));
    cluster.runUntil(() -> cluster.heldMessages.stream().anyMatch(isVote));

    cluster.blockedMessages = isCut.or(isVote).or(isReport);
    LogPosition commit = commitOn(listedLeader);
    if (isInSnapshot) {
      listedLeader.writeCheckpoint(0);
      receiver.offerSnapshot(0, commit.getTerm(), listedLeader.disk.checkpoint);
    } else {
      cluster.blockedMessages =
          isCut.and(message -> !involvesNode(message, receiver.id)).or(isVote).or(isReport);
      cluster.runUntil(() -> receiver.replica.getAppliedIndex() == commit.getIndex());
    }
    cluster.blockedMessages = isCut.or(isReport);
    cluster.runTicks(120);
    assertThat(cluster.getLeader()).isSameAs(listedLeader);
    if (isInSnapshot) {
      receiver.finishInstall();
    }
    cluster.blockedMessages = isCut;
    cluster.runUntil(() -> cluster.getLeader().id != listedLeader.id);

    assertThat(cluster.getLeader().replica.getMembership().getLastLoss().getLogEnd())
        .isEqualTo(commit);
  }

  @Test
  @DetectsMutation(
      name = "recovery-lossless-generation",
      rule = "A recovery that loses nothing stays below an accepted loss that it has missed.")
  @DetectsMutation(
      name = "recovery-diverged-store",
      rule = "A replica that has applied a discarded entry is rebuilt.")
  void keepsTheRecoveredHistoryIfTheListedNodesAreTrustedLater() {
    LogPosition commit = recoverAlone(2, 0, 1);
    List.of(cluster.getNode(0), cluster.getNode(1)).forEach(node -> node.restartWith(node.disk));
    assertThat(cluster.getNode(0).runRecovery(TestCluster.TRUST_ALL_DISKS).getOutcome())
        .isEqualTo(Outcome.RECOVERED);

    assertSurvivesReconnection(commit);
  }

  /** Each command has listed the other's node. A node's LossHistoryGuard withholds such terms. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsTheLaterOfTwoDisjointAcceptedLosses(int firstId) {
    cluster.nodes.forEach(TestNode::stop);
    cluster.getNode(firstId).start();
    recoverAlone(firstId, 1 - firstId, 2);
    cluster.getNode(1 - firstId).start();
    LogPosition commit = recoverAlone(1 - firstId, firstId, 2);
    cluster.getNode(2).start();

    assertSurvivesReconnection(commit);
  }

  @Test
  @DetectsMutation(
      name = "recovery-earlier-loss",
      rule = "A repeated command reports the loss of the first one.")
  void reportsTheLossAgainToARepeatedCommand() {
    recoverAlone(2, 0, 1);

    GroupRecovery result = cluster.getNode(2).runRecovery(createLossRequest(0, 1));

    assertThat(result.getOutcome()).isEqualTo(Outcome.SERVING);
    assertThat(result.getEarlierLossEpochSeconds()).isPositive();
  }

  /** The changed hash stands for rows whose entries were cut from the log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "recovery-source-ahead-of-log",
      rule = "A source whose store may be ahead of its log is copied to every replica.")
  @DetectsMutation(
      name = "recovery-follower-ahead-of-log",
      rule = "After an accepted loss, a store that may be ahead of its log is rebuilt.")
  void equalizesAStoreThatIsAheadOfItsLog(boolean isSource) {
    TestNode node = cluster.getNode(1);
    TestNode peer = cluster.getNode(2);
    cluster.awaitConvergence(cluster.commitValue());
    node.writeCheckpoint(10);
    (isSource ? peer : node).stop();
    cluster.commitValue();
    cluster.runTicks(20);
    cluster.nodes.forEach(TestNode::stop);
    FakeDisk.Checkpoint checkpoint = node.disk.checkpoint;
    node.disk.checkpoint =
        new FakeDisk.Checkpoint(checkpoint.metadata(), checkpoint.stateHash() + 1);
    node.disk.markedLost = true;
    node.start();
    peer.start();

    GroupRecovery result = node.runRecovery(createLossRequest(0));
    long index = cluster.commitValue();
    cluster.runTicks(100);

    assertThat(result.getSourceNodeId()).isEqualTo(isSource ? node.id : peer.id);
    assertThat(List.of(node, peer)).allMatch(each -> each.replica.getAppliedIndex() >= index);
    assertThat(node.stateHash).isEqualTo(peer.stateHash);
  }

  /** Separates the node with nodeId from the others, recovers it, and returns its first commit. */
  private LogPosition recoverAlone(int nodeId, Integer... lostNodeIds) {
    TestNode node = cluster.getNode(nodeId);
    cluster.partitionedNodes = Set.of(node);
    assertThat(node.runRecovery(createLossRequest(lostNodeIds)).getPossibleLoss()).isTrue();
    return commitOn(node);
  }

  private LogPosition commitOn(TestNode leader) {
    cluster.runUntil(leader.replica::canPropose);
    long index = leader.propose();
    cluster.runUntil(() -> leader.replica.getAppliedIndex() >= index);
    return LogPosition.newBuilder().setIndex(index).setTerm(leader.replica.getTerm()).build();
  }

  private void assertSurvivesReconnection(LogPosition commit) {
    cluster.healNetwork();
    cluster.runTicks(300);
    cluster.awaitConvergence(cluster.commitValue());

    assertThat(cluster.getLeader().replica.getTermAt(commit.getIndex()))
        .isEqualTo(commit.getTerm());
    cluster.runUntil(
        () ->
            cluster.nodes.stream()
                .allMatch(node -> node.stateHash == cluster.getLeader().stateHash));
  }
}
