package io.cedarleaf.tx.server.loop.placement;

import static io.cedarleaf.tx.server.loop.replica.TransferUrgency.PLANNED;
import static io.cedarleaf.tx.server.loop.replica.TransferUrgency.URGENT;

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
import io.cedarleaf.tx.server.loop.replica.TransferUrgency;
import io.cedarleaf.tx.server.loop.snapshot.SnapshotSender;
import io.cedarleaf.tx.server.proto.ReplicaReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;

/**
 * Sends replica reports and moves leadership: away from a loop that is slow, draining or about to
 * stop, and otherwise as {@link PlacementRule} permits. See docs/leader-placement.md.
 */
public final class LeaderBalancer implements LoopComponent {
  private static final int DRAIN_INTERVAL_TICKS = 10;

  /** How long a drain waits for slow starts. `node drain` waits for 120 s by default. */
  private static final long DRAIN_TIMEOUT_NANOS = Duration.ofSeconds(105).toNanos();

  /**
   * The load of both loops must reflect one move before the next. Not in ticks, because a saturated
   * loop skips most of those.
   */
  private static final long BALANCE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** An imbalance must last for this many intervals, so that a compaction moves no leader. */
  private static final int MIN_IMBALANCE_COUNT = 3;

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
  private final SuccessorSelector selector;
  private final FrameBatcher frameBatcher;
  private final SnapshotSender snapshotSender;
  private final Collection<ReplicaDriver> replicas;
  private final Map<Integer, Transfer> transfersByGroup = new HashMap<>();
  private final List<Runnable> handoverCallbacks = new ArrayList<>();
  private long lastBalanceNanos;
  private long lastReportNanos;
  private int imbalanceCount;
  private boolean isCatchingUp;
  private boolean isStarved;
  private boolean isAvoided;
  private boolean reportedSlow;
  private boolean stopping;
  private boolean draining;
  private long drainStartNanos;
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
    this.estimator = new LoadEstimator(context, health, callCountPoller, replicas);
    this.selector = new SuccessorSelector(context, health, estimator, slowStart);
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

