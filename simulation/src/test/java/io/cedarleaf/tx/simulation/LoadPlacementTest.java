package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Leaders follow the measured CPU utilization, and a hot shard stays where it is. */
class LoadPlacementTest {
  private static final int SHARD_COUNT = 24;
  private static final int SAVE_RATE = 100;

  /** Makes SAVE_RATE load the loops, so that few requests need to be simulated. */
  private static final double COST_FACTOR = 20;

  private final PlacementTestCluster load =
      new PlacementTestCluster(ClusterConfig.create(3, SHARD_COUNT), SAVE_RATE, 1);
  private final SimulatedCluster cluster = load.cluster;
  private final int viralNodeId = cluster.waitForLeader(load.getViralShard());

  @Test
  void movesOtherLeadersAwayFromABusyNodeAndThenRests() {
    setCostFactors(COST_FACTOR);
    cluster.getNode(viralNodeId).setCpuCostFactor(1.6 * COST_FACTOR);
    long initialCount = load.getLeaderCount(viralNodeId);
    load.runLoad(25);
    long electionCount = load.getEventCount("leadership_started");
    load.runLoad(10);

    assertThat(load.getLeaderCount(viralNodeId)).isLessThan(initialCount - 2);
    assertThat(cluster.waitForLeader(load.getViralShard())).isEqualTo(viralNodeId);
    assertThat(load.getEventCount("leadership_started")).isEqualTo(electionCount);
    assertThat(load.getEventCount("slowness_detected")).isZero();
  }

  @Test
  void movesAllLeadersAwayFromASaturatedNodeThatSharesItsCoreAndThenRests() {
    setCostFactors(COST_FACTOR / 2);
    cluster.getNode(viralNodeId).setCpuCostFactor(COST_FACTOR);
    shareCore(cluster, cluster.getNode(viralNodeId));
    load.runLoad(8);
    long electionCount = load.getEventCount("leadership_started");
    load.runLoad(7);

    assertThat(load.getLeaderCount(viralNodeId)).isZero();
    assertThat(load.getEventCount("leadership_started")).isEqualTo(electionCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movesTheOnlyShardOfASaturatedLoopOnlyIfItSharesItsCore(boolean sharesCore) {
    var single = new PlacementTestCluster(ClusterConfig.create(3, 1), SAVE_RATE, 1);
    SimulatedNode leader = single.cluster.getNode(single.cluster.waitForLeader(0));
    leader.setCpuCostFactor((sharesCore ? 6 : 14) * COST_FACTOR);
    if (sharesCore) {
      shareCore(single.cluster, leader);
    }
    single.runLoad(8);

    assertThat(single.getEventCount("slowness_detected")).isZero();
    assertThat(single.cluster.waitForLeader(0) != leader.getId()).isEqualTo(sharesCore);
  }

  @Test
  void returnsAllButTheHotShardToARestartedNode() {
    setCostFactors(COST_FACTOR);
    load.runLoad(2);
    cluster.getNode(viralNodeId).kill();
    load.runLoad(3);
    int successorId = cluster.waitForLeader(load.getViralShard());
    cluster.getNode(viralNodeId).start();
    load.runLoad(15);

    assertThat(load.getLeaderCount(viralNodeId)).isGreaterThanOrEqualTo(SHARD_COUNT / 3 - 1);
    assertThat(cluster.waitForLeader(load.getViralShard())).isEqualTo(successorId);
  }

  @Test
  @DetectsMutation(
      name = "placement-slow-start",
      rule = "A process in slow start gets its leaders in small steps.")
  void givesARestartedNodeItsLeadersInSmallStepsAndNotTheOracle() {
    setCostFactors(1.5 * COST_FACTOR);
    SimulatedNode node = cluster.getNode(cluster.waitForLeader(SHARD_COUNT));
    node.kill();
    load.runLoad(5);
    node.start();
    List<Long> leaderCounts = new ArrayList<>();
    for (int second = 0; second < 25; second++) {
      load.runLoad(1);
      leaderCounts.add(load.getLeaderCount(node.getId()));
    }

    assertThat(leaderCounts.stream().filter(count -> count > 0).findFirst().orElseThrow())
        .isLessThanOrEqualTo(2);
    assertThat(leaderCounts.getLast()).isGreaterThanOrEqualTo(SHARD_COUNT / 4);
    assertThat(cluster.waitForLeader(SHARD_COUNT)).isNotEqualTo(node.getId());
  }

  @Test
  void evictsNobodyUnderOverload() {
    setCostFactors(5 * COST_FACTOR);
    load.runLoad(8);

    assertThat(load.getEventCount("slowness_detected")).isZero();
  }

  @Test
  void keepsLeadersOnASlowDiskThatTheQuorumOfBusyLoopsNeeds() {
    setCostFactors(COST_FACTOR);
    cluster.getNode((viralNodeId + 1) % 3).kill();
    load.runLoad(5);
    SimulatedNode slowNode = cluster.getNode((viralNodeId + 2) % 3);
    slowNode.setDiskDelay(Duration.ofMillis(60));
    load.runLoad(4);

    assertThat(load.getEventCount("slowness_detected")).isOne();
    assertThat(load.getLeaderCount(slowNode.getId())).isGreaterThan(SHARD_COUNT / 3);
  }

  @Test
  void evacuatesOntoSaturatedLoopsOnlyOnceTheDelayPersists() {
    setCostFactors(4 * COST_FACTOR);
    load.runLoad(5);
    SimulatedNode slowNode = cluster.getNode((viralNodeId + 1) % 3);
    long initialCount = load.getLeaderCount(slowNode.getId());
    slowNode.setDiskDelay(Duration.ofMillis(200));
    load.runLoad(2);
    assertThat(load.getEventCount("slowness_detected")).isOne();
    assertThat(load.getLeaderCount(slowNode.getId())).isEqualTo(initialCount);

    load.runLoad(6);
    assertThat(load.getLeaderCount(slowNode.getId())).isZero();
  }

  @Test
  void evacuatesABlockedDiskEvenOntoSaturatedLoops() {
    setCostFactors(5 * COST_FACTOR);
    load.runLoad(3);
    cluster.getNode(viralNodeId).setDiskStalled(true);
    load.runLoad(5);

    assertThat(load.getLeaderCount(viralNodeId)).isZero();
  }

  @Test
  void refillsAnEvacuatedLoopInOneStepAndThenRests() {
    setCostFactors(1.5 * COST_FACTOR);
    SimulatedNode node = cluster.getNode((viralNodeId + 1) % 3);
    load.runLoad(2);
    node.setDiskDelay(Duration.ofMillis(60));
    load.runLoad(2);
    node.setDiskDelay(Duration.ZERO);
    assertThat(load.getLeaderCount(node.getId())).isLessThan(3);
    load.runLoad(14);
    assertThat(load.getLeaderCount(node.getId())).isGreaterThanOrEqualTo(SHARD_COUNT / 4);

    load.runLoad(10);
    long electionCount = load.getEventCount("leadership_started");
    load.runLoad(10);
    assertThat(load.getEventCount("leadership_started")).isEqualTo(electionCount);
  }

  /** Lets node run for under half of the time. */
  static void shareCore(SimulatedCluster cluster, SimulatedNode node) {
    node.setPaused(true);
    cluster.getEvents().schedule(Duration.ofMillis(50), () -> node.setPaused(false));
    cluster.getEvents().schedule(Duration.ofMillis(90), () -> shareCore(cluster, node));
  }

  private void setCostFactors(double factor) {
    cluster.getNodes().forEach(node -> node.setCpuCostFactor(factor));
  }
}
