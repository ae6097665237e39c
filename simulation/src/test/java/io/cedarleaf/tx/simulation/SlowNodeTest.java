package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Slowness.Resource;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.simulation.PlacementTestCluster.Period;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Leadership and requests leave a node that is far slower than its peers, and only such a node. */
class SlowNodeTest {
  private static final int SAVE_RATE = 100;
  private static final int SHARD_COUNT = 6;
  private static final long SEED = 1;

  enum SlowFault {
    DELAY(Resource.NETWORK),
    PACKET_LOSS(Resource.NETWORK),
    SLOW_DISK(Resource.DISK),
    BLOCKED_DISK(Resource.DISK),
    STARVED_CPU(Resource.CPU);

    private final Resource resource;

    SlowFault(Resource resource) {
      this.resource = resource;
    }
  }

  private PlacementTestCluster load;
  private SimulatedCluster cluster;

  @ParameterizedTest
  @EnumSource
  void routesAroundTheLeaderOfTheViralCounterAndTheOracle(SlowFault fault) {
    startCluster(ClusterConfig.create(3, SHARD_COUNT), SAVE_RATE);
    int nodeId = cluster.waitForLeader(load.getViralShard());
    cluster.moveLeader(SHARD_COUNT, nodeId);

    assertRoutesAround(fault, nodeId, 25);
  }

