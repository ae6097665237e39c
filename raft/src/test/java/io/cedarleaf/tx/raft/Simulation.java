package io.cedarleaf.tx.raft;

import static com.google.common.base.Verify.verify;

import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.RaftMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;

/** One seeded run of one group: a safety phase under faults, then a liveness phase without them. */
final class Simulation {
  private record Event(long dueTick, long order, Runnable action) {}

  private static final int FAULT_TICKS = 1_000;
  private static final int LIVENESS_TICKS = 1_000;

  private final SplittableRandom random;
  private final TestCluster cluster;
  private final boolean changesMembership;
  private final int maxLostDiskCount;
  private final double lossRate;
  private final double lateRate;
  private final double faultRate;
  private final double proposalRate;
  private final int maxDelayTicks;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::dueTick).thenComparingLong(Event::order));
  private final List<List<FakeDisk>> diskCopies = new ArrayList<>();
  // The nodes that started with an old or empty disk and have not recovered since.
  private final Set<Integer> lostDiskIds = new TreeSet<>();
  private final boolean[][] blockedLinks;
  private boolean faulty = true;

  Simulation(long seed) {
    random = new SplittableRandom(seed);
    changesMembership = random.nextInt(4) == 0;
    int voterCount = changesMembership ? 3 : chooseFrom(List.of(1, 2, 3, 3, 3, 3, 3, 4, 5, 5));
    int nodeCount = changesMembership ? 5 : voterCount;
    maxLostDiskCount = voterCount / 2;
    lossRate = chooseFrom(List.of(0.0, 0.02, 0.2));
    lateRate = chooseFrom(List.of(0.0, 0.02, 0.2));
    faultRate = chooseFrom(List.of(0.02, 0.08, 0.2));
    proposalRate = chooseFrom(List.of(0.01, 0.1, 0.5));
    maxDelayTicks = chooseFrom(List.of(0, 1, 2));
    var options =
        new RaftOptions(
            3,
            12,
            20,
            25,
            chooseFrom(List.of(1, 64, 1024)),
            chooseFrom(List.of(2, 16)),
            1024,
            512,
            chooseFrom(List.of(0, 256)));
    cluster = new TestCluster(nodeCount, voterCount, options, random.nextLong());
    blockedLinks = new boolean[nodeCount][nodeCount];
    cluster.nodes.forEach(
        node -> diskCopies.add(new ArrayList<>(List.of(node.disk.createEmpty()))));
  }

  /** Returns how often each path was reached. Throws if a property is violated. */
  Map<String, Long> runPhases() {
    for (int i = 0; i < FAULT_TICKS; i++) {
      if (random.nextDouble() < faultRate) {
        injectFault(chooseFrom(cluster.nodes));
      }
      runTick();
    }
    faulty = false;
    repairAll();
    long faultCommitIndex = cluster.checker.getCommitIndex();
    cluster.checker.eventCounts.put("commit under faults", faultCommitIndex);
    for (int i = 0; !hasConverged(faultCommitIndex + 1); i++) {
      verify(i < LIVENESS_TICKS, "no convergence within %s ticks of healing", LIVENESS_TICKS);
      runTick();
    }
    return cluster.checker.eventCounts;
  }

  private boolean hasConverged(long index) {
    TestNode leader = cluster.getLeader();
    if (leader == null) {
      return false;
    }
    Membership membership = leader.replica.getMembership();
    return cluster.nodes.stream()
        .filter(
            node ->
                membership.getVoterIdsList().contains(node.id)
                    || membership.getLearnerIdsList().contains(node.id))
        .allMatch(node -> !node.replica.isRecovering() && node.replica.getAppliedIndex() >= index);
  }

  private void runTick() {
    cluster.tickNodes();
    for (TestNode node : cluster.nodes) {
      runClient(node);
    }
    // The bound keeps a cycle of messages without delay from stopping the clock.
    for (int step = 0; step < 4; step++) {
      scheduleNetworkEvents();
      while (!events.isEmpty() && events.peek().dueTick() <= cluster.tickNumber) {
        events.remove().action().run();
      }
      for (TestNode node : cluster.nodes) {
        while (!node.diskStalled && random.nextInt(3) > 0) {
          node.completeWrite();
          node.completeFetch();
        }
      }
    }
    if (lostDiskIds.removeIf(
        id -> cluster.getNode(id).isRunning() && !cluster.getNode(id).replica.isRecovering())) {
      cluster.checker.countEvent("recovery from a lost disk");
    }
  }

  private void runClient(TestNode node) {
    if (node.isLeader()
        && node.replica.canPropose()
        && random.nextDouble() < (faulty ? proposalRate : 0.2)) {
      node.propose();
    }
    if (node.isLeader() && random.nextInt(5) == 0) {
      node.requestConfirmation();
    }
    if (node.isLeader() && faulty && changesMembership && random.nextInt(10) == 0) {
      changeMembership(node);
    }
    if (random.nextInt(40) == 0) {
      node.writeCheckpoint(chooseFrom(List.of(0, 5, 1_000)));
    }
    if (!node.isRunning() && random.nextInt(15) == 0) {
      node.start();
    }
  }

  private void scheduleNetworkEvents() {
    while (!cluster.sentMessages.isEmpty()) {
      RaftMessage message = cluster.sentMessages.removeFirst();
      do {
        if (!faulty || random.nextDouble() >= lossRate) {
          scheduleEvent(
              () -> {
                if (!blockedLinks[message.getSourceId()][message.getTargetId()]) {
                  cluster.deliverMessage(message);
                }
              });
        }
      } while (faulty && random.nextDouble() < lateRate);
    }
    while (!cluster.snapshotOffers.isEmpty()) {
      TestCluster.SnapshotOffer offer = cluster.snapshotOffers.removeFirst();
      scheduleEvent(() -> streamSnapshot(offer));
    }
  }

  private void streamSnapshot(TestCluster.SnapshotOffer offer) {
    TestNode target = cluster.getNode(offer.targetId());
    boolean idle = target.pendingSnapshot == null;
    if (!blockedLinks[offer.source().id][target.id]) {
      target.offerSnapshot(offer.source().id, offer.term(), offer.snapshot());
    }
    RaftReplica installer = idle && target.pendingSnapshot != null ? target.replica : null;
    scheduleEvent(
        () -> {
          boolean installing = installer != null && installer.equals(target.replica);
          boolean installed = installing && (!faulty || random.nextInt(4) > 0);
          if (installed) {
            target.finishInstall();
          } else if (installing) {
            target.abortInstall();
          }
          offer.reportResult(installed);
        });
  }

  private void scheduleEvent(Runnable action) {
    boolean late = faulty && random.nextDouble() < lateRate;
    int delayTicks = random.nextInt(1 + (late ? chooseFrom(List.of(10, 50, 300)) : maxDelayTicks));
    events.add(new Event(cluster.tickNumber + delayTicks, random.nextLong(), action));
  }

  private void injectFault(TestNode node) {
    switch (random.nextInt(14)) {
      case 0 -> node.stopDuringWrite();
      case 1, 2 -> loseDisk(node);
      case 3 -> diskCopies.get(node.id).add(node.disk.createCopy());
      case 4 -> {
        for (int peerId = 0; peerId < blockedLinks.length; peerId++) {
          blockedLinks[node.id][peerId] = true;
          blockedLinks[peerId][node.id] = true;
        }
      }
      case 5 -> blockedLinks[node.id][chooseFrom(cluster.nodes).id] = true;
      case 6 -> node.diskStalled = true;
      case 7 ->
          cluster.nodes.forEach(
              leader ->
                  leader.runTurn(
                      raft -> {
                        if (raft.transferLeadership(node.id)) {
                          cluster.checker.countEvent("transfer");
                        }
                      }));
      case 8 -> {
        if (random.nextInt(4) == 0) {
          cluster.checker.countEvent("power cut");
          cluster.nodes.forEach(TestNode::stopDuringWrite);
        }
      }
      case 9 -> {
        if (!lostDiskIds.contains(node.id)) {
          node.runTurn(raft -> raft.trustDisk(/* acceptDataLoss= */ false));
        }
      }
      default -> repairAll();
    }
  }

  private void loseDisk(TestNode node) {
    if (lostDiskIds.contains(node.id) || lostDiskIds.size() < maxLostDiskCount) {
      lostDiskIds.add(node.id);
      node.restartWith(chooseFrom(diskCopies.get(node.id)).createCopy());
    }
  }

  /** Moves one node a step along the cycle of non-member, learner and voter. */
  private void changeMembership(TestNode leader) {
    Integer nodeId = chooseFrom(cluster.nodes).id;
    List<Integer> voterIds = new ArrayList<>(leader.replica.getMembership().getVoterIdsList());
    List<Integer> learnerIds = new ArrayList<>(leader.replica.getMembership().getLearnerIdsList());
    if (learnerIds.remove(/* element */ nodeId)) {
      voterIds.add(nodeId);
    } else if (!voterIds.remove(/* element */ nodeId)) {
      learnerIds.add(nodeId);
    }
    var membership = Membership.newBuilder().addAllVoterIds(voterIds).addAllLearnerIds(learnerIds);
    leader.runTurn(
        raft -> {
          if (voterIds.size() >= 3 && raft.proposeMembership(membership.build())) {
            cluster.checker.countEvent("membership change");
          }
        });
  }

  private void repairAll() {
    for (TestNode node : cluster.nodes) {
      Arrays.fill(blockedLinks[node.id], false);
      node.diskStalled = false;
      if (!node.isRunning()) {
        node.start();
      }
    }
  }

  private <T> T chooseFrom(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
