package io.cedarleaf.tx.simulation;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import java.util.List;
import java.util.stream.Stream;

/**
 * The data directory of a node: one log and one store per loop, the marks of its replicas, and a
 * map, at first of version 0.
 */
public record NodeDisk(
    List<MemoryDirectory> logs, List<MemoryStore> stores, MemoryDirectory marks, ClusterMap map) {
  static NodeDisk createEmpty(int loopCount) {
    return new NodeDisk(
        Stream.generate(MemoryDirectory::new).limit(loopCount).toList(),
        Stream.generate(MemoryStore::new).limit(loopCount).toList(),
        new MemoryDirectory(),
        ClusterMap.getDefaultInstance());
  }

  NodeDisk copy() {
    return new NodeDisk(
        logs.stream().map(MemoryDirectory::copy).toList(),
        stores.stream().map(MemoryStore::copy).toList(),
        marks.copy(),
        map);
  }

  MemoryStore getStore(int group) {
    return stores.get(group % stores.size());
  }

  NodeDisk withMap(ClusterMap replacement) {
    return new NodeDisk(logs, stores, marks, replacement);
  }

  void setFull(boolean full) {
    logs.forEach(log -> log.setFull(full));
    stores.forEach(store -> store.setFull(full));
  }
}
