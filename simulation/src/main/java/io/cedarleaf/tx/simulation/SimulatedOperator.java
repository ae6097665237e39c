package io.cedarleaf.tx.simulation;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.MembershipCommand;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.server.membership.CommandOutcome;
import io.cedarleaf.tx.server.membership.MembershipCommands;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Changes the membership of a simulated cluster through its nodes, as an operator would. */
public final class SimulatedOperator {
  /** Exceeds the time that the planner needs to react to a change. */
  private static final Duration STABLE_DURATION = Duration.ofSeconds(3);

  private static final Duration RESEND_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_SEND_COUNT = 120;

  private final SimulatedCluster cluster;
  private int sendCount;

  public SimulatedOperator(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns the groups of which map gives nodeId a replica. */
  public static List<Integer> listGroups(ClusterMap map, int nodeId) {
    return ShardMap.of(map)
        .listGroups()
        .filter(group -> Sharding.getReplicaNodes(map, group).contains(nodeId))
        .boxed()
        .toList();
  }

  /** Sends command once, through the next member in rotation. */
  public void sendCommand(MembershipCommand.Builder command, Consumer<CommandOutcome> callback) {
    List<SimulatedNode> members = cluster.getMembers();
    members.get(sendCount++ % members.size()).changeMembership(command.build(), callback);
  }

  /** Runs until command is applied or refused. */
  public CommandOutcome runCommand(MembershipCommand.Builder command) {
    var result = new CompletableFuture<CommandOutcome>();
    for (int count = 0; count < MAX_SEND_COUNT; count++) {
      sendCommand(
          command,
          outcome -> {
            boolean isConflict =
                outcome instanceof CommandOutcome.Refused(String reason)
                    && reason.endsWith(MembershipCommands.CONFLICT_SUFFIX);
            if (!(outcome instanceof CommandOutcome.Unknown) && !isConflict) {
              result.complete(outcome);
            }
          });
      if (cluster.runUntil(result::isDone, RESEND_INTERVAL)) {
        return result.join();
      }
    }
    throw new SimulationFailure("timeout while waiting for the command " + command);
  }

  public CommandOutcome decommissionNode(int nodeId) {
    return runCommand(MembershipCommand.newBuilder().setDecommissionNodeId(nodeId));
  }

  public CommandOutcome finalizeUpgrade() {
    return runCommand(
        MembershipCommand.newBuilder()
            .setFinalizeVersion(cluster.getUpgradePath().targetVersion()));
  }

  /** Runs until all spare nodes have joined, and starts them. */
  public void joinSpareNodes() {
    while (hasSpareNode()) {
      int nodeId = cluster.getMap().getNodesCount();
      runCommand(createJoin(nodeId));
      cluster.waitUntil("the map lists node " + nodeId, cluster.getNode(nodeId)::isMember);
    }
    cluster.getMembers().stream()
        .filter(node -> node.getStoredMap().getVersion() == 0)
        .forEach(SimulatedNode::start);
  }

  /** Runs until the map stays unchanged, and every node and group agrees with it. */
  public void waitUntilSettled() {
    cluster.waitUntil("the map is settled", this::staysSettled);
  }

  /** Like waitUntilSettled, but the timeout applies to each move instead of their sum. */
  void waitUntilSettledAfterMoves() {
    if (!cluster.pollCondition(this::staysSettled, new MoveDeadline(cluster)::isExpired)) {
      throw new SimulationFailure("timeout while waiting until the map is settled");
    }
  }

  private boolean staysSettled() {
    if (!isSettled()) {
      return false;
    }
    long version = cluster.getMap().getVersion();
    cluster.runFor(STABLE_DURATION);
    return cluster.getMap().getVersion() == version;
  }

  boolean hasSpareNode() {
    return cluster.getMap().getNodesCount() < cluster.getConfig().getNodeCount();
  }

  MembershipCommand.Builder createJoin(int nodeId) {
    return MembershipCommand.newBuilder()
        .setJoin(
            ClusterConfig.describeNode(nodeId).toBuilder()
                .setSupportedVersions(
                    cluster.getNode(nodeId).createRelease().getSupportedVersions()));
  }

  private boolean isSettled() {
    ClusterMap map = cluster.getMap();
    return cluster.getNodes().stream().allMatch(node -> agreesWithMap(node, map));
  }

  private static boolean agreesWithMap(SimulatedNode node, ClusterMap map) {
    List<Integer> groups = listGroups(map, node.getId());
    if (!node.isMember()) {
      return groups.isEmpty();
    }
    List<ReplicaStatus> replicas = node.getReplicaStatuses();
    return map.getNodes(node.getId()).getState() == MemberState.ACTIVE
        && node.getStoredMap().getVersion() == map.getVersion()
        && replicas.stream().map(ReplicaStatus::getGroup).toList().equals(groups)
        && replicas.stream()
            .allMatch(
                replica -> {
                  GroupPlacement placement = Sharding.getPlacement(map, replica.getGroup());
                  return !placement.hasMove()
                      && Set.copyOf(replica.getVoterIdsList())
                          .equals(Set.copyOf(placement.getNodeIdsList()));
                });
  }
}
