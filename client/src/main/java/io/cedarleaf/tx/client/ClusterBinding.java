package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import java.lang.System.Logger.Level;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Binds a client to one cluster for its whole life. See journal/cluster-identity.md.
 *
 * <p>Without the option clusterId, that is the cluster to which a strict majority of the configured
 * endpoints belong. An endpoint belongs to the cluster that it names, or, while it has named none,
 * to a cluster whose map lists it. No call is sent before that majority is known.
 */
final class ClusterBinding {
  /** The distinct configured endpoints. Empty with the option clusterId. */
  private final Set<String> endpoints;

  /** The endpoints that have neither answered nor failed. */
  private final Set<String> pendingEndpoints;

  /** The endpoints that have never named a cluster. */
  private final Set<String> uncheckedEndpoints;

  /** The endpoints that no map of the client's cluster has listed before the binding. */
  private final Set<String> unlistedEndpoints;

  /** The endpoints beyond one burst of probes, which would only delay the first call. */
  private final int unprobedCount;

  /** The cluster ID of each address whose last map was of another cluster. */
  private final Map<String, String> foreignIds = new LinkedHashMap<>();

  /** The endpoints that belong to the client's cluster, by their first answer or by its map. */
  private final Set<String> ownEndpoints = new HashSet<>();

  private volatile @Nullable String clusterId;
  private String source = "the clusterId option";
  private long firstAnswerNanos;
  private boolean bound;

  /** Once set, it stays: the cluster that remains reachable need not be the intended one. */
  private @Nullable String mixedEndpointsError;

  ClusterBinding(ClientOptions options) {
    clusterId = options.clusterId();
    bound = clusterId != null;
    endpoints = bound ? Set.of() : new LinkedHashSet<>(options.endpoints());
    pendingEndpoints = new HashSet<>(endpoints);
    uncheckedEndpoints = new LinkedHashSet<>(endpoints);
    unlistedEndpoints = new LinkedHashSet<>(endpoints);
    unprobedCount = Math.max(0, endpoints.size() - FailureDetector.MAX_SEARCH_PROBE_BURST);
  }

  /** Returns null before the first answer. Thread-safe. */
  @Nullable String getClusterId() {
    return clusterId;
  }

  /**
   * Returns whether reportedId, which endpoint has sent, is the client's cluster. isMember tells
   * whether that cluster lists endpoint, so that another cluster there has only reused the address.
   */
  boolean recordClusterId(String endpoint, boolean isMember, String reportedId, long nowNanos) {
    boolean isFirstAnswer = uncheckedEndpoints.remove(endpoint);
    if (clusterId == null) {
      clusterId = reportedId;
      source = endpoint;
      firstAnswerNanos = nowNanos;
    }
    // mutation client-foreign-node: replace condition with `bound || reportedId.equals(clusterId)`
    if (reportedId.equals(clusterId)) {
      foreignIds.remove(endpoint);
      if (isFirstAnswer) {
        ownEndpoints.add(endpoint);
      }
      return true;
    }
    foreignIds.put(endpoint, reportedId);
    if (bound ? isFirstAnswer : endpoints.contains(endpoint)) {
      ownEndpoints.remove(endpoint);
      // mutation client-late-endpoint: delete `|| !isMember`
      // mutation client-refuted-majority: delete `|| !hasMajority()`
      if (!bound || !isMember || !hasMajority()) {
        mixedEndpointsError =
            "the endpoints mix clusters: %s belongs to cluster %s, and %s to cluster %s; list the nodes of only one cluster"
                .formatted(source, clusterId, endpoint, reportedId);
      }
    }
    return false;
  }

  /** Counts the silent endpoints that map lists, also as decommissioned nodes. */
  void recordMap(ClusterMap map) {
    if (bound) {
      return;
    }
    for (NodeDescriptor node : map.getNodesList()) {
      unlistedEndpoints.remove(node.getClientAddress());
      if (uncheckedEndpoints.contains(node.getClientAddress())) {
        ownEndpoints.add(node.getClientAddress());
      }
    }
  }

