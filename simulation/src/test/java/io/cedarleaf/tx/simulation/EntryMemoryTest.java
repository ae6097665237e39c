package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.raft.RaftOptions;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The size limits are the defaults divided by SCALE_DIVISOR, and each shard gets one entry that
 * stands for 16 MiB. The entries of all shards are several times what a node may hold.
 */
class EntryMemoryTest extends ScriptedTest {
  private static final int SCALE_DIVISOR = 256;
  private static final int SHARD_COUNT = 36;
  private static final int VALUE_BYTES = (16 << 20) / SCALE_DIVISOR;
  private static final ByteString VALUE = ByteString.copyFrom(new byte[VALUE_BYTES]);

  /** The limit stands for two intents, and the entry that exceeds it adds one. */
  private static final long MAX_INTENT_BYTES = 3L * (VALUE_BYTES + 100);

  @BeforeEach
  void startScaledCluster() {
    LoopOptions defaults = LoopOptions.DEFAULT;
    RaftOptions raft = defaults.raft();
    var options =
        new LoopOptions(
            defaults.transactions(),
            new RaftOptions(
                raft.heartbeatTicks(),
                raft.minElectionTicks(),
                raft.maxElectionTicks(),
                raft.diskStallTicks(),
                raft.demotionTicks(),
                raft.maxMessageBytes() / SCALE_DIVISOR,
                raft.maxInflightMessages(),
                raft.maxInflightBytes() / SCALE_DIVISOR,
                raft.maxUncommittedBytes() / SCALE_DIVISOR,
                raft.maxCachedBytes() / SCALE_DIVISOR),
            defaults.log(),
            defaults.retention(),
            defaults.maxStoreBacklogBytes() / SCALE_DIVISOR,
            defaults.snapshotChunkBytes(),
            defaults.batching(),
            defaults.scrub());
    startCluster(ClusterConfig.create(3, SHARD_COUNT).withOptions(options));
  }

  @Test
  @DetectsMutation(
      name = "memory-replay-fetches",
      rule = "The fetches that a loop applies share one limit.")
  @DetectsMutation(
      name = "memory-replay-results",
      rule = "Fetched entries count toward that limit until they are applied.")
  void replayHoldsFewEntries() {
    commitValues();
    cluster.getNodes().forEach(SimulatedNode::cutPower);
    cluster.getNodes().forEach(SimulatedNode::start);

    assertThat(measurePeakBytes(_ -> true, SECOND.multipliedBy(5))).isLessThan(3 * VALUE_BYTES);
    assertThat(cluster.getEventCounts().get("log_fetch")).isGreaterThanOrEqualTo(3 * SHARD_COUNT);
    assertValuesReplicated();
  }

  @Test
  @DetectsMutation(
      name = "memory-catch-up-fetches",
      rule = "The fetches that a loop sends to peers share one limit.")
  void leadersOfReturningNodeHoldFewEntries() {
    cluster.getNode(2).kill();
    commitValues();
    // The recent writes make the leaders pace their fetches.
    cluster.getNode(2).start();

    assertThat(measurePeakBytes(nodeId -> nodeId != 2, SECOND.multipliedBy(5)))
        .isLessThan(4 * VALUE_BYTES);
    assertValuesReplicated();
  }

  @Test
  @DetectsMutation(
      name = "memory-log-backlog",
      rule = "A follower drops entries while its log has a large backlog.")
  void followerWithSlowDiskHoldsFewEntries() {
    cluster.getNode(2).kill();
    commitValues();
    cluster.getNode(2).setDiskDelay(Duration.ofMillis(300));
    cluster.getNode(2).start();

    assertThat(measurePeakBytes(nodeId -> nodeId == 2, SECOND.multipliedBy(10)))
        .isBetween(4L * VALUE_BYTES, 11L * VALUE_BYTES);
    cluster.getNode(2).setDiskDelay(Duration.ZERO);
    assertValuesReplicated();
  }

