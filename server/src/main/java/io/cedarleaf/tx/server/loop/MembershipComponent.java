package io.cedarleaf.tx.server.loop;

import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEnvironment;
import io.cedarleaf.tx.server.loop.context.RecordHandlers;
import io.cedarleaf.tx.server.loop.context.TickTimer;
import io.cedarleaf.tx.server.loop.disk.DiskSpaceMonitor;
import io.cedarleaf.tx.server.loop.disk.LoopDisk;
import io.cedarleaf.tx.server.loop.lifecycle.LossHistoryGuard;
import io.cedarleaf.tx.server.loop.placement.HealthMonitor;
import io.cedarleaf.tx.server.membership.MapAgent;
import io.cedarleaf.tx.server.proto.MembershipMessage;

/** Passes ticks, received records and the state of the disk to the map agent. */
record MembershipComponent(
    LoopContext context,
    LoopEnvironment environment,
    LoopDisk disk,
    HealthMonitor health,
    MapAgent mapAgent,
    LossHistoryGuard lossGuard)
    implements LoopComponent {
  @Override
  public void registerHandlers(RecordHandlers handlers) {
    handlers.addListener(
        RecordKind.MEMBERSHIP,
        MembershipMessage.parser(),
        (originId, _, message) -> receiveMessage(originId, message));
  }

  /** The map in message can be newer than its sender's stored one. */
  private void receiveMessage(int originId, MembershipMessage message) {
    if (!lossGuard.detectConflict(originId, message.getLossHistoryList())
        && !lossGuard.detectConflict(
            originId, message.getMapChange().getChanged().getLossHistoryList())) {
      mapAgent.receive(originId, message);
    }
  }

  @Override
  public void tick(long tickNumber) {
    long storedBytes = environment.sumStoredBytes(disk.getStore().estimateStoredBytes());
    if (runsMapAgent()) {
      DiskSpaceMonitor monitor = disk.getSpaceMonitor();
      if (monitor.hasCapacityLimit()) {
        mapAgent.reportDiskUsage(
            monitor.getAvailableBytes(), monitor.getReserveBytes(), storedBytes);
      }
      mapAgent.reportDiskState(
          health.getDiskWaitNanos() / TickTimer.TICK_NANOS, disk.getSpaceMonitor().getSpace());
      mapAgent.tick();
      if (mapAgent.hasCurrentMap()) {
        context.reportCurrentMap(mapAgent.getRequiredVersion());
        disk.getMarks().removeUnconfirmedMapMark();
      }
    }
  }

  /** Returns whether this is the loop of its node whose agent is active. */
  boolean runsMapAgent() {
    return context.getIdentity().ownsGroup(context.getShardMap().getMetadataGroup());
  }
}
