package io.cedarleaf.tx.server.loop.placement;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.cedarleaf.tx.api.proto.Slowness;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.health.CpuShare;
import io.cedarleaf.tx.server.health.SlownessDetector;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEnvironment;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.context.RecordHandlers;
import io.cedarleaf.tx.server.loop.disk.LoopDisk;
import io.cedarleaf.tx.server.loop.messaging.FrameBatcher;
import io.cedarleaf.tx.server.loop.messaging.FrameBudget;
import io.cedarleaf.tx.server.loop.replica.ReplicaDriver;
import io.cedarleaf.tx.server.proto.HealthProbe;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the delays and the CPU utilization of one loop, and probes the nodes of its groups. */
public final class HealthMonitor implements LoopComponent {
  private static final Logger logger = LoggerFactory.getLogger(HealthMonitor.class);

  /** The weight of one interval in the average utilization, which thus covers about a second. */
  private static final double SMOOTHING_FACTOR = 0.25;

  /** The same for the mean load, which covers about 3 s. */
  private static final double MEAN_SMOOTHING_FACTOR = 0.08;

  /** TCP's minimum. A lossy link stalls for this long about once a second, which few probes see. */
  private static final long RETRANSMISSION_TIMEOUT_NANOS = Duration.ofMillis(200).toNanos();

  /** Above this, threads wait for a core. */
  private static final double BUSY_CORE_UTILIZATION = 0.75;

  /** The timer is then 1 ms late on average, and a commit waits for its leaders several times. */
  private static final double DELAYED_LAG_SHARE = 0.1;

  private static final double MIN_CPU_SHARE = 0.01;

  /** With such a delay, even a saturated loop is a better leader. */
  static final long MIN_BLOCKED_NANOS = Duration.ofSeconds(1).toNanos();

  private final LoopContext context;
  private final LoopEnvironment environment;
  private final LoopDisk disk;
  private final FrameBatcher frameBatcher;
  private final FrameBudget frameBudget;
  private final Collection<ReplicaDriver> replicas;
  private final SlownessDetector detector = new SlownessDetector();
  private final CpuShare cpuShare = new CpuShare();
  private long intervalStartNanos;
  private long intervalLagNanos;
  private double utilization;
  private double stealShare;
  private double meanLoad;
  private long diskWaitNanos;

  /** The share of the time for which the timer is overdue. */
  private double lagShare;

  public HealthMonitor(
      LoopContext context,
      LoopEnvironment environment,
      LoopDisk disk,
      FrameBatcher frameBatcher,
      FrameBudget frameBudget,
      Collection<ReplicaDriver> replicas) {
    this.context = context;
    this.environment = environment;
    this.disk = disk;
    this.frameBatcher = frameBatcher;
    this.frameBudget = frameBudget;
    this.replicas = replicas;
    intervalStartNanos = context.getNowNanos();
  }

  /** Thread-safe. */
  public Slowness getSlowness() {
    return detector.getSlowness();
  }

  public long getDiskWaitNanos() {
    return diskWaitNanos;
  }

  /** Returns the other voters of replica that wait for their disk, and have a delay of 5 s. */
  public List<Integer> listBlockedDiskIds(ReplicaDriver replica) {
    return replica.getVoterIds().stream()
        .filter(replica.getPeerReports()::isWaitingForDisk)
        .filter(id -> detector.getPeerDiskDelayNanos(id) >= LoopDisk.PROGRESS_TIMEOUT_NANOS)
        .toList();
  }

  public boolean isSlow() {
    return detector.isSlow();
  }

  boolean isCpuSlow() {
    return getSlowness().getResource() == Slowness.Resource.CPU;
  }

  boolean isInBackoff() {
    return detector.isInBackoff(context.getTaskStartNanos());
  }

  boolean isBlocked() {
    return getSlowness().getDelayMillis() >= NANOSECONDS.toMillis(MIN_BLOCKED_NANOS);
  }

  /** Returns whether the loop makes its calls wait. */
  boolean isDelayed() {
    return lagShare > DELAYED_LAG_SHARE;
  }

  /** See {@link CpuShare}. */
  double getCpuShare() {
    return cpuShare.getShare();
  }

  /** Returns the delay that makes the loop slow if it has had no interruption, and else 0. */
  long getPersistentDelayMillis() {
    return detector.isPersistent() ? getSlowness().getDelayMillis() : 0;
  }

  /** See {@link SlownessDetector#isFarFaster}. */
  boolean isFarFaster(int nodeId) {
    return detector.isFarFaster(nodeId);
  }

  /** Returns the part of {@link #getLoad} that the loop's own work causes. */
  double getOwnLoad() {
    return utilization * (1 + lagShare);
  }

