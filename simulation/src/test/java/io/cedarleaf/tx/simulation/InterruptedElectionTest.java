package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A voter fails after an all-voter election, before the winner's first entry is replicated. */
class InterruptedElectionTest extends ScriptedTest {
  @Test
  @DetectsMutation(
      name = "raft-all-voter-revokes-admission",
      rule = "A candidate with an all-voter membership ends a voter's admission.")
  void trustEndsTheWaitAlthoughOneVoterHasNeverRestarted() {
    startCluster(3, 1);
    cluster.moveLeader(0, 1);
    // With the shortest log, node 0 cannot win.
    MessageRule entriesToFirstNode = dropEntries(0);
    commitAdd(0);
    MessageRule entriesToOthers = dropEntries(1, 2);
    long term = cluster.getReplicaStatuses(0).getFirst().getTerm();
    List<SimulatedNode> restartedNodes = cluster.getNodes().subList(1, 3);
    restartedNodes.forEach(SimulatedNode::kill);
    restartedNodes.forEach(SimulatedNode::start);
    assertThat(cluster.runUntil(() -> findWinnerId(term) > 0, SECOND.multipliedBy(10))).isTrue();
    int winnerId = findWinnerId(term);
    cluster.runFor(SECOND.dividedBy(10));
    SimulatedNode failedNode = cluster.getNode(3 - winnerId);
    failedNode.kill();
    cluster.runFor(SECOND.multipliedBy(3));
    entriesToFirstNode.stop();
    entriesToOthers.stop();
    cluster.runFor(SECOND.multipliedBy(3));

    assertThat(cluster.getNode(0).getReplicaStatuses().getFirst().getRecovering()).isTrue();
    cluster.getNode(0).trustDisk();
    cluster.getNode(winnerId).trustDisk();
    cluster.runFor(SECOND.multipliedBy(5));

    assertThat(cluster.findLeader(0)).isPresent();
    assertThat(readRecord(0, "counter").getCounter()).isEqualTo(1);
    failedNode.start();
  }

  /** Returns the leader of shard 0 in a term above oldTerm, or -1. */
  private int findWinnerId(long oldTerm) {
    return cluster.getReplicaStatuses(0).stream()
        .filter(status -> status.getTerm() > oldTerm)
        .mapToInt(ReplicaStatus::getLeaderId)
        .max()
        .orElse(-1);
  }

  private MessageRule dropEntries(Integer... targetIds) {
    return cluster
        .getNetwork()
        .dropMessages(
            Envelope.matching(
                RaftMessage.class,
                message ->
                    message.getGroup() == 0
                        && message.hasAppendRequest()
                        && List.of(targetIds).contains(message.getTargetId())));
  }
}
