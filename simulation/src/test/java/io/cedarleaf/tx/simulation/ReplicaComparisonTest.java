package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.server.proto.ComparisonMessage;
import io.cedarleaf.tx.server.proto.ReplicaReport;
import io.cedarleaf.tx.server.proto.SnapshotMessage;
import io.cedarleaf.tx.storage.scrub.ScrubOptions;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 0 has NOTE_COUNT flushed notes, which span several slices. Node 0 leads it. */
class ReplicaComparisonTest extends ScriptedTest {
  private static final int NOTE_COUNT = 40;
  private static final ByteString VALUE = ByteString.copyFromUtf8("right");
  private static final String MISMATCH = "replica_mismatch_found";
  private static final String DAMAGED = "replica_damaged";

  @BeforeEach
  void writeNotes() {
    LoopOptions options = LoopOptions.DEFAULT.withScrub(new ScrubOptions(SECOND, 1 << 20, 1 << 10));
    startCluster(ClusterConfig.create(3, 1).withOptions(options));
    Step[] puts =
        IntStream.range(0, NOTE_COUNT)
            .mapToObj(index -> Steps.put(getKey(0, "note-" + index), VALUE, Versions.ABSENT))
            .toArray(Step[]::new);
    assertCommitted(execute(createCommit(0, puts)));
    cluster.runFor(options.retention().flushInterval().plus(SECOND));
  }

  @ParameterizedTest(name = "nodeId={0}")
  @ValueSource(ints = {0, 2})
  void repairsReplicaThatDiffersFromMajority(int nodeId) {
    MessageRule pause = dropRequests();
    replaceStoredNote(nodeId, NOTE_COUNT - 1, "wrong");
    pause.stop();

    cluster.runFor(SECOND.multipliedBy(15));

    assertThat(cluster.getEventCounts()).containsEntry(DAMAGED, 1L).containsEntry(MISMATCH, 2L);
    cluster.moveLeader(0, nodeId);
    for (int index = 0; index < NOTE_COUNT; index++) {
      assertThat(readRecord(0, "note-" + index).getValue()).isEqualTo(VALUE);
    }
  }

  @Test
  @DetectsMutation(
      name = "scrub-majority",
      rule = "A replica is repaired only if a majority of the voters agrees on all slices.")
  @DetectsMutation(
      name = "scrub-whole-pass",
      rule = "A diverged replica is repaired only at the end of a pass.")
  void erasesNothingWithoutMajority() {
    MessageRule pause = dropRequests();
    replaceStoredNote(1, 0, "first");
    replaceStoredNote(2, 0, "second");
    replaceStoredNote(0, NOTE_COUNT - 1, "third");
    pause.stop();

    cluster.runFor(SECOND.multipliedBy(15));

    assertThat(cluster.getReplicaStatuses(0)).allMatch(ReplicaStatus::getInconsistent);
    assertThat(cluster.getEventCounts()).containsEntry(DAMAGED, 0L);

    // Each slice now has a majority, but a repair of node 2 from node 0 would outvote node 1.
    overwriteStoredNote(1, 0, VALUE.toStringUtf8());
    cluster.runFor(SECOND.multipliedBy(15));
    assertThat(cluster.getReplicaStatuses(0)).allMatch(ReplicaStatus::getInconsistent);
    assertThat(cluster.getEventCounts()).containsEntry(DAMAGED, 0L);

    overwriteStoredNote(0, NOTE_COUNT - 1, VALUE.toStringUtf8());
    cluster.runFor(SECOND.multipliedBy(20));
    assertThat(cluster.getEventCounts()).containsEntry(DAMAGED, 1L);
    assertThat(cluster.getReplicaStatuses(0))
        .noneMatch(ReplicaStatus::getInconsistent)
        .allMatch(status -> status.getComparisonAgeMillis() < 2_000);
  }

