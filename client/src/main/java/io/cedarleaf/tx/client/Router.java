package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.NodeGrid;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.LeaderHint;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.wire.FeedRequests;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses a node for each request, from the cluster map, leader hints and node availability. */
final class Router {
  private static final long MAX_BATCH_NANOS = 25_000_000;
  private static final long MAX_ENTRY_RESPONSE_NANOS = 500_000_000;
  private static final long ENTRY_BYPASS_NANOS = 10_000_000_000L;

  /**
   * From this size on, the reads of a hot counter enter at the other nodes of its leader's column,
   * which merge equal ones. In a smaller cluster, its leader has not much more load than they do.
   */
  private static final int MIN_SPREAD_NODE_COUNT = 9;

  private final Map<String, Node> nodesByEndpoint = new HashMap<>();
  private final Map<Integer, Node> nodesById = new TreeMap<>();
  private final List<Node> configuredNodes;
  private final Consumer<Node> prober;
  private ClusterMap map = ClusterMap.getDefaultInstance();

  private final List<Route> routes = new ArrayList<>();
  private List<Node> members = List.of();
  private int rotation;
  private final int rowSelector;
  private final EntryPolicy entryPolicy = new EntryPolicy();
  private ShardMap shardMap = ShardMap.of(map);
  private NodeGrid grid = new NodeGrid(map);

  /** Set when a search found no available node, so that a backlog does not repeat it per call. */
  private boolean exhausted;

  /** The same for a search for a serving node. */
  private boolean hasNoServingNode;

  /** prober is given each node that would have been chosen if it were serving. */
  Router(List<String> endpoints, Consumer<Node> prober, RandomGenerator random) {
    rowSelector = random.nextInt(Integer.MAX_VALUE);
    this.prober = prober;
    configuredNodes = endpoints.stream().map(this::getNode).toList();
  }

  Node getNode(String endpoint) {
    return nodesByEndpoint.computeIfAbsent(endpoint, Node::new);
  }

  boolean isAccessDeniedEverywhere() {
    return nodesByEndpoint.values().stream().allMatch(node -> node.accessDenied);
  }

  boolean hasAvailableNode() {
    return nodesByEndpoint.values().stream().anyMatch(Node::isAvailable);
  }

  int getEndpointCount() {
    return nodesByEndpoint.size();
  }

  boolean isMember(Node node) {
    return node.equals(nodesById.get(node.id));
  }

  int getMemberCount() {
    return members.size();
  }

  /**
   * Lets the next call search, and probe, all nodes again. Returns whether the last search failed.
   */
  boolean resetSearch() {
    boolean wasExhausted = exhausted;
    exhausted = false;
    hasNoServingNode = false;
    return wasExhausted;
  }

  /** Returns null if call concerns no shard, or there is no map yet. */
  @Nullable Route getRoute(Call call) {
    return call.slot < 0 || routes.isEmpty()
        ? null
        : routes.get(shardMap.getShardOfSlot(call.slot));
  }

  ClusterMap getMap() {
    return map;
  }

  long getMapVersion() {
    return map.getVersion();
  }

  /** Adopts newMap, which is of the client's cluster, if it is newer. */
  void updateMap(ClusterMap newMap) {
    if (routes.isEmpty() || newMap.getVersion() > map.getVersion()) {
      map = newMap;
      // The nodes of a pending shard forward to its parent, so no new map is needed when it serves.
      shardMap = ShardMap.createInitial(map.getShardsCount());
      grid = new NodeGrid(map);
      nodesById.clear();
      for (NodeDescriptor descriptor : map.getNodesList()) {
        if (descriptor.getState() != MemberState.DECOMMISSIONED) {
          Node node = getNode(descriptor.getClientAddress());
          node.id = descriptor.getNodeId();
          nodesById.put(node.id, node);
        }
      }
      members = List.copyOf(nodesById.values());
      while (routes.size() < map.getShardsCount()) {
        routes.add(new Route());
      }
      for (int shard = 0; shard < map.getShardsCount(); shard++) {
        routes
            .get(shard)
            .setReplicas(
                map.getShards(shard).getNodeIdsList().stream()
                    .filter(nodesById::containsKey)
                    .map(nodesById::get)
                    .toList());
      }
    }
  }

  /** Returns false if the map does not list the leader as a replica, and is therefore stale. */
  boolean applyHint(LeaderHint hint, long nowNanos) {
    Node leader = nodesById.get(hint.getNodeId());
    if (leader == null || hint.getShard() < 0 || hint.getShard() >= routes.size()) {
      return false;
    }
    Route route = routes.get(hint.getShard());
    boolean listed = route.replicas.contains(leader);
    route.forwardNanos = nowNanos;
    if (route.setLeader(leader)) {
      route.leaderChangeNanos = nowNanos;
    }
    return listed;
  }

  /** Adopts those of the leaders that came with a cluster map which are newer than the last. */
  void updateLeaders(List<LeaderHint> leaders, long nowNanos) {
    for (LeaderHint hint : leaders) {
      Node leader = nodesById.get(hint.getNodeId());
      if (leader != null && hint.getShard() >= 0 && hint.getShard() < routes.size()) {
        Route route = routes.get(hint.getShard());
        if (hint.getTerm() > route.term && route.replicas.contains(leader)) {
          route.term = hint.getTerm();
          route.leaderChangeNanos = nowNanos;
          // Otherwise the next call would skip the leader for its predecessor, which may be down.
          if (!leader.isAvailable() && route.replicas.stream().anyMatch(Node::isAvailable)) {
            prober.accept(leader);
          }
          route.setLeader(leader);
        }
      }
    }
  }

