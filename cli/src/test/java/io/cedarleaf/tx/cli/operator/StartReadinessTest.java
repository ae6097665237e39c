package io.cedarleaf.tx.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartReadinessTest {
  @TempDir Path directory;

  /** The warm-up lengthens the interval between the node's recovery and its readiness. */
  @Test
  void startReturnsOnlyOnceNodeIsReady() throws Exception {
    var cluster =
        new LocalCluster(
            directory,
            new LocalCluster.Settings(
                /* nodeCount= */ 1,
                /* shardCount= */ 1,
                LocalCluster.Settings.findFreeBasePort(1),
                List.of("-Xmx512m", "-XX:TieredStopAtLevel=1"),
                List.of("--loops=1", "--store-memory-mib=64", "--warm-up=4s")));
    try {
      cluster.start(LocalCluster.START_TIMEOUT);

      String endpoint = cluster.getEndpoints().getFirst();
      assertThat(TestCluster.sendRequest(endpoint, "GET", "/readyz", "").status()).isEqualTo(200);
    } finally {
      cluster.kill();
    }
  }
}