  @Test
  @DetectsMutation(
      name = "scrub-diverged-leader",
      rule = "A replica that differs from a majority hands over its leadership.")
  void divergedLeaderHandsOverBeforeThePassEnds() {
    MessageRule pause = dropRequests();
    replaceStoredNote(0, NOTE_COUNT / 2, "wrong");
    cluster.moveLeader(0, 0);
    pause.stop();
    cluster.runUntil(
        () -> cluster.getEventCounts().getOrDefault(MISMATCH, 0L) == 2, SECOND.multipliedBy(10));

    dropRequests();
    cluster.runFor(SECOND.multipliedBy(5));

    assertThat(cluster.getEventCounts()).containsEntry(MISMATCH, 2L).containsEntry(DAMAGED, 0L);
    assertThat(cluster.findLeader(0).orElse(0)).isNotZero();
  }

  @Test
  @DetectsMutation(
      name = "repair-trust-inconsistent",
      rule = "An inconsistent replica is trusted only if the operator accepts data loss.")
  @DetectsMutation(name = "scrub-quarantine-durable", rule = "A quarantine outlasts a restart.")
  @DetectsMutation(
      name = "scrub-quarantine-without-majority",
      rule = "Without a majority of equal digests, no replica serves.")
  void refusesRequestsWithoutMajorityAlsoAfterRestarts() {
    createThreeVersions();

    assertRefusesRead();
    assertThat(execute(createAdd(0)).getOutcome().getStatus())
        .isNotEqualTo(TransactionStatus.COMMITTED);

    MessageRule pause = dropRequests();
    IntStream.range(0, 3).forEach(nodeId -> cluster.getNode(nodeId).kill());
    IntStream.range(0, 3).forEach(nodeId -> cluster.getNode(nodeId).start());
    cluster.runFor(SECOND.multipliedBy(5));
    cluster.getNode(0).trustDisk();
    assertRefusesRead();
    assertThat(cluster.getReplicaStatuses(0)).allMatch(ReplicaStatus::getInconsistent);

    pause.stop();
    cluster.getNode(1).acceptDataLoss();
    assertAllReplicasBecomeCorrect();
  }

  @ParameterizedTest(name = "trustsLeader={0}")
  @ValueSource(booleans = {false, true})
  void trustedReplicaReplacesTheOthers(boolean trustsLeader) {
    createThreeVersions();
    if (trustsLeader) {
      cluster.getNode(0).transferLeadership(0, 1);
      cluster.runFor(SECOND);
      assertThat(cluster.getReplicaStatuses(0)).allMatch(status -> status.getLeaderId() == 1);
    }

    cluster.getNode(1).acceptDataLoss();

    assertAllReplicasBecomeCorrect();
    assertThat(cluster.getEventCounts()).containsEntry(DAMAGED, 2L);
  }

  @Test
  void refusesRequestsAgainIfTrustedReplicasDiffer() {
    createThreeVersions();
    MessageRule pause = dropRequests();
    cluster.getNode(1).acceptDataLoss();
    cluster.getNode(2).acceptDataLoss();
    pause.stop();
    cluster.runFor(SECOND.multipliedBy(15));

    assertRefusesRead();
    assertThat(cluster.getEventCounts()).containsEntry(DAMAGED, 0L);
    cluster.getNode(1).acceptDataLoss();
    assertAllReplicasBecomeCorrect();
  }

  @Test
  @DetectsMutation(
      name = "scrub-trust-outvoted-follower",
      rule = "An outvoted replica that knows no leader is not trusted.")
  void trustsNoOutvotedReplicaThatKnowsNoLeader() {
    MessageRule pause = outvoteReplica(2);
    cluster.getNetwork().partition(List.of(0, 1), List.of(2));
    cluster.runFor(SECOND.multipliedBy(15));

    cluster.getNode(2).acceptDataLoss();

    assertThat(isQuarantined(2)).isTrue();
    cluster.getNetwork().unblockAllLinks();
    pause.stop();
    assertAllReplicasBecomeCorrect();
  }

  @Test
  @DetectsMutation(
      name = "scrub-trust-outvoted-leader",
      rule = "An outvoted leader is trusted only after it has found no successor.")
  void trustsNoOutvotedLeaderBeforeItsHandover() {
    MessageRule pause = outvoteReplica(2);
    MessageRule reports = transferLeadershipToOutvotedNode(2);

    cluster.getNode(2).acceptDataLoss();

    assertThat(isQuarantined(2)).isTrue();
    reports.stop();
    pause.stop();
    assertAllReplicasBecomeCorrect();
  }