  /** Takes note of the delay between batches that a response from node has asked for. */
  void recordBatchDelay(Node node, int delayMicros, long nowNanos) {
    node.batchDelayNanos = Math.min(Integer.toUnsignedLong(delayMicros) * 1_000, MAX_BATCH_NANOS);
    node.batchDelayTimeNanos = nowNanos;
    entryPolicy.recordResponse(node.batchDelayNanos, grid, nowNanos);
  }

  /** Returns the node for the first send of call, or null if there is none. */
  @Nullable Node chooseFirstNode(Call call, HotSlots hotSlots, long nowNanos) {
    Route route = getRoute(call);
    if (route != null && !route.replicas.isEmpty()) {
      Node leader = route.replicas.get(0);
      boolean isHotRead =
          call.readsKeys
              && members.size() >= MIN_SPREAD_NODE_COUNT
              && hotSlots.containsSlot(call.slot);
      Node entry =
          isHotRead || entryPolicy.usesRow(leader, nowNanos) ? findEntry(leader, isHotRead) : null;
      if (entry != null && entry.bypassEndNanos != null && entry.bypassEndNanos - nowNanos > 0) {
        entry = null;
      }
      if (entry != null && entry.isServing()) {
        return entry;
      }
      if (entry != null) {
        prober.accept(entry);
      }
    }
    return chooseNode(call, null);
  }

  /** An entry node only saves packets, so one that is short of CPU time is bypassed for a while. */
  void recordEntryResponse(Call call, Node node, Response response, long nowNanos) {
    if (response.getRefusal().getCode() == RefusalCode.OVERLOADED
        || (!call.isWatch() && nowNanos - call.sentNanos > MAX_ENTRY_RESPONSE_NANOS)) {
      node.bypassEndNanos = nowNanos + ENTRY_BYPASS_NANOS;
    }
  }

  /** Returns the node of this client's row in the column of leader. */
  private @Nullable Node findEntry(Node leader, boolean avoidsLeader) {
    // Only full rows have a node in every column.
    int rowCount = Math.max(1, grid.getNodeCount() / grid.getColumnCount());
    int row = rowSelector % rowCount;
    if (avoidsLeader && row == grid.getRow(leader.id)) {
      row = (row + 1 + rowSelector / rowCount % (rowCount - 1)) % rowCount;
    }
    return nodesById.get(grid.getNodeId(row, grid.getColumn(leader.id)));
  }

  /** Takes note that node served call, by forwarding it if hasHint is set. */
  void recordServed(Call call, Node node, boolean hasHint) {
    Route route = getRoute(call);
    if (route == null) {
      return;
    }
    // A leader that has disconnected returns as a new process, too slow to forward the calls of all
    // its
    // shards.
    if (!hasHint
        && route.replicas.contains(node)
        && (route.replicas.get(0).isAvailable()
            ? call.sendCount > 1
            : !route.replicas.get(0).verified)) {
      route.setLeader(node);
    }
  }

  /** Returns the best available node other than excluded, or null if there is none. */
  @Nullable Node chooseNode(Call call, @Nullable Node excluded) {
    return chooseNodeForRoute(getRoute(call), excluded);
  }

  /** Like chooseNode. Without a route, any node will do. */
  @Nullable Node chooseNodeForRoute(@Nullable Route route, @Nullable Node excluded) {
    if (exhausted) {
      return null;
    }
    List<Node> replicas = route == null ? List.of() : route.replicas;
    Node node = findNode(replicas, 0, Node::isServing, excluded, prober);
    if (node != null) {
      return node;
    }
    rotation = (rotation + 1) & Integer.MAX_VALUE;
    node = hasNoServingNode ? null : findForwarder(Node::isServing, excluded);
    if (node != null) {
      return node;
    }
    hasNoServingNode |= excluded == null || !excluded.isServing();
    node = findNode(replicas, 0, Node::isAvailable, excluded, prober);
    if (node == null) {
      node = findForwarder(Node::isAvailable, excluded);
    }
    if (node == null) {
      node = findNode(members, rotation, Node::isAvailable, excluded, prober);
    }
    exhausted = node == null && (excluded == null || !excluded.isAvailable());
    return node;
  }

  private @Nullable Node findForwarder(Predicate<Node> filter, @Nullable Node excluded) {
    Node node = findNode(configuredNodes, rotation, filter, excluded, prober);
    // Any member can forward the call, so the others need a probe only if none is available.
    return node != null ? node : findNode(members, rotation, filter, excluded, unused -> {});
  }

  private static @Nullable Node findNode(
      List<Node> nodes,
      long startIndex,
      Predicate<Node> filter,
      @Nullable Node excluded,
      Consumer<Node> prober) {
    for (int offset = 0; offset < nodes.size(); offset++) {
      Node node = nodes.get((int) ((startIndex + offset) % nodes.size()));
      if (!filter.test(node)) {
        prober.accept(node);
      } else if (!node.equals(excluded)) {
        return node;
      }
    }
    return null;
  }

  /** Returns -1 if the request concerns no shard. */
  static int getSlot(Request request) {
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
      case CREATE_FEED, DELETE_FEED, LIST_FEEDS, READ_FEED, ACKNOWLEDGE_FEED ->
          FeedRequests.getSlot(request);
      case GET_CLUSTER_MAP, BODY_NOT_SET -> -1;
    };
  }
}
