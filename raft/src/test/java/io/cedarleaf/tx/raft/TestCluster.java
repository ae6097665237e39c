package io.cedarleaf.tx.raft;

import static com.google.common.base.Verify.verify;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.RecoveryRequest;
import io.cedarleaf.tx.raft.memory.BufferPool;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.sbe.EntryKind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One group whose network and disks a test controls. Unless blocked, all I/O is instant. */
final class TestCluster {
  record SnapshotOffer(
      TestNode source, RaftReplica sender, int targetId, long term, FakeDisk.Checkpoint snapshot) {
    void reportResult(boolean installed) {
      if (sender.equals(source.replica)) {
        source.runTurn(raft -> raft.reportSnapshotSent(targetId, term, installed));
      }
    }
  }

  static final RecoveryRequest TRUST_ALL_DISKS =
      RecoveryRequest.newBuilder().setTrustAllDisks(true).build();

  private static final int TIMEOUT_TICKS = 500;

  final RaftOptions options;
  final EntryPool entryPool = new EntryPool(new BufferPool(/* poisonsMemory= */ true));
  final SplittableRandom random;
  final List<TestNode> nodes = new ArrayList<>();
  final SafetyChecker checker = new SafetyChecker(nodes);
  final ArrayDeque<RaftMessage> sentMessages = new ArrayDeque<>();
  final ArrayDeque<SnapshotOffer> snapshotOffers = new ArrayDeque<>();

  /** The messages that blockedMessages matched. A test may deliver them later. */
  final List<RaftMessage> heldMessages = new ArrayList<>();

  final List<RaftMessage> deliveredMessages = new ArrayList<>();
  Predicate<RaftMessage> blockedMessages = message -> false;

  /**
   * These nodes and the others cannot reach each other. Unlike blockedMessages, it separates twins.
   */
  Set<TestNode> partitionedNodes = Set.of();

  /** These nodes send messages, but receive none. */
  Set<TestNode> unreachableNodes = Set.of();

  /**
   * If true, a candidate learns from a refused connection that a node is stopped. If false, that
   * node is silent, as when its machine is off.
   */
  boolean refusesConnections;

  final Map<Long, TestNode> nodesByNonce = new HashMap<>();
  long tickNumber;
  private long valueCount;

  /** Starts nodeCount nodes, of which the first voterCount are the members. */
  TestCluster(int nodeCount, int voterCount, RaftOptions options, long seed) {
    this.options = options;
    random = new SplittableRandom(seed);
    var membership = Membership.newBuilder();
    IntStream.range(0, voterCount).forEach(membership::addVoterIds);
    for (int id = 0; id < nodeCount; id++) {
      nodes.add(new TestNode(id, this, membership.build()));
    }
    nodes.forEach(TestNode::start);
  }

  /** Returns a recovered cluster that node 0 leads. */
  static TestCluster startCluster(int voterCount) {
    var cluster = new TestCluster(voterCount, voterCount, RaftOptions.DEFAULT, 1);
    cluster.runTicks(20);
    assertThat(cluster.getLeader().id).isZero();
    return cluster;
  }

  static RecoveryRequest createLossRequest(Integer... lostNodeIds) {
    return RecoveryRequest.newBuilder()
        .setAcceptDataLoss(true)
        .addAllLostNodeIds(List.of(lostNodeIds))
        .build();
  }

  static boolean involvesNode(RaftMessage message, int nodeId) {
    return message.getSourceId() == nodeId || message.getTargetId() == nodeId;
  }

