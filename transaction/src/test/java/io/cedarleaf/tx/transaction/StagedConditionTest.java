package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.check;
import static io.cedarleaf.tx.api.Steps.checkRange;
import static io.cedarleaf.tx.api.Steps.delete;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.Versions.ofAbsentSince;
import static io.cedarleaf.tx.api.proto.AbortReason.ABORT_REASON_SNAPSHOT_EXPIRED;
import static io.cedarleaf.tx.api.proto.RefusalCode.SNAPSHOT_EXPIRED;
import static io.cedarleaf.tx.api.proto.RefusalCode.STEP_MISSING;
import static io.cedarleaf.tx.api.proto.RefusalCode.UNAVAILABLE;
import static io.cedarleaf.tx.api.proto.TransactionStatus.NOT_FOUND;
import static io.cedarleaf.tx.storage.key.EncodedKey.encodeKey;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.transaction.proto.Call.BodyCase.STAGE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.StageRequest;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.storage.mvcc.ReplicaStore;
import io.cedarleaf.tx.storage.shard.ShardStore.Head;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.proto.Stage;
import io.cedarleaf.tx.transaction.runtime.Protos;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.sbe.CommandHeaderDecoder;
import io.cedarleaf.tx.transaction.sbe.ProtobufCommandDecoder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Staged "no write since" conditions that outlive their snapshot, which lasts 20 s here. */
class StagedConditionTest extends Scenario {
  private static final long STALL_MILLIS = 25_000;

  private final long snapshot = takeSnapshot();
  private final Step note = createCondition(Operation.PUT);
  private final Step rangeCheck = createCondition(Operation.CHECK_RANGE);

  @ParameterizedTest
  @EnumSource(names = {"PUT", "CHECK", "CHECK_RANGE"})
  void commitsAfterItsSnapshotHasExpired(Operation operation) {
    Step reference = stage(0, createCondition(operation));
    cluster.advanceMillis(STALL_MILLIS);

    submit(createRead(snapshot, KEY)).awaitRefusal(SNAPSHOT_EXPIRED);
    startCommit(id, reference).awaitCommit();
  }

  @ParameterizedTest
  @EnumSource(names = {"PUT", "CHECK", "CHECK_RANGE"})
  void conflictsWithPutAndDeleteDuringStall(Operation operation) {
    Step reference = stage(0, createCondition(operation));
    putAndDeleteKey();
    cluster.advanceMillis(STALL_MILLIS);
    participant.replaceLeader();

    startCommit(id, reference).awaitConflict();
  }

  @Test
  void oldestConditionOfEachShardCounts() {
    cluster.advanceMillis(5_000);
    Step newer = stage(0, check(KEY, ofAbsentSince(takeSnapshot())));
    Step older = stage(1, note);
    Step unconditional = stage(2, put(KEY, NEW, ANY));
    Step homeCheck = stage(3, check(HOME_KEY, ofAbsentSince(snapshot)));
    cluster.advanceMillis(STALL_MILLIS);

    startCommit(id, newer, older, unconditional, homeCheck).awaitCommit();
  }

  @Test
  @DetectsMutation(
      name = "condition-checkpoint",
      rule = "A checkpoint holds the tombstone horizon.")
  void survivesRestartFromCheckpoint() {
    Step reference = stage(0, note);
    cluster.advanceMillis(STALL_MILLIS);
    TestReplica successor = participant.replicas.get(1);
    successor.writeCheckpoint();
    successor.restoreCheckpoint();
    participant.replaceLeader();
    cluster.advanceMillis(5_000);

    startCommit(id, reference).awaitCommit();
  }

  @Test
  @DetectsMutation(
      name = "condition-tombstone-retention",
      rule = "A tombstone stays until the tombstone horizon has passed it.")
  void installedSnapshotRetainsTombstoneUntilTransactionEnds() {
    Step reference = stage(0, note);
    putAndDeleteKey();
    cluster.advanceMillis(STALL_MILLIS);
    installSnapshot(participant.replicas.get(1));
    participant.replaceLeader();
    cluster.advanceMillis(5_000);

    startCommit(id, reference).awaitConflict();
    cluster.advanceMillis(5_000);
    assertThat(loadHead().version()).isZero();
  }

  @Test
  void deletedValueIsRemovedWhileItsTombstoneStays() {
    stage(0, note);
    long putTimestamp = commit(HOME, put(KEY, OLD, ANY));
    long deleteTimestamp = commit(HOME, delete(KEY, ANY));
    cluster.advanceMillis(STALL_MILLIS);

    var read = createRead(putTimestamp, KEY).getRead();
    Response response = awaitResult(done -> participant.getLeader().store.readRecords(read, done));
    assertThat(response.getReadResult().getRecords(0).getValue()).isEmpty();
    assertThat(loadHead().version()).isEqualTo(deleteTimestamp);
  }

