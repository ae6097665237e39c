package io.cedarleaf.tx.raft;

import static com.google.common.base.Verify.verify;

import io.cedarleaf.tx.api.proto.RecoveryRequest;
import io.cedarleaf.tx.raft.proto.Membership;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** One group of production replicas after a sequence of faults, within the documented limits. */
final class ModelWorld {
  /** What happens to one process. */
  enum Fault {
    STOP,
    START,
    /** Moves it to the other side of the one partition. */
    SWITCH_SIDE,
    /** Starts it with an empty disk, which is marked lost. */
    WIPE,
    /** Takes the one copy of a disk that a history may have. */
    COPY_DISK,
    /** Starts it from that copy. */
    ROLL_BACK,
    /** Starts a second process from a clone of its disk, on the other side of the partition. */
    CLONE,
    TRUST,
    /** Lets the demotion delay pass on it. */
    WAIT_FOR_DEMOTION,
    /** Moves its node a step along the cycle of non-member, learner and voter. */
    MOVE,
    RESTART,
    /** Starts or stops losing the appends that would tell it of its admission. */
    SWITCH_ADMISSION_LOSS,
    /** Like CLONE, while another node has an empty disk. */
    CLONE_BESIDE_EMPTY_DISK,
    /** Restarts it without its lost mark. */
    DELETE_MARK,
    /**
     * Like ROLL_BACK, also after a trust, while another node runs with every commit. Until it has
     * recovered, nodes only start.
     */
    ROLL_BACK_BESIDE_CURRENT_LOG,
    DAMAGE_VALUE,
    /** Writes a checkpoint, and deletes the entries that it covers. */
    COMPACT,
    /** Trusts all disks, with one coordinator on each running node of its side of the partition. */
    TRUST_ALL,
    /** Likewise accepts a loss, and lists no node as lost. */
    ACCEPT_LOSS,
    /** Likewise, and lists the nodes that are stopped or on the other side. */
    ACCEPT_LOSS_OF_MISSING_NODES,
    /** The same on both sides of the partition at once. */
    ACCEPT_LOSS_ON_BOTH_SIDES,
    /** Delivers the messages of all earlier recoveries to it again. */
    REPEAT_RECOVERY_MESSAGES,
    /** Starts it from the copy, which its node recognizes. Like WIPE, this has no limit. */
    ROLL_BACK_RECOGNIZED,
    /** Like ROLL_BACK, also after a trust, on a machine that has no outside counter. */
    ROLL_BACK_UNVERIFIED,
    /** Like TRUST, also beside an old copy, if its own evidence permits that. */
    TRUST_AUTOMATICALLY,
    /** Starts it from the copy on a new machine. Any number of other disks may be empty. */
    ROLL_BACK_RELOCATED,
    /** Starts it with its current disk on a new machine, unless every other node is on one too. */
    RELOCATE
  }

  /** A fault just before the delivery of the message with this number among a recovery's. */
  record Interruption(int messageNumber, Fault fault, int processIndex) {
    static final Interruption NONE = new Interruption(0, Fault.STOP, 0);
  }

  /**
   * @param crashEntryNumber if positive, a leader crashes once it has stored, but not sent, the
   *     membership entry with this number among those that follow the fault
   */
  record Step(Fault fault, int processIndex, int crashEntryNumber, Interruption interruption) {
    Step(Fault fault, int processIndex, int crashEntryNumber) {
      this(fault, processIndex, crashEntryNumber, Interruption.NONE);
    }

    @Override
    public String toString() {
      return fault
          + " "
          + processIndex
          + (crashEntryNumber > 0 ? " crash@" + crashEntryNumber : "")
          + (interruption.messageNumber() > 0 ? " " + interruption : "");
    }
  }

  private static final RaftOptions OPTIONS =
      new RaftOptions(1, 3, 5, 25, 1_000_000, 1024, 16, 1024, 512, 1 << 20);
  private static final int SETTLE_TICKS = 12;

  final TestCluster cluster;

  /** The nodes with an empty disk that have not recovered. Their number has no limit. */
  final Set<Integer> wipedIds = new TreeSet<>();

