package io.cedarleaf.tx.server.diagnosis;

import com.google.common.collect.Maps;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.VersionRange;
import io.cedarleaf.tx.server.membership.Upgrades;
import io.cedarleaf.tx.server.membership.Upgrades.Phase;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The cluster versions, and the releases that the nodes run.
 *
 * @param blockingNodeIds the members for which the next transition waits; empty while no node
 *     supports a later version
 * @param releases those of the members that answer, from the oldest on
 */
public record UpgradeStatus(
    int preparedVersion,
    int activeVersion,
    int completedVersion,
    Phase phase,
    List<Integer> blockingNodeIds,
    List<ReleaseSummary> releases) {

  /** The nodes that run one release, and the cluster versions that it supports. */
  public record ReleaseSummary(String name, int minVersion, int maxVersion, List<Integer> nodeIds) {
    public String formatText() {
      return "%s on %s, with cluster %s"
          .formatted(
              name,
              Upgrades.formatNodes(nodeIds),
              minVersion == maxVersion
                  ? "version " + maxVersion
                  : "versions %d to %d".formatted(minVersion, maxVersion));
    }
  }

  private record ReleaseKey(String name, VersionRange supported) {}

  /** Returns whether the cluster is finalized, and a node supports the next version. */
  public boolean hasNextVersion() {
    return phase == Phase.FINALIZED && supportsLaterVersion(releases, preparedVersion);
  }

  /** Returns the active version, the phase and what blocks it, in one line. */
  public String formatText() {
    String blockers =
        blockingNodeIds.isEmpty() ? "" : ", waiting for " + Upgrades.formatNodes(blockingNodeIds);
    return activeVersion
        + switch (phase) {
          case ACTIVATING -> "; activating %d%s".formatted(preparedVersion, blockers);
          case COMPLETING -> "; removing the data of %d%s".formatted(completedVersion, blockers);
          case FINALIZED -> {
            if (!hasNextVersion()) {
              yield "";
            }
            yield blockers.isEmpty()
                ? "; 'cedartx cluster upgrade finalize' enables %d".formatted(preparedVersion + 1)
                : "; upgrading to %d%s".formatted(preparedVersion + 1, blockers);
          }
        };
  }

  static UpgradeStatus create(ClusterMap map, Map<Integer, NodeStatus> statuses) {
    Map<ReleaseKey, List<Integer>> nodeIdsByRelease = new LinkedHashMap<>();
    for (NodeDescriptor node : map.getNodesList()) {
      NodeStatus status = statuses.get(node.getNodeId());
      if (node.getState() != MemberState.DECOMMISSIONED
          && status != null
          && status.hasVersionStatus()) {
        var key = new ReleaseKey(status.getReleaseName(), status.getVersionStatus().getSupported());
        nodeIdsByRelease.computeIfAbsent(key, _ -> new ArrayList<>()).add(node.getNodeId());
      }
    }
    List<ReleaseSummary> releases =
        nodeIdsByRelease.entrySet().stream()
            .map(entry -> summarizeRelease(entry.getKey(), entry.getValue()))
            .sorted(
                Comparator.comparingInt(ReleaseSummary::maxVersion)
                    .thenComparing(ReleaseSummary::name))
            .toList();
    int preparedVersion = Upgrades.getPreparedVersion(map);
    Phase phase = Upgrades.getPhase(map);
    return new UpgradeStatus(
        preparedVersion,
        Upgrades.getActiveVersion(map),
        Upgrades.getCompletedVersion(map),
        phase,
        phase != Phase.FINALIZED || supportsLaterVersion(releases, preparedVersion)
            ? Upgrades.listBlockingNodeIds(
                map, Maps.transformValues(statuses, NodeStatus::getVersionStatus))
            : List.of(),
        releases);
  }

  private static ReleaseSummary summarizeRelease(ReleaseKey key, List<Integer> nodeIds) {
    return new ReleaseSummary(
        key.name(), key.supported().getMinVersion(), key.supported().getMaxVersion(), nodeIds);
  }

  private static boolean supportsLaterVersion(List<ReleaseSummary> releases, int version) {
    return releases.stream().anyMatch(release -> release.maxVersion() > version);
  }
}
