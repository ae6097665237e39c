package io.cedarleaf.tx.server.diagnosis;

import io.cedarleaf.tx.api.LostValues;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.GroupSummary;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.NodeState;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.NodeSummary;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes the problems of a cluster, each with its remedy. */
public final class ClusterProblems {
  private static final int MAX_NODE_PROBLEM_COUNT = 10;
  private static final String DATA_LOSS_REMEDY =
      "restore a backup, or run 'cedartx cluster recover --accept-data-loss'.";

  private static final String LOST_NODES_REMEDY =
      "restore a backup, or run 'cedartx cluster recover --accept-data-loss --lost-nodes ID,...'"
          + " with all nodes that are gone.";

  private static final String PARTITION_DESCRIPTION =
      "answers on its client port, but exchanges no messages with leaders on other nodes. Check"
          + " the network and the firewalls of its peer address. Stop no other node meanwhile.";

  private ClusterProblems() {}

  static List<String> findProblems(
      List<NodeSummary> nodes, List<GroupSummary> groups, NodeReplies replies) {
    Map<Integer, NodeStatus> statuses = replies.statuses();
    List<String> problems = new ArrayList<>();
    Optional<String> versionMismatch = findVersionMismatch(statuses);
    for (NodeSummary node : nodes) {
      String subject = "Node %d (%s) ".formatted(node.nodeId(), node.address());
      boolean isExplained =
          versionMismatch.isPresent()
              && (node.state() == NodeState.RECOVERING || node.state() == NodeState.PARTITIONED);
      switch (isExplained ? NodeState.UP : node.state()) {
        case DOWN ->
            problems.add(
                subject
                    + replies
                        .failures()
                        .getOrDefault(
                            node.nodeId(), "does not answer. Restart it, or check the network.")
                    + RemovalAdvice.describeRemoval(node.nodeId(), nodes, groups));
        case UNREACHABLE ->
            problems.add(
                subject
                    + replies
                        .failures()
                        .getOrDefault(
                            node.nodeId(),
                            "is stopped, or cut off from the nodes behind --endpoints. This machine reaches"
                                + " no advertised address, so it cannot tell which. Check the node's process and"
                                + " the network of its peer address, or use another endpoint."));
        case STARTING -> problems.add(subject + "is starting. Its log shows the progress.");
        case RECOVERING ->
            problems.add(
                subject
                    + "is recovering, and does not vote until it has caught up."
                    + (groups.stream().anyMatch(g -> g.partitionedNodeIds().contains(node.nodeId()))
                        ? " It " + PARTITION_DESCRIPTION
                        : ""));
        case PARTITIONED -> problems.add(subject + PARTITION_DESCRIPTION);
        case SLOW ->
            problems.add(
                subject
                    + "is far slower than its peers, and hands over its leaderships. Check its %s."
                        .formatted(node.slowResource())
                    + " Stop no other node meanwhile.");
        case UP, DRAINING, DECOMMISSIONING, DECOMMISSIONED -> {}
      }
      String failure = replies.failures().get(node.nodeId());
      if (failure != null && !node.state().isSilent() && node.state() != NodeState.STARTING) {
        problems.add(subject + failure);
      }
      switch (statuses
          .getOrDefault(node.nodeId(), NodeStatus.getDefaultInstance())
          .getDiskSpace()) {
        case DISK_SPACE_LOW ->
            problems.add(
                subject
                    + "has a nearly full disk, so its shards accept only reads and deletes"
                    + " unless their other replicas have room."
                    + " Enlarge the disk, or delete data.");
        case DISK_SPACE_EXHAUSTED ->
            problems.add(
                subject
                    + "has a full disk, so its shards lack a replica, and accept only reads unless"
                    + " the others have room. Enlarge the disk, or"
                    + " delete other files on it.");
        case DISK_SPACE_AVAILABLE, UNRECOGNIZED -> {}
      }
    }
    if (problems.size() > MAX_NODE_PROBLEM_COUNT) {
      List<String> omitted = problems.subList(MAX_NODE_PROBLEM_COUNT, problems.size());
      int omittedCount = omitted.size();
      omitted.clear();
      problems.add(
          "%d more nodes are down, partitioned, starting, recovering, slow or full; 'cedartx status --nodes' lists them."
              .formatted(omittedCount));
    }
    problems.addAll(listLostValues(statuses));
    problems.addAll(ClockProblems.listProblems(statuses));
    if (versionMismatch.isPresent()) {
      // The refused connections look like cut links and lost majorities, whose remedies are wrong.
      problems.addFirst(versionMismatch.get());
      return problems;
    }
    findQuarantine(statuses).ifPresent(problems::add);
    findDeferredMoves(statuses).ifPresent(problems::add);
    List<String> cutLinks = listCutLinks(statuses);
    if (!cutLinks.isEmpty()) {
      problems.add(
          ("Cut links between nodes: %s%s. Their traffic goes through a third node, so stop none"
                  + " without 'cedartx node safe-to-stop'. Check the"
                  + " network and the firewalls between their peer addresses.")
              .formatted(
                  cutLinks.stream().limit(MAX_NODE_PROBLEM_COUNT).collect(Collectors.joining(", ")),
                  cutLinks.size() > MAX_NODE_PROBLEM_COUNT
                      ? ", and %d more".formatted(cutLinks.size() - MAX_NODE_PROBLEM_COUNT)
                      : ""));
    }
    Set<Integer> unreportedGroups = findUnreportedGroups(groups, statuses);
    if (!unreportedGroups.isEmpty()) {
      problems.add(
          "Unknown: %s. The followers hear a leader that has sent no status."
              .formatted(
                  formatGroups(
                      unreportedGroups.stream().map(groups::get).toList(), groups.size() - 1)));
    }
    List<GroupSummary> hiddenGroups =
        groups.stream()
            .filter(group -> group.leaderId() == null && !unreportedGroups.contains(group.group()))
            .filter(group -> hasUnreachableMajority(group, replies))
            .toList();
    if (!hiddenGroups.isEmpty()) {
      problems.add(
          "Unknown: %s. Most replicas are unreachable from here, and may serve other clients."
              .formatted(formatGroups(hiddenGroups, groups.size() - 1)));
    }
    groups.stream()
        .filter(group -> group.leaderId() == null && !group.inconsistent())
        .filter(group -> !hasUnreachableMajority(group, replies))
        .filter(group -> !unreportedGroups.contains(group.group()))
        .collect(
            Collectors.groupingBy(
                group -> explainStall(group, groups.getLast(), statuses),
                LinkedHashMap::new,
                Collectors.toList()))
        .forEach(
            (explanation, stalled) ->
                problems.add(
                    "Not serving: %s. %s"
                        .formatted(formatGroups(stalled, groups.size() - 1), explanation)));
    List<GroupSummary> separatedGroups =
        groups.stream().filter(GroupSummary::oracleUnreachable).toList();
    if (!separatedGroups.isEmpty()) {
      problems.add(
          ("Not serving: %s. Their leaders do not reach the timestamp oracle on node %d. Check the"
                  + " network and the firewalls between the peer addresses.")
              .formatted(
                  formatGroups(separatedGroups, groups.size() - 1), groups.getLast().leaderId()));
    }
    List<GroupSummary> repairingGroups =
        groups.stream().filter(g -> g.leaderId() != null && !g.damagedNodeIds().isEmpty()).toList();
    if (!repairingGroups.isEmpty()) {
      problems.add(
          "Repairing from healthy replicas: %s. Nodes %s have lost data; their logs say why."
              .formatted(
                  formatGroups(repairingGroups, groups.size() - 1),
                  repairingGroups.stream()
                      .flatMap(group -> group.damagedNodeIds().stream())
                      .distinct()
                      .sorted()
                      .toList()));
    }
    List<GroupSummary> inconsistentGroups =
        groups.stream().filter(GroupSummary::inconsistent).toList();
    if (!inconsistentGroups.isEmpty()) {
      problems.add(
          ("Inconsistent: %s. No majority of the replicas has the same data, so none is repaired,"
                  + " and requests are refused. Restore a backup, or choose the node whose data to keep"
                  + " with 'cedartx cluster recover --accept-data-loss --keep-node ID'.")
              .formatted(formatGroups(inconsistentGroups, groups.size() - 1)));
    }
    long standbyLagMillis =
        groups.stream().mapToLong(GroupSummary::standbyLagMillis).max().orElse(0);
    if (standbyLagMillis > 0) {
      problems.add(
          "Standby: %d s behind. It refuses data requests until 'cedartx standby promote'."
              .formatted(standbyLagMillis / 1000));
    }
    List<GroupSummary> fencedGroups = groups.stream().filter(GroupSummary::fenced).toList();
    if (!fencedGroups.isEmpty()) {
      problems.add(
          ("Not serving: %s. They are fenced for a switchover. Use the promoted standby, or run"
                  + " 'cedartx standby unfence' if none was promoted.")
              .formatted(formatGroups(fencedGroups, groups.size() - 1)));
    }
    List<GroupSummary> restoringGroups =
        groups.stream()
            .filter(group -> group.restoring() && group.standbyLagMillis() == 0)
            .toList();
    if (!restoringGroups.isEmpty()) {
      problems.add(
          ("Not serving: %s. A restore from a backup has not finished. If it was interrupted, run"
                  + " 'cedartx restore' again with the same backup.")
              .formatted(formatGroups(restoringGroups, groups.size() - 1)));
    }
    return problems;
  }

