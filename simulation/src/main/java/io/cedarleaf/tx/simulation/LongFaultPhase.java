package io.cedarleaf.tx.simulation;

import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.raft.RaftOptions;
import io.cedarleaf.tx.workload.history.random.RandomWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * An outage or a cut link that lasts about the demotion delay or longer, and then outages of other
 * replicas of the same group. A light workload and sparse random faults overlap all but the start.
 * In most runs an operator trusts the disks of the groups that stall.
 */
final class LongFaultPhase {
  private static final Duration FAULT_GAP = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int LATER_OUTAGE_COUNT = 2;

  private final SimulatedCluster cluster;
  private final DataLossBudget budget;
  private final SplittableRandom random;
  private final boolean trustsDisks;

  LongFaultPhase(SimulatedCluster cluster, DataLossBudget budget, SplittableRandom random) {
    this.cluster = cluster;
    this.budget = budget;
    this.random = random;
    trustsDisks = random.nextInt(4) > 0;
  }

  /**
   * Runs startMoves together with the workload. Returns the end of the workload's sessions, and
   * does not wait for the cluster to recover.
   */
  CompletableFuture<Void> runPhase(CedartxClient client, Runnable startMoves) {
    int group = random.nextInt(cluster.getShardMap().getGroupCount());
    var nodeIds =
        new ArrayList<>(cluster.getReplicaNodes(group).stream().map(SimulatedNode::getId).toList());
    if (nodeIds.size() < 3) {
      startMoves.run();
      return CompletableFuture.completedFuture(null);
    }
    Collections.shuffle(nodeIds, random);
    budget.reportLongFault();
    // With five replicas, a second one may be absent from the start.
    List<Integer> firstIds =
        List.copyOf(nodeIds.subList(0, random.nextInt(1, nodeIds.size() / 2 + 1)));
    Runnable endFault =
        random.nextInt(4) == 0
            ? cutLink(nodeIds.getFirst(), nodeIds.getLast())
            : startOutage(firstIds);
    long demotionTicks = cluster.getConfig().options().raft().demotionTicks();
    cluster.runFor(Duration.ofMillis(Math.max(0, demotionTicks * RaftOptions.TICK_MILLIS - 1_000)));

    var workload =
        new RandomWorkload(
            List.of(client),
            cluster.getEvents()::schedule,
            new RandomWorkload.Options(
                "long", random.nextLong(), 3, 2, Duration.ofMillis(300), Duration.ofSeconds(2)));
    CompletableFuture<Void> sessions = workload.start();
    var faults = new FaultInjector(cluster, random.split(), FAULT_GAP, budget);
    faults.start();
    startMoves.run();
    runStage();
    List<Integer> absentIds = firstIds;
    for (int count = 0; count < LATER_OUTAGE_COUNT; count++) {
      // The replicas that were absent return just as others leave, so their logs are outdated.
      List<Integer> presentIds = new ArrayList<>(nodeIds);
      presentIds.removeAll(absentIds);
      Collections.shuffle(presentIds, random);
      absentIds = presentIds.subList(0, firstIds.size());
      Runnable endNextFault = startOutage(absentIds);
      if (count > 0) {
        wipeDisk(presentIds.getLast());
      }
      endFault.run();
      endFault = endNextFault;
      runStage();
    }
    endFault.run();
    faults.repairAll();
    workload.stop();
    cluster.countEvent("long_fault_phase");
    return sessions;
  }

  private void runStage() {
    for (int count = random.nextInt(2, 9); count > 0; count--) {
      cluster.runFor(POLL_INTERVAL);
      if (trustsDisks) {
        cluster.getMembers().forEach(this::trustDiskIfStalled);
      }
    }
  }

  /** The operator sees only this node, and may trust it although its groups serve elsewhere. */
  private void trustDiskIfStalled(SimulatedNode node) {
    List<ReplicaStatus> stalledReplicas =
        node.getReplicaStatuses().stream()
            .filter(replica -> replica.getRecovering() && replica.getLeaderId() < 0)
            .toList();
    if (!stalledReplicas.isEmpty() && budget.admitTrust(node)) {
      cluster.logEvent("the disk of node " + node.getId() + " is trusted");
      cluster.countEvent("disk_trusted");
      if (stalledReplicas.stream().anyMatch(replica -> isDemoted(node, replica.getGroup()))) {
        cluster.countEvent("demoted_disk_trusted");
      }
      node.trustDisk();
    }
  }

  private boolean isDemoted(SimulatedNode node, int group) {
    return cluster.getReplicaStatuses(group).stream()
        .anyMatch(replica -> replica.getDemotedIdsList().contains(node.getId()));
  }

  private void wipeDisk(int nodeId) {
    SimulatedNode node = cluster.getNode(nodeId);
    if (budget.admitDetectableLoss(node, _ -> true)) {
      node.kill();
      node.wipeDisk();
      cluster.logEvent("the disk of node " + nodeId + " is wiped");
      node.start();
    }
  }

  /** Isolates nodeIds, which the end of another fault could start. Returns what ends the outage. */
  private Runnable startOutage(List<Integer> nodeIds) {
    cluster.logEvent("an outage of nodes " + nodeIds + " begins");
    Runnable unblock =
        cluster
            .getNetwork()
            .blockLinks(
                cluster.getNodes().size(),
                (sourceId, targetId) -> nodeIds.contains(sourceId) || nodeIds.contains(targetId));
    nodeIds.stream()
        .filter(_ -> random.nextBoolean())
        .forEach(nodeId -> cluster.getNode(nodeId).cutPower());
    return () -> {
      cluster.logEvent("the outage of nodes " + nodeIds + " ends");
      unblock.run();
      nodeIds.forEach(nodeId -> cluster.getNode(nodeId).start());
    };
  }

  private Runnable cutLink(int firstId, int secondId) {
    cluster.logEvent("the link between nodes %d and %d is cut".formatted(firstId, secondId));
    SimulatedNetwork network = cluster.getNetwork();
    return NetworkFaults.maybeDisableRelays(network, random, network.cutLink(firstId, secondId));
  }
}
