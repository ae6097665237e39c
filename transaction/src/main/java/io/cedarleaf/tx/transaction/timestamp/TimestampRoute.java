package io.cedarleaf.tx.transaction.timestamp;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.math.IntMath;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Where one event loop asks for timestamps, and how often. It follows from the cluster map alone,
 * and affects only load and latency: every node relays for any node that asks.
 *
 * @param relayIds the nodes to ask, in order of preference
 * @param includesOracle whether the oracle itself is asked, after all relayIds
 * @param intervalNanos the least time between a request and the next, while the first is unanswered
 * @param isPaced whether intervalNanos applies to an answered request too
 */
record TimestampRoute(
    List<Integer> relayIds, boolean includesOracle, long intervalNanos, boolean isPaced) {
  /** Requests per second to the oracle or a relay: 36% of a core at 30 us for each packet. */
  static final int MAX_REQUEST_RATE = 6_000;

  private static final long SIBLING_INTERVAL_NANOS = MICROSECONDS.toNanos(500);
  private static final long MIN_DIRECT_INTERVAL_NANOS = MICROSECONDS.toNanos(1_000);

  /** A longer interval trades latency for frames; see journal/timestamp-relays.md. */
  private static final long MIN_PACED_INTERVAL_NANOS = MICROSECONDS.toNanos(2_000);

  /** Returns the route to the loop of nodeId that owns the metadata group's number. */
  static TimestampRoute createSiblingRoute(int nodeId) {
    return new TimestampRoute(List.of(nodeId), false, SIBLING_INTERVAL_NANOS, false);
  }

  /** Returns the route of that loop, which asks for the whole node. */
  static TimestampRoute createNodeRoute(ClusterMap map, int nodeId, int maxDirectNodeCount) {
    List<Integer> oracleIds = Sharding.getReplicaNodes(map, ShardMap.of(map).getMetadataGroup());
    List<NodeDescriptor> nodes =
        map.getNodesList().stream()
            .filter(node -> node.getState() != MemberState.DECOMMISSIONED)
            .filter(node -> !oracleIds.contains(node.getNodeId()))
            .sorted(Comparator.comparing(NodeDescriptor::getZone))
            .toList();
    int memberCount = nodes.size() + oracleIds.size();
    if (nodes.isEmpty() || memberCount <= maxDirectNodeCount) {
      return new TimestampRoute(
          List.of(), true, Math.max(MIN_DIRECT_INTERVAL_NANOS, getInterval(memberCount)), false);
    }
    List<NodeDescriptor> relays = chooseRelays(nodes);
    if (oracleIds.contains(nodeId) || relays.stream().anyMatch(r -> r.getNodeId() == nodeId)) {
      return createPacedRoute(List.of(), relays.size() + oracleIds.size());
    }
    // A node that has joined may not be in its own map yet.
    String zone = nodeId < map.getNodesCount() ? map.getNodes(nodeId).getZone() : "";
    boolean hasZoneRelay = relays.stream().anyMatch(relay -> relay.getZone().equals(zone));
    List<Integer> relayIds = listNodeIds(relays, zone, hasZoneRelay);
    List<Integer> requesterIds = listNodeIds(nodes, zone, hasZoneRelay);
    int nearCount = relayIds.size();
    int rank = requesterIds.indexOf(nodeId);
    // The second rotation spreads the requesters of a failed relay over the others.
    Collections.rotate(relayIds, -rank);
    Collections.rotate(relayIds.subList(1, nearCount), -rank / nearCount);
    List<Integer> farIds = listNodeIds(relays, zone, false);
    farIds.removeAll(relayIds);
    Collections.rotate(farIds, -rank);
    relayIds.addAll(farIds);
    return createPacedRoute(relayIds, Math.ceilDiv(requesterIds.size(), nearCount));
  }

  /**
   * Returns evenly spaced nodes, so each zone has its share. With the square root of the node count
   * as their number, the oracle and each relay have about equally many requesters.
   */
  private static List<NodeDescriptor> chooseRelays(List<NodeDescriptor> nodes) {
    int relayCount = IntMath.sqrt(nodes.size(), RoundingMode.CEILING);
    List<NodeDescriptor> relays = new ArrayList<>();
    for (int index = 0; index < relayCount; index++) {
      relays.add(nodes.get((2 * index + 1) * nodes.size() / (2 * relayCount)));
    }
    return relays;
  }

  private static List<Integer> listNodeIds(
      List<NodeDescriptor> nodes, String zone, boolean onlyInZone) {
    List<Integer> nodeIds = new ArrayList<>();
    for (NodeDescriptor node : nodes) {
      if (!onlyInZone || node.getZone().equals(zone)) {
        nodeIds.add(node.getNodeId());
      }
    }
    return nodeIds;
  }

  private static TimestampRoute createPacedRoute(List<Integer> relayIds, int requesterCount) {
    long intervalNanos = Math.max(MIN_PACED_INTERVAL_NANOS, getInterval(requesterCount));
    return new TimestampRoute(List.copyOf(relayIds), true, intervalNanos, true);
  }

  /** Returns the interval at which requesterCount nodes together send MAX_REQUEST_RATE requests. */
  private static long getInterval(int requesterCount) {
    return SECONDS.toNanos(requesterCount) / MAX_REQUEST_RATE;
  }
}