  /** Returns the endpoints of unknown cluster if a cluster has answered, but lacks a majority. */
  List<String> getBlockingEndpoints() {
    return bound || clusterId == null || hasMajority()
        ? List.of()
        : endpoints.stream().filter(endpoint -> !ownEndpoints.contains(endpoint)).toList();
  }

  /** Returns null if no endpoint prevents the binding. */
  @Nullable String describeBlockingEndpoint() {
    List<String> blockingEndpoints = getBlockingEndpoints();
    if (blockingEndpoints.isEmpty()) {
      return null;
    }
    return ("the endpoints may mix clusters: only %d of %d are known to belong to cluster %s, from %s, which is no"
            + " majority; %s has not answered and is not in its map; correct the endpoints or set the cluster ID")
        .formatted(
            ownEndpoints.size(), endpoints.size(), clusterId, source, blockingEndpoints.get(0));
  }

  /** Stops waiting for endpoint, which has answered or failed. */
  void recordProbeEnd(String endpoint) {
    pendingEndpoints.remove(endpoint);
  }

  /** Returns each endpoint that has yet to name its cluster in turn, or null if there is none. */
  @Nullable String chooseUncheckedEndpoint() {
    int checkedCount = endpoints.size() - uncheckedEndpoints.size();
    if (uncheckedEndpoints.isEmpty() || checkedCount >= FailureDetector.MAX_SEARCH_PROBE_BURST) {
      return null;
    }
    String endpoint = uncheckedEndpoints.iterator().next();
    uncheckedEndpoints.remove(endpoint);
    uncheckedEndpoints.add(endpoint);
    return endpoint;
  }

  @Nullable String getMixedEndpointsError() {
    return mixedEndpointsError;
  }

  boolean isBound() {
    return bound;
  }

  /** Binds the client if the wait for its endpoints has ended. Returns whether call may be sent. */
  boolean tryBind(Call call, long nowNanos) {
    if (mixedEndpointsError != null) {
      return false;
    }
    // mutation client-unlisted-endpoint: replace `hasMajority()` with `clusterId != null`
    if (!bound && hasMajority() && hasWaitEnded(call, nowNanos)) {
      bound = true;
      warnIfOneFailureBlocks();
    }
    return bound;
  }

  private boolean hasMajority() {
    // mutation client-strict-majority: replace `>` with `>=`
    return 2 * ownEndpoints.size() > endpoints.size();
  }

  private boolean hasWaitEnded(Call call, long nowNanos) {
    long waitNanos = Math.min(EndpointHealth.MIN_PROBE_TIMEOUT_NANOS, call.timeoutNanos / 3);
    return pendingEndpoints.size() <= unprobedCount || nowNanos - firstAnswerNanos >= waitNanos;
  }

  private void warnIfOneFailureBlocks() {
    if (endpoints.size() == 2 && !unlistedEndpoints.isEmpty()) {
      String message =
          ("A new client with the endpoints %s sends nothing while %s is down, because the cluster map does not"
                  + " list that address; set the cluster ID to %s, or list a third endpoint")
              .formatted(endpoints, String.join(" or ", unlistedEndpoints), clusterId);
      System.getLogger(CedartxClient.class.getName()).log(Level.WARNING, message);
    }
  }

  /**
   * Returns why no call can succeed, or null if one of the endpointCount known endpoints may serve.
   */
  @Nullable String findError(int endpointCount) {
    if (mixedEndpointsError != null) {
      return mixedEndpointsError;
    }
    return foreignIds.size() == endpointCount ? describeForeignEndpoint() : null;
  }

  /** Returns null if no endpoint is known to belong to another cluster. */
  @Nullable String describeForeignEndpoint() {
    if (foreignIds.isEmpty()) {
      return null;
    }
    Map.Entry<String, String> foreign = foreignIds.entrySet().iterator().next();
    return ("%s belongs to cluster %s, but this client uses cluster %s, from %s; correct the endpoints or,"
            + " after a restore, create a new client for the new cluster")
        .formatted(foreign.getKey(), foreign.getValue(), clusterId, source);
  }
}
