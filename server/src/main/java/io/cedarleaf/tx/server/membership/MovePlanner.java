package io.cedarleaf.tx.server.membership;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.api.ShardMap;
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
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next replica moves and preferred leaders: a function of the map and the nodes'
 * health. Repairs come first, then zone diversity, then equal replica and leader counts.
 *
 * <p>It runs on the oracle's event loop, and rarely, so mostly uncompiled. Its passes over all
 * groups and nodes therefore use arrays and no streams.
 */
final class MovePlanner {
  private static final int MAX_INCOMING_MOVE_COUNT = 4;

  /** Each of these costs a pass over all groups. */
  private static final int MAX_BALANCING_MOVES_PER_PLAN = 2;

  private static final int MAX_LEADER_CHANGES_PER_PLAN = 4;

  /** Exceeds the size of any group, so that a zone offers a machine that the group does not use. */
  private static final int CANDIDATES_PER_ZONE = 6;

  /** Exceeds the size of any group, so that some zone is not used by the group. */
  private static final int MAX_CANDIDATE_ZONE_COUNT = 8;

  private static final int NO_NODE = -1;

  /** zoneGain and loadGain are the decreases in shared zones and in the replica count. */
  private record Replacement(int group, int sourceId, int targetId, int zoneGain, int loadGain) {
    /** A null other stands for no move. */
    boolean improvesOn(@Nullable Replacement other) {
      int otherZoneGain = other == null ? 0 : other.zoneGain;
      return zoneGain > otherZoneGain
          || (zoneGain == otherZoneGain && loadGain > (other == null ? 0 : other.loadGain));
    }
  }

  private final MapEditor editor;
  private final NodeHealth health;
  private final MoveConstraints constraints;
  private final List<NodeDescriptor> nodes;
  private final ShardMap shardMap;
  private final int groupCount;

  // By node ID. Equal indexes stand for equal names.
  private final int[] zoneIndexes;
  private final int[] machineIndexes;

  // All counts are those after the running moves.
  private final int[] replicaCounts;
  private final int[] incomingCounts;
  private int availableMoveCount;

  // These exclude the groups that this plan has given another target.
  private final BitSet waitingGroups = new BitSet();
  private final BitSet copiedGroups = new BitSet();

  private final List<Integer> candidateIds = new ArrayList<>();

  /** The candidates among the nodes with space for a shard. */
  private final List<Integer> shardCandidateIds = new ArrayList<>();

  /** The usable nodes without that space. */
  private final List<Integer> insufficientIds;

  /** The source, or NO_NODE, of each repair whose only possible targets are in insufficientIds. */
  private final Map<Integer, Integer> deferredSourceIdsByShard = new TreeMap<>();

  private final List<Integer> withdrawnShards = new ArrayList<>();

  /** The first of candidateIds in each zone. */
  private final List<Integer> leastLoadedIds = new ArrayList<>();

  MovePlanner(MapEditor editor, NodeHealth health, MoveConstraints constraints) {
    this.constraints = constraints;
    this.editor = editor;
    this.health = health;
    waitingGroups.or(constraints.waitingGroups());
    copiedGroups.or(constraints.copiedGroups());
    nodes = editor.getMap().getNodesList();
    shardMap = ShardMap.of(editor.getMap());
    groupCount = shardMap.getGroupCount();
    zoneIndexes = indexNames(NodeDescriptor::getZone);
    machineIndexes = indexNames(NodeDescriptor::getMachineId);
    replicaCounts = new int[nodes.size()];
    incomingCounts = new int[nodes.size()];
    insufficientIds =
        constraints.space().insufficientIds().stream()
            .filter(nodeId -> nodeId < nodes.size() && health.isUsable(nodes.get(nodeId)))
            .boxed()
            .toList();
  }

  void planMoves() {
    finishDecommissions();
    if (editor.getMap().getMoveSettings().getMaxMoveCount() == 0) {
      return;
    }
    countReplicas();
    shrinkMetadataGroup();
    // A group with a dead replica is one failure away from losing its majority.
    repairGroups(health::isDead);
    // mutation membership-planner-failed-disk: delete statement
    repairGroups(constraints.failedDiskIds()::get);
    // mutation membership-planner-exhausted-target: delete statement
    replaceExhaustedTargets();
    // mutation membership-planner-stalled-target: delete statement
    constraints.stalledIdsByGroup().forEach(this::replaceStalledTarget);
    // mutation membership-space-withdrawal: delete statement
    withdrawMovesNearReserve();
    repairGroups(nodeId -> nodes.get(nodeId).getState() != MemberState.ACTIVE);
    addMissingReplicas();
    // mutation membership-space-trial: delete statement
    startTrialMoves();
    for (int count = 0; count < MAX_BALANCING_MOVES_PER_PLAN && availableMoveCount > 0; count++) {
      Replacement move = findBalancingMove().orElse(null);
      if (move == null) {
        break;
      }
      startMove(move.group, move.sourceId, move.targetId);
    }
    balanceLeaders();
  }

