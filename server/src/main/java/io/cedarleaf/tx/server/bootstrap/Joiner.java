package io.cedarleaf.tx.server.bootstrap;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.server.config.ConfigurationException;
import io.cedarleaf.tx.server.config.NodeConfig;
import io.cedarleaf.tx.server.proto.PeerDescription;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains the cluster map for a node with an empty data directory and --join. A node whose peer
 * address is in the map has lost its disk, and keeps its ID. That needs no metadata leader, whose
 * election may be waiting for this node.
 */
public final class Joiner {
  private static final Logger logger = LoggerFactory.getLogger(Joiner.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
  private static final int ATTEMPTS_PER_LOG_LINE = 25;

  private final NodeConfig config;
  private final long foundingNonce;
  private final Function<String, CompletableFuture<PeerDescription>> describePeer;
  private final BiFunction<String, NodeDescriptor, CompletableFuture<PeerDescription>> requestJoin;
  private final ClusterSelector selector;
  private String lastFailure = "none";

  /** Both functions take a peer address, and must complete or fail in bounded time. */
  public Joiner(
      NodeConfig config,
      long foundingNonce,
      Function<String, CompletableFuture<PeerDescription>> describePeer,
      BiFunction<String, NodeDescriptor, CompletableFuture<PeerDescription>> requestJoin) {
    this.config = config;
    this.foundingNonce = foundingNonce;
    this.describePeer = describePeer;
    this.requestJoin = requestJoin;
    selector = new ClusterSelector(config, describePeer);
  }

  /** Returns the ID of the member that has the peer address of config. */
  public static Optional<Integer> findNodeId(ClusterMap map, NodeConfig config) {
    return map.getNodesList().stream()
        .filter(node -> node.getState() != MemberState.DECOMMISSIONED)
        .filter(node -> node.getPeerAddress().equals(config.peer().advertisedAddress()))
        .map(NodeDescriptor::getNodeId)
        .findFirst();
  }

  /** Blocks until it has a map that lists this node. */
  public ClusterMap obtainMap() throws InterruptedException {
    for (int attemptCount = 0; ; attemptCount++) {
      Optional<ClusterMap> map = tryJoin(attemptCount);
      if (map.isPresent()) {
        return map.get();
      }
      if (attemptCount % ATTEMPTS_PER_LOG_LINE == 0) {
        logger.info("Cannot join through the peer addresses in --join yet: {}", lastFailure);
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }

  /** Successive attempts use the answering addresses in rotation. */
  Optional<ClusterMap> tryJoin(int attemptCount) {
    var answers = List.copyOf(selector.fetchSelectedMaps().entrySet());
    if (answers.isEmpty()) {
      lastFailure = selector.getLastFailure();
      return Optional.empty();
    }
    var answer = answers.get(attemptCount % answers.size());
    lastFailure = answer.getKey() + " has not added this node";
    try {
      return Optional.of(joinThrough(answer.getKey(), answer.getValue()))
          .filter(map -> map.getClusterId().equals(answer.getValue().getClusterId()))
          .filter(map -> findNodeId(map, config).isPresent());
    } catch (CompletionException e) {
      lastFailure = answer.getKey() + ": " + e.getCause();
      return Optional.empty();
    }
  }

  private ClusterMap joinThrough(String address, ClusterMap peerMap) {
    ClusterMap map = peerMap;
    if (findNodeId(map, config).isPresent()) {
      map = fetchNewestMap(map);
    }
    if (findNodeId(map, config).isPresent()) {
      return map;
    }
    config.checkShardCount(map);
    NodeDescriptor node = Bootstrap.describeNewNode(config, foundingNonce);
    PeerDescription answer = requestJoin.apply(address, node).join();
    if (!answer.getJoinRefusal().isEmpty()) {
      throw new ConfigurationException("the cluster refuses the join: " + answer.getJoinRefusal());
    }
    return answer.getClusterMap();
  }

  /** An outdated map may list this address under an ID that has been decommissioned since. */
  private ClusterMap fetchNewestMap(ClusterMap map) {
    List<CompletableFuture<ClusterMap>> answers =
        Stream.concat(
                config.joinAddresses().stream(),
                Sharding.getReplicaNodes(map, ShardMap.of(map).getMetadataGroup()).stream()
                    .map(id -> map.getNodes(id).getPeerAddress()))
            .distinct()
            .map(describePeer)
            .map(answer -> answer.thenApply(PeerDescription::getClusterMap).exceptionally(_ -> map))
            .toList();
    return answers.stream()
        .map(CompletableFuture::join)
        .filter(answer -> answer.getClusterId().equals(map.getClusterId()))
        .reduce(map, BinaryOperator.maxBy(Comparator.comparingLong(ClusterMap::getVersion)));
  }
}
