package io.cedarleaf.tx.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.MembershipCommand;
import io.cedarleaf.tx.api.proto.Move;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.server.proto.CommandRequest;
import io.cedarleaf.tx.server.proto.MapChange;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs the planner to its fixed point, with moves that end at once. */
class MovePlannerTest {
  private final BitSet deadIds = new BitSet();
  private final MoveConstraints constraints = new MoveConstraints();
  private ClusterMap map;
  private int moveCount;

  @Test
  void leavesANewClusterAlone() {
    createCluster(12, 60, 1);
    assertThat(planMoves()).isEqualTo(map);
  }

  @Test
  void balancesAddedNodesWithoutNeedlessMoves() {
    createCluster(12, 59, 1);
    IntStream.range(12, 15).forEach(nodeId -> joinNode(describeNode(nodeId, 1)));
    settleMap();

    assertThat(countPerNode(nodeIds -> nodeIds))
        .filteredOn(count -> count != 12)
        .containsExactly(13L, 13L);
    assertThat(moveCount).isEqualTo(3 * 12);
    assertThat(countPerNode(nodeIds -> nodeIds.subList(0, 1))).allMatch(n -> n >= 3 && n <= 5);
    assertDistinct(NodeDescriptor::getZone);
  }

  @Test
  void withdrawsAnAddedReplicaWhoseTargetApproachesItsReserve() {
    createCluster(1, 1, 1);
    IntStream.range(1, 3).forEach(nodeId -> joinNode(describeNode(nodeId, 1)));
    map = planMoves();
    int targetId = map.getShards(0).getMove().getAddedNodeIds(0);

    constraints.space().nearReserveIds().set(targetId);
    map = planMoves();

    assertThat(Sharding.getTargetNodes(map, 0)).containsExactly(0);
  }

  @Test
  @DetectsMutation(
      name = "membership-copied-move",
      rule = "A move that only waits for comparisons leaves its target to other moves.")
  void startsAnotherMoveToATargetOnceOneIsCopied() {
    createCluster(3, 30, 1);
    joinNode(describeNode(3, 1));
    IntStream.range(0, 5).forEach(_ -> map = planMoves());
    assertThat(listMovingShards()).hasSize(4);

    constraints.copiedGroups().set(listMovingShards().getFirst());
    map = planMoves();

    assertThat(listMovingShards()).hasSize(5);
  }

  private List<Integer> listMovingShards() {
    return IntStream.range(0, map.getShardsCount())
        .filter(shard -> map.getShards(shard).hasMove())
        .boxed()
        .toList();
  }

  @Test
  void rebuildsAMachineWithSeveralNodesOnOtherMachines() {
    createCluster(12, 60, 2);
    deadIds.set(0, 2);
    settleMap();

    assertThat(listGroups()).allMatch(nodeIds -> nodeIds.stream().noneMatch(deadIds::get));
    assertDistinct(NodeDescriptor::getMachineId);
    assertDistinct(NodeDescriptor::getZone);
  }

  @Test
  void restoresZoneDiversityWhenAZoneReturns() {
    createCluster(6, 20, 1);
    deadIds.set(0);
    deadIds.set(3);
    settleMap();
    assertThat(listGroups()).allMatch(nodeIds -> nodeIds.stream().noneMatch(deadIds::get));

    deadIds.clear();
    settleMap();
    assertDistinct(NodeDescriptor::getZone);
  }

  @Test
  void raisesASingleNodeToThreeReplicas() {
    createCluster(1, 4, 1);
    IntStream.range(1, 3).forEach(nodeId -> joinNode(describeNode(nodeId, 1)));
    settleMap();
    assertThat(listGroups()).allMatch(nodeIds -> nodeIds.size() == 3);
  }

