package io.cedarleaf.tx.simulation;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.MembershipCommand;
import io.cedarleaf.tx.api.proto.Move;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.raft.RaftOptions;
import io.cedarleaf.tx.server.membership.CommandOutcome;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * Joins, decommissions and destroys nodes at random times, among the other faults. Enough nodes
 * always remain for every replica. A destroyed node counts as a lost disk until it is replaced.
 */
final class MembershipFaults {
  private static final long MEAN_GAP_NANOS = Duration.ofMillis(1_200).toNanos();
  private static final Duration TRUST_INTERVAL = Duration.ofSeconds(3);
  private static final Duration LOADED_SETTLING_DURATION = Duration.ofSeconds(8);
  private static final int MIN_NODE_COUNT = 3;

  /**
   * With less in flight, a learner catches up no faster than the load writes, and is rightly never
   * promoted. Only then may the moves end after the load.
   */
  private static final int MIN_LOADED_WINDOW_BYTES = 1_000;

  private final SimulatedCluster cluster;
  private final DataLossBudget budget;
  private final RandomGenerator random;
  private final SimulatedOperator operator;
  private final Set<Integer> leavingNodeIds = new TreeSet<>();
  private boolean stopped;

  MembershipFaults(SimulatedCluster cluster, DataLossBudget budget, RandomGenerator random) {
    this.cluster = cluster;
    this.budget = budget;
    this.random = random;
    operator = new SimulatedOperator(cluster);
  }

  void start() {
    scheduleChange();
    scheduleTrust();
  }

  /** Runs until the cluster has finished every change by itself, and then disables moves. */
  void finishFaults(Runnable stopLoad) {
    stopped = true;
    operator.joinSpareNodes();
    stopExcessiveLoad(cluster, stopLoad);
    operator.waitUntilSettledAfterMoves();
    if (cluster.getConfig().replicaCount() == 1 && cluster.getMembers().size() >= MIN_NODE_COUNT) {
      cluster.waitUntil("every group has three voters", this::hasGrown);
      cluster.countEvent("grown_from_one_node");
    }
    destroyUninformedNodes();
    // A command that is still in transit could otherwise start moves during the final checks.
    disableMoves();
  }

  /**
   * A late heartbeat of a destroyed node can start a move to it just before the command. With
   * max_move_count=0 that move gets no other target, so moves are then enabled once more.
   */
  private void disableMoves() {
    int maxMoveCount = cluster.getMap().getMoveSettings().getMaxMoveCount();
    setMaxMoveCount(0);
    if (cluster.pollCondition(() -> listMoves().isEmpty(), SimulatedCluster.WAIT_TIMEOUT)) {
      return;
    }
    if (!listMoves().stream().allMatch(this::addsDestroyedNode)) {
      throw new SimulationFailure("timeout while waiting until no move runs");
    }
    cluster.logEvent("moves are enabled again, since their targets are destroyed");
    setMaxMoveCount(maxMoveCount);
    operator.waitUntilSettledAfterMoves();
    setMaxMoveCount(0);
    cluster.waitUntil("no move runs", () -> listMoves().isEmpty());
  }

  private void setMaxMoveCount(int maxMoveCount) {
    operator.runCommand(
        MembershipCommand.newBuilder()
            .setMoveSettings(MoveSettings.newBuilder().setMaxMoveCount(maxMoveCount)));
  }

  private List<Move> listMoves() {
    return cluster
        .getShardMap()
        .listGroups()
        .mapToObj(group -> Sharding.getPlacement(cluster.getMap(), group))
        .filter(GroupPlacement::hasMove)
        .map(GroupPlacement::getMove)
        .toList();
  }

  private boolean addsDestroyedNode(Move move) {
    return move.getAddedNodeIdsList().stream()
        .filter(move.getTargetNodeIdsList()::contains)
        .anyMatch(nodeId -> cluster.getNode(nodeId).isDestroyed());
  }

  /** Stops the load after a while if no copy of a shard could keep up with it. */
  static void stopExcessiveLoad(SimulatedCluster cluster, Runnable stopLoad) {
    RaftOptions raft = cluster.getConfig().options().raft();
    if ((long) raft.maxMessageBytes() * raft.maxInflightMessages() < MIN_LOADED_WINDOW_BYTES) {
      cluster.runFor(LOADED_SETTLING_DURATION);
      stopLoad.run();
    }
  }

