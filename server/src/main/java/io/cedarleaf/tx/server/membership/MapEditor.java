package io.cedarleaf.tx.server.membership;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.api.proto.NodeDescriptor;

/** Collects the edits that make up the next version of a map. */
final class MapEditor {
  private final long nextVersion;
  private ClusterMap map;

  MapEditor(ClusterMap map) {
    this.map = map;
    nextVersion = map.getVersion() + 1;
  }

  /** Returns the map with all edits so far. Its version increases with the first edit. */
  ClusterMap getMap() {
    return map;
  }

  long getNextVersion() {
    return nextVersion;
  }

  void putNode(NodeDescriptor.Builder node) {
    ClusterMap.Builder edited = beginEdit();
    MapChanges.putNode(edited, node.setChangedVersion(nextVersion).build());
    map = edited.build();
  }

  void putPlacement(int group, GroupPlacement.Builder placement) {
    placement.setChangedVersion(nextVersion);
    map =
        group == ShardMap.of(map).getMetadataGroup()
            ? beginEdit().setMetadata(placement).build()
            : beginEdit().setShards(group, placement).build();
  }

  void putSettings(MoveSettings settings) {
    map = beginEdit().setMoveSettings(settings).build();
  }

  private ClusterMap.Builder beginEdit() {
    return map.toBuilder().setVersion(nextVersion);
  }
}
