package io.cedarleaf.tx.simulation;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.raft.proto.RaftMessage;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import io.cedarleaf.tx.server.proto.SnapshotMessage;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.TransactionMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Injects overlapping random faults, each of which ends after a random time. A run uses only a
 * random subset of the kinds, so that rare combinations are not crowded out by the others.
 *
 * <p>Any number of nodes may be down, cut off or stalled at once. Only a minority of any group has
 * lost durable data at a time: a node counts as such until all its replicas have recovered.
 */
final class FaultInjector {
  private static final long STALE_LEADER_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final long meanGapNanos;
  private final List<Fault> enabledFaults = new ArrayList<>();
  private final Set<Repair> pendingRepairs = new LinkedHashSet<>();
  private final Map<Integer, NodeDisk> oldDisksByNodeId = new HashMap<>();
  // Damaged while running, and not yet restarted.
  private final Set<Integer> latentDamageNodeIds = new TreeSet<>();
  private final Set<Integer> damagedNodeIds = new TreeSet<>();
  private boolean stopped;

  FaultInjector(SimulatedCluster cluster, RandomGenerator random, Duration meanGap) {
    this.cluster = cluster;
    this.network = cluster.getNetwork();
    this.random = random;
    this.meanGapNanos = meanGap.toNanos();
    double probability = chooseValue(List.of(0.15, 0.4, 1.0));
    while (enabledFaults.isEmpty()) {
      Arrays.stream(Fault.values())
          .filter(_ -> random.nextDouble() < probability)
          .forEach(enabledFaults::add);
    }
    cluster.getNodes().forEach(node -> node.setExitListener(() -> repairLater(node::start)));
  }

  void start() {
    cluster
        .getEvents()
        .schedule(
            (long) (random.nextExponential() * meanGapNanos),
            () -> {
              if (!stopped) {
                injectFault(chooseValue(enabledFaults), chooseNode());
                start();
              }
            });
  }

  /** Ends every fault, except for clock offsets, and starts every node. */
  void repairAll() {
    stopped = true;
    cluster.logEvent("all faults end");
    cluster.getNodes().forEach(node -> node.setDiskFull(false));
    while (!pendingRepairs.isEmpty()) {
      List.copyOf(pendingRepairs).forEach(Repair::run);
    }
    cluster.getNodes().forEach(SimulatedNode::cancelSyncFailure);
  }

  private void injectFault(Fault fault, SimulatedNode node) {
    if (enabledFaults.contains(Fault.OLD_DISK)) {
      SimulatedNode imaged = chooseNode();
      if (!latentDamageNodeIds.contains(imaged.getId())) {
        oldDisksByNodeId.put(imaged.getId(), imaged.copyDisk());
      }
    }
    boolean losesData =
        fault == Fault.CORRUPT_LOG || fault == Fault.EMPTY_DISK || fault == Fault.OLD_DISK;
    if ((fault == Fault.OLD_DISK && !oldDisksByNodeId.containsKey(node.getId()))
        || (losesData && !admitDataLoss(node))) {
      return;
    }
    cluster.logEvent(fault + " (node " + node.getId() + ")");
    cluster.countEvent("fault_" + fault.name().toLowerCase(Locale.ROOT));
    switch (fault) {
      case KILL -> restartLater(node, SimulatedNode::kill);
      case POWER_LOSS -> restartLater(node, SimulatedNode::cutPower);
      case POWER_LOSS_ON_ALL ->
          cluster.getNodes().forEach(each -> restartLater(each, SimulatedNode::cutPower));
      case GRACEFUL_RESTART -> node.stopGracefully();
      case PAUSE -> toggleFault(node::setPaused);
      case STALE_LEADER -> createStaleLeader(random.nextInt(cluster.getConfig().shardCount() + 1));
      case ISOLATION -> blockLinks(id -> id == node.getId(), true);
      case PARTITION -> blockLinks(drawSide(), true);
      case ONE_WAY_PARTITION -> blockLinks(drawSide(), false);
      case BLOCKED_LINK -> blockLink(node.getId(), random.nextInt(cluster.getHostCount()));
      case UNRELIABLE_NETWORK -> degradeNetwork();
      case LATE_MESSAGES -> releaseLater(network.holdMessages(drawMessageFilter()));
      case REPLAYED_MESSAGES -> releaseLater(network.copyMessages(drawMessageFilter()));
      case LOST_MESSAGES -> repairLater(network.dropMessages(drawMessageFilter())::stop);
      case CLOCK_JUMP -> {
        long boundMillis = chooseValue(List.of(100L, 10_000L, 86_400_000L));
        node.shiftClock(Duration.ofMillis(random.nextLong(-boundMillis, boundMillis)));
      }
      case FAILED_SYNC -> node.failNextSync();
      case FULL_DISK -> toggleFault(node::setDiskFull);
      case STALLED_DISK -> toggleFault(node::setDiskStalled);
      case CORRUPT_LOG -> corruptLog(node);
      case EMPTY_DISK -> {
        restartLater(node, SimulatedNode::kill);
        node.wipeDisk();
      }
      case OLD_DISK -> {
        restartLater(node, SimulatedNode::kill);
        node.replaceDisk(Objects.requireNonNull(oldDisksByNodeId.get(node.getId())));
      }
      case DRAIN -> toggleFault(node::setDraining);
      case LEADER_CHANGES -> changeLeaders(random.nextInt(1, 30));
    }
  }

