package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.simulation.MeteredLoad.Phase;
import org.junit.jupiter.api.Test;

/** Changes of leader in a row, on shards whose reads keep their read ceilings ahead. */
class DrainPauseTest extends ScriptedTest {
  private static final int SHARD_COUNT = 18;
  private static final int SAVE_RATE = 600;

  @Test
  void delaysNoSaveBeyondOneReadCeilingWhileTheOracleNodeDrains() {
    startCluster(3, SHARD_COUNT);
    var load = new MeteredLoad(cluster, /* readsPerSave= */ 2, /* seed= */ 1);
    load.runPhase(SAVE_RATE, 1_500);
    int nodeId = cluster.waitForLeader(SHARD_COUNT);
    cluster.getNode(nodeId).setDraining(true);

    Phase phase = load.runPhase(SAVE_RATE, 2_000);
    load.waitUntilIdle();

    assertThat(cluster.waitForLeader(SHARD_COUNT)).isNotEqualTo(nodeId);
    assertThat(phase.getFailedCount()).isZero();
    assertThat(phase.getSaves().maxMillis()).isLessThan(300);
  }
}
