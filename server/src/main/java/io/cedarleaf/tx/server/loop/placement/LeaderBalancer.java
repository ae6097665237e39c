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
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;

/**
 * Sends replica reports and moves leadership: away from a loop that is slow, draining or about to
 * stop, and otherwise as {@link PlacementRule} permits. See docs/leader-placement.md.
 */
public final class LeaderBalancer implements LoopComponent {
  private static final int DRAIN_INTERVAL_TICKS = 10;

  /**
   * The load of both loops must reflect one move before the next. Not in ticks, because a saturated
   * loop skips most of those.
   */
  private static final long BALANCE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** An imbalance must last for this many intervals, so that a compaction moves no leader. */
  private static final int MIN_IMBALANCE_COUNT = 3;

  /** Two shards for each loop of a triple, and the metadata group. */
  private static final int MAX_FEW_REPLICA_COUNT = 7;

  private static final int MAX_UNAPPLIED_COUNT = 256;

  /** The ticks of a busy loop are late, and its reports would expire. */
  private static final long MAX_REPORT_INTERVAL_NANOS = Duration.ofMillis(600).toNanos();

  /** How long a node must have accepted leadership before balancing gives it any. */
  private static final long STABLE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long MIN_BACKOFF_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofSeconds(64).toNanos();
  private static final long HANDOVER_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** A group's last transfer. The backoff doubles while leadership keeps coming back. */
  private record Transfer(long startNanos, long backoffNanos) {}

  private final LoopContext context;
  private final LoopDisk disk;
  private final HealthMonitor health;
  private final LoadEstimator estimator;
  private final CutLinkRule cutLinkRule;
  private final SlowStart slowStart = new SlowStart();
  private final FrameBatcher frameBatcher;
  private final SnapshotSender snapshotSender;
  private final Collection<ReplicaDriver> replicas;
  private final Map<Integer, Transfer> transfersByGroup = new HashMap<>();
  private final List<Runnable> handoverCallbacks = new ArrayList<>();
  private long lastBalanceNanos;
  private long lastReportNanos;
  private int imbalanceCount;
  private boolean isCatchingUp;
  private boolean isAvoided;
  private boolean reportedSlow;
  private boolean stopping;
  private boolean draining;
  private OptionalLong drainObservedNanos = OptionalLong.empty();
  private long handoverDeadlineNanos;

  public LeaderBalancer(
      LoopContext context,
      LoopDisk disk,
      HealthMonitor health,
      FrameBatcher frameBatcher,
      SnapshotSender snapshotSender,
      IntUnaryOperator callCountPoller,
      Supplier<List<Integer>> cutNodeIds,
      Collection<ReplicaDriver> replicas) {
    this.context = context;
    this.health = health;
    this.estimator = new LoadEstimator(health, callCountPoller);
    this.cutLinkRule = new CutLinkRule(context, health, cutNodeIds);
    this.disk = disk;
    this.frameBatcher = frameBatcher;
    this.snapshotSender = snapshotSender;
    this.replicas = replicas;
    lastBalanceNanos = context.getNowNanos();
    lastReportNanos = lastBalanceNanos;
  }

  /** Returns whether clients should prefer other nodes: this loop would only delay their calls. */
  public boolean isAvoided() {
    return isAvoided;
  }

  public void handOverLeadership(Runnable callback) {
    stopping = true;
    handoverDeadlineNanos = context.getNowNanos() + HANDOVER_TIMEOUT_NANOS;
    handoverCallbacks.add(callback);
    replicas.forEach(this::sendReport);
  }

  /** Returns whether this node is about to stop, after a drain or a signal. */
  public boolean isDraining() {
    // mutation operator-stop-stopping-node: delete `|| stopping`
    return draining || stopping;
  }

  /** observedNanos is when the sender saw this node's status. The latest such time wins. */
  public void setDraining(boolean value, long observedNanos) {
    // mutation late-drain: replace condition with `false`
    if (drainObservedNanos.isPresent() && observedNanos - drainObservedNanos.getAsLong() < 0) {
      return;
    }
    drainObservedNanos = OptionalLong.of(observedNanos);
    draining = value;
    replicas.forEach(this::sendReport);
  }