  /** See {@link ReplicaDriver.Host#chooseSuccessor}. */
  public Optional<Integer> chooseSuccessor(
      ReplicaDriver replica, TransferUrgency urgency, IntPredicate filter) {
    Optional<Integer> successorId = selector.findSuccessor(replica, urgency, filter);
    successorId.ifPresent(
        nodeId ->
            estimator.recordTransfer(replica, nodeId, selector.getTargetCost(replica, nodeId)));
    return successorId;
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
    drainStartNanos = draining ? drainStartNanos : context.getNowNanos();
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
      isStarved = replicas.stream().anyMatch(this::isStarvedInGroup);
      reportedSlow = health.isSlow();
      cutLinkRule.updateDecision();
      replicas.forEach(this::sendReport);
      // mutation scrub-diverged-leader: delete statement
      evacuateLeaders((replica, _) -> replica.isQuarantined());
      // mutation disk-full-leader: delete statement
      evacuateLeaders((replica, _) -> replica.getSpace().isOwnShortageIgnored());
    }
    boolean isLeading = replicas.stream().anyMatch(replica -> replica.getRaft().isLeader());
    isAvoided = (isCatchingUp || isStarved || health.isSlow()) && !isLeading;
    long intervalNanos = context.getTaskStartNanos() - lastBalanceNanos;
    boolean isBalanceDue = intervalNanos >= BALANCE_INTERVAL_NANOS;
    if (isBalanceDue) {
      lastBalanceNanos = context.getTaskStartNanos();
      estimator.finishInterval(intervalNanos);
      slowStart.addProgress(
          BALANCE_INTERVAL_NANOS, isLeading, PlacementRule.isSaturated(health.getLoad()));
    }
    if (stopping) {
      evacuateLeaders((_, _) -> true);
      completeHandover();
    } else if (cutLinkRule.mustYield() && !draining) {
      // One node cannot lead all groups at a load that makes a loop yield.
      evacuateLeaders((replica, _) -> selector.listAcceptingIds(replica).size() > 1);
    } else if (draining && isDrainOverdue()) {
      evacuateLeaders((_, _) -> true);
    } else if (draining || health.isSlow()) {
      if (health.isSlow()) {
        evacuateLeaders(this::servesBetter);
      }
      if (draining && tickNumber % DRAIN_INTERVAL_TICKS == 0) {
        drainLeader();
      }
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

  /** A replica that has received the log but is still applying it could not serve as leader. */
  private static boolean isCaughtUp(ReplicaDriver replica) {
    return replica.isRunning()
        && !replica.getRaft().isRecovering()
        && !replica.isQuarantined()
        && !hasUnappliedBacklog(replica);
  }

  private static boolean hasUnappliedBacklog(ReplicaDriver replica) {
    RaftReplica raft = replica.getRaft();
    return raft.getCommitIndex() - raft.getAppliedIndex() > MAX_UNAPPLIED_COUNT;
  }

  private void sendReport(ReplicaDriver replica) {
    replica.getSpace().update();
    RaftReplica raft = replica.getRaft();
    boolean isDiskBlocked = health.getDiskWaitNanos() >= HealthMonitor.MIN_BLOCKED_NANOS;
    raft.reportDiskBlocked(context.getNodeId(), isDiskBlocked);
    int diskSeconds = disk.getSpaceMonitor().getRemainingSeconds();
    boolean isSpaceLow = diskSeconds < ReplicaDriver.AMPLE_DISK_SECONDS;
    ReplicaReport report =
        ReplicaReport.newBuilder()
            .setGroup(replica.getGroup())
            .setIndex(replica.getCompletedIndex())
            .setDiskSpace(disk.getSpaceMonitor().getSpace())
            .setHasSpareSpace(replica.getSpace().hasSpareSpace())
            .setRetentionSpaceLow(isSpaceLow)
            .setRemainingDiskSeconds(isSpaceLow ? diskSeconds : 0)
            .setDiskBlocked(isDiskBlocked)
            .setOnlyLoadsBlocked(disk.areOnlyLoadsBlocked())
            .setAcceptsLeadership(
                isCaughtUp(replica)
                    && context.isWarm()
                    && !health.isSlow()
                    && !stopping
                    && !draining
                    && !replica.getSpace().isOwnShortageIgnored()
                    && !cutLinkRule.mustYield())
            .setQuarantined(replica.isQuarantined())
            .setUnverifiedCopy(replica.getComparison().copyVerification.isPending())
            .setSlow(health.isSlow())
            .setInBackoff(health.isInBackoff() || isCatchingUp)
            .setLoadPercent((int) Math.round(100 * health.getRecentLoad()))
            .setCallRate(estimator.getCallRate(replica))
            .setSlowStartPercent(slowStart.getRemainingPercent())
            .setWithheldCpuPercent((int) Math.round(100 * (1 - health.getCpuShare())))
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
    List<ReplicaDriver> shards = leaders.stream().filter(each -> !isOracle(each)).toList();
    // The most expensive shard stays and gets room. It could overload any other loop too.
    List<ReplicaDriver> cheapShards = shards.subList(0, Math.max(0, shards.size() - 1));
    List<ReplicaDriver> candidates =
        leaders.stream()
            .filter(this::isMovable)
            .sorted(Comparator.comparing(this::isOracle))
            .toList();
    Function<ReplicaDriver, IntPredicate> filters =
        replica -> nodeId -> relievesLoop(replica, nodeId, cheapShards.contains(replica));
    if (candidates.stream()
        .anyMatch(
            each ->
                selector.findSuccessor(each, getUrgency(each), filters.apply(each)).isPresent())) {
      if (++imbalanceCount >= getMinImbalanceCount()) {
        imbalanceCount = 0;
        candidates.forEach(
            each -> transferWithBackoff(each, getUrgency(each), filters.apply(each)));
      }
      return;
    }
    imbalanceCount = 0;
    for (ReplicaDriver replica : PlacementRule.isLight(health.getLoad()) ? leaders : shards) {
      if (isMovable(replica)
          && transferWithBackoff(replica, PLANNED, nodeId -> permitsReturn(replica, nodeId))) {
        return;
      }
    }
  }

  /** A congested loop has less time before it refuses requests, and a starved one more evidence. */
  private int getMinImbalanceCount() {
    return !PlacementRule.isCongested(health.getLoad()) ? MIN_IMBALANCE_COUNT : isStarved ? 1 : 2;
  }

  private boolean isOracle(ReplicaDriver replica) {
    return replica.getGroup() == context.getShardMap().getMetadataGroup();
  }

  private boolean isOverloaded(ReplicaDriver replica) {
    return estimator.createRule(replica).isOverloaded();
  }

  private TransferUrgency getUrgency(ReplicaDriver replica) {
    return isOverloaded(replica) ? URGENT : PLANNED;
  }

  private boolean isStarvedInGroup(ReplicaDriver replica) {
    return selector.listAcceptingIds(replica).stream().anyMatch(id -> isStarvedBeside(replica, id));
  }

  /** Returns whether this loop delays its calls, and gets far less CPU time than nodeId. */
  private boolean isStarvedBeside(ReplicaDriver replica, int nodeId) {
    // mutation placement-starved-loop: replace `health.isDelayed()` with `false`
    return health.isDelayed()
        && PlacementRule.isStarved(selector.getCpuShareRatio(replica, nodeId));
  }

  /**
   * An overloaded loop is worse than one that was slow or starved earlier. A hot shard and the
   * oracle, whose transfer delays every commit, leave only a starved loop.
   */
  private boolean relievesLoop(ReplicaDriver replica, int nodeId, boolean isCheap) {
    // A new process is saturated by its first leader, and warms up only by keeping it.
    if (selector.isColderThan(replica, nodeId) && listLeaders().size() == 1) {
      return false;
    }
    PlacementRule rule = estimator.createRule(replica);
    double targetLoad = selector.getTargetLoad(replica, nodeId);
    return (rule.isOverloaded() || isStable(replica, nodeId))
        && ((isCheap && rule.relievesLoop(targetLoad))
            || (!isOracle(replica)
                && !estimator.isHot(replica)
                && rule.relievesOverloadedLoop(targetLoad))
            || (isStarvedBeside(replica, nodeId) && rule.relievesStarvedLoop(targetLoad)));
  }

  private boolean permitsReturn(ReplicaDriver replica, int nodeId) {
    return nodeId == Sharding.getTargetNodes(context.getMap(), replica.getGroup()).getFirst()
        && isStable(replica, nodeId)
        && (beginsSlowStart(replica, nodeId)
            || estimator
                .createRule(replica)
                .permitsReturn(selector.getTargetLoad(replica, nodeId)));
  }

  /** Returns whether nodeId would serve the group of replica better than this slow loop does. */
  private boolean servesBetter(ReplicaDriver replica, int nodeId) {
    if (!health.isFarFaster(nodeId)) {
      return false;
    }
    boolean isNeededForQuorum =
        selector.listAcceptingIds(replica).size() <= replica.getVoterIds().size() / 2;
    PlacementRule rule = estimator.createRule(replica);
    // A lasting delay is worse than a process in slow start, which is then only ranked lower.
    long delayMillis = health.getPersistentDelayMillis();
    double targetLoad =
        delayMillis > 0
            ? estimator.getPeerLoad(replica, nodeId)
            : selector.getTargetLoad(replica, nodeId);
    return health.isBlocked()
        || (health.isCpuSlow() && rule.relievesSlowCpu(targetLoad))
        || rule.permitsEvacuation(targetLoad, isNeededForQuorum, delayMillis);
  }

  /** A successor would repeat a snapshot, which only an overloaded loop accepts. */
  private boolean isMovable(ReplicaDriver replica) {
    Transfer last = transfersByGroup.get(replica.getGroup());
    // mutation placement-overloaded-snapshot-sender: replace `isOverloaded(replica)` with `false`
    // mutation membership-balancer-snapshot-receiver: replace
    // `!hasLaggingSnapshotReceiver(replica)` with `true`
    return (last == null || context.getNowNanos() - last.startNanos() >= last.backoffNanos())
        && ((isOverloaded(replica) && !hasCheaperRelief(replica))
            || (!snapshotSender.isSending(replica) && !hasLaggingSnapshotReceiver(replica)));
  }

  /** A move discards a running snapshot, so a repair under a lasting overload would never end. */
  private boolean hasCheaperRelief(ReplicaDriver replica) {
    // mutation placement-snapshot-ends: replace statement with `return false;`
    return snapshotSender.isSending(replica)
        && listLeaders().stream().anyMatch(each -> each != replica && !isOracle(each));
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
    return selector.getAcceptingNanos(replica, nodeId) >= STABLE_NANOS
        && !replica.getPeerReports().getReport(nodeId).getInBackoff()
        && !PlacementRule.isPeerStarved(selector.getCpuShareRatio(replica, nodeId));
  }

  private boolean transferWithBackoff(
      ReplicaDriver replica, TransferUrgency urgency, IntPredicate filter) {
    if (!replica.transferLeadership(urgency, filter)) {
      return false;
    }
    context.countEvent(LoopEvent.LEADER_BALANCED);
    long nowNanos = context.getNowNanos();
    Transfer last = transfersByGroup.get(replica.getGroup());
    long backoffNanos =
        last == null || nowNanos - last.startNanos() > 2 * MAX_BACKOFF_NANOS
            ? MIN_BACKOFF_NANOS
            : Math.min(2 * last.backoffNanos(), MAX_BACKOFF_NANOS);
    transfersByGroup.put(replica.getGroup(), new Transfer(nowNanos, backoffNanos));
    return true;
  }

  /** Returns the replicas that lead: the most expensive shard first, and the oracle last. */
  private List<ReplicaDriver> listEvacuationOrder() {
    // A new oracle starts up to 2 s ahead of its clock. Until that has caught up, it cannot skip
    // the read ceiling of a shard whose leader changes.
    return listLeaders().reversed().stream().sorted(Comparator.comparing(this::isOracle)).toList();
  }

  /** Starts all transfers that pass filter, which gets a leader and the ID of a successor. */
  private void evacuateLeaders(BiPredicate<ReplicaDriver, Integer> filter) {
    for (ReplicaDriver replica : listEvacuationOrder()) {
      evacuateLeader(replica, URGENT, nodeId -> filter.test(replica, nodeId));
    }
  }

  private boolean isDrainOverdue() {
    return context.getTaskStartNanos() - drainStartNanos >= DRAIN_TIMEOUT_NANOS;
  }

  /** Starts at most one transfer. While a voter is in slow start, it only warms that one up. */
  private void drainLeader() {
    boolean isShardWaiting = false;
    for (ReplicaDriver replica : listEvacuationOrder()) {
      boolean hasColdVoter =
          replica.getVoterIds().stream()
              .anyMatch(nodeId -> selector.isInSlowStart(replica, nodeId));
      IntPredicate filter = nodeId -> !hasColdVoter || permitsEarlyDrain(replica, nodeId);
      if ((isShardWaiting && isOracle(replica)) || evacuateLeader(replica, PLANNED, filter)) {
        return;
      }
      isShardWaiting |= hasColdVoter;
    }
  }

  private boolean permitsEarlyDrain(ReplicaDriver replica, int nodeId) {
    boolean isCold = selector.isInSlowStart(replica, nodeId);
    return beginsSlowStart(replica, nodeId)
        || (!(isCold && estimator.isHot(replica))
            && estimator
                .createRule(replica)
                .permitsEarlyDrain(selector.getTargetLoad(replica, nodeId), isCold));
  }

  private boolean beginsSlowStart(ReplicaDriver replica, int nodeId) {
    return selector.isFirstGroup(replica, nodeId)
        && !PlacementRule.isSaturated(estimator.getPeerLoad(replica, nodeId));
  }

  private boolean evacuateLeader(
      ReplicaDriver replica, TransferUrgency urgency, IntPredicate filter) {
    boolean isStarted = replica.transferLeadership(urgency, filter);
    if (isStarted) {
      context.countEvent(LoopEvent.LEADER_EVACUATED);
    }
    return isStarted;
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
    return replica.getRaft().isLeader() && !selector.listAcceptingIds(replica).isEmpty();
  }
}