  /** A decommissioned node whose old map lists no member has nobody to tell it to exit. */
  private void destroyUninformedNodes() {
    for (SimulatedNode node : cluster.getNodes()) {
      if (node.isRunning()
          && !node.isMember()
          && node.getStoredMap().getNodesList().stream()
              .noneMatch(peer -> cluster.getNode(peer.getNodeId()).isMember())) {
        node.destroy();
      }
    }
  }

  private void scheduleChange() {
    cluster
        .getEvents()
        .schedule(
            (long) (random.nextExponential() * MEAN_GAP_NANOS),
            () -> {
              if (!stopped) {
                injectChange();
                scheduleChange();
              }
            });
  }

  private void injectChange() {
    int nodeId = random.nextInt(cluster.getMap().getNodesCount());
    var command = MembershipCommand.newBuilder();
    // A small cluster grows first, so that faults also occur after its growth.
    switch (cluster.getMap().getNodesCount() < MIN_NODE_COUNT ? 0 : random.nextInt(8)) {
      case 0, 1, 2 -> joinNode();
      case 3, 4 -> {
        if (canLeave(nodeId)) {
          leavingNodeIds.add(nodeId);
          sendCommand("decommission", nodeId, command.setDecommissionNodeId(nodeId));
        }
      }
      case 5 ->
          leavingNodeIds.forEach(
              id -> sendCommand("recommission", id, command.setRecommissionNodeId(id)));
      default -> {
        if (canLeave(nodeId) && hasGrown() && budget.admitDestruction(cluster.getNode(nodeId))) {
          leavingNodeIds.add(nodeId);
          cluster.countEvent("fault_destroy");
          cluster.getNode(nodeId).destroy();
        }
      }
    }
  }

  private void joinNode() {
    if (operator.hasSpareNode()) {
      int nodeId = cluster.getMap().getNodesCount();
      sendCommand("join", nodeId, operator.createJoin(nodeId));
    }
  }

  private void sendCommand(String name, int nodeId, MembershipCommand.Builder command) {
    boolean joining = command.hasJoin();
    operator.sendCommand(
        command,
        outcome -> {
          if (outcome instanceof CommandOutcome.Applied(ClusterMap map)) {
            cluster.recordMap(map);
            cluster.logEvent(
                "%s of node %d at version %d".formatted(name, nodeId, map.getVersion()));
            cluster.countEvent("fault_" + name);
            if (joining) {
              cluster.getEvents().schedule(0, cluster.getNode(nodeId)::start);
            }
          }
        });
  }

  /** Returns whether every group keeps a majority without any one node. */
  private boolean hasGrown() {
    return cluster
        .getGroups()
        .allMatch(
            group ->
                Sharding.getPlacement(cluster.getMap(), group).getNodeIdsCount() >= MIN_NODE_COUNT);
  }

  private boolean canLeave(int nodeId) {
    ClusterConfig config = cluster.getConfig();
    int remainingCount = config.getNodeCount() - leavingNodeIds.size() - 1;
    return leavingNodeIds.contains(nodeId)
        || remainingCount >= Math.max(MIN_NODE_COUNT, config.replicaCount());
  }

  /**
   * A group with a destroyed voter stalls if another voter restarts, until an operator trusts that
   * disk. Doing so is safe here, because the destroyed node is the only one that has lost data.
   */
  private void scheduleTrust() {
    cluster.getEvents().schedule(TRUST_INTERVAL, this::scheduleTrust);
    for (SimulatedNode node : cluster.getNodes()) {
      if (node.isDestroyed()) {
        SimulatedOperator.listGroups(cluster.getMap(), node.getId()).stream()
            .filter(group -> cluster.findLeader(group).isEmpty())
            .forEach(this::trustReplicas);
      }
    }
  }

  private void trustReplicas(int group) {
    for (int nodeId : Sharding.getReplicaNodes(cluster.getMap(), group)) {
      SimulatedNode node = cluster.getNode(nodeId);
      if (node.getReplicaStatuses().stream()
          .anyMatch(replica -> replica.getGroup() == group && replica.getRecovering())) {
        cluster.logEvent("the disk of node " + nodeId + " is trusted");
        cluster.countEvent("disk_trusted");
        node.trustDisk();
      }
    }
  }
}
