package io.cedarleaf.tx.server.membership;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.ClusterVersions;
import io.cedarleaf.tx.api.proto.DiskSpace;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.MembershipCommand;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.raft.Memberships;
import io.cedarleaf.tx.server.proto.CommandRequest;
import io.cedarleaf.tx.server.proto.CommandResult;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import io.cedarleaf.tx.server.proto.SpaceReport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one node's map current, and forwards its operator commands.
 *
 * <p>Each node sends heartbeats to the metadata group's leader, which sends each change to each
 * node. The heartbeat interval grows with the node count, so the leader's load does not. Any two
 * nodes that find their versions different exchange the difference. So a map also spreads without a
 * leader, whose election may need a replica that only a newer map creates.
 */
public final class MapAgent {
  static final int MIN_HEARTBEAT_INTERVAL_TICKS = 50;

  private static final int WHOLE_MAP_INTERVAL_TICKS = 200;
  private static final int COMMAND_RESEND_TICKS = 50;
  private static final int COMMAND_TIMEOUT_TICKS = 500;
  private static final int MAX_COMMAND_COUNT = 64;

  /** Exceeds the heartbeats that a node sends before it finds a new leader. */
  private static final int MAX_UNANSWERED_HEARTBEAT_COUNT = 6;

  private record PendingCommand(
      CommandRequest request, long deadlineTick, Consumer<CommandOutcome> callback) {}

  private final MembershipEnvironment environment;
  private final long nonce;
  private final Map<Long, PendingCommand> commands = new LinkedHashMap<>();

  /** The newest known map, which is committed but perhaps not yet stored. */
  private ClusterMap map;

  private long storedVersion;

  /** The version that is being stored, or 0. */
  private long storingVersion;

  /** The version of the first leader that was confirmed after this start. */
  private long requiredVersion = Long.MAX_VALUE;

  private int leaderId = Memberships.NO_NODE;
  private long leaderContactTick;
  private long nextHeartbeatTick;
  private long nowTick;
  private long storeStartTick;
  private long diskWaitTicks;
  private DiskSpace diskSpace = DiskSpace.DISK_SPACE_AVAILABLE;
  private final SpaceReport.Builder spaceReport = SpaceReport.newBuilder();

  /** The number of shards with a replica on this node, in the stored map. */
  private int localShardCount;

  private @Nullable MapController controller;

  public MapAgent(MembershipEnvironment environment, ClusterMap storedMap) {
    this.environment = environment;
    nonce = environment.getRandom().nextLong() | 1;
    map = storedMap;
    storedVersion = storedMap.getVersion();
    localShardCount = countShards(storedMap, environment.getNodeId());
    // Spreads the heartbeats of a large cluster whose nodes start together.
    nextHeartbeatTick = Math.max(0, environment.getNodeId() - MIN_HEARTBEAT_INTERVAL_TICKS);
  }

  /** Returns whether the stored map has been current at some time since the start. */
  public boolean hasCurrentMap() {
    return storedVersion >= requiredVersion;
  }

  /** Returns whether this node is decommissioned, even if it cannot store the map that says so. */
  public boolean isDecommissioned() {
    return map.getNodes(environment.getNodeId()).getState() == MemberState.DECOMMISSIONED;
  }

  public boolean isLeaderSilent() {
    return controller == null
        && nowTick - leaderContactTick
            > (long) MAX_UNANSWERED_HEARTBEAT_COUNT * getHeartbeatIntervalTicks();
  }

  /** Returns a version that was current after the start, or Long.MAX_VALUE if none is known. */
  public long getRequiredVersion() {
    return requiredVersion;
  }

  public void reportMapStored(ClusterMap storedMap) {
    localShardCount = countShards(storedMap, environment.getNodeId());
    storedVersion = storedMap.getVersion();
    if (storedVersion >= storingVersion) {
      storingVersion = 0;
      storeNewestMap();
    }
  }

  /** Sets what the next heartbeats report. loopWaitTicks excludes the wait for a stored map. */
  public void reportDiskState(long loopWaitTicks, DiskSpace space) {
    diskWaitTicks = Math.max(loopWaitTicks, storingVersion == 0 ? 0 : nowTick - storeStartTick);
    diskSpace = space;
  }

