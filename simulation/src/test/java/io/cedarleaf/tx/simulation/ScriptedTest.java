package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.server.loop.context.Release;
import io.cedarleaf.tx.workload.history.FinalPhase;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/** A cluster with its leaders on their preferred nodes, whose history is checked after the test. */
abstract class ScriptedTest {
  static final Duration SECOND = Duration.ofSeconds(1);

  SimulatedCluster cluster;
  CedartxClient client;

  void startCluster(int nodeCount, int shardCount) {
    startCluster(ClusterConfig.create(nodeCount, shardCount));
  }

  void startSingleNode() {
    ClusterConfig three = ClusterConfig.create(3, 1);
    startCluster(
        new ClusterConfig(
            List.of(1),
            1,
            1,
            three.options(),
            three.networkLatency(),
            three.diskLatency(),
            0,
            three.moveSettings()));
  }

  void startCluster(ClusterConfig config) {
    startCluster(config, UpgradePath.TO_TEST_RELEASE);
  }

  /** Runs this release at the previous cluster version, as before an upgrade is finalized. */
  void startUnfinalizedCluster(ClusterConfig config) {
    int targetVersion = UpgradePath.TO_CURRENT_RELEASE.targetVersion();
    startCluster(config, new UpgradePath(Release::new, Release::new, targetVersion));
  }

  private void startCluster(ClusterConfig config, UpgradePath upgradePath) {
    startCluster(config, config.createMap(), upgradePath);
    IntStream.rangeClosed(0, config.shardCount())
        .forEach(group -> cluster.moveLeader(group, group % config.getNodeCount()));
  }

  /** Leaves the leaders where they were elected. */
  void startCluster(ClusterConfig config, ClusterMap firstMap, UpgradePath upgradePath) {
    cluster = new SimulatedCluster(config, firstMap, upgradePath, 1);
    client = cluster.createClient();
    cluster.waitUntilReady();
  }

  @AfterEach
  void checkHistory() {
    cluster.waitFor(
        FinalPhase.completeHistory(cluster.getHistory(), client, cluster.getEvents()::schedule));
    assertThat(cluster.checkHistory().isValidAndComplete()).isTrue();
  }

  Key getKey(int shard, String item) {
    return Steps.key(cluster.findPartition("p", shard), item);
  }

  Request createCommit(int homeShard, Step... steps) {
    return Request.newBuilder()
        .setCommit(
            CommitRequest.newBuilder()
                .setId(client.generateId(cluster.findPartition("p", homeShard)))
                .addAllSteps(List.of(steps)))
        .build();
  }

  Request createAdd(int shard) {
    return createCommit(shard, Steps.add(getKey(shard, "counter"), 1));
  }

  Request createRead(int shard) {
    return Request.newBuilder()
        .setRead(ReadRequest.newBuilder().addKeys(getKey(shard, "counter")))
        .build();
  }

  Response execute(Request request) {
    return cluster.waitFor(client.execute(request));
  }

  void commitAdd(int shard) {
    assertCommitted(execute(createAdd(shard)));
  }

  KeyRecord readRecord(int shard, String item) {
    return cluster.waitFor(client.read(List.of(getKey(shard, item)))).getRecords(0);
  }

  long getNowNanos() {
    return cluster.getEvents().getNowNanos();
  }

  static void assertCommitted(Response response) {
    assertThat(response.getOutcome().getStatus())
        .as("%s", response)
        .isEqualTo(TransactionStatus.COMMITTED);
  }
}
