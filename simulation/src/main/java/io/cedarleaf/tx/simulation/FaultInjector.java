package io.cedarleaf.tx.simulation;

import static io.cedarleaf.tx.simulation.RandomValues.chooseValue;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.raft.RaftMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;

/**
 * Injects overlapping random faults, each of which ends after a random time. A run uses only a
 * random subset of the kinds, so that rare combinations are not crowded out by the others.
 *
 * <p>Any number of nodes may be down, cut off or stalled at once. A {@link DataLossBudget} limits
 * the loss of durable data.
 */
final class FaultInjector {
  private static final long STALE_LEADER_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final List<Fault> DETECTABLE_LOSSES =
      List.of(
          Fault.CORRUPT_LOG,
          Fault.DAMAGED_STORE,
          Fault.MISSING_FILE,
          Fault.TRUNCATED_FILE,
          Fault.DAMAGE_IN_EVERY_GROUP,
          Fault.DAMAGE_IN_ONE_GROUP,
          Fault.EMPTY_DISK);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final long meanGapNanos;
  private final List<Fault> enabledFaults = new ArrayList<>();
  private final RepairSchedule repairs;
  private final NetworkFaults networkFaults;
  private final DiskFaults diskFaults;
  private final TwinFaults twinFaults;
  private boolean stopped;

  FaultInjector(
      SimulatedCluster cluster, RandomGenerator random, Duration meanGap, DataLossBudget budget) {
    this.cluster = cluster;
    this.random = random;
    this.meanGapNanos = meanGap.toNanos();
    repairs = new RepairSchedule(cluster.getEvents(), random, meanGapNanos);
    networkFaults = new NetworkFaults(cluster, random, repairs);
    diskFaults = new DiskFaults(cluster, random, repairs, budget);
    twinFaults = new TwinFaults(cluster, random, repairs, budget, networkFaults);
    double probability = chooseValue(random, List.of(0.15, 0.4, 1.0));
    while (enabledFaults.isEmpty()) {
      Arrays.stream(Fault.values())
          .filter(_ -> random.nextDouble() < probability)
          .forEach(enabledFaults::add);
    }

    if (budget.isUnbounded()) {
      // Half of the faults are of one kind of loss, so that the losses overlap.
      enabledFaults.addAll(
          Collections.nCopies(enabledFaults.size(), chooseValue(random, DETECTABLE_LOSSES)));
    }
  }

  void start() {
    cluster.getNodes().forEach(repairs::restartAfterExit);
    scheduleFault();
  }

  private void scheduleFault() {
    cluster
        .getEvents()
        .schedule(
            (long) (random.nextExponential() * meanGapNanos),
            () -> {
              if (!stopped) {
                injectFault(chooseValue(random, enabledFaults), chooseNode());
                scheduleFault();
              }
            });
  }

  /** Ends every fault, except for clock offsets, and starts every node. */
  void repairAll() {
    stopped = true;
    cluster.logEvent("all faults end");
    cluster.getNodes().forEach(node -> node.setDiskFull(false));
    repairs.repairAll();
    cluster.getNodes().forEach(SimulatedNode::cancelSyncFailure);
  }

  private void injectFault(Fault fault, SimulatedNode node) {
    if (enabledFaults.contains(Fault.OLD_DISK)) {
      diskFaults.saveDisk(chooseNode());
    }
    int group = chooseGroup();
    if (applyFault(fault, node, group)) {
      cluster.logEvent("%s (node %d, group %d)".formatted(fault, node.getId(), group));
      cluster.countEvent("fault_" + fault.name().toLowerCase(Locale.ROOT));
    }
  }