  @Test
  @DetectsMutation(
      name = "memory-entry-eviction",
      rule = "The durable entries that the replicas of a loop cache share one limit.")
  void groupsWithoutQuorumHoldFewEntries() {
    MessageRule rule = appendUncommittedValues(shard -> shard < SHARD_COUNT);

    assertThat(measurePeakBytes(_ -> true, SECOND)).isLessThan(3 * VALUE_BYTES);
    rule.stop();
  }

  /** Shard 0 has entries to replay, and cannot commit its last one. */
  @Test
  void blockedGroupDelaysNoOtherReplay() {
    commitValues();
    MessageRule rule = appendUncommittedValues(shard -> shard == 0);
    cluster.getNodes().forEach(SimulatedNode::cutPower);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SECOND.multipliedBy(5));

    assertShardsReplicated(/* firstShard= */ 1);
    rule.stop();
  }

  @Test
  void peerThatDiesDuringCatchUpDelaysNoOtherPeer() {
    cluster.getNode(2).kill();
    commitValues();
    cluster.getNode(2).start();
    long fetchCount = getFetchCount();
    assertThat(cluster.runUntil(() -> getFetchCount() > fetchCount + 2, SECOND.multipliedBy(5)))
        .isTrue();
    cluster.getNode(2).kill();

    // The replay of node 1, and its admission, use the same fetch queues.
    cluster.getNode(1).cutPower();
    cluster.getNode(1).start();
    cluster.runFor(SECOND.multipliedBy(3));
    cluster.getNode(2).start();

    assertValuesReplicated();
  }

  @Test
  void replayHoldsFewIntents() {
    // Simulated stores flush early, so they are reset. Without reports, the logs keep all entries.
    MessageRule rule = cluster.disableLeaderBalancing();
    List<NodeDisk> oldDisks = cluster.getNodes().stream().map(SimulatedNode::copyDisk).toList();
    commitValuesAsIntents();
    cluster.getNodes().forEach(SimulatedNode::cutPower);
    rule.stop();
    for (SimulatedNode node : cluster.getNodes()) {
      NodeDisk disk = node.getDisk();
      node.replaceDisk(
          new NodeDisk(disk.logs(), oldDisks.get(node.getId()).stores(), disk.marks(), disk.map()));
      node.start();
    }

    assertThat(measurePeakIntentBytes(cluster.getNodes())).isBetween(1L, MAX_INTENT_BYTES);
    assertValuesReplicated();
  }

  @Test
  void returningNodeHoldsFewIntents() {
    cluster.getNode(2).kill();
    commitValuesAsIntents();
    cluster.getNode(2).start();

    assertThat(measurePeakIntentBytes(List.of(cluster.getNode(2)))).isBetween(1L, MAX_INTENT_BYTES);
    assertValuesReplicated();
  }

  /** The followers whose intents fill the limit never get the resolutions from their leaders. */
  @Test
  void intentsOfSilentLeadersDelayNoOtherGroup() {
    cluster.getNode(2).kill();
    commitValuesAsIntents();
    SimulatedNode node = cluster.getNode(2);
    node.start();
    assertThat(cluster.runUntil(() -> listGroupsWithIntents(node).size() >= 2, SECOND)).isTrue();
    List<Integer> groups = listGroupsWithIntents(node);
    MessageRule rule =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(
                    RaftMessage.class,
                    message -> message.getTargetId() == 2 && groups.contains(message.getGroup())));
    long[] lastIndexes = IntStream.range(0, SHARD_COUNT).mapToLong(this::getLastIndex).toArray();

    cluster.runFor(SECOND.multipliedBy(3));

    assertThat(listGroupsWithIntents(node)).hasSizeGreaterThanOrEqualTo(2);
    assertThat(node.getReplicaStatuses())
        .filteredOn(
            status -> status.getGroup() < SHARD_COUNT && !groups.contains(status.getGroup()))
        .allMatch(status -> status.getAppliedIndex() >= lastIndexes[status.getGroup()]);
    rule.stop();
  }

  /** Each value is an intent on its shard, until an entry of its own resolves it. */
  private void commitValuesAsIntents() {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      Step put = Steps.put(getKey(shard, "note"), VALUE, Versions.ANY);
      assertCommitted(execute(createCommit((shard + 1) % SHARD_COUNT, put)));
      cluster.runFor(Duration.ofMillis(50));
    }
    cluster.runFor(SECOND);
  }

  private long measurePeakIntentBytes(List<SimulatedNode> nodes) {
    return measurePeak(nodes, SimulatedNode::getIntentBytes, SECOND.multipliedBy(3));
  }

  private static List<Integer> listGroupsWithIntents(SimulatedNode node) {
    return node.getReplicaStatuses().stream()
        .filter(status -> status.getValidatedIntentCount() > 0)
        .map(ReplicaStatus::getGroup)
        .toList();
  }

  private void commitValues() {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      assertCommitted(execute(createPut(shard)));
    }
  }

  /** Returns the rule that keeps the groups of shardFilter from committing. */
  private MessageRule appendUncommittedValues(IntPredicate shardFilter) {
    MessageRule rule =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(
                    RaftMessage.class,
                    message ->
                        message.hasAppendResponse() && shardFilter.test(message.getGroup())));
    List<Integer> shards = IntStream.range(0, SHARD_COUNT).filter(shardFilter).boxed().toList();
    for (int shard : shards) {
      var _ = cluster.sendRequest(shard % 3, createPut(shard));
      cluster.runFor(Duration.ofMillis(10));
    }
    cluster.runFor(SECOND);
    for (int shard : shards) {
      assertThat(cluster.getReplicaStatuses(shard))
          .allMatch(status -> status.getLastIndex() > status.getCommitIndex());
    }
    return rule;
  }

  private Request createPut(int shard) {
    return createCommit(shard, Steps.put(getKey(shard, "note"), VALUE, Versions.ANY));
  }

  /** Samples the nodes of nodeFilter before each task. */
  private long measurePeakBytes(IntPredicate nodeFilter, Duration duration) {
    List<SimulatedNode> nodes =
        cluster.getNodes().stream().filter(node -> nodeFilter.test(node.getId())).toList();
    return measurePeak(nodes, SimulatedNode::getEntryBytes, duration);
  }

  private long measurePeak(
      List<SimulatedNode> nodes, ToLongFunction<SimulatedNode> gauge, Duration duration) {
    long[] peakBytes = {0};
    cluster.runUntil(
        () -> {
          nodes.forEach(node -> peakBytes[0] = Math.max(peakBytes[0], gauge.applyAsLong(node)));
          return false;
        },
        duration);
    return peakBytes[0];
  }

  private long getFetchCount() {
    return cluster.getEventCounts().get("log_fetch");
  }

  private void assertValuesReplicated() {
    cluster.waitUntilReady();
    assertShardsReplicated(/* firstShard= */ 0);
    assertThat(cluster.getEventCounts().get("snapshot_installed")).isZero();
  }

  private void assertShardsReplicated(int firstShard) {
    long[] lastIndexes = IntStream.range(0, SHARD_COUNT).mapToLong(this::getLastIndex).toArray();
    cluster.runFor(SECOND);
    for (int shard = firstShard; shard < SHARD_COUNT; shard++) {
      long lastIndex = lastIndexes[shard];
      assertThat(cluster.getReplicaStatuses(shard))
          .hasSize(3)
          .allMatch(status -> status.getAppliedIndex() >= lastIndex);
      assertThat(readRecord(shard, "note").getValue()).isEqualTo(VALUE);
    }
  }

  private long getLastIndex(int shard) {
    return cluster.getReplicaStatuses(shard).stream()
        .mapToLong(ReplicaStatus::getLastIndex)
        .max()
        .orElseThrow();
  }
}