  @Test
  void keepsFiveMetadataVotersWhileThereAreFiveMachines() {
    createCluster(4, 4, 1);
    joinNode(describeNode(4, 1));
    settleMap();
    assertThat(map.getMetadata().getNodeIdsList()).hasSize(5);

    deadIds.set(0);
    settleMap();
    assertThat(map.getMetadata().getNodeIdsList()).hasSize(3).doesNotContain(0);
    deadIds.clear();
    settleMap();
    assertThat(map.getMetadata().getNodeIdsList()).hasSize(5);

    var decommission = MembershipCommand.newBuilder().setDecommissionNodeId(0);
    assertThat(applyCommand(decommission, map.getVersion())).isNull();
    settleMap();
    assertThat(map.getNodes(0).getState()).isEqualTo(MemberState.DECOMMISSIONED);
    assertThat(map.getMetadata().getNodeIdsList()).hasSize(3);
    assertDistinct(NodeDescriptor::getZone);
  }

  @Test
  void raisesAnExistingMetadataGroupToFiveVoters() {
    createCluster(9, 9, 1);
    map = map.toBuilder().setMetadata(map.getShards(0)).build();
    settleMap();
    assertThat(map.getMetadata().getNodeIdsList()).hasSize(5);
    assertDistinct(NodeDescriptor::getZone);
  }

  @Test
  void choosesAnotherTargetIfTheFirstDies() {
    createCluster(3, 1, 1);
    IntStream.range(3, 5).forEach(nodeId -> joinNode(describeNode(nodeId, 1)));
    deadIds.set(0);
    map = planMoves();
    Move first = map.getShards(0).getMove();
    assertThat(first.getAddedNodeIdsList()).containsExactly(3);

    deadIds.set(3);
    Move second = planMoves().getShards(0).getMove();
    assertThat(second.getTargetNodeIdsList()).containsExactlyInAnyOrder(1, 2, 4);
    assertThat(second.getAddedNodeIdsList()).containsExactly(3, 4);
    assertThat(second.getEpoch()).isGreaterThan(first.getEpoch());
  }

  /** None of the running moves can end before its dead voter is replaced. */
  @Test
  void replacesADeadVoterWhileEveryTargetHasRunningMoves() {
    createCluster(3, 3, 1);
    IntStream.range(3, 5).forEach(nodeId -> joinNode(describeNode(nodeId, 1)));
    assertThat(applyCommand(MembershipCommand.newBuilder().setDecommissionNodeId(2), 3)).isNull();
    map = planMoves();
    assertThat(listGroups()).allMatch(nodeIds -> nodeIds.size() == 4);

    deadIds.set(0);
    ClusterMap next = planMoves();
    for (int group = 0; group <= 3; group++) {
      assertThat(Sharding.getTargetNodes(next, group)).containsExactlyInAnyOrder(1, 3, 4);
    }
  }

  @Test
  void boundsMovesAndTheSizeOfChangesOnAThousandNodes() {
    createCluster(999, 1_000, 1);
    IntStream.range(0, 50).forEach(index -> deadIds.set(3 * index));
    ClusterMap next = planMoves();
    MapChange change = MapChanges.createChange(next, map.getVersion());

    assertThat(change.getShardNumbersCount()).isEqualTo(map.getMoveSettings().getMaxMoveCount());
    assertThat(change.getSerializedSize()).isLessThan(1_000);
    long lostReplicaCount =
        listGroups().stream().flatMap(List::stream).filter(deadIds::get).count();
    settleMap();
    assertThat(moveCount).isEqualTo(lostReplicaCount);
    assertThat(listGroups()).allMatch(nodeIds -> nodeIds.stream().noneMatch(deadIds::get));
  }

  @Test
  void refusesToDecommissionANodeWithoutAReplacement() {
    createCluster(3, 2, 1);
    var decommission = MembershipCommand.newBuilder().setDecommissionNodeId(0);
    assertThat(applyCommand(decommission, map.getVersion())).contains("3 replicas need 3");

    joinNode(describeNode(3, 1));
    assertThat(applyCommand(decommission, map.getVersion())).isNull();
    settleMap();
    assertThat(map.getNodes(0).getState()).isEqualTo(MemberState.DECOMMISSIONED);
    assertThat(
            applyCommand(MembershipCommand.newBuilder().setRecommissionNodeId(0), map.getVersion()))
        .contains("is decommissioned");
    joinNode(describeNode(0, 1));
    assertThat(map.getNodes(4).getPeerAddress()).isEqualTo(map.getNodes(0).getPeerAddress());
  }

