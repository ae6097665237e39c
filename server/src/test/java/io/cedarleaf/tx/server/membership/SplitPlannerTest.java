package io.cedarleaf.tx.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.server.proto.SpaceReport;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.BitSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitPlannerTest {
  private static final ClusterMap FIRST_MAP =
      Placement.createMap(
          "cluster",
          IntStream.range(0, 3)
              .mapToObj(
                  id ->
                      NodeDescriptor.newBuilder()
                          .setNodeId(id)
                          .setMachineId("machine" + id)
                          .build())
              .toList(),
          6);

  private final MapEditor editor = new MapEditor(FIRST_MAP);
  private final NodeHealth health =
      new NodeHealth(BitSet.valueOf(new long[] {0b111}), new BitSet());
  private final SpaceTracker spaceTracker = new SpaceTracker();

  @Test
  void copiesOneShardPerLeaderUntilAllAreActive() {
    assertThat(startSplit(12)).isNull();
    assertThat(startSplit(12)).isNull();
    assertThat(startSplit(24)).contains("has not ended");
    Set<Integer> activeShards = Set.of();
    for (int round = 0; round < 2; round++) {
      SplitPlanner.advanceSplit(editor, activeShards);
      activeShards = Set.copyOf(editor.getMap().getSplit().getCopyingShardsList());
      assertThat(activeShards).hasSize(3);
      assertThat(MapChanges.applyChange(FIRST_MAP, MapChanges.createChange(editor.getMap(), 1)))
          .isEqualTo(editor.getMap());
    }
    SplitPlanner.advanceSplit(editor, activeShards);

    assertThat(editor.getMap().hasSplit()).isFalse();
    assertThat(ShardMap.of(editor.getMap()).getShardOfSlot(11)).isEqualTo(11);
    assertThat(ShardMap.of(editor.getMap()).getMetadataGroup()).isEqualTo(6);
  }

  @ParameterizedTest
  @ValueSource(ints = {-12, 0, 3, 7, 18, 24})
  void refusesCountThatIsNoDoubling(int shardCount) {
    assertThat(startSplit(shardCount)).contains("doubles the present 6 to 12");
    assertThat(editor.getMap()).isEqualTo(FIRST_MAP);
  }

  @Test
  void refusesWhileNodeIsDown() {
    health.liveIds().clear(2);

    assertThat(startSplit(12)).contains("node 2 is down");
    assertThat(editor.getMap()).isEqualTo(FIRST_MAP);
  }

  @Test
  @DetectsMutation(
      name = "split-needs-space",
      rule = "A split starts only if each node can hold half of its data twice.")
  void refusesWithoutDiskSpace() {
    spaceTracker.addReport(
        1,
        SpaceReport.newBuilder()
            .setReserveBytes(100 << 20)
            .setAvailableBytes(400 << 20)
            .setMeanShardBytes(100 << 20)
            .build());

    assertThat(startSplit(12)).contains("node 1 needs 50 MiB more");
    assertThat(editor.getMap()).isEqualTo(FIRST_MAP);
  }

  private String startSplit(int shardCount) {
    return SplitPlanner.startSplit(editor, shardCount, health, spaceTracker);
  }
}
