package io.cedarleaf.tx.cli.operator;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.NodeStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The replies to one status request to each node of map.
 *
 * @param statuses the nodes that answered, by ID
 * @param failures for each node that failed in another way than by silence, the cause and its
 *     remedy
 */
record NodeReplies(
    ClusterMap map, Map<Integer, NodeStatus> statuses, Map<Integer, String> failures) {
  /** Returns the client addresses of the nodes whose map is newer than map, the newest first. */
  List<String> listAddressesWithNewerMap() {
    return statuses.entrySet().stream()
        .filter(entry -> entry.getValue().getMapVersion() > map.getVersion())
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().getMapVersion()))
        .map(entry -> map.getNodes(entry.getKey()).getClientAddress())
        .toList();
  }
}
