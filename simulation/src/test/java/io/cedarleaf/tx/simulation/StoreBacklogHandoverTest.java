package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.server.loop.context.LoopOptions;
import org.junit.jupiter.api.Test;

class StoreBacklogHandoverTest {
  /** A loop writes its groups' checkpoints in the tick that sends its reports. */
  @Test
  void handsLeadershipToReplicasWhoseStoreBacklogIsFullAtEachReport() {
    LoopOptions defaults = LoopOptions.DEFAULT;
    var options =
        new LoopOptions(
            defaults.transactions(),
            defaults.raft(),
            defaults.log(),
            defaults.retention(),
            /* maxStoreBacklogBytes= */ 100,
            defaults.snapshotChunkBytes(),
            defaults.batching(),
            defaults.scrub());
    var load = new PlacementTestCluster(ClusterConfig.create(3, 51).withOptions(options), 400, 1);
    load.runLoad(2);
    assertThat(load.getLeaderCount(0)).isPositive();

    load.cluster.getNode(0).setDraining(true);
    load.runLoad(3);

    assertThat(load.getLeaderCount(0)).isZero();
  }
}
