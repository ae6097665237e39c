package io.cedarleaf.tx.server.membership;

import static java.util.Objects.requireNonNullElse;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.raft.Generations;
import io.cedarleaf.tx.raft.RaftOptions;
import io.cedarleaf.tx.server.proto.CommandRequest;
import io.cedarleaf.tx.server.proto.CommandResult;
import io.cedarleaf.tx.server.proto.LossReport;
import io.cedarleaf.tx.server.proto.MapChange;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import io.cedarleaf.tx.server.proto.MoveResult;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One term of the metadata group's leader: tracks the nodes' health, and proposes the next map from
 * operator commands, finished moves and the planner. One change is in flight at a time.
 *
 * <p>Time is counted in ticks, which a paused process skips, so a pause marks no node as dead.
 */
final class MapController {
  private static final int PLAN_INTERVAL_TICKS = 10;
  private static final int HEARTBEATS_PER_LIVENESS_TIMEOUT = 4;
  private static final int MAX_QUEUED_COMMAND_COUNT = 256;

  /** Exceeds the number of map versions that lost replicas of this group can have made. */
  private static final long LOSS_VERSION_SKIP = 1_000_000;

  private record QueuedCommand(int nodeId, long mapVersion, CommandRequest request) {}

  private record PendingResult(QueuedCommand command, String refusal) {}

  private record PlanInput(long mapVersion, NodeHealth health, MoveConstraints constraints) {}

  private final MapAgent agent;

  /** The term of this group's last data loss, or 0. */
  private final long lossTerm;

  private final Runnable proposalRequester;
  private final Consumer<Runnable> leadershipConfirmer;
  private final MapAnnouncer announcer;
  private final MoveConstraintTracker constraintTracker = new MoveConstraintTracker();
  private final SpaceTracker spaceTracker = new SpaceTracker();
  private final UpgradePlanner upgrades = new UpgradePlanner(this::isLive);
  private final Map<Integer, Long> contactTicks = new HashMap<>();
  private final Map<Integer, MoveResult> moveResults = new TreeMap<>();
  private final Map<Integer, LossReport> lossReports = new TreeMap<>();
  private final Map<Long, QueuedCommand> queuedCommands = new LinkedHashMap<>();
  private final List<PendingResult> pendingResults = new ArrayList<>();
  private final Set<Integer> activeShards = new HashSet<>();
  private @Nullable PlanInput lastPlanInput;
  private long nowTick;
  private long wholeMapTick;
  private int shardsAwaitingSpaceCount;
  private boolean planDue;
  private boolean changeInFlight;

  /** leadershipConfirmer runs its argument once a majority has confirmed this leader. */
  MapController(
      MapAgent agent,
      long lossTerm,
      Runnable proposalRequester,
      Consumer<Runnable> leadershipConfirmer) {
    this.leadershipConfirmer = leadershipConfirmer;
    this.agent = agent;
    this.lossTerm = lossTerm;
    this.proposalRequester = proposalRequester;
    announcer = new MapAnnouncer(agent);
  }

  /** Introduces this leader, so that the nodes need no timeout to find it. */
  void start() {
    listMemberIds().forEach(nodeId -> announcer.queueChanges(nodeId, MapAnnouncer.NO_CHANGE));
    announcer.sendQueuedChanges();
  }

  void receive(int sourceId, MembershipMessage message) {
    contactTicks.put(sourceId, nowTick);
    constraintTracker.addMessage(sourceId, message, agent.getMap(), nowTick);
    if (message.hasHeartbeat()) {
      spaceTracker.addReport(sourceId, message.getSpaceReport());
      upgrades.addStatus(sourceId, message.getVersionStatus());
      // The answer carries what the node lacks.
      announcer.removeNode(sourceId);
      if (message.getUnconfirmedNonce() != 0) {
        var answer =
            MembershipMessage.newBuilder().setConfirmedNonce(message.getUnconfirmedNonce());
        // MapAgent sends the changes, which need no confirmation.
        leadershipConfirmer.accept(() -> agent.sendChanges(sourceId, Long.MAX_VALUE, answer));
      }
    } else if (message.hasMoveResult()) {
      MoveResult result = message.getMoveResult();
      moveResults.merge(result.getGroup(), result, (a, b) -> a.getEpoch() > b.getEpoch() ? a : b);
    } else if (message.hasActiveShard()) {
      activeShards.add(message.getActiveShard());
    } else if (message.hasLossReport()) {
      LossReport report = message.getLossReport();
      lossReports.merge(
          report.getGroup(), report, (a, b) -> a.getLossTerm() > b.getLossTerm() ? a : b);
    } else if (message.hasCommandRequest() && queuedCommands.size() < MAX_QUEUED_COMMAND_COUNT) {
      CommandRequest request = message.getCommandRequest();
      queuedCommands.put(
          request.getId(), new QueuedCommand(sourceId, message.getMapVersion(), request));
    }
  }