  @Test
  void refusesALateCopyOfACommandThatWasUndone() {
    createCluster(4, 2, 1);
    var decommission = MembershipCommand.newBuilder().setDecommissionNodeId(0);
    assertThat(applyCommand(decommission, 1)).isNull();
    assertThat(applyCommand(MembershipCommand.newBuilder().setRecommissionNodeId(0), 2)).isNull();
    assertThat(applyCommand(decommission, 1)).contains("changed while the command was in transit");
  }

  @Test
  @DetectsMutation(
      name = "membership-decommission-target",
      rule = "A decommission must leave machines for the target of a running move.")
  void refusesDecommissionThatTheTargetOfRunningMoveCannotAfford() {
    createCluster(1, 4, 1);
    joinNode(describeNode(1, 1));
    map = planMoves();

    assertThat(
            applyCommand(MembershipCommand.newBuilder().setDecommissionNodeId(0), map.getVersion()))
        .contains("2 replicas need 2");
  }

  @Test
  @DetectsMutation(
      name = "membership-metadata-count",
      rule = "The metadata group does not grow beyond the size to which it would shrink.")
  void keepsMetadataGroupWhileTheOnlyNodeOfOneZoneIsSilent() {
    List<String> zones = List.of("a", "a", "a", "a", "b", "c");
    map =
        Placement.createMap(
            "test",
            IntStream.range(0, zones.size())
                .mapToObj(id -> describeNode(id, 1).toBuilder().setZone(zones.get(id)).build())
                .toList(),
            6);
    settleMap();
    var liveIds = new BitSet();
    liveIds.set(0, zones.size() - 1);
    var editor = new MapEditor(map);

    new MovePlanner(editor, new NodeHealth(liveIds, deadIds), constraints).planMoves();

    assertThat(editor.getMap()).isEqualTo(map);
  }

  @Test
  void rebuildsInAnotherZoneIfTheSameZoneLacksSpace() {
    createCluster(6, 24, 1);
    long previousCount = countShards(2);
    deadIds.set(5);
    constraints.space().insufficientIds().set(2);
    settleMap();

    assertThat(countShards(5)).isZero();
    assertThat(countShards(2)).isEqualTo(previousCount);
  }

  @Test
  void rebuildsOnlyTheMetadataGroupIfNoNodeHasSpace() {
    createCluster(4, 8, 1);
    deadIds.set(0);
    constraints.space().insufficientIds().set(0, 4);
    settleMap();
    var planner = new MovePlanner(new MapEditor(map), createHealth(), constraints);
    planner.planMoves();

    assertThat(map.getMetadata().getNodeIdsList()).doesNotContain(0);
    assertThat(moveCount).isEqualTo(1);
    assertThat((long) planner.countShardsAwaitingSpace()).isPositive().isEqualTo(countShards(0));
  }

  @Test
  void startsOneMoveToNodeWithSpaceForOneShard() {
    createCluster(3, 12, 1);
    joinNode(describeNode(3, 1));
    constraints.space().singleMoveIds().set(3);
    map = planMoves();
    deadIds.set(0);
    map = planMoves();

    assertThat(countShards(3)).isEqualTo(1);
  }

  @Test
  @DetectsMutation(
      name = "membership-planner-exhausted-target",
      rule = "A move gets another target if the disk of its target stays exhausted.")
  void replacesExhaustedTargetOfGrowingShard() {
    createCluster(1, 1, 1);
    joinNode(describeNode(1, 1));
    map = planMoves();
    joinNode(describeNode(2, 1));
    constraints.unwritableIds().set(1);
    constraints.exhaustedIds().set(1);
    constraints.space().nearReserveIds().set(1);

    assertThat(Sharding.getTargetNodes(planMoves(), 0)).containsExactly(0, 2);
  }

