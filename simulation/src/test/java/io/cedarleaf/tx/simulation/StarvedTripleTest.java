package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.server.membership.Placement;
import io.cedarleaf.tx.simulation.MeteredLoad.Phase;
import io.cedarleaf.tx.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Six nodes with the production placement, which forms two triples, at 70% of the capacity. */
class StarvedTripleTest extends ScriptedTest {
  private static final int NODE_COUNT = 6;
  private static final int SHARD_COUNT = 12;
  private static final double COST_FACTOR = 50;
  private static final Duration STEAL_PERIOD = Duration.ofMillis(40);

  /** The cluster has the capacity: no save fails if the two weak hosts are in the other triple. */
  @Test
  void failsNoSaveIfBothPeersOfAStarvedNodeHaveWeakHosts() {
    List<NodeDescriptor> nodes =
        IntStream.range(0, NODE_COUNT).mapToObj(ClusterConfig::describeNode).toList();
    startCluster(
        ClusterConfig.create(NODE_COUNT, SHARD_COUNT),
        Placement.createMap("simulation", nodes, SHARD_COUNT),
        UpgradePath.TO_TEST_RELEASE);
    var load = new MeteredLoad(cluster, /* readsPerSave= */ 0, /* seed= */ 1);
    load.setCpuCostFactor(COST_FACTOR);
    cluster.runFor(Duration.ofSeconds(40));
    int saveRate = (int) (0.7 * load.measureCapacity(512, 1));
    cluster.runFor(Duration.ofSeconds(10));
    load.runPhase(saveRate, 1_000);

    int viralShard = cluster.getShardMap().getShard("citation/viral");
    int starvedId = cluster.waitForLeader(viralShard);
    for (int nodeId : Sharding.getReplicaNodes(cluster.getMap(), viralShard)) {
      cluster.getNode(nodeId).startStealingCpu(nodeId == starvedId ? 0.8 : 0.35, STEAL_PERIOD);
    }
    Phase phase = load.runPhase(saveRate, 10_000);
    load.waitUntilIdle();
    load.setCpuCostFactor(0);

    KnownBug.expectFailure(
        "H215",
        "failed saves",
        () -> assertThat(phase.getFailedCount()).as("failed saves").isZero());
  }
}
