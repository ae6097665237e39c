package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.LeaderHint;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.api.proto.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Chooses a node for each request, from the cluster map, leader hints and node availability. */
final class Router {
  private final Map<String, Node> nodesByEndpoint = new HashMap<>();
  private final Map<Integer, Node> nodesById = new TreeMap<>();
  private final List<Node> configuredNodes;
  private final Consumer<Node> prober;
  private ClusterMap map = ClusterMap.getDefaultInstance();

  /** For each shard, its replicas with the presumed leader first. */
  private final List<List<Node>> replicas = new ArrayList<>();

  private List<Node> members = List.of();
  private int rotation;

  /** prober is given each unavailable node that would otherwise have been chosen. */
  Router(List<String> endpoints, Consumer<Node> prober) {
    this.prober = prober;
    configuredNodes = endpoints.stream().map(this::getNode).toList();
  }

  Node getNode(String endpoint) {
    return nodesByEndpoint.computeIfAbsent(endpoint, Node::new);
  }

  boolean isAccessDeniedEverywhere() {
    return nodesByEndpoint.values().stream().allMatch(node -> node.accessDenied);
  }

  long getMapVersion() {
    return map.getVersion();
  }

  /** Adopts newMap if it is newer. Returns false if it describes another cluster. */
  boolean updateMap(ClusterMap newMap) {
    if (!replicas.isEmpty() && !newMap.getClusterId().equals(map.getClusterId())) {
      return false;
    }
    if (replicas.isEmpty() || newMap.getVersion() > map.getVersion()) {
      map = newMap;
      nodesById.clear();
      for (NodeDescriptor descriptor : map.getNodesList()) {
        if (descriptor.getState() != MemberState.DECOMMISSIONED) {
          nodesById.put(descriptor.getNodeId(), getNode(descriptor.getClientAddress()));
        }
      }
      members = List.copyOf(nodesById.values());
      replicas.clear();
      for (GroupPlacement placement : map.getShardsList()) {
        replicas.add(
            new ArrayList<>(
                placement.getNodeIdsList().stream()
                    .filter(nodesById::containsKey)
                    .map(nodesById::get)
                    .toList()));
      }
    }
    return true;
  }

  /** Returns false if the map does not list the leader as a replica, and is therefore stale. */
  boolean applyHint(LeaderHint hint) {
    Node leader = nodesById.get(hint.getNodeId());
    if (leader == null || hint.getShard() < 0 || hint.getShard() >= replicas.size()) {
      return false;
    }
    List<Node> nodes = replicas.get(hint.getShard());
    boolean listed = nodes.contains(leader);
    moveToFront(nodes, leader);
    return listed;
  }

  /**
   * Takes note that node served a resend of request without forwarding it. The presumed leader may
   * be cut off from its peers; it would still answer probes, and so delay every later request.
   */
  void recordServedResend(Request request, Node node) {
    int slot = getSlot(request);
    if (slot >= 0 && !replicas.isEmpty()) {
      List<Node> nodes = replicas.get(slot % replicas.size());
      if (nodes.contains(node) && nodes.get(0).available) {
        moveToFront(nodes, node);
      }
    }
  }

  private static void moveToFront(List<Node> nodes, Node leader) {
    nodes.remove(leader);
    nodes.add(0, leader);
  }

  /** Returns the best available node other than excluded, or null if there is none. */
  @Nullable Node chooseNode(Request request, @Nullable Node excluded) {
    int slot = getSlot(request);
    Node node =
        slot < 0 || replicas.isEmpty()
            ? null
            : findAvailable(replicas.get(slot % replicas.size()), 0, excluded);
    if (node == null) {
      rotation = (rotation + 1) & Integer.MAX_VALUE;
      node = findAvailable(configuredNodes, rotation, excluded);
    }
    return node != null ? node : findAvailable(members, rotation, excluded);
  }

  private @Nullable Node findAvailable(List<Node> nodes, long startIndex, @Nullable Node excluded) {
    for (int offset = 0; offset < nodes.size(); offset++) {
      Node node = nodes.get((int) ((startIndex + offset) % nodes.size()));
      if (!node.available) {
        prober.accept(node);
      } else if (!node.equals(excluded)) {
        return node;
      }
    }
    return null;
  }

  /** Returns -1 if the request concerns no shard. */
  private static int getSlot(Request request) {
    return switch (request.getBodyCase()) {
      case COMMIT -> Sharding.getSlot(request.getCommit().getId());
      case STAGE -> Sharding.getSlot(request.getStage().getId());
      case GET_STATUS -> Sharding.getSlot(request.getGetStatus());
      case ABORT -> Sharding.getSlot(request.getAbort());
      case INSPECT -> Sharding.getSlot(request.getInspect().getId());
      case READ ->
          request.getRead().getKeysCount() == 0
              ? -1
              : Sharding.getSlot(request.getRead().getKeys(0).getPartition());
      case SCAN -> Sharding.getSlot(request.getScan().getPartition());
      case MAINTENANCE -> request.getMaintenance().getShard();
      case GET_CLUSTER_MAP, BODY_NOT_SET -> -1;
    };
  }
}
