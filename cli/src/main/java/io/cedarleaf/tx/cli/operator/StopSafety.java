package io.cedarleaf.tx.cli.operator;

import com.google.common.collect.Sets;
import io.cedarleaf.tx.cli.operator.ClusterStatus.GroupSummary;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides whether every group keeps serving when one node stops. */
final class StopSafety {
  private StopSafety() {}

  /** Returns why the cluster could stop serving without nodeId, or nothing if it would not. */
  static Optional<String> findUnsafeReason(ClusterStatus status, int nodeId) {
    return findGroups(status, group -> needsReplica(group, nodeId))
        .map(
            groups ->
                "without node %d, no majority of healthy replicas remains for %s"
                    .formatted(nodeId, groups))
        .or(
            () ->
                findGroups(status, group -> needsRelay(group, nodeId))
                    .map(
                        groups ->
                            ("without node %d, which may be their relay, cut links separate the"
                                    + " remaining replicas of %s")
                                .formatted(nodeId, groups)))
        .or(
            () ->
                status.metadata().leaderId() == null
                    ? Optional.of(
                        ("no leader of the metadata group answers, so the cluster map may be"
                                + " outdated, and the groups that need node %d are unknown")
                            .formatted(nodeId))
                    : Optional.empty());
  }

  private static Optional<String> findGroups(
      ClusterStatus status, Predicate<GroupSummary> predicate) {
    return Optional.of(status.listGroups().stream().filter(predicate).toList())
        .filter(groups -> !groups.isEmpty())
        .map(groups -> ClusterProblems.formatGroups(groups, status.shards().size()));
  }

  private static boolean needsReplica(GroupSummary group, int nodeId) {
    return listVoterSets(group)
        .anyMatch(
            voterIds ->
                voterIds.contains(nodeId)
                    && selectRemainingIds(group, voterIds, nodeId).size() <= voterIds.size() / 2);
  }

  /** Any node can be a relay, also one without a replica of group, and relays change over time. */
  private static boolean needsRelay(GroupSummary group, int nodeId) {
    return listVoterSets(group)
        .anyMatch(
            voterIds -> {
              Set<Integer> remainingIds = selectRemainingIds(group, voterIds, nodeId);
              int majorityCount = voterIds.size() / 2 + 1;
              return remainingIds.size() >= majorityCount
                  && Sets.combinations(remainingIds, majorityCount).stream()
                      .allMatch(ids -> group.cutLinks().stream().anyMatch(ids::containsAll));
            });
  }

  private static Stream<List<Integer>> listVoterSets(GroupSummary group) {
    return Stream.of(group.nodeIds(), group.targetNodeIds());
  }

  private static Set<Integer> selectRemainingIds(
      GroupSummary group, List<Integer> voterIds, int nodeId) {
    return voterIds.stream()
        .filter(id -> id != nodeId && group.healthyNodeIds().contains(id))
        .collect(Collectors.toSet());
  }
}
