package io.cedarleaf.tx.cli.operator;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.NodeStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The replies to one status request to each node of map.
 *
 * @param statuses the nodes that answered, by ID
 * @param failures for each node that failed in another way than by silence, the cause and its
 *     remedy
 * @param unreachableIds the silent nodes that may run: this machine reaches no advertised address,
 *     and no relay found their peer port closed
 */
record NodeReplies(
    ClusterMap map,
    Map<Integer, NodeStatus> statuses,
    Map<Integer, String> failures,
    Set<Integer> unreachableIds) {
  /** Returns the IDs of the nodes whose map is newer than map, the newest first. */
  List<Integer> listNodeIdsWithNewerMap() {
    return statuses.entrySet().stream()
        .filter(entry -> entry.getValue().getMapVersion() > map.getVersion())
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().getMapVersion()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
