package io.cedarleaf.tx.cli.operator;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MembershipCommand;
import io.cedarleaf.tx.api.proto.NodeStatusRequest;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.NodeState;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.NodeSummary;
import io.cedarleaf.tx.server.diagnosis.NodeReplies;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Drains or decommissions one node of a running cluster. Failures are CommandExceptions. */
public final class NodeMaintenance {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final int MAX_CHECK_COUNT = 8;

  private final AdminClient admin;
  private final List<String> endpoints;
  private final int nodeId;
  private final Consumer<String> progress;

  public NodeMaintenance(
      AdminClient admin, List<String> endpoints, int nodeId, Consumer<String> progress) {
    this.admin = admin;
    this.endpoints = List.copyOf(endpoints);
    this.nodeId = nodeId;
    this.progress = progress;
  }

  /** Checks several times, because a replica knows no leader for a moment during a transfer. */
  public Optional<String> findUnsafeStopReason() throws InterruptedException {
    for (int checkCount = 1; ; checkCount++) {
      Optional<String> unsafeReason =
          admin.fetchClusterStatus(endpoints).findUnsafeStopReason(nodeId);
      if (unsafeReason.isEmpty() || checkCount == MAX_CHECK_COUNT) {
        return unsafeReason;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Moves all leaderships away. Unless force is set, refuses a node that is not safe to stop. */
  public void drainNode(boolean force, Duration timeout) throws InterruptedException {
    ClusterMap map = fetchMap();
    Optional<String> unsafeReason = force ? Optional.empty() : findUnsafeStopReason();
    if (unsafeReason.isEmpty()) {
      admin.setDraining(map, nodeId, true);
      // Of two drains that passed the first check at once, at least one sees the other here.
      unsafeReason = force ? Optional.empty() : findUnsafeStopReason();
      unsafeReason.ifPresent(_ -> admin.setDraining(map, nodeId, false));
    }
    if (unsafeReason.isPresent()) {
      throw new CommandException("refused: " + unsafeReason.get());
    }
    // mutation operator-drain-silent-node: delete `!node.state().isSilent() &&`
    waitUntil(
        node -> !node.state().isSilent() && node.leaderCount() == 0,
        node ->
            node.state().isSilent()
                ? "does not answer"
                : "leads %d groups".formatted(node.leaderCount()),
        timeout);
    var request = NodeStatusRequest.getDefaultInstance();
    // mutation operator-drain-restarted-node: replace condition with `false`
    if (!admin.callMember(map, nodeId, stub -> stub.getNodeStatus(request)).getDraining()) {
      throw new CommandException(
          "node %d is no longer draining, after a restart or --cancel; repeat the command"
              .formatted(nodeId));
    }
  }

  public void cancelDrain() {
    admin.setDraining(fetchMap(), nodeId, false);
  }

  public void startDecommission() {
    admin.changeMembership(endpoints, MembershipCommand.newBuilder().setDecommissionNodeId(nodeId));
  }

  public void cancelDecommission() {
    admin.changeMembership(endpoints, MembershipCommand.newBuilder().setRecommissionNodeId(nodeId));
  }

  public void waitUntilDecommissioned(Duration timeout) throws InterruptedException {
    waitUntil(
        node -> node.state() == NodeState.DECOMMISSIONED,
        node -> "holds %d replicas".formatted(node.replicaCount()),
        timeout);
  }

  /** Returns the newest map, of which nodeId must be a member. */
  private ClusterMap fetchMap() {
    NodeReplies replies = admin.fetchNodeReplies(admin.fetchClusterMap(endpoints));
    NodeSummary node = ClusterStatus.create(replies).getNode(nodeId);
    if (node.state() == NodeState.DECOMMISSIONED) {
      throw new CommandException("refused: node %d is decommissioned".formatted(nodeId));
    }
    return replies.map();
  }

  private void waitUntil(
      Predicate<NodeSummary> condition, Function<NodeSummary, String> describer, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    // The given endpoints may name only the node that is leaving.
    Set<String> knownEndpoints = new LinkedHashSet<>(endpoints);
    String lastLine = "";
    while (true) {
      ClusterStatus status = admin.fetchClusterStatus(List.copyOf(knownEndpoints));
      status.nodes().forEach(node -> knownEndpoints.add(node.address()));
      NodeSummary node = status.getNode(nodeId);
      if (condition.test(node)) {
        return;
      }
      String line = "Node %d %s".formatted(nodeId, describer.apply(node));
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new CommandException(
            "%s after %d s, and continues. See 'cedartx status'."
                .formatted(line, timeout.toSeconds()));
      }
      if (!line.equals(lastLine)) {
        progress.accept(line);
        lastLine = line;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
