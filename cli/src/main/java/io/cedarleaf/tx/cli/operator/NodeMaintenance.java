package io.cedarleaf.tx.cli.operator;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MembershipCommand;
import io.cedarleaf.tx.api.proto.NodeStatusRequest;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.NodeState;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.NodeSummary;
import io.cedarleaf.tx.server.diagnosis.NodeReplies;
import io.cedarleaf.tx.server.diagnosis.NodeSelection;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Drains or decommissions nodes of a running cluster. Failures are CommandExceptions. */
public final class NodeMaintenance {
  private static final int RECURRENCE_COUNT = 8;
  private static final int MAX_CHECK_COUNT = 64;

  private final AdminClient admin;
  private final List<String> endpoints;
  private final NodeSelection selection;
  private final Consumer<String> progress;

  public NodeMaintenance(
      AdminClient admin, List<String> endpoints, int nodeId, Consumer<String> progress) {
    this(admin, endpoints, NodeSelection.ofNode(nodeId), progress);
  }

  NodeMaintenance(
      AdminClient admin,
      List<String> endpoints,
      NodeSelection selection,
      Consumer<String> progress) {
    this.admin = admin;
    this.endpoints = List.copyOf(endpoints);
    this.selection = selection;
    this.progress = progress;
  }

  NodeSelection getSelection() {
    return selection;
  }

  /**
   * Checks until one reason has recurred, because a replica knows no leader for a moment during a
   * transfer, and a drain starts one after another.
   */
  public Optional<String> findUnsafeStopReason() throws InterruptedException {
    Multiset<String> reasons = HashMultiset.create();
    for (int checkCount = 1; ; checkCount++) {
      Optional<String> unsafeReason =
          admin.fetchClusterStatus(endpoints).findUnsafeStopReason(selection);
      unsafeReason.ifPresent(reasons::add);
      if (unsafeReason.isEmpty()
          || reasons.count(unsafeReason.get()) == RECURRENCE_COUNT
          || checkCount == MAX_CHECK_COUNT) {
        return unsafeReason;
      }
      Thread.sleep(StatusPoller.POLL_INTERVAL);
    }
  }

  /** Moves all leaderships away. Unless force is set, refuses nodes that are not safe to stop. */
  public void drainNode(boolean force, Duration timeout) throws InterruptedException {
    NodeReplies replies = fetchReplies();
    ClusterMap map = replies.map();
    List<Integer> nodeIds = listDrainedIds(replies);
    Optional<String> unsafeReason = force ? Optional.empty() : findUnsafeStopReason();
    if (unsafeReason.isEmpty()) {
      setDraining(map, nodeIds, true);
      // Of two drains that passed the first check at once, at least one sees the other here.
      unsafeReason = force ? Optional.empty() : findUnsafeStopReason();
      unsafeReason.ifPresent(_ -> setDraining(map, nodeIds, false));
    }
    if (unsafeReason.isPresent()) {
      throw new CommandException("refused: " + unsafeReason.get());
    }
    // mutation operator-drain-silent-node: delete `!node.state().isSilent() &&`
    waitUntil(
        nodeIds,
        node -> !node.state().isSilent() && node.leaderCount() == 0,
        node ->
            node.state().isSilent()
                ? "does not answer"
                : "leads %d groups".formatted(node.leaderCount()),
        timeout);
    var request = NodeStatusRequest.getDefaultInstance();
    for (int nodeId : nodeIds) {
      // mutation operator-drain-restarted-node: replace condition with `false`
      if (!admin.callMember(map, nodeId, stub -> stub.getNodeStatus(request)).getDraining()) {
        throw new CommandException(
            "node %d is no longer draining, after a restart or --cancel; repeat the command"
                .formatted(nodeId));
      }
    }
  }

  public void cancelDrain() {
    NodeReplies replies = fetchReplies();
    setDraining(replies.map(), listDrainedIds(replies), false);
  }

  public void startDecommission() {
    for (int nodeId : selection.nodeIds()) {
      admin.changeMembership(
          endpoints, MembershipCommand.newBuilder().setDecommissionNodeId(nodeId));
    }
  }

  public void cancelDecommission() {
    for (int nodeId : selection.nodeIds()) {
      admin.changeMembership(
          endpoints, MembershipCommand.newBuilder().setRecommissionNodeId(nodeId));
    }
  }

  public void waitUntilDecommissioned(Duration timeout) throws InterruptedException {
    waitUntil(
        selection.nodeIds(),
        node -> node.state() == NodeState.DECOMMISSIONED,
        node -> "holds %d replicas".formatted(node.replicaCount()),
        timeout);
  }

  private NodeReplies fetchReplies() {
    return admin.fetchNodeReplies(admin.fetchClusterMap(endpoints));
  }

  /** Returns the selected nodes. Those that are down are omitted, unless all are. */
  private List<Integer> listDrainedIds(NodeReplies replies) {
    ClusterStatus status = ClusterStatus.create(replies);
    for (int nodeId : selection.nodeIds()) {
      if (status.getNode(nodeId).state() == NodeState.DECOMMISSIONED) {
        throw new CommandException("refused: node %d is decommissioned".formatted(nodeId));
      }
    }
    List<Integer> runningIds =
        selection.nodeIds().stream()
            .filter(id -> status.getNode(id).state() != NodeState.DOWN)
            .toList();
    return runningIds.isEmpty() ? selection.nodeIds() : runningIds;
  }

  private void setDraining(ClusterMap map, List<Integer> nodeIds, boolean draining) {
    nodeIds.forEach(nodeId -> admin.setDraining(map, nodeId, draining));
  }

  /** Reports the first of nodeIds that does not satisfy condition, until there is none. */
  private void waitUntil(
      List<Integer> nodeIds,
      Predicate<NodeSummary> condition,
      Function<NodeSummary, String> describer,
      Duration timeout)
      throws InterruptedException {
    Function<ClusterStatus, Optional<String>> findPending =
        status ->
            nodeIds.stream()
                .map(status::getNode)
                .filter(condition.negate())
                .findFirst()
                .map(node -> "Node %d %s".formatted(node.nodeId(), describer.apply(node)));
    new StatusPoller(admin, endpoints, progress)
        .waitUntil(
            status -> findPending.apply(status).isEmpty(),
            findPending.andThen(Optional::orElseThrow),
            timeout);
  }
}
