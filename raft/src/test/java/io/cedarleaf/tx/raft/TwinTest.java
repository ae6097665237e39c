package io.cedarleaf.tx.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.sbe.HeaderEncoder;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.List;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A twin is a second process with the same node ID. Node 0 leads at the start of each test. */
final class TwinTest {
  private final TestCluster cluster = TestCluster.startCluster(3);
  private final TestNode nodeA = cluster.getNode(0);
  private final TestNode nodeB = cluster.getNode(1);
  private final TestNode nodeC = cluster.getNode(2);

  @Test
  void commitsOnOneSideOfAPartitionBetweenTwins() {
    TestNode twin = replaceProcess(nodeB, nodeB.disk.createEmpty());
    cluster.partitionedNodes = Set.of(nodeA, nodeB);
    cluster.blockedMessages = each -> each.getControl().hasSupersededNotice();
    long index = nodeA.propose();
    cluster.runTicks(200);
    assertThat(nodeA.replica.getCommitIndex()).isLessThan(index);

    assertThat(cluster.getLeader()).isIn(twin, nodeC);
    cluster.commitValue();
  }

  @Test
  @DetectsMutation(
      name = "raft-own-vote",
      rule = "A candidate's own vote counts only if the membership names its process.")
  void doesNotCountItselfWithAClonedDisk() {
    cluster.commitValue();
    TestNode twin = cluster.startTwin(nodeB, nodeB.disk.createCopy());
    cluster.partitionedNodes = Set.of(twin, nodeC);
    cluster.runTicks(300);
    assertThat(cluster.getLeader()).isSameAs(nodeA);
    cluster.commitValue();
  }

  /** With a single entry, node A and the twin would commit it, while nodes B and C elect. */
  @Test
  @DetectsMutation(
      name = "raft-retire-before-admit",
      rule =
          "A process is admitted only after the others have committed the retirement of its predecessor.")
  void admitsATwinOnlyAfterTheOthersHaveRetiredItsPredecessor() {
    TestNode twin = cluster.startTwin(nodeB, nodeB.disk.createCopy());
    cluster.partitionedNodes = Set.of(nodeA, twin);
    cluster.runTicks(200);
    assertThat(twin.replica.isRecovering()).isTrue();
    assertThat(cluster.getLeader()).isIn(nodeB, nodeC);
    cluster.commitValue();
  }

  @Test
  @DetectsMutation(
      name = "raft-membership-own-term",
      rule = "A leader changes the membership only after a commit in its term.")
  void changesNoSlotBeforeACommitInItsOwnTerm() {
    cluster.blockedMessages =
        message -> message.hasAppendResponse() && message.getTargetId() == nodeC.id;
    nodeA.runTurn(raft -> raft.transferLeadership(nodeC.id));
    cluster.drainIo();
    long oldNonce = nodeB.replica.getNonce();
    cluster.isolateNode(nodeA.id);
    nodeB.restartWith(nodeB.disk);
    cluster.runTicks(20);
    assertThat(nodeC.isLeader()).isTrue();
    assertThat(nodeC.getNamedNonce(nodeB.id)).isEqualTo(oldNonce);
  }

  @Test
  @DetectsMutation(
      name = "raft-vote-nonce",
      rule = "The durable vote is for one process, not for a node ID.")
  void votesForOneTwinInATermEvenAfterARestart() {
    nodeA.runTurn(raft -> raft.transferLeadership(nodeB.id));
    cluster.blockedMessages =
        message -> message.hasAppendRequest() && message.getSourceId() == nodeB.id;
    cluster.drainIo();
    RaftMessage request =
        cluster.deliveredMessages.reversed().stream()
            .filter(sent -> sent.getControl().hasVoteRequest() && sent.getTargetId() == nodeC.id)
            .findFirst()
            .orElseThrow();
    nodeC.restartWith(nodeC.disk);

    cluster.deliverMessage(copyAsUnadmittedTwin(request));
    nodeC.completeWrite();
    assertThat(cluster.sentMessages).noneMatch(each -> each.getControl().hasVoteGrant());
    cluster.deliverMessage(request);
    assertThat(cluster.sentMessages).anyMatch(each -> each.getControl().hasVoteGrant());
  }