  /** The nodes that receive no membership that names their process. */
  final Set<Integer> uninformedIds = new TreeSet<>();

  /** The node with an old copy or a second process that has not recovered, or NO_NODE. */
  int outdatedId = Memberships.NO_NODE;

  /** A disk was trusted, and not all nodes have recovered since. */
  boolean hasOpenTrust;

  /** outdatedId was rolled back on the condition that a node with every commit keeps running. */
  boolean needsCurrentLog;

  FakeDisk diskCopy;
  int diskCopyId = Memberships.NO_NODE;

  private final Set<Membership> seenMemberships =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private final List<RaftMessage> recoveryMessages = new ArrayList<>();
  // The kinds, sources and targets of the last step's messages in recoveryMessages.
  private final Set<String> recoveryPhases = new HashSet<>();
  private int entryCount;
  private TestNode crashingNode;
  private long recoveryIndex;

  ModelWorld(int nodeCount, int voterCount) {
    cluster = new TestCluster(nodeCount, voterCount, OPTIONS, 1);
    cluster.partitionedNodes = new HashSet<>();
    cluster.refusesConnections = true;
    cluster.commitValue();
    cluster.runTicks(2);
  }

  /** Returns how many membership entries the last step has caused. */
  int getEntryCount() {
    return entryCount;
  }

  /** Returns at how many messages the last step's recovery can be interrupted. */
  int getRecoveryMessageCount() {
    return recoveryPhases.size();
  }

  boolean isEnabled(Fault fault, TestNode node) {
    if (needsCurrentLog && fault != Fault.START) {
      return false;
    }
    boolean isOnlyLoss = outdatedId == Memberships.NO_NODE || outdatedId == node.id;
    boolean mayBeOutdated =
        isOnlyLoss && !hasOpenTrust && Set.of(node.id).containsAll(wipedIds) && !hasClone(node);
    return switch (fault) {
      case STOP, RESTART -> node.isRunning();
      case START -> !node.isRunning();
      case SWITCH_SIDE -> true;
      case WIPE ->
          isOnlyLoss
              && !hasClone(node)
              && (keepsOriginalMachine(node)
                  || cluster.nodes.stream().noneMatch(other -> other.disk.markedRelocated));
      case COPY_DISK -> diskCopy == null;
      case ROLL_BACK -> mayBeOutdated && diskCopyId == node.id;
      case ROLL_BACK_RECOGNIZED -> isEnabled(Fault.WIPE, node) && diskCopyId == node.id;
      case ROLL_BACK_UNVERIFIED ->
          isOnlyLoss && Set.of(node.id).containsAll(wipedIds) && diskCopyId == node.id;
      case ROLL_BACK_RELOCATED -> isEnabled(Fault.RELOCATE, node) && diskCopyId == node.id;
      case RELOCATE -> keepsOriginalMachine(node);
      case TRUST_AUTOMATICALLY ->
          node.isRunning()
              && node.replica.getLeaderId() == Memberships.NO_NODE
              && node.replica.permitsAutomaticTrust();
      case CLONE -> mayBeOutdated && node.isRunning();
      case DELETE_MARK -> node.disk.markedLost;
      case ROLL_BACK_BESIDE_CURRENT_LOG ->
          diskCopyId == node.id
              && outdatedId == Memberships.NO_NODE
              && wipedIds.isEmpty()
              && cluster.partitionedNodes.isEmpty()
              && cluster.nodes.stream().anyMatch(other -> other.id != node.id && isCurrent(other));
      case SWITCH_ADMISSION_LOSS -> uninformedIds.contains(node.id) || wipedIds.contains(node.id);
      case CLONE_BESIDE_EMPTY_DISK ->
          outdatedId == Memberships.NO_NODE
              && !hasOpenTrust
              && node.isRunning()
              && wipedIds.size() == 1
              && !wipedIds.contains(node.id);
      case TRUST ->
          isEnabled(Fault.TRUST_ALL, node)
              && node.replica.getVoterState() instanceof VoterState.Recovering;
      case TRUST_ALL, ACCEPT_LOSS, ACCEPT_LOSS_OF_MISSING_NODES ->
          outdatedId == Memberships.NO_NODE
              && node.isRunning()
              && node.replica.getLeaderId() == Memberships.NO_NODE;
      case ACCEPT_LOSS_ON_BOTH_SIDES ->
          isEnabled(Fault.ACCEPT_LOSS, node)
              && cluster.nodes.stream()
                  .allMatch(other -> listRunningNodesBeside(other).size() == 1);
      case DAMAGE_VALUE, COMPACT -> node.isRunning() && !node.disk.markedDamaged;
      case REPEAT_RECOVERY_MESSAGES -> node.isRunning() && !recoveryMessages.isEmpty();
      case WAIT_FOR_DEMOTION -> node.isLeader();
      case MOVE -> cluster.getLeader() != null;
    };
  }

