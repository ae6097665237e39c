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
 * @param nearRelayCount how many of the first relayIds share the requests of a busy node
 * @param includesOracle whether the oracle itself is asked, after all relayIds
 * @param intervalNanos the least time between a request and the next, while the first is unanswered
 * @param busyIntervalNanos the limit to which that interval rises under load
 * @param isPaced whether intervalNanos applies to an answered request too
 */
record TimestampRoute(
    List<Integer> relayIds,
    int nearRelayCount,
    boolean includesOracle,
    long intervalNanos,
    long busyIntervalNanos,
    boolean isPaced) {
  /** Requests per second to the oracle or a relay: 36% of a core at 30 us for each packet. */
  static final int MAX_REQUEST_RATE = 6_000;

  /** The limit without relays, while CPU time is spare. See journal/timestamp-latency.md. */
  static final int MAX_DIRECT_REQUEST_RATE = 12_000;

  /** Up to this size, a node whose requests are answered sends the next at once. */
  private static final int MAX_UNPACED_NODE_COUNT = 12;

  private static final long SIBLING_INTERVAL_NANOS = MICROSECONDS.toNanos(500);
  private static final long MIN_UNPACED_INTERVAL_NANOS = MICROSECONDS.toNanos(1_000);
  private static final long MIN_DIRECT_INTERVAL_NANOS = MICROSECONDS.toNanos(3_000);

  /** A longer interval trades latency for frames; see journal/timestamp-relays.md. */
  private static final long MIN_PACED_INTERVAL_NANOS = MICROSECONDS.toNanos(2_000);

  /**
   * Returns the least time to the next request. Slow replies may be waiting in a queue. A long
   * linkIntervalNanos shows that CPU time is short, and delays a commit's validations anyway.
   */
  long computeIntervalNanos(long meanRoundNanos, long linkIntervalNanos) {
    return Math.clamp(
        Math.max(meanRoundNanos * 2 / 3, linkIntervalNanos), intervalNanos, busyIntervalNanos);
  }

  /** Returns the route to the loop of nodeId that owns the metadata group's number. */
  static TimestampRoute createSiblingRoute(int nodeId) {
    return new TimestampRoute(
        List.of(nodeId), 1, false, SIBLING_INTERVAL_NANOS, SIBLING_INTERVAL_NANOS, false);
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
      return createDirectRoute(memberCount);
    }
    List<NodeDescriptor> relays = chooseRelays(nodes);
    if (oracleIds.contains(nodeId) || relays.stream().anyMatch(r -> r.getNodeId() == nodeId)) {
      return createPacedRoute(List.of(), 0, relays.size() + oracleIds.size());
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
    return createPacedRoute(relayIds, nearCount, Math.ceilDiv(requesterIds.size(), nearCount));
  }

  private static TimestampRoute createDirectRoute(int memberCount) {
    boolean isPaced = memberCount > MAX_UNPACED_NODE_COUNT;
    long minNanos = isPaced ? MIN_DIRECT_INTERVAL_NANOS : MIN_UNPACED_INTERVAL_NANOS;
    long busyNanos = Math.max(minNanos, getInterval(memberCount, MAX_REQUEST_RATE));
    long intervalNanos =
        isPaced ? Math.max(minNanos, getInterval(memberCount, MAX_DIRECT_REQUEST_RATE)) : busyNanos;
    return new TimestampRoute(List.of(), 0, true, intervalNanos, busyNanos, isPaced);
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

  private static TimestampRoute createPacedRoute(
      List<Integer> relayIds, int nearRelayCount, int requesterCount) {
    long intervalNanos =
        Math.max(MIN_PACED_INTERVAL_NANOS, getInterval(requesterCount, MAX_REQUEST_RATE));
    return new TimestampRoute(
        List.copyOf(relayIds), nearRelayCount, true, intervalNanos, intervalNanos, true);
  }

  /**
   * Returns the interval at which requesterCount nodes together send requestRate requests a second.
   */
  private static long getInterval(int requesterCount, int requestRate) {
    return SECONDS.toNanos(requesterCount) / requestRate;
  }
}
