package io.cedarleaf.tx.server.membership;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.Move;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Chooses the next replica moves and preferred leaders: a function of the map and the nodes'
 * health. Repairs come first, then zone diversity, then equal replica and leader counts.
 */
final class MovePlanner {
  private static final int MIN_REPLICA_COUNT = 3;
  private static final int MAX_INCOMING_MOVE_COUNT = 2;

  /** Each of these costs a pass over all groups. */
  private static final int MAX_BALANCING_MOVES_PER_PLAN = 2;

  private static final int MAX_LEADER_CHANGES_PER_PLAN = 4;

  /** Exceeds the size of any group, so that a zone offers a machine that the group does not use. */
  private static final int CANDIDATES_PER_ZONE = 6;

  private static final int NO_NODE = -1;

  /** zoneGain and loadGain are the decreases in shared zones and in the replica count. */
  private record Replacement(int group, int sourceId, int targetId, int zoneGain, int loadGain) {}

  private static final Comparator<Replacement> GAIN_ORDER =
      Comparator.comparingInt(Replacement::zoneGain).thenComparingInt(Replacement::loadGain);

  private final MapEditor editor;
  private final NodeHealth health;
  private final List<NodeDescriptor> nodes;
  private final int groupCount;

  // All counts are those after the running moves.
  private final int[] replicaCounts;
  private final int[] incomingCounts;
  private int availableMoveCount;
  private List<Integer> candidateIds = List.of();

  MovePlanner(MapEditor editor, NodeHealth health) {
    this.editor = editor;
    this.health = health;
    nodes = editor.getMap().getNodesList();
    groupCount = editor.getMap().getShardsCount() + 1;
    replicaCounts = new int[nodes.size()];
    incomingCounts = new int[nodes.size()];
  }

  void planMoves() {
    finishDecommissions();
    if (editor.getMap().getMoveSettings().getMaxMoveCount() == 0) {
      return;
    }
    countReplicas();
    // A group with a dead replica is one failure away from losing its majority.
    repairGroups(health::isDead);
    repairGroups(nodeId -> nodes.get(nodeId).getState() != MemberState.ACTIVE);
    addMissingReplicas();
    for (int count = 0; count < MAX_BALANCING_MOVES_PER_PLAN && availableMoveCount > 0; count++) {
      findBalancingMove().ifPresent(move -> startMove(move.group, move.sourceId, move.targetId));
    }
    balanceLeaders();
  }

  private void finishDecommissions() {
    var holderIds = new BitSet();
    for (int group = 0; group < groupCount; group++) {
      Sharding.getReplicaNodes(editor.getMap(), group).forEach(holderIds::set);
    }
    for (NodeDescriptor node : nodes) {
      if (node.getState() == MemberState.DECOMMISSIONING && !holderIds.get(node.getNodeId())) {
        editor.putNode(node.toBuilder().setState(MemberState.DECOMMISSIONED));
      }
    }
  }

  private void countReplicas() {
    Arrays.fill(replicaCounts, 0);
    Arrays.fill(incomingCounts, 0);
    availableMoveCount = editor.getMap().getMoveSettings().getMaxMoveCount();
    for (int group = 0; group < groupCount; group++) {
      getTargetIds(group).forEach(nodeId -> replicaCounts[nodeId]++);
      // A move that waits for a node to return transfers nothing, and must not block a repair.
      if (getPlacement(group).hasMove() && canProgress(group)) {
        availableMoveCount--;
        listIncomingIds(group).forEach(nodeId -> incomingCounts[nodeId]++);
      }
    }
    chooseCandidates();
  }

  /** Keeps each zone's least loaded machines, so that a plan is linear in the group count. */
  private void chooseCandidates() {
    Map<String, Integer> machineLoads = new HashMap<>();
    nodes.forEach(n -> machineLoads.merge(n.getMachineId(), getLoad(n), Integer::sum));
    Map<String, Set<String>> machinesByZone = new HashMap<>();
    List<NodeDescriptor> usableNodes =
        nodes.stream()
            .filter(health::isUsable)
            .sorted(
                Comparator.comparingInt(this::getLoad)
                    .thenComparingInt(node -> machineLoads.getOrDefault(node.getMachineId(), 0)))
            .toList();
    candidateIds = new ArrayList<>();
    for (NodeDescriptor node : usableNodes) {
      Set<String> machines = machinesByZone.computeIfAbsent(node.getZone(), _ -> new HashSet<>());
      if (machines.size() < CANDIDATES_PER_ZONE && machines.add(node.getMachineId())) {
        candidateIds.add(node.getNodeId());
      }
    }
  }

  /** Also gives a running move another target if its target must be replaced. */
  private void repairGroups(Predicate<Integer> mustLeave) {
    for (int group = 0; group < groupCount; group++) {
      int sourceId = getTargetIds(group).stream().filter(mustLeave).findFirst().orElse(NO_NODE);
      if (sourceId != NO_NODE) {
        tryMove(group, sourceId);
      }
    }
  }

  private void addMissingReplicas() {
    for (int group = 0; group < groupCount; group++) {
      if (!getPlacement(group).hasMove() && getTargetIds(group).size() < MIN_REPLICA_COUNT) {
        tryMove(group, NO_NODE);
      }
    }
  }

  private void tryMove(int group, int sourceId) {
    GroupPlacement placement = getPlacement(group);
    boolean counted = placement.hasMove() && canProgress(group);
    // During a move the voters are unknown, and may have a majority that node_ids lacks.
    if ((availableMoveCount <= 0 && !counted)
        || !(placement.hasMove() || health.hasLiveMajority(placement.getNodeIdsList()))) {
      return;
    }
    int targetId = chooseTarget(group, sourceId);
    // A running move cannot wait for the target's other moves, which may be waiting likewise.
    if (targetId != NO_NODE && (counted || incomingCounts[targetId] < MAX_INCOMING_MOVE_COUNT)) {
      startMove(group, sourceId, targetId);
    }
  }

