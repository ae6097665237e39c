package io.cedarleaf.tx.server.membership;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import java.util.BitSet;
import java.util.List;

/**
 * Which nodes the metadata group's leader hears from.
 *
 * @param liveIds the nodes that have sent a message recently
 * @param deadIds the nodes that have been silent for the rebuild delay
 */
record NodeHealth(BitSet liveIds, BitSet deadIds) {
  boolean isLive(int nodeId) {
    return liveIds.get(nodeId);
  }

  boolean isDead(int nodeId) {
    return deadIds.get(nodeId);
  }

  /** Returns whether node may receive replicas. */
  boolean isUsable(NodeDescriptor node) {
    return node.getState() == MemberState.ACTIVE && isLive(node.getNodeId());
  }

  /**
   * Returns whether group may be able to commit a change. The metadata group is, because its leader
   * asks; after demotions, that takes less than a majority of its nodes in map. An accepted loss
   * can leave any one node as the only voter.
   */
  boolean canCommit(ClusterMap map, int group) {
    boolean hasLoss = Sharding.getLossTerm(map, group) > 0;
    // mutation recovery-moves-after-loss: replace `hasLoss` with `false`
    return group == ShardMap.of(map).getMetadataGroup()
        || hasLiveMajority(Sharding.getPlacement(map, group).getNodeIdsList())
        || (hasLoss && Sharding.getReplicaNodes(map, group).stream().anyMatch(this::isLive));
  }

  boolean hasLiveMajority(List<Integer> nodeIds) {
    return nodeIds.stream().filter(this::isLive).count() > nodeIds.size() / 2;
  }
}
