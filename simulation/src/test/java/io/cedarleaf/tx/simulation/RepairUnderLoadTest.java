package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.simulation.MeteredLoad.Phase;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node returns with old data under a steady load, and needs a snapshot of every shard. */
class RepairUnderLoadTest extends ScriptedTest {
  private static final int SHARD_COUNT = 6;
  private static final int RETURNING_ID = 2;
  private static final int SAVE_RATE = 1_000;
  private static final double COST_FACTOR = 50;
  private static final ByteString VALUE = ByteString.copyFrom(new byte[512 << 10]);

  /** Each is one chunk of a snapshot. */
  private static final int VALUES_PER_SHARD = 16;

  private final List<Phase> phases = new ArrayList<>();

  @Test
  @DetectsMutation(
      name = "repair-verification-yields",
      rule = "A sender's verification of its rows yields to saves, like the snapshot itself.")
  void readsAtTheBackgroundRateAndEndsWithoutAFailedSave() {
    MeteredLoad load = restartNodeUnderLoad();

    long maxChunkCount = 0;
    while (!cluster.getNode(RETURNING_ID).isReady()) {
      assertThat(phases).hasSizeLessThan(300);
      long startCount = getEventCount("snapshot_chunk_read");
      phases.add(load.runPhase(SAVE_RATE, 200));
      maxChunkCount = Math.max(maxChunkCount, getEventCount("snapshot_chunk_read") - startCount);
    }
    load.waitUntilIdle();

    // At the lowest speed, each of the two senders reads 1.6 chunks in a phase.
    assertThat(maxChunkCount).isBetween(2L, 10L);
    assertThat(getEventCount("snapshot_sent")).isGreaterThanOrEqualTo(SHARD_COUNT);
    assertThat(getEventCount("snapshot_send_failed")).isZero();
    assertThat(phases).extracting(Phase::getFailedCount).containsOnly(0L);
  }

  @Test
  @DetectsMutation(
      name = "repair-serial-transfers",
      rule = "A node whose background rate is used up sends one snapshot at a time.")
  void sendsOneSnapshotAfterAnother() {
    MeteredLoad load = restartNodeUnderLoad();

    // One more snapshot is that of the metadata group.
    while (getEventCount("snapshot_sent") < 2) {
      load.runPhase(SAVE_RATE, 200);
    }
    load.waitUntilIdle();

    // Each value is read twice.
    assertThat(getEventCount("snapshot_chunk_read")).isLessThan(SHARD_COUNT * VALUES_PER_SHARD);
  }

  @Test
  @DetectsMutation(
      name = "placement-snapshot-ends",
      rule = "An overloaded loop moves other shards than the one whose snapshot is running.")
  void keepsTheShardOfARunningSnapshotOnAnOverloadedLoop() {
    MeteredLoad load = restartNodeUnderLoad();
    while (getEventCount("snapshot_throttled") == 0) {
      load.runPhase(SAVE_RATE, 200);
    }
    long failedCount = getEventCount("snapshot_send_failed");
    long balancedCount = getEventCount("leader_balanced");
    LoadPlacementTest.shareCore(cluster, cluster.getNode(0));

    load.runPhase(SAVE_RATE / 4, 4_000);
    load.setCpuCostFactor(0);
    load.waitUntilIdle();

    assertThat(getEventCount("slowness_detected")).isZero();
    assertThat(getEventCount("leader_balanced")).isGreaterThan(balancedCount);
    assertThat(getEventCount("snapshot_send_failed")).isEqualTo(failedCount);
  }

  private MeteredLoad restartNodeUnderLoad() {
    startCluster(3, SHARD_COUNT);
    // The node flushes these rows, so it accepts only verified snapshots.
    IntStream.range(0, SHARD_COUNT).forEach(this::commitAdd);
    cluster.runFor(Duration.ofSeconds(35));
    cluster.getNode(RETURNING_ID).cutPower();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      writeValues(shard);
    }
    // The logs are truncated.
    cluster.runFor(Duration.ofMinutes(3));
    var load = new MeteredLoad(cluster, /* readsPerSave= */ 0, /* seed= */ 1);
    load.setCpuCostFactor(COST_FACTOR);
    phases.add(load.runPhase(SAVE_RATE, 2_000));
    cluster.getNode(RETURNING_ID).setCpuCostFactor(0);
    cluster.getNode(RETURNING_ID).start();
    return load;
  }

  private void writeValues(int shard) {
    for (int index = 0; index < VALUES_PER_SHARD; index++) {
      assertCommitted(
          execute(
              createCommit(shard, Steps.put(getKey(shard, "item" + index), VALUE, Versions.ANY))));
    }
  }

  private long getEventCount(String name) {
    return cluster.getEventCounts().get(name);
  }
}
