package io.cedarleaf.tx.server.membership;

import io.cedarleaf.tx.raft.RaftOptions;
import io.cedarleaf.tx.server.proto.SpaceReport;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Derives {@link SpaceConstraints} from the nodes' heartbeats. */
final class SpaceTracker {
  /** A move starts only if it is expected to leave this many disk reserves available. */
  private static final double START_RESERVE_RATIO = 1.5;

  /** Exceeds 1 by a margin for the data that arrives until a withdrawal takes effect. */
  private static final double WITHDRAWAL_RESERVE_RATIO = 1.25;

  private static final long TRIAL_DELAY_TICKS =
      Duration.ofMinutes(10).toMillis() / RaftOptions.TICK_MILLIS;

  private final Map<Integer, SpaceReport> reportsByNodeId = new HashMap<>();

  /** The tick since which only the estimate has kept a waiting repair from each node. */
  private final Map<Integer, Long> waitStartTicksByNodeId = new HashMap<>();

  void addReport(int nodeId, SpaceReport report) {
    if (report.getReserveBytes() == 0) {
      reportsByNodeId.remove(nodeId);
    } else {
      reportsByNodeId.put(nodeId, report);
    }
  }

  SpaceConstraints computeConstraints(BitSet liveIds, boolean hasWaitingRepair, long nowTick) {
    reportsByNodeId.keySet().removeIf(nodeId -> !liveIds.get(nodeId));
    long shardBytes = estimateShardBytes();
    var constraints = new SpaceConstraints();
    reportsByNodeId.forEach(
        (nodeId, report) -> {
          long availableBytes = report.getAvailableBytes();
          double usableBytes = availableBytes - START_RESERVE_RATIO * report.getReserveBytes();
          constraints.singleMoveIds().set(nodeId, usableBytes < 2.0 * shardBytes);
          // mutation membership-space-estimate: replace `shardBytes` with `0`
          constraints.insufficientIds().set(nodeId, usableBytes < shardBytes);
          constraints
              .nearReserveIds()
              .set(nodeId, availableBytes < WITHDRAWAL_RESERVE_RATIO * report.getReserveBytes());
          if (hasWaitingRepair && usableBytes >= 0 && usableBytes < shardBytes) {
            long startTick = waitStartTicksByNodeId.computeIfAbsent(nodeId, _ -> nowTick);
            constraints.trialIds().set(nodeId, nowTick - startTick >= TRIAL_DELAY_TICKS);
          } else {
            waitStartTicksByNodeId.remove(nodeId);
          }
        });
    return constraints;
  }

  /** Returns the median of the nodes' estimates, or 0 without any. */
  private long estimateShardBytes() {
    long[] estimates =
        reportsByNodeId.values().stream()
            .mapToLong(SpaceReport::getMeanShardBytes)
            .filter(sizeBytes -> sizeBytes > 0)
            .sorted()
            .toArray();
    return estimates.length == 0 ? 0 : estimates[estimates.length / 2];
  }
}
