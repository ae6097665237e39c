package io.cedarleaf.tx.server.diagnosis;

import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.GroupSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Finds the groups that blocked disks keep from serving. Heartbeats keep their leaders elected. */
final class BlockedDisks {
  private BlockedDisks() {}

  static boolean needsBlockedDisk(ReplicaStatus leader, Map<Integer, ReplicaStatus> replicas) {
    int blockedCount = 0;
    int availableCount = 0;
    for (int voterId : leader.getVoterIdsList()) {
      ReplicaStatus voter = replicas.getOrDefault(voterId, ReplicaStatus.getDefaultInstance());
      // mutation operator-blocked-load-status: delete `&& !voter.getOnlyLoadsBlocked()`
      if (voter.getDiskBlocked() && !voter.getOnlyLoadsBlocked()) {
        blockedCount++;
      } else if (!voter.getRecovering() && !leader.getSilentIdsList().contains(voterId)) {
        availableCount++;
      }
    }
    return leader.getDiskBlocked()
        || (blockedCount > 0 && availableCount <= leader.getVoterIdsCount() / 2);
  }

  static List<String> findProblems(List<GroupSummary> groups, Map<Integer, NodeStatus> statuses) {
    List<String> problems = new ArrayList<>();
    List<Integer> nodeIds =
        statuses.entrySet().stream()
            .filter(
                entry ->
                    entry.getValue().getReplicasList().stream()
                        .anyMatch(ReplicaStatus::getDiskBlocked))
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    if (!nodeIds.isEmpty()) {
      problems.add(
          ("Blocked disk: the I/O of nodes %s makes no progress. Check their devices and file"
                  + " systems. Stop no other node meanwhile.")
              .formatted(nodeIds));
    }
    List<GroupSummary> blockedGroups = groups.stream().filter(GroupSummary::diskBlocked).toList();
    if (!blockedGroups.isEmpty()) {
      problems.add(
          "Not serving: %s. They wait for a blocked disk."
              .formatted(ClusterProblems.formatGroups(blockedGroups, groups.size() - 1)));
    }
    return problems;
  }
}