  @Test
  @DetectsMutation(
      name = "scrub-trust-keeps-majority",
      rule = "A trusted replica never replaces a majority that has outvoted it.")
  void trustedOutvotedLeaderReplacesNoMajority() {
    MessageRule pause = outvoteReplica(2);
    MessageRule reports = transferLeadershipToOutvotedNode(2);
    cluster.runFor(SECOND.multipliedBy(15));

    cluster.getNode(2).acceptDataLoss();

    reports.stop();
    pause.stop();
    assertAllReplicasBecomeCorrect();
  }

  @Test
  void trustedSuspectedReplicaRebuildsWipedPeers() {
    MessageRule pause = dropRequests();
    replaceStoredNote(2, 0, "wrong");
    pause.stop();
    cluster.waitUntil("node 2 is quarantined", () -> isQuarantined(2));

    assertTrustRebuildsWipedPeers(dropRequests());
  }

  @Test
  void trustedOutvotedReplicaRebuildsWipedPeers() {
    assertTrustRebuildsWipedPeers(outvoteReplica(2));
  }

  private void assertTrustRebuildsWipedPeers(MessageRule pause) {
    List<SimulatedNode> peers = cluster.getNodes().subList(0, 2);
    peers.forEach(SimulatedNode::kill);
    peers.forEach(SimulatedNode::wipeDisk);
    peers.forEach(SimulatedNode::start);
    pause.stop();
    cluster.runFor(SECOND.multipliedBy(5));
    cluster.getNode(0).acceptDataLoss();
    cluster.runFor(SECOND.multipliedBy(15));
    assertThat(cluster.getNode(2).getReplicaStatuses().getFirst().getInconsistent()).isTrue();

    cluster.getNode(2).acceptDataLoss();

    cluster.waitUntilReady();
    assertThat(readNoteThrough(0)).containsExactly(ByteString.copyFromUtf8("wrong"));
    assertCommitted(execute(createCommit(0, Steps.put(getKey(0, "note-0"), VALUE, Versions.ANY))));
    assertAllReplicasBecomeCorrect();
  }

  /** Returns the rule that stops the pass after nodeId has differed twice in note-0. */
  private MessageRule outvoteReplica(int nodeId) {
    MessageRule pause = dropRequests();
    replaceStoredNote(nodeId, 0, "wrong");
    pause.stop();
    cluster.runUntil(
        () -> cluster.getEventCounts().getOrDefault(MISMATCH, 0L) == 2, SECOND.multipliedBy(10));
    pause = dropRequests();
    cluster.runFor(SECOND);
    return pause;
  }

  /** Returns the rule that keeps nodeId from finding a successor. */
  private MessageRule transferLeadershipToOutvotedNode(int nodeId) {
    MessageRule reports = cluster.disableLeaderBalancing();
    cluster.getNode(0).transferLeadership(0, nodeId);
    cluster.runFor(SECOND);
    assertThat(cluster.getReplicaStatuses(0)).allMatch(status -> status.getLeaderId() == nodeId);
    return reports;
  }

  @Test
  @DetectsMutation(
      name = "scrub-quarantine-snapshot",
      rule = "A quarantined replica sends no snapshot.")
  void quarantinedLeaderSendsNoSnapshot() {
    createThreeVersions();
    dropRequests();
    cluster.getNode(2).kill();
    cluster.getNode(2).wipeDisk();
    MessageRule snapshots =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(SnapshotMessage.class, message -> message.getGroup() == 0));
    cluster.getNode(2).start();
    cluster.runFor(SECOND.multipliedBy(10));

