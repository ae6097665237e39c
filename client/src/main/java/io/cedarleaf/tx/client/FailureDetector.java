package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.ClusterMapRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.client.EndpointHealth.Action;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Feeds the {@link EndpointHealth} of each connection, and performs its actions. A probe is a
 * request for the cluster map, which a node answers without consulting any other.
 */
final class FailureDetector {
  /** A probe's request_id is its send time in this unit, so that the answer has its round trip. */
  private static final long PROBE_CLOCK_UNIT_NANOS = 10_000_000;

  /** A larger request_id belongs to a call. */
  private static final int MAX_PROBE_ID = (1 << Call.SEND_COUNT_BITS) - 1;

  /** Spaces the attempts to connect to a large cluster that is down: at most 1,000 a second. */
  private static final long CONNECT_NANOS_PER_MEMBER = 1_000_000;

  /**
   * Limits probes of unavailable nodes to 100 a second. Connecting to 1,000 nodes at once delays
   * all answers, which makes more nodes look unavailable.
   */
  private static final long SEARCH_PROBE_NANOS = 10_000_000;

  static final int MAX_SEARCH_PROBE_BURST = 100;
  private static final long MAP_REFRESH_INTERVAL_NANOS = 1_000_000_000;
  static final long IDLE_REFRESH_INTERVAL_NANOS = 10_000_000_000L;

  private final Router router;
  private final ClusterBinding binding;
  private final Outbox outbox;
  private final Consumer<Connection> failureListener;

  /** Includes each connection with a call in flight. */
  private final Set<Connection> busyConnections = new LinkedHashSet<>();

  private String lastFailure = "no response";

  /** When the probes sent to unavailable nodes would have ended at SEARCH_PROBE_NANOS each. */
  private long searchProbesEndNanos;

  private long mapRequestNanos;

  /** failureListener is given each connection that broke or was discarded. */
  FailureDetector(
      Router router, ClusterBinding binding, Outbox outbox, Consumer<Connection> failureListener) {
    this.router = router;
    this.binding = binding;
    this.outbox = outbox;
    this.failureListener = failureListener;
  }

  String getLastFailure() {
    return lastFailure;
  }

  /** Makes a node available once it has sent a map of this cluster, which goes to the router. */
  void recordResponses(Connection connection, List<Response> responses, long nowNanos) {
    Response last = responses.get(responses.size() - 1);
    connection.health.recordReply(last.getIsolated() || last.getAvoided(), nowNanos);
    if (!connection.isMain()) {
      return;
    }
    Node node = connection.node;
    for (Response response : responses) {
      if (response.hasClusterMap()) {
        recordRoundTrip(connection, response.getRequestId(), nowNanos);
        ClusterMap map = response.getClusterMap();
        node.verified =
            binding.recordClusterId(
                node.endpoint, router.isMember(node), map.getClusterId(), nowNanos);
        if (node.verified) {
          router.updateMap(map);
          binding.recordMap(router.getMap());
          router.updateLeaders(response.getLeadersList(), nowNanos);
        } else {
          lastFailure = node.endpoint + " belongs to the other cluster " + map.getClusterId();
        }
      }
    }
    binding.recordProbeEnd(node.endpoint);
    node.accessDenied = false;
    if (!node.verified) {
      connection.health.recordFailure(/* retryDelayNanos= */ 0, nowNanos);
    }
  }

  void recordDisconnect(Connection connection, String cause, long nowNanos) {
    Node node = connection.node;
    lastFailure = node.endpoint + ": " + cause;
    connection.health.recordFailure(router.getMemberCount() * CONNECT_NANOS_PER_MEMBER, nowNanos);
    if (connection.isMain()) {
      binding.recordProbeEnd(node.endpoint);
      // mutation client-delayed-batch-disconnect: delete statement
      outbox.discardRequests(node);
      node.accessDenied = false;
      node.verified = false;
    }
    failureListener.accept(connection);
  }

  /** Includes connection in {@link #checkBusyConnections} while it has calls in flight. */
  void addBusyConnection(Connection connection) {
    busyConnections.add(connection);
  }

  /** Checks each connection with a call in flight, and the main connection of its node. */
  void checkBusyConnections(long nowNanos) {
    busyConnections.removeIf(connection -> connection.inFlightCount == 0);
    for (Connection connection : busyConnections) {
      checkConnection(connection, connection.busyStartNanos, nowNanos);
      if (!connection.isMain()) {
        checkConnection(connection.node.main, connection.busyStartNanos, nowNanos);
      }
    }
  }

  boolean hasCallsOnSuspectedConnection() {
    return busyConnections.stream()
        .anyMatch(connection -> connection.inFlightCount > 0 && connection.isSuspected());
  }

