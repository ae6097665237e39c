package io.cedarleaf.tx.server.diagnosis;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.DiskSpace;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of a cluster, derived from what its nodes report.
 *
 * @param newestMapVersion the highest version that any node reports; at least mapVersion
 * @param serving every shard and the timestamp oracle has a serving leader, and no restore is
 *     unfinished
 * @param cutLinks the pairs of answering nodes that reach each other only through a relay
 * @param relayedLinks cutLinks, and the pairs that have used a relay too briefly to count as cut
 * @param split null unless a split runs
 * @param restartObstacles by node ID, why that node would not start or not rejoin after a stop
 * @param problems what is wrong and what to do; empty if the cluster is healthy
 */
public record ClusterStatus(
    String clusterId,
    long mapVersion,
    long newestMapVersion,
    boolean serving,
    List<NodeSummary> nodes,
    List<GroupSummary> shards,
    GroupSummary metadata,
    List<List<Integer>> cutLinks,
    List<List<Integer>> relayedLinks,
    UpgradeStatus upgrade,
    @Nullable SplitStatus split,
    Map<Integer, String> restartObstacles,
    List<String> problems) {
  /** A replica that trails its leader by more entries could not replace another at once. */
  private static final int MAX_HEALTHY_LAG = 5_000;

  /** The threshold of the alert CedartxStandbyBehind. */
  private static final long MAX_HEALTHY_STANDBY_LAG_MILLIS = 300_000;

  /** The state of a node. */
  public enum NodeState {
    UP,
    RECOVERING,
    STARTING,
    DOWN,
    UNREACHABLE,
    PARTITIONED,
    SLOW,
    DRAINING,
    DECOMMISSIONING,
    DECOMMISSIONED;

    public boolean isSilent() {
      return this == DOWN || this == UNREACHABLE;
    }
  }

  /**
   * One node.
   *
   * @param maxLag the most entries by which one of the node's replicas trails its leader
   * @param slowResource cpu, disk or network, if that is far slower than on the node's peers
   */
  public record NodeSummary(
      int nodeId,
      String address,
      String zone,
      String machineId,
      NodeState state,
      int replicaCount,
      int leaderCount,
      long maxLag,
      @Nullable String slowResource) {}

  /**
   * One Raft group. The counts are those of its serving leader, and 0 if it has none.
   *
   * @param nodeIds the voters according to the leader, or else to the map
   * @param targetNodeIds the voters after the running move; empty if none runs
   * @param healthyNodeIds the replicas that have recovered, follow the leader, keep up, have disk
   *     space, and are neither slow nor about to stop
   * @param partitionedNodeIds the voters whose nodes answer, but exchange no messages with the
   *     leader
   * @param cutLinks the pairs of healthy replicas that have no direct connection
   * @param damagedNodeIds the replicas that have lost data or are damaged, and await their repair
   * @param restoring a restore from a backup has begun on this shard and has not finished
   * @param standbyLagMillis 0 unless this shard is a standby, which also counts as restoring
   * @param fenced a switchover has fenced this shard
   * @param inconsistent the replicas have different data, and no majority agrees
   * @param oracleUnreachable the timestamp oracle serves, but does not answer the leader's node
   * @param diskBlocked the leader, or every majority of the voters, needs a disk that is blocked
   */
  public record GroupSummary(
      int group,
      @Nullable Integer leaderId,
      List<Integer> nodeIds,
      List<Integer> targetNodeIds,
      List<Integer> healthyNodeIds,
      List<Integer> downNodeIds,
      List<Integer> recoveringNodeIds,
      List<Integer> damagedNodeIds,
      List<Integer> partitionedNodeIds,
      List<List<Integer>> cutLinks,
      long commitIndex,
      long validatedIntentCount,
      long stagedIntentCount,
      long openTransactionCount,
      boolean restoring,
      long standbyLagMillis,
      boolean fenced,
      boolean inconsistent,
      boolean oracleUnreachable,
      boolean diskBlocked) {
    public boolean acceptsRequests() {
      return hasWorkingLeader() && !restoring && !fenced;
    }

    boolean lacksMajority() {
      return 2 * downNodeIds.size() >= nodeIds.size();
    }

    private boolean followsPrimary() {
      return hasWorkingLeader()
          && standbyLagMillis > 0
          && standbyLagMillis <= MAX_HEALTHY_STANDBY_LAG_MILLIS;
    }

    private boolean hasWorkingLeader() {
      // mutation operator-blocked-disk-serving: delete `&& !diskBlocked`
      return leaderId != null && !oracleUnreachable && !diskBlocked;
    }
  }

  /** Returns whether the cluster serves, or is a standby that keeps up with its primary. */
  public boolean servesOrFollows() {
    return serving
        || (metadata.acceptsRequests() && shards.stream().allMatch(GroupSummary::followsPrimary));
  }

  /** Returns whether all nodes have recovered and all groups have a leader, even in a restore. */
  public boolean hasRecovered() {
    var unrecoveredStates =
        Set.of(NodeState.DOWN, NodeState.UNREACHABLE, NodeState.STARTING, NodeState.RECOVERING);
    return nodes.stream().noneMatch(node -> unrecoveredStates.contains(node.state()))
        && listGroups().stream()
            .allMatch(group -> group.leaderId() != null && !group.oracleUnreachable());
  }

  /** A shard has no leader during each transfer, and a new replica has yet to get a report. */
  public boolean mayBeTransient() {
    return !servesOrFollows()
        || nodes.stream().anyMatch(node -> node.state() == NodeState.PARTITIONED);
  }

  public List<GroupSummary> listGroups() {
    return Stream.concat(shards.stream(), Stream.of(metadata)).toList();
  }

  public List<GroupSummary> listMovingGroups() {
    return listGroups().stream().filter(group -> !group.targetNodeIds().isEmpty()).toList();
  }

  public NodeSummary getNode(int nodeId) {
    checkNodeId(nodeId);
    return nodes.get(nodeId);
  }

  private void checkNodeId(int nodeId) {
    if (nodeId < 0 || nodeId >= nodes.size()) {
      throw new IllegalArgumentException(
          "--node is %d; the IDs are 0 to %d".formatted(nodeId, nodes.size() - 1));
    }
  }

  /** Returns why the cluster could stop serving without nodeId, or nothing if it would not. */
  public Optional<String> findUnsafeStopReason(int nodeId) {
    return findUnsafeStopReason(NodeSelection.ofNode(nodeId));
  }

  /** Like the other overload, for nodes that stop together. */
  public Optional<String> findUnsafeStopReason(NodeSelection stopped) {
    stopped.nodeIds().forEach(this::checkNodeId);
    return StopSafety.findUnsafeReason(this, stopped);
  }

  /** Returns the members in zone. */
  public NodeSelection selectZone(String zone) {
    List<NodeSummary> members =
        nodes.stream().filter(node -> node.state() != NodeState.DECOMMISSIONED).toList();
    List<Integer> nodeIds =
        members.stream().filter(node -> node.zone().equals(zone)).map(NodeSummary::nodeId).toList();
    if (nodeIds.isEmpty()) {
      throw new IllegalArgumentException(
          "--zone is '%s'; the zones are %s"
              .formatted(
                  zone, members.stream().map(NodeSummary::zone).distinct().sorted().toList()));
    }
    return new NodeSelection("zone " + zone, nodeIds);
  }

  /** statuses holds the nodes that answered, by ID. */
  public static ClusterStatus create(ClusterMap map, Map<Integer, NodeStatus> statuses) {
    return create(new NodeReplies(map, statuses, Map.of(), Set.of()));
  }

  public static ClusterStatus create(NodeReplies receivedReplies) {
    NodeReplies replies = receivedReplies.renumberGroups();
    ClusterMap map = replies.map();
    Map<Integer, NodeStatus> statuses = replies.statuses();
    List<Map<Integer, ReplicaStatus>> replicasByGroup = new ArrayList<>();
    for (int group = 0; group < ShardMap.of(map).getGroupCount(); group++) {
      replicasByGroup.add(new TreeMap<>());
    }
    statuses.forEach(
        (nodeId, status) ->
            status
                .getReplicasList()
                .forEach(r -> replicasByGroup.get(r.getGroup()).put(nodeId, r)));
    int metadataGroup = ShardMap.of(map).getMetadataGroup();
    Map<Integer, ReplicaStatus> metadataReplicas = replicasByGroup.get(metadataGroup);
    List<GroupSummary> groups =
        IntStream.range(0, replicasByGroup.size())
            .mapToObj(
                group ->
                    summarizeGroup(
                        map, group, replicasByGroup.get(group), statuses, metadataReplicas))
            .toList();
    List<NodeSummary> nodes =
        map.getNodesList().stream().map(node -> summarizeNode(replies, node, groups)).toList();
    return new ClusterStatus(
        map.getClusterId(),
        map.getVersion(),
        statuses.values().stream()
            .mapToLong(NodeStatus::getMapVersion)
            .reduce(map.getVersion(), Math::max),
        groups.stream().allMatch(GroupSummary::acceptsRequests),
        nodes,
        groups.subList(0, map.getShardsCount()),
        groups.get(metadataGroup),
        listCutLinks(statuses.keySet().stream().sorted().toList(), Map.of(), statuses),
        listRelayedLinks(statuses),
        UpgradeStatus.create(map, statuses),
        SplitStatus.create(replies),
        LatentFaults.mapRestartObstacles(statuses),
        Stream.of(
                BlockedDisks.findProblems(groups, statuses),
                ClusterProblems.findProblems(nodes, groups, replies),
                BlockedPlacement.findProblems(map),
                LatentFaults.findProblems(statuses))
            .flatMap(List::stream)
            .toList());
  }

  private static boolean isLostOrDamaged(ReplicaStatus replica) {
    return replica.getLost() || !replica.getDamage().isEmpty();
  }

  private static GroupSummary summarizeGroup(
      ClusterMap map,
      int group,
      Map<Integer, ReplicaStatus> replicas,
      Map<Integer, NodeStatus> statuses,
      Map<Integer, ReplicaStatus> metadataReplicas) {
    GroupPlacement placement = Sharding.getPlacement(map, group);
    // A leader that was cut off may not have noticed yet that a later term has begun.
    Optional<Map.Entry<Integer, ReplicaStatus>> leader =
        replicas.entrySet().stream()
            .filter(entry -> entry.getValue().getServing())
            .max(Comparator.comparingLong(entry -> entry.getValue().getTerm()));
    ReplicaStatus status =
        leader.map(Map.Entry::getValue).orElse(ReplicaStatus.getDefaultInstance());
    List<Integer> reportedIds =
        Stream.concat(status.getVoterIdsList().stream(), status.getDemotedIdsList().stream())
            .toList();
    // The map has the order of preference, but may be older than the leader's membership.
    // mutation operator-stop-leader-voters: replace `reportedIds.isEmpty()` with
    // `!placement.hasMove()`
    List<Integer> nodeIds =
        reportedIds.isEmpty()
                || Set.copyOf(reportedIds).equals(Set.copyOf(placement.getNodeIdsList()))
            ? placement.getNodeIdsList()
            : reportedIds;
    int leaderId = leader.map(Map.Entry::getKey).orElse(-1);
    // mutation operator-stop-silent-replica: replace `status.getSilentIdsList().contains(id)` with
    // `false`
    Predicate<Integer> partitioned =
        id ->
            status.getSilentIdsList().contains(id)
                || requireNonNull(replicas.get(id)).getSilentIdsList().contains(leaderId);
    // mutation operator-stop-full-disk: replace `replica.getDiskSpace() !=
    // DiskSpace.DISK_SPACE_EXHAUSTED` with `true`
    // mutation operator-stop-quarantine: replace `!replica.getQuarantined()` with `true`
    Predicate<ReplicaStatus> healthy =
        replica ->
            !replica.getRecovering()
                && !isLostOrDamaged(replica)
                && !replica.getQuarantined()
                && leader.isPresent()
                && replica.getLeaderId() == leaderId
                && replica.getTerm() == status.getTerm()
                && replica.getDiskSpace() != DiskSpace.DISK_SPACE_EXHAUSTED
                && status.getCommitIndex() - replica.getAppliedIndex() <= MAX_HEALTHY_LAG;
    // mutation operator-blocked-disk-stop: delete `.filter(id ->
    // !requireNonNull(replicas.get(id)).getDiskBlocked())`
    List<Integer> healthyIds =
        Maps.filterValues(replicas, healthy::test).keySet().stream()
            .filter(id -> !requireNonNull(replicas.get(id)).getDiskBlocked())
            .filter(id -> !isSlowOrDraining(requireNonNull(statuses.get(id))))
            .filter(id -> !status.getDemotedIdsList().contains(id) && !partitioned.test(id))
            .toList();
    return new GroupSummary(
        group,
        leader.map(Map.Entry::getKey).orElse(null),
        nodeIds,
        placement.getMove().getTargetNodeIdsList(),
        healthyIds,
        nodeIds.stream().filter(id -> !replicas.containsKey(id)).sorted().toList(),
        replicas.entrySet().stream()
            .filter(entry -> entry.getValue().getRecovering() && nodeIds.contains(entry.getKey()))
            .map(Map.Entry::getKey)
            .toList(),
        nodeIds.stream()
            .filter(id -> replicas.containsKey(id) && isLostOrDamaged(replicas.get(id)))
            .sorted()
            .toList(),
        nodeIds.stream().filter(replicas::containsKey).filter(partitioned).sorted().toList(),
        listCutLinks(healthyIds, replicas, statuses),
        status.getCommitIndex(),
        status.getValidatedIntentCount(),
        status.getStagedIntentCount(),
        status.getOpenTransactionCount(),
        status.getRestoring(),
        status.getStandbyLagMillis(),
        status.getFenced(),
        replicas.values().stream().anyMatch(ReplicaStatus::getInconsistent),
        leader.isPresent()
            && isOracleUnreachable(requireNonNull(statuses.get(leaderId)), metadataReplicas),
        BlockedDisks.needsBlockedDisk(status, replicas));
  }

  /** A replica of the metadata group learns of a new leader before its node's next heartbeat. */
  private static boolean isOracleUnreachable(
      NodeStatus node, Map<Integer, ReplicaStatus> metadataReplicas) {
    ReplicaStatus localReplica = metadataReplicas.get(node.getNodeId());
    return node.getMetadataLeaderSilent()
        && (localReplica == null || localReplica.getLeaderId() < 0)
        && metadataReplicas.values().stream().anyMatch(ReplicaStatus::getServing);
  }

  private static boolean isSlowOrDraining(NodeStatus status) {
    return status.hasSlowness() || status.getDraining();
  }

  /** Returns each pair of nodeIds once, whichever of its ends reports a relay or silence. */
  private static List<List<Integer>> listCutLinks(
      List<Integer> nodeIds,
      Map<Integer, ReplicaStatus> replicas,
      Map<Integer, NodeStatus> statuses) {
    return listLinks(
        nodeIds,
        nodeId ->
            Iterables.concat(
                requireNonNull(statuses.get(nodeId)).getCutLinkNodeIdsList(),
                replicas
                    .getOrDefault(nodeId, ReplicaStatus.getDefaultInstance())
                    .getSilentIdsList()));
  }

  /** A node of release 0.8.0 reports only its cut links. */
  private static List<List<Integer>> listRelayedLinks(Map<Integer, NodeStatus> statuses) {
    return listLinks(
        statuses.keySet().stream().sorted().toList(),
        nodeId -> {
          NodeStatus status = requireNonNull(statuses.get(nodeId));
          // mutation operator-stop-new-relay: replace `status.getRelayedNodeIdsList()` with
          // `List.of()`
          return Iterables.concat(status.getCutLinkNodeIdsList(), status.getRelayedNodeIdsList());
        });
  }

  private static List<List<Integer>> listLinks(
      List<Integer> nodeIds, IntFunction<Iterable<Integer>> peerIdsByNode) {
    return nodeIds.stream()
        .flatMap(
            nodeId ->
                Streams.stream(peerIdsByNode.apply(nodeId))
                    .filter(nodeIds::contains)
                    .map(peerId -> List.of(Math.min(nodeId, peerId), Math.max(nodeId, peerId))))
        .distinct()
        .toList();
  }

  private static NodeSummary summarizeNode(
      NodeReplies replies, NodeDescriptor node, List<GroupSummary> groups) {
    int nodeId = node.getNodeId();
    ClusterMap map = replies.map();
    NodeStatus status = replies.statuses().get(nodeId);
    // A replica that a move adds or removes says nothing about the state of its node, unless it is
    // lost.
    Set<Integer> stayingGroups = new HashSet<>();
    int replicaCount = 0;
    for (int group = 0; group < groups.size(); group++) {
      replicaCount += Sharding.getReplicaNodes(map, group).contains(nodeId) ? 1 : 0;
      if (Sharding.isRetainedByMove(map, group, nodeId)) {
        stayingGroups.add(group);
      }
    }
    List<ReplicaStatus> allReplicas = status == null ? List.of() : status.getReplicasList();
    List<ReplicaStatus> replicas =
        allReplicas.stream().filter(replica -> stayingGroups.contains(replica.getGroup())).toList();
    NodeState state;
    if (node.getState() == MemberState.DECOMMISSIONED) {
      state = NodeState.DECOMMISSIONED;
    } else if (replies.partitionedIds().contains(nodeId)) {
      state = NodeState.PARTITIONED;
    } else if (status == null) {
      state = replies.unreachableIds().contains(nodeId) ? NodeState.UNREACHABLE : NodeState.DOWN;
    } else if (replicas.size() < stayingGroups.size() || status.getNodeId() != nodeId) {
      state = NodeState.STARTING;
    } else if (replicas.stream().anyMatch(ReplicaStatus::getRecovering)
        || allReplicas.stream().anyMatch(ReplicaStatus::getLost)) {
      state = NodeState.RECOVERING;
    } else if ((status.getMetadataLeaderSilent() && groups.getLast().leaderId() != null)
        || groups.stream().anyMatch(group -> group.partitionedNodeIds().contains(nodeId))) {
      state = NodeState.PARTITIONED;
    } else if (node.getState() == MemberState.DECOMMISSIONING) {
      state = NodeState.DECOMMISSIONING;
    } else if (status.getDraining()) {
      state = NodeState.DRAINING;
    } else {
      state = status.hasSlowness() ? NodeState.SLOW : NodeState.UP;
    }
    return new NodeSummary(
        node.getNodeId(),
        node.getClientAddress(),
        node.getZone(),
        node.getMachineId(),
        state,
        replicaCount,
        (int) allReplicas.stream().filter(ReplicaStatus::getServing).count(),
        replicas.stream()
            .mapToLong(r -> groups.get(r.getGroup()).commitIndex() - r.getAppliedIndex())
            .reduce(0, Math::max),
        status != null && status.hasSlowness()
            ? status.getSlowness().getResource().name().toLowerCase(Locale.ROOT)
            : null);
  }
}
