package io.cedarleaf.tx.raft;

import static com.google.common.base.Verify.verify;

import io.cedarleaf.tx.raft.proto.Membership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;

/** One seeded run of one group: a safety phase under faults, then a liveness phase without them. */
final class Simulation {
  /** Each seed runs once in each variant. */
  enum Variant {
    /** Trusts disks only if the seed draws neither twins nor demotions. */
    RANDOM,
    /** Trusts any current disk, also while another one is old. Has no twins or demotions. */
    TRUST,
    /** Demotes voters, and trusts disks under the conditions that trust-disk states. */
    TRUST_AND_DEMOTION,
    /** Starts a twin from a current clone while another of three voters has an empty disk. */
    TWIN_BESIDE_EMPTY_DISK,
    /** Demotes voters, and in the end restarts both followers of three voters from old copies. */
    TWO_OLD_COPIES,
    /**
     * Wipes any number of three disks, and accepts losses at any time, with node 0 listed as lost.
     */
    ACCEPTED_LOSS
  }

  private record Event(long dueTick, long order, Runnable action) {}

  private record Link(TestNode source, TestNode target) {}

  private static final int FAULT_TICKS = 1_000;
  private static final int LIVENESS_TICKS = 1_000;

  private final SplittableRandom random;
  private final TestCluster cluster;
  private final Variant variant;
  private final boolean changesMembership;
  private final boolean demotesVoters;
  // Every lost disk is empty and marked, and their number has no limit.
  private final boolean marksLostDisks;
  private final boolean startsTwins;
  private final int maxLostDiskCount;
  private final double lossRate;
  private final double lateRate;
  private final double faultRate;
  private final double proposalRate;
  private final int maxDelayTicks;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::dueTick).thenComparingLong(Event::order));
  private final List<List<FakeDisk>> diskCopies = new ArrayList<>();
  // For each node with a twin or an old, empty or damaged disk: the index that it has to apply.
  private final Map<Integer, Long> lostDisks = new TreeMap<>();
  private final Set<Integer> twinnedIds = new TreeSet<>();
  private final Set<Link> blockedLinks = new HashSet<>();
  // If positive, the index that all nodes must apply before the effects of a trust have ended.
  private long trustEndIndex;
  private boolean exceededLostDiskCount;
  private boolean faulty = true;

  Simulation(long seed, Variant variant) {
    this.variant = variant;
    boolean forcesTrust = variant == Variant.TRUST;
    boolean forcesDemotion = variant == Variant.TRUST_AND_DEMOTION;
    random = new SplittableRandom(seed);
    boolean clonesLeaders = variant == Variant.TWIN_BESIDE_EMPTY_DISK;
    boolean restoresTwoCopies = variant == Variant.TWO_OLD_COPIES;
    boolean acceptsLoss = variant == Variant.ACCEPTED_LOSS;
    boolean hasThreeNodes = clonesLeaders || restoresTwoCopies || acceptsLoss;
    changesMembership = random.nextInt(forcesDemotion ? 2 : 4) == 0 && !hasThreeNodes;
    int drawnVoterCount =
        changesMembership
            ? chooseFrom(List.of(1, 3, 3, 3))
            : chooseFrom(List.of(1, 2, 3, 3, 3, 3, 3, 4, 5, 5));
    int voterCount = hasThreeNodes ? 3 : drawnVoterCount;
    int nodeCount = changesMembership ? 5 : voterCount;
    demotesVoters =
        (random.nextBoolean() && !forcesTrust && !clonesLeaders)
            || forcesDemotion
            || restoresTwoCopies;
    marksLostDisks =
        (random.nextInt(forcesDemotion ? 2 : 6) == 0 && !forcesTrust && !restoresTwoCopies)
            || clonesLeaders
            || acceptsLoss;
    startsTwins = !marksLostDisks && random.nextBoolean() && !forcesTrust && !restoresTwoCopies;
    maxLostDiskCount = Math.min(voterCount / 2, demotesVoters ? 1 : 2);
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
            demotesVoters ? chooseFrom(List.of(12, 12, 40)) : Integer.MAX_VALUE,
            chooseFrom(List.of(1, 64, 1024)),
            chooseFrom(List.of(2, 16)),
            1024,
            512,
            chooseFrom(List.of(0, 256)));
    cluster = new TestCluster(nodeCount, voterCount, options, random.nextLong());
    cluster.nodes.forEach(
        node -> diskCopies.add(new ArrayList<>(List.of(node.disk.createEmpty()))));
  }

  /** Returns how often each path was reached. Throws if a property is violated. */
  Map<String, Long> runPhases() {
    for (int i = 0; i < FAULT_TICKS; i++) {
      if (random.nextDouble() < faultRate) {
        injectFault(chooseFrom(cluster.nodes));
      }
      if (variant == Variant.TRUST_AND_DEMOTION && random.nextInt(10) == 0) {
        partitionByMembershipOf(chooseFrom(cluster.nodes));
      }
      if (variant == Variant.TWIN_BESIDE_EMPTY_DISK) {
        separateTwinsOfALeader();
      }
      runTick();
    }
    faulty = false;
    repairAll();
    cluster.checker.eventCounts.put("commit under faults", cluster.checker.getCommitIndex());
    awaitConvergence();
    if (variant == Variant.TWO_OLD_COPIES) {
      rollBackFollowers();
      awaitConvergence();
    }
    if (demotesVoters && cluster.options.demotionTicks() > cluster.options.maxElectionTicks()) {
      checkCutLink();
    }
    return cluster.checker.eventCounts;
  }

  private void awaitConvergence() {
    long index = cluster.checker.getCommitIndex() + 1;
    for (int i = 0; !hasConverged(index); i++) {
      verify(
          i < LIVENESS_TICKS,
          "no convergence within %s ticks of healing: %s",
          LIVENESS_TICKS,
          cluster.nodes);
      runTick();
      // A recovery can shorten the log.
      index = Math.min(index, cluster.checker.getCommitIndex() + 1);
    }
  }

  /** The leader holds every commit and keeps running, so none may be lost. */
  private void rollBackFollowers() {
    for (TestNode node : cluster.nodes) {
      if (!node.equals(cluster.getLeader())) {
        List<FakeDisk> copies =
            diskCopies.get(node.id).stream()
                .filter(copy -> !copy.markedDamaged && !copy.markedLost)
                .toList();
        node.restartWith(chooseFrom(copies).createCopy());
      }
    }
    // If both copies are recognized as old, the group refuses service.
    exceededLostDiskCount = true;
    cluster.checker.countEvent("two old copies");
  }

  /** Requires that a voter which only the leader cannot reach outlasts the demotion delay. */
  private void checkCutLink() {
    TestNode leader = cluster.getLeader();
    if (leader == null || leader.replica.getMembership().getVoterIdsCount() < 3) {
      return;
    }
    TestNode voter = cluster.getNode(chooseFrom(leader.replica.getMembership().getVoterIdsList()));
    // A late message of a twin rightly retires the process that it overlapped.
    if (leader.getNamedNonce(voter.id) != voter.replica.getNonce()
        || twinnedIds.contains(voter.id)) {
      return;
    }
    blockedLinks.addAll(List.of(new Link(leader, voter), new Link(voter, leader)));
    for (int i = 0; i < 2 * cluster.options.demotionTicks(); i++) {
      runTick();
    }
    verify(
        !leader.replica.getMembership().getDemotedIdsList().contains(voter.id),
        "nodeId=%s was demoted although other voters reach it: %s",
        voter.id,
        cluster.nodes);
    cluster.checker.countEvent("cut link");
  }

  private boolean hasConverged(long index) {
    TestNode leader = cluster.getLeader();
    if (leader == null) {
      return exceededLostDiskCount
          && variant != Variant.ACCEPTED_LOSS
          && cluster.nodes.stream()
              .anyMatch(
                  node ->
                      Quorum.couldHaveCommitted(
                          node.replica.getMembership(),
                          id ->
                              cluster.findNodes(id).stream()
                                  .anyMatch(each -> each.replica.isLost())));
    }
    Membership membership = leader.replica.getMembership();
    return membership.getDemotedIdsCount() == 0
        && membership.getVoterIdsList().stream().allMatch(id -> hasRecovered(id, index))
        && membership.getLearnerIdsList().stream()
            .allMatch(
                id ->
                    cluster.findNodes(id).stream()
                        .anyMatch(node -> node.replica.getAppliedIndex() >= index));
  }

  /** A node that is no voter may still be trusted, or hold an outdated membership. */
  private boolean haveAllNodesCaughtUp(long index) {
    return cluster.nodes.stream().allMatch(node -> hasRecovered(node.id, index))
        && cluster.nodes.stream().map(node -> node.replica.getMembership()).distinct().count() == 1;
  }

  private boolean hasRecovered(int nodeId, long index) {
    TestNode node = cluster.getNode(nodeId);
    return !hasTwin(node)
        && node.isRunning()
        && !node.replica.isRecovering()
        && node.replica.getAppliedIndex() >= index;
  }

  private boolean hasTwin(TestNode node) {
    return cluster.findNodes(node.id).size() > 1;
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
    for (TestNode node : List.copyOf(cluster.nodes)) {
      if (node.isRunning() && node.replica.isSuperseded()) {
        verify(twinnedIds.contains(node.id), "nodeId=%s is superseded without a twin", node.id);
        cluster.checker.countEvent("superseded");
        endProcess(node);
      } else if (node.isLeader()) {
        cluster.checker.checkTermQuorum(node.replica);
      }
    }
    if (lostDisks.entrySet().removeIf(lost -> hasRecovered(lost.getKey(), lost.getValue()))) {
      cluster.checker.countEvent("recovery from a lost disk");
    }
    if (trustEndIndex > 0 && haveAllNodesCaughtUp(trustEndIndex)) {
      trustEndIndex = 0;
    }
  }

  /** Removes node for good if it has a twin, and restarts it otherwise. */
  private void endProcess(TestNode node) {
    node.stop();
    if (!hasTwin(node)) {
      node.start();
      return;
    }
    cluster.removeTwin(node);
    // The other twin lacks the votes and entries of this one until it applies a new entry.
    lostDisks.put(node.id, cluster.getHighestIndex() + 1);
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
      node.proposeNextRole(chooseFrom(cluster.nodes).id);
    }
    if (node.isLeader() && hasTwin(node) && random.nextInt(20) == 0) {
      // A leader sends nothing to its own node ID, so only another leader meets its twin.
      node.runTurn(raft -> raft.transferLeadership(chooseFrom(cluster.nodes).id));
    }
    if (random.nextInt(40) == 0) {
      node.writeCheckpoint(chooseFrom(List.of(0, 5, 1_000)));
    }
    if (!node.isRunning() && random.nextInt(15) == 0) {
      node.start();
    }
    if (variant == Variant.TRUST_AND_DEMOTION && faulty && random.nextInt(30) == 0) {
      trustDiskAsDocumented(node);
    }
    if (variant == Variant.ACCEPTED_LOSS && random.nextInt(30) == 0) {
      acceptDataLoss(node);
    }
  }

  /** The newest log blocks a recovery if its store is erased, until its node is listed as lost. */
  private void acceptDataLoss(TestNode node) {
    boolean isBlocking = !faulty && node.replica.getStoreState().isErased();
    node.startRecovery(
        isBlocking ? TestCluster.createLossRequest(0, 1, 2) : TestCluster.createLossRequest(0));
  }

  private void scheduleNetworkEvents() {
    while (!cluster.sentMessages.isEmpty()) {
      RaftMessage message = cluster.sentMessages.removeFirst();
      do {
        if (!faulty || random.nextDouble() >= lossRate) {
          TestNode source = cluster.nodesByNonce.get(message.getNonce());
          scheduleEvent(
              () ->
                  findReachableNodes(source, message.getTargetId())
                      .forEach(target -> target.runTurn(raft -> raft.receive(message))));
        }
      } while (faulty && random.nextDouble() < lateRate);
    }
    while (!cluster.snapshotOffers.isEmpty()) {
      TestCluster.SnapshotOffer offer = cluster.snapshotOffers.removeFirst();
      scheduleEvent(() -> streamSnapshot(offer));
    }
  }

  private List<TestNode> findReachableNodes(TestNode source, int targetId) {
    return cluster.findNodes(targetId).stream()
        .filter(target -> !blockedLinks.contains(new Link(source, target)))
        .toList();
  }

  private void streamSnapshot(TestCluster.SnapshotOffer offer) {
    TestNode target = chooseFrom(cluster.findNodes(offer.targetId()));
    boolean idle = target.pendingSnapshot == null;
    if (!blockedLinks.contains(new Link(offer.source(), target))) {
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
    switch (random.nextInt(18)) {
      case 0 -> node.stopDuringWrite();
      case 1, 2 -> loseDisk(node);
      case 3 -> diskCopies.get(node.id).add(node.disk.createCopy());
      case 4 -> partitionNodes(List.of(node));
      case 5 -> blockedLinks.add(new Link(node, chooseFrom(cluster.nodes)));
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
        if (!lostDisks.containsKey(node.id)
            && !startsTwins
            && !demotesVoters
            && variant != Variant.TWIN_BESIDE_EMPTY_DISK) {
          node.trustDisk();
        }
      }
      case 10 -> partitionNodes(cluster.nodes.stream().filter(_ -> random.nextBoolean()).toList());
      case 11 -> {
        if (hasTwin(node)) {
          endProcess(node);
        }
      }
      case 12 -> damageStore(node);
      default -> repairAll();
    }
  }

  /**
   * With marked losses only, any disk may be trusted at any time. An old copy or a twin is
   * undetectable, and must not overlap with the time from a trust until all nodes have caught up.
   */
  private void trustDiskAsDocumented(TestNode node) {
    if (node.isRunning()
        && node.replica.isRecovering()
        && node.replica.getLeaderId() == Memberships.NO_NODE
        && (marksLostDisks || lostDisks.isEmpty())) {
      node.trustDisk();
      trustEndIndex = cluster.getHighestIndex() + 1;
      if (node.replica.getMembership().getDemotedIdsList().contains(node.id)) {
        cluster.checker.countEvent("trusted demoted voter");
      }
    }
  }

  /** If node has two voters, separates one of them, or both from the nodes that have moved on. */
  private void partitionByMembershipOf(TestNode node) {
    if (!node.isRunning() || node.replica.getMembership().getVoterIdsCount() != 2) {
      return;
    }
    List<TestNode> voters =
        node.replica.getMembership().getVoterIdsList().stream().map(cluster::getNode).toList();
    TestNode leader = cluster.getLeader();
    if (leader != null && !leader.replica.getMembership().equals(node.replica.getMembership())) {
      repairAll();
      partitionNodes(voters);
      voters.stream().filter(voter -> voter.id != node.id).findFirst().ifPresent(this::loseDisk);
    } else if (leader != null && voters.contains(node)) {
      repairAll();
      partitionNodes(List.of(node));
    }
  }

  /**
   * Clones a leader that names a lost voter, and restarts the third voter. Later, leaves one of the
   * twins with one other node.
   */
  private void separateTwinsOfALeader() {
    TestNode leader = cluster.getLeader();
    if (cluster.nodes.size() > 3) {
      if (random.nextInt(40) == 0) {
        repairAll();
        partitionNodes(List.of(chooseFrom(cluster.nodes), chooseFrom(cluster.nodes)));
      }
    } else if (leader != null && lostDisks.size() == 1 && !lostDisks.containsKey(leader.id)) {
      TestNode lostNode = cluster.getNode(lostDisks.keySet().iterator().next());
      if (lostNode.isRunning()
          && lostNode.replica.isLost()
          && leader.getNamedNonce(lostNode.id) == lostNode.replica.getNonce()
          && leader.replica.getDurableIndex() == leader.replica.getLastIndex()) {
        cluster.checker.countEvent("twin beside an empty disk");
        // The twin that falls behind can be recognized as a second lost disk.
        exceededLostDiskCount = true;
        twinnedIds.add(leader.id);
        lostDisks.put(leader.id, 0L);
        cluster.startTwin(leader, leader.disk.createCopy());
        cluster.getNode(3 - leader.id - lostNode.id).stop();
        repairAll();
        partitionNodes(List.of(leader));
      }
    }
  }

  private void partitionNodes(List<TestNode> side) {
    for (TestNode source : cluster.nodes) {
      for (TestNode target : cluster.nodes) {
        if (side.contains(source) != side.contains(target)) {
          blockedLinks.add(new Link(source, target));
        }
      }
    }
  }

  private boolean canLoseDisk(TestNode node) {
    return (marksLostDisks || trustEndIndex == 0)
        && (lostDisks.containsKey(node.id) || lostDisks.size() < maxLostDiskCount);
  }

  private void loseDisk(TestNode node) {
    if (variant == Variant.TWIN_BESIDE_EMPTY_DISK && !lostDisks.isEmpty()) {
      return;
    }
    if (!canLoseDisk(node) && !(marksLostDisks && random.nextInt(4) == 0)) {
      return;
    }
    // A new process has recovered as soon as it says so.
    lostDisks.put(node.id, 0L);
    FakeDisk oldDisk = chooseFrom(diskCopies.get(node.id)).createCopy();
    if (marksLostDisks) {
      exceededLostDiskCount |= lostDisks.size() > Math.min(maxLostDiskCount, 1);
      node.restartWith(node.disk.createLost());
    } else if (startsTwins && !hasTwin(node) && random.nextInt(4) > 0) {
      twinnedIds.add(node.id);
      cluster.checker.countEvent("twin");
      TestNode twin =
          cluster.startTwin(node, random.nextBoolean() ? node.disk.createCopy() : oldDisk);
      if (random.nextBoolean()) {
        partitionNodes(List.of(random.nextBoolean() ? node : twin, chooseFrom(cluster.nodes)));
      }
    } else {
      node.restartWith(oldDisk);
    }
  }

  private void damageStore(TestNode node) {
    if (lostDisks.isEmpty()
        && maxLostDiskCount == 1
        && !marksLostDisks
        && node.isRunning()
        && node.pendingSnapshot == null) {
      cluster.checker.countEvent("damaged store");
      lostDisks.put(node.id, Math.max(1, cluster.checker.getCommitIndex()));
      node.damageStore();
    }
  }

  private void repairAll() {
    blockedLinks.clear();
    for (TestNode node : cluster.nodes) {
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