  @Test
  @DetectsMutation(
      name = "condition-registration",
      rule = "Staged conditions limit the tombstone horizon.")
  void registrationOutlastsEndedAttempt() {
    Step reference = stage(0, note);
    Step counter = add(OTHER_KEY, 1);
    listStepWithoutIntent(1, counter);
    startCommit(id, reference, createReference(counter)).awaitRefusal(STEP_MISSING);
    assertThat(participant.getLeader().getStatus().getValidatedIntentCount()).isOne();
    cluster.advanceMillis(STALL_MILLIS);

    startCommit(id, reference, counter).awaitCommit();
  }

  @Test
  void registrationOutlastsDeadlineUntilRecordIsFinal() {
    startStage(0, note, 2).awaitResponse();
    putAndDeleteKey();
    home.holdCommits();
    cluster.advanceMillis(STALL_MILLIS);
    assertThat(loadHead().version()).isPositive();

    home.releaseCommits();
    cluster.advanceMillis(5_000);
    assertThat(loadHead().version()).isZero();
  }

  @Test
  void registeredSnapshotCanBeStagedAgainAfterItHasExpired() {
    stage(0, note);
    cluster.advanceMillis(STALL_MILLIS);

    startCommit(id, stage(0, note), stage(1, rangeCheck)).awaitCommit();
  }

  @Test
  void expiredConditionIsRefusedAndLeavesTransactionOpen() {
    Step counter = stage(0, add(createKey(PARTICIPANT, "counter"), 1));
    cluster.advanceMillis(STALL_MILLIS);

    startStage(1, note, 0).awaitRefusal(SNAPSHOT_EXPIRED);
    startCommit(id, counter, stage(1, put(KEY, NEW, read(KEY).getVersion()))).awaitCommit();
  }

  @Test
  void conditionRegisteredOnAnotherShardIsRefusedAndLeavesTransactionOpen() {
    Step registered = stage(0, note);
    Step citation = stage(1, add(OTHER_KEY, 1));
    cluster.advanceMillis(STALL_MILLIS);

    startStage(2, check(createKey(OTHER, "other"), ofAbsentSince(snapshot)), 0)
        .awaitRefusal(SNAPSHOT_EXPIRED);
    startCommit(id, registered, citation).awaitCommit();
    assertDrained();
  }

  @Test
  @DetectsMutation(
      name = "transaction-stage-shard-refusal",
      rule = "A request that one shard refuses lists no step.")
  void requestWithExpiredConditionStagesNoneOfItsSteps() {
    Step registered = stage(0, note);
    cluster.advanceMillis(STALL_MILLIS);

    startStage(1, List.of(add(HOME_KEY, 1), check(OTHER_KEY, ofAbsentSince(snapshot))))
        .awaitRefusal(SNAPSHOT_EXPIRED);
    startCommit(id, registered, stage(1, add(HOME_KEY, 2))).awaitCommit();
    assertThat(read(HOME_KEY).getCounter()).isEqualTo(2);
    assertDrained();
  }

  @Test
  @DetectsMutation(
      name = "condition-expired-registration",
      rule =
          "A condition registers only if it is at or above the horizon when its entry is applied.")
  void conditionThatHorizonOvertakesDoesNotRegister() {
    // Another transaction keeps the snapshot checkable, but it can end at any time.
    var otherStage = StageRequest.newBuilder().setId(createId(HOME)).setStep(rangeCheck);
    submit(Request.newBuilder().setStage(otherStage)).awaitResponse();
    cluster.advanceMillis(19_500);
    participant.holdCommits();
    Filter intent = network.hold(isCall(STAGE, PARTICIPANT));
    PendingResponse staging = startStage(0, note, 0);
    cluster.advanceMillis(3_000);
    intent.release();
    participant.releaseCommits();

    // The gateway has resent the request, and so reports the refusal as UNAVAILABLE.
    staging.awaitRefusal(UNAVAILABLE);
    assertThat(staging.awaitResponse().getRefusal().getMessage()).contains("has expired");
    startInspect().awaitOutcome(NOT_FOUND);
    startCommit(id, createReference(note)).awaitRefusal(STEP_MISSING);
  }

  @Test
  void inlineConditionExpiresIfTombstoneHorizonPassesItDuringLoad() {
    cluster.advanceMillis(19_500);
    participant.getLeader().holdLoads("findWriteSince");
    PendingResponse write = startCommit(id, rangeCheck);
    cluster.advanceMillis(3_000);
    participant.getLeader().releaseLoads();

    write.awaitAbort(ABORT_REASON_SNAPSHOT_EXPIRED);
  }