  int getShardsAwaitingSpaceCount() {
    return shardsAwaitingSpaceCount;
  }

  void tick() {
    nowTick++;
    if (nowTick % PLAN_INTERVAL_TICKS == 0) {
      planDue = true;
      proposalRequester.run();
    }
    if (nowTick - wholeMapTick >= getLivenessTimeoutTicks()) {
      wholeMapTick = nowTick;
      // A node that was down may know no current replica of this group, nor this node's address.
      listMemberIds().stream()
          .filter(nodeId -> !isLive(nodeId))
          .forEach(nodeId -> announcer.queueChanges(nodeId, 0));
    }
    announcer.tick();
  }

  /** Returns the change to propose on top of map, the group's applied state, or null. */
  @Nullable MapChange takeChange(ClusterMap map) {
    if (changeInFlight || !planDue) {
      return null;
    }
    planDue = false;
    // The first map of a cluster is made outside the log.
    ClusterMap nextMap =
        agent.getMap().getVersion() > map.getVersion() ? agent.getMap() : planNextMap(map);
    if (nextMap.getVersion() == map.getVersion()) {
      sendResults();
      return null;
    }
    changeInFlight = true;
    return MapChanges.createChange(nextMap, map.getVersion());
  }

  /** Called once the result of takeChange is applied, and known to the agent. */
  void reportApplied(MapChange change) {
    changeInFlight = false;
    sendResults();
    if (change.getBaseVersion() > 0 || change.getChanged().getLossVersion() > 0) {
      IntStream.range(0, agent.getMap().getNodesCount())
          .filter(this::isLive)
          .forEach(nodeId -> announcer.queueChanges(nodeId, change.getBaseVersion()));
      // A move waits for the nodes of its group.
      List<Integer> groups = new ArrayList<>(change.getShardNumbersList());
      groups.replaceAll(ShardMap.of(agent.getMap())::getGroup);
      if (change.getChanged().hasMetadata()) {
        groups.add(ShardMap.of(agent.getMap()).getMetadataGroup());
      }
      for (int group : groups) {
        Sharding.getReplicaNodes(agent.getMap(), group).forEach(announcer::prioritizeNode);
      }
      announcer.sendQueuedChanges();
    }
  }

  private ClusterMap planNextMap(ClusterMap map) {
    int metadataGroup = ShardMap.of(map).getMetadataGroup();
    boolean followsLoss = Sharding.getLossTerm(map, metadataGroup) < lossTerm;
    if (followsLoss && !lossReports.containsKey(metadataGroup)) {
      // A lost node may have stored another map under the next version.
      return map;
    }
    // mutation loss-map-skip: replace `followsLoss` with `false`
    var editor =
        new MapEditor(map, followsLoss ? chooseVersionAfterLoss(map) : map.getVersion() + 1);
    lossReports.values().forEach(editor::putLoss);
    lossReports.clear();
    moveResults.values().forEach(result -> finishMove(editor, result));
    moveResults.clear();
    upgrades.advanceVersions(editor);
    NodeHealth health = assessHealth(map);
    // Before that, a node may be missing only because its first heartbeat is still to come.
    if (nowTick < getLivenessTimeoutTicks() / 2) {
      return editor.getMap();
    }
    var commands = new MembershipCommands(editor, health, spaceTracker, upgrades);
    for (QueuedCommand command : queuedCommands.values()) {
      String refusal = commands.applyCommand(command.request());
      pendingResults.add(new PendingResult(command, requireNonNullElse(refusal, "")));
    }
    queuedCommands.clear();
    SplitPlanner.advanceSplit(editor, activeShards);
    activeShards.clear();
    SpaceConstraints space =
        spaceTracker.computeConstraints(health.liveIds(), shardsAwaitingSpaceCount > 0, nowTick);
    MoveConstraints constraints =
        constraintTracker.computeConstraints(editor.getMap(), space, nowTick);
    var input = new PlanInput(editor.getMap().getVersion(), health, constraints);
    if (!input.equals(lastPlanInput)) {
      var planner = new MovePlanner(editor, health, constraints);
      planner.planMoves();
      planner.listWithdrawnShards().forEach(shard -> spaceTracker.addWithdrawal(shard, nowTick));
      shardsAwaitingSpaceCount = planner.countShardsAwaitingSpace();
      lastPlanInput = editor.getMap().getVersion() == map.getVersion() ? input : null;
    }
    return editor.getMap();
  }