  private static boolean hasUnreachableMajority(GroupSummary group, NodeReplies replies) {
    return 2 * group.nodeIds().stream().filter(replies.unreachableIds()::contains).count()
        > group.nodeIds().size();
  }

  private static Optional<String> findDeferredMoves(Map<Integer, NodeStatus> statuses) {
    int shardCount =
        statuses.values().stream()
            .mapToInt(NodeStatus::getShardsAwaitingSpaceCount)
            .max()
            .orElse(0);
    return shardCount == 0
        ? Optional.empty()
        : Optional.of(
            ("Waiting for disk space: %d shards need a new replica, which fits on no eligible node."
                    + " Add a node, enlarge a disk, or delete data.")
                .formatted(shardCount));
  }

  /** A node without replicas is starting, and reports no version yet. */
  private static Optional<String> findVersionMismatch(Map<Integer, NodeStatus> statuses) {
    Map<Integer, Set<Integer>> nodeIdsByVersion = new TreeMap<>();
    statuses.forEach(
        (nodeId, status) -> {
          if (status.getReplicasCount() > 0) {
            nodeIdsByVersion
                .computeIfAbsent(status.getWireVersion(), _ -> new TreeSet<>())
                .add(nodeId);
          }
        });
    if (nodeIdsByVersion.size() < 2) {
      return Optional.empty();
    }
    Set<Integer> olderIds = nodeIdsByVersion.values().iterator().next();
    return Optional.of(
        ("Version mismatch: %d nodes, such as %s, run an older release than the others, so the two"
                + " sets refuse each other's connections. Upgrade them; see 'Upgrading' in"
                + " docs/deployment.md. Trust no disk until then.")
            .formatted(olderIds.size(), olderIds.stream().limit(MAX_NODE_PROBLEM_COUNT).toList()));
  }