  /** Nodes 0 to 2 hold the oracle, and nodes 4, 6, 11 and 13 relay its timestamps. */
  @ParameterizedTest
  @CsvSource({"DELAY, 4", "STARVED_CPU, 1"})
  void routesAroundARelayOrAFollowerOfTheOracle(SlowFault fault, int nodeId) {
    startCluster(ClusterConfig.create(15, 15), SAVE_RATE);

    assertRoutesAround(fault, nodeId, 5);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 80})
  void evictsNobodyWhenAllRoundTripsRise(int addedMillis) {
    startCluster(ClusterConfig.create(5, SHARD_COUNT), 20);
    load.runLoad(2);
    IntStream.range(0, 5).forEach(id -> setSendDelay(id, Duration.ofMillis(addedMillis / 2)));
    load.runLoad(10);
    IntStream.range(0, 5).forEach(id -> setSendDelay(id, Duration.ZERO));
    load.runLoad(5);

    assertThat(load.getEventCount("slowness_detected")).isZero();
  }

  @Test
  void evictsNobodyWhenAllDisksAreSlow() {
    startCluster(ClusterConfig.create(5, SHARD_COUNT), 20);
    load.runLoad(2);
    cluster.getNodes().forEach(node -> node.setDiskDelay(Duration.ofMillis(100)));
    load.runLoad(10);

    assertThat(load.getEventCount("slowness_detected")).isZero();
  }

  @Test
  void evictsNobodyForOneSlowLinkOrOneShortPause() {
    startCluster(ClusterConfig.create(3, SHARD_COUNT), 20);
    cluster.getNetwork().setExtraDelay(0, 1, Duration.ofMillis(100));
    load.runLoad(5);
    cluster.getNetwork().setExtraDelay(0, 1, Duration.ZERO);
    load.runLoad(5);
    cluster.getNode(2).setPaused(true);
    cluster.runFor(Duration.ofMillis(400));
    cluster.getNode(2).setPaused(false);
    load.runLoad(5);

    assertThat(load.getEventCount("slowness_detected")).isZero();
  }

  @Test
  void detectsBlockedSyncsAtOneCommitASecond() {
    startCluster(ClusterConfig.create(3, 1), 1);
    cluster.getNode(2).setDiskStalled(true);
    load.runLoad(5);
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getNodes())
        .extracting(SimulatedNode::getSlowResource)
        .containsExactly(Resource.NONE, Resource.NONE, Resource.DISK);
  }

  @Test
  void returnsLeadersAfterABackoffThatDoublesWithEachRecurrence() {
    startCluster(ClusterConfig.create(3, 2), 1);
    for (int backoffSeconds : List.of(30, 60)) {
      setSendDelay(1, Duration.ofMillis(100));
      cluster.runFor(Duration.ofSeconds(3));
      setSendDelay(1, Duration.ZERO);
      cluster.runFor(Duration.ofSeconds(backoffSeconds));
      assertThat(cluster.getNode(1).getSlowResource()).isEqualTo(Resource.NONE);
      assertThat(load.getLeaderCount(1)).isZero();

      cluster.runFor(Duration.ofSeconds(7));
      assertThat(load.getLeaderCount(1)).isOne();
    }
  }

  @Test
  void servesWithoutDelayWhenANodeResumesFromALongPause() {
    startCluster(ClusterConfig.create(3, SHARD_COUNT), 50);
    load.runLoad(1);
    cluster.getNode(0).setPaused(true);
    load.runLoad(40);
    cluster.getNode(0).setPaused(false);
    Period resumed = load.runLoad(10);
    load.stopLoad();

    assertThat(resumed.getSaves().failedCount()).isZero();
    assertThat(resumed.getSaves().maxMillis()).isLessThan(100);
    assertThat(load.getLeaderCount(0)).isPositive();
  }

  @Test
  void limitsTheRateAtWhichABusyLeaderSendsABacklog() {
    startCluster(ClusterConfig.create(3, 1), SAVE_RATE);
    cluster.getNode(2).setPaused(true);
    cluster.getNetwork().partition(List.of(2), List.of(0, 1));
    CedartxClient client = cluster.createClient();
    var value = ByteString.copyFrom(new byte[1 << 20]);
    for (int count = 0; count < 24; count++) {
      Key key = Steps.key("large", "item" + count);
      var commit = CommitRequest.newBuilder().setId(client.generateId("large"));
      commit.addSteps(Steps.put(key, value, Versions.ABSENT));
      cluster.waitFor(client.execute(Request.newBuilder().setCommit(commit).build()));
    }
    load.runLoad(4);
    long backlogIndex = cluster.getNode(0).getReplicaStatuses().getFirst().getLastIndex();
    cluster.getNetwork().unblockAllLinks();
    cluster.getNode(2).setPaused(false);

    load.runLoad(2);
    assertThat(cluster.getNode(2).getReplicaStatuses().getFirst().getLastIndex())
        .isLessThan(backlogIndex);
    load.runLoad(3);
    assertThat(cluster.getNode(2).getReplicaStatuses().getFirst().getLastIndex())
        .isGreaterThan(backlogIndex);
  }

  private void assertRoutesAround(SlowFault fault, int nodeId, int measuredSeconds) {
    load.runLoad(1);
    Period healthy = load.runLoad(3);
    injectFault(fault, nodeId);
    Period detection = load.runLoad(5);
    long electionCount = load.getEventCount("leadership_started");
    Period evicted = load.runLoad(measuredSeconds);
    load.stopLoad();

    assertThat(List.of(detection, evicted))
        .allMatch(period -> period.getSaves().failedCount() + period.getReads().failedCount() == 0);
    assertThat(evicted.getSaves().p99Millis()).isLessThan(2 * healthy.getSaves().p99Millis());
    assertThat(evicted.getReads().p99Millis()).isLessThan(2 * healthy.getReads().p99Millis());
    assertThat(load.getLeaderCount(nodeId)).isZero();
    assertThat(load.getEventCount("leadership_started")).isEqualTo(electionCount);
    assertThat(cluster.getNodes())
        .allMatch(
            node ->
                node.getSlowResource()
                    == (node.getId() == nodeId ? fault.resource : Resource.NONE));
  }

  private void startCluster(ClusterConfig config, int saveRate) {
    load = new PlacementTestCluster(config, saveRate, SEED);
    cluster = load.cluster;
  }

  private void injectFault(SlowFault fault, int nodeId) {
    SimulatedNode node = cluster.getNode(nodeId);
    switch (fault) {
      case DELAY -> setSendDelay(nodeId, Duration.ofMillis(100));
      case PACKET_LOSS -> cluster.getNetwork().setRetransmissionProbability(nodeId, 0.05);
      case SLOW_DISK -> node.setDiskDelay(Duration.ofMillis(160));
      case BLOCKED_DISK -> node.setDiskStalled(true);
      case STARVED_CPU -> starveNode(node);
    }
  }

  private void setSendDelay(int nodeId, Duration delay) {
    IntStream.range(0, cluster.getHostCount())
        .forEach(hostId -> cluster.getNetwork().setExtraDelay(nodeId, hostId, delay));
  }

  /** Lets node run for 15 ms in every 60 ms. */
  private void starveNode(SimulatedNode node) {
    node.setPaused(true);
    cluster.getEvents().schedule(Duration.ofMillis(45), () -> node.setPaused(false));
    cluster.getEvents().schedule(Duration.ofMillis(60), () -> starveNode(node));
  }
}
