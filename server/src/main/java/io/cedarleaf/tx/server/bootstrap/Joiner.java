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
      String address = config.joinAddresses().get(attemptCount % config.joinAddresses().size());
      String problem = "it has no cluster map";
      try {
        ClusterMap map = joinThrough(address);
        if (findNodeId(map, config).isPresent()) {
          return map;
        }
      } catch (CompletionException e) {
        problem = String.valueOf(e.getCause());
      }
      if (attemptCount % ATTEMPTS_PER_LOG_LINE == 0) {
        logger.info("Cannot join through the peer address {} yet: {}", address, problem);
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }

  private ClusterMap joinThrough(String address) {
    PeerDescription description = describePeer.apply(address).join();
    ClusterMap map = description.getClusterMap();
    if (!description.hasClusterMap()) {
      return map;
    }
    // mutation founding-join-single-cluster: delete statement
    checkSingleCluster(address, map.getClusterId());
    if (findNodeId(map, config).isPresent()) {
      map = fetchNewestMap(map);
    }
    if (findNodeId(map, config).isPresent()) {
      return map;
    }
    NodeConfig.checkOption("--shards", config.shardCount(), map.getShardsCount());
    NodeDescriptor node =
        config.createDescriptor().toBuilder().setFoundingNonce(foundingNonce).build();
    PeerDescription answer = requestJoin.apply(address, node).join();
    if (!answer.getJoinRefusal().isEmpty()) {
      throw new ConfigurationException("the cluster refuses the join: " + answer.getJoinRefusal());
    }
    return answer.getClusterMap();
  }

  /** A node that has lost its disk must not join a cluster that has reused a --join address. */
  private void checkSingleCluster(String address, String clusterId) {
    List<CompletableFuture<PeerDescription>> answers =
        config.joinAddresses().stream()
            .map(describePeer)
            .map(answer -> answer.exceptionally(_ -> PeerDescription.getDefaultInstance()))
            .toList();
    for (int index = 0; index < answers.size(); index++) {
      ClusterMap map = answers.get(index).join().getClusterMap();
      if (map.getVersion() > 0 && !map.getClusterId().equals(clusterId)) {
        throw new ConfigurationException(
            "--join lists %s of cluster %s and %s of cluster %s; remove the wrong cluster's addresses"
                .formatted(
                    address, clusterId, config.joinAddresses().get(index), map.getClusterId()));
      }
    }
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
