package io.cedarleaf.tx.api;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import java.util.Arrays;
import java.util.Comparator;

/**
 * Arranges the members of a cluster in a square, zone by zone. The nodes of a row or a column are
 * neighbours, so a node has about twice the square root of the node count, and any two nodes share
 * one. Internal: the grid affects only the paths of messages, so nodes may disagree about it.
 */
public final class NodeGrid {
  public static final int NO_NODE = -1;

  private final int[] nodeIds;
  private final int[] indexesByNodeId;
  private final int columnCount;

  public NodeGrid(ClusterMap map) {
    nodeIds =
        map.getNodesList().stream()
            .filter(node -> node.getState() != MemberState.DECOMMISSIONED)
            .sorted(Comparator.comparing(NodeDescriptor::getZone))
            .mapToInt(NodeDescriptor::getNodeId)
            .toArray();
    indexesByNodeId = new int[map.getNodesCount()];
    Arrays.fill(indexesByNodeId, NO_NODE);
    for (int index = 0; index < nodeIds.length; index++) {
      indexesByNodeId[nodeIds[index]] = index;
    }
    columnCount = Math.max(1, (int) Math.ceil(Math.sqrt(nodeIds.length)));
  }

  public int getNodeCount() {
    return nodeIds.length;
  }

  public int getColumnCount() {
    return columnCount;
  }

  public int getRowCount() {
    return (nodeIds.length + columnCount - 1) / columnCount;
  }

  /** Returns NO_NODE beyond the end of the last row. */
  public int getNodeId(int row, int column) {
    int index = row * columnCount + column;
    return index < nodeIds.length ? nodeIds[index] : NO_NODE;
  }

  public boolean containsNode(int nodeId) {
    return nodeId >= 0 && nodeId < indexesByNodeId.length && indexesByNodeId[nodeId] != NO_NODE;
  }

  /** Requires a node of the grid. */
  public int getRow(int nodeId) {
    return indexesByNodeId[nodeId] / columnCount;
  }

  /** Requires a node of the grid. */
  public int getColumn(int nodeId) {
    return indexesByNodeId[nodeId] % columnCount;
  }

  /**
   * Returns one of the two common neighbours of two nodes, the same in both directions. Returns
   * NO_NODE if there is none, or if the two are neighbours themselves.
   */
  public int findCommonNeighbor(int firstId, int secondId, boolean isAlternate) {
    if (!containsNode(firstId)
        || !containsNode(secondId)
        || getRow(firstId) == getRow(secondId)
        || getColumn(firstId) == getColumn(secondId)) {
      return NO_NODE;
    }
    // The parity spreads the pairs evenly over the upper and the lower rows.
    boolean isEven = (getRow(firstId) + getRow(secondId) + firstId + secondId) % 2 == 0;
    boolean usesFirstRow = (firstId < secondId) ^ isEven ^ isAlternate;
    return usesFirstRow
        ? getNodeId(getRow(firstId), getColumn(secondId))
        : getNodeId(getRow(secondId), getColumn(firstId));
  }

  /**
   * Estimates the frames per second that carry messageRate messages a second, which arrive at
   * random and are spread over linkCount links, each with at least intervalNanos between frames.
   */
  public static double estimateFrameRate(double messageRate, int linkCount, long intervalNanos) {
    double linkRate = messageRate / linkCount;
    double intervalSeconds = intervalNanos / 1e9;
    return linkCount / (intervalSeconds + StrictMath.exp(-linkRate * intervalSeconds) / linkRate);
  }
}
