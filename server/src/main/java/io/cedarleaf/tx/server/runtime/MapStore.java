package io.cedarleaf.tx.server.runtime;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.server.bootstrap.DataDirectory;
import io.cedarleaf.tx.server.bootstrap.MetadataLoader;
import io.cedarleaf.tx.server.proto.NodeMetadata;
import io.cedarleaf.tx.storage.file.FileCheck;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The cluster map in a node's data directory. Thread-safe. */
public final class MapStore {
  private final DataDirectory directory;
  private final MetadataLoader loader;
  private final NodeMetadata metadata;
  private final List<Consumer<ClusterMap>> listeners = new ArrayList<>();
  private final AtomicLong startVersion;
  private volatile ClusterMap map;

  public MapStore(DataDirectory directory, MetadataLoader loader, NodeMetadata metadata) {
    this.loader = loader;
    this.directory = directory;
    this.metadata = metadata;
    map = metadata.getClusterMap();
    startVersion = new AtomicLong(loader.isFirstStart(metadata) ? 0 : Long.MAX_VALUE);
  }

  /** See {@link io.cedarleaf.tx.server.loop.context.LoopEnvironment#getStartMapVersion}. */
  long getStartVersion() {
    return startVersion.get();
  }

  void lowerStartVersion(long version) {
    startVersion.accumulateAndGet(version, Math::min);
  }

  /** Returns the newest durable map. */
  public ClusterMap getMap() {
    return map;
  }

  /** Passes the current map to listener, and later each newer one, in order. */
  public synchronized void addListener(Consumer<ClusterMap> listener) {
    listeners.add(listener);
    listener.accept(map);
  }

  /** Returns a check that rewrites the metadata files if they differ from the state in memory. */
  FileCheck createFileCheck() {
    long sizeBytes = map.getSerializedSize();
    return new FileCheck(
        "node.meta",
        sizeBytes,
        (_, _) -> {
          synchronized (this) {
            if (writeMetadata(map)) {
              throw new IOException("a copy had to be rewritten");
            }
          }
          return sizeBytes;
        },
        () -> true);
  }

  /** Throws if {@link #storeMap} would be unable to record a second node. */
  public void prepareForJoin() throws IOException {
    if (map.getNodesCount() == 1) {
      synchronized (this) {
        loader.recordGrowth(map, metadata.getNodeId());
      }
    }
  }

  /** Blocks until newerMap is durable. */
  public synchronized void storeMap(ClusterMap newerMap) {
    try {
      if (newerMap.getNodesCount() > 1) {
        loader.recordGrowth(newerMap, metadata.getNodeId());
      }
      writeMetadata(newerMap);
      loader.recordStoredMap(newerMap, metadata.getNodeId());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    map = newerMap;
    listeners.forEach(listener -> listener.accept(newerMap));
  }

  private boolean writeMetadata(ClusterMap storedMap) {
    try {
      return directory.writeMetadata(metadata.toBuilder().setClusterMap(storedMap).build());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot store the cluster map", e);
    }
  }
}
