package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.server.frame.FrameCopy;
import io.cedarleaf.tx.server.frame.FrameRecord;
import io.cedarleaf.tx.server.membership.CommandOutcome;
import io.cedarleaf.tx.server.proto.SnapshotMessage;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Moves of one shard of 8 MiB to nodes with little disk space. */
class MoveSpaceTest extends ScriptedTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final int RESERVE_MIB = 1024;
  private static final int START_THRESHOLD_MIB = RESERVE_MIB * 3 / 2;

  private record RebuildResult(int startCount, long minAvailableMib) {}

  private List<Integer> spareIds = List.of();
  private int sourceId;

  @Test
  @DetectsMutation(
      name = "membership-space-estimate",
      rule = "A shard moves only to a node with space for its estimated size.")
  void defersRebuildUntilOneNodeHasSpace() {
    startLoadedCluster(/* rebuildDelayMillis= */ 2_000);
    spareIds.forEach(nodeId -> setAvailableMib(nodeId, START_THRESHOLD_MIB + 4));

    cluster.getNode(sourceId).kill();

    assertThat(cluster.runUntil(() -> getPlacement().hasMove(), MINUTE)).isFalse();
    setAvailableMib(spareIds.getLast(), START_THRESHOLD_MIB + 12);
    assertSourceReplaced(MINUTE);
    assertThat(getPlacement().getNodeIdsList()).contains(spareIds.getLast());
  }

  @Test
  @DetectsMutation(
      name = "membership-space-trial",
      rule = "An estimate of a shard's size defers no repair forever.")
  void startsDeferredRebuildAfterTheTrialDelay() {
    startLoadedCluster(/* rebuildDelayMillis= */ 2_000);
    spareIds.forEach(nodeId -> setAvailableMib(nodeId, START_THRESHOLD_MIB + 6));

    cluster.getNode(sourceId).kill();

    assertThat(cluster.runUntil(() -> getPlacement().hasMove(), MINUTE)).isFalse();
    assertSourceReplaced(MINUTE.multipliedBy(10));
  }

  /** A dead source is still a voter after 2 s, and demoted after 40 s. */
  @ParameterizedTest
  @CsvSource({"true, 2000", "true, 40000", "false, 40000"})
  @DetectsMutation(
      name = "membership-space-withdrawal",
      rule = "A transfer is withdrawn before its target uses the disk reserve.")
  void withdrawsMoveWhoseTargetApproachesItsReserve(boolean isSourceDead, int rebuildDelayMillis) {
    startLoadedCluster(rebuildDelayMillis);
    List<Integer> previousIds = getPlacement().getNodeIdsList();
    if (isSourceDead) {
      cluster.getNode(sourceId).kill();
    } else {
      assertThat(new SimulatedOperator(cluster).decommissionNode(sourceId))
          .isInstanceOf(CommandOutcome.Applied.class);
    }
    assertThat(cluster.runUntil(() -> getPlacement().hasMove(), MINUTE)).isTrue();
    cluster.runFor(SECOND);

    spareIds.forEach(nodeId -> setAvailableMib(nodeId, RESERVE_MIB + 100));

    assertThat(cluster.runUntil(() -> !getPlacement().hasMove(), MINUTE)).isTrue();
    assertThat(getPlacement().getNodeIdsList()).isEqualTo(previousIds);
    commitAdd(0);
    spareIds.forEach(nodeId -> setAvailableMib(nodeId, 2 * RESERVE_MIB));
    assertSourceReplaced(MINUTE);
  }

  @Test
  void withdrawsMoveWithTwoTargetsThatApproachTheirReserves() {
    startLoadedCluster(/* rebuildDelayMillis= */ 40_000);
    var operator = new SimulatedOperator(cluster);
    for (int nodeId : getPlacement().getNodeIdsList().subList(1, 3)) {
      cluster.waitUntil(
          "the decommission is accepted",
          () -> operator.decommissionNode(nodeId) instanceof CommandOutcome.Applied);
    }
    cluster.waitUntil(
        "the move has two targets", () -> getPlacement().getMove().getAddedNodeIdsCount() == 2);

    spareIds.forEach(nodeId -> setAvailableMib(nodeId, RESERVE_MIB + 100));
    cluster.runFor(MINUTE);

    List<Integer> voterIds = getPlacement().getNodeIdsList();
    assertThat(voterIds).as("the voters").doesNotContainAnyElementsOf(spareIds);
  }

  /** Models a shard of 256 MiB at the default rate of 32 MiB/s, and disks of 1,000 MiB. */
  @Test
  @DetectsMutation(
      name = "disk-move-floor",
      rule = "The target of a move installs no chunk below the floor of moves.")
  void withdrawsMoveBeforeSmallDiskReachesItsReserve() {
    startLoadedCluster(/* rebuildDelayMillis= */ 2_000);

    RebuildResult result =
        runRebuild(/* reserveMib= */ 100, /* initialAvailableMib= */ 162, /* mibPerSecond= */ 32);

    assertThat(result.startCount()).isPositive();
    assertThat(result.minAvailableMib()).as("available MiB").isGreaterThanOrEqualTo(100);
  }

  /** Models a shard of 480 MiB, which would leave its target 1.04 reserves. */
  @Test
  @DetectsMutation(
      name = "membership-space-backoff",
      rule = "A shard whose moves do not fit waits before the next.")
  void doesNotRestartMoveOfUnderestimatedShardRepeatedly() {
    startLoadedCluster(/* rebuildDelayMillis= */ 2_000);

    RebuildResult result =
        runRebuild(RESERVE_MIB, START_THRESHOLD_MIB + 12, /* mibPerSecond= */ 60);

    assertThat(result.startCount()).isPositive();
    assertThat(result.startCount()).as("started moves").isLessThanOrEqualTo(3);
  }

  /**
   * Kills the source and runs for a minute. While the map lists a spare node, its copy grows with
   * each chunk that it has installed, by mibPerSecond in the 8 s that a whole transfer takes.
   */
  private RebuildResult runRebuild(int reserveMib, int initialAvailableMib, int mibPerSecond) {
    long[] chunkCounts = new long[cluster.getNodes().size()];
    cluster.getNetwork().setFrameObserver((_, frame) -> countInstalledChunks(frame, chunkCounts));
    cluster.getNode(sourceId).kill();
    Set<Integer> targetIds = new HashSet<>();
    int startCount = 0;
    long minAvailableMib = initialAvailableMib;
    for (long endNanos = getNowNanos() + MINUTE.toNanos(); getNowNanos() < endNanos; ) {
      for (int nodeId : spareIds) {
        if (!Sharding.getReplicaNodes(cluster.getMap(), 0).contains(nodeId)) {
          targetIds.remove(nodeId);
          chunkCounts[nodeId] = 0;
        } else if (targetIds.add(nodeId)) {
          startCount++;
        }
        double copySeconds = Math.min(8, chunkCounts[nodeId] / 2.0);
        long availableMib = initialAvailableMib - Math.round(mibPerSecond * copySeconds);
        setDiskSpace(nodeId, reserveMib, availableMib);
        minAvailableMib = Math.min(minAvailableMib, availableMib);
      }
      cluster.runFor(Duration.ofMillis(10));
    }
    spareIds.forEach(nodeId -> setAvailableMib(nodeId, 5 * RESERVE_MIB));
    return new RebuildResult(startCount, minAvailableMib);
  }

  private static void countInstalledChunks(FrameCopy frame, long[] chunkCounts) {
    for (FrameRecord record : frame.records()) {
      if (Envelope.decodeRecord(record) instanceof SnapshotMessage message && message.hasStatus()) {
        // The sequence is that of the next chunk, and the first one has 1.
        int nodeId = frame.sourceNodeId();
        chunkCounts[nodeId] = Math.max(chunkCounts[nodeId], message.getSequence() - 1);
      }
    }
  }

  private void startLoadedCluster(int rebuildDelayMillis) {
    MoveSettings settings =
        MoveSettings.newBuilder()
            .setRebuildDelayMillis(rebuildDelayMillis)
            .setMaxMoveCount(16)
            .setBytesPerSecond(1 << 20)
            .build();
    startCluster(ClusterConfig.create(5, 1).withMoves(0, settings));
    IntStream.range(0, 5).forEach(nodeId -> setAvailableMib(nodeId, 5 * RESERVE_MIB));
    new SimulatedOperator(cluster).waitUntilSettled();
    ByteString value = ByteString.copyFrom(new byte[512 << 10]);
    for (int index = 0; index < 16; index++) {
      assertCommitted(
          execute(createCommit(0, Steps.put(getKey(0, "value-" + index), value, Versions.ANY))));
    }
    // The logs are truncated, so a target needs a snapshot.
    cluster.runFor(cluster.getConfig().options().retention().flushInterval().plus(SECOND));
    List<Integer> voterIds = getPlacement().getNodeIdsList();
    sourceId = voterIds.getLast();
    spareIds = IntStream.range(0, 5).filter(id -> !voterIds.contains(id)).boxed().toList();
  }

  private void setAvailableMib(int nodeId, long availableMib) {
    setDiskSpace(nodeId, RESERVE_MIB, availableMib);
  }

  private void setDiskSpace(int nodeId, int reserveMib, long availableMib) {
    for (var directory : cluster.getNode(nodeId).getDisk().logs()) {
      directory.setCapacityBytes((10L * reserveMib) << 20);
      directory.setForeignBytes(0);
      directory.setForeignBytes(directory.getAvailableBytes() - (availableMib << 20));
    }
  }

  private void assertSourceReplaced(Duration timeout) {
    assertThat(cluster.runUntil(() -> !getPlacement().getNodeIdsList().contains(sourceId), timeout))
        .as("sourceId=%d is replaced", sourceId)
        .isTrue();
  }

  private GroupPlacement getPlacement() {
    return cluster.getMap().getShards(0);
  }
}