  @Test
  void stepOfPreviousFormatStaysCheckable() {
    stageInPreviousFormat();
    participant.replaceLeader();
    cluster.advanceMillis(STALL_MILLIS);

    startCommit(id, createReference(note)).awaitCommit();
  }

  @Test
  @DetectsMutation(
      name = "condition-previous-log",
      rule = "A horizon command of log format 1 ignores staged conditions.")
  void logOfPreviousFormatDoesNotReviveExpiredCondition() {
    expireConditionInPreviousFormat();
    participant.replaceLeader();

    startCommit(id, createReference(note)).awaitAbort(ABORT_REASON_SNAPSHOT_EXPIRED);
  }

  @Test
  @DetectsMutation(
      name = "condition-previous-checkpoint",
      rule = "Without a stored tombstone horizon, it equals the horizon.")
  void checkpointOfPreviousFormatDoesNotReviveExpiredCondition() {
    expireConditionInPreviousFormat();
    TestReplica successor = participant.replicas.get(1);
    successor.writeCheckpoint();
    successor.store.deleteStateRow(0, ByteString.copyFromUtf8("tombstone"));
    successor.restoreCheckpoint();
    participant.replaceLeader();

    startCommit(id, createReference(note)).awaitAbort(ABORT_REASON_SNAPSHOT_EXPIRED);
  }

  private void stageInPreviousFormat() {
    listStepWithoutIntent(0, note);
    Stage.Builder stage =
        Stage.newBuilder()
            .setId(id)
            .setDeadline(
                snapshot
                    + Timestamps.toInterval(Duration.ofSeconds(Limits.DEFAULT_LIFETIME_SECONDS)))
            .setStep(
                StagedStep.newBuilder().setDigest(createReference(note).getDigest()).setStep(note));
    participant
        .getLeader()
        .uncommittedEntries
        .add(encodePreviousEntry(Command.newBuilder().setStage(stage)));
    cluster.runUntilIdle();
  }

  private void expireConditionInPreviousFormat() {
    stageInPreviousFormat();
    participant.holdCommits();
    cluster.advanceMillis(STALL_MILLIS);
    participant.getLeader().uncommittedEntries.replaceAll(StagedConditionTest::downgradeHorizon);
    participant.releaseCommits();
  }

  /** entry must hold only protobuf commands. */
  private static ByteString downgradeHorizon(ByteString entry) {
    var buffer = new UnsafeBuffer(entry.toByteArray());
    var decoder = new ProtobufCommandDecoder();
    ByteString downgraded = ByteString.EMPTY;
    for (int offset = 1; offset < entry.size(); offset = decoder.limit()) {
      int length =
          decoder.wrap(buffer, offset + CommandHeaderDecoder.BLOCK_LENGTH, 0, 0).skipCommand();
      Command.Builder command =
          Protos.parse(Command.parser(), entry.substring(decoder.limit() - length, decoder.limit()))
              .toBuilder();
      if (command.hasAdvanceHorizon()) {
        command.setAdvanceBothHorizons(command.getAdvanceHorizon());
      }
      downgraded = downgraded.concat(encodePreviousEntry(command));
    }
    return downgraded;
  }

  private Step createCondition(Operation operation) {
    return switch (operation) {
      case PUT -> put(KEY, NEW, ofAbsentSince(snapshot));
      case CHECK -> check(KEY, ofAbsentSince(snapshot));
      default -> checkRange(KEY.getPartition(), "", snapshot);
    };
  }

  private void putAndDeleteKey() {
    commit(HOME, put(KEY, OLD, ANY));
    commit(HOME, delete(KEY, ANY));
  }

  private void installSnapshot(TestReplica target) {
    participant.getLeader().writeCheckpoint();
    ReplicaStore.Export export = participant.getLeader().store.openExport();
    ByteString chunk = awaitResult(done -> export.readChunk(1 << 20, done));
    export.close();
    target.store.deleteAllRows();
    target.store.installChunk(chunk);
    target.restoreCheckpoint();
  }

  private Head loadHead() {
    participant.getLeader().store.invalidateHeads();
    return awaitResult(done -> participant.getLeader().store.loadHead(encodeKey(KEY), done));
  }

  private <T> T awaitResult(Consumer<Consumer<T>> load) {
    var result = new AtomicReference<T>();
    load.accept(result::set);
    cluster.runUntilIdle();
    return requireNonNull(result.get());
  }
}
