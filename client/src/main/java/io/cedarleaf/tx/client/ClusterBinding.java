package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Binds a client to one cluster for its whole life. See journal/client-defaults.md.
 *
 * <p>Without the option clusterId, no call is sent until the configured endpoints agree. If the
 * first answer decided, two processes with the same endpoints could write to different clusters.
 */
final class ClusterBinding {
  /** The configured endpoints that have neither answered nor failed. */
  private final Set<String> pendingEndpoints = new HashSet<>();

  /** The configured endpoints that have never named a cluster. Empty with the option clusterId. */
  private final Set<String> uncheckedEndpoints = new LinkedHashSet<>();

  private final List<String> configuredEndpoints;

  /** The configured endpoints that the newest map before the binding does not list. */
  private List<String> unlistedEndpoints = List.of();

  /** The endpoints and map addresses that have named the client's cluster before the binding. */
  private final Set<String> confirmedAddresses = new HashSet<>();

  /**
   * The other addresses of that map, except configured endpoints and decommissioned nodes. A silent
   * unlisted endpoint may be an alias of one.
   */
  private final Map<String, MemberProbe> unconfirmedMembers = new LinkedHashMap<>();

  private static final class MemberProbe {
    @Nullable Long startNanos;
    boolean failed;
  }

  /** The endpoints beyond one burst of probes, which would only delay the first call. */
  private final int unprobedCount;

  /** The cluster ID of each endpoint whose last map was of another cluster. */
  private final Map<String, String> foreignIds = new LinkedHashMap<>();

  private volatile @Nullable String clusterId;
  private String source = "the clusterId option";
  private long firstAnswerNanos;
  private int checkedCount;
  private boolean bound;

  /** Once set, it stays: the cluster that remains reachable need not be the intended one. */
  private @Nullable String mixedEndpointsError;

  ClusterBinding(ClientOptions options) {
    configuredEndpoints = options.endpoints();
    pendingEndpoints.addAll(options.endpoints());
    unprobedCount = Math.max(0, pendingEndpoints.size() - FailureDetector.MAX_SEARCH_PROBE_BURST);
    clusterId = options.clusterId();
    bound = clusterId != null;
    if (!bound) {
      uncheckedEndpoints.addAll(options.endpoints());
    }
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
    if (isFirstAnswer) {
      checkedCount++;
    }
    if (clusterId == null) {
      clusterId = reportedId;
      source = endpoint;
      firstAnswerNanos = nowNanos;
    }
    // mutation client-foreign-node: replace condition with `bound || reportedId.equals(clusterId)`
    if (reportedId.equals(clusterId)) {
      foreignIds.remove(endpoint);
      if (!bound) {
        confirmedAddresses.add(endpoint);
        unconfirmedMembers.remove(endpoint);
      }
      return true;
    }
    foreignIds.put(endpoint, reportedId);
    // mutation client-late-endpoint: replace `(bound && isMember)` with `bound`
    if (isFirstAnswer && !(bound && isMember)) {
      mixedEndpointsError =
          "the endpoints mix clusters: %s belongs to cluster %s, and %s to cluster %s; list the nodes of only one cluster"
              .formatted(source, clusterId, endpoint, reportedId);
    }
    return false;
  }

  /** Compares the configured endpoints with the newest map, decommissioned nodes included. */
  void recordMap(ClusterMap map) {
    if (!bound) {
      Set<String> addresses = new HashSet<>();
      Set<String> candidateAddresses = new HashSet<>();
      for (NodeDescriptor node : map.getNodesList()) {
        String address = node.getClientAddress();
        addresses.add(address);
        // mutation client-alias-configured: delete `!configuredEndpoints.contains(address) &&`
        // mutation client-alias-decommissioned: replace `DECOMMISSIONED` with `UNRECOGNIZED`
        if (node.getState() != MemberState.DECOMMISSIONED
            && !configuredEndpoints.contains(address)
            && !confirmedAddresses.contains(address)) {
          candidateAddresses.add(address);
          unconfirmedMembers.computeIfAbsent(address, unused -> new MemberProbe());
        }
      }
      unconfirmedMembers.keySet().retainAll(candidateAddresses);
      unlistedEndpoints =
          configuredEndpoints.stream().filter(endpoint -> !addresses.contains(endpoint)).toList();
    }
  }

  /**
   * Returns the endpoints that prevent the binding, unless as many nodes of the map are
   * unreachable: they have not answered, and the map does not list them. If an unlisted endpoint
   * has answered, the configuration uses aliases or proxies, so absence from the map proves nothing
   * and the result is empty.
   */
  List<String> getBlockingEndpoints() {
    return !bound && uncheckedEndpoints.containsAll(unlistedEndpoints)
        ? unlistedEndpoints
        : List.of();
  }

  /** Returns the addresses of the map that have not answered. */
  List<String> listUnconfirmedMembers() {
    return List.copyOf(unconfirmedMembers.keySet());
  }

  /** Takes note that a probe of endpoint is outstanding. */
  void recordProbeStart(String endpoint, long nowNanos) {
    MemberProbe probe = unconfirmedMembers.get(endpoint);
    if (probe != null && probe.startNanos == null) {
      probe.startNanos = nowNanos;
    }
  }

  /** Returns the count of nodes in the map whose probe has failed, or has taken waitNanos. */
  private long countUnreachableMembers(long waitNanos, long nowNanos) {
    return unconfirmedMembers.values().stream()
        .filter(
            probe ->
                probe.failed
                    || (probe.startNanos != null && nowNanos - probe.startNanos >= waitNanos))
        .count();
  }

  /** Returns null if no endpoint prevents the binding. */
  @Nullable String describeBlockingEndpoint() {
    List<String> blockingEndpoints = getBlockingEndpoints();
    if (blockingEndpoints.isEmpty()) {
      return null;
    }
    return ("the endpoints may mix clusters: %s has not answered, and cluster %s, from %s, does not list it;"
            + " correct the endpoints or set the cluster ID")
        .formatted(blockingEndpoints.get(0), clusterId, source);
  }

  /** Stops waiting for endpoint, which has answered or failed. */
  void recordProbeEnd(String endpoint) {
    pendingEndpoints.remove(endpoint);
    MemberProbe probe = unconfirmedMembers.get(endpoint);
    if (probe != null) {
      probe.failed = true;
    }
  }

  /** Returns each endpoint that has yet to name its cluster in turn, or null if there is none. */
  @Nullable String chooseUncheckedEndpoint() {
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
    // mutation client-alias-count: replace `getBlockingEndpoints().size()` with `Math.min(1,
    // getBlockingEndpoints().size())`
    // mutation client-unlisted-endpoint: replace `getBlockingEndpoints().size()` with `0`
    int blockingCount = getBlockingEndpoints().size();
    if (blockingCount > 0
        && blockingCount > countUnreachableMembers(call.timeoutNanos / 3, nowNanos)) {
      return false;
    }
    if (!bound && clusterId != null) {
      // The endpoints that have answered are more likely to be foreign if they are a minority.
      // mutation client-minority-wait: replace `checkedCount` with `checkedCount + 100`
      long waitNanos =
          pendingEndpoints.size() - unprobedCount > checkedCount
              ? call.timeoutNanos / 3
              : Math.min(FailureDetector.PROBE_TIMEOUT_NANOS, call.timeoutNanos / 3);
      bound = pendingEndpoints.size() <= unprobedCount || nowNanos - firstAnswerNanos >= waitNanos;
    }
    return bound;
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
