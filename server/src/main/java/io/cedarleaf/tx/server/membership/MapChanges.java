package io.cedarleaf.tx.server.membership;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.server.proto.MapChange;

/**
 * Differences between maps. Each node and placement records the version that last changed it, so
 * any holder of a map can derive the difference from any earlier version without a history.
 */
final class MapChanges {
  private MapChanges() {}

  /**
   * Returns what changed after baseVersion; or the whole map for 0, and for a version from before a
   * data loss, which may not be an ancestor of map.
   */
  static MapChange createChange(ClusterMap map, long baseVersion) {
    // mutation loss-whole-map: delete `|| baseVersion < map.getLossVersion()`
    if (baseVersion == 0 || baseVersion < map.getLossVersion()) {
      return MapChange.newBuilder().setChanged(map).build();
    }
    var change = MapChange.newBuilder().setBaseVersion(baseVersion);
    var changed =
        ClusterMap.newBuilder().setVersion(map.getVersion()).setMoveSettings(map.getMoveSettings());
    copySplit(map, changed);
    map.getNodesList().stream()
        .filter(node -> node.getChangedVersion() > baseVersion)
        .forEach(changed::addNodes);
    for (int shard = 0; shard < map.getShardsCount(); shard++) {
      if (map.getShards(shard).getChangedVersion() > baseVersion) {
        changed.addShards(map.getShards(shard));
        change.addShardNumbers(shard);
      }
    }
    if (map.hasVersions()) {
      changed.setVersions(map.getVersions());
    }
    if (map.getMetadata().getChangedVersion() > baseVersion) {
      changed.setMetadata(map.getMetadata());
    }
    return change.setChanged(changed).build();
  }

  /** Returns the newer map, or map itself if change is obsolete or needs a later base. */
  static ClusterMap applyChange(ClusterMap map, MapChange change) {
    ClusterMap changed = change.getChanged();
    if (map.getVersion() < change.getBaseVersion() || map.getVersion() >= changed.getVersion()) {
      return map;
    }
    if (change.getBaseVersion() == 0) {
      return changed;
    }
    ClusterMap.Builder result =
        map.toBuilder().setVersion(changed.getVersion()).setMoveSettings(changed.getMoveSettings());
    copySplit(changed, result);
    changed.getNodesList().forEach(node -> putNode(result, node));
    for (int index = 0; index < changed.getShardsCount(); index++) {
      if (change.getShardNumbers(index) == result.getShardsCount()) {
        result.addShards(changed.getShards(index));
      } else {
        result.setShards(change.getShardNumbers(index), changed.getShards(index));
      }
    }
    if (changed.hasVersions()) {
      result.setVersions(changed.getVersions());
    }
    if (changed.hasMetadata()) {
      result.setMetadata(changed.getMetadata());
    }
    return result.build();
  }

  private static void copySplit(ClusterMap source, ClusterMap.Builder target) {
    target.clearSplit();
    if (source.hasSplit()) {
      target.setSplit(source.getSplit());
    }
    if (source.hasMetadataGroup()) {
      target.setMetadataGroup(source.getMetadataGroup());
    }
  }

  /** Replaces the node with the same ID, or appends the node with the next ID. */
  static void putNode(ClusterMap.Builder map, NodeDescriptor node) {
    if (node.getNodeId() == map.getNodesCount()) {
      map.addNodes(node);
    } else {
      map.setNodes(node.getNodeId(), node);
    }
  }
}