  /** Returns a node that has joined. It may have been decommissioned since. */
  private SimulatedNode chooseNode() {
    return cluster.getNode(random.nextInt(cluster.getMap().getNodesCount()));
  }

  /** Returns whether node may lose its data now, and if so records that it does. */
  boolean admitDataLoss(SimulatedNode node) {
    damagedNodeIds.removeIf(
        id -> !latentDamageNodeIds.contains(id) && isRepaired(cluster.getNode(id)));
    ClusterConfig config = cluster.getConfig();
    int maxCount = Math.min(config.replicaCount() / 2, config.hasMoves() ? 1 : Integer.MAX_VALUE);
    if (!damagedNodeIds.contains(node.getId()) && damagedNodeIds.size() >= maxCount) {
      return false;
    }
    damagedNodeIds.add(node.getId());
    return true;
  }

  private boolean isRepaired(SimulatedNode node) {
    return node.canStart()
        ? node.isReady()
            && node.getReplicaStatuses().stream().noneMatch(ReplicaStatus::getRecovering)
        : SimulatedOperator.listGroups(cluster.getMap(), node.getId()).isEmpty();
  }

  /** The damage is found by a read of old entries, or else at the next start. */
  private void corruptLog(SimulatedNode node) {
    if (latentDamageNodeIds.add(node.getId())) {
      node.corruptLog();
      repairLater(
          () -> {
            restartLater(node, SimulatedNode::kill);
            latentDamageNodeIds.remove(node.getId());
          });
    }
  }

  /**
   * Pauses the leader of group until it is replaced, and then keeps that fact from it, while every
   * other message reaches it. A partition alone makes a leader step down before it is replaced.
   */
  private void createStaleLeader(int group) {
    int leaderId = cluster.findLeader(group).orElse(0);
    MessageRule rule =
        network.dropMessages(
            Envelope.matching(
                RaftMessage.class,
                raft ->
                    raft.getGroup() == group
                        && (raft.getTargetId() == leaderId || raft.getSourceId() == leaderId)));
    SimulatedNode leader = cluster.getNode(leaderId);
    leader.setPaused(true);
    repairAfter(STALE_LEADER_PAUSE_NANOS, () -> leader.setPaused(false));
    repairAfter(2 * STALE_LEADER_PAUSE_NANOS, rule::stop);
  }

  private void changeLeaders(int remainingCount) {
    int group = random.nextInt(cluster.getConfig().shardCount() + 1);
    cluster.requestLeader(group, chooseValue(Sharding.getReplicaNodes(cluster.getMap(), group)));
    if (remainingCount > 1 && !stopped) {
      cluster
          .getEvents()
          .schedule(random.nextLong(meanGapNanos / 5), () -> changeLeaders(remainingCount - 1));
    }
  }

  private void restartLater(SimulatedNode node, Consumer<SimulatedNode> stop) {
    stop.accept(node);
    repairLater(node::start);
  }

  private void toggleFault(Consumer<Boolean> setter) {
    setter.accept(true);
    repairLater(() -> setter.accept(false));
  }

  private Predicate<Integer> drawSide() {
    int hostMask = random.nextInt();
    return hostId -> (hostMask >> hostId & 1) == 1;
  }

