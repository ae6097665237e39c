package io.cedarleaf.tx.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.server.loop.context.LoopOptions;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class WarmUpClusterTest {
  @Test
  void commitsSyntheticSavesWhileNodeIsDisconnected(@TempDir Path directory) throws Exception {
    try (var cluster = new WarmUpCluster()) {
      cluster.startNodes(directory, /* loopCount= */ 2, LoopOptions.DEFAULT);
      var load = new WarmUpLoad(cluster);
      sendUntilCommitted(load, 200);

      cluster.disconnectNode(0);
      sendUntilCommitted(load, 400);

      assertThat(load.getRequestCount()).isGreaterThan(load.getCommitCount());
    }
  }

  private static void sendUntilCommitted(WarmUpLoad load, long commitCount)
      throws IOException, InterruptedException {
    while (load.getCommitCount() < commitCount) {
      load.sendRequests(2);
      Thread.sleep(1);
    }
  }
}
