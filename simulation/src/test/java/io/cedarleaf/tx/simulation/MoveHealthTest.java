package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.api.proto.Slowness;
import io.cedarleaf.tx.server.membership.CommandOutcome;
import io.cedarleaf.tx.server.proto.ComparisonMessage;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 3 replaces node 2, while node 0 or node 1 has a fault that its heartbeats do not show. */
class MoveHealthTest extends ScriptedTest {
  private static final ByteString VALUE = ByteString.copyFromUtf8("right");

  private SimulatedOperator operator;

  @BeforeEach
  void writeNoteAndTruncateLogs() {
    MoveSettings settings =
        MoveSettings.newBuilder()
            .setRebuildDelayMillis(300_000)
            .setMaxMoveCount(16)
            .setBytesPerSecond(1 << 20)
            .build();
    startCluster(ClusterConfig.create(3, 1).withMoves(1, settings));
    operator = new SimulatedOperator(cluster);
    assertCommitted(execute(createCommit(0, Steps.put(getKey(0, "note"), VALUE, Versions.ABSENT))));
    // This also ends the first comparison pass. The next one is hours away.
    cluster.runFor(Duration.ofSeconds(70));
  }

  @Test
  void doesNotSpreadWrongRowOfTheLeader() {
    StoredRows.overwriteRow(cluster.getNode(0), /* rowIndex= */ 0, "wrong");
    cluster.waitUntilReady();
    cluster.moveLeader(0, 0);

    startReplacement();
    cluster.waitUntil("node 2 has left", () -> !cluster.getNode(2).isMember());
    cluster.waitUntilReady();

    for (int nodeId : cluster.getMap().getShards(0).getNodeIdsList()) {
      cluster.moveLeader(0, nodeId);
      assertThat(readRecord(0, "note").getValue()).as("nodeId=%d", nodeId).isEqualTo(VALUE);
    }
  }

  @Test
  void finishesAlthoughOneVoterSendsNoDigest() {
    cluster
        .getNetwork()
        .dropMessages(
            Envelope.matching(ComparisonMessage.class, ComparisonMessage::hasDigest)
                .and(envelope -> envelope.sourceId() == 2));

    startReplacement();

    assertThat(cluster.runUntil(() -> !cluster.getNode(2).isMember(), Duration.ofSeconds(30)))
        .isTrue();
  }

  @Test
  void keepsHealthyVoterWhileDiskOfAnotherIsBlocked() {
    cluster.getNode(1).setDiskStalled(true);
    commitAdd(0);
    cluster.waitUntil(
        "node 1 is slow", () -> cluster.getNode(1).getSlowResource() == Slowness.Resource.DISK);

    startReplacement();
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getNode(0).getReplicaStatuses().getFirst().getVoterIdsList()).contains(2, 3);
    cluster.getNode(1).setDiskStalled(false);
    cluster.waitUntil("node 2 has left", () -> !cluster.getNode(2).isMember());
  }

  private void startReplacement() {
    operator.joinSpareNodes();
    cluster.waitUntil(
        "the decommission is accepted",
        () -> operator.decommissionNode(2) instanceof CommandOutcome.Applied);
  }
}