  private long countShards(int nodeId) {
    return listGroups().subList(0, map.getShardsCount()).stream()
        .filter(nodeIds -> nodeIds.contains(nodeId))
        .count();
  }

  private void createCluster(int nodeCount, int shardCount, int nodesPerMachine) {
    map =
        Placement.createMap(
            "test",
            IntStream.range(0, nodeCount)
                .mapToObj(id -> describeNode(id, nodesPerMachine))
                .toList(),
            shardCount);
  }

  private static NodeDescriptor describeNode(int nodeId, int nodesPerMachine) {
    int machine = nodeId / nodesPerMachine;
    return NodeDescriptor.newBuilder()
        .setNodeId(nodeId)
        .setClientAddress("node" + nodeId + ":1")
        .setPeerAddress("node" + nodeId + ":2")
        .setMachineId("machine" + machine)
        .setZone("zone" + machine % 3)
        .build();
  }

  private void joinNode(NodeDescriptor node) {
    assertThat(applyCommand(MembershipCommand.newBuilder().setJoin(node), map.getVersion()))
        .isNull();
  }

  private String applyCommand(MembershipCommand.Builder command, long baseVersion) {
    var editor = new MapEditor(map);
    String refusal =
        new MembershipCommands(
                editor, createHealth(), new SpaceTracker(), new UpgradePlanner(_ -> true))
            .applyCommand(
                CommandRequest.newBuilder()
                    .setCommand(command)
                    .setBaseVersion(baseVersion)
                    .build());
    map = editor.getMap();
    return refusal;
  }

  private NodeHealth createHealth() {
    var liveIds = new BitSet();
    liveIds.set(0, map.getNodesCount());
    liveIds.andNot(deadIds);
    return new NodeHealth(liveIds, deadIds);
  }

  private ClusterMap planMoves() {
    var editor = new MapEditor(map);
    new MovePlanner(editor, createHealth(), constraints).planMoves();
    return editor.getMap();
  }

  /** Also checks that one change brings the first map to the last. */
  private void settleMap() {
    ClusterMap first = map;
    for (ClusterMap next = planMoves(); !next.equals(map); next = planMoves()) {
      assertThat(next.getVersion()).as("version").isLessThan(1_000);
      var editor = new MapEditor(next);
      for (int group = 0; group <= next.getShardsCount(); group++) {
        if (Sharding.getPlacement(next, group).hasMove()) {
          moveCount++;
          editor.putPlacement(
              group,
              GroupPlacement.newBuilder().addAllNodeIds(Sharding.getTargetNodes(next, group)));
        }
      }
      map = editor.getMap();
    }
    assertThat(MapChanges.applyChange(first, MapChanges.createChange(map, first.getVersion())))
        .isEqualTo(map);
  }

  private List<List<Integer>> listGroups() {
    return IntStream.rangeClosed(0, map.getShardsCount())
        .mapToObj(group -> Sharding.getReplicaNodes(map, group))
        .toList();
  }

  private List<Long> countPerNode(UnaryOperator<List<Integer>> selector) {
    return IntStream.range(0, map.getNodesCount())
        .mapToObj(id -> listGroups().stream().map(selector).filter(ids -> ids.contains(id)).count())
        .toList();
  }

  private void assertDistinct(Function<NodeDescriptor, String> attribute) {
    List<NodeDescriptor> metadataNodes =
        listGroups().getLast().stream().map(map::getNodes).toList();
    assertThat(metadataNodes.size()).isIn(3, 5);
    assertThat(metadataNodes).extracting(NodeDescriptor::getMachineId).doesNotHaveDuplicates();
    List<String> zones = metadataNodes.stream().map(NodeDescriptor::getZone).toList();
    assertThat(zones).allMatch(zone -> 2 * Collections.frequency(zones, zone) < zones.size());
    for (List<Integer> nodeIds : listGroups().subList(0, map.getShardsCount())) {
      assertThat(nodeIds.stream().map(map::getNodes).map(attribute))
          .hasSize(3)
          .doesNotHaveDuplicates();
    }
  }
}
