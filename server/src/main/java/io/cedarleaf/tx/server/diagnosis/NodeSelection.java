package io.cedarleaf.tx.server.diagnosis;

import java.util.List;

/**
 * The nodes that an operator stops together.
 *
 * @param name such as "node 3" or "zone a", for messages
 */
public record NodeSelection(String name, List<Integer> nodeIds) {
  public static NodeSelection ofNode(int nodeId) {
    return new NodeSelection("node " + nodeId, List.of(nodeId));
  }

  boolean contains(int nodeId) {
    // mutation upgrade-zone-stop: replace statement with `return nodeIds.getFirst() == nodeId;`
    return nodeIds.contains(nodeId);
  }
}
