package io.cedarleaf.tx.server.bootstrap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Throwables;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.server.config.ConfigurationException;
import io.cedarleaf.tx.server.config.NodeConfig;
import io.cedarleaf.tx.server.loop.context.Release;
import io.cedarleaf.tx.server.membership.Placement;
import io.cedarleaf.tx.server.membership.Upgrades;
import io.cedarleaf.tx.server.proto.PeerDescription;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains the cluster map for a founding node with an empty data directory.
 *
 * <p>The node adopts a peer's map that was created with its data directory, or else the one that
 * {@link ClusterSelector} selects. Only node 0 creates a map, and only after an operator has
 * requested that and every peer has then answered that it has none.
 *
 * <p>The other nodes poll their parent in a tree whose root is node 0, so that no node's load grows
 * with the cluster. While its parent does not answer, a node also polls all peers in rotation.
 */
public final class Bootstrap {
  private static final Logger logger = LoggerFactory.getLogger(Bootstrap.class);
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(100);
  private static final int ROUNDS_PER_LOG_LINE = 50;
  private static final int MAX_REQUESTS_PER_ROUND = 20;
  private static final int MAX_PENDING_REQUEST_COUNT = 400;
  private static final int CHILDREN_PER_PARENT = 8;

  /** A poll is due every round in a small cluster, and one round later per this many nodes. */
  private static final int NODES_PER_POLL_ROUND = 100;

  private static final int MAX_POLL_ROUND_COUNT = 10;

  private final NodeConfig config;
  private final int nodeId;
  private final PeerDescription ownDescription;
  private final IntFunction<CompletableFuture<PeerDescription>> describePeer;
  private final ClusterSelector selector;
  private final BooleanSupplier isFoundingRequested;
  private final Map<Integer, CompletableFuture<PeerDescription>> requests = new TreeMap<>();
  private final Map<Integer, NodeDescriptor> nodesWithoutMap = new TreeMap<>();

  /** On node 0, the nodes that have neither answered nor a pending request. */
  private final Queue<Integer> unpolledIds = new ArrayDeque<>();

  private boolean founding;
  private boolean parentAnswered = true;
  private int rotationOffset;
  private int roundCount;
  private String lastFailure = "none";

  /** describePeer asks the node with the given ID, and must complete or fail in bounded time. */
  public Bootstrap(
      NodeConfig config,
      long foundingNonce,
      BooleanSupplier isFoundingRequested,
      IntFunction<CompletableFuture<PeerDescription>> describePeer) {
    this.config = config;
    this.describePeer = describePeer;
    selector =
        new ClusterSelector(config, address -> describePeer.apply(config.peers().indexOf(address)));
    nodeId = config.getNodeId();
    ownDescription = createDescription(config, foundingNonce);
    this.isFoundingRequested = isFoundingRequested;
  }

  /** Returns what a node with config answers until it has a map. */
  public static PeerDescription createDescription(NodeConfig config, long foundingNonce) {
    byte[] hash = Hashing.sha256().hashString(String.join(",", config.peers()), UTF_8).asBytes();
    return PeerDescription.newBuilder()
        .setNode(describeNewNode(config, foundingNonce))
        .setPeerCount(config.peers().size())
        .setPeersHash(ByteString.copyFrom(hash))
        .build();
  }

  /** Returns the descriptor with which a node founds or joins a cluster. */
  static NodeDescriptor describeNewNode(NodeConfig config, long foundingNonce) {
    return config.createDescriptor().toBuilder()
        .setFoundingNonce(foundingNonce)
        .setSupportedVersions(Release.CURRENT.getSupportedVersions())
        .build();
  }

  /** Blocks until a map is adopted or created. */
  public ClusterMap obtainMap() throws InterruptedException {
    while (true) {
      Optional<ClusterMap> map = runRound();
      if (map.isPresent()) {
        return map.get();
      }
      if (roundCount % ROUNDS_PER_LOG_LINE == 0) {
        logProgress();
      }
      Thread.sleep(ROUND_INTERVAL);
    }
  }

  /** Sends the requests that are due, and handles the answers that have arrived. */
  Optional<ClusterMap> runRound() {
    // mutation founding-request: delete `&& isFoundingRequested.getAsBoolean()`
    if (nodeId == 0 && !founding && isFoundingRequested.getAsBoolean()) {
      startFounding();
    }
    if (founding) {
      askSilentNodes();
    } else if (config.peers().size() == 1) {
      throw new ConfigurationException(
          ("--data-directory %s holds no cluster. If its disk is missing, mount it. To enter a running"
                  + " cluster, pass --join. To create a cluster of this node alone, run 'cedartx node init' first")
              .formatted(config.dataDirectory()));
    } else {
      pollForMap();
    }
    roundCount++;
    for (var request : new TreeMap<>(requests).entrySet()) {
      if (request.getValue().isDone()) {
        Optional<ClusterMap> map = handleAnswer(request.getKey(), request.getValue());
        if (map.isPresent()) {
          return map;
        }
      }
    }
    if (!founding || nodesWithoutMap.size() < config.peers().size()) {
      return Optional.empty();
    }
    nodesWithoutMap.values().forEach(Bootstrap::validateFounder);
    logger.info("All {} nodes have answered; creating the cluster map", nodesWithoutMap.size());
    return Optional.of(
        Upgrades.initializeVersions(
            Placement.createMap(
                UUID.randomUUID().toString(),
                new ArrayList<>(nodesWithoutMap.values()),
                requireNonNullElse(config.shardCount(), NodeConfig.DEFAULT_SHARD_COUNT))));
  }