  /** Checks a connection that has been needed since waitStartNanos. */
  private void checkConnection(Connection connection, long waitStartNanos, long nowNanos) {
    EndpointHealth health = connection.health;
    boolean wasResponding = health.isResponding();
    Action action = health.pollAction(waitStartNanos, nowNanos);
    if (wasResponding && !health.isResponding()) {
      lastFailure = connection.node.endpoint + " stopped responding";
    }
    if (action == Action.RECONNECT) {
      replaceConnection(connection, "stopped responding", nowNanos);
    } else if (isDegradedProxy(connection, nowNanos)) {
      // mutation client-degraded-proxy: delete statement
      replaceConnection(connection, "its node is isolated or slow", nowNanos);
    } else if (action == Action.PROBE) {
      sendProbe(connection, nowNanos);
    }
  }

  /** Checks a node for which no particular call waits. */
  void checkNode(Node node, long nowNanos) {
    checkConnection(node.main, nowNanos - EndpointHealth.PROBE_INTERVAL_NANOS, nowNanos);
  }

  /** Asks node for its cluster map, unless it has just been asked. */
  void fetchMap(Node node, long nowNanos) {
    if (node.main.health.canProbe(nowNanos)) {
      sendProbe(node.main, nowNanos);
    }
  }

  /** Probes the endpoints for which the binding waits. */
  void sendBindingProbes(long nowNanos) {
    List<String> blockingEndpoints = binding.getBlockingEndpoints();
    blockingEndpoints.forEach(endpoint -> checkNode(router.getNode(endpoint), nowNanos));
    probeUncheckedEndpoint(nowNanos);
    if (blockingEndpoints.isEmpty()) {
      return;
    }
    Node member = router.chooseNodeForRoute(null, null);
    if (member != null) {
      checkNode(member, nowNanos); // A newer map may list blockingEndpoints.
    }
  }

  /**
   * Asks node, which has just answered a call, for its map if a refresh is due. A client whose
   * calls all succeed would otherwise learn of no new member, and be cut off once the old ones are
   * gone.
   */
  void refreshMap(Node node, long nowNanos) {
    if (nowNanos - mapRequestNanos >= MAP_REFRESH_INTERVAL_NANOS) {
      mapRequestNanos = nowNanos;
      requestMap(node.main, nowNanos);
      probeUncheckedEndpoint(nowNanos);
    }
  }

  /** Does for an idle client what {@link #refreshMap} does for a busy one. */
  void refreshIdleMap(long nowNanos) {
    if (nowNanos - mapRequestNanos >= IDLE_REFRESH_INTERVAL_NANOS) {
      router.resetSearch();
      Node node = router.chooseNodeForRoute(null, null);
      if (node != null) {
        checkNode(node, nowNanos);
      }
      router.resetSearch();
    }
  }

  private void probeUncheckedEndpoint(long nowNanos) {
    String uncheckedEndpoint = binding.chooseUncheckedEndpoint();
    if (uncheckedEndpoint != null) {
      checkNode(router.getNode(uncheckedEndpoint), nowNanos);
    }
  }

  /** An endpoint that is no member's address may be a load balancer, which has other nodes. */
  private boolean isDegradedProxy(Connection connection, long nowNanos) {
    return connection.health.getState() == EndpointHealth.State.DEGRADED
        && nowNanos - connection.health.getStateStartNanos()
            >= EndpointHealth.RECONNECT_TIMEOUT_NANOS
        && !router.isMember(connection.node);
  }

  private void replaceConnection(Connection connection, String cause, long nowNanos) {
    outbox.disconnect(connection);
    recordDisconnect(connection, cause, nowNanos);
    if (connection.isMain()) {
      sendProbe(connection, nowNanos);
    }
  }

  private void sendProbe(Connection connection, long nowNanos) {
    if (connection.node.isAvailable() || tryAcquireSearchProbe(nowNanos)) {
      connection.health.recordProbe(nowNanos);
      requestMap(connection, nowNanos);
    }
  }

  private void requestMap(Connection connection, long nowNanos) {
    Request request =
        Request.newBuilder()
            .setRequestId(createProbeId(nowNanos))
            .setGetClusterMap(
                ClusterMapRequest.newBuilder().setKnownVersion(router.getMapVersion()))
            .build();
    outbox.addRequest(connection, request.toByteString(), /* callNumber= */ 0);
  }

  private static void recordRoundTrip(Connection connection, long requestId, long nowNanos) {
    if (requestId > 0 && requestId <= MAX_PROBE_ID) {
      connection.health.recordRoundTrip(
          PROBE_CLOCK_UNIT_NANOS
              * Math.floorMod(createProbeId(nowNanos) - requestId, MAX_PROBE_ID));
    }
  }

  private static long createProbeId(long nowNanos) {
    return 1L + Math.floorMod(nowNanos / PROBE_CLOCK_UNIT_NANOS, MAX_PROBE_ID);
  }

  private boolean tryAcquireSearchProbe(long nowNanos) {
    if (searchProbesEndNanos - nowNanos >= MAX_SEARCH_PROBE_BURST * SEARCH_PROBE_NANOS) {
      return false;
    }
    searchProbesEndNanos = Math.max(searchProbesEndNanos, nowNanos) + SEARCH_PROBE_NANOS;
    return true;
  }
}
