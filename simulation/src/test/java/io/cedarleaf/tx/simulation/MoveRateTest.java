package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.server.membership.CommandOutcome;
import io.cedarleaf.tx.storage.scrub.ScrubOptions;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** Sizes and rates are an eighth of shards of 12 MiB and the default rates. Time is simulated. */
class MoveRateTest extends ScriptedTest {
  private static final int LOOP_COUNT = 4;
  private static final int SPARE_ID = 3;
  private static final long BYTES_PER_SECOND = 4 << 20;
  private static final ByteString VALUE = ByteString.copyFrom(new byte[64 << 10]);
  private static final int VALUES_PER_SHARD = 24;

  @Test
  void movesManyShardsToANewNodeNearTheRate() {
    SimulatedOperator operator = startLoadedCluster(/* shardCount= */ 32, VALUES_PER_SHARD);
    long startNanos = getNowNanos();

    operator.joinSpareNodes();
    // The spare shares its zone, which has one replica of each shard, with one other node.
    cluster.waitUntil("the spare has its replicas", () -> countMovedShards() >= 16);

    double movedBytes = (double) countMovedShards() * VALUES_PER_SHARD * VALUE.size();
    assertThat(movedBytes / getSecondsSince(startNanos)).isGreaterThan(0.8 * BYTES_PER_SECOND);
  }

  @Test
  void givesOneSnapshotTheRateOfAllLoops() {
    int valueCount = 256;
    SimulatedOperator operator = startLoadedCluster(/* shardCount= */ 1, valueCount);
    operator.joinSpareNodes();
    cluster.waitUntil(
        "the decommission is accepted",
        () -> operator.decommissionNode(2) instanceof CommandOutcome.Applied);
    cluster.waitUntil("the snapshot starts", () -> getEventCount("snapshot_chunk_read") > 4);
    long startNanos = getNowNanos();

    SimulatedNode target = cluster.getNode(SPARE_ID);
    cluster.waitUntil(
        "the snapshot is installed",
        () ->
            target.getReplicaStatuses().stream()
                .anyMatch(status -> status.getGroup() == 0 && status.getAppliedIndex() > 0));

    assertThat(valueCount * VALUE.size() / getSecondsSince(startNanos))
        .isBetween(0.8 * BYTES_PER_SECOND, 1.2 * BYTES_PER_SECOND);
  }

  private SimulatedOperator startLoadedCluster(int shardCount, int valueCount) {
    ClusterConfig defaults = ClusterConfig.create(3, shardCount);
    var scrub = new ScrubOptions(Duration.ofHours(6), (2 << 20) / LOOP_COUNT, 64 << 10);
    MoveSettings settings =
        MoveSettings.newBuilder()
            .setRebuildDelayMillis(300_000)
            .setMaxMoveCount(16)
            .setBytesPerSecond(BYTES_PER_SECOND)
            .build();
    cluster =
        new SimulatedCluster(
            new ClusterConfig(
                Collections.nCopies(4, LOOP_COUNT),
                shardCount,
                3,
                defaults.options().withScrub(scrub),
                defaults.networkLatency(),
                defaults.diskLatency(),
                /* spareNodeCount= */ 1,
                settings),
            1);
    client = cluster.createClient();
    cluster.waitUntilReady();
    for (int shard = 0; shard < shardCount; shard++) {
      var steps = new Step[valueCount];
      for (int index = 0; index < valueCount; index++) {
        steps[index] = Steps.put(getKey(shard, "item" + index), VALUE, Versions.ANY);
      }
      assertCommitted(cluster.waitFor(cluster.sendRequest(0, createCommit(shard, steps))));
    }
    // The logs are truncated, so a target needs a snapshot.
    cluster.runFor(defaults.options().retention().flushInterval().plus(SECOND));
    return new SimulatedOperator(cluster);
  }

  private long countMovedShards() {
    return cluster.getMap().getShardsList().stream()
        .filter(placement -> placement.getNodeIdsList().contains(SPARE_ID))
        .count();
  }

  private long getEventCount(String name) {
    return cluster.getEventCounts().get(name);
  }

  private double getSecondsSince(long startNanos) {
    return (getNowNanos() - startNanos) / 1e9;
  }
}