  private Optional<Replacement> findBalancingMove() {
    List<Replacement> moves = new ArrayList<>();
    for (int group = 0; group < groupCount; group++) {
      if (!isSettled(group)) {
        continue;
      }
      for (int sourceId : getTargetIds(group)) {
        int targetId = chooseTarget(group, sourceId);
        if (targetId == NO_NODE
            || incomingCounts[targetId] >= MAX_INCOMING_MOVE_COUNT
            || shareMachine(sourceId, targetId)) {
          continue;
        }
        int zoneGain =
            countZonePeers(group, sourceId, sourceId) - countZonePeers(group, sourceId, targetId);
        int loadGain = replicaCounts[sourceId] - replicaCounts[targetId] - 1;
        if (zoneGain > 0 || (zoneGain == 0 && loadGain > 0)) {
          moves.add(new Replacement(group, sourceId, targetId, zoneGain, loadGain));
        }
      }
    }
    return moves.stream().max(GAIN_ORDER);
  }

  /**
   * Returns the best node to take the replica of sourceId, or NO_NODE. A node on the machine of
   * sourceId is the last choice, because that machine would hold two replicas during the move.
   */
  private int chooseTarget(int group, int sourceId) {
    int bestId = NO_NODE;
    int bestPenalty = Integer.MAX_VALUE;
    for (int candidateId : candidateIds) {
      if (candidateId == sourceId
          || getTargetIds(group).stream()
              .anyMatch(nodeId -> nodeId != sourceId && shareMachine(nodeId, candidateId))) {
        continue;
      }
      boolean sharesMachine =
          Sharding.getReplicaNodes(editor.getMap(), group).stream()
              .anyMatch(nodeId -> nodeId != candidateId && shareMachine(nodeId, candidateId));
      int penalty = 2 * countZonePeers(group, sourceId, candidateId) + (sharesMachine ? 1 : 0);
      if (penalty < bestPenalty) {
        bestId = candidateId;
        bestPenalty = penalty;
      }
    }
    return bestId;
  }

  /** Replaces sourceId with targetId, or only adds targetId if sourceId is NO_NODE. */
  private void startMove(int group, int sourceId, int targetId) {
    List<Integer> targetIds = new ArrayList<>(getTargetIds(group));
    if (sourceId == NO_NODE) {
      targetIds.add(targetId);
    } else {
      targetIds.set(targetIds.indexOf(sourceId), targetId);
    }
    GroupPlacement.Builder placement = getPlacement(group).toBuilder();
    Move.Builder move = placement.getMoveBuilder().setEpoch(editor.getNextVersion());
    move.clearTargetNodeIds().addAllTargetNodeIds(targetIds);
    if (!Sharding.getReplicaNodes(editor.getMap(), group).contains(targetId)) {
      move.addAddedNodeIds(targetId);
    }
    editor.putPlacement(group, placement);
    countReplicas();
  }

  /** Changes preferred leaders of shards, where a follower leads at least two shards fewer. */
  private void balanceLeaders() {
    int shardCount = groupCount - 1;
    int[] leaderCounts = new int[nodes.size()];
    for (int shard = 0; shard < shardCount; shard++) {
      leaderCounts[getTargetIds(shard).getFirst()]++;
    }
    int changeCount = 0;
    for (int shard = 0; shard < shardCount && changeCount < MAX_LEADER_CHANGES_PER_PLAN; shard++) {
      List<Integer> nodeIds = new ArrayList<>(getTargetIds(shard));
      int leaderId = nodeIds.getFirst();
      int followerId = Collections.min(nodeIds, Comparator.comparingInt(id -> leaderCounts[id]));
      if (leaderCounts[leaderId] > leaderCounts[followerId] + 1 && isSettled(shard)) {
        leaderCounts[leaderId]--;
        leaderCounts[followerId]++;
        Collections.swap(nodeIds, 0, nodeIds.indexOf(followerId));
        editor.putPlacement(
            shard, getPlacement(shard).toBuilder().clearNodeIds().addAllNodeIds(nodeIds));
        changeCount++;
      }
    }
  }

  private boolean isSettled(int group) {
    return !getPlacement(group).hasMove()
        && getTargetIds(group).stream().allMatch(nodeId -> health.isUsable(nodes.get(nodeId)));
  }

  private boolean canProgress(int group) {
    return health.hasLiveMajority(getTargetIds(group))
        && listIncomingIds(group).stream().allMatch(health::isLive);
  }

  private List<Integer> listIncomingIds(int group) {
    List<Integer> addedIds = getPlacement(group).getMove().getAddedNodeIdsList();
    return getTargetIds(group).stream().filter(addedIds::contains).toList();
  }

  /** Returns how many replicas of group, other than that of sourceId, are in the zone of nodeId. */
  private int countZonePeers(int group, int sourceId, int nodeId) {
    String zone = nodes.get(nodeId).getZone();
    return (int)
        getTargetIds(group).stream()
            .filter(peerId -> peerId != sourceId && nodes.get(peerId).getZone().equals(zone))
            .count();
  }

  private boolean shareMachine(int nodeId, int otherId) {
    return nodes.get(nodeId).getMachineId().equals(nodes.get(otherId).getMachineId());
  }

  private int getLoad(NodeDescriptor node) {
    return replicaCounts[node.getNodeId()];
  }

  private GroupPlacement getPlacement(int group) {
    return Sharding.getPlacement(editor.getMap(), group);
  }

  private List<Integer> getTargetIds(int group) {
    return Sharding.getTargetNodes(editor.getMap(), group);
  }
}