  /** A group whose disks are all empty or relocated looks like one that has moved whole. */
  private boolean keepsOriginalMachine(TestNode replaced) {
    return cluster.nodes.stream()
        .anyMatch(node -> node.id != replaced.id && !wipedIds.contains(node.id));
  }

  /** Injects the fault, lets the group react, and commits through every leader that can. */
  void runStep(Step step) {
    entryCount = 0;
    crashingNode = null;
    cluster.nodes.stream()
        .filter(TestNode::isRunning)
        .forEach(node -> seenMemberships.add(node.replica.getMembership()));
    recoveryPhases.clear();
    cluster.blockedMessages =
        message -> {
          interruptRecovery(message, step.interruption());
          return isLostInCrash(message, step.crashEntryNumber()) || isLostAdmission(message);
        };
    injectFault(step.fault(), cluster.nodes.get(step.processIndex()));
    while (cluster.nodes.stream().anyMatch(node -> node.coordinatesRecovery)) {
      runTick();
    }
    for (int i = 0; i < SETTLE_TICKS; i++) {
      runTick();
    }
    if (step.equals(new Step(Fault.ACCEPT_LOSS_OF_MISSING_NODES, step.processIndex(), 0))) {
      verify(cluster.getLeader() != null, "no leader after an accepted loss: %s", cluster.nodes);
    }
    if (isHealthy()) {
      for (int i = 0; cluster.getLeader() == null && isHealthy(); i++) {
        verify(i < 500, "no leader although every node runs: %s", cluster.nodes);
        runTick();
      }
    }
    for (TestNode node : cluster.nodes) {
      if (node.isLeader() && node.replica.canPropose()) {
        node.propose();
        node.requestConfirmation();
      }
    }
    runTick();
    runTick();
    checkReturningReplicas();
    endRecoveredLosses();
  }

  /** Every member that the leader reaches must continue with the leader's generation. */
  private void checkReturningReplicas() {
    for (int i = 0; hasSuspendedFollower(); i++) {
      verify(i < 100, "a replica does not rejoin: %s", cluster.nodes);
      runTick();
    }
  }

  private boolean hasSuspendedFollower() {
    TestNode leader = cluster.getLeader();
    return leader != null
        && listRunningNodesBeside(leader).stream()
            .filter(
                node -> Memberships.getMemberIds(leader.replica.getMembership()).contains(node.id))
            .anyMatch(node -> node.replica.isSuspended());
  }