  /** Sets the {@link SpaceReport} of the next heartbeats. storedBytes covers all loops. */
  public void reportDiskUsage(long availableBytes, long reserveBytes, long storedBytes) {
    spaceReport
        .setAvailableBytes(availableBytes)
        .setReserveBytes(reserveBytes)
        .setMeanShardBytes(localShardCount == 0 ? 0 : storedBytes / localShardCount);
  }

  /** Returns the shards whose repair fits on no node; 0 unless this node plans the moves. */
  public int countShardsAwaitingSpace() {
    return controller == null ? 0 : controller.getShardsAwaitingSpaceCount();
  }

  public void submitCommand(MembershipCommand command, Consumer<CommandOutcome> callback) {
    if (commands.size() >= MAX_COMMAND_COUNT) {
      callback.accept(
          new CommandOutcome.Unknown(MAX_COMMAND_COUNT + " membership commands are waiting"));
      return;
    }
    CommandRequest request =
        CommandRequest.newBuilder()
            .setId(environment.getRandom().nextLong())
            .setCommand(command)
            .setBaseVersion(
                command.getBaseVersion() == 0 ? map.getVersion() : command.getBaseVersion())
            .build();
    commands.put(
        request.getId(), new PendingCommand(request, nowTick + COMMAND_TIMEOUT_TICKS, callback));
    sendCommand(request);
  }

  public void tick() {
    if (leaderId != Memberships.NO_NODE
        && nowTick - leaderContactTick > 2L * getHeartbeatIntervalTicks()) {
      leaderId = Memberships.NO_NODE;
    }
    if (nowTick >= nextHeartbeatTick) {
      nextHeartbeatTick = nowTick + getHeartbeatIntervalTicks();
      sendHeartbeats();
    }
    if (nowTick % COMMAND_RESEND_TICKS == 0) {
      resendCommands();
    }
    nowTick++;
    if (controller != null) {
      controller.tick();
    } else if (leaderId == Memberships.NO_NODE
        && nowTick % WHOLE_MAP_INTERVAL_TICKS == 0
        && getMetadataNodeIds().contains(environment.getNodeId())) {
      // A replica with an old disk may know the address of no other replica.
      getMetadataNodeIds()
          .forEach(nodeId -> sendChanges(nodeId, 0, MembershipMessage.newBuilder()));
    }
  }

  public void receive(int sourceId, MembershipMessage message) {
    if (message.hasMapChange()) {
      learnMap(MapChanges.applyChange(map, message.getMapChange()));
    }
    if (controller != null) {
      controller.receive(sourceId, message);
    }
    // mutation membership-confirmed-map: replace condition with `message.getFromLeader()`
    if (message.getConfirmedNonce() == nonce) {
      requiredVersion = Math.min(requiredVersion, message.getMapVersion());
    }
    if (message.getFromLeader()) {
      followLeader(sourceId);
    }
    if (message.hasCommandResult() && map.getVersion() >= message.getMapVersion()) {
      finishCommand(message.getCommandResult());
    }
    // The controller answers a heartbeat with a nonce once it is confirmed.
    if ((message.hasHeartbeat() && controller != null && message.getUnconfirmedNonce() == 0)
        || message.getMapVersion() != map.getVersion()) {
      sendChanges(sourceId, message.getMapVersion(), MembershipMessage.newBuilder());
    }
  }

  ClusterMap getMap() {
    return map;
  }

  /** Returns the interval at which the leader receives at most one heartbeat per tick. */
  int getHeartbeatIntervalTicks() {
    return Math.max(MIN_HEARTBEAT_INTERVAL_TICKS, map.getNodesCount());
  }

  /** Adopts committedMap if it is newer. */
  void learnMap(ClusterMap committedMap) {
    // After a data loss, the map lacks a node whose join only lost nodes had stored.
    if (committedMap.getVersion() > map.getVersion()
        && committedMap.getNodesCount() > environment.getNodeId()
        && keepsVersions(committedMap)) {
      // This release would drop the fields of a later one when it applies a change to the map.
      // mutation upgrade-learned-map: delete statement
      Upgrades.checkCompatibility(environment.getSupportedVersions(), committedMap);
      map = committedMap;
      storeNewestMap();
    }
  }

