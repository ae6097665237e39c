package io.cedarleaf.tx.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A start of a local cluster after one that timed out, or beside a concurrent one. */
class ClusterStartTest {
  @TempDir private Path directory;
  private LocalCluster cluster;

  @BeforeEach
  void startWithoutWaiting() throws IOException {
    cluster = new TestCluster(directory, 1, 1).processes;
    assertThatThrownBy(() -> cluster.start(Duration.ZERO)).hasMessageContaining("is not ready");
  }

  @AfterEach
  void killNodes() throws IOException, InterruptedException {
    cluster.kill();
  }

  @Test
  @DetectsMutation(
      name = "operator-founding-once",
      rule = "A local cluster is founded only in a directory without settings.")
  void doesNotRecreateClusterThatFormedAfterTheTimeout() throws Exception {
    cluster.waitUntil(ClusterStatus::hasRecovered, LocalCluster.START_TIMEOUT);
    cluster.getNode(0).killAndWipe();

    assertThatThrownBy(() -> cluster.start(LocalCluster.START_TIMEOUT))
        .hasMessageContaining("has held a cluster");
  }

  @Test
  void finishesInterruptedFounding() throws Exception {
    cluster.kill();

    assertThat(cluster.start(LocalCluster.START_TIMEOUT)).containsExactly(0);
  }

  @Test
  @DetectsMutation(
      name = "operator-concurrent-start",
      rule = "A start does not replace the settings of a concurrent one.")
  void keepsNodeThatConcurrentStartHasAdded() throws Exception {
    LocalCluster smaller = cluster;
    cluster =
        new LocalCluster(
            directory, LocalCluster.readSettings(directory).orElseThrow().withNodeCount(2));
    cluster.start(LocalCluster.START_TIMEOUT);

    assertThatThrownBy(() -> smaller.start(LocalCluster.START_TIMEOUT))
        .hasMessageContaining("--nodes 2");
    assertThat(LocalCluster.readSettings(directory).orElseThrow().nodeCount()).isEqualTo(2);
  }
}