  private static void validateFounder(NodeDescriptor node) {
    try {
      NodeConfig.validateNewNode(node);
    } catch (ConfigurationException e) {
      throw new ConfigurationException(
          "cannot create a cluster with %s: %s".formatted(node.getPeerAddress(), e.getMessage()),
          e);
    }
  }

  /** Discards earlier answers, since those nodes may have been reconfigured or wiped. */
  private void startFounding() {
    if (config.clusterId() != null) {
      throw new ConfigurationException(
          ("--cluster-id is %s, but 'cedartx node init' has requested a new cluster, which gets a new ID; omit"
                  + " --cluster-id, or empty --data-directory %s to enter the existing cluster")
              .formatted(config.clusterId(), config.dataDirectory()));
    }
    founding = true;
    requests.clear();
    nodesWithoutMap.clear();
    nodesWithoutMap.put(nodeId, ownDescription.getNode());
    unpolledIds.addAll(listSilentNodes());
  }

  private void askSilentNodes() {
    int count = Math.min(MAX_REQUESTS_PER_ROUND, MAX_PENDING_REQUEST_COUNT - requests.size());
    for (; count > 0 && !unpolledIds.isEmpty(); count--) {
      askNode(unpolledIds.remove());
    }
  }

  private void pollForMap() {
    int nodeCount = config.peers().size();
    if (roundCount % Math.clamp(nodeCount / NODES_PER_POLL_ROUND, 1, MAX_POLL_ROUND_COUNT) != 0) {
      return;
    }
    if (!parentAnswered || nodeId == 0) {
      askNode((nodeId + 1 + rotationOffset) % nodeCount);
      rotationOffset = (rotationOffset + 1) % (nodeCount - 1);
    }
    parentAnswered = false;
    if (nodeId != 0) {
      askNode(getParentId());
    }
  }

  private void askNode(int peerId) {
    var _ = requests.computeIfAbsent(peerId, describePeer::apply);
  }

  private Optional<ClusterMap> handleAnswer(int peerId, CompletableFuture<PeerDescription> answer) {
    var _ = requests.remove(peerId);
    PeerDescription description;
    try {
      description = answer.join();
    } catch (CompletionException e) {
      logger.debug("Node {} did not answer", peerId, e);
      recordFailure(peerId, config.peers().get(peerId) + ": " + Throwables.getRootCause(e));
      return Optional.empty();
    }
    if (description.hasClusterMap()) {
      return selectMap(peerId, description.getClusterMap());
    }
    if (!description.getPeersHash().equals(ownDescription.getPeersHash())) {
      throw new ConfigurationException(
          ("--peers is different on %s (%d addresses there, %d here); all nodes need the same list"
                  + " in the same order")
              .formatted(
                  config.peers().get(peerId), description.getPeerCount(), config.peers().size()));
    }
    parentAnswered |= peerId == getParentId();
    nodesWithoutMap.put(description.getNode().getNodeId(), description.getNode());
    return Optional.empty();
  }

  private Optional<ClusterMap> selectMap(int peerId, ClusterMap peerMap) {
    // If each founder asked all others, the load of a founding would be quadratic.
    if (nodeId < peerMap.getNodesCount()
        && peerMap.getNodes(nodeId).getFoundingNonce()
            == ownDescription.getNode().getFoundingNonce()) {
      return Optional.of(peerMap);
    }
    Optional<ClusterMap> map =
        selector.fetchSelectedMaps().values().stream()
            .max(Comparator.comparingLong(ClusterMap::getVersion));
    if (map.isEmpty()) {
      recordFailure(peerId, selector.getLastFailure());
    }
    return map;
  }

  private void recordFailure(int peerId, String failure) {
    lastFailure = failure;
    if (founding) {
      unpolledIds.add(peerId);
    }
  }

  private void logProgress() {
    String advice = "If these nodes have left a running cluster, replace --peers with --join";
    if (nodeId != 0) {
      logger.info(
          "Waiting for the cluster map from {}; the log of {} says what it waits for;"
              + " last failure: {}. {}",
          config.peers().get(getParentId()),
          config.peers().getFirst(),
          lastFailure,
          advice);
      return;
    }
    if (!founding) {
      logger.warn(
          "--data-directory {} is empty, and no peer has answered with its cluster's map; last failure: {}."
              + " If disks are missing, mount them. {}. To create a new, empty cluster, run"
              + " 'cedartx node init' on this machine",
          config.dataDirectory(),
          lastFailure,
          advice);
      return;
    }
    List<Integer> silentIds = listSilentNodes();
    logger.info(
        "Waiting for the cluster map; no answer yet from {} nodes, such as {}; last failure: {}. {}",
        silentIds.size(),
        silentIds.stream().limit(10).map(config.peers()::get).toList(),
        lastFailure,
        advice);
  }

  private int getParentId() {
    return (nodeId - 1) / CHILDREN_PER_PARENT;
  }

  private List<Integer> listSilentNodes() {
    return IntStream.range(0, config.peers().size())
        .filter(peerId -> !nodesWithoutMap.containsKey(peerId))
        .boxed()
        .toList();
  }
}
