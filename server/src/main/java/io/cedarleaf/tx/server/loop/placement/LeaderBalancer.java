package io.cedarleaf.tx.server.loop.placement;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.raft.RaftReplica;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.health.PlacementRule;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.disk.LoopDisk;
import io.cedarleaf.tx.server.loop.messaging.FrameBatcher;
import io.cedarleaf.tx.server.loop.replica.PeerReports;
import io.cedarleaf.tx.server.loop.replica.ReplicaDriver;
import io.cedarleaf.tx.server.loop.snapshot.SnapshotSender;
import io.cedarleaf.tx.server.proto.ReplicaReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;

/**
 * Sends replica reports and moves leadership: away from a loop that is slow, draining or about to
 * stop, and otherwise as {@link PlacementRule} permits. See docs/leader-placement.md.
 */
public final class LeaderBalancer implements LoopComponent {
  private static final int DRAIN_INTERVAL_TICKS = 10;

  /**
   * The utilization of both loops must reflect one move before the next. Not in ticks, because a
   * saturated loop skips most of those.
   */
  private static final long BALANCE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** An imbalance must last for this many intervals, so that a compaction moves no leader. */
  private static final int MIN_IMBALANCE_COUNT = 3;

  /** Spreads even idle groups over the successors. */
  private static final double MIN_EVACUATION_COST = 0.02;

  private static final int MAX_UNAPPLIED_COUNT = 256;

  /** How long a node must have accepted leadership before balancing gives it any. */
  private static final long STABLE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long MIN_BLOCKED_DISK_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MIN_BACKOFF_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofSeconds(64).toNanos();
  private static final long HANDOVER_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** A group's last transfer. The backoff doubles while leadership keeps coming back. */
  private record Transfer(long startNanos, long backoffNanos) {}

  private final LoopContext context;
  private final LoopDisk disk;
  private final HealthMonitor health;
  private final IntUnaryOperator callCountPoller;
  private final FrameBatcher frameBatcher;
  private final SnapshotSender snapshotSender;
  private final Collection<ReplicaDriver> replicas;
  private final Map<Integer, Transfer> transfersByGroup = new HashMap<>();
  private final List<Runnable> handoverCallbacks = new ArrayList<>();
  private final Map<Integer, Double> callSharesByGroup = new HashMap<>();
  private long lastBalanceNanos;
  private int imbalanceCount;
  private boolean reportedSlow;
  private boolean stopping;
  private boolean draining;
  private long handoverDeadlineNanos;

  public LeaderBalancer(
      LoopContext context,
      LoopDisk disk,
      HealthMonitor health,
      FrameBatcher frameBatcher,
      SnapshotSender snapshotSender,
      IntUnaryOperator callCountPoller,
      Collection<ReplicaDriver> replicas) {
    this.context = context;
    this.health = health;
    this.callCountPoller = callCountPoller;
    this.disk = disk;
    this.frameBatcher = frameBatcher;
    this.snapshotSender = snapshotSender;
    this.replicas = replicas;
    lastBalanceNanos = context.getNowNanos();
  }

  public void handOverLeadership(Runnable callback) {
    stopping = true;
    handoverDeadlineNanos = context.getNowNanos() + HANDOVER_TIMEOUT_NANOS;
    handoverCallbacks.add(callback);
    replicas.forEach(this::sendReport);
  }

  public boolean isDraining() {
    return draining;
  }

  public void setDraining(boolean value) {
    draining = value;
    replicas.forEach(this::sendReport);
  }

  @Override
  public void tick(long tickNumber) {
    boolean spaceChanged = disk.getSpaceMonitor().measureSpace();
    if (spaceChanged
        || tickNumber % PeerReports.REPORT_INTERVAL_TICKS == 0
        || reportedSlow != health.isSlow()) {
      reportedSlow = health.isSlow();
      replicas.forEach(this::sendReport);
      // mutation scrub-diverged-leader: delete statement
      evacuateLeaders(ReplicaDriver::isQuarantined, Integer.MAX_VALUE);
    }
    boolean isBalanceDue = context.getTaskStartNanos() - lastBalanceNanos >= BALANCE_INTERVAL_NANOS;
    if (isBalanceDue) {
      lastBalanceNanos = context.getTaskStartNanos();
      updateCallShares();
    }
    if (stopping || health.isSlow()) {
      evacuateLeaders(_ -> true, Integer.MAX_VALUE);
      completeHandover();
    } else if (draining) {
      if (tickNumber % DRAIN_INTERVAL_TICKS == 0) {
        evacuateLeaders(_ -> true, 1);
      }
    } else if (isBalanceDue) {
      balanceLeaders();
    }
  }

