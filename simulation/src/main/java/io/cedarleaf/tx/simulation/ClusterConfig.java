package io.cedarleaf.tx.simulation;

import static io.cedarleaf.tx.simulation.RandomValues.chooseValue;

import com.google.common.base.Preconditions;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.raft.RaftOptions;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.storage.scrub.ScrubOptions;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The size and settings of a simulated cluster. Group g has replicas on the nodes g, g + 1, ...
 * modulo the number of founding nodes, and the first is its preferred leader.
 *
 * @param loopCounts the number of event loops of each node
 * @param networkLatency the longest one-way delay without faults
 * @param diskLatency the longest duration of a storage task without faults
 * @param spareNodeCount how many of the nodes, the last ones, run only after they have joined
 * @param moveSettings those of the first map; by default no replica ever moves
 */
public record ClusterConfig(
    List<Integer> loopCounts,
    int shardCount,
    int replicaCount,
    LoopOptions options,
    Duration networkLatency,
    Duration diskLatency,
    int spareNodeCount,
    MoveSettings moveSettings) {
  public ClusterConfig {
    loopCounts = List.copyOf(loopCounts);
    Preconditions.checkArgument(
        replicaCount <= loopCounts.size() - spareNodeCount,
        "replicaCount=%s exceeds nodeCount=%s",
        replicaCount,
        loopCounts.size() - spareNodeCount);
  }

  /** Returns a cluster with three replicas per group, one loop per node and default options. */
  public static ClusterConfig create(int nodeCount, int shardCount) {
    return new ClusterConfig(
        Collections.nCopies(nodeCount, 1),
        shardCount,
        3,
        LoopOptions.DEFAULT,
        Duration.ofMillis(1),
        Duration.ofMillis(1),
        0,
        MoveSettings.getDefaultInstance());
  }

  /** Returns a small cluster whose limits are often so low that a short run reaches them. */
  public static ClusterConfig createRandom(RandomGenerator random) {
    int nodeCount = chooseValue(random, 1, 3, 3, 3, 3, 3, 3, 3, 3, 4, 4, 4, 5, 5, 5, 6, 6, 7, 7, 8);
    int replicaCount = nodeCount >= 5 && random.nextInt(4) == 0 ? 5 : Math.min(nodeCount, 3);
    int maxLoopCount = chooseValue(random, 1, 1, 2, 3);
    return new ClusterConfig(
        random.ints(nodeCount, 1, maxLoopCount + 1).boxed().toList(),
        chooseValue(random, 1, 2, 2, 3, 3, 3, 4, 5),
        replicaCount,
        createRandomOptions(random),
        Duration.ofNanos(chooseValue(random, 200_000, 2_000_000, 2_000_000, 15_000_000)),
        Duration.ofNanos(chooseValue(random, 200_000, 2_000_000, 2_000_000, 15_000_000)),
        0,
        MoveSettings.getDefaultInstance());
  }

  /** Enables moves, and adds spareCount nodes with the loop counts of the existing ones. */
  public ClusterConfig withMoves(int spareCount, MoveSettings settings) {
    List<Integer> counts =
        IntStream.range(0, getNodeCount() + spareCount)
            .mapToObj(nodeId -> loopCounts.get(nodeId % getNodeCount()))
            .toList();
    return new ClusterConfig(
        counts,
        shardCount,
        replicaCount,
        options,
        networkLatency,
        diskLatency,
        spareNodeCount + spareCount,
        settings);
  }

  ClusterConfig withRandomMoves(RandomGenerator random) {
    return withMoves(
        random.nextInt(1, 5),
        MoveSettings.newBuilder()
            .setRebuildDelayMillis(chooseValue(random, 1_000, 1_000, 3_000))
            .setMaxMoveCount(chooseValue(random, 1, 4, 16))
            .setBytesPerSecond(chooseValue(random, 256 << 10, 32 << 20))
            .build());
  }

  /** Makes all nodes but the first spare, so that every group grows from one replica. */
  ClusterConfig withSingleFounder() {
    return new ClusterConfig(
        loopCounts,
        shardCount,
        1,
        options,
        networkLatency,
        diskLatency,
        getNodeCount() - 1,
        moveSettings);
  }

  public ClusterConfig withOptions(LoopOptions replacement) {
    return new ClusterConfig(
        loopCounts,
        shardCount,
        replicaCount,
        replacement,
        networkLatency,
        diskLatency,
        spareNodeCount,
        moveSettings);
  }

  public int getNodeCount() {
    return loopCounts.size();
  }

  boolean hasMoves() {
    return moveSettings.getMaxMoveCount() > 0;
  }

  /** Returns whether a run can move a voter, or lasts long enough under faults to demote one. */
  boolean changesVoters() {
    return hasMoves() || options.raft().demotionTicks() < RaftOptions.DEFAULT.demotionTicks();
  }

  private int getFounderCount() {
    return getNodeCount() - spareNodeCount;
  }

  static NodeDescriptor describeNode(int nodeId) {
    return NodeDescriptor.newBuilder()
        .setNodeId(nodeId)
        .setClientAddress("node" + nodeId + ":1")
        .setPeerAddress("node" + nodeId + ":2")
        .setMachineId("machine" + nodeId)
        .setZone("zone" + nodeId % 3)
        .build();
  }

  ShardMap getShardMap() {
    return ShardMap.createInitial(shardCount);
  }

  ClusterMap createMap() {
    ClusterMap.Builder map = ClusterMap.newBuilder().setClusterId("simulation").setVersion(1);
    map.setMoveSettings(moveSettings);
    IntStream.range(0, getFounderCount()).forEach(nodeId -> map.addNodes(describeNode(nodeId)));
    IntStream.range(0, shardCount).forEach(shard -> map.addShards(createPlacement(shard)));
    return map.setMetadata(createPlacement(shardCount)).build();
  }

  private GroupPlacement createPlacement(int group) {
    GroupPlacement.Builder placement = GroupPlacement.newBuilder();
    IntStream.range(group, group + replicaCount)
        .forEach(position -> placement.addNodeIds(position % getFounderCount()));
    return placement.build();
  }

  private static LoopOptions createRandomOptions(RandomGenerator random) {
    RaftOptions raft = RaftOptions.DEFAULT;
    return new LoopOptions(
        new TransactionOptions(
            Duration.ofSeconds(chooseValue(random, 1, 2, 3, 60)),
            chooseValue(random, 4, 16_384, 16_384, 16_384),
            TransactionOptions.DEFAULT.maxRequestBytes(),
            chooseValue(random, 2, 4, 32),
            chooseValue(random, 0, 0, 0, TransactionOptions.DEFAULT.maxDirectTimestampNodeCount()),
            /* batchKeyCount= */ 1),
        new RaftOptions(
            raft.heartbeatTicks(),
            raft.minElectionTicks(),
            raft.maxElectionTicks(),
            raft.diskStallTicks(),
            chooseValue(
                random, raft.minElectionTicks(), 150, raft.demotionTicks(), raft.demotionTicks()),
            chooseValue(random, 200, 2_000, raft.maxMessageBytes()),
            chooseValue(random, 4, 16, raft.maxInflightMessages()),
            chooseValue(random, 4_000, 4 << 20),
            chooseValue(random, 1_000, 16 << 20, 16 << 20),
            chooseValue(random, 0, 1_000, 2 << 20)),
        new WriteAheadLog.Options(chooseValue(random, 4 << 10, 16 << 10, 64 << 10)),
        new LoopOptions.Retention(
            Duration.ofMillis(chooseValue(random, 250, 1_000, 30_000)),
            chooseValue(random, 4 << 10, 256 << 20),
            Duration.ofMillis(chooseValue(random, 0, 500, 120_000)),
            chooseValue(random, 32 << 10, 1 << 30, 1 << 30),
            new LoopOptions.Erasure(Duration.ofSeconds(7), Duration.ofSeconds(10))),
        chooseValue(random, 500, 32 << 20, 32 << 20),
        chooseValue(random, 256, 4 << 10, 512 << 10),
        new LoopOptions.Batching(
            chooseValue(random, 200, 1 << 20, 1 << 20), chooseValue(random, 100, 1_000, 50_000)),
        new ScrubOptions(
            Duration.ofMillis(chooseValue(random, 300, 2_000)),
            1 << 20,
            chooseValue(random, 1 << 10, 16 << 10, 512 << 10)));
  }
}
