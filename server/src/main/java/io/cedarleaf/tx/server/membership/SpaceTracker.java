package io.cedarleaf.tx.server.membership;

import io.cedarleaf.tx.raft.RaftOptions;
import io.cedarleaf.tx.server.proto.SpaceReport;
import io.cedarleaf.tx.storage.file.DiskBudget.Use;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Derives {@link SpaceConstraints} from the nodes' heartbeats. */
final class SpaceTracker {
  private static final long TRIAL_DELAY_TICKS =
      Duration.ofMinutes(10).toMillis() / RaftOptions.TICK_MILLIS;

  private static final long FIRST_BACKOFF_TICKS =
      Duration.ofMinutes(1).toMillis() / RaftOptions.TICK_MILLIS;

  /** backoffTicks follow the last withdrawal of a shard's move, which was at tick. */
  private record Withdrawal(long tick, long backoffTicks) {}

  private final Map<Integer, Withdrawal> withdrawalsByShard = new HashMap<>();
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

  /**
   * One withdrawal may be due to other data on its target. After more, the shard is probably far
   * above the estimate, and waits for twice as long each time.
   */
  void addWithdrawal(int shard, long nowTick) {
    Withdrawal last = withdrawalsByShard.get(shard);
    long backoffTicks =
        last == null
            ? 0
            : Math.clamp(2 * last.backoffTicks, FIRST_BACKOFF_TICKS, TRIAL_DELAY_TICKS);
    withdrawalsByShard.put(shard, new Withdrawal(nowTick, backoffTicks));
  }

  SpaceConstraints computeConstraints(BitSet liveIds, boolean hasWaitingRepair, long nowTick) {
    reportsByNodeId.keySet().removeIf(nodeId -> !liveIds.get(nodeId));
    long shardBytes = estimateShardBytes();
    var constraints = new SpaceConstraints();
    withdrawalsByShard.values().removeIf(last -> nowTick - last.tick > 2 * TRIAL_DELAY_TICKS);
    // mutation membership-space-backoff: delete statement
    withdrawalsByShard.forEach(
        (shard, last) ->
            constraints.delayedShards().set(shard, nowTick - last.tick < last.backoffTicks));
    reportsByNodeId.forEach(
        (nodeId, report) -> {
          long availableBytes = report.getAvailableBytes();
          long usableBytes =
              availableBytes - Use.MOVE_STARTS.computeFloorBytes(report.getReserveBytes());
          constraints.singleMoveIds().set(nodeId, usableBytes < 2 * shardBytes);
          // mutation membership-space-estimate: replace `shardBytes` with `0`
          constraints.insufficientIds().set(nodeId, usableBytes < shardBytes);
          constraints
              .nearReserveIds()
              .set(nodeId, availableBytes < Use.MOVES.computeFloorBytes(report.getReserveBytes()));
          if (hasWaitingRepair && usableBytes >= 0 && usableBytes < shardBytes) {
            long startTick = waitStartTicksByNodeId.computeIfAbsent(nodeId, _ -> nowTick);
            constraints.trialIds().set(nodeId, nowTick - startTick >= TRIAL_DELAY_TICKS);
          } else {
            waitStartTicksByNodeId.remove(nodeId);
          }
        });
    return constraints;
  }

  /**
   * Returns what nodeId lacks for a second copy of half of its replicaCount shards, or at most 0.
   */
  long computeMissingSplitBytes(int nodeId, int replicaCount) {
    SpaceReport report = reportsByNodeId.get(nodeId);
    return report == null || replicaCount == 0
        ? 0
        : replicaCount * report.getMeanShardBytes() / 2
            + Use.MOVE_STARTS.computeFloorBytes(report.getReserveBytes())
            - report.getAvailableBytes();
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