  /** After a data loss, a map can have lower versions until this node's heartbeat raises them. */
  private boolean keepsVersions(ClusterMap newerMap) {
    ClusterVersions versions = newerMap.getVersions();
    // mutation upgrade-versions-only-rise: replace statement with `return true;`
    return Upgrades.mergeVersions(versions, map.getVersions()).equals(versions);
  }

  /** Sets the controller while this node leads the metadata group, and null afterward. */
  void setController(@Nullable MapController newController) {
    controller = newController;
  }

  /** Sends message together with the changes that a node at peerVersion lacks. */
  void sendChanges(int nodeId, long peerVersion, MembershipMessage.Builder message) {
    if (peerVersion < map.getVersion()) {
      message.setMapChange(MapChanges.createChange(map, peerVersion));
    }
    sendMessage(nodeId, message);
  }

  private static int countShards(ClusterMap map, int nodeId) {
    int shardCount = 0;
    for (int shard = 0; shard < map.getShardsCount(); shard++) {
      shardCount +=
          Sharding.getReplicaNodes(map, ShardMap.of(map).getGroup(shard)).contains(nodeId) ? 1 : 0;
    }
    return shardCount;
  }

  private void storeNewestMap() {
    if (storingVersion == 0 && map.getVersion() > storedVersion) {
      storingVersion = map.getVersion();
      storeStartTick = nowTick;
      environment.storeMap(map);
    }
  }

  private void followLeader(int nodeId) {
    leaderContactTick = nowTick;
    if (leaderId != nodeId) {
      boolean searching = leaderId == Memberships.NO_NODE;
      leaderId = nodeId;
      // Answering each of two leaders at once would never end.
      if (searching) {
        sendHeartbeats();
      }
    }
  }

  private void sendHeartbeats() {
    listLeaderCandidates().forEach(this::sendHeartbeat);
    if (leaderId == Memberships.NO_NODE) {
      NodeDescriptor peer = map.getNodes(environment.getRandom().nextInt(map.getNodesCount()));
      if (peer.getState() != MemberState.DECOMMISSIONED) {
        sendHeartbeat(peer.getNodeId());
      }
    }
  }

  private void sendHeartbeat(int nodeId) {
    var heartbeat =
        MembershipMessage.newBuilder()
            .setHeartbeat(true)
            .setDiskWaitTicks(diskWaitTicks)
            .setDiskSpace(diskSpace)
            .setUnconfirmedNonce(requiredVersion == Long.MAX_VALUE ? nonce : 0);
    environment.findVersionStatus().ifPresent(heartbeat::setVersionStatus);
    if (spaceReport.getReserveBytes() > 0) {
      heartbeat.setSpaceReport(spaceReport);
    }
    sendMessage(nodeId, heartbeat);
  }

  private void resendCommands() {
    for (PendingCommand command : List.copyOf(commands.values())) {
      if (nowTick < command.deadlineTick()) {
        sendCommand(command.request());
      } else {
        commands.remove(command.request().getId());
        command
            .callback()
            .accept(new CommandOutcome.Unknown("the metadata group did not answer in time"));
      }
    }
  }

  private void sendCommand(CommandRequest request) {
    for (int nodeId : listLeaderCandidates()) {
      sendMessage(nodeId, MembershipMessage.newBuilder().setCommandRequest(request));
    }
  }

  private void finishCommand(CommandResult result) {
    PendingCommand command = commands.remove(result.getId());
    if (command != null) {
      command
          .callback()
          .accept(
              result.getRefusal().isEmpty()
                  ? new CommandOutcome.Applied(map)
                  : new CommandOutcome.Refused(result.getRefusal()));
    }
  }

  private List<Integer> listLeaderCandidates() {
    return leaderId == Memberships.NO_NODE ? getMetadataNodeIds() : List.of(leaderId);
  }

  private List<Integer> getMetadataNodeIds() {
    return Sharding.getReplicaNodes(map, ShardMap.of(map).getMetadataGroup());
  }

  private void sendMessage(int nodeId, MembershipMessage.Builder message) {
    environment.sendMessage(
        nodeId, message.setMapVersion(map.getVersion()).setFromLeader(controller != null).build());
  }
}
