package io.cedarleaf.tx.server.membership;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.ShardSplit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Starts a doubling of the shard count, and chooses the shards that are copied at one time. */
final class SplitPlanner {
  private SplitPlanner() {}

  /** Gives each shard a pending one on the same nodes. Returns a refusal or null. */
  static @Nullable String startSplit(
      MapEditor editor, int shardCount, NodeHealth health, SpaceTracker spaceTracker) {
    ClusterMap map = editor.getMap();
    if (shardCount == map.getShardsCount()) {
      return null;
    }
    String refusal = findRefusal(map, shardCount, health, spaceTracker);
    if (refusal == null) {
      editor.addShards(map.getShardsList().stream().map(GroupPlacement::getNodeIdsList).toList());
      editor.putSplit(
          ShardSplit.newBuilder()
              .addAllPendingShards(
                  IntStream.range(map.getShardsCount(), shardCount).boxed().toList())
              .build());
    }
    return refusal;
  }

  private static @Nullable String findRefusal(
      ClusterMap map, int shardCount, NodeHealth health, SpaceTracker spaceTracker) {
    if (map.hasSplit()) {
      return "the split into %d shards has not ended".formatted(map.getShardsCount());
    }
    // A shard and its new half must have one version, since the copied rows keep their formats.
    // mutation upgrade-no-split: replace condition with `false`
    if (Upgrades.getPhase(map) != Upgrades.Phase.FINALIZED) {
      return "the upgrade to cluster version %d is not complete yet"
          .formatted(Upgrades.getPreparedVersion(map));
    }
    if (shardCount != 2 * map.getShardsCount()) {
      return "the shard count is %d; a split doubles the present %d to %d"
          .formatted(shardCount, map.getShardsCount(), 2 * map.getShardsCount());
    }
    if (shardCount > ShardMap.MAX_SHARD_COUNT) {
      return "the shard count is %d; the maximum is %d"
          .formatted(shardCount, ShardMap.MAX_SHARD_COUNT);
    }
    int[] replicaCounts = new int[map.getNodesCount()];
    map.getShardsList()
        .forEach(shard -> shard.getNodeIdsList().forEach(nodeId -> replicaCounts[nodeId]++));
    for (int nodeId = 0; nodeId < replicaCounts.length; nodeId++) {
      // The first election of a group needs all of its voters.
      if (replicaCounts[nodeId] > 0 && !health.isUsable(map.getNodes(nodeId))) {
        return "node %d is down or decommissioning; restart it, or wait until its replicas have moved"
            .formatted(nodeId);
      }
      long missingBytes = spaceTracker.computeMissingSplitBytes(nodeId, replicaCounts[nodeId]);
      // mutation split-needs-space: replace condition with `false`
      if (missingBytes > 0) {
        return "node %d needs %d MiB more disk space to hold half of its data twice; add a node, enlarge the disk, or delete data"
            .formatted(nodeId, Math.ceilDiv(missingBytes, 1 << 20));
      }
    }
    return null;
  }

  /**
   * Removes activeShards from the split, and starts further copies, one for each parent's leader.
   */
  static void advanceSplit(MapEditor editor, Set<Integer> activeShards) {
    ClusterMap map = editor.getMap();
    List<Integer> pendingShards = new ArrayList<>(map.getSplit().getPendingShardsList());
    List<Integer> copyingShards = new ArrayList<>(map.getSplit().getCopyingShardsList());
    pendingShards.removeAll(activeShards);
    copyingShards.removeAll(activeShards);
    var senderIds = new BitSet();
    copyingShards.forEach(shard -> senderIds.set(getSenderId(map, shard)));
    int maxCopyCount = Math.max(1, map.getMoveSettings().getMaxMoveCount());
    for (int shard : pendingShards) {
      if (copyingShards.size() < maxCopyCount && !senderIds.get(getSenderId(map, shard))) {
        senderIds.set(getSenderId(map, shard));
        copyingShards.add(shard);
      }
    }
    ShardSplit split =
        ShardSplit.newBuilder()
            .addAllPendingShards(pendingShards)
            .addAllCopyingShards(copyingShards)
            .build();
    if (!split.equals(map.getSplit())) {
      editor.putSplit(split);
    }
  }

  private static int getSenderId(ClusterMap map, int pendingShard) {
    return map.getShards(pendingShard - map.getShardsCount() / 2).getNodeIds(0);
  }
}
