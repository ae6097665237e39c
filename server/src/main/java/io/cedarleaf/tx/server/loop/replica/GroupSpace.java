package io.cedarleaf.tx.server.loop.replica;

import io.cedarleaf.tx.api.proto.DiskSpace;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.disk.DiskSpaceMonitor;
import io.cedarleaf.tx.server.proto.ReplicaReport;
import io.cedarleaf.tx.transaction.runtime.DiskShortage;
import io.cedarleaf.tx.transaction.runtime.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/**
 * Decides which writes the disks of one group permit. While a majority of the voters has spare
 * space, the group continues without a full one. Otherwise the fullest voter decides, so that disks
 * that fill together all receive the deletes. See journal/full-disks.md.
 */
public final class GroupSpace {
  private final ReplicaDriver replica;
  private final LoopContext context;
  private final DiskSpaceMonitor monitor;
  private boolean hasSpareMajority;
  private @Nullable DiskShortage shortage;

  GroupSpace(ReplicaDriver replica, LoopContext context, DiskSpaceMonitor monitor) {
    this.replica = replica;
    this.context = context;
    this.monitor = monitor;
  }

  /** Call it after each report, and each change of this node's space. */
  public void update() {
    DiskSpace worstSpace = monitor.getSpace();
    int worstId = context.getNodeId();
    int spareCount = 0;
    for (int nodeId : replica.getVoterIds()) {
      if (nodeId == context.getNodeId()) {
        spareCount += hasSpareSpace() ? 1 : 0;
      } else if (replica.getPeerReports().hasCurrentReport(nodeId, context.getNowNanos())) {
        // A node that is down writes nothing, so only a current report counts.
        ReplicaReport report = replica.getPeerReports().getReport(nodeId);
        spareCount += report.getHasSpareSpace() && !report.getDiskBlocked() ? 1 : 0;
        // mutation disk-full-follower: replace condition with `false`
        if (report.getDiskSpace().getNumber() > worstSpace.getNumber()) {
          worstSpace = report.getDiskSpace();
          worstId = nodeId;
        }
      }
    }
    // mutation disk-full-minority: replace `spareCount > replica.getVoterIds().size() / 2` with
    // `false`
    hasSpareMajority = spareCount > replica.getVoterIds().size() / 2;
    // A leader must store its own entries.
    boolean isCovered = hasSpareMajority && monitor.getSpace() != DiskSpace.DISK_SPACE_EXHAUSTED;
    shortage =
        isCovered || worstSpace == DiskSpace.DISK_SPACE_AVAILABLE
            ? null
            : new DiskShortage(worstId, worstSpace == DiskSpace.DISK_SPACE_EXHAUSTED);
  }

  /** Returns whether this replica can be in a majority that continues without a full voter. */
  public boolean hasSpareSpace() {
    return monitor.hasSpareSpace() && replica.isRunning() && !replica.isRecovering();
  }

  /** Returns whether the group accepts new data although this node is short of space. */
  public boolean isOwnShortageIgnored() {
    return hasSpareMajority && monitor.getSpace() != DiskSpace.DISK_SPACE_AVAILABLE;
  }

  /** See {@link ReplicatedLog#getRemainingDiskSeconds}. A disk that is ignored costs no history. */
  int getRemainingSeconds() {
    PeerReports reports = replica.getPeerReports();
    // mutation retention-ignored-disk: replace `!hasSpareMajority` with `true`
    return replica.getVoterIds().stream()
        .filter(nodeId -> reports.hasCurrentReport(nodeId, context.getNowNanos()))
        .map(reports::getReport)
        .filter(ReplicaReport::getRetentionSpaceLow)
        .filter(
            report -> !hasSpareMajority || report.getDiskSpace() == DiskSpace.DISK_SPACE_AVAILABLE)
        .mapToInt(ReplicaReport::getRemainingDiskSeconds)
        .reduce(
            isOwnShortageIgnored()
                ? ReplicatedLog.AMPLE_DISK_SECONDS
                : monitor.getRemainingSeconds(),
            Math::min);
  }

  /** Returns the limit on the writes that this replica accepts as leader, or null. */
  @Nullable DiskShortage getShortage() {
    return shortage;
  }
}