  /** Returns the groups that may serve, although their leader has sent no status. */
  private static Set<Integer> findUnreportedGroups(
      List<GroupSummary> groups, Map<Integer, NodeStatus> statuses) {
    return statuses.values().stream()
        .flatMap(status -> status.getReplicasList().stream())
        .filter(replica -> groups.get(replica.getGroup()).leaderId() == null)
        .filter(
            replica -> replica.getLeaderId() >= 0 && !statuses.containsKey(replica.getLeaderId()))
        .filter(replica -> !replica.getSilentIdsList().contains(replica.getLeaderId()))
        .map(ReplicaStatus::getGroup)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** An inconsistent group and a replica that is being repaired have problems of their own. */
  private static Optional<String> findQuarantine(Map<Integer, NodeStatus> statuses) {
    List<Integer> nodeIds =
        statuses.entrySet().stream()
            .filter(
                entry ->
                    entry.getValue().getReplicasList().stream()
                        .anyMatch(
                            r ->
                                r.getQuarantined()
                                    && !r.getInconsistent()
                                    && r.getDamage().isEmpty()))
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    return nodeIds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            ("Quarantined: replicas on nodes %s differ from their peers, and are repaired when the"
                    + " comparison ends. Check the memory of those nodes. Stop no other node meanwhile.")
                .formatted(nodeIds));
  }