  /** Returns false if fault is not possible now. */
  private boolean applyFault(Fault fault, SimulatedNode node, int group) {
    boolean applied = true;
    switch (fault) {
      case KILL -> repairs.restartLater(node, SimulatedNode::kill);
      case REFUSED_CONNECTIONS -> refuseConnections(node);
      case POWER_LOSS -> repairs.restartLater(node, SimulatedNode::cutPower);
      case POWER_LOSS_ON_ALL ->
          cluster
              .getMachines()
              .forEach(each -> repairs.restartLater(each, SimulatedNode::cutPower));
      case GRACEFUL_RESTART -> node.stopGracefully();
      case PAUSE -> repairs.toggleFault(node::setPaused);
      case STALE_LEADER -> createStaleLeader(group);
      case ISOLATION -> networkFaults.partitionHosts(id -> id == node.getId(), true);
      case PARTITION -> networkFaults.partitionHosts(networkFaults.drawSide(), true);
      case ONE_WAY_PARTITION -> networkFaults.partitionHosts(networkFaults.drawSide(), false);
      case BLOCKED_LINK -> networkFaults.blockRandomLink(node.getId());
      case UNRELIABLE_NETWORK -> networkFaults.degradeNetwork();
      case LATE_MESSAGES -> networkFaults.delayMessages();
      case REPLAYED_MESSAGES -> networkFaults.replayMessages();
      case LOST_MESSAGES -> networkFaults.dropMessages();
      case CLOCK_JUMP -> {
        long boundMillis = chooseValue(random, List.of(100L, 10_000L, 86_400_000L));
        node.shiftClock(Duration.ofMillis(random.nextLong(-boundMillis, boundMillis)));
      }
      case FAILED_SYNC -> node.failNextSync();
      case FULL_DISK -> repairs.toggleFault(node::setDiskFull);
      case STALLED_DISK -> repairs.toggleFault(node::setDiskStalled);
      case CORRUPT_LOG -> applied = diskFaults.corruptLog(node, group);
      case DAMAGED_STORE -> applied = diskFaults.damageStore(node, group);
      case MISSING_FILE -> applied = diskFaults.deleteBlobFiles(node, group);
      case TRUNCATED_FILE -> applied = diskFaults.truncateBlobFile(node, group);
      case DAMAGE_IN_EVERY_GROUP -> applied = diskFaults.damageEveryGroup();
      case DAMAGE_IN_ONE_GROUP -> applied = diskFaults.damageReplicas(group);
      case EMPTY_DISK -> applied = diskFaults.wipeDisk(node);
      case OLD_DISK -> applied = diskFaults.rollBackDisk(node);
      case EMPTY_TWIN -> applied = twinFaults.startTwin(node, /* clonesDisk= */ false);
      case CLONED_TWIN -> applied = twinFaults.startTwin(node, /* clonesDisk= */ true);
      case DRAIN -> repairs.toggleFault(node::setDraining);
      case LEADER_CHANGES -> changeLeaders(random.nextInt(1, 30));
    }
    return applied;
  }

  /** Most nodes find node down. It may still run, as behind a firewall that rejects connections. */
  private void refuseConnections(SimulatedNode node) {
    if (random.nextBoolean()) {
      repairs.restartLater(node, SimulatedNode::kill);
    }
    for (SimulatedNode other : cluster.getNodes()) {
      if (other.getId() != node.getId() && random.nextInt(4) > 0) {
        other.reportNodeDown(node.getId());
      }
    }
  }

  private int chooseGroup() {
    return random.nextInt(cluster.getShardMap().getGroupCount());
  }

  /** Returns a node that has joined. It may have been decommissioned since. */
  private SimulatedNode chooseNode() {
    return cluster.getNode(random.nextInt(cluster.getMap().getNodesCount()));
  }

  /**
   * Pauses the leader of group until it is replaced, and then keeps that fact from it, while every
   * other message reaches it. A partition alone makes a leader step down before it is replaced.
   */
  private void createStaleLeader(int group) {
    int leaderId = cluster.findLeader(group).orElse(0);
    MessageRule rule =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(
                    RaftMessage.class,
                    raft ->
                        raft.getGroup() == group
                            && (raft.getTargetId() == leaderId || raft.getSourceId() == leaderId)));
    SimulatedNode leader = cluster.getNode(leaderId);
    leader.setPaused(true);
    repairs.repairAfter(STALE_LEADER_PAUSE_NANOS, () -> leader.setPaused(false));
    repairs.repairAfter(2 * STALE_LEADER_PAUSE_NANOS, rule::stop);
  }

  private void changeLeaders(int remainingCount) {
    int group = chooseGroup();
    cluster.requestLeader(
        group, chooseValue(random, Sharding.getReplicaNodes(cluster.getMap(), group)));
    if (remainingCount > 1 && !stopped) {
      cluster
          .getEvents()
          .schedule(random.nextLong(meanGapNanos / 5), () -> changeLeaders(remainingCount - 1));
    }
  }
}