  private void injectFault(Fault fault, TestNode node) {
    switch (fault) {
      case STOP -> stopProcess(node);
      case START -> node.start();
      case RESTART -> node.restartWith(node.disk);
      case DELETE_MARK -> {
        node.disk.markedLost = false;
        node.restartWith(node.disk);
      }
      case SWITCH_ADMISSION_LOSS -> {
        if (!uninformedIds.remove(node.id)) {
          uninformedIds.add(node.id);
        }
      }
      case SWITCH_SIDE -> {
        if (!cluster.partitionedNodes.remove(node)) {
          cluster.partitionedNodes.add(node);
        }
      }
      case WIPE -> {
        wipedIds.add(node.id);
        node.restartWith(node.disk.createLost());
      }
      case COPY_DISK -> {
        diskCopy = node.disk.createCopy();
        diskCopyId = node.id;
      }
      case ROLL_BACK, ROLL_BACK_BESIDE_CURRENT_LOG -> {
        needsCurrentLog = fault == Fault.ROLL_BACK_BESIDE_CURRENT_LOG;
        outdatedId = node.id;
        node.restartWith(diskCopy.createCopy());
      }
      case ROLL_BACK_RECOGNIZED -> {
        wipedIds.add(node.id);
        node.restartWith(diskCopy.createRecognizedCopy());
      }
      case ROLL_BACK_RELOCATED, RELOCATE -> {
        wipedIds.add(node.id);
        node.restartWith((fault == Fault.RELOCATE ? node.disk : diskCopy).createRelocatedCopy());
      }
      case ROLL_BACK_UNVERIFIED -> {
        outdatedId = node.id;
        node.restartWith(diskCopy.createUnverifiedCopy());
      }
      case CLONE, CLONE_BESIDE_EMPTY_DISK -> {
        outdatedId = node.id;
        TestNode clone = cluster.startTwin(node, node.disk.createCopy());
        if (!cluster.partitionedNodes.contains(node)) {
          cluster.partitionedNodes.add(clone);
        }
      }
      case TRUST, TRUST_AUTOMATICALLY -> {
        hasOpenTrust = true;
        node.trustDisk();
      }
      case TRUST_ALL -> startRecovery(node, TestCluster.TRUST_ALL_DISKS);
      case ACCEPT_LOSS -> startRecovery(node, TestCluster.createLossRequest());
      case ACCEPT_LOSS_OF_MISSING_NODES -> acceptLossOfMissingNodes(node);
      case ACCEPT_LOSS_ON_BOTH_SIDES ->
          cluster.nodes.stream()
              .filter(TestNode::isRunning)
              .forEach(this::acceptLossOfMissingNodes);
      case DAMAGE_VALUE -> node.damageValue();
      case COMPACT -> node.writeCheckpoint(/* retainedCount= */ 0);
      case REPEAT_RECOVERY_MESSAGES ->
          recoveryMessages.stream()
              .filter(message -> message.getTargetId() == node.id)
              .forEach(message -> node.runTurn(raft -> raft.receive(message)));
      case WAIT_FOR_DEMOTION ->
          node.runTurn(raft -> raft.reportSkippedTicks(OPTIONS.demotionTicks()));
      case MOVE -> cluster.getLeader().proposeNextRole(node.id);
    }
  }

  private void acceptLossOfMissingNodes(TestNode node) {
    List<Integer> missingIds =
        cluster.nodes.stream()
            .filter(other -> !listRunningNodesBeside(node).contains(other))
            .map(other -> other.id)
            .toList();
    startRecovery(node, TestCluster.createLossRequest(missingIds.toArray(Integer[]::new)));
  }

  private void startRecovery(TestNode node, RecoveryRequest request) {
    hasOpenTrust = true;
    listRunningNodesBeside(node).forEach(other -> other.startRecovery(request));
  }

  private List<TestNode> listRunningNodesBeside(TestNode node) {
    Set<TestNode> side = cluster.partitionedNodes;
    return cluster.nodes.stream()
        .filter(other -> other.isRunning() && side.contains(other) == side.contains(node))
        .toList();
  }

  private void interruptRecovery(RaftMessage message, Interruption interruption) {
    var control = message.getControl();
    boolean isFirstOfKind =
        (control.hasRecoveryReport()
                || control.hasRecoveryPlan()
                || control.getVoteRequest().getRecovery()
                || (!recoveryPhases.isEmpty() && (control.hasVoteGrant() || !message.hasControl())))
            && recoveryPhases.add(describePhase(message));
    if (isFirstOfKind) {
      recoveryMessages.add(message);
      if (recoveryPhases.size() == interruption.messageNumber()) {
        TestNode node = cluster.nodes.get(interruption.processIndex());
        if (isEnabled(interruption.fault(), node)) {
          injectFault(interruption.fault(), node);
        }
      }
    }
  }

