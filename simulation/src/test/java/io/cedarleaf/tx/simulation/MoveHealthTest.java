package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Slowness;
import io.cedarleaf.tx.server.membership.CommandOutcome;
import io.cedarleaf.tx.server.proto.ComparisonMessage;
import io.cedarleaf.tx.testing.KnownBug;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 3 replaces node 2, while node 0 or node 1 has a fault that its heartbeats do not show. */
class MoveHealthTest extends ScriptedTest {
  private static final int NO_NODE = -1;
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

  @ParameterizedTest(name = "pausedNodeId={0}")
  @ValueSource(ints = {NO_NODE, 1, 2})
  void doesNotSpreadWrongRowOfTheLeader(int pausedNodeId) {
    StoredRows.overwriteRow(cluster.getNode(0), /* rowIndex= */ 0, "wrong");
    cluster.waitUntilReady();
    cluster.moveLeader(0, 0);

    MessageRule digests =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(
                    ComparisonMessage.class,
                    message -> message.hasDigest() && message.getRound().getGroup() == 0));
    startReplacement();
    cluster.waitUntil(
        "a comparison or a promotion",
        () ->
            digests.getMatchCount() > 0
                || cluster.getReplicaStatuses(0).getFirst().getVoterIdsList().contains(3));
    digests.stop();
    if (pausedNodeId != NO_NODE) {
      cluster.getNode(pausedNodeId).setPaused(true);
      cluster.runFor(Duration.ofSeconds(10));
      cluster.getNode(pausedNodeId).setPaused(false);
    }
    cluster.waitUntil("node 2 has left", () -> !cluster.getNode(2).isMember());
    cluster.waitUntilReady();

    for (int nodeId : cluster.getMap().getShards(0).getNodeIdsList()) {
      cluster.moveLeader(0, nodeId);
      assertThat(readRecord(0, "note").getValue()).as("nodeId=%d", nodeId).isEqualTo(VALUE);
    }
  }

  @Test
  void keepsLastCorrectRowWhileAnotherReplicaIsRebuilt() {
    cluster.getNode(2).kill();
    cluster.getNode(2).wipeDisk();
    cluster.runFor(Duration.ofSeconds(30));
    StoredRows.overwriteRow(cluster.getNode(0), /* rowIndex= */ 0, "wrong");
    cluster.moveLeader(0, 0);

    cluster.getNode(2).start();
    cluster.runFor(Duration.ofSeconds(90));
    cluster.moveLeader(0, 1);
    // This read stays out of the history, whose check would fail on it.
    var read = ReadRequest.newBuilder().addKeys(getKey(0, "note"));
    var response = new CompletableFuture<Response>();
    cluster
        .getNode(1)
        .submitRequest(
            Request.newBuilder().setRead(read).setTimeoutMillis(5_000).build(), response::complete);
    String value =
        cluster.waitFor(response).getReadResult().getRecords(0).getValue().toStringUtf8();

    assertCommitted(execute(createCommit(0, Steps.put(getKey(0, "note"), VALUE, Versions.ANY))));
    KnownBug.expectFailure("L25", "wrong", () -> assertThat(value).isEqualTo("right"));
  }

  @Test
  void finishesAlthoughOneVoterSendsNoDigest() {
    cluster
        .getNetwork()
        .dropMessages(
            Envelope.matching(ComparisonMessage.class, ComparisonMessage::hasDigest)
                .and(envelope -> envelope.sourceId() == 2));

    startReplacement();

    assertThat(cluster.runUntil(() -> !cluster.getNode(2).isMember(), Duration.ofSeconds(60)))
        .isTrue();
  }

  @Test
  void keepsHealthyVoterWhileDiskOfAnotherIsBlocked() {
    cluster.getNode(1).setDiskStalled(true);
    commitAdd(0);
    cluster.waitUntil(
        "node 1 is slow", () -> cluster.getNode(1).getSlowResource() == Slowness.Resource.DISK);

    startReplacement();
    cluster.runFor(Duration.ofSeconds(60));

    assertThat(cluster.getNode(0).getReplicaStatuses().getFirst().getVoterIdsList()).contains(2, 3);
    cluster.getNode(1).setDiskStalled(false);
    cluster.waitUntil("node 2 has left", () -> !cluster.getNode(2).isMember());
  }

  @Test
  void finishesBesideSlowVoterThatStoresEveryEntry() {
    cluster.getNode(1).setDiskDelay(Duration.ofMillis(100));
    cluster.waitUntil(
        "node 1 is slow", () -> cluster.getNode(1).getSlowResource() == Slowness.Resource.DISK);

    startReplacement();

    assertThat(cluster.runUntil(() -> !cluster.getNode(2).isMember(), Duration.ofSeconds(20)))
        .isTrue();
  }

  private void startReplacement() {
    operator.joinSpareNodes();
    cluster.waitUntil(
        "the decommission is accepted",
        () -> operator.decommissionNode(2) instanceof CommandOutcome.Applied);
  }
}
