package io.cedarleaf.tx.server.membership;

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

  boolean hasLiveMajority(List<Integer> nodeIds) {
    return nodeIds.stream().filter(this::isLive).count() > nodeIds.size() / 2;
  }
}
