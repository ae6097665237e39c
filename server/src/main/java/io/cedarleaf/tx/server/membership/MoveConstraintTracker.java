package io.cedarleaf.tx.server.membership;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.DiskSpace;
import io.cedarleaf.tx.api.proto.Move;
import io.cedarleaf.tx.raft.RaftOptions;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import io.cedarleaf.tx.server.proto.StalledTarget;
import java.util.HashMap;
import java.util.Map;

/** Derives {@link MoveConstraints} from the messages that the metadata group's leader receives. */
final class MoveConstraintTracker {
  /** A shorter wait, of a disk operation or of a move's last steps, is normal under load. */
  private static final int MIN_WAIT_TICKS = 1_000;

  private static final int WAIT_REPORT_TIMEOUT_TICKS = 300;
  private static final int STALLED_NODE_BACKOFF_TICKS = 60_000;

  private record DiskState(long waitTicks, DiskSpace space) {}

  private record Wait(long firstTick, long lastTick) {}

  private record Stall(StalledTarget target, long reportTick) {}

  private final Map<Integer, DiskState> disksByNodeId = new HashMap<>();
  private final Map<Integer, Long> exhaustionTicksByNodeId = new HashMap<>();
  private final Map<Integer, Wait> waitsByGroup = new HashMap<>();
  private final Map<Integer, Long> copyReportTicksByGroup = new HashMap<>();
  private final Map<Integer, Stall> stallsByGroup = new HashMap<>();
  private final Map<Integer, Long> stallTicksByNodeId = new HashMap<>();

  void addMessage(int sourceId, MembershipMessage message, ClusterMap map, long nowTick) {
    int group = message.getWaitingGroup();
    if (message.hasHeartbeat() && sourceId >= 0 && sourceId < map.getNodesCount()) {
      disksByNodeId.put(
          sourceId, new DiskState(message.getDiskWaitTicks(), message.getDiskSpace()));
      if (message.getDiskSpace() == DiskSpace.DISK_SPACE_EXHAUSTED) {
        exhaustionTicksByNodeId.putIfAbsent(sourceId, nowTick);
      } else {
        exhaustionTicksByNodeId.remove(sourceId);
      }
    } else if (message.hasCopiedGroup() && ShardMap.of(map).hasGroup(message.getCopiedGroup())) {
      copyReportTicksByGroup.put(message.getCopiedGroup(), nowTick);
    } else if (message.hasStalledTarget()
        && ShardMap.of(map).hasGroup(message.getStalledTarget().getGroup())) {
      StalledTarget target = message.getStalledTarget();
      stallsByGroup.put(target.getGroup(), new Stall(target, nowTick));
    } else if (message.hasWaitingGroup() && ShardMap.of(map).hasGroup(group)) {
      waitsByGroup.merge(
          group, new Wait(nowTick, nowTick), (old, _) -> new Wait(old.firstTick(), nowTick));
    }
  }

  MoveConstraints computeConstraints(ClusterMap map, SpaceConstraints space, long nowTick) {
    long rebuildDelayTicks =
        map.getMoveSettings().getRebuildDelayMillis() / RaftOptions.TICK_MILLIS;
    var constraints = new MoveConstraints(space);
    disksByNodeId.forEach(
        (nodeId, disk) -> {
          boolean isBlocked = disk.waitTicks() >= MIN_WAIT_TICKS;
          boolean isFull = disk.space() != DiskSpace.DISK_SPACE_AVAILABLE;
          constraints.unwritableIds().set(nodeId, isBlocked || isFull);
          constraints
              .failedDiskIds()
              .set(nodeId, isBlocked && disk.waitTicks() >= rebuildDelayTicks);
        });
    long exhaustionTimeoutTicks = Math.max(MIN_WAIT_TICKS, rebuildDelayTicks);
    exhaustionTicksByNodeId.forEach(
        (nodeId, startTick) ->
            constraints.exhaustedIds().set(nodeId, nowTick - startTick >= exhaustionTimeoutTicks));
    waitsByGroup.keySet().removeIf(group -> !Sharding.getPlacement(map, group).hasMove());
    waitsByGroup.values().removeIf(wait -> nowTick - wait.lastTick() > WAIT_REPORT_TIMEOUT_TICKS);
    copyReportTicksByGroup
        .entrySet()
        .removeIf(
            report ->
                !Sharding.getPlacement(map, report.getKey()).hasMove()
                    || nowTick - report.getValue() > WAIT_REPORT_TIMEOUT_TICKS);
    copyReportTicksByGroup.keySet().forEach(constraints.copiedGroups()::set);
    waitsByGroup.keySet().forEach(space.transferredGroups()::set);
    waitsByGroup.forEach(
        (group, wait) ->
            constraints
                .waitingGroups()
                .set(group, wait.lastTick() - wait.firstTick() >= MIN_WAIT_TICKS));
    stallsByGroup
        .values()
        .removeIf(stall -> nowTick - stall.reportTick() > WAIT_REPORT_TIMEOUT_TICKS);
    stallsByGroup.forEach(
        (group, stall) -> {
          Move move = Sharding.getPlacement(map, group).getMove();
          if (move.getEpoch() == stall.target().getEpoch()
              && move.getTargetNodeIdsList().contains(stall.target().getNodeId())) {
            constraints.stalledIdsByGroup().put(group, stall.target().getNodeId());
            stallTicksByNodeId.put(stall.target().getNodeId(), stall.reportTick());
          }
        });
    stallTicksByNodeId.values().removeIf(tick -> nowTick - tick > STALLED_NODE_BACKOFF_TICKS);
    stallTicksByNodeId.keySet().forEach(constraints.recentlyStalledIds()::set);
    return constraints;
  }
}
