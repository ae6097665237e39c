package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.NodeGrid;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.testing.KnownBug;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Reads of all shards keep the entry node busy. It shares no group, row or column with the leader,
 * so with two hops only the chunks of a large commit take the direct link between them.
 */
final class TwoHopCutLinkTest extends ScriptedTest {
  private static final int NODE_COUNT = 25;
  private static final int ENTRY_ID = 6;
  private static final int LEADER_ID = 19;
  private static final int LARGE_VALUE_BYTES = 300_000;
  private static final int SHARDS_PER_READ = 5;
  private static final Duration READ_INTERVAL = Duration.ofMillis(2);

  /** A node with spare CPU time shortens its frame delay, and then returns to direct links. */
  private static final Duration REQUEST_COST = READ_INTERVAL.multipliedBy(4).dividedBy(5);

  /** These reads last longer than the timeout of a commit. */
  private static final int MAX_READS_PER_COMMIT = 15_000;

  private int readKeyCount;

  @Test
  void commitsALargeValueAcrossACutLinkWithTwoHops() {
    startTwoHops();
    cluster.getNetwork().cutLink(ENTRY_ID, LEADER_ID);
    assertCommitted(commitBesideReads(/* valueBytes= */ 100));

    Response response = commitBesideReads(LARGE_VALUE_BYTES);

    KnownBug.expectFailure("H982", "UNKNOWN", () -> assertCommitted(response));
  }

  @Test
  void commitsALargeValueAcrossAnIntactLinkWithTwoHops() {
    startTwoHops();

    assertCommitted(commitBesideReads(LARGE_VALUE_BYTES));
  }

  @Test
  void commitsALargeValueAcrossACutLinkWithoutTwoHops() {
    startReads(LoopOptions.DEFAULT);
    cluster.getNetwork().cutLink(ENTRY_ID, LEADER_ID);

    assertCommitted(commitBesideReads(LARGE_VALUE_BYTES));
    assertThat(cluster.getEventCounts().get("tick_aggregated")).isZero();
  }

  private void startTwoHops() {
    startReads(LoopOptions.DEFAULT.withMaxFrameRate(500));
    assertThat(cluster.getEventCounts().get("tick_aggregated")).isPositive();
    assertThat(new NodeGrid(cluster.getMap()).findCommonNeighbor(ENTRY_ID, LEADER_ID, false))
        .isNotEqualTo(NodeGrid.NO_NODE);
  }

  private void startReads(LoopOptions options) {
    startCluster(ClusterConfig.create(NODE_COUNT, NODE_COUNT).withOptions(options));
    cluster.disableJitter();
    cluster.getNode(ENTRY_ID).setCpuCostFactor(1);
    cluster.getNode(ENTRY_ID).setRequestCost(REQUEST_COST);
    for (int count = 0; count < SECOND.multipliedBy(2).dividedBy(READ_INTERVAL); count++) {
      sendRead();
    }
  }

  private Response commitBesideReads(int valueBytes) {
    ByteString value = ByteString.copyFrom(new byte[valueBytes]);
    CompletableFuture<Response> response =
        cluster.sendRequest(
            ENTRY_ID,
            createCommit(LEADER_ID, Steps.put(getKey(LEADER_ID, "note"), value, Versions.ANY)));
    for (int count = 0; count < MAX_READS_PER_COMMIT && !response.isDone(); count++) {
      sendRead();
    }
    assertThat(response).isDone();
    return response.join();
  }

  /** Reads the next shards in rotation through the entry node, and runs for READ_INTERVAL. */
  private void sendRead() {
    var read = ReadRequest.newBuilder();
    for (int count = 0; count < SHARDS_PER_READ; count++) {
      read.addKeys(getKey(readKeyCount++ % NODE_COUNT, "counter"));
    }
    var _ = cluster.sendRequest(ENTRY_ID, Request.newBuilder().setRead(read).build());
    cluster.runFor(READ_INTERVAL);
  }
}