  /** Nodes B and C are a majority of the old membership, and the other two of the new one. */
  @Test
  @DetectsMutation(
      name = "raft-all-voter-later-leader",
      rule = "An all-voter membership binds later elections too.")
  @DetectsMutation(
      name = "raft-all-voter-lost-slot",
      rule = "An all-voter election leaves only the slots of lost voters vacant.")
  @DetectsMutation(
      name = "raft-all-voter-quorum",
      rule = "The first entry after an all-voter election needs all voters.")
  void needsAllVotersUntilTheEntryOfAnAllVoterElectionCommits() {
    cluster.partitionedNodes = Set.of(nodeB);
    cluster.blockedMessages =
        message -> message.hasAppendRequest() && message.getTargetId() == nodeC.id;
    TestNode twin = cluster.startTwin(nodeB, nodeB.disk.createCopy());
    nodeA.restartWith(nodeA.disk);
    cluster.drainIo();
    long index = nodeA.propose();
    long round = nodeA.requestConfirmation();
    cluster.drainIo();
    assertThat(twin.disk.getLastIndex()).isEqualTo(index);
    assertThat(nodeA.replica.getQuorumSize()).isEqualTo(3);
    assertThat(nodeA.replica.getCommitIndex()).isLessThan(index);
    assertThat(nodeA.replica.getConfirmedRound()).isLessThan(round);

    cluster.healNetwork();
    cluster.partitionedNodes = Set.of(nodeB, nodeC);
    cluster.runTicks(300);
    assertThat(List.of(nodeA, twin)).noneMatch(TestNode::isLeader);
    cluster.commitValue();
  }

  /** Nodes B and C are a majority of a membership that node C, which is lost, has not received. */
  @Test
  @DetectsMutation(
      name = "raft-all-voter-named-lost-voter",
      rule = "An all-voter election names a lost voter that has acknowledged entries.")
  void keepsTheSlotOfALostVoterThatAnEarlierMembershipNames() {
    cluster.blockedMessages = message -> TestCluster.carriesAdmission(message, nodeC);
    nodeC.restartWith(nodeC.disk.createLost());
    cluster.runTicks(20);
    assertThat(nodeB.getNamedNonce(nodeC.id)).isEqualTo(nodeC.replica.getNonce());
    assertThat(nodeC.replica.isLost()).isTrue();

    cluster.partitionedNodes = Set.of(nodeB);
    cluster.startTwin(nodeB, nodeB.disk.createCopy());
    nodeA.restartWith(nodeA.disk);
    cluster.runUntil(nodeA::isLeader);
    long index = nodeA.propose();
    cluster.runTicks(5);
    assertThat(nodeA.replica.getCommitIndex()).isLessThan(index);

    cluster.healNetwork();
    cluster.partitionedNodes = Set.of(nodeB, nodeC);
    cluster.runUntil(nodeB::isLeader);
    cluster.commitValue();
  }

  @Test
  @DetectsMutation(
      name = "raft-all-voter-same-processes",
      rule = "An all-voter election counts only the processes that granted its pre-vote.")
  void winsAnAllVoterElectionOnlyWithTheProcessesOfItsPreVote() {
    cluster.blockedMessages =
        message ->
            message.getTargetId() == nodeC.id
                && message.getControl().hasVoteRequest()
                && !message.getControl().getVoteRequest().getPreVote();
    cluster.nodes.forEach(node -> node.restartWith(node.disk));
    cluster.drainIo();
    cluster.healNetwork();
    nodeC.restartWith(nodeC.disk);
    cluster.drainIo();
    assertThat(nodeC.replica.getTerm()).isEqualTo(nodeA.replica.getTerm());
    assertThat(cluster.getLeader()).isNull();

    cluster.awaitConvergence(cluster.commitValue());
  }

