package io.cedarleaf.tx.server;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.server.cluster.DataDirectory;
import io.cedarleaf.tx.server.proto.NodeMetadata;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The cluster map in a node's data directory. Thread-safe. */
final class MapStore {
  private final DataDirectory directory;
  private final NodeMetadata metadata;
  private final List<Consumer<ClusterMap>> listeners = new ArrayList<>();
  private volatile ClusterMap map;

  MapStore(DataDirectory directory, NodeMetadata metadata) {
    this.directory = directory;
    this.metadata = metadata;
    map = metadata.getClusterMap();
  }

  /** Returns the newest durable map. */
  ClusterMap getMap() {
    return map;
  }

  /** Passes the current map to listener, and later each newer one, in order. */
  synchronized void addListener(Consumer<ClusterMap> listener) {
    listeners.add(listener);
    listener.accept(map);
  }

  /** Blocks until newerMap is durable. */
  synchronized void storeMap(ClusterMap newerMap) {
    try {
      directory.writeMetadata(metadata.toBuilder().setClusterMap(newerMap).build());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot store the cluster map", e);
    }
    map = newerMap;
    listeners.forEach(listener -> listener.accept(newerMap));
  }
}
