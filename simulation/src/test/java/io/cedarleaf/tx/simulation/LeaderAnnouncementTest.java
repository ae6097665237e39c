package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Cuts the power of a leader, and then uses its shard from hosts that have not noticed. */
final class LeaderAnnouncementTest extends ScriptedTest {
  private static final int NODE_COUNT = 23;
  private static final int SHARD = 7;

  /** Below the time after which a node probes for another leader. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofMillis(40);

  @BeforeEach
  void replaceLeader() {
    startCluster(NODE_COUNT, NODE_COUNT);
    commitAdd(SHARD);
    commitAdd(SHARD);
    cluster.getNode(SHARD).cutPower();
    // The neighbour is on one of the two paths to several nodes.
    cluster.getNode(12).cutPower();
    cluster.runFor(Duration.ofSeconds(2));
  }

  @Test
  @DetectsMutation(
      name = "relay-leader-notice",
      rule = "The neighbours of a new leader pass its announcement on.")
  void tellsEveryNodeOfNewLeader() {
    for (SimulatedNode node : cluster.getNodes()) {
      if (node.isRunning()) {
        // The node's first tick may have to find another timestamp relay.
        assertCommitted(cluster.waitFor(cluster.sendRequest(node.getId(), createAdd(0))));
        assertCommitsPromptly(cluster.sendRequest(node.getId(), createAdd(SHARD)));
      }
    }
  }

  @Test
  void tellsClientWithItsNextClusterMap() {
    commitAdd(0);
    cluster.runFor(Duration.ofMillis(50));

    assertCommitsPromptly(client.execute(createAdd(SHARD)));
  }

  private void assertCommitsPromptly(CompletableFuture<Response> response) {
    assertThat(cluster.runUntil(response::isDone, COMMIT_TIMEOUT)).isTrue();
    assertCommitted(response.join());
  }
}
