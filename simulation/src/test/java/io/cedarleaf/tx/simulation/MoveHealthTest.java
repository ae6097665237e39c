package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Slowness;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.server.loop.context.LoopOptions.Retention;
import io.cedarleaf.tx.server.membership.CommandOutcome;
import io.cedarleaf.tx.server.proto.ComparisonMessage;
import io.cedarleaf.tx.server.proto.ReplicaReport;
import io.cedarleaf.tx.storage.proto.SlicePosition;
import io.cedarleaf.tx.storage.scrub.ScrubOptions;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 3 replaces node 2, while node 0 or node 1 has a fault that its heartbeats do not show. */
class MoveHealthTest extends ScriptedTest {
  private static final int NO_NODE = -1;
  private static final int MAX_LOG_BYTES = 256 << 10;
  private static final ByteString VALUE = ByteString.copyFromUtf8("right");

  private SimulatedOperator operator;

  /** Makes the leader's row wrong. */
  private Consumer<SimulatedNode> rowFault =
      node -> StoredRows.overwriteRow(node, /* rowIndex= */ 0, "wrong");

  @BeforeEach
  void writeNoteAndTruncateLogs() {
    writeNoteAndTruncateLogs(LoopOptions.DEFAULT);
  }

  private void writeNoteAndTruncateLogs(LoopOptions options) {
    writeNoteAndTruncateLogs(options, /* spareCount= */ 1);
  }

  private void writeNoteAndTruncateLogs(LoopOptions options, int spareCount) {
    MoveSettings settings =
        MoveSettings.newBuilder()
            .setRebuildDelayMillis(300_000)
            .setMaxMoveCount(16)
            .setBytesPerSecond(1 << 20)
            .build();
    startCluster(ClusterConfig.create(3, 1).withOptions(options).withMoves(spareCount, settings));
    operator = new SimulatedOperator(cluster);
    assertCommitted(execute(createCommit(0, Steps.put(getKey(0, "note"), VALUE, Versions.ABSENT))));
    // This also ends the first comparison pass. The next one is hours away.
    cluster.runFor(Duration.ofSeconds(70));
  }

  @ParameterizedTest(name = "pausedNodeId={0}")
  @ValueSource(ints = {NO_NODE, 1, 2})
  @DetectsMutation(
      name = "membership-promotion-survives-pause",
      rule = "A paused voter does not end the comparison before a promotion.")
  void doesNotSpreadWrongRowOfTheLeader(int pausedNodeId) {
    startReplacementFromWrongLeader();
    if (pausedNodeId != NO_NODE) {
      cluster.getNode(pausedNodeId).setPaused(true);
      cluster.runFor(Duration.ofSeconds(10));
      cluster.getNode(pausedNodeId).setPaused(false);
    }

    assertMoveEndsWithCorrectRows();
  }

  @Test
  @DetectsMutation(
      name = "membership-removal-check",
      rule =
          "A healthy voter is removed only after a pass, if another voter is an unverified copy.")
  void doesNotSpreadWrongRowWhileRemainingVoterReboots() {
    startReplacementFromWrongLeader();
    cluster.getNode(1).kill();
    MessageRule digests = dropDigests();
    cluster.runFor(Duration.ofSeconds(30));
    cluster.getNode(1).start();
    cluster.runFor(Duration.ofSeconds(5));
    digests.stop();

    assertMoveEndsWithCorrectRows();
  }

  @Test
  @DetectsMutation(
      name = "membership-removal-compares-learner",
      rule = "The pass before a removal includes the promoted learners.")
  @DetectsMutation(
      name = "scrub-copy-learner-unverified",
      rule = "A pass without the digest of a learner does not verify it.")
  void repairsLearnerThatMissedTheVerdictOnItsSourceBeforeTheRemoval() {
    MessageRule verdicts =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(
                        ComparisonMessage.class,
                        message -> message.getVerdict().getDivergedIdsList().contains(0))
                    .and(envelope -> envelope.targetId() == 3));

    startReplacementFromWrongLeader();

