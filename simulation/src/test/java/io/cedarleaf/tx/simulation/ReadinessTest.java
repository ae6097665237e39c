package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.raft.Memberships;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leadership transfer leaves the nodes ready, and an outage does not. Node 0 leads shard 0. */
class ReadinessTest extends ScriptedTest {
  @BeforeEach
  void startIdleCluster() {
    startCluster(3, 1);
    cluster.disableLeaderBalancing();
  }

  @Test
  void nodesStayReadyDuringTransfer() {
    assertThat(cluster.requestLeader(0, 2)).isFalse();

    boolean wasUnready =
        cluster.runUntil(
            () -> !cluster.getNodes().stream().allMatch(SimulatedNode::isReady), SECOND);

    assertThat(wasUnready).as("a node was not ready").isFalse();
    assertThat(cluster.findLeader(0)).hasValue(2);
  }

  @Test
  @DetectsMutation(
      name = "readiness-transfer-timeout",
      rule = "A replica is not ready once a leadership transfer has timed out.")
  void nodeIsNotReadyAfterTransferTimesOut() {
    assertThat(cluster.requestLeader(0, 2)).isFalse();
    waitUntilLeaderIsUnknown(2);
    MessageRule rule = isolateReplica(2);

    cluster.runFor(Duration.ofMillis(500));

    assertThat(cluster.runUntil(cluster.getNode(2)::isReady, SECOND.multipliedBy(5))).isFalse();
    rule.stop();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  @DetectsMutation(
      name = "readiness-transfer-term",
      rule = "A replica that loses its leader within a term is not ready.")
  void nodeIsNotReadyOnceIsolatedReplicaKnowsNoLeader(int nodeId) {
    MessageRule rule = isolateReplica(nodeId);

    waitUntilLeaderIsUnknown(nodeId);

    assertThat(cluster.getNode(nodeId).isReady()).isFalse();
    rule.stop();
  }

  @Test
  void nodeIsNotReadyOnceLeaderIsDownJustAfterTransfer() {
    cluster.moveLeader(0, 2);
    cluster.waitUntil("node 0 follows node 2", () -> getStatus(0).getLeaderId() == 2);
    cluster.getNode(2).kill();
    cluster.getNode(0).reportNodeDown(2);

    waitUntilLeaderIsUnknown(0);

    assertThat(cluster.getNode(0).isReady()).isFalse();
    cluster.getNode(2).start();
  }

  /** Drops the Raft messages of shard 0 from and to nodeId. */
  private MessageRule isolateReplica(int nodeId) {
    return cluster
        .getNetwork()
        .dropMessages(
            Envelope.matching(
                RaftMessage.class,
                message ->
                    message.getGroup() == 0
                        && (message.getSourceId() == nodeId || message.getTargetId() == nodeId)));
  }

  private void waitUntilLeaderIsUnknown(int nodeId) {
    assertThat(
            cluster.runUntil(
                () -> getStatus(nodeId).getLeaderId() == Memberships.NO_NODE,
                SECOND.multipliedBy(5)))
        .isTrue();
  }

  private ReplicaStatus getStatus(int nodeId) {
    return cluster.getNode(nodeId).getReplicaStatuses().getFirst();
  }
}