  /** The maps of two recoveries that share no replica get the same order as their terms. */
  private long chooseVersionAfterLoss(ClusterMap map) {
    // mutation loss-map-order: replace `Generations.getLossOrdinal(lossTerm)` with `0`
    return Math.max(
        map.getVersion() + LOSS_VERSION_SKIP,
        Generations.getLossOrdinal(lossTerm) * LOSS_VERSION_SKIP);
  }

  private static void finishMove(MapEditor editor, MoveResult result) {
    GroupPlacement placement = Sharding.getPlacement(editor.getMap(), result.getGroup());
    if (placement.hasMove()
        && placement.getMove().getEpoch() == result.getEpoch()
        && result.getCommittedPosition().getTerm()
            >= Sharding.getLossTerm(editor.getMap(), result.getGroup())) {
      editor.putPlacement(
          result.getGroup(),
          GroupPlacement.newBuilder()
              .addAllNodeIds(placement.getMove().getTargetNodeIdsList())
              .setCommittedIndex(result.getCommittedPosition().getIndex())
              .setCommittedTerm(result.getCommittedPosition().getTerm()));
    }
  }

  private NodeHealth assessHealth(ClusterMap map) {
    // In a large cluster, a short rebuild delay could pass between two heartbeats.
    int addedIntervalTicks =
        agent.getHeartbeatIntervalTicks() - MapAgent.MIN_HEARTBEAT_INTERVAL_TICKS;
    long delayTicks =
        Math.max(
            map.getMoveSettings().getRebuildDelayMillis() / RaftOptions.TICK_MILLIS,
            (long) HEARTBEATS_PER_LIVENESS_TIMEOUT * addedIntervalTicks);
    var health = new NodeHealth(new BitSet(), new BitSet());
    for (int nodeId = 0; nodeId < map.getNodesCount(); nodeId++) {
      boolean dead = nowTick - contactTicks.getOrDefault(nodeId, 0L) >= delayTicks;
      health.deadIds().set(nodeId, dead);
      health.liveIds().set(nodeId, isLive(nodeId) && !dead);
    }
    return health;
  }

  private boolean isLive(int nodeId) {
    Long contactTick = contactTicks.get(nodeId);
    return contactTick != null && nowTick - contactTick < getLivenessTimeoutTicks();
  }

  private int getLivenessTimeoutTicks() {
    return HEARTBEATS_PER_LIVENESS_TIMEOUT * agent.getHeartbeatIntervalTicks();
  }

  private List<Integer> listMemberIds() {
    return agent.getMap().getNodesList().stream()
        .filter(node -> node.getState() != MemberState.DECOMMISSIONED)
        .map(NodeDescriptor::getNodeId)
        .toList();
  }

  private void sendResults() {
    for (PendingResult result : pendingResults) {
      QueuedCommand command = result.command();
      agent.sendChanges(
          command.nodeId(),
          command.mapVersion(),
          MembershipMessage.newBuilder()
              .setCommandResult(
                  CommandResult.newBuilder()
                      .setId(command.request().getId())
                      .setRefusal(result.refusal())));
    }
    pendingResults.clear();
  }
}