  private static boolean hasLostValues(GroupSummary group, Map<Integer, NodeStatus> statuses) {
    return statuses.values().stream()
        .flatMap(status -> status.getReplicasList().stream())
        .anyMatch(replica -> replica.getGroup() == group.group() && replica.getLostKeysCount() > 0);
  }

  private static List<String> listLostValues(Map<Integer, NodeStatus> statuses) {
    Map<String, Set<Integer>> nodeIdsByKey = new TreeMap<>();
    statuses.forEach(
        (nodeId, status) ->
            status.getReplicasList().stream()
                .flatMap(replica -> replica.getLostKeysList().stream())
                .map(LostValues::formatKey)
                .forEach(
                    key -> nodeIdsByKey.computeIfAbsent(key, _ -> new TreeSet<>()).add(nodeId)));
    return nodeIdsByKey.entrySet().stream()
        .map(
            entry ->
                ("Lost value: %s on nodes %s, which refuse its reads. If no other replica has a"
                        + " copy, overwrite or delete that key.")
                    .formatted(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Names each link once, whichever of its ends reports it. */
  private static List<String> listCutLinks(Map<Integer, NodeStatus> statuses) {
    Set<String> links = new LinkedHashSet<>();
    new TreeMap<>(statuses)
        .forEach(
            (nodeId, status) -> {
              for (int peerId : status.getCutLinkNodeIdsList()) {
                links.add(Math.min(nodeId, peerId) + " and " + Math.max(nodeId, peerId));
              }
            });
    return List.copyOf(links);
  }

  private static String explainStall(
      GroupSummary group, GroupSummary metadata, Map<Integer, NodeStatus> statuses) {
    List<Integer> startingIds = group.downNodeIds().stream().filter(statuses::containsKey).toList();
    List<Integer> down =
        group.downNodeIds().stream().filter(id -> !statuses.containsKey(id)).toList();
    if (2 * down.size() >= group.nodeIds().size()) {
      return ("A majority of the replicas is down. Restart nodes %s. If they are gone for good, "
              + LOST_NODES_REMEDY)
          .formatted(down);
    }
    if (!startingIds.isEmpty()) {
      return "Nodes %s are starting.".formatted(startingIds);
    }
    List<Integer> damaged = group.damagedNodeIds();
    if (!damaged.isEmpty() && down.isEmpty() && hasLostValues(group, statuses)) {
      return ("The damaged replicas on nodes %s are not replaced while they may hold a lost value."
              + " If this lasts, run 'cedartx cluster recover --accept-data-loss'.")
          .formatted(damaged);
    }
    if (!damaged.isEmpty() && !down.isEmpty()) {
      return ("The replicas on nodes %s have lost data or are damaged. Restart nodes %s. If they are gone for good, "
              + LOST_NODES_REMEDY)
          .formatted(damaged, down);
    }
    if (2 * damaged.size() > group.nodeIds().size()) {
      return ("There is no trustworthy replica: those on nodes %s have lost data or are damaged. If this lasts, "
              + DATA_LOSS_REMEDY)
          .formatted(damaged);
    }
    // A new leader of a shard serves only once it has a timestamp.
    if (group.group() != metadata.group()
        && metadata.leaderId() == null
        && damaged.isEmpty()
        && hasElectedLeader(group, statuses)) {
      return "Their leaders wait for the timestamp oracle.";
    }
    // Unverified voters also wait for a learner.
    List<Integer> missingIds =
        Stream.concat(
                down.stream(),
                group.targetNodeIds().stream().filter(id -> !statuses.containsKey(id)))
            .distinct()
            .toList();
    if (missingIds.isEmpty() || group.recoveringNodeIds().isEmpty() || !damaged.isEmpty()) {
      return "An election is in progress. If this lasts, check that the nodes can reach each"
          + " other's peer addresses."
          + explainRelocation(group, statuses)
          + (damaged.isEmpty() ? "" : explainWaitBesideDamage(group));
    }
    String command =
        group.recoveringNodeIds().size() == 1
            ? "'cedartx node trust-disk --node %d'".formatted(group.recoveringNodeIds().getFirst())
            : "'cedartx cluster trust-disks'";
    return ("Nodes %s restarted, and cannot verify that their disks are current while nodes %s are"
            + " down. Restart nodes %s. If they are gone for good, run %s. If that does not help,"
            + " they may hold commits that no other node has: "
            + LOST_NODES_REMEDY)
        .formatted(group.recoveringNodeIds(), missingIds, missingIds, command);
  }

  private static String explainRelocation(GroupSummary group, Map<Integer, NodeStatus> statuses) {
    List<Integer> nodeIds =
        statuses.values().stream()
            .filter(
                status ->
                    status.getReplicasList().stream()
                        .anyMatch(
                            replica ->
                                replica.getGroup() == group.group() && replica.getRelocated()))
            .map(NodeStatus::getNodeId)
            .sorted()
            .toList();
    return nodeIds.isEmpty()
        ? ""
        : (" Nodes %s have started on another machine or without their outside counters, so their"
                + " data directories may be old copies. If they are current, run 'cedartx cluster trust-disks'.")
            .formatted(nodeIds);
  }

  /** Beside a lost non-voter, unverified voters need a trust, which loses nothing. */
  private static String explainWaitBesideDamage(GroupSummary group) {
    List<Integer> restartedIds =
        group.recoveringNodeIds().stream()
            .filter(id -> !group.damagedNodeIds().contains(id))
            .toList();
    return " The replicas on nodes %s have lost data or are damaged. If the nodes reach each other, "
            .formatted(group.damagedNodeIds())
        + (restartedIds.isEmpty()
            ? ""
            : ("and the disks of nodes %s are intact, run 'cedartx cluster trust-disks'. If that"
                    + " does not help, ")
                .formatted(restartedIds))
        + DATA_LOSS_REMEDY;
  }

  private static boolean hasElectedLeader(GroupSummary group, Map<Integer, NodeStatus> statuses) {
    return statuses.entrySet().stream()
        .anyMatch(
            entry ->
                entry.getValue().getReplicasList().stream()
                    .anyMatch(
                        replica ->
                            replica.getGroup() == group.group()
                                && replica.getLeaderId() == entry.getKey()));
  }

  public static String formatGroups(List<GroupSummary> groups, int shardCount) {
    List<Integer> shards =
        groups.stream().map(GroupSummary::group).filter(group -> group < shardCount).toList();
    List<String> names = new ArrayList<>();
    if (!shards.isEmpty()) {
      names.add(shards.size() <= 10 ? "shards " + shards : shards.size() + " shards");
    }
    if (shards.size() < groups.size()) {
      names.add("the timestamp oracle, which every transaction needs");
    }
    return String.join(" and ", names);
  }
}
