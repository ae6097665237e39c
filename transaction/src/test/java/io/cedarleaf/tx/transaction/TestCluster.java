package io.cedarleaf.tx.transaction;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.ClusterVersionNumbers;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.SlowCommitLog;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Three shards and the oracle on one thread. Each replica has a node to itself, so no two share an
 * oracle timestamp or a route, and clients use further nodes. Time passes only in {@link
 * #advanceMillis}.
 */
public final class TestCluster {
  static final int SHARD_COUNT = 3;

  private static final int REPLICA_COUNT = 3;
  private static final int MAX_TURN_COUNT = 100_000;
  static final long DEFAULT_BUDGET_BYTES = (1L << 30) / 3;
  private static final long CHECKPOINT_INTERVAL_NANOS = MILLISECONDS.toNanos(1_000);

  final long budgetBytes;
  SlowCommitLog slowCommitLog = SlowCommitLog.NONE;
  final TestNetwork network = new TestNetwork(this::runUntilIdle);

  /** Clears every record index after each action of a test, and after each tick. */
  boolean invalidatesHeads;

  private final List<TestNode> nodes = new ArrayList<>();
  private final List<TestGroup> groups = new ArrayList<>();
  private ClusterMap map = createMap();
  private long nowNanos;
  private long startEpochMicros = 1_800_000_000_000_000L;

  public TestCluster(TransactionOptions options) {
    this(options, DEFAULT_BUDGET_BYTES);
  }

  TestCluster(TransactionOptions options, long budgetBytes) {
    this.budgetBytes = budgetBytes;
    for (int group = 0; group <= SHARD_COUNT; group++) {
      addGroup(group, createPlacement(group), options);
    }
    advanceMillis(50);
  }

  TestGroup getGroup(int group) {
    return groups.get(group);
  }

  /** Adds a node without replicas, which first calls each group's leader of the first term. */
  TestNode addStaleGateway() {
    return addNode(map, TransactionOptions.DEFAULT);
  }

  /** Adds a node without replicas, which first calls each shard's current leader. */
  public TestNode addGateway(TransactionOptions options) {
    ClusterMap.Builder currentMap = map.toBuilder();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      List<Integer> nodeIds = new ArrayList<>(map.getShards(shard).getNodeIdsList());
      Collections.swap(nodeIds, 0, nodeIds.indexOf(getGroup(shard).getLeader().leaderId));
      currentMap.setShards(shard, GroupPlacement.newBuilder().addAllNodeIds(nodeIds));
    }
    TestNode gateway = addNode(currentMap.build(), options);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      TestReplica leader = getGroup(shard).getLeader();
      gateway.service.updateLeader(shard, leader.leaderId, leader.term);
    }
    return gateway;
  }

  /** Records the last loss of group in the map of all nodes but uninformedNodes, and returns it. */
  ClusterMap publishLoss(int group, TestNode... uninformedNodes) {
    publishMap(
        map.toBuilder()
            .setLossVersion(1)
            .addAllLossTerms(Collections.nCopies(group, 0L))
            .addLossTerms(getGroup(group).getLeader().lastLoss.getTerm()),
        uninformedNodes);
    advanceMillis(100);
    return map;
  }

  ClusterMap getMap() {
    return map;
  }

  void publishMap(ClusterMap.Builder nextMap, TestNode... uninformedNodes) {
    map = nextMap.build();
    nodes.stream()
        .filter(node -> !List.of(uninformedNodes).contains(node))
        .forEach(node -> node.service.updateMap(map));
  }

  /** Doubles the shard count with pending shards, none of which may be copied yet. */
  void addPendingShards(TransactionOptions options, TestNode... uninformedNodes) {
    ClusterMap.Builder doubled = map.toBuilder().setMetadataGroup(SHARD_COUNT);
    for (int index = 0; index < SHARD_COUNT; index++) {
      int firstId = nodes.size() + index * REPLICA_COUNT;
      doubled.addShardsBuilder().addAllNodeIds(List.of(firstId, firstId + 1, firstId + 2));
      doubled.getSplitBuilder().addPendingShards(SHARD_COUNT + index);
    }
    publishMap(doubled, uninformedNodes);
    for (int shard = SHARD_COUNT; shard < 2 * SHARD_COUNT; shard++) {
      addGroup(ShardMap.of(map).getGroup(shard), map.getShards(shard), options);
    }
  }

  private void addGroup(int group, GroupPlacement placement, TransactionOptions options) {
    List<TestReplica> replicas = new ArrayList<>();
    for (int count = 0; count < REPLICA_COUNT; count++) {
      replicas.add(new TestReplica(addNode(map, options), group, placement.getNodeIdsList()));
    }
    groups.add(new TestGroup(replicas, this::runUntilIdle));
  }

  List<TestNode> getNodes() {
    return nodes;
  }

  /** Adds nodes without replicas, whose map makes them choose relays among themselves. */
  List<TestNode> addGatewaysWithRelays(int count) {
    ClusterMap.Builder relayMap = map.toBuilder();
    for (int nodeId = 0; nodeId < nodes.size() + count; nodeId++) {
      relayMap
          .addNodesBuilder()
          .setNodeId(nodeId)
          .setState(nodeId < nodes.size() ? MemberState.DECOMMISSIONED : MemberState.ACTIVE);
    }
    var options =
        new TransactionOptions(
            Duration.ofMinutes(1), 1_024, 1 << 20, 1, /* maxDirectTimestampNodeCount= */ 0);
    return Stream.generate(() -> addNode(relayMap.build(), options)).limit(count).toList();
  }

  /** Adds a node without replicas, whose map has nodeCount members. */
  TestNode addGatewayOfLargeCluster(int nodeCount) {
    ClusterMap.Builder largeMap = map.toBuilder();
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      largeMap.addNodesBuilder().setNodeId(nodeId).setState(MemberState.ACTIVE);
    }
    return addNode(largeMap.build(), TransactionOptions.DEFAULT);
  }

  public long getNowNanos() {
    return nowNanos;
  }

  long getEpochMicros() {
    return startEpochMicros + NANOSECONDS.toMicros(nowNanos);
  }

  void stepWallClock(Duration step) {
    startEpochMicros += NANOSECONDS.toMicros(step.toNanos());
  }

  long getEventCount(Event event) {
    Map<String, Long> counts = new HashMap<>();
    nodes.forEach(node -> node.service.addEventCounts(counts));
    return counts.get(event.getMetricName());
  }

  public void advanceMillis(long millis) {
    advanceMillis(millis, TransactionService.TICK_INTERVAL_NANOS);
  }

  /** A long tickIntervalNanos makes all nodes congested. */
  void advanceMillis(long millis, long tickIntervalNanos) {
    long endNanos = nowNanos + MILLISECONDS.toNanos(millis);
    runUntilIdle();
    while (nowNanos < endNanos) {
      nowNanos += tickIntervalNanos;
      nodes.forEach(TestNode::tick);
      if (nowNanos % CHECKPOINT_INTERVAL_NANOS == 0) {
        groups.forEach(group -> group.replicas.forEach(TestReplica::writeCheckpoint));
      }
      runUntilIdle();
    }
  }

  void runUntilIdle() {
    if (invalidatesHeads) {
      groups.forEach(group -> group.replicas.forEach(replica -> replica.store.invalidateHeads()));
    }
    int turnCount = 0;
    while (turnCount < MAX_TURN_COUNT && runTurn()) {
      turnCount++;
    }
    assertThat(turnCount).as("turns without a timer").isLessThan(MAX_TURN_COUNT);
  }

  private boolean runTurn() {
    boolean progressed = false;
    for (TestNode node : nodes) {
      node.service.finishTurn();
      progressed |= node.runTasks();
    }
    for (TestGroup group : groups) {
      progressed |= group.advanceLog();
    }
    for (TestNetwork.Envelope envelope : network.takeMessages()) {
      DirectBuffer buffer = envelope.message().getBuffer();
      TransactionService service = nodes.get(envelope.targetId()).service;
      service.checkMessage(copyToDirectMemory(buffer));
      service.receiveCheckedMessage(envelope.sourceId());
      progressed = true;
    }
    return progressed;
  }

  private TestNode addNode(ClusterMap nodeMap, TransactionOptions options) {
    nodes.add(new TestNode(this, nodes.size(), nodeMap, options));
    return nodes.getLast();
  }

  /** Adds a node without replicas, whose map has cluster version 1. */
  TestNode addVersion1Gateway(TransactionOptions options) {
    ClusterMap.Builder oldMap = createMap().toBuilder();
    oldMap.getVersionsBuilder().setActive(1);
    return addNode(oldMap.build(), options);
  }

  private static ClusterMap createMap() {
    var map = ClusterMap.newBuilder().setMetadata(createPlacement(SHARD_COUNT));
    map.getVersionsBuilder().setActive(ClusterVersionNumbers.VERSION_2);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      map.addShards(createPlacement(shard));
    }
    return map.build();
  }

  private static GroupPlacement createPlacement(int group) {
    var placement = GroupPlacement.newBuilder();
    for (int index = 0; index < REPLICA_COUNT; index++) {
      placement.addNodeIds(group * REPLICA_COUNT + index);
    }
    return placement.build();
  }

  /** A frame from another node has no byte array. */
  private static DirectBuffer copyToDirectMemory(DirectBuffer buffer) {
    var copy = new UnsafeBuffer(ByteBuffer.allocateDirect(buffer.capacity()));
    copy.putBytes(0, buffer, 0, buffer.capacity());
    return copy;
  }
}