    assertThat(snapshots.getMatchCount()).isZero();
    snapshots.stop();
    cluster.getNode(1).acceptDataLoss();
    cluster.runFor(SECOND.multipliedBy(10));
    assertThat(readRecord(0, "note-0").getValue()).isEqualTo(VALUE);
  }

  @Test
  void keepsLeadershipFromAVoterThatMissedItsVerdict() {
    cluster
        .getNetwork()
        .dropMessages(
            Envelope.matching(ComparisonMessage.class, ComparisonMessage::hasVerdict)
                .and(envelope -> envelope.targetId() == 2));
    cluster.getNetwork().dropMessages(matchRequests().and(envelope -> envelope.sourceId() == 2));
    createThreeVersions();

    assertRefusesRead();
    cluster.getNode(1).acceptDataLoss();
    cluster.runFor(SECOND.multipliedBy(5));
    assertThat(readRecord(0, "note-0").getValue()).isEqualTo(VALUE);
  }

  @Test
  @DetectsMutation(name = "storage-row-checksum", rule = "A row that fails its checksum is damage.")
  void servesNoAlteredRowBeforeItsComparison() {
    MessageRule pause = dropRequests();
    StoredRows.alterRow(cluster.getNode(0), /* rowIndex= */ 0, "wrong");
    cluster.waitUntilReady();
    cluster.moveLeader(0, 0);

    assertThat(readNoteThrough(0)).containsExactly(VALUE);

    pause.stop();
    assertAllReplicasBecomeCorrect();
    assertThat(cluster.getEventCounts()).containsEntry(DAMAGED, 1L).containsEntry(MISMATCH, 0L);
  }

  @Test
  void repairsTwoReplicasWithEquallyAlteredRowsFromTheThird() {
    MessageRule pause = dropRequests();
    for (int nodeId : List.of(1, 2)) {
      StoredRows.alterRow(cluster.getNode(nodeId), /* rowIndex= */ 0, "wrong");
      cluster.waitUntilReady();
    }
    pause.stop();

    assertAllReplicasBecomeCorrect();
    assertThat(cluster.getEventCounts()).containsEntry(DAMAGED, 2L).containsEntry(MISMATCH, 0L);
  }

  /** A limit of the fault model: no checksum covers a row that is gone. */
  @Test
  void servesRemovedRowAsAbsentOnlyUntilItsComparison() {
    assertThat(readNoteWithoutItsNewestRow()).containsExactly(ByteString.EMPTY);

    assertAllReplicasBecomeCorrect();
  }

  @Test
  void neverServesARemovedRowAsAbsent() {
    List<ByteString> values = readNoteWithoutItsNewestRow();

    assertAllReplicasBecomeCorrect();
    KnownBug.expectFailure(
        "W37", "values", () -> assertThat(values).as("values").doesNotContain(ByteString.EMPTY));
  }

  /** The same limit, for a tombstone. */
  @Test
  void servesRevivedRowOnlyUntilItsComparison() {
    assertCommitted(execute(createCommit(0, Steps.delete(getKey(0, "note-0"), Versions.ANY))));
    cluster.runFor(cluster.getConfig().options().retention().flushInterval().plus(SECOND));

    assertThat(readNoteWithoutItsNewestRow()).containsExactly(VALUE);

    cluster.runFor(SECOND.multipliedBy(20));
    cluster.moveLeader(0, 0);
    assertThat(readNoteThrough(0)).containsExactly(ByteString.EMPTY);
    assertThat(cluster.getEventCounts()).containsEntry(DAMAGED, 1L);
  }

  private List<ByteString> readNoteWithoutItsNewestRow() {
    MessageRule pause = dropRequests();
    StoredRows.removeRow(cluster.getNode(0), /* rowIndex= */ 0);
    cluster.waitUntilReady();
    cluster.moveLeader(0, 0);
    List<ByteString> values = readNoteThrough(0);
    pause.stop();
    return values;
  }

  @Test
  @DetectsMutation(
      name = "scrub-quarantine-before-reply",
      rule = "A follower that differs from its leader is quarantined before it replies.")
  void servesNoWrongRowAfterALostVerdictAndALeaderFailure() {
    MessageRule pause = dropRequests();
    replaceStoredNote(2, 0, "wrong");
    MessageRule verdicts =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(ComparisonMessage.class, ComparisonMessage::hasVerdict));
    pause.stop();
    cluster.waitUntil(
        "a mismatch is found", () -> cluster.getEventCounts().getOrDefault(MISMATCH, 0L) > 0);
    pause = dropRequests();
    cluster.getNode(0).kill();
    cluster.runFor(SECOND.multipliedBy(3));
    cluster.disableLeaderBalancing();
    assertThat(cluster.runUntil(() -> cluster.requestLeader(0, 2), SECOND.multipliedBy(10)))
        .as("node 2 serves")
        .isFalse();
    List<ByteString> values = readNoteThrough(2);

    cluster.getNode(0).start();
    verdicts.stop();
    pause.stop();
    assertAllReplicasBecomeCorrect();
    assertThat(values).isSubsetOf(VALUE);
  }

  @Test
  @DetectsMutation(
      name = "scrub-suspects-cleared",
      rule = "Suspected voters that agree as a majority serve without the failed leader.")
  void correctFollowersServeIfWrongLeaderFailsBeforeItsVerdict() {
    failLeaderBeforeVerdict(/* wrongNodeIds= */ List.of(0));

    cluster.runFor(SECOND.multipliedBy(5));

    assertThat(readNoteThrough(1)).containsExactly(VALUE);
    cluster.getNode(0).start();
    assertAllReplicasBecomeCorrect();
  }

  @Test
  @DetectsMutation(
      name = "scrub-suspects-need-majority",
      rule = "A round that times out clears only a majority.")
  void differingFollowersStayQuarantinedIfLeaderFailsBeforeItsVerdict() {
    failLeaderBeforeVerdict(/* wrongNodeIds= */ List.of(1, 2));

    cluster.runFor(SECOND.multipliedBy(15));

    assertThat(cluster.getReplicaStatuses(0)).allMatch(ReplicaStatus::getQuarantined);
    cluster.getNode(0).start();
    cluster.runFor(SECOND.multipliedBy(15));
    cluster.getNode(0).acceptDataLoss();
    assertAllReplicasBecomeCorrect();
  }

  /** Kills node 0 once both followers differ from it. */
  private void failLeaderBeforeVerdict(List<Integer> wrongNodeIds) {
    MessageRule pause = dropRequests();
    wrongNodeIds.forEach(nodeId -> replaceStoredNote(nodeId, 0, "wrong-" + nodeId));
    MessageRule digests =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(ComparisonMessage.class, ComparisonMessage::hasDigest)
                    .and(
                        envelope ->
                            envelope.targetId() == 0 && isQuarantined(envelope.sourceId())));
    pause.stop();
    cluster.waitUntil("both followers are quarantined", () -> isQuarantined(1) && isQuarantined(2));
    cluster.getNode(0).kill();
    digests.stop();
  }

  @Test
  @DetectsMutation(
      name = "scrub-quarantine-first-mismatch",
      rule = "A leader stops serving at its first mismatch.")
  void outvotedLeaderStopsServingAtTheFirstMismatch() {
    MessageRule pause = dropRequests();
    replaceStoredNote(0, 0, "wrong");
    MessageRule reports =
        cluster.getNetwork().dropMessages(Envelope.matching(ReplicaReport.class, _ -> true));
    cluster.runFor(SECOND.multipliedBy(3));
    pause.stop();
    cluster.runUntil(
        () -> cluster.getEventCounts().getOrDefault(MISMATCH, 0L) > 0, SECOND.multipliedBy(10));
    dropRequests();

    assertRefusesRead();
    reports.stop();
    assertThat(readRecord(0, "note-0").getValue()).isEqualTo(VALUE);
    assertThat(cluster.getEventCounts()).containsEntry(MISMATCH, 1L);
  }

  @Test
  @DetectsMutation(
      name = "scrub-quarantine-step-down",
      rule = "A leader whose quarantine ends steps down.")
  void leaderServesInNewTermAfterItsQuarantine() {
    MessageRule pause = dropRequests();
    replaceStoredNote(0, 0, "wrong");
    // Without reports, the leader finds no successor.
    cluster.getNetwork().dropMessages(Envelope.matching(ReplicaReport.class, _ -> true));
    cluster.runFor(SECOND.multipliedBy(3));
    long term = cluster.getReplicaStatuses(0).getFirst().getTerm();
    pause.stop();
    cluster.runUntil(
        () -> cluster.getEventCounts().getOrDefault(MISMATCH, 0L) > 0, SECOND.multipliedBy(10));
    pause = dropRequests();
    cluster.runFor(SECOND);
    overwriteStoredNote(0, 0, VALUE.toStringUtf8());

    pause.stop();
    cluster.runFor(SECOND.multipliedBy(10));

    assertThat(cluster.getReplicaStatuses(0))
        .anyMatch(status -> status.getServing() && status.getTerm() > term);
    assertThat(cluster.getEventCounts()).containsEntry(DAMAGED, 0L);
  }

  @Test
  @DetectsMutation(
      name = "scrub-quarantine-whole-pass",
      rule = "A quarantine ends only after the replica has seen the verdicts of a whole pass.")
  void quarantineEndsOnlyAfterTheVerdictsOfAWholePass() {
    MessageRule pause = dropRequests();
    replaceStoredNote(2, 0, "wrong");
    pause.stop();
    cluster.runUntil(
        () -> cluster.getEventCounts().getOrDefault(MISMATCH, 0L) > 0, SECOND.multipliedBy(10));
    pause = dropRequests();
    cluster.runFor(SECOND);
    replaceStoredNote(2, 0, VALUE.toStringUtf8());
    Predicate<ComparisonMessage> continuesPass = message -> message.getVerdict().hasNext();
    MessageRule verdicts =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(ComparisonMessage.class, continuesPass)
                    .and(envelope -> envelope.targetId() == 2));
    pause.stop();
    cluster.runFor(SECOND.multipliedBy(10));

    pause = dropRequests();
    cluster.disableLeaderBalancing();
    assertThat(cluster.requestLeader(0, 2)).isFalse();
    cluster.runFor(SECOND);
    assertThat(cluster.getReplicaStatuses(0))
        .allMatch(status -> status.getLeaderId() == 2 && !status.getServing());

    verdicts.stop();
    pause.stop();
    assertAllReplicasBecomeCorrect();
    assertThat(cluster.getEventCounts()).containsEntry(DAMAGED, 0L);
  }

  @Test
  void servesAgainOnceAMajorityAgrees() {
    MessageRule pause = dropRequests();
    replaceStoredNote(0, 0, "first");
    replaceStoredNote(2, 0, "second");
    pause.stop();
    cluster.runFor(SECOND.multipliedBy(10));
    assertRefusesRead();

    overwriteStoredNote(2, 0, VALUE.toStringUtf8());

    assertAllReplicasBecomeCorrect();
  }

  @Test
  @DetectsMutation(
      name = "scrub-repeated-mismatch",
      rule = "A replica is repaired only after two consecutive mismatches.")
  void keepsReplicaAfterOneMismatch() {
    MessageRule pause = dropRequests();
    replaceStoredNote(2, NOTE_COUNT - 1, "wrong");
    pause.stop();
    cluster.runUntil(
        () -> cluster.getEventCounts().getOrDefault(MISMATCH, 0L) > 0, SECOND.multipliedBy(10));

    dropRequests();
    cluster.runFor(SECOND);

    assertThat(cluster.getEventCounts()).containsEntry(MISMATCH, 1L).containsEntry(DAMAGED, 0L);
  }

  @Test
  @DetectsMutation(
      name = "scrub-replay",
      rule = "A replica computes no digest below the entry that ended its recovery.")
  void sendsNoDigestDuringReplay() {
    MessageRule request = holdRequestToNode(2);
    cluster.getNode(2).kill();
    MessageRule entries = cluster.getNetwork().holdMessages(envelope -> envelope.targetId() == 2);
    cluster.getNode(2).start();
    cluster.runFor(SECOND.dividedBy(10));

    assertIgnored(request, entries::release);
  }

  @Test
  @DetectsMutation(
      name = "scrub-term",
      rule = "A replica computes a digest only in the term of the request.")
  void sendsNoDigestInLaterTerm() {
    Predicate<Envelope> isAppend =
        Envelope.matching(
            RaftMessage.class,
            message ->
                message.getGroup() == 0
                    && message.getTargetId() == 2
                    && message.hasAppendRequest());
    MessageRule entries = cluster.getNetwork().dropMessages(isAppend);
    commitAdd(0);
    MessageRule request = holdRequestToNode(2);
    cluster.disableLeaderBalancing();
    cluster.moveLeader(0, 1);

    assertIgnored(request, entries::stop);
  }

  /** Leaves the correct note-0 only on node 1, and waits until a comparison has found that. */
  private void createThreeVersions() {
    MessageRule pause = dropRequests();
    replaceStoredNote(0, 0, "first");
    replaceStoredNote(2, 0, "second");
    cluster.runFor(SECOND);
    pause.stop();
    cluster.runFor(SECOND.multipliedBy(10));
  }

  /** Returns nothing for a refusal. The history does not record this read. */
  private List<ByteString> readNoteThrough(int nodeId) {
    var read = ReadRequest.newBuilder().addKeys(getKey(0, "note-0"));
    var response = new CompletableFuture<Response>();
    cluster
        .getNode(nodeId)
        .submitRequest(Request.newBuilder().setRead(read).build(), response::complete);
    return cluster.waitFor(response).getReadResult().getRecordsList().stream()
        .map(KeyRecord::getValue)
        .toList();
  }

  private void assertRefusesRead() {
    for (boolean allowStale : List.of(false, true)) {
      var read = ReadRequest.newBuilder().addKeys(getKey(0, "note-0")).setAllowStale(allowStale);
      Response response = execute(Request.newBuilder().setRead(read).build());
      assertThat(response.getRefusal().getCode())
          .as("%s", response)
          .isEqualTo(RefusalCode.UNAVAILABLE);
    }
  }

  private void assertAllReplicasBecomeCorrect() {
    cluster.runFor(SECOND.multipliedBy(20));
    assertThat(cluster.getReplicaStatuses(0)).noneMatch(ReplicaStatus::getInconsistent);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.moveLeader(0, nodeId);
      assertThat(readRecord(0, "note-0").getValue()).isEqualTo(VALUE);
    }
  }

  /** Holds the next request of shard 0 and the leader's digest, and drops all later ones. */
  private MessageRule holdRequestToNode(int nodeId) {
    Predicate<Envelope> isLeaderDigest =
        Envelope.matching(
            ComparisonMessage.class,
            message -> message.getRound().getGroup() == 0 && message.getFromLeader());
    var hasSeenRequest = new AtomicBoolean();
    MessageRule request =
        cluster
            .getNetwork()
            .holdMessages(
                envelope ->
                    envelope.targetId() == nodeId
                        && (hasSeenRequest.get()
                            ? isLeaderDigest.test(envelope)
                            : matchRequests().test(envelope)
                                && hasSeenRequest.compareAndSet(false, true)))
            .limitTo(2);
    cluster.waitUntil("a request and a digest are held", () -> request.getMatchCount() == 2);
    dropRequests();
    cluster.getNetwork().dropMessages(isLeaderDigest);
    return request;
  }

  private void assertIgnored(MessageRule request, Runnable resumeReplication) {
    MessageRule digests =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(
                        ComparisonMessage.class, message -> message.getRound().getGroup() == 0)
                    .and(envelope -> envelope.sourceId() == 2));
    request.release();
    cluster.runFor(SECOND.dividedBy(10));
    resumeReplication.run();
    cluster.runFor(SECOND.multipliedBy(3));
    assertThat(digests.getMatchCount()).isZero();
  }

  private boolean isQuarantined(int nodeId) {
    return cluster.getNode(nodeId).getReplicaStatuses().getFirst().getQuarantined();
  }

  private MessageRule dropRequests() {
    return cluster.getNetwork().dropMessages(matchRequests());
  }

  private static Predicate<Envelope> matchRequests() {
    return Envelope.matching(
        ComparisonMessage.class,
        message ->
            message.getRound().getGroup() == 0 && !message.hasDigest() && !message.hasVerdict());
  }

  private void replaceStoredNote(int nodeId, int rowIndex, String value) {
    overwriteStoredNote(nodeId, rowIndex, value);
    cluster.waitUntilReady();
    cluster.moveLeader(0, 0);
  }

  /** Changes a row while its node is down, with a matching checksum. */
  private void overwriteStoredNote(int nodeId, int rowIndex, String value) {
    StoredRows.overwriteRow(cluster.getNode(nodeId), rowIndex, value);
  }
}