  /** Returns whether message carries a membership entry that satisfies predicate. */
  static boolean carriesMembership(RaftMessage message, Predicate<Membership> predicate) {
    if (message.hasAppendRequest()) {
      var body = new UnsafeBuffer();
      for (var entry : message.getAppendRequest().entries()) {
        entry.wrapBody(body);
        if (entry.kind() == EntryKind.MEMBERSHIP
            && predicate.test(ProtoBuffers.parseMessage(Membership.parser(), body))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether message carries, to node, a membership that names its running process. */
  static boolean carriesAdmission(RaftMessage message, TestNode node) {
    return node.isRunning()
        && message.getTargetId() == node.id
        && carriesMembership(
            message, next -> Memberships.getNonce(next, node.id) == node.replica.getNonce());
  }

  TestNode getNode(int id) {
    return nodes.get(id);
  }

  /** Returns the leader with the highest term, or null. */
  TestNode getLeader() {
    return nodes.stream()
        .filter(TestNode::isLeader)
        .max(Comparator.comparingLong(node -> node.replica.getTerm()))
        .orElse(null);
  }

  DirectBuffer createValue() {
    return new UnsafeBuffer(("value " + valueCount++).getBytes(StandardCharsets.UTF_8));
  }

  void isolateNode(int nodeId) {
    blockedMessages = message -> involvesNode(message, nodeId);
  }

  void healNetwork() {
    blockedMessages = message -> false;
    partitionedNodes = Set.of();
  }

  /** Starts a second process with the ID of node. Messages to that ID reach both. */
  TestNode startTwin(TestNode node, FakeDisk disk) {
    var twin = new TestNode(node.id, this, Membership.getDefaultInstance());
    nodes.add(twin);
    twin.restartWith(disk);
    return twin;
  }

  /** Removes node, and leaves its twin at the index of their ID. */
  void removeTwin(TestNode node) {
    TestNode secondNode = findNodes(node.id).getLast();
    nodes.remove(secondNode);
    if (!secondNode.equals(node)) {
      nodes.set(node.id, secondNode);
    }
  }

  long getHighestIndex() {
    return nodes.stream()
        .mapToLong(
            node -> node.isRunning() ? node.replica.getLastIndex() : node.disk.getLastIndex())
        .max()
        .orElseThrow();
  }

  /** Returns the node with nodeId and its twins. */
  List<TestNode> findNodes(int nodeId) {
    return nodes.stream().filter(node -> node.id == nodeId).toList();
  }

  void deliverMessage(RaftMessage message) {
    TestNode source = nodesByNonce.getOrDefault(message.getNonce(), getNode(message.getSourceId()));
    for (TestNode target : findNodes(message.getTargetId())) {
      if (partitionedNodes.contains(source) == partitionedNodes.contains(target)
          && !unreachableNodes.contains(target)) {
        target.runTurn(raft -> raft.receive(message));
        if (refusesConnections && !target.isRunning() && message.getControl().hasVoteRequest()) {
          source.runTurn(raft -> raft.reportNodeDown(target.id, /* successorIndex= */ 0));
        }
      }
    }
  }

  void tickNodes() {
    tickNumber++;
    for (TestNode node : nodes) {
      node.runTurn(raft -> raft.tick(tickNumber));
    }
  }

  /** Completes all I/O, and the I/O that it causes, without advancing time. */
  void drainIo() {
    boolean active = true;
    for (int step = 0; active; step++) {
      verify(step < 10_000, "the replicas exchange messages without end");
      active = !sentMessages.isEmpty() || !snapshotOffers.isEmpty();
      for (int count = sentMessages.size(); count > 0; count--) {
        RaftMessage message = sentMessages.removeFirst();
        if (blockedMessages.test(message)) {
          heldMessages.add(message);
        } else {
          deliveredMessages.add(message);
          deliverMessage(message);
        }
      }
      if (!snapshotOffers.isEmpty()) {
        installSnapshot(snapshotOffers.removeFirst());
      }
      for (TestNode node : nodes) {
        active |= !node.diskStalled && (node.completeWrite() || node.completeFetch());
      }
    }
  }

  void runTicks(int tickCount) {
    drainIo();
    for (int i = 0; i < tickCount; i++) {
      tickNodes();
      drainIo();
    }
  }

  /** Returns the number of ticks that condition took. */
  int runUntil(BooleanSupplier condition) {
    int tickCount = 0;
    for (drainIo(); !condition.getAsBoolean(); runTicks(1)) {
      assertThat(tickCount++).as("ticks until the condition holds").isLessThan(TIMEOUT_TICKS);
    }
    return tickCount;
  }

  /** Commits a value through the current leader, and returns its index. */
  long commitValue() {
    runUntil(() -> getLeader() != null && getLeader().replica.canPropose());
    TestNode leader = getLeader();
    long index = leader.propose();
    runUntil(() -> leader.replica.getAppliedIndex() >= index);
    return index;
  }

  /** Waits until every node has recovered and has applied index. */
  void awaitConvergence(long index) {
    runUntil(
        () ->
            nodes.stream()
                .allMatch(
                    node ->
                        !node.replica.isRecovering() && node.replica.getAppliedIndex() >= index));
  }

  private void installSnapshot(SnapshotOffer offer) {
    TestNode target = getNode(offer.targetId());
    target.offerSnapshot(offer.source().id, offer.term(), offer.snapshot());
    boolean accepted = target.pendingSnapshot != null;
    if (accepted) {
      target.finishInstall();
    }
    offer.reportResult(accepted);
  }
}
