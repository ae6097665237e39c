package io.cedarleaf.tx.server.membership;

import com.google.common.collect.Maps;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.ClusterVersions;
import io.cedarleaf.tx.api.proto.VersionStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Raises the versions of the map from the heartbeats that one metadata leader has received. */
final class UpgradePlanner {
  private final IntPredicate isLive;
  private final Map<Integer, VersionStatus> statusesByNodeId = new HashMap<>();

  /** Exceeds the map's versions only after the metadata group has lost commits. */
  private ClusterVersions highestStoredVersions = ClusterVersions.getDefaultInstance();

  /** isLive tells whether a node has sent a message recently. */
  UpgradePlanner(IntPredicate isLive) {
    this.isLive = isLive;
  }

  void addStatus(int nodeId, VersionStatus status) {
    statusesByNodeId.put(nodeId, status);
    // mutation upgrade-loss-restores-versions: delete statement
    highestStoredVersions = Upgrades.mergeVersions(highestStoredVersions, status.getStored());
  }

  /** Starts the finalization of version, unless it has begun. Returns a refusal or null. */
  @Nullable String prepareVersion(MapEditor editor, int version) {
    ClusterMap map = editor.getMap();
    int preparedVersion = Upgrades.getPreparedVersion(map);
    if (version >= Upgrades.FIRST_VERSION && version <= preparedVersion) {
      return null;
    }
    if (version != preparedVersion + 1) {
      return "finalize_version is %d; the next cluster version is %d"
          .formatted(version, preparedVersion + 1);
    }
    if (Upgrades.getPhase(map) != Upgrades.Phase.FINALIZED) {
      return "the upgrade to cluster version %d is not complete yet".formatted(preparedVersion);
    }
    // mutation upgrade-after-split: replace condition with `false`
    if (map.hasSplit()) {
      return "the split into %d shards has not ended".formatted(map.getShardsCount());
    }
    // A node that is down may have been rolled back since its last heartbeat.
    // mutation upgrade-prepare-live: replace `isLive::test` with `_ -> true`
    List<Integer> blockingIds =
        Upgrades.listBlockingNodeIds(map, Maps.filterKeys(statusesByNodeId, isLive::test));
    if (!blockingIds.isEmpty()) {
      return Upgrades.formatMissingSupport(blockingIds, version);
    }
    editor.putVersions(map.getVersions().toBuilder().setPrepared(version).build());
    return null;
  }

  /** Makes the transition that follows a preparation or an activation, if no member blocks it. */
  void advanceVersions(MapEditor editor) {
    editor.putVersions(
        Upgrades.mergeVersions(editor.getMap().getVersions(), highestStoredVersions));
    ClusterMap map = editor.getMap();
    Upgrades.Phase phase = Upgrades.getPhase(map);
    if (phase != Upgrades.Phase.FINALIZED
        && Upgrades.listBlockingNodeIds(map, statusesByNodeId).isEmpty()) {
      ClusterVersions.Builder versions = map.getVersions().toBuilder();
      if (phase == Upgrades.Phase.ACTIVATING) {
        versions.setActive(versions.getPrepared());
      } else {
        versions.setCompleted(versions.getActive());
      }
      editor.putVersions(versions.build());
    }
  }
}