  @Test
  @DetectsMutation(
      name = "raft-superseded-process",
      rule = "A replaced process is told so, and retires nobody.")
  void tellsAReplacedProcessThatItIsSuperseded() {
    TestNode twin = replaceProcess(nodeB, nodeB.disk.createCopy());
    // No replica remembers the first process after this.
    twin.restartWith(twin.disk);
    cluster.drainIo();
    long lastIndex = nodeA.replica.getLastIndex();
    cluster.healNetwork();

    cluster.runUntil(nodeB.replica::isSuperseded);
    cluster.runTicks(100);
    assertThat(twin.replica.isSuperseded()).isFalse();
    assertThat(nodeA.replica.getLastIndex()).isEqualTo(lastIndex);
  }

  @Test
  @DetectsMutation(
      name = "raft-concurrent-twins",
      rule = "A leader does not alternate between two running processes of a voter.")
  void keepsOneOfTwoTwinsThatBothAnswer() {
    TestCluster twoNodes = TestCluster.startCluster(2);
    TestNode node = twoNodes.getNode(1);
    TestNode twin = twoNodes.startTwin(node, node.disk.createCopy());
    twoNodes.runTicks(200);
    assertThat(List.of(node, twin))
        .filteredOn(process -> process.replica.isSuperseded())
        .hasSize(1);
    twoNodes.commitValue();
  }

  /** Otherwise two processes of one node could depose each other before either is admitted. */
  @Test
  @DetectsMutation(
      name = "raft-leader-twin-request",
      rule = "A vote request of another process of the leader's node deposes nobody.")
  void keepsTheLeaderDespiteAVoteRequestOfItsTwin() {
    cluster.blockedMessages = each -> each.getControl().hasStartNotice();
    cluster.startTwin(nodeA, nodeA.disk.createCopy());
    cluster.runTicks(200);
    assertThat(cluster.getLeader()).isSameAs(nodeA);
  }

  @Test
  @DetectsMutation(
      name = "raft-late-response",
      rule = "A late response of an earlier process retires nobody.")
  void retiresNobodyForALateResponse() {
    nodeB.restartWith(nodeB.disk);
    cluster.deliveredMessages.clear();
    cluster.drainIo();
    List<RaftMessage> lateMessages =
        cluster.deliveredMessages.stream().filter(sent -> sent.getSourceId() == nodeB.id).toList();
    for (int count = 0; count < 2; count++) {
      nodeB.restartWith(nodeB.disk);
      cluster.drainIo();
    }
    long lastIndex = nodeA.replica.getLastIndex();

    lateMessages.forEach(cluster::deliverMessage);
    cluster.runTicks(20);
    assertThat(nodeA.replica.getLastIndex()).isEqualTo(lastIndex);
    assertThat(nodeB.replica.isSuperseded()).isFalse();
  }

  @Test
  void startsFromALogAndVoteWithoutNonces() {
    var upgraded = new TestCluster(4, 3, RaftOptions.DEFAULT, 1);
    upgraded.sentMessages.clear();
    var membership = Membership.newBuilder().addAllVoterIds(List.of(0, 1, 2, 3)).setEpoch(7);
    Entry entry = Entry.newBuilder().setIndex(1).setTerm(3).setMembership(membership).build();
    HardState vote = HardState.newBuilder().setTerm(3).setVotedFor(1).build();
    for (TestNode node : upgraded.nodes) {
      node.disk.storeWrite(
          new LogWrite(1, vote, null, List.of(LogEntry.fromProto(entry))), Integer.MAX_VALUE);
      node.restartWith(node.disk);
    }
    upgraded.awaitConvergence(upgraded.commitValue());
    assertThat(upgraded.getLeader().replica.getMembership().getEpoch()).isEqualTo(7);
  }

  /** Cuts node off, and returns the twin that is admitted in its place. */
  private TestNode replaceProcess(TestNode node, FakeDisk disk) {
    cluster.partitionedNodes = Set.of(node);
    TestNode twin = cluster.startTwin(node, disk);
    cluster.runUntil(() -> !twin.replica.isRecovering());
    return twin;
  }

  private static RaftMessage copyAsUnadmittedTwin(RaftMessage message) {
    var copy = new UnsafeBuffer(new byte[message.getBuffer().capacity()]);
    copy.putBytes(0, message.getBuffer(), 0, copy.capacity());
    new HeaderEncoder().wrap(copy, 0).nonce(message.getNonce() + 2).admissionIndex(0);
    return new RaftMessage().wrapBuffer(copy);
  }
}
