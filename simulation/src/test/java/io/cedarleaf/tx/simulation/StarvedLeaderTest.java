package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.simulation.MeteredLoad.Phase;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * One triple of a large cluster, whose nodes each lead one shard. The viral counter's host
 * withholds CPU time, but a second one does too, so no node counts as slow (H215).
 */
class StarvedLeaderTest extends ScriptedTest {
  private static final int SHARD_COUNT = 3;
  private static final double COST_FACTOR = 50;
  private static final Duration STEAL_PERIOD = Duration.ofMillis(40);

  private final int viralShard = ShardMap.createInitial(SHARD_COUNT).getShard("citation/viral");
  private MeteredLoad load;
  private int starvedId;
  private double capacity;

  @BeforeEach
  void startLoad() {
    startCluster(3, SHARD_COUNT);
    starvedId = cluster.waitForLeader(viralShard);
    load = new MeteredLoad(cluster, /* readsPerSave= */ 2, /* seed= */ 1);
    load.setCpuCostFactor(COST_FACTOR);
    // Until then, leaders count as cold, and no request is shed.
    cluster.runFor(Duration.ofSeconds(40));
    capacity = load.measureCapacity(512, 1);
    // For 10 s after the refusals of that measurement, a loop would shed load sooner.
    cluster.runFor(Duration.ofSeconds(10));
  }

  @Test
  void movesTheOnlyShardBeforeItsLeaderRefusesRequests() {
    int saveRate = (int) (0.7 * capacity);
    load.runPhase(saveRate, 2_000);
    stealCpu(0.4);
    Phase starved = load.runPhase(saveRate, 12_000);
    Phase settled = load.runPhase(saveRate, 3_000);
    load.waitUntilIdle();

    assertThat(starved.getFailedCount() + settled.getFailedCount()).isZero();
    assertThat(cluster.waitForLeader(viralShard)).isEqualTo((starvedId + 2) % 3);
    assertThat(settled.getSaves().p99Millis()).isLessThan(500);
  }

  @Test
  void movesAnOrdinaryShardOffASlowProcessor() {
    int shard = (viralShard + 1) % SHARD_COUNT;
    int slowId = cluster.waitForLeader(shard);
    int saveRate = (int) (0.65 * capacity);
    load.runPhase(saveRate, 2_000);
    cluster.getNode(slowId).setCpuCostFactor(2 * COST_FACTOR);
    Phase phase = load.runPhase(saveRate, 12_000);
    load.waitUntilIdle();

    assertThat(phase.getFailedCount()).isZero();
    assertThat(cluster.waitForLeader(shard)).isNotEqualTo(slowId);
  }

  @Test
  void movesAllLeadersAtALightLoadAndThenRests() {
    int saveRate = (int) (0.02 * capacity);
    stealCpu(0.4);
    load.runPhase(saveRate, 10_000);
    long electionCount = cluster.getEventCounts().get("leadership_started");
    load.runPhase(saveRate, 20_000);
    load.waitUntilIdle();

    assertThat(cluster.getGroups()).noneMatch(group -> cluster.waitForLeader(group) == starvedId);
    assertThat(cluster.getEventCounts()).containsEntry("leadership_started", electionCount);
  }

  @Test
  @DetectsMutation(
      name = "placement-starved-loop",
      rule =
          "A loop that gets far less CPU time than a peer hands over its leaders before it is overloaded.")
  void movesAllLeadersOfAStarvedNodeThatDoesNotCountAsSlow() {
    stealCpu(0.35);
    load.runPhase((int) (0.02 * capacity), 10_000);
    load.waitUntilIdle();

    assertThat(cluster.getEventCounts()).containsEntry("slowness_detected", 0L);
    assertThat(cluster.getGroups()).noneMatch(group -> cluster.waitForLeader(group) == starvedId);
  }

  private void stealCpu(double share) {
    cluster.getNode(starvedId).startStealingCpu(share, STEAL_PERIOD);
    cluster.getNode((starvedId + 1) % 3).startStealingCpu(0.21, STEAL_PERIOD);
  }
}