  /** A grant counts anew after each request of a recovery. */
  private String describePhase(RaftMessage message) {
    var control = message.getControl();
    long requestCount =
        recoveryPhases.stream().filter(phase -> phase.contains("VOTE_REQUEST")).count();
    return List.of(
            control.getBodyCase(),
            control.getVoteRequest().getPreVote(),
            control.hasVoteGrant() ? requestCount : 0,
            message.hasAppendRequest(),
            TestCluster.carriesMembership(message, next -> !next.getRequiresAllVoters()),
            message.getSourceId(),
            message.getTargetId())
        .toString();
  }

  private boolean isLostInCrash(RaftMessage message, int crashEntryNumber) {
    TestNode source = cluster.nodesByNonce.get(message.getNonce());
    if (source.isLeader()
        && seenMemberships.add(source.replica.getMembership())
        && ++entryCount == crashEntryNumber) {
      crashingNode = source;
    }
    return source.equals(crashingNode);
  }

  private boolean isLostAdmission(RaftMessage message) {
    return uninformedIds.contains(message.getTargetId())
        && TestCluster.carriesAdmission(message, cluster.getNode(message.getTargetId()));
  }

  private void runTick() {
    cluster.runTicks(1);
    for (TestNode node : new ArrayList<>(cluster.nodes)) {
      if (node.isRunning() && (node.equals(crashingNode) || node.replica.isSuperseded())) {
        stopProcess(node);
      } else if (node.isLeader()) {
        cluster.checker.checkTermQuorum(node.replica);
      }
    }
  }

  /** One of two processes of a node ends for good. */
  private void stopProcess(TestNode node) {
    node.stop();
    if (hasClone(node)) {
      cluster.removeTwin(node);
      cluster.partitionedNodes.remove(node);
      // The other process lacks the votes and entries of this one until it applies a new entry.
      recoveryIndex = cluster.getHighestIndex() + 1;
    }
  }

  private void endRecoveredLosses() {
    wipedIds.removeIf(this::hasRecovered);
    if (outdatedId != Memberships.NO_NODE && hasRecovered(outdatedId)) {
      outdatedId = Memberships.NO_NODE;
      needsCurrentLog = false;
    }
    if (cluster.nodes.stream().allMatch(node -> hasRecovered(node.id))
        && cluster.nodes.stream().map(node -> node.disk.getLastIndex()).distinct().count() == 1) {
      hasOpenTrust = false;
    }
  }

  private boolean hasRecovered(int nodeId) {
    TestNode node = cluster.getNode(nodeId);
    return !hasClone(node)
        && node.isRunning()
        && !node.replica.isRecovering()
        && (nodeId != outdatedId || node.replica.getAppliedIndex() >= recoveryIndex);
  }

  private boolean isCurrent(TestNode node) {
    return node.isRunning() && node.replica.getCommitIndex() == cluster.checker.getCommitIndex();
  }

  private boolean isHealthy() {
    return wipedIds.size() + cluster.nodes.stream().filter(node -> node.disk.markedDamaged).count()
            <= getToleratedLossCount()
        && uninformedIds.isEmpty()
        && cluster.partitionedNodes.isEmpty()
        && cluster.nodes.stream().allMatch(node -> node.isRunning() && !hasClone(node));
  }

  /** A recovery from one replica leaves it as the only voter, which its term does not tell. */
  private int getToleratedLossCount() {
    boolean hasSoleVoter =
        cluster.nodes.stream()
            .map(node -> node.disk.getMembership())
            .anyMatch(membership -> membership.hasLastLoss() && membership.getVoterIdsCount() == 1);
    boolean mayHaveHadSoleVoter =
        cluster.nodes.stream()
            .map(node -> node.disk)
            .anyMatch(
                disk ->
                    Generations.getLossOrdinal(disk.getLastPosition().getTerm())
                        < Generations.getLossOrdinal(disk.getTerm()));
    return hasSoleVoter || mayHaveHadSoleVoter ? 0 : 1;
  }

  private boolean hasClone(TestNode node) {
    return cluster.findNodes(node.id).size() > 1;
  }
}
