package io.cedarleaf.tx.server.bootstrap;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.server.config.ConfigurationException;
import io.cedarleaf.tx.server.config.NodeConfig;
import io.cedarleaf.tx.server.proto.PeerDescription;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Consults the peers of a starting node where its data directory alone cannot be trusted. */
final class StoredMapCheck {
  private static final Logger logger = LoggerFactory.getLogger(StoredMapCheck.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
  private static final int ATTEMPTS_PER_LOG_LINE = 25;

  private final NodeConfig config;
  private final NodeIdentity identity;
  private final Function<String, CompletableFuture<PeerDescription>> describePeer;

  StoredMapCheck(
      NodeConfig config,
      NodeIdentity identity,
      Function<String, CompletableFuture<PeerDescription>> describePeer) {
    this.config = config;
    this.identity = identity;
    this.describePeer = describePeer;
  }

  /** Returns whether nodeId could elect itself in some group without any other node. */
  static boolean isSoleVoter(ClusterMap map, int nodeId) {
    return ShardMap.of(map)
        .listGroups()
        .anyMatch(
            group -> Sharding.getPlacement(map, group).getNodeIdsList().equals(List.of(nodeId)));
  }

  /**
   * Returns the peer addresses of the other nodes to which map gives a replica. No other node can
   * become a voter before a sole voter has recorded a later map.
   */
  static List<String> listPeerAddresses(ClusterMap map, int nodeId) {
    // mutation founding-growth-record-moves: replace `getReplicaNodes(map, group)` with
    // `getPlacement(map, group).getNodeIdsList()`
    return ShardMap.of(map)
        .listGroups()
        .boxed()
        .flatMap(group -> Sharding.getReplicaNodes(map, group).stream())
        .filter(id -> id != nodeId)
        .distinct()
        .sorted()
        .map(id -> map.getNodes(id).getPeerAddress())
        .toList();
  }

  /**
   * Throws if --join leads to another cluster. A sole voter blocks until it has the newest map of
   * all nodes that may have joined it, because its disk may be a copy from before that. If growth
   * shows that it is one, only a map in which it is no sole voter ends the wait.
   */
  ClusterMap verifyMap(
      ClusterMap storedMap, GrowthRecord growth, Supplier<Set<String>> callerAddresses)
      throws IOException, InterruptedException {
    List<String> unknownAddresses = new ArrayList<>(config.joinAddresses());
    storedMap.getNodesList().forEach(node -> unknownAddresses.remove(node.getPeerAddress()));
    if (!isSoleVoter(storedMap, identity.nodeId())) {
      unknownAddresses.removeAll(fetchMaps(unknownAddresses).keySet());
      if (!unknownAddresses.isEmpty()) {
        logger.warn(
            "--join lists {}, which do not answer and are no known members of cluster {}",
            unknownAddresses,
            identity.clusterId());
      }
      return storedMap;
    }
    ClusterMap map = storedMap;
    Set<String> answeredAddresses = new TreeSet<>();
    for (int attemptCount = 0; isSoleVoter(map, identity.nodeId()); attemptCount++) {
      Set<String> addresses = new TreeSet<>(unknownAddresses);
      // mutation founding-growth-record: delete statement
      addresses.addAll(growth.readAddresses());
      addresses.addAll(listPeerAddresses(map, identity.nodeId()));
      // mutation founding-growth-record-version: replace statement with `boolean isOldCopy =
      // false;`
      boolean isOldCopy = storedMap.getVersion() < growth.readMapVersion();
      if (!isOldCopy) {
        addresses.removeAll(answeredAddresses);
      }
      // mutation founding-growth-record-lost: delete `!growth.isLost() &&`
      if (addresses.isEmpty() && !growth.isLost() && !isOldCopy) {
        break;
      }
      waitBeforeAttempt(
          attemptCount,
          "This node is a sole voter by its data directory, which may be an old copy. "
              + (isOldCopy ? explainOldCopy(addresses, growth) : explainWait(addresses, growth)));
      for (var answer : fetchMaps(addresses).entrySet()) {
        answeredAddresses.add(answer.getKey());
        map = answer.getValue().getVersion() > map.getVersion() ? answer.getValue() : map;
      }
    }
    if (isSoleVoter(map, identity.nodeId())) {
      // A rollback of the whole machine includes growth, so only the peers know of the joins.
      // mutation founding-callers: replace `callerAddresses.get()` with `Set.of()`
      for (ClusterMap answer : fetchMaps(callerAddresses.get()).values()) {
        map = answer.getVersion() > map.getVersion() ? answer : map;
      }
    }
    return map;
  }

  /** Blocks until a peer supplies a replacement for the map that this node has lost. */
  ClusterMap recoverMap() throws InterruptedException {
    List<String> addresses = new ArrayList<>(config.peers());
    addresses.addAll(config.joinAddresses());
    addresses.remove(config.peer().advertisedAddress());
    String problem =
        "both copies of node.meta in %s are missing or damaged".formatted(config.dataDirectory());
    if (addresses.isEmpty()) {
      throw new ConfigurationException(
          problem + "; pass --join with other members, or restore a backup if there are none");
    }
    for (int attemptCount = 0; ; attemptCount++) {
      waitBeforeAttempt(
          attemptCount,
          "Waiting for a cluster map of version %d or later, because %s"
              .formatted(identity.mapVersion(), problem));
      for (ClusterMap map :
          fetchMaps(List.of(addresses.get(attemptCount % addresses.size()))).values()) {
        if (identity.acceptsMap(map)) {
          logger.warn("Fetched the cluster map from a peer, because {}", problem);
          return map;
        }
      }
    }
  }

  private static String explainOldCopy(Set<String> addresses, GrowthRecord growth) {
    return ("%s shows that it is one. Waiting for a map in which other nodes have taken over, from %s;"
            + " pass --join if the members have other addresses. To serve from this copy, and lose"
            + " every later commit, delete the line '%sN' and each address that is gone")
        .formatted(growth.listFiles(), addresses, GrowthRecord.VERSION_PREFIX);
  }

  private static String explainWait(Set<String> addresses, GrowthRecord growth) {
    if (!addresses.isEmpty()) {
      return "Waiting for %s, which --join, the cluster map or %s lists"
          .formatted(addresses, growth.listAddressFiles());
    }
    return ("Waiting for the list of its peers in %s, which is missing or incomplete. Restore that"
            + " file, or pass --join with other members. Only if no node has ever joined, write the"
            + " line '%s' to it")
        .formatted(growth.getCurrentFile(), GrowthRecord.END_MARKER);
  }

  /** Returns the map of each address that answers, which has version 0 if the node has none. */
  private Map<String, ClusterMap> fetchMaps(Collection<String> addresses) {
    Map<String, CompletableFuture<PeerDescription>> requests = new TreeMap<>();
    addresses.forEach(
        address -> {
          var _ = requests.put(address, describePeer.apply(address));
        });
    Map<String, ClusterMap> maps = new TreeMap<>();
    requests.forEach(
        (address, request) -> {
          try {
            maps.put(address, checkClusterId(address, request.join().getClusterMap()));
          } catch (CompletionException e) {
            logger.debug("{} did not answer", address, e);
          }
        });
    return maps;
  }

  private ClusterMap checkClusterId(String address, ClusterMap map) {
    // mutation founding-foreign-join: replace `map.getVersion() > 0` with `map.getVersion() < 0`
    if (map.getVersion() > 0 && !map.getClusterId().equals(identity.clusterId())) {
      throw new ConfigurationException(
          ("--data-directory %s belongs to cluster %s, but the peer %s belongs to cluster %s; correct"
                  + " --join or --peers, or enter that cluster with an empty data directory")
              .formatted(
                  config.dataDirectory(), identity.clusterId(), address, map.getClusterId()));
    }
    return map;
  }

  private static void waitBeforeAttempt(int attemptCount, String message)
      throws InterruptedException {
    if (attemptCount % ATTEMPTS_PER_LOG_LINE == 1) {
      logger.warn(message);
    }
    if (attemptCount > 0) {
      Thread.sleep(RETRY_INTERVAL);
    }
  }
}
