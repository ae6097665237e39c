package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 2 returns, and needs a snapshot of each shard. */
class InstallPacingTest extends ScriptedTest {
  private static final int SHARD_COUNT = 4;

  @Test
  void installsAllSnapshotsAtOnceWithSpareSpace() {
    restartOutdatedNode(/* availablePercent= */ 50);

    assertThat(countInstalls()).isGreaterThanOrEqualTo(SHARD_COUNT);
  }

  @Test
  @DetectsMutation(
      name = "repair-install-awaits-collection",
      rule = "Below two reserves, the collector gets time between two installs.")
  void leavesTimeForTheCollectorOnALowDisk() {
    restartOutdatedNode(/* availablePercent= */ 15);

    assertThat(countInstalls()).isBetween(1L, SHARD_COUNT - 1L);
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(cluster.getNode(2).getReplicaStatuses()).noneMatch(status -> status.getRecovering());
  }

  private void restartOutdatedNode(int availablePercent) {
    startCluster(3, SHARD_COUNT);
    IntStream.range(0, SHARD_COUNT).forEach(this::commitAdd);
    cluster.runFor(Duration.ofSeconds(35));
    SimulatedNode node = cluster.getNode(2);
    node.kill();
    IntStream.range(0, SHARD_COUNT).forEach(this::commitAdd);
    cluster.runFor(Duration.ofMinutes(3));
    FullDiskTest.setAvailablePercent(node, availablePercent);
    node.start();
    cluster.runFor(Duration.ofSeconds(5));
  }

  private long countInstalls() {
    return cluster.getEventCounts().get("snapshot_installed");
  }
}