  /** Cuts the hosts on side off from the others. Half the time, clients still reach every node. */
  private void blockLinks(Predicate<Integer> side, boolean bothDirections) {
    int hostCount = random.nextBoolean() ? cluster.getHostCount() : cluster.getNodes().size();
    List<Consumer<Boolean>> links = new ArrayList<>();
    for (int sourceId = 0; sourceId < hostCount; sourceId++) {
      for (int targetId = 0; targetId < hostCount; targetId++) {
        if (side.test(sourceId) != side.test(targetId) && (bothDirections || side.test(sourceId))) {
          links.add(createLinkSetter(sourceId, targetId));
        }
      }
    }
    toggleFault(blocked -> links.forEach(link -> link.accept(blocked)));
  }

  private void blockLink(int sourceId, int targetId) {
    toggleFault(createLinkSetter(sourceId, targetId));
  }

  private Consumer<Boolean> createLinkSetter(int sourceId, int targetId) {
    return blocked -> {
      if (blocked) {
        network.blockLink(sourceId, targetId);
      } else {
        network.unblockLink(sourceId, targetId);
      }
    };
  }

  private void degradeNetwork() {
    List<Double> probabilities = List.of(0.0, 0.01, 0.05, 0.3);
    network.setConditions(
        new SimulatedNetwork.Conditions(
            chooseValue(probabilities),
            chooseValue(probabilities),
            chooseValue(probabilities),
            chooseValue(probabilities) / 3));
    repairLater(() -> network.setConditions(SimulatedNetwork.Conditions.RELIABLE));
  }

  /** Selects one kind of message, so that it is disturbed while everything else makes progress. */
  private Predicate<Envelope> drawMessageFilter() {
    Call.BodyCase callKind = chooseValue(List.of(Call.BodyCase.values()));
    RaftMessage.BodyCase raftKind = chooseValue(List.of(RaftMessage.BodyCase.values()));
    Predicate<Envelope> kind =
        switch (random.nextInt(11)) {
          case 0 -> Envelope.matching(Request.class, _ -> true);
          case 1 -> Envelope.matching(Response.class, _ -> true);
          case 2 -> Envelope.matching(SnapshotMessage.class, _ -> true);
          case 3 -> Envelope.matching(RaftMessage.class, raft -> raft.getBodyCase() == raftKind);
          case 10 -> Envelope.matching(MembershipMessage.class, _ -> true);
          case 4, 5 -> Envelope.matching(TransactionMessage.class, _ -> true);
          case 6 ->
              Envelope.matching(TransactionMessage.class, each -> each.getCall().hasValidate());
          case 7 ->
              Envelope.matching(TransactionMessage.class, each -> each.getCall().hasResolve());
          default ->
              Envelope.matching(
                  TransactionMessage.class, each -> each.getCall().getBodyCase() == callKind);
        };
    double probability = chooseValue(List.of(0.1, 0.5, 1.0));
    return kind.and(_ -> random.nextDouble() < probability);
  }

  /** Delivers each captured message at its own time, some of them after the end of all faults. */
  private void releaseLater(MessageRule rule) {
    repairLater(
        () -> {
          rule.stop();
          long spreadNanos = drawDurationNanos();
          for (Envelope envelope : rule.getHeldMessages()) {
            cluster
                .getEvents()
                .schedule(random.nextLong(spreadNanos), () -> network.deliverSoon(envelope));
          }
        });
  }

  private void repairLater(Runnable action) {
    repairAfter(drawDurationNanos(), action);
  }

  private void repairAfter(long delayNanos, Runnable action) {
    var repair = new Repair(action);
    pendingRepairs.add(repair);
    cluster.getEvents().schedule(delayNanos, repair::run);
  }

  /** Returns a duration that is often shorter than an election timeout, and often longer. */
  private long drawDurationNanos() {
    long boundNanos =
        chooseValue(List.of(50_000_000L, 2 * meanGapNanos, 1_500_000_000L, 3_000_000_000L));
    return random.nextLong(1, boundNanos);
  }

  private <T> T chooseValue(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private final class Repair {
    private final Runnable action;

    Repair(Runnable action) {
      this.action = action;
    }

    void run() {
      if (pendingRepairs.remove(this)) {
        action.run();
      }
    }
  }
}
