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
 * @param addressUsers for each node at whose address another one answered, a description of that
 */
record NodeReplies(
    ClusterMap map, Map<Integer, NodeStatus> statuses, Map<Integer, String> addressUsers) {
  /** Returns the client addresses of the nodes whose map is newer than map, the newest first. */
  List<String> listAddressesWithNewerMap() {
    return statuses.entrySet().stream()
        .filter(entry -> entry.getValue().getMapVersion() > map.getVersion())
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().getMapVersion()))
        .map(entry -> map.getNodes(entry.getKey()).getClientAddress())
        .toList();
  }
}