  /** Returns how many shards planMoves left unrepaired because no target has space. */
  int countShardsAwaitingSpace() {
    return deferredSourceIdsByShard.size();
  }

  /** Returns the shards from whose moves planMoves has withdrawn a target. */
  List<Integer> listWithdrawnShards() {
    return withdrawnShards;
  }

  /** Returns whether shard must wait before it is copied to another node. */
  private boolean isDelayed(int shard) {
    return constraints.space().delayedShards().get(shard) || withdrawnShards.contains(shard);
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

  private int[] indexNames(Function<NodeDescriptor, String> name) {
    Map<String, Integer> indexesByName = new HashMap<>();
    int[] indexes = new int[nodes.size()];
    Arrays.setAll(indexes, id -> indexesByName.computeIfAbsent(name.apply(nodes.get(id)), _ -> id));
    return indexes;
  }

  private void countReplicas() {
    availableMoveCount = editor.getMap().getMoveSettings().getMaxMoveCount();
    for (int group = 0; group < groupCount; group++) {
      addToCounts(group, 1);
    }
    chooseCandidates();
  }

  /** A weight of -1 takes group out of the counts. */
  private void addToCounts(int group, int weight) {
    for (int nodeId : getTargetIds(group)) {
      replicaCounts[nodeId] += weight;
    }
    // A move that waits for a node to return transfers nothing, and must not block a repair.
    if (isCountedMove(group)) {
      availableMoveCount -= weight;
      // mutation membership-copied-move: replace condition with `true`
      if (!copiedGroups.get(group)) {
        listIncomingIds(group).forEach(nodeId -> incomingCounts[nodeId] += weight);
      }
    }
  }

  /** Keeps each zone's least loaded machines, so that a plan is linear in the group count. */
  private void chooseCandidates() {
    int[] machineLoads = new int[nodes.size()];
    for (int nodeId = 0; nodeId < nodes.size(); nodeId++) {
      machineLoads[machineIndexes[nodeId]] += replicaCounts[nodeId];
    }
    // Each key holds a node's load, its machine's load and its ID, in 20 bits each.
    long[] sortKeys = new long[nodes.size()];
    Arrays.setAll(
        sortKeys,
        id -> (long) replicaCounts[id] << 40 | (long) machineLoads[machineIndexes[id]] << 20 | id);
    Arrays.sort(sortKeys);
    candidateIds.clear();
    leastLoadedIds.clear();
    addCandidates(sortKeys, new BitSet(), candidateIds, leastLoadedIds);
    shardCandidateIds.clear();
    addCandidates(
        sortKeys, constraints.space().insufficientIds(), shardCandidateIds, new ArrayList<>());
  }

  /** Adds the candidates outside excludedIds to outputIds, and each zone's first to firstIds. */
  private void addCandidates(
      long[] sortKeys, BitSet excludedIds, List<Integer> outputIds, List<Integer> firstIds) {
    int[] zoneCandidateCounts = new int[nodes.size()];
    Set<List<Integer>> zoneMachinePairs = new HashSet<>();
    for (long sortKey : sortKeys) {
      int nodeId = (int) (sortKey & 0xFFFFF);
      int zoneIndex = zoneIndexes[nodeId];
      int count = zoneCandidateCounts[zoneIndex];
      // mutation membership-planner-full-disk: delete `!constraints.unwritableIds().get(nodeId) &&`
      if (count < CANDIDATES_PER_ZONE
          && !excludedIds.get(nodeId)
          && (count > 0 || firstIds.size() < MAX_CANDIDATE_ZONE_COUNT)
          && health.isUsable(nodes.get(nodeId))
          && !constraints.unwritableIds().get(nodeId)
          && zoneMachinePairs.add(List.of(zoneIndex, machineIndexes[nodeId]))) {
        outputIds.add(nodeId);
        if (zoneCandidateCounts[zoneIndex]++ == 0) {
          firstIds.add(nodeId);
        }
      }
    }
  }

  /** Also gives a running move another target if its target must be replaced. */
  private void repairGroups(IntPredicate mustLeave) {
    for (int group = 0; group < groupCount; group++) {
      for (int sourceId : getTargetIds(group)) {
        if (mustLeave.test(sourceId)) {
          tryMove(group, sourceId);
          break;
        }
      }
    }
  }

  /**
   * Takes each transfer that has no more room out of its move. Its receiver then deletes the copy.
   */
  private void withdrawMovesNearReserve() {
    SpaceConstraints space = constraints.space();
    for (int shard = 0; shard < groupCount && !space.nearReserveIds().isEmpty(); shard++) {
      if (!shardMap.isShard(shard)) {
        continue;
      }
      List<Integer> fullIds =
          listIncomingIds(shard).stream().filter(space.nearReserveIds()::get).toList();
      if (!fullIds.isEmpty()
          && !space.transferredGroups().get(shard)
          && health.hasLiveMajority(getPlacement(shard).getNodeIdsList())) {
        withdrawTargets(shard, fullIds);
      }
    }
  }

  /** Puts the voters that fullIds were to replace back into the target, the live ones first. */
  private void withdrawTargets(int shard, List<Integer> fullIds) {
    List<Integer> previousIds = getPlacement(shard).getNodeIdsList();
    List<Integer> targetIds = new ArrayList<>(getTargetIds(shard));
    Iterator<Integer> replacedIds =
        previousIds.stream()
            .filter(nodeId -> !targetIds.contains(nodeId))
            .sorted(Comparator.comparing(nodeId -> !health.isLive(nodeId)))
            .toList()
            .iterator();
    for (Integer fullId : fullIds) {
      if (!replacedIds.hasNext()) {
        targetIds.remove(/* element */ fullId);
        continue;
      }
      int replacedId = replacedIds.next();
      // One of several targets may be promoted already, and must not give way to a dead node.
      if (health.isLive(replacedId) || listIncomingIds(shard).size() == 1) {
        targetIds.set(targetIds.indexOf(fullId), replacedId);
      }
    }
    if (!targetIds.equals(getTargetIds(shard))) {
      withdrawnShards.add(shard);
      setTarget(
          shard, Set.copyOf(targetIds).equals(Set.copyOf(previousIds)) ? previousIds : targetIds);
    }
  }

  /**
   * Keeps an estimate that is too high from deferring a repair forever. A withdrawn move changes
   * its placement, so a shard that does not fit is tried again only after the others.
   */
  private void startTrialMoves() {
    List<Integer> trialIds = new ArrayList<>();
    constraints.space().trialIds().stream()
        .filter(id -> health.isUsable(nodes.get(id)) && !constraints.unwritableIds().get(id))
        .forEach(trialIds::add);
    List<Integer> shards = new ArrayList<>(deferredSourceIdsByShard.keySet());
    shards.sort(Comparator.comparingLong(shard -> getPlacement(shard).getChangedVersion()));
    for (int shard : shards) {
      trialIds.removeIf(nodeId -> incomingCounts[nodeId] > 0);
      int sourceId = requireNonNull(deferredSourceIdsByShard.get(shard));
      int targetId = chooseTarget(shard, sourceId, trialIds);
      if (targetId != NO_NODE && canChangeTarget(shard) && !isDelayed(shard)) {
        startMove(shard, sourceId, targetId);
      }
    }
  }

  /** An exhausted disk accepts no snapshot chunk, so a move to it would never end. */
  private void replaceExhaustedTargets() {
    for (int group = 0; group < groupCount && !constraints.exhaustedIds().isEmpty(); group++) {
      for (int targetId : listIncomingIds(group)) {
        if (constraints.exhaustedIds().get(targetId)) {
          tryMove(group, targetId);
          break;
        }
      }
    }
  }

  private void replaceStalledTarget(int group, int nodeId) {
    // This plan may have replaced it already.
    if (getTargetIds(group).contains(nodeId)) {
      tryMove(group, nodeId);
    }
  }

  /** A silent node counts until the rebuild delay ends, so a restart does not shrink the group. */
  private int computeRetainedVoterCount() {
    return Placement.computeMetadataVoterCount(
        nodes, node -> node.getState() == MemberState.ACTIVE && !health.isDead(node.getNodeId()));
  }

  private void shrinkMetadataGroup() {
    int group = shardMap.getMetadataGroup();
    int voterCount = computeRetainedVoterCount();
    List<Integer> targetIds = new ArrayList<>(getTargetIds(group));
    if (targetIds.size() <= voterCount || !canChangeTarget(group)) {
      return;
    }
    Comparator<Integer> removalPriority =
        Comparator.<Integer, Boolean>comparing(id -> !health.isUsable(nodes.get(id)))
            .thenComparingInt(id -> countPeers(zoneIndexes, targetIds, id, id))
            .thenComparingInt(targetIds::indexOf);
    while (targetIds.size() > voterCount) {
      targetIds.remove(/* element */ Collections.max(targetIds, removalPriority));
    }
    setTarget(group, targetIds);
  }

  private void addMissingReplicas() {
    // Without a silent zone the live nodes can allow more voters than shrinkMetadataGroup keeps.
    // mutation membership-metadata-count: replace `computeRetainedVoterCount()` with
    // `Integer.MAX_VALUE`
    int metadataVoterCount =
        Math.min(
            Placement.computeMetadataVoterCount(nodes, health::isUsable),
            computeRetainedVoterCount());
    for (int group = 0; group < groupCount; group++) {
      int voterCount =
          group == shardMap.getMetadataGroup() ? metadataVoterCount : Placement.REPLICA_COUNT;
      if (!getPlacement(group).hasMove() && getTargetIds(group).size() < voterCount) {
        tryMove(group, NO_NODE);
      }
    }
  }

  private boolean isCountedMove(int group) {
    // mutation membership-planner-waiting-move: delete `&& !waitingGroups.get(group)`
    return getPlacement(group).hasMove() && canProgress(group) && !waitingGroups.get(group);
  }

  private boolean canChangeTarget(int group) {
    GroupPlacement placement = getPlacement(group);
    // During a move the voters are unknown, and may have a majority that node_ids lacks.
    return (availableMoveCount > 0 || isCountedMove(group))
        && (placement.hasMove() || health.canCommit(editor.getMap(), group));
  }

  private void tryMove(int group, int sourceId) {
    if (!canChangeTarget(group)) {
      return;
    }
    int targetId = chooseTarget(group, sourceId);
    // A running move cannot wait for the target's other moves, which may be waiting likewise.
    if (targetId != NO_NODE
        && (isCountedMove(group) || incomingCounts[targetId] < MAX_INCOMING_MOVE_COUNT)
        && !isSpaceReserved(group, targetId)) {
      startMove(group, sourceId, targetId);
    } else if (targetId == NO_NODE
        && shardMap.isShard(group)
        && chooseTarget(group, sourceId, isDelayed(group) ? candidateIds : insufficientIds)
            != NO_NODE) {
      deferredSourceIdsByShard.putIfAbsent(group, sourceId);
    }
  }

  /** Returns whether a running move needs the space that targetId has for a replica of group. */
  private boolean isSpaceReserved(int group, int targetId) {
    return shardMap.isShard(group)
        && incomingCounts[targetId] > 0
        && constraints.space().singleMoveIds().get(targetId)
        && !getPlacement(group).getNodeIdsList().contains(targetId);
  }

  private Optional<Replacement> findBalancingMove() {
    Replacement best = null;
    for (int group = 0; group < groupCount; group++) {
      List<Integer> nodeIds = getTargetIds(group);
      for (int sourceId : nodeIds) {
        if (!mayImproveOn(best, group, nodeIds, sourceId) || !isSettled(group)) {
          continue;
        }
        int targetId = chooseTarget(group, sourceId);
        if (targetId != NO_NODE
            && !constraints.recentlyStalledIds().get(targetId)
            && incomingCounts[targetId] < MAX_INCOMING_MOVE_COUNT
            && !isSpaceReserved(group, targetId)
            && machineIndexes[sourceId] != machineIndexes[targetId]) {
          Replacement move = assessReplacement(group, nodeIds, sourceId, targetId);
          best = move.improvesOn(best) ? move : best;
        }
      }
    }
    return Optional.ofNullable(best);
  }

  /** No target gains more than the least loaded node of its zone, and those are few. */
  private boolean mayImproveOn(
      @Nullable Replacement best, int group, List<Integer> nodeIds, int sourceId) {
    for (int targetId : leastLoadedIds) {
      if (assessReplacement(group, nodeIds, sourceId, targetId).improvesOn(best)) {
        return true;
      }
    }
    return false;
  }

  private Replacement assessReplacement(
      int group, List<Integer> nodeIds, int sourceId, int targetId) {
    int zoneGain =
        countPeers(zoneIndexes, nodeIds, sourceId, sourceId)
            - countPeers(zoneIndexes, nodeIds, sourceId, targetId);
    int loadGain = replicaCounts[sourceId] - replicaCounts[targetId] - 1;
    return new Replacement(group, sourceId, targetId, zoneGain, loadGain);
  }

  /**
   * Returns the best node to take the replica of sourceId, or NO_NODE. A node on the machine of
   * sourceId is the last choice, because that machine would hold two replicas during the move.
   */
  private int chooseTarget(int group, int sourceId) {
    if (group == shardMap.getMetadataGroup()) {
      return chooseTarget(group, sourceId, candidateIds);
    }
    List<Integer> eligibleIds = new ArrayList<>(isDelayed(group) ? List.of() : shardCandidateIds);
    // A move can return to a previous voter, which still stores the shard.
    for (int nodeId : getPlacement(group).getNodeIdsList()) {
      if (!eligibleIds.contains(nodeId) && candidateIds.contains(nodeId)) {
        eligibleIds.add(nodeId);
      }
    }
    return chooseTarget(group, sourceId, eligibleIds);
  }

  private int chooseTarget(int group, int sourceId, List<Integer> eligibleIds) {
    List<Integer> targetIds = getTargetIds(group);
    List<Integer> holderIds = Sharding.getReplicaNodes(editor.getMap(), group);
    int bestId = NO_NODE;
    int bestPenalty = Integer.MAX_VALUE;
    for (int candidateId : eligibleIds) {
      if (candidateId == sourceId
          || countPeers(machineIndexes, targetIds, sourceId, candidateId) > 0) {
        continue;
      }
      boolean sharesMachine = countPeers(machineIndexes, holderIds, candidateId, candidateId) > 0;
      int penalty =
          2 * countPeers(zoneIndexes, targetIds, sourceId, candidateId) + (sharesMachine ? 1 : 0);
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
    setTarget(group, targetIds);
  }

  private void setTarget(int group, List<Integer> targetIds) {
    GroupPlacement.Builder placement = getPlacement(group).toBuilder();
    Move.Builder move = placement.getMoveBuilder().setEpoch(editor.getNextVersion());
    move.clearTargetNodeIds().addAllTargetNodeIds(targetIds);
    for (int targetId : targetIds) {
      if (!Sharding.getReplicaNodes(editor.getMap(), group).contains(targetId)) {
        move.addAddedNodeIds(targetId);
      }
    }
    addToCounts(group, -1);
    waitingGroups.clear(group);
    copiedGroups.clear(group);
    editor.putPlacement(group, placement);
    addToCounts(group, 1);
    deferredSourceIdsByShard.remove(group);
    chooseCandidates();
  }

  /** Changes preferred leaders of shards, where a follower leads at least two shards fewer. */
  private void balanceLeaders() {

    int[] leaderCounts = new int[nodes.size()];
    for (int shard = 0; shard < groupCount; shard++) {
      leaderCounts[getTargetIds(shard).getFirst()] += shardMap.isShard(shard) ? 1 : 0;
    }
    int changeCount = 0;
    for (int shard = 0; shard < groupCount && changeCount < MAX_LEADER_CHANGES_PER_PLAN; shard++) {
      List<Integer> nodeIds = new ArrayList<>(getTargetIds(shard));
      int leaderId = nodeIds.getFirst();
      int followerId = Collections.min(nodeIds, Comparator.comparingInt(id -> leaderCounts[id]));
      if (leaderCounts[leaderId] > leaderCounts[followerId] + 1
          && shardMap.isShard(shard)
          && isSettled(shard)) {
        leaderCounts[leaderId]--;
        leaderCounts[followerId]++;
        Collections.swap(nodeIds, 0, nodeIds.indexOf(followerId));
        editor.putPlacement(
            shard, getPlacement(shard).toBuilder().clearNodeIds().addAllNodeIds(nodeIds));
        changeCount++;
      }
    }
  }

  /** A new leader of a parent would begin its copy again. */
  private boolean isSettled(int group) {
    return !shardMap.isSplitting(group)
        && !getPlacement(group).hasMove()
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

  /** Returns how many of nodeIds, other than excludedId, have the zone or machine of nodeId. */
  private static int countPeers(
      int[] nameIndexes, List<Integer> nodeIds, int excludedId, int nodeId) {
    int count = 0;
    for (int index = 0; index < nodeIds.size(); index++) {
      int peerId = nodeIds.get(index);
      count += peerId != excludedId && nameIndexes[peerId] == nameIndexes[nodeId] ? 1 : 0;
    }
    return count;
  }

  private GroupPlacement getPlacement(int group) {
    return Sharding.getPlacement(editor.getMap(), group);
  }

  private List<Integer> getTargetIds(int group) {
    return Sharding.getTargetNodes(editor.getMap(), group);
  }
}
