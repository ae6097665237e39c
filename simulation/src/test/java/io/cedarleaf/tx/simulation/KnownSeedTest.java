package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Seeds that have reached a bug. Any change of the schedule can make such a seed miss its bug. */
class KnownSeedTest {
  @Test
  void followerWithDivergentLogCatchesUp() {
    assertThat(Simulation.runSeed(99_602).failure()).isNull();
  }

  @Test
  void damagedReplicaAcceptsSnapshotAtIndexZeroAfterAnUpgrade() {
    assertThat(Simulation.runSeed(21_813).failure()).isNull();
  }
}