  @Override
  public void tick(long tickNumber) {
    boolean spaceChanged = disk.getSpaceMonitor().measureSpace();
    if (spaceChanged
        || tickNumber % PeerReports.REPORT_INTERVAL_TICKS == 0
        || context.getTaskStartNanos() - lastReportNanos >= MAX_REPORT_INTERVAL_NANOS
        || reportedSlow != health.isSlow()) {
      lastReportNanos = context.getTaskStartNanos();
      isCatchingUp = replicas.stream().anyMatch(LeaderBalancer::isCatchingUp);
      reportedSlow = health.isSlow();
      cutLinkRule.updateDecision();
      replicas.forEach(this::sendReport);
      // mutation scrub-diverged-leader: delete statement
      evacuateLeaders((replica, _) -> replica.isQuarantined(), Integer.MAX_VALUE);
    }
    isAvoided =
        (isCatchingUp || health.isSlow())
            && replicas.stream().noneMatch(replica -> replica.getRaft().isLeader());
    boolean isBalanceDue = context.getTaskStartNanos() - lastBalanceNanos >= BALANCE_INTERVAL_NANOS;
    if (isBalanceDue) {
      lastBalanceNanos = context.getTaskStartNanos();
      estimator.finishInterval(replicas);
      slowStart.countLeaders(replicas, lastBalanceNanos);
    }
    if (stopping) {
      evacuateLeaders((_, _) -> true, Integer.MAX_VALUE);
      completeHandover();
    } else if (cutLinkRule.mustYield() && !draining) {
      // One node cannot lead all groups at a load that makes a loop yield.
      evacuateLeaders((replica, _) -> listSuccessors(replica).size() > 1, Integer.MAX_VALUE);
    } else if (draining) {
      if (health.isSlow() || tickNumber % DRAIN_INTERVAL_TICKS == 0) {
        evacuateLeaders((_, _) -> true, 1);
      }
    } else if (health.isSlow()) {
      evacuateLeaders(this::servesBetter, Integer.MAX_VALUE);
    } else if (isBalanceDue) {
      balanceLeaders();
    }
  }

  /** Returns whether replica receives or applies a backlog, for which its loop has little time. */
  private static boolean isCatchingUp(ReplicaDriver replica) {
    return replica.hasLeaderOrTransfer()
        && !replica.isMoveTarget()
        && (replica.isRecovering() || (replica.isRunning() && hasUnappliedBacklog(replica)));
  }

  private static boolean hasUnappliedBacklog(ReplicaDriver replica) {
    RaftReplica raft = replica.getRaft();
    return raft.getCommitIndex() - raft.getAppliedIndex() > MAX_UNAPPLIED_COUNT;
  }

  private void sendReport(ReplicaDriver replica) {
    replica.updateDiskShortage();
    RaftReplica raft = replica.getRaft();
    boolean isDiskBlocked = health.getDiskWaitNanos() >= HealthMonitor.MIN_BLOCKED_NANOS;
    raft.reportDiskBlocked(context.getNodeId(), isDiskBlocked);
    // A replica that has received the log but is still applying it could not serve as leader.
    boolean caughtUp =
        replica.isRunning()
            && !raft.isRecovering()
            && !replica.isQuarantined()
            && !hasUnappliedBacklog(replica);
    int diskSeconds = disk.getSpaceMonitor().getRemainingSeconds();
    boolean isSpaceLow = diskSeconds < ReplicaDriver.AMPLE_DISK_SECONDS;
    ReplicaReport report =
        ReplicaReport.newBuilder()
            .setGroup(replica.getGroup())
            .setIndex(replica.getCompletedIndex())
            .setDiskSpace(disk.getSpaceMonitor().getSpace())
            .setRetentionSpaceLow(isSpaceLow)
            .setRemainingDiskSeconds(isSpaceLow ? diskSeconds : 0)
            .setDiskBlocked(isDiskBlocked)
            .setOnlyLoadsBlocked(disk.areOnlyLoadsBlocked())
            .setAcceptsLeadership(
                caughtUp
                    && context.isWarm()
                    && !health.isSlow()
                    && !stopping
                    && !draining
                    && !cutLinkRule.mustYield())
            .setQuarantined(replica.isQuarantined())
            .setUnverifiedCopy(replica.getComparison().copyVerification.isPending())
            .setSlow(health.isSlow())
            .setInBackoff(health.isInBackoff() || isCatchingUp)
            .setLoadPercent((int) Math.round(100 * health.getLoad()))
            .build();
    for (int nodeId : replica.getMemberIds()) {
      if (nodeId != context.getNodeId()) {
        frameBatcher.sendMessage(nodeId, RecordKind.REPLICA_REPORT, report.getGroup(), report);
      }
    }
  }

  /** Returns the replicas that lead, cheapest first. */
  private List<ReplicaDriver> listLeaders() {
    return replicas.stream()
        .filter(replica -> replica.getRaft().isLeader())
        .sorted(Comparator.comparingDouble(estimator::getCost))
        .toList();
  }

