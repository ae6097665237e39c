package io.cedarleaf.tx.harness.faults;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.api.proto.MembershipCommand;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.cli.operator.ClusterStatus;
import io.cedarleaf.tx.cli.operator.ClusterStatus.NodeSummary;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import io.cedarleaf.tx.cli.operator.NodeMaintenance;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** The membership changes that DrillCommand makes on a local cluster. */
final class Drill {
  /** One sequence of changes. */
  enum Scenario {
    /**
     * Destroys the oracle's node, waits for the rebuild, and repeats that with the node that shared
     * the most groups with it.
     */
    REBUILD,
    /** Adds a quarter more nodes, and waits until replicas and leaders are balanced. */
    GROW,
    /** Drains, stops and starts every node in turn. */
    RESTART,
    /** Decommissions the oracle's node. */
    DECOMMISSION
  }

  private static final Duration REBUILD_DELAY = Duration.ofSeconds(5);
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(5);

  private final TemporaryCluster temporary;
  private final Consumer<String> progress;
  private LocalCluster cluster;

  Drill(TemporaryCluster temporary, Consumer<String> progress) {
    this.temporary = temporary;
    this.progress = progress;
    cluster = temporary.getCluster();
  }

  void runScenario(Scenario scenario) throws IOException, InterruptedException {
    ClusterStatus status = cluster.waitUntil(ClusterStatus::serving, STEP_TIMEOUT);
    int nodeCount = cluster.getEndpoints().size();
    int oracleNodeId = requireNonNull(status.metadata().leaderId());
    switch (scenario) {
      case REBUILD -> {
        cluster
            .createAdminClient()
            .changeMembership(
                cluster.getEndpoints(),
                MembershipCommand.newBuilder()
                    .setMoveSettings(
                        MoveSettings.newBuilder().setRebuildDelayMillis(REBUILD_DELAY.toMillis())));
        destroyNode(oracleNodeId);
        destroyNode(findPeerWithMostSharedGroups(status, oracleNodeId));
      }
      case GROW -> addNodes(Math.ceilDiv(nodeCount, 4));
      case RESTART -> {
        for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
          restartNode(nodeId);
        }
      }
      case DECOMMISSION -> {
        var maintenance =
            new NodeMaintenance(
                cluster.createAdminClient(), cluster.getEndpoints(), oracleNodeId, progress);
        maintenance.startDecommission();
        maintenance.waitUntilDecommissioned(STEP_TIMEOUT);
      }
    }
  }

  private void destroyNode(int nodeId) throws IOException, InterruptedException {
    progress.accept("Destroying node " + nodeId);
    cluster.getNode(nodeId).killAndWipe();
    cluster.waitUntil(status -> status.getNode(nodeId).replicaCount() == 0, STEP_TIMEOUT);
    progress.accept("Rebuilt the replicas of node " + nodeId);
  }

  private void addNodes(int count) throws IOException, InterruptedException {
    progress.accept("Adding %d nodes".formatted(count));
    temporary.addNodes(count);
    cluster = temporary.getCluster();
    cluster.start(STEP_TIMEOUT);
    // The leader counts include the oracle, and are balanced only between replicas of a shard.
    cluster.waitUntil(
        status ->
            status.listMovingGroups().isEmpty()
                && computeSpread(status, NodeSummary::replicaCount) <= 1
                && computeSpread(status, NodeSummary::leaderCount) <= 3,
        STEP_TIMEOUT);
  }

  private void restartNode(int nodeId) throws IOException, InterruptedException {
    progress.accept("Restarting node " + nodeId);
    cluster.waitUntil(status -> status.findUnsafeStopReason(nodeId).isEmpty(), STEP_TIMEOUT);
    new NodeMaintenance(cluster.createAdminClient(), cluster.getEndpoints(), nodeId, _ -> {})
        .drainNode(false, STEP_TIMEOUT);
    cluster.getNode(nodeId).requestStop();
    cluster.getNode(nodeId).waitForStop();
    cluster.start(STEP_TIMEOUT);
  }

  /** Returns the node that shares the most groups with nodeId. */
  private static int findPeerWithMostSharedGroups(ClusterStatus status, int nodeId) {
    List<Integer> peerIds =
        status.listGroups().stream()
            .filter(group -> group.nodeIds().contains(nodeId))
            .flatMap(group -> group.nodeIds().stream())
            .filter(peerId -> peerId != nodeId)
            .toList();
    return Collections.max(
        peerIds, Comparator.comparingInt(id -> Collections.frequency(peerIds, id)));
  }

  private static int computeSpread(ClusterStatus status, ToIntFunction<NodeSummary> count) {
    var statistics = status.nodes().stream().mapToInt(count).summaryStatistics();
    return statistics.getMax() - statistics.getMin();
  }
}
