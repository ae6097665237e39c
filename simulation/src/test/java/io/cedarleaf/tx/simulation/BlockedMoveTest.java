package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.MembershipCommand;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.raft.RaftOptions;
import io.cedarleaf.tx.server.frame.ChunkHeader;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.server.membership.CommandOutcome;
import io.cedarleaf.tx.server.proto.ComparisonMessage;
import io.cedarleaf.tx.server.proto.ReplicaReport;
import io.cedarleaf.tx.server.proto.SnapshotMessage;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Moves whose nodes all send heartbeats, but which cannot end as they were planned. */
class BlockedMoveTest extends ScriptedTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  @Test
  void rebuildsOnAnotherNodeIfDiskOfTheTargetIsBlocked() {
    startWithShortRebuildDelay();
    SimulatedNode target = startRebuild();

    target.setDiskStalled(true);
    boolean isRebuilt = cluster.runUntil(() -> !cluster.getMap().getShards(0).hasMove(), MINUTE);

    target.setDiskStalled(false);
    assertThat(isRebuilt).as("the rebuild ends").isTrue();
  }

  @Test
  @DetectsMutation(
      name = "membership-planner-failed-disk",
      rule = "The replicas on a disk that stays blocked are replaced.")
  void replacesRemainingVoterWhoseDiskStaysBlocked() {
    SimulatedOperator operator = startWithSpareNodes(/* spareCount= */ 2, /* maxMoveCount= */ 16);
    cluster.getNode(1).setDiskStalled(true);
    operator.joinSpareNodes();
    decommissionLastVoter(operator);

    boolean hasLeft =
        cluster.runUntil(() -> !cluster.getNode(2).isMember(), MINUTE.multipliedBy(3));

    cluster.getNode(1).setDiskStalled(false);
    assertThat(hasLeft).isTrue();
  }

  @Test
  @DetectsMutation(
      name = "membership-planner-waiting-move",
      rule = "A move that only waits counts toward no limit.")
  void startsAnotherMoveWhileOneWaitsAfterItsTransfer() {
    SimulatedOperator operator = startWithSpareNodes(/* spareCount= */ 1, /* maxMoveCount= */ 1);
    MessageRule reports =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(ReplicaReport.class, _ -> true)
                    .and(envelope -> envelope.sourceId() == 3));
    operator.joinSpareNodes();
    decommissionLastVoter(operator);

    cluster.runFor(MINUTE);

    assertThat(SimulatedOperator.listGroups(cluster.getMap(), 3)).containsExactly(0, 1);
    reports.stop();
  }

  @Test
  @DetectsMutation(
      name = "membership-planner-full-disk",
      rule = "A node with a full disk gets no new replica.")
  void givesNoReplicaToNodeWithFullDisk() {
    SimulatedOperator operator = startWithSpareNodes(/* spareCount= */ 1, /* maxMoveCount= */ 16);
    FullDiskTest.setAvailablePercent(cluster.getNode(3), 8);
    operator.joinSpareNodes();

    cluster.runFor(MINUTE);

    assertThat(SimulatedOperator.listGroups(cluster.getMap(), 3)).isEmpty();
    FullDiskTest.setAvailablePercent(cluster.getNode(3), 90);
    cluster.waitUntil(
        "node 3 has a replica", () -> !SimulatedOperator.listGroups(cluster.getMap(), 3).isEmpty());
  }

  @Test
  void choosesAnotherTargetIfDiskFillsDuringTheTransfer() {
    SimulatedNode target = startRebuildOfLargeShard();

    FullDiskTest.setAvailablePercent(target, 2);
    boolean isRebuilt = cluster.runUntil(() -> !cluster.getMap().getShards(0).hasMove(), MINUTE);

    FullDiskTest.setAvailablePercent(target, 90);
    assertThat(isRebuilt).as("isRebuilt").isTrue();
  }

  @Test
  @DetectsMutation(
      name = "membership-planner-stalled-target",
      rule = "A move replaces a target that makes no progress.")
  void choosesAnotherTargetIfLearnerDoesNotCatchUp() {
    SimulatedNode target = startRebuildOfLargeShard();

    MessageRule entries = dropEntries(target);
    boolean isRebuilt = cluster.runUntil(() -> !cluster.getMap().getShards(0).hasMove(), MINUTE);

    entries.stop();
    assertThat(isRebuilt).as("isRebuilt").isTrue();
  }

  @Test
  @DetectsMutation(
      name = "membership-stall-read-progress",
      rule = "A chunk counts as progress of a move only once the target acknowledges it.")
  void choosesAnotherTargetIfLearnerReceivesNoChunk() {
    SimulatedNode target = startRebuildOfLargeShard();
    // The stall timeout must exceed the 30 s after which a transfer is retried.
    configureMoves(MoveSettings.newBuilder().setRebuildDelayMillis(50_000));

    MessageRule chunks =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(SnapshotMessage.class, SnapshotMessage::hasChunk)
                    .or(Envelope.matching(ChunkHeader.class, _ -> true))
                    .and(envelope -> envelope.targetId() == target.getId()));
    boolean isRebuilt =
        cluster.runUntil(() -> !cluster.getMap().getShards(0).hasMove(), MINUTE.multipliedBy(2));

    chunks.stop();
    assertThat(isRebuilt).as("isRebuilt").isTrue();
    assertThat(cluster.getMap().getShards(0).getNodeIdsList()).doesNotContain(target.getId());
  }

  @Test
  @DetectsMutation(
      name = "membership-stall-sender-delay",
      rule = "The time for which a snapshot waits for its sender is no stall of the target.")
  void keepsTheTargetWhileTheSenderDelaysAChunk() {
    // Each row of 512 KiB delays the next chunk by 64 s, which exceeds the stall timeout.
    SimulatedNode target = startRebuildOfLargeShard(/* bytesPerSecond= */ 8 << 10);

    boolean hasLostTarget =
        cluster.runUntil(
            () ->
                !cluster
                    .getMap()
                    .getShards(0)
                    .getMove()
                    .getAddedNodeIdsList()
                    .contains(target.getId()),
            MINUTE.multipliedBy(2));

    assertThat(hasLostTarget).as("hasLostTarget").isFalse();
  }

  @Test
  void endsRebuildWhoseLearnerIsSlowerThanTheWrites() {
    startWithShortRebuildDelay(/* bytesPerSecond= */ 1 << 20, createOptionsWithSmallRaftWindow());
    SimulatedNode target = startRebuild();
    target.setDiskDelay(Duration.ofMillis(200));

    long endNanos = getNowNanos() + MINUTE.toNanos();
    while (cluster.getMap().getShards(0).hasMove() && getNowNanos() < endNanos) {
      IntStream.range(0, 4).forEach(_ -> commitAdd(0));
      cluster.runFor(Duration.ofMillis(200));
    }
    boolean hasMove = cluster.getMap().getShards(0).hasMove();

    target.setDiskDelay(Duration.ZERO);
    KnownBug.expectFailure("H15", "hasMove", () -> assertThat(hasMove).as("hasMove").isFalse());
  }

  @Test
  void keepsTheTargetOfASlowSnapshot() {
    SimulatedNode target = startRebuildOfLargeShard(/* bytesPerSecond= */ 50 << 10);

    cluster.runFor(MINUTE);

    assertThat(cluster.getMap().getShards(0).getMove().getAddedNodeIdsList())
        .containsExactly(target.getId());
  }

  @Test
  void replacesRemainingVoterThatAnswersNoComparison() {
    SimulatedOperator operator = startWithSpareNodes(/* spareCount= */ 2, /* maxMoveCount= */ 16);
    MessageRule digests =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(ComparisonMessage.class, _ -> true)
                    .and(envelope -> envelope.sourceId() == 1));
    operator.joinSpareNodes();
    decommissionLastVoter(operator);

    boolean hasLeft =
        cluster.runUntil(() -> !cluster.getNode(2).isMember(), MINUTE.multipliedBy(6));

    digests.stop();
    assertThat(hasLeft).as("hasLeft").isTrue();
  }

  @Test
  @DetectsMutation(
      name = "membership-balancer-snapshot-receiver",
      rule = "The balancer moves no leadership while the receiver of a snapshot catches up.")
  void keepsLeadershipUntilTheSnapshotReceiverHasCaughtUp() {
    SimulatedNode target = startRebuildOfLargeShard();
    cluster.runFor(SECOND);
    int senderId = cluster.getMap().getShards(0).getNodeIds(1);
    cluster.moveLeader(0, senderId);
    cluster.waitUntil(
        "the snapshot of the previous leader is aborted",
        () -> cluster.getEventCounts().getOrDefault("snapshot_install_aborted", 0L) > 0);
    cluster.runFor(Duration.ofSeconds(2));
    MessageRule entries = dropEntries(target);
    commitAdd(0);
    cluster.waitUntil(
        "the snapshot is installed",
        () ->
            target.getReplicaStatuses().stream()
                .anyMatch(status -> status.getGroup() == 0 && status.getAppliedIndex() > 0));

    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.findLeader(0)).hasValue(senderId);
    entries.stop();
    cluster.waitUntil(
        "the leadership has moved", () -> cluster.findLeader(0).orElse(senderId) != senderId);
  }

  @Test
  @DetectsMutation(
      name = "placement-overloaded-snapshot-sender",
      rule = "A snapshot keeps no leader on an overloaded loop.")
  void movesLeadershipOffAnOverloadedSenderOfASnapshot() {
    SimulatedNode target = startRebuildOfLargeShard();
    cluster.runFor(SECOND);
    MessageRule entries = dropEntries(target);
    SimulatedNode sender = cluster.getNode(cluster.waitForLeader(0));
    sender.setCpuCostFactor(120);
    LoadPlacementTest.shareCore(cluster, sender);
    var load = new MeteredLoad(cluster, /* readsPerSave= */ 2, /* seed= */ 1);

    load.runPhase(/* saveRate= */ 100, 7_000);

    assertThat(cluster.getEventCounts().getOrDefault("slowness_detected", 0L)).isZero();
    assertThat(cluster.waitForLeader(0)).isNotEqualTo(sender.getId());
    entries.stop();
    load.waitUntilIdle();
  }

  private void configureMoves(MoveSettings.Builder settings) {
    var command = MembershipCommand.newBuilder().setMoveSettings(settings);
    assertThat(new SimulatedOperator(cluster).runCommand(command))
        .isInstanceOf(CommandOutcome.Applied.class);
  }

  private MessageRule dropEntries(SimulatedNode target) {
    return cluster
        .getNetwork()
        .dropMessages(
            Envelope.matching(
                    RaftMessage.class,
                    message -> message.getGroup() == 0 && message.hasAppendRequest())
                .and(envelope -> envelope.targetId() == target.getId()));
  }

  /** A follower gets two entries for each round trip, so a small load outruns a slow disk. */
  private static LoopOptions createOptionsWithSmallRaftWindow() {
    LoopOptions defaults = LoopOptions.DEFAULT;
    RaftOptions raft = defaults.raft();
    return new LoopOptions(
        defaults.transactions(),
        new RaftOptions(
            raft.heartbeatTicks(),
            raft.minElectionTicks(),
            raft.maxElectionTicks(),
            raft.diskStallTicks(),
            raft.demotionTicks(),
            /* maxMessageBytes= */ 1,
            /* maxInflightMessages= */ 2,
            raft.maxInflightBytes(),
            raft.maxUncommittedBytes(),
            raft.maxCachedBytes()),
        defaults.log(),
        defaults.retention(),
        defaults.maxStoreBacklogBytes(),
        defaults.snapshotChunkBytes(),
        defaults.batching(),
        defaults.scrub());
  }

  private void startWithShortRebuildDelay() {
    startWithShortRebuildDelay(/* bytesPerSecond= */ 1 << 20, LoopOptions.DEFAULT);
  }

  private void startWithShortRebuildDelay(int bytesPerSecond, LoopOptions options) {
    MoveSettings settings =
        MoveSettings.newBuilder()
            .setRebuildDelayMillis(2_000)
            .setMaxMoveCount(16)
            .setBytesPerSecond(bytesPerSecond)
            .build();
    startCluster(ClusterConfig.create(6, 1).withMoves(0, settings).withOptions(options));
    new SimulatedOperator(cluster).waitUntilSettled();
  }

  private SimulatedNode startRebuildOfLargeShard() {
    return startRebuildOfLargeShard(/* bytesPerSecond= */ 1 << 20);
  }

  private SimulatedNode startRebuildOfLargeShard(int bytesPerSecond) {
    startWithShortRebuildDelay(bytesPerSecond, LoopOptions.DEFAULT);
    ByteString value = ByteString.copyFrom(new byte[512 << 10]);
    for (int index = 0; index < 8; index++) {
      Step put = Steps.put(getKey(0, "value-" + index), value, Versions.ANY);
      assertCommitted(execute(createCommit(0, put)));
    }
    // The logs are truncated, so the target needs a snapshot.
    cluster.runFor(cluster.getConfig().options().retention().flushInterval().plus(SECOND));
    return startRebuild();
  }

  /** Kills a voter of shard 0, and returns the target of its rebuild. */
  private SimulatedNode startRebuild() {
    cluster.getNode(cluster.getMap().getShards(0).getNodeIdsList().getLast()).kill();
    assertThat(cluster.runUntil(() -> cluster.getMap().getShards(0).hasMove(), MINUTE)).isTrue();
    return cluster.getNode(cluster.getMap().getShards(0).getMove().getAddedNodeIds(0));
  }

  private SimulatedOperator startWithSpareNodes(int spareCount, int maxMoveCount) {
    MoveSettings settings =
        MoveSettings.newBuilder()
            .setRebuildDelayMillis(30_000)
            .setMaxMoveCount(maxMoveCount)
            .setBytesPerSecond(1 << 20)
            .build();
    startCluster(ClusterConfig.create(3, 1).withMoves(spareCount, settings));
    return new SimulatedOperator(cluster);
  }

  private void decommissionLastVoter(SimulatedOperator operator) {
    cluster.waitUntil(
        "the decommission is accepted",
        () -> operator.decommissionNode(2) instanceof CommandOutcome.Applied);
  }
}