  /** Relieves this loop once an imbalance has lasted, or else returns at most one leader. */
  private void balanceLeaders() {
    List<ReplicaDriver> leaders = listLeaders();
    // A transfer of the oracle would delay every commit.
    int metadataGroup = context.getShardMap().getMetadataGroup();
    List<ReplicaDriver> shards =
        leaders.stream().filter(replica -> replica.getGroup() != metadataGroup).toList();
    // The most expensive shard stays and gets room. It could overload any other loop too.
    // But loops with few replicas have nothing else to move off a host that withholds its cores.
    boolean releasesLastShard =
        shards.size() == 1 && replicas.size() <= MAX_FEW_REPLICA_COUNT && health.isStarved();
    int keptCount = releasesLastShard ? 0 : 1;
    List<ReplicaDriver> candidates =
        shards.stream()
            .limit(Math.max(0, shards.size() - keptCount))
            .filter(this::isMovable)
            .toList();
    if (candidates.stream().anyMatch(replica -> findRelievingNode(replica).isPresent())) {
      if (++imbalanceCount >= MIN_IMBALANCE_COUNT) {
        imbalanceCount = 0;
        relieveLoop(candidates);
      }
      return;
    }
    imbalanceCount = 0;
    for (ReplicaDriver replica : PlacementRule.isLight(health.getLoad()) ? leaders : shards) {
      int preferredId = Sharding.getTargetNodes(context.getMap(), replica.getGroup()).getFirst();
      if (isMovable(replica)
          && isStable(replica, preferredId)
          && estimator
              .createRule(replica)
              .permitsReturn(estimator.getPeerLoad(replica, preferredId))
          && transferWithBackoff(replica, preferredId)) {
        return;
      }
    }
  }

  private void relieveLoop(List<ReplicaDriver> candidates) {
    for (ReplicaDriver replica : candidates) {
      findRelievingNode(replica)
          .filter(id -> slowStart.permitsTransfer(id, estimator.createRule(replica).isOverloaded()))
          .filter(id -> transferWithBackoff(replica, id))
          .ifPresent(slowStart::recordTransfer);
    }
  }

  /** An overloaded loop is worse than one that was slow earlier, so it ignores a backoff. */
  private Optional<Integer> findRelievingNode(ReplicaDriver replica) {
    PlacementRule rule = estimator.createRule(replica);
    return listSuccessors(replica).stream()
        .filter(nodeId -> rule.isOverloaded() || isStable(replica, nodeId))
        .filter(nodeId -> rule.relievesLoop(estimator.getPeerLoad(replica, nodeId)))
        .findFirst();
  }

  /** Returns whether nodeId would serve the group of replica better than this slow loop does. */
  private boolean servesBetter(ReplicaDriver replica, int nodeId) {
    if (!health.isFarFaster(nodeId)) {
      return false;
    }
    List<Integer> voterIds = replica.getVoterIds();
    long healthyCount = voterIds.stream().filter(id -> getAcceptingNanos(replica, id) >= 0).count();
    PlacementRule rule = estimator.createRule(replica);
    double targetLoad = estimator.getPeerLoad(replica, nodeId);
    return health.isBlocked()
        || (health.isCpuSlow() && rule.relievesSlowCpu(targetLoad))
        || rule.permitsEvacuation(
            targetLoad, healthyCount <= voterIds.size() / 2, health.isPersistentlySlow());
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

  /**
   * Starts up to maxCount transfers, the most expensive shard first and the oracle last. filter
   * gets a leader and the ID of a successor.
   */
  private void evacuateLeaders(BiPredicate<ReplicaDriver, Integer> filter, int maxCount) {
    List<ReplicaDriver> leaders = new ArrayList<>(listLeaders().reversed());
    // A new oracle starts up to 2 s ahead of its clock. Until that has caught up, it cannot skip
    // the
    // read ceiling of a shard whose leader changes.
    int metadataGroup = context.getShardMap().getMetadataGroup();
    leaders.sort(Comparator.comparing(replica -> replica.getGroup() == metadataGroup));
    int count = 0;
    for (ReplicaDriver replica : leaders) {
      for (int nodeId : listSuccessors(replica)) {
        if (count < maxCount
            && filter.test(replica, nodeId)
            && transferLeadership(replica, nodeId, LoopEvent.LEADER_EVACUATED)) {
          count++;
          break;
        }
      }
    }
  }

  /** Returns the voters that accept leadership: the least busy first, those in backoff last. */
  private List<Integer> listSuccessors(ReplicaDriver replica) {
    List<Integer> nodeIds = new ArrayList<>(replica.getVoterIds());
    nodeIds.removeIf(nodeId -> getAcceptingNanos(replica, nodeId) < 0);
    // The sort is stable, so this breaks its ties by group.
    Collections.rotate(nodeIds, replica.getGroup());
    nodeIds.sort(
        Comparator.comparing((Integer id) -> replica.getPeerReports().getReport(id).getInBackoff())
            .thenComparingDouble(id -> estimator.getPeerLoad(replica, id)));
    return nodeIds;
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
    estimator.recordTransfer(replica, nodeId);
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
