package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.ClusterMapRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import java.util.List;

/**
 * Decides which nodes are available.
 *
 * <p>Failure is detected per node, not per call. A node that has an outstanding request and sends
 * nothing gets a probe, which it answers without consulting any other node. Only if the probe also
 * goes unanswered is it unavailable, so a slow cluster receives no duplicates.
 */
final class FailureDetector {
  static final long PROBE_INTERVAL_NANOS = 200_000_000;
  static final long PROBE_TIMEOUT_NANOS = 600_000_000;

  /** Spaces the attempts to connect to a large cluster that is down: at most 1,000 a second. */
  private static final long CONNECT_NANOS_PER_MEMBER = 1_000_000;

  static final long RECONNECT_TIMEOUT_NANOS = 5_000_000_000L;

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
  private final Transport transport;
  private String lastFailure = "no response";

  /** When the probes sent to unavailable nodes would have ended at SEARCH_PROBE_NANOS each. */
  private long searchProbesEndNanos;

  private long mapRequestNanos;

  FailureDetector(Router router, ClusterBinding binding, Outbox outbox, Transport transport) {
    this.router = router;
    this.binding = binding;
    this.outbox = outbox;
    this.transport = transport;
  }

  String getLastFailure() {
    return lastFailure;
  }

  /** Makes node available once it has sent a map of this cluster, which goes to the router. */
  void recordResponses(Node node, List<Response> responses, long nowNanos) {
    for (Response response : responses) {
      if (response.hasClusterMap()) {
        ClusterMap map = response.getClusterMap();
        node.verified =
            binding.recordClusterId(
                node.endpoint, router.isMember(node), map.getClusterId(), nowNanos);
        if (node.verified) {
          router.updateMap(map);
          binding.recordMap(router.getMap());
          router.updateLeaders(response.getLeadersList());
        } else {
          lastFailure = node.endpoint + " belongs to the other cluster " + map.getClusterId();
        }
      }
    }
    binding.recordProbeEnd(node.endpoint);
    node.available = node.verified;
    node.accessDenied = false;
    node.silent = false;
    node.lastResponseNanos = nowNanos;
    node.downloadStartNanos = Long.MAX_VALUE;
  }

  /** Takes note that a part of a large response has arrived. A probe's answer queues behind it. */
  void recordDownload(Node node, long nowNanos) {
    node.available = node.verified;
    node.silent = false;
    node.lastResponseNanos = nowNanos;
    node.downloadNanos = nowNanos;
    // mutation client-download-bypass: delete statement
    node.downloadStartNanos = Math.min(node.downloadStartNanos, nowNanos);
  }

  /** Checks the node of a large request, behind which a probe on the same connection may queue. */
  void checkUpload(Node node, long nowNanos) {
    if (node.silent
        && nowNanos - node.silentSinceNanos >= PROBE_INTERVAL_NANOS / 2
        && nowNanos >= node.nextUploadProbeNanos) {
      node.nextUploadProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
      transport.sendSeparateProbe(node.endpoint);
    }
  }

  void recordDisconnect(Node node, String cause, long nowNanos) {
    lastFailure = node.endpoint + ": " + cause;
    binding.recordProbeEnd(node.endpoint);
    // mutation client-delayed-batch-disconnect: delete statement
    outbox.discardRequests(node);
    node.accessDenied = false;
    node.available = false;
    node.verified = false;
    node.silent = false;
    node.nextProbeNanos =
        Math.max(
            node.nextProbeNanos, nowNanos + router.getMemberCount() * CONNECT_NANOS_PER_MEMBER);
  }

  /** Checks a node that has not answered the request that it was sent at sentNanos. */
  void checkLiveness(Node node, long sentNanos, long nowNanos) {
    if (nowNanos - Math.max(sentNanos, node.lastResponseNanos) < PROBE_INTERVAL_NANOS) {
      return;
    }
    if (node.available && node.silent && nowNanos - node.silentSinceNanos >= PROBE_TIMEOUT_NANOS) {
      node.available = false;
      lastFailure = node.endpoint + " stopped responding";
    }
    sendProbe(node, nowNanos);
  }

  /** Asks node for its cluster map, unless that would exceed a rate limit. */
  void sendProbe(Node node, long nowNanos) {
    if (nowNanos < node.nextProbeNanos || (!node.available && !tryAcquireSearchProbe(nowNanos))) {
      return;
    }
    node.nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
    if (node.silent
        && !node.available
        && nowNanos - Math.max(node.silentSinceNanos, node.uploadNanos)
            >= RECONNECT_TIMEOUT_NANOS) {
      // The peer of a half-open connection never answers, even after it has restarted.
      transport.disconnect(node.endpoint);
      outbox.discardRequests(node);
      node.verified = false;
      node.silent = false;
    }
    if (!node.silent) {
      node.silent = true;
      node.silentSinceNanos = nowNanos;
    }
    requestMap(node);
  }

  /** Probes the endpoints for which the binding waits. */
  void sendBindingProbes(long nowNanos) {
    List<String> blockingEndpoints = binding.getBlockingEndpoints();
    blockingEndpoints.forEach(endpoint -> sendProbe(router.getNode(endpoint), nowNanos));
    probeUncheckedEndpoint(nowNanos);
    if (blockingEndpoints.isEmpty()) {
      return;
    }
    Node member = router.chooseNodeForRoute(null, null);
    if (member != null) {
      sendProbe(member, nowNanos); // A newer map may list blockingEndpoints.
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
      requestMap(node);
      probeUncheckedEndpoint(nowNanos);
    }
  }

  /** Does for an idle client what {@link #refreshMap} does for a busy one. */
  void refreshIdleMap(long nowNanos) {
    if (nowNanos - mapRequestNanos >= IDLE_REFRESH_INTERVAL_NANOS) {
      router.resetSearch();
      Node node = router.chooseNodeForRoute(null, null);
      if (node != null) {
        checkLiveness(node, mapRequestNanos, nowNanos);
      }
      router.resetSearch();
    }
  }

  private void probeUncheckedEndpoint(long nowNanos) {
    String uncheckedEndpoint = binding.chooseUncheckedEndpoint();
    if (uncheckedEndpoint != null) {
      sendProbe(router.getNode(uncheckedEndpoint), nowNanos);
    }
  }

  private void requestMap(Node node) {
    // The request_id of 0 belongs to no call.
    var mapRequest = ClusterMapRequest.newBuilder().setKnownVersion(router.getMapVersion());
    outbox.addRequest(
        node, Request.newBuilder().setGetClusterMap(mapRequest).build().toByteString());
  }

  private boolean tryAcquireSearchProbe(long nowNanos) {
    if (searchProbesEndNanos - nowNanos >= MAX_SEARCH_PROBE_BURST * SEARCH_PROBE_NANOS) {
      return false;
    }
    searchProbesEndNanos = Math.max(searchProbesEndNanos, nowNanos) + SEARCH_PROBE_NANOS;
    return true;
  }
}
