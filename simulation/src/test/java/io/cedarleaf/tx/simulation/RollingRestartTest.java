package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.simulation.MeteredLoad.Phase;
import io.cedarleaf.tx.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Restarts of all nodes in turn at 60% of the capacity (H330). A new process is slow as a leader
 * until it has led for a while, so it looks idle as long as it only follows.
 */
class RollingRestartTest extends ScriptedTest {
  private static final int SHARD_COUNT = 24;
  private static final double COST_FACTOR = 70;
  private static final int STEP_MILLIS = 100;

  /** The work of a new process as a leader takes this much longer at first. */
  private static final double COLD_SURCHARGE = 3;

  private static final int COLD_MILLIS = 25_000;

  /** The viral counter's part of the work of all leaders. */
  private static final double VIRAL_WORK_SHARE = 0.4;

  private final int viralShard = ShardMap.createInitial(SHARD_COUNT).getShard("citation/viral");
  private final List<Phase> phases = new ArrayList<>();
  private final Map<Integer, Integer> leadingMillisByRestartedId = new HashMap<>();
  private MeteredLoad load;
  private int saveRate;

  @BeforeEach
  void startLoad() {
    startCluster(3, SHARD_COUNT);
    cluster.moveLeader(viralShard, 0);
    load = new MeteredLoad(cluster, /* readsPerSave= */ 2, /* seed= */ 1);
    load.setCpuCostFactor(COST_FACTOR);
    cluster.runFor(Duration.ofSeconds(40));
    saveRate = (int) (0.6 * load.measureCapacity(256, 1));
    runLoad(1_000);
  }

  @Test
  void failsNoRequestWithADrainBeforeEachStop() {
    for (SimulatedNode node : cluster.getNodes()) {
      node.setDraining(true);
      runLoadUntil(() -> cluster.getGroups().noneMatch(group -> isLeader(node, group)));
      restartNode(node);
    }
    runLoad(5_000);
    load.waitUntilIdle();

    assertThat(phases.stream().mapToLong(Phase::getFailedCount).sum()).isZero();
  }

  @Test
  void failsNoRequestWithoutDrains() {
    cluster.getNodes().forEach(this::restartNode);
    runLoad(5_000);
    load.waitUntilIdle();

    long failedCount = phases.stream().mapToLong(Phase::getFailedCount).sum();
    KnownBug.expectFailure(
        "H330", "failed requests", () -> assertThat(failedCount).as("failed requests").isZero());
  }

  @Test
  void givesTheViralCounterToTheOlderProcessAtASignal() {
    restartNode(cluster.getNode(1));
    cluster.getNode(0).stopGracefully();
    runLoadUntil(() -> !cluster.getNode(0).isRunning());

    assertThat(cluster.waitForLeader(viralShard)).isEqualTo(2);
    load.waitUntilIdle();
  }

  private void restartNode(SimulatedNode node) {
    node.stopGracefully();
    runLoadUntil(() -> !node.isRunning());
    runLoad(1_000);
    node.start();
    leadingMillisByRestartedId.put(node.getId(), 0);
    runLoadUntil(node::isReady);
    runLoad(1_000);
  }

  private void runLoadUntil(BooleanSupplier condition) {
    for (int count = 0; count < 1_200 && !condition.getAsBoolean(); count++) {
      runLoad(STEP_MILLIS);
    }
    assertThat(condition.getAsBoolean()).as("the condition after 120 s of load").isTrue();
  }

  private void runLoad(int durationMillis) {
    for (int count = 0; count < durationMillis / STEP_MILLIS; count++) {
      leadingMillisByRestartedId.replaceAll(this::updateCostFactor);
      phases.add(load.runPhase(saveRate, STEP_MILLIS));
    }
  }

  /** Returns the new value of leadingMillis. */
  private int updateCostFactor(int nodeId, int leadingMillis) {
    SimulatedNode node = cluster.getNode(nodeId);
    long leaderCount = cluster.getGroups().filter(group -> isLeader(node, group)).count();
    double workShare =
        (1 - VIRAL_WORK_SHARE) * leaderCount / SHARD_COUNT
            + (isLeader(node, viralShard) ? VIRAL_WORK_SHARE : 0);
    // A follower does a quarter of a leader's work, which has been compiled during the catch-up.
    double leaderPart = workShare / (workShare + (1 - workShare) / 4);
    double coldness = Math.max(0, 1 - (double) leadingMillis / COLD_MILLIS);
    node.setCpuCostFactor(COST_FACTOR * (1 + COLD_SURCHARGE * coldness * leaderPart));
    return leadingMillis + (leaderCount > 0 ? STEP_MILLIS : 0);
  }

  private boolean isLeader(SimulatedNode node, int group) {
    return cluster.findLeader(group).orElse(-1) == node.getId();
  }
}
