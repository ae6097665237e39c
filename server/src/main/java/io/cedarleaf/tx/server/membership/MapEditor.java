package io.cedarleaf.tx.server.membership;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.ClusterVersions;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.api.proto.ShardSplit;
import io.cedarleaf.tx.server.proto.LossReport;
import java.util.List;

/** Collects the edits that make up the next version of a map. */
final class MapEditor {
  private final long nextVersion;
  private ClusterMap map;

  MapEditor(ClusterMap map) {
    this(map, map.getVersion() + 1);
  }

  MapEditor(ClusterMap map, long nextVersion) {
    this.map = map;
    this.nextVersion = nextVersion;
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
            : beginEdit().setShards(ShardMap.of(map).getShardOfGroup(group), placement).build();
  }

  /** Records a data loss, unless the map has it or a later one. */
  void putLoss(LossReport report) {
    int group = report.getGroup();
    if (report.getLossTerm() <= Sharding.getLossTerm(map, group)) {
      return;
    }
    ClusterMap.Builder edited =
        beginEdit()
            .setLossVersion(nextVersion)
            .clearLossHistory()
            .addAllLossHistory(LossHistories.appendVersion(map, nextVersion));
    while (edited.getLossTermsCount() <= group) {
      edited.addLossTerms(0);
    }
    map = edited.setLossTerms(group, report.getLossTerm()).build();
    GroupPlacement placement = Sharding.getPlacement(map, group);
    if (placement.getCommittedTerm() < report.getLossTerm()) {
      putPlacement(
          group,
          placement.toBuilder()
              .setCommittedIndex(report.getCommittedPosition().getIndex())
              .setCommittedTerm(report.getCommittedPosition().getTerm()));
    }
  }

  /** Appends a shard with each of these lists of voters. */
  void addShards(List<List<Integer>> placements) {
    ClusterMap.Builder edited = beginEdit().setMetadataGroup(ShardMap.of(map).getMetadataGroup());
    placements.forEach(
        nodeIds -> edited.addShardsBuilder().addAllNodeIds(nodeIds).setChangedVersion(nextVersion));
    map = edited.build();
  }

  /** A split without pending shards has ended. */
  void putSplit(ShardSplit split) {
    map =
        (split.getPendingShardsCount() == 0
                ? beginEdit().clearSplit()
                : beginEdit().setSplit(split))
            .build();
  }

  void putSettings(MoveSettings settings) {
    map = beginEdit().setMoveSettings(settings.toBuilder().setChangedVersion(nextVersion)).build();
  }

  /** Makes no edit if the map has versions already. */
  void putVersions(ClusterVersions versions) {
    if (!versions.equals(map.getVersions())) {
      map = beginEdit().setVersions(versions).build();
    }
  }

  private ClusterMap.Builder beginEdit() {
    return map.toBuilder().setVersion(nextVersion);
  }
}
