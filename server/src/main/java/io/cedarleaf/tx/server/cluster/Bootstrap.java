package io.cedarleaf.tx.server.cluster;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Throwables;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.server.proto.PeerDescription;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains the cluster map for a founding node with an empty data directory.
 *
 * <p>The node adopts the map of any peer that has one. Only node 0 creates a map, and only after
 * every peer has answered that it has none, so a wiped node 0 cannot found a second cluster.
 */
public final class Bootstrap {
  private static final Logger logger = LoggerFactory.getLogger(Bootstrap.class);
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(100);
  private static final int ROUNDS_PER_LOG_LINE = 50;

  private final NodeConfig config;
  private final IntFunction<CompletableFuture<PeerDescription>> describePeer;
  private final TreeMap<Integer, NodeDescriptor> nodesWithoutMap = new TreeMap<>();
  private int roundCount;
  private String lastFailure = "none";

  /** describePeer asks the node with the given ID, and must complete or fail in bounded time. */
  public Bootstrap(
      NodeConfig config, IntFunction<CompletableFuture<PeerDescription>> describePeer) {
    this.config = config;
    this.describePeer = describePeer;
    nodesWithoutMap.put(config.getNodeId(), config.createDescriptor());
  }

  /** Blocks until a map is adopted or created. */
  public ClusterMap obtainMap() throws InterruptedException {
    while (true) {
      Optional<ClusterMap> map = runRound();
      if (map.isPresent()) {
        return map.get();
      }
      if (roundCount % ROUNDS_PER_LOG_LINE == 0) {
        logger.info(
            "Waiting for the cluster map; no answer yet from {}; last failure: {}."
                + " If these nodes have left a running cluster, replace --peers with --join",
            listSilentNodes().stream().limit(10).map(config.peers()::get).toList(),
            lastFailure);
      }
      Thread.sleep(ROUND_INTERVAL);
    }
  }

  Optional<ClusterMap> runRound() {
    var answers = new TreeMap<Integer, CompletableFuture<PeerDescription>>();
    chooseNodesToAsk().forEach(nodeId -> answers.put(nodeId, describePeer.apply(nodeId)));
    roundCount++;
    for (var answer : answers.entrySet()) {
      PeerDescription description;
      try {
        description = answer.getValue().join();
      } catch (CompletionException e) {
        logger.debug("Node {} did not answer", answer.getKey(), e);
        lastFailure = config.peers().get(answer.getKey()) + ": " + Throwables.getRootCause(e);
        continue;
      }
      if (description.hasClusterMap()) {
        return Optional.of(description.getClusterMap());
      }
      if (!description.getPeerAddressesList().equals(config.peers())) {
        throw new ConfigurationException(
            "--peers is %s here, but %s on %s; all nodes need the same list in the same order"
                .formatted(
                    config.peers(),
                    description.getPeerAddressesList(),
                    config.peers().get(answer.getKey())));
      }

      nodesWithoutMap.put(description.getNode().getNodeId(), description.getNode());
    }
    if (config.getNodeId() != 0 || !listSilentNodes().isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        Placement.createMap(
            UUID.randomUUID().toString(),
            new ArrayList<>(nodesWithoutMap.values()),
            requireNonNullElse(config.shardCount(), NodeConfig.DEFAULT_SHARD_COUNT)));
  }

  /** Other nodes ask node 0 and one peer in rotation, which keeps a round linear in total. */
  private List<Integer> chooseNodesToAsk() {
    int nodeId = config.getNodeId();
    if (nodeId == 0) {
      return listSilentNodes();
    }
    int nodeCount = config.peers().size();
    int rotatingNodeId = (nodeId + 1 + roundCount % (nodeCount - 1)) % nodeCount;
    return rotatingNodeId == 0 ? List.of(0) : List.of(0, rotatingNodeId);
  }

  private List<Integer> listSilentNodes() {
    return IntStream.range(0, config.peers().size())
        .filter(nodeId -> !nodesWithoutMap.containsKey(nodeId))
        .boxed()
        .toList();
  }
}