    assertMoveEndsWithCorrectRows();
    assertThat(verdicts.getMatchCount()).isPositive();
  }

  @Test
  @DetectsMutation(
      name = "membership-removal-lagging-voter",
      rule = "The removal of a voter that lags also waits for the pass.")
  void keepsSurplusVoterThatLagsBrieflyUntilThePromotedLearnerIsCompared() {
    cluster.moveLeader(0, 0);
    startReplacement();
    cluster.waitUntil("node 3 is a voter", () -> getVoterIds().contains(3));
    MessageRule digests = dropDigests();

    cluster.getNode(2).setPaused(true);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(getVoterIds()).containsExactlyInAnyOrder(0, 1, 2, 3);
    cluster.getNode(2).setPaused(false);
    digests.stop();
    cluster.waitUntil("node 2 has left", () -> !cluster.getNode(2).isMember());
    assertCorrectRows();
  }

  @Test
  @DetectsMutation(
      name = "membership-promotion-check",
      rule = "A learner is promoted only after the voters have agreed in a whole pass.")
  @DetectsMutation(
      name = "membership-promotion-recopies",
      rule = "A learner is replaced if a voter differs from the majority.")
  void repairsCopyOfWrongLeaderBeforeItsPromotion() {
    startReplacementFromWrongLeader();

    cluster.waitUntil("node 3 is a voter", () -> getVoterIds().contains(3));

    assertThat(cluster.getEventCounts()).containsEntry("replica_damaged", 2L);
    assertMoveEndsWithCorrectRows();
  }

  @Test
  @DetectsMutation(
      name = "membership-removal-timeout",
      rule = "A timeout permits only the removal of a voter that has sent no digest.")
  void keepsHealthyVoterWhileRemainingVoterSendsNoDigest() {
    corruptLeaderRow();
    MessageRule requests = dropComparisonMessages(/* targetId= */ 1);
    startReplacement();

    cluster.runFor(Duration.ofSeconds(100));

    assertThat(getVoterIds()).containsExactlyInAnyOrder(0, 1, 2, 3);
    requests.stop();
    assertMoveEndsWithCorrectRows();
  }

  @Test
  void keepsLastCorrectVoterAfterAnotherSurplusVoterHasTimedOut() {
    writeNoteAndTruncateLogs(LoopOptions.DEFAULT, /* spareCount= */ 2);
    corruptLeaderRow();
    dropComparisonMessages(/* targetId= */ 2);
    startReplacement();
    cluster.waitUntil(
        "the second decommission is accepted",
        () -> operator.decommissionNode(1) instanceof CommandOutcome.Applied);

    assertRefusesReadsUntilCorrectNodeIsTrusted();
  }

  @Test
  @DetectsMutation(
      name = "membership-removal-verified-voters",
      rule = "A comparison timeout does not remove either of the last two verified voters.")
  void keepsLastCorrectVoterWhileAllSurplusVotersSendNoDigest() {
    List<MessageRule> requests = replaceTwoVotersThatSendNoDigest();

    cluster.runFor(Duration.ofSeconds(150));

    assertThat(getVoterIds()).containsAnyOf(1, 2);
    requests.forEach(MessageRule::stop);
    assertRefusesReadsUntilNodeIsTrusted(getVoterIds().contains(1) ? 1 : 2);
  }

  @Test
  void spreadsNoAlteredRowIfTheSurplusVotersAreKilledBeforeAComparison() {
    rowFault = MoveHealthTest::alterNote;
    finishMoveWithoutComparison();
    assertCorrectRows();
  }

  @Test
  void spreadsNoRemovedRowIfTheSurplusVotersAreKilledBeforeAComparison() {
    rowFault = MoveHealthTest::removeNote;
    finishMoveWithoutComparison();
    assertNoteIsNotLost(/* nodeId= */ 0);
  }

  private void finishMoveWithoutComparison() {
    replaceTwoVotersThatSendNoDigest();
    cluster.runFor(Duration.ofSeconds(150));

    cluster.getNode(1).kill();
    cluster.getNode(2).kill();
    cluster.runFor(Duration.ofSeconds(40));

    assertThat(cluster.getMap().getShards(0).hasMove()).isFalse();
    assertThat(cluster.getMap().getShards(0).getNodeIdsList()).containsExactlyInAnyOrder(0, 3, 4);
  }

  /** Promotes two copies of the wrong leader. Returns the rules that silence nodes 1 and 2. */
  private List<MessageRule> replaceTwoVotersThatSendNoDigest() {
    writeNoteAndTruncateLogs(LoopOptions.DEFAULT, /* spareCount= */ 2);
    corruptLeaderRow();
    List<MessageRule> requests = List.of(dropComparisonMessages(1), dropComparisonMessages(2));
    startReplacement();
    cluster.waitUntil(
        "the second decommission is accepted",
        () -> operator.decommissionNode(1) instanceof CommandOutcome.Applied);
    cluster.waitUntil("nodes 3 and 4 are voters", () -> getVoterIds().containsAll(List.of(3, 4)));
    return requests;
  }

  @Test
  void comparesSeveralSlicesInEachRoundOfAMove() {
    writeManySlices();

    startReplacement();

    assertThat(cluster.runUntil(() -> !cluster.getNode(2).isMember(), Duration.ofSeconds(10)))
        .isTrue();
  }

  @Test
  void findsWrongRowInRoundOfSeveralSlices() {
    writeManySlices();
    corruptLeaderRow();

    startReplacement();

    assertMoveEndsWithCorrectRows();
  }

  /** Writes 1,000 keys that fill one slice each. */
  private void writeManySlices() {
    int stepBytes = 256;
    writeNoteAndTruncateLogs(
        LoopOptions.DEFAULT.withScrub(new ScrubOptions(Duration.ofHours(6), 1 << 20, stepBytes)));
    Step[] steps =
        IntStream.range(0, 1_000)
            .mapToObj(index -> getKey(0, "z".repeat(stepBytes) + index))
            .map(key -> Steps.put(key, VALUE, Versions.ANY))
            .toArray(Step[]::new);
    assertCommitted(execute(createCommit(0, steps)));
    cluster.runFor(Duration.ofSeconds(70));
  }

  private MessageRule dropComparisonMessages(int targetId) {
    return cluster
        .getNetwork()
        .dropMessages(
            Envelope.matching(
                    ComparisonMessage.class, message -> message.getRound().getGroup() == 0)
                .and(envelope -> envelope.targetId() == targetId));
  }

  private MessageRule dropDigests() {
    return cluster
        .getNetwork()
        .dropMessages(
            Envelope.matching(
                ComparisonMessage.class,
                message -> message.hasDigest() && message.getRound().getGroup() == 0));
  }

  private void corruptLeaderRow() {
    rowFault.accept(cluster.getNode(0));
    cluster.waitUntilReady();
    cluster.moveLeader(0, 0);
  }

  private void startReplacementFromWrongLeader() {
    corruptLeaderRow();

    MessageRule digests = dropDigests();
    startReplacement();
    cluster.waitUntil(
        "a comparison or a promotion",
        () ->
            digests.getMatchCount() > 0
                || cluster.getReplicaStatuses(0).getFirst().getVoterIdsList().contains(3));
    digests.stop();
  }

  private void assertMoveEndsWithCorrectRows() {
    cluster.waitUntil("node 2 has left", () -> !cluster.getNode(2).isMember());
    // The wrong leader and its copy are outvoted before the old voter leaves.
    assertThat(cluster.getEventCounts()).containsEntry("replica_damaged", 2L);
    assertCorrectRows();
  }

  private void assertCorrectRows() {
    cluster.waitUntilReady();
    for (int nodeId : cluster.getMap().getShards(0).getNodeIdsList()) {
      cluster.moveLeader(0, nodeId);
      assertThat(readRecord(0, "note").getValue()).as("nodeId=%d", nodeId).isEqualTo(VALUE);
    }
  }

  /** No process can tell which of nodes 0 and 1 has the wrong row, so the operator decides. */
  @ParameterizedTest(name = "restartsCopy={0}")
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "scrub-copy-durable",
      rule = "A replica stays an unverified copy across a restart.")
  @DetectsMutation(
      name = "scrub-copy-not-counted",
      rule = "An unverified copy adds nothing to the majority of a comparison.")
  void keepsLastCorrectRowWhileAnotherReplicaIsRebuilt(boolean restartsCopy) {
    MessageRule digests = dropDigests();
    rebuildLastNodeFromWrongLeader();
    if (restartsCopy) {
      cluster.getNode(2).kill();
      cluster.getNode(2).start();
    }
    digests.stop();

    assertRefusesReadsUntilCorrectNodeIsTrusted();
  }

  @Test
  @DetectsMutation(
      name = "scrub-quarantine-successor",
      rule = "Leadership does not move to a voter that has missed the verdict against it.")
  void keepsLeadershipFromCopyThatMissedItsVerdict() {
    MessageRule messages =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(ComparisonMessage.class, ComparisonMessage::hasVerdict)
                    .and(envelope -> envelope.targetId() == 2)
                    .or(
                        Envelope.matching(ComparisonMessage.class, ComparisonMessage::getFromLeader)
                            .and(envelope -> envelope.sourceId() == 2)));
    rebuildLastNodeFromWrongLeader();

    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getReplicaStatuses(0)).noneMatch(ReplicaStatus::getServing);
    messages.stop();
    assertRefusesReadsUntilCorrectNodeIsTrusted();
  }

  @Test
  @DetectsMutation(
      name = "scrub-copy-needs-all-voters",
      rule = "A pass without a demoted voter verifies no copy.")
  void verifiesNoCopyWhileAnotherVoterIsDemoted() {
    MessageRule digests = dropDigests();
    rebuildLastNodeFromWrongLeader();
    cluster.getNode(1).kill();
    digests.stop();
    cluster.waitUntil(
        "nodes 0 and 2 have agreed in a pass",
        () -> cluster.getReplicaStatuses(0).getFirst().getComparisonAgeMillis() < 1_000);
    cluster.getNode(1).start();

    assertRefusesReadsUntilCorrectNodeIsTrusted();
  }

  @Test
  void countsRebuiltReplicaAfterAnEarlyPass() {
    cluster.getNode(2).kill();
    cluster.getNode(2).wipeDisk();
    cluster.getNode(2).start();
    cluster.runFor(Duration.ofSeconds(70));

    rowFault.accept(cluster.getNode(0));
    cluster.waitUntilReady();
    cluster.moveLeader(0, 0);
    cluster.runFor(Duration.ofSeconds(90));

    assertCorrectRows();
  }

  @Test
  @DetectsMutation(
      name = "scrub-copy-keeps-log",
      rule = "The log is kept for an absent replica while a voter is an unverified copy.")
  void keepsLogForLastCorrectReplicaWhileCopyIsUnverified() {
    stopLastCorrectReplica();
    commitAdd(0);
    cluster.runFor(cluster.getConfig().options().retention().maxAge().plusMinutes(1));
    cluster.getNode(1).start();

    assertRefusesReadsUntilCorrectNodeIsTrusted();
  }

  private void stopLastCorrectReplica() {
    MessageRule digests = dropDigests();
    rebuildLastNodeFromWrongLeader();
    cluster.getNode(1).kill();
    digests.stop();
  }

  @Test
  void keepsLastCorrectRowOfReplicaThatNeedsSnapshot() {
    rowFault = MoveHealthTest::alterNote;
    replaceLastCorrectReplicaBySnapshot();
    assertCorrectRows();
  }

  @Test
  void spreadsNoRemovedRowToLastCorrectReplicaOnceThatNeedsSnapshot() {
    rowFault = MoveHealthTest::removeNote;
    replaceLastCorrectReplicaBySnapshot();
    assertNoteIsNotLost(/* nodeId= */ 1);
  }

  private void replaceLastCorrectReplicaBySnapshot() {
    LoopOptions defaults = LoopOptions.DEFAULT;
    Retention retention = defaults.retention();
    writeNoteAndTruncateLogs(
        new LoopOptions(
            defaults.transactions(),
            defaults.raft(),
            new WriteAheadLog.Options(MAX_LOG_BYTES / 8),
            new Retention(
                retention.flushInterval(),
                retention.flushBytes(),
                retention.maxAge(),
                MAX_LOG_BYTES,
                retention.erasure()),
            defaults.maxStoreBacklogBytes(),
            defaults.snapshotChunkBytes(),
            defaults.batching(),
            defaults.scrub()));
    stopLastCorrectReplica();
    ByteString filler = ByteString.copyFrom(new byte[MAX_LOG_BYTES / 16]);
    for (int index = 0; index < 32; index++) {
      assertCommitted(execute(createCommit(0, Steps.put(getKey(0, "z"), filler, Versions.ANY))));
    }
    cluster.runFor(Duration.ofSeconds(40));
    cluster.getNode(1).start();
    cluster.runFor(Duration.ofSeconds(90));
  }

  /** A read through nodeId must return the committed value. An expected failure of L25. */
  private void assertNoteIsNotLost(int nodeId) {
    // This read stays out of the history, whose check would fail on it.
    var read = ReadRequest.newBuilder().addKeys(getKey(0, "note"));
    var response = new CompletableFuture<Response>();
    cluster
        .getNode(nodeId)
        .submitRequest(Request.newBuilder().setRead(read).build(), response::complete);
    List<String> values =
        cluster.waitFor(response).getReadResult().getRecordsList().stream()
            .map(keyRecord -> keyRecord.getValue().toStringUtf8())
            .toList();

    assertCommitted(execute(createCommit(0, Steps.put(getKey(0, "note"), VALUE, Versions.ANY))));
    assertThat(values).as("the number of records").hasSize(1);
    KnownBug.expectFailure(
        "L25",
        "[\"\"]",
        () -> assertThat(values).as("the committed note").containsExactly(VALUE.toStringUtf8()));
  }

  private void rebuildLastNodeFromWrongLeader() {
    cluster.getNode(2).kill();
    cluster.getNode(2).wipeDisk();
    cluster.runFor(Duration.ofSeconds(30));
    rowFault.accept(cluster.getNode(0));
    cluster.moveLeader(0, 0);
    cluster.getNode(2).start();
    cluster.runFor(Duration.ofSeconds(10));
  }

  private void assertRefusesReadsUntilCorrectNodeIsTrusted() {
    assertRefusesReadsUntilNodeIsTrusted(/* nodeId= */ 1);
  }

  private void assertRefusesReadsUntilNodeIsTrusted(int nodeId) {
    cluster.runFor(Duration.ofSeconds(90));
    var read = ReadRequest.newBuilder().addKeys(getKey(0, "note"));
    Response response = execute(Request.newBuilder().setRead(read).build());
    assertThat(response.hasRefusal()).as("%s", response).isTrue();

    cluster.getNode(nodeId).acceptDataLoss();
    cluster.runFor(Duration.ofSeconds(20));
    assertCorrectRows();
  }

  @Test
  void doesNotFinishAnInterruptedCleanPassBeforeThePassOfThePromotion() {
    writeNoteAndTruncateLogs(
        LoopOptions.DEFAULT.withScrub(new ScrubOptions(Duration.ofSeconds(1), 1 << 20, 1 << 10)));
    MessageRule laterSlices = dropRequests(/* isFirstSlice= */ false);
    cluster.waitUntil("a pass is interrupted", () -> laterSlices.getMatchCount() > 0);
    MessageRule firstSlices = dropRequests(/* isFirstSlice= */ true);

    startReplacement();

    assertThat(cluster.runUntil(() -> firstSlices.getMatchCount() > 0, Duration.ofSeconds(10)))
        .isTrue();
    assertThat(getVoterIds()).doesNotContain(3);
  }

  private MessageRule dropRequests(boolean isFirstSlice) {
    return cluster
        .getNetwork()
        .dropMessages(
            Envelope.matching(
                ComparisonMessage.class,
                message ->
                    !message.hasDigest()
                        && !message.hasVerdict()
                        && message.getRound().getGroup() == 0
                        && message.getRound().getStart().equals(SlicePosition.getDefaultInstance())
                            == isFirstSlice));
  }

  @Test
  void finishesAlthoughOneVoterSendsNoDigest() {
    cluster
        .getNetwork()
        .dropMessages(
            Envelope.matching(ComparisonMessage.class, ComparisonMessage::hasDigest)
                .and(envelope -> envelope.sourceId() == 2));

    startReplacement();

    assertThat(cluster.runUntil(() -> !cluster.getNode(2).isMember(), Duration.ofSeconds(60)))
        .isTrue();
  }

  @Test
  void keepsHealthyVoterWhileDiskOfAnotherIsBlocked() {
    assertRemovalWaitsForBlockedDisk();
  }

  private void assertRemovalWaitsForBlockedDisk() {
    cluster.getNode(1).setDiskStalled(true);
    commitAdd(0);
    cluster.waitUntil(
        "node 1 is slow", () -> cluster.getNode(1).getSlowResource() == Slowness.Resource.DISK);

    startReplacement();
    cluster.runFor(Duration.ofSeconds(60));

    assertThat(cluster.getNode(0).getReplicaStatuses().getFirst().getVoterIdsList()).contains(2, 3);
    cluster.getNode(1).setDiskStalled(false);
    cluster.waitUntil("node 2 has left", () -> !cluster.getNode(2).isMember());
  }

  /** A learner that catches up from the log is no copy, so no comparison precedes the removal. */
  @Test
  void keepsHealthyVoterBesideBlockedDiskIfTheMoveSendsNoSnapshot() {
    startCluster(cluster.getConfig());
    operator = new SimulatedOperator(cluster);

    assertRemovalWaitsForBlockedDisk();
  }

  /** The first pass times out after 30 s, before the blocked voter is demoted. */
  @Test
  @DetectsMutation(
      name = "membership-removal-needs-healthy-disks",
      rule = "A healthy voter is not removed beside one with a blocked disk.")
  void keepsHealthyVoterIfAnotherDiskBlocksShortlyBeforeThePromotion() {
    startCluster(cluster.getConfig());
    operator = new SimulatedOperator(cluster);
    MessageRule digests = dropDigests();
    startReplacement();
    cluster.runFor(Duration.ofSeconds(25));
    cluster.getNode(1).setDiskStalled(true);
    cluster.waitUntil("node 3 is a voter", () -> getVoterIds().contains(3));
    digests.stop();

    cluster.runFor(Duration.ofSeconds(5));

    assertThat(getVoterIds()).containsExactlyInAnyOrder(0, 1, 2, 3);
    cluster.getNode(1).setDiskStalled(false);
    cluster.waitUntil("node 2 has left", () -> !cluster.getNode(2).isMember());
  }

  @Test
  @DetectsMutation(
      name = "membership-removal-needs-current-report",
      rule = "An old report makes no voter healthy.")
  void keepsHealthyVoterWhileReportOfAnotherIsOld() {
    MessageRule newVoterReports = promoteWithoutRemoval();
    MessageRule oldVoterReports = dropReports(/* sourceId= */ 1);
    cluster.runFor(Duration.ofSeconds(3));
    newVoterReports.stop();

    cluster.runFor(Duration.ofSeconds(10));

    assertThat(getVoterIds()).contains(2, 3);
    oldVoterReports.stop();
    cluster.waitUntil("node 2 has left", () -> !cluster.getNode(2).isMember());
    assertCorrectRows();
  }

  @Test
  @DetectsMutation(
      name = "membership-removal-needs-no-quarantine",
      rule = "A quarantined voter is not healthy.")
  void keepsHealthyVoterWhileAnotherIsQuarantined() throws IOException {
    MessageRule reports = promoteWithoutRemoval();
    MessageRule verdicts =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(ComparisonMessage.class, ComparisonMessage::hasVerdict)
                    .and(envelope -> envelope.targetId() == 1));
    cluster.getNode(1).kill();
    cluster.getNode(1).getDisk().marks().openFile("0.quarantined");
    cluster.getNode(1).start();
    cluster.runFor(Duration.ofSeconds(5));
    reports.stop();

    cluster.runFor(Duration.ofSeconds(20));

    assertThat(getVoterIds()).contains(2, 3);
    verdicts.stop();
    cluster.waitUntil("node 2 has left", () -> !cluster.getNode(2).isMember());
    assertCorrectRows();
  }

  /** Returns the rule that delays the removal of node 2. */
  private MessageRule promoteWithoutRemoval() {
    MessageRule reports = dropReports(/* sourceId= */ 3);
    startReplacement();
    cluster.waitUntil("node 3 is a voter", () -> getVoterIds().contains(3));
    cluster.runFor(Duration.ofSeconds(3));
    return reports;
  }

  private MessageRule dropReports(int sourceId) {
    return cluster
        .getNetwork()
        .dropMessages(
            Envelope.matching(ReplicaReport.class, report -> report.getGroup() == 0)
                .and(envelope -> envelope.sourceId() == sourceId));
  }

  private List<Integer> getVoterIds() {
    return cluster.getNode(0).getReplicaStatuses().getFirst().getVoterIdsList();
  }

  @Test
  void finishesBesideSlowVoterThatStoresEveryEntry() {
    cluster.getNode(1).setDiskDelay(Duration.ofMillis(100));
    cluster.waitUntil(
        "node 1 is slow", () -> cluster.getNode(1).getSlowResource() == Slowness.Resource.DISK);

    startReplacement();

    assertThat(cluster.runUntil(() -> !cluster.getNode(2).isMember(), Duration.ofSeconds(20)))
        .isTrue();
  }

  private void startReplacement() {
    operator.joinSpareNodes();
    cluster.waitUntil(
        "the decommission is accepted",
        () -> operator.decommissionNode(2) instanceof CommandOutcome.Applied);
  }

  private static void alterNote(SimulatedNode node) {
    StoredRows.alterRow(node, /* rowIndex= */ 0, "wrong");
  }

  private static void removeNote(SimulatedNode node) {
    StoredRows.removeRow(node, /* rowIndex= */ 0);
  }
}
