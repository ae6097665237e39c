package io.cedarleaf.tx.server.bootstrap;

import com.google.common.base.Throwables;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.server.config.ConfigurationException;
import io.cedarleaf.tx.server.config.NodeConfig;
import io.cedarleaf.tx.server.proto.PeerDescription;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/**
 * Decides which existing cluster a node with an empty data directory may enter: that of
 * --cluster-id, or else the one to which a strict majority of the other addresses in --peers or
 * --join belong. An address belongs to the cluster whose map it returns, or, if it returns none, to
 * a cluster whose map lists it. See journal/cluster-identity.md.
 */
final class ClusterSelector {
  private final NodeConfig config;
  private final Function<String, CompletableFuture<PeerDescription>> describePeer;
  private final String optionName;
  private final Set<String> addresses;
  private String lastFailure = "none";

  /** describePeer takes a peer address, and must complete or fail in bounded time. */
  ClusterSelector(
      NodeConfig config, Function<String, CompletableFuture<PeerDescription>> describePeer) {
    this.config = config;
    this.describePeer = describePeer;
    boolean isFounder = config.joinAddresses().isEmpty();
    optionName = isFounder ? "--peers" : "--join";
    addresses = new LinkedHashSet<>(isFounder ? config.peers() : config.joinAddresses());
    addresses.remove(config.peer().advertisedAddress());
  }

  /** Returns why the last result of {@link #fetchSelectedMaps} was empty. */
  String getLastFailure() {
    return lastFailure;
  }

  /**
   * Asks every address, and returns the maps of the selected cluster by address, or none if the
   * node must wait. Throws {@link ConfigurationException} if only --cluster-id can decide.
   */
  SequencedMap<String, ClusterMap> fetchSelectedMaps() {
    SequencedMap<String, ClusterMap> maps = fetchMaps();
    if (maps.isEmpty() || config.clusterId() != null) {
      return maps;
    }
    ClusterMap map = maps.firstEntry().getValue();
    // mutation founding-join-single-cluster: delete statement
    checkSingleCluster(maps);
    Set<String> ownAddresses = new HashSet<>(maps.keySet());
    map.getNodesList().forEach(node -> ownAddresses.add(node.getPeerAddress()));
    ownAddresses.retainAll(addresses);
    // mutation founding-join-majority: replace `<=` with `<`
    if (2 * ownAddresses.size() <= addresses.size()) {
      lastFailure =
          ("only %d of the %d other addresses in %s are known to belong to cluster %s, from %s, which is no"
                  + " majority; correct the addresses or pass --cluster-id")
              .formatted(
                  ownAddresses.size(),
                  addresses.size(),
                  optionName,
                  map.getClusterId(),
                  maps.firstEntry().getKey());
      return new LinkedHashMap<>();
    }
    // mutation founding-last-cluster: delete statement
    new LastClusterRecord(config).checkClusterId(map.getClusterId());
    return maps;
  }

  /** Omits the maps that --cluster-id excludes. */
  private SequencedMap<String, ClusterMap> fetchMaps() {
    Map<String, CompletableFuture<PeerDescription>> answers = new LinkedHashMap<>();
    addresses.forEach(address -> answers.put(address, describePeer.apply(address)));
    SequencedMap<String, ClusterMap> maps = new LinkedHashMap<>();
    answers.forEach(
        (address, answer) -> {
          try {
            PeerDescription description = answer.join();
            String clusterId = description.getClusterMap().getClusterId();
            if (!description.hasClusterMap()) {
              lastFailure = address + " has no cluster map";
            } else if (config.clusterId() != null && !clusterId.equals(config.clusterId())) {
              lastFailure =
                  "%s belongs to cluster %s, but --cluster-id is %s"
                      .formatted(address, clusterId, config.clusterId());
            } else {
              maps.put(address, description.getClusterMap());
            }
          } catch (CompletionException e) {
            lastFailure = address + ": " + Throwables.getRootCause(e);
          }
        });
    return maps;
  }

  private void checkSingleCluster(SequencedMap<String, ClusterMap> maps) {
    String firstId = maps.firstEntry().getValue().getClusterId();
    maps.forEach(
        (address, map) -> {
          if (!map.getClusterId().equals(firstId)) {
            throw new ConfigurationException(
                "%s lists %s of cluster %s and %s of cluster %s; pass --cluster-id with the cluster to enter"
                    .formatted(
                        optionName,
                        maps.firstEntry().getKey(),
                        firstId,
                        address,
                        map.getClusterId()));
          }
        });
  }
}
