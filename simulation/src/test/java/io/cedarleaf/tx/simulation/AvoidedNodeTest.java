package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Response.avoided, which moves a client's waiting calls to other nodes. */
class AvoidedNodeTest extends ScriptedTest {
  @Test
  void isSetOnlyByASlowNodeAndOnlyUntilItHasRecovered() {
    startCluster(3, 3);
    var load = new MeteredLoad(cluster, /* readsPerSave= */ 0, /* seed= */ 1);
    assertThat(isAvoided(0)).isFalse();

    cluster.getNode(0).setDiskDelay(Duration.ofMillis(200));
    load.runPhase(/* saveRate= */ 50, 4_000);
    assertThat(isAvoided(0)).isTrue();
    assertThat(isAvoided(1)).isFalse();

    cluster.getNode(0).setDiskDelay(Duration.ZERO);
    load.runPhase(/* saveRate= */ 50, 8_000);
    load.waitUntilIdle();
    assertThat(isAvoided(0)).isFalse();
  }

  private boolean isAvoided(int nodeId) {
    CompletableFuture<Response> response = cluster.sendRequest(nodeId, createRead(0));
    cluster.waitUntil("the read has ended", response::isDone);
    return response.join().getAvoided();
  }
}
