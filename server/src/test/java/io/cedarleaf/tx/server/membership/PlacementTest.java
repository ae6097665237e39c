package io.cedarleaf.tx.server.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  @ParameterizedTest(name = "nodes={0} zones={1} nodesPerMachine={2} shards={3}")
  @CsvSource({
    "3,1,1,60",
    "3,3,1,60",
    "4,1,1,60",
    "5,1,1,60",
    "5,5,1,60",
    "7,1,1,60",
    "12,4,1,60",
    "60,3,1,60",
    "60,3,4,60",
    "60,1,4,600",
    "999,3,9,1000",
    "1000,1,1,60",
    "1000,1,10,1000",
    "1000,4,1,3000"
  })
  void separatesAndBalancesReplicas(
      int nodeCount, int zoneCount, int nodesPerMachine, int shardCount) {
    List<NodeDescriptor> nodes = createNodes(nodeCount, zoneCount, nodesPerMachine);
    int[] replicaCounts = new int[nodeCount];
    int[] leaderCounts = new int[nodeCount];
    ClusterMap map = Placement.createMap("c", nodes, shardCount);
    assertThat(map.getMetadataGroup()).isEqualTo(shardCount);
    assertThat(map.getShardsList()).allMatch(shard -> shard.getNodeIdsCount() == 3);
    assertThat(map.getMetadata().getNodeIdsCount()).isEqualTo(nodeCount < 5 ? 3 : 5);
    for (List<Integer> group : listGroups(map)) {
      assertThat(group.stream().map(id -> nodes.get(id).getMachineId())).doesNotHaveDuplicates();
      assertThat(group.stream().map(id -> nodes.get(id).getZone()).distinct())
          .hasSize(Math.min(group.size(), zoneCount));
      group.forEach(id -> replicaCounts[id]++);
      leaderCounts[group.getFirst()]++;
    }
    assertThat(computeSpread(replicaCounts)).isLessThanOrEqualTo(1);
    // A node can only lead groups that it holds, so triples that overlap leave a small imbalance.
    assertThat(computeSpread(leaderCounts)).isLessThanOrEqualTo(nodeCount <= 60 ? 1 : 2);
  }

  @Test
  void prefersThreeZonesToEqualLoad() {
    List<NodeDescriptor> nodes = createNodes(5, 3, 1);
    assertThat(listGroups(Placement.createMap("c", nodes, 60)))
        .allSatisfy(
            group ->
                assertThat(group.stream().map(id -> nodes.get(id).getZone()).distinct())
                    .hasSize(3));
  }

  @ParameterizedTest(name = "zones={0}")
  @CsvSource({"aaabc,abc", "aaaabbcc,aabbc", "aaabbc,aabbc", "aaabcd,aabcd", "aaaab,aaaab"})
  void givesNoneOfThreeZonesAMetadataMajority(String nodeZones, String expectedZones) {
    List<NodeDescriptor> nodes =
        createNodes(nodeZones.length(), 1, 1).stream()
            .map(node -> node.toBuilder().setZone("" + nodeZones.charAt(node.getNodeId())).build())
            .toList();
    List<Integer> voterIds = Placement.createMap("c", nodes, 1).getMetadata().getNodeIdsList();
    assertThat(
            voterIds.stream()
                .map(id -> nodes.get(id).getZone())
                .sorted()
                .collect(Collectors.joining()))
        .isEqualTo(expectedZones);
  }

  @Test
  void reusesTriples() {
    ClusterMap map = Placement.createMap("c", createNodes(60, 3, 1), 600);
    assertThat(listGroups(map).stream().limit(600).map(Set::copyOf).distinct()).hasSize(20);
  }

  @ParameterizedTest(name = "loops={0}")
  @ValueSource(ints = {2, 3, 4})
  void spreadsLeadersOverLoops(int loopCount) {
    ClusterMap map = Placement.createMap("c", createNodes(3, 3, 1), 60);
    int[][] leaderCounts = new int[3][loopCount];
    for (int shard = 0; shard < 60; shard++) {
      leaderCounts[map.getShards(shard).getNodeIds(0)][shard % loopCount]++;
    }
    assertThat(Arrays.stream(leaderCounts).map(PlacementTest::computeSpread)).allMatch(n -> n <= 1);
  }

  @Test
  void givesSingleNodeOneReplica() {
    assertThat(listGroups(Placement.createMap("c", createNodes(1, 1, 1), 4)))
        .hasSize(5)
        .containsOnly(List.of(0));
  }

  @Test
  void refusesTooFewMachines() {
    assertThatThrownBy(() -> Placement.createMap("c", createNodes(4, 1, 2), 4))
        .hasMessageContaining("2 distinct values of --machine-id");
  }

  private static List<NodeDescriptor> createNodes(int count, int zoneCount, int nodesPerMachine) {
    return IntStream.range(0, count)
        .mapToObj(
            id ->
                NodeDescriptor.newBuilder()
                    .setNodeId(id)
                    .setMachineId("machine-" + id / nodesPerMachine)
                    .setZone("zone-" + id * zoneCount / count)
                    .build())
        .toList();
  }

  private static List<List<Integer>> listGroups(ClusterMap map) {
    return IntStream.rangeClosed(0, map.getShardsCount())
        .mapToObj(group -> Sharding.getReplicaNodes(map, group))
        .toList();
  }

  private static int computeSpread(int[] counts) {
    var statistics = Arrays.stream(counts).summaryStatistics();
    return statistics.getMax() - statistics.getMin();
  }
}