  private void sendReport(ReplicaDriver replica) {
    replica.updateDiskShortage();
    RaftReplica raft = replica.getRaft();
    boolean isDiskBlocked = health.getDiskWaitNanos() >= MIN_BLOCKED_DISK_NANOS;
    raft.reportDiskBlocked(context.getNodeId(), isDiskBlocked);
    // A replica that has received the log but is still applying it could not serve as leader.
    boolean caughtUp =
        replica.isRunning()
            && !raft.isRecovering()
            && !replica.isQuarantined()
            && raft.getCommitIndex() - raft.getAppliedIndex() <= MAX_UNAPPLIED_COUNT;
    ReplicaReport report =
        ReplicaReport.newBuilder()
            .setGroup(replica.getGroup())
            .setIndex(replica.getCompletedIndex())
            .setDiskSpace(disk.getSpaceMonitor().getSpace())
            .setRetentionSpaceLow(disk.getSpaceMonitor().isRetentionSpaceLow())
            .setDiskBlocked(isDiskBlocked)
            .setOnlyLoadsBlocked(disk.areOnlyLoadsBlocked())
            .setAcceptsLeadership(
                caughtUp && context.isWarm() && !health.isSlow() && !stopping && !draining)
            .setQuarantined(replica.isQuarantined())
            .setUnverifiedCopy(replica.getComparison().copyVerification.isPending())
            .setSlow(health.isSlow())
            .setInBackoff(health.isInBackoff())
            .setUtilizationPercent((int) Math.round(100 * health.getUtilization()))
            .build();
    for (int nodeId : replica.getMemberIds()) {
      if (nodeId != context.getNodeId()) {
        frameBatcher.sendMessage(nodeId, RecordKind.REPLICA_REPORT, report.getGroup(), report);
      }
    }
  }

  private void updateCallShares() {
    callSharesByGroup.clear();
    double totalCount = 0;
    for (ReplicaDriver replica : replicas) {
      double count = callCountPoller.applyAsInt(replica.getGroup());
      callSharesByGroup.put(replica.getGroup(), count);
      totalCount += count;
    }
    double divisor = Math.max(1, totalCount);
    callSharesByGroup.replaceAll((_, count) -> count / divisor);
  }

  private PlacementRule createRule(ReplicaDriver replica) {
    return new PlacementRule(
        health.getUtilization(), callSharesByGroup.getOrDefault(replica.getGroup(), 0.0));
  }

  /** Returns the replicas that lead, cheapest first. */
  private List<ReplicaDriver> listLeaders() {
    return replicas.stream()
        .filter(replica -> replica.getRaft().isLeader())
        .sorted(Comparator.comparingDouble(replica -> createRule(replica).getCost()))
        .toList();
  }

  /** Starts at most one transfer. */
  private void balanceLeaders() {
    List<ReplicaDriver> leaders = listLeaders().stream().filter(this::isMovable).toList();
    if (offloadLeader(leaders)) {
      return;
    }
    imbalanceCount = 0;
    for (ReplicaDriver replica : leaders) {
      int preferredId = Sharding.getTargetNodes(context.getMap(), replica.getGroup()).getFirst();
      if (isStable(replica, preferredId)
          && createRule(replica).permitsReturn(getUtilization(replica, preferredId))
          && transferWithBackoff(replica, preferredId)) {
        return;
      }
    }
  }

  /** Returns whether a move would relieve this loop. Starts it if that has held for long enough. */
  private boolean offloadLeader(List<ReplicaDriver> leaders) {
    for (ReplicaDriver replica : leaders) {
      for (int nodeId : listSuccessors(replica, Map.of())) {
        if (isStable(replica, nodeId)
            && createRule(replica).relievesLoop(getUtilization(replica, nodeId))) {
          if (++imbalanceCount >= MIN_IMBALANCE_COUNT && transferWithBackoff(replica, nodeId)) {
            imbalanceCount = 0;
          }
          return true;
        }
      }
    }
    return false;
  }

  private boolean isMovable(ReplicaDriver replica) {
    Transfer last = transfersByGroup.get(replica.getGroup());
    // mutation membership-balancer-snapshot-receiver: replace
    // `!hasLaggingSnapshotReceiver(replica)` with `true`
    return (last == null || context.getNowNanos() - last.startNanos() >= last.backoffNanos())
        && !snapshotSender.isSending(replica)
        && !hasLaggingSnapshotReceiver(replica);
  }

