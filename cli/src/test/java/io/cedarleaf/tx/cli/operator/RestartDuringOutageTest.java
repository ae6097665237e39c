package io.cedarleaf.tx.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.client.BlockingClient;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One node stays dead while another restarts. Both hold the timestamp oracle. */
class RestartDuringOutageTest {
  private static final int SHARD_COUNT = 10;
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(30);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(45);
  private static final List<Step> ADDS =
      IntStream.range(0, 100)
          .mapToObj(index -> Steps.add(Steps.key("citation/" + index, ""), 1))
          .toList();

  private record Outage(LocalCluster cluster, int deadNodeId, int restartedNodeId) {}

  @TempDir Path directory;
  private final List<LocalCluster> clusters = new ArrayList<>();

  @AfterEach
  void killClusters() throws Exception {
    for (LocalCluster cluster : clusters) {
      cluster.kill();
    }
  }

  /** One test for both cluster sizes, so that they share the wait. */
  @Test
  @Timeout(300)
  void savesOnEveryShardWithoutAnOperator() throws Exception {
    assertThat(
            ADDS.stream()
                .map(
                    add ->
                        ShardMap.createInitial(SHARD_COUNT).getShard(add.getKey().getPartition()))
                .distinct())
        .hasSize(SHARD_COUNT);
    List<Outage> outages = List.of(prepareOutage(3), prepareOutage(5));
    for (Outage outage : outages) {
      outage.cluster().getNode(outage.deadNodeId()).kill();
    }
    Thread.sleep(OUTAGE_DURATION);
    for (Outage outage : outages) {
      outage.cluster().getNode(outage.restartedNodeId()).kill();
      outage.cluster().startNode(outage.restartedNodeId());
    }
    assertAll(outages.stream().map(outage -> () -> assertRecovery(outage)));
  }

  private Outage prepareOutage(int nodeCount) throws Exception {
    LocalCluster cluster =
        new TestCluster(directory.resolve("cluster-" + nodeCount), nodeCount, SHARD_COUNT)
            .processes;
    clusters.add(cluster);
    cluster.start(LocalCluster.START_TIMEOUT);
    addOnEveryShard(cluster, 1);
    ClusterStatus status = cluster.fetchStatus();
    List<Integer> nodeIds =
        status.shards().stream()
            .map(
                shard ->
                    shard.nodeIds().stream().filter(status.metadata().nodeIds()::contains).toList())
            .filter(sharedIds -> sharedIds.size() >= 2)
            .findFirst()
            .orElseThrow();
    return new Outage(cluster, nodeIds.get(0), nodeIds.get(1));
  }

  private static void assertRecovery(Outage outage) throws Exception {
    LocalCluster cluster = outage.cluster();
    cluster.waitUntil(
        status ->
            status.serving()
                && status.getNode(outage.restartedNodeId()).state() == ClusterStatus.NodeState.UP,
        RECOVERY_TIMEOUT);
    addOnEveryShard(cluster, 2);
  }

  private static void addOnEveryShard(LocalCluster cluster, long expectedTotal) {
    try (BlockingClient client =
        CedartxClient.connect(cluster.createClientOptions()).asBlocking()) {
      client.commit(client.generateId(ADDS), ADDS);
      assertThat(client.read(ADDS.stream().map(Step::getKey).toList()).getRecordsList())
          .extracting(KeyRecord::getCounter)
          .containsOnly(expectedTotal);
    }
  }
}