  /**
   * Returns a value from 0 to 2. The utilization tells light loads apart. Near saturation, or on a
   * shared core, only the lag of the timer still rises.
   */
  double getLoad() {
    // Steal time stretches all work, and is no part of the utilization. Nor is the wait for a
    // core, which only the lag shows.
    double busyShare =
        Math.max(
            utilization / Math.max(MIN_CPU_SHARE, 1 - stealShare),
            lagShare / CpuShare.SATURATED_LAG_SHARE);
    return Math.min(1, busyShare) + lagShare;
  }

  /** Like {@link #getLoad}, but a pause between two bursts does not count as room. */
  double getRecentLoad() {
    return Math.max(getLoad(), meanLoad);
  }

  @Override
  public void registerHandlers(RecordHandlers handlers) {
    handlers.addListener(RecordKind.HEALTH_PROBE, HealthProbe.parser(), this::receiveProbe);
  }

  @Override
  public void tick(long tickNumber) {
    long lagNanos = context.getTimer().getLagNanos();
    diskWaitNanos = disk.pollDelayNanos();
    // The store's threads need much CPU time, and the log's thread almost none.
    boolean mayWaitForCpu =
        environment.getCoreUtilization() > BUSY_CORE_UTILIZATION
            && diskWaitNanos < MIN_BLOCKED_NANOS;
    detector.addLocalSamples(
        Math.max(1, lagNanos), mayWaitForCpu ? disk.getSyncDelayNanos() : diskWaitNanos);
    intervalLagNanos += Math.max(0, lagNanos);
    // Probes share the frames of heartbeats. Without them, a warm-up does not count as slowness.
    if (context.isWarm() && tickNumber % context.getOptions().raft().heartbeatTicks() == 0) {
      sendProbes();
    }
    long nowNanos = context.getTaskStartNanos();
    if (nowNanos - intervalStartNanos >= SlownessDetector.INTERVAL_NANOS) {
      finishInterval(nowNanos);
    }
  }

  private void receiveProbe(int sourceId, int group, HealthProbe probe) {
    long nowNanos = context.getTaskStartNanos();
    if (!probe.hasDelays()) {
      HealthProbe reply = probe.toBuilder().setDelays(detector.getDelays()).build();
      frameBatcher.sendMessage(sourceId, RecordKind.HEALTH_PROBE, group, reply);
    } else if (probe.getIncarnation() == context.getIdentity().incarnation()) {
      long roundTripNanos = nowNanos - probe.getSentNanos();
      if (environment.pollPacketLoss(sourceId)) {
        roundTripNanos = Math.max(roundTripNanos, RETRANSMISSION_TIMEOUT_NANOS);
      }
      detector.addProbeReply(sourceId, roundTripNanos, probe.getDelays(), nowNanos);
    }
  }

  private void sendProbes() {
    HealthProbe probe =
        HealthProbe.newBuilder()
            .setIncarnation(context.getIdentity().incarnation())
            .setSentNanos(context.getTaskStartNanos())
            .build();
    var probedIds = new BitSet();
    probedIds.set(context.getNodeId());
    for (ReplicaDriver replica : replicas) {
      for (int nodeId : replica.getMemberIds()) {
        if (!probedIds.get(nodeId)) {
          probedIds.set(nodeId);
          frameBatcher.sendMessage(nodeId, RecordKind.HEALTH_PROBE, replica.getGroup(), probe);
        }
      }
    }
  }

  private void finishInterval(long nowNanos) {
    double sample = environment.pollCpuUtilization();
    utilization += SMOOTHING_FACTOR * (sample - utilization);
    stealShare += SMOOTHING_FACTOR * (environment.getStealShare() - stealShare);
    double lagSample = Math.min(1, (double) intervalLagNanos / (nowNanos - intervalStartNanos));
    lagShare += SMOOTHING_FACTOR * (lagSample - lagShare);
    boolean isLeading = replicas.stream().anyMatch(replica -> replica.getRaft().isLeader());
    cpuShare.addSample(utilization, lagShare, environment.getStealShare(), isLeading);
    meanLoad += MEAN_SMOOTHING_FACTOR * (getLoad() - meanLoad);
    intervalLagNanos = 0;
    intervalStartNanos = nowNanos;
    // The peers of a silent node are about to get its leaders.
    frameBudget.adjustDelayLimit(
        detector.hasSilentPeer(nowNanos) ? 1 : Math.max(sample, environment.getCoreUtilization()));
    boolean wasSlow = detector.isSlow();
    detector.finishInterval(sample, stealShare, nowNanos);
    int loopIndex = context.getIdentity().loopIndex();
    if (detector.isSlow() && !wasSlow) {
      context.countEvent(LoopEvent.SLOWNESS_DETECTED);
      logger.warn(
          "Loop {} is far slower than its peers, and hands over its leaderships: {} delay of {} ms",
          loopIndex,
          getSlowness().getResource(),
          getSlowness().getDelayMillis());
    } else if (wasSlow && !detector.isSlow()) {
      logger.info("Loop {} is no longer slow", loopIndex);
    }
  }
}