  /** Only the sender of a snapshot keeps the later entries, so a successor would repeat it. */
  private boolean hasLaggingSnapshotReceiver(ReplicaDriver replica) {
    for (int nodeId : replica.getMemberIds()) {
      if (replica.getRetention().holdsEntriesFor(nodeId, context.getNowNanos())
          && !replica.getRaft().isCaughtUp(nodeId)) {
        return true;
      }
    }
    return false;
  }

  private boolean isStable(ReplicaDriver replica, int nodeId) {
    return getAcceptingNanos(replica, nodeId) >= STABLE_NANOS
        && !replica.getPeerReports().getReport(nodeId).getInBackoff();
  }

  private boolean transferWithBackoff(ReplicaDriver replica, int nodeId) {
    if (!transferLeadership(replica, nodeId, LoopEvent.LEADER_BALANCED)) {
      return false;
    }
    long nowNanos = context.getNowNanos();
    Transfer last = transfersByGroup.get(replica.getGroup());
    long backoffNanos =
        last == null || nowNanos - last.startNanos() > 2 * MAX_BACKOFF_NANOS
            ? MIN_BACKOFF_NANOS
            : Math.min(2 * last.backoffNanos(), MAX_BACKOFF_NANOS);
    transfersByGroup.put(replica.getGroup(), new Transfer(nowNanos, backoffNanos));
    return true;
  }

  /** Starts up to maxCount transfers of the leaders in filter, the most expensive first. */
  private void evacuateLeaders(Predicate<ReplicaDriver> filter, int maxCount) {
    Map<Integer, Double> addedCostsByNodeId = new HashMap<>();
    int count = 0;
    for (ReplicaDriver replica : listLeaders().reversed()) {
      if (count == maxCount || !filter.test(replica)) {
        continue;
      }
      for (int nodeId : listSuccessors(replica, addedCostsByNodeId)) {
        if (transferLeadership(replica, nodeId, LoopEvent.LEADER_EVACUATED)) {
          double cost = Math.max(MIN_EVACUATION_COST, createRule(replica).getCost());
          addedCostsByNodeId.merge(nodeId, cost, Double::sum);
          count++;
          break;
        }
      }
    }
  }

  /** Returns the voters that accept leadership: the least busy first, those in backoff last. */
  private List<Integer> listSuccessors(
      ReplicaDriver replica, Map<Integer, Double> addedCostsByNodeId) {
    List<Integer> nodeIds = new ArrayList<>(replica.getVoterIds());
    nodeIds.removeIf(nodeId -> getAcceptingNanos(replica, nodeId) < 0);
    // The sort is stable, so this breaks its ties.
    Collections.shuffle(nodeIds, context.getRandom());
    nodeIds.sort(
        Comparator.comparing((Integer id) -> replica.getPeerReports().getReport(id).getInBackoff())
            .thenComparingDouble(
                id -> getUtilization(replica, id) + addedCostsByNodeId.getOrDefault(id, 0.0)));
    return nodeIds;
  }

  private static double getUtilization(ReplicaDriver replica, int nodeId) {
    return replica.getPeerReports().getReport(nodeId).getUtilizationPercent() / 100.0;
  }

  private long getAcceptingNanos(ReplicaDriver replica, int nodeId) {
    return replica.getPeerReports().getAcceptingNanos(nodeId, context.getNowNanos());
  }

  private boolean transferLeadership(ReplicaDriver replica, int nodeId, LoopEvent event) {
    if (!replica.getComparison().permitsSuccessor(nodeId, getAcceptingNanos(replica, nodeId))
        || !replica.getRaft().transferLeadership(nodeId)) {
      return false;
    }
    replica.markRaftChanged();
    context.countEvent(event);
    return true;
  }

  private void completeHandover() {
    if (!handoverCallbacks.isEmpty()
        && (context.getNowNanos() - handoverDeadlineNanos >= 0
            || replicas.stream().noneMatch(this::awaitsSuccessor))) {
      List<Runnable> callbacks = List.copyOf(handoverCallbacks);
      handoverCallbacks.clear();
      callbacks.forEach(Runnable::run);
    }
  }

  /** Returns whether replica leads and a successor exists, as it does not if all nodes stop. */
  private boolean awaitsSuccessor(ReplicaDriver replica) {
    return replica.getRaft().isLeader()
        && replica.getVoterIds().stream()
            .anyMatch(nodeId -> getAcceptingNanos(replica, nodeId) >= 0);
  }
}
