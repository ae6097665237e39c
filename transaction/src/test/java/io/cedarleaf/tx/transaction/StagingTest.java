package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.check;
import static io.cedarleaf.tx.api.Steps.delete;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ABSENT;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.proto.AbortReason.ABORT_REASON_TIMED_OUT;
import static io.cedarleaf.tx.api.proto.RefusalCode.ID_REUSED;
import static io.cedarleaf.tx.api.proto.RefusalCode.STEP_MISSING;
import static io.cedarleaf.tx.api.proto.TransactionStatus.OPEN;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.transaction.proto.Call.BodyCase.STAGE;
import static io.cedarleaf.tx.transaction.sbe.MessageType.GET_TIMESTAMP;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.StageRequest;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.runtime.DiskShortage;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions whose steps arrive one by one. */
class StagingTest extends Scenario {
  private final Step step = add(KEY, 1);

  @Test
  void stagedStepsAreInvisibleAndSurviveLeaderChanges() {
    Step first = stage(0, put(KEY, NEW, ANY));
    Step second = stage(1, add(HOME_KEY, 1));
    commit(HOME, put(KEY, OLD, ABSENT));
    home.replaceLeader();
    participant.replaceLeader();
    assertThat(read(KEY).getValue()).isEqualTo(OLD);

    startCommit(id, first, second, add(OTHER_KEY, 1)).awaitCommit();
    assertThat(read(KEY).getValue()).isEqualTo(NEW);
    assertThat(read(HOME_KEY).getCounter()).isEqualTo(1);
    assertDrained();
  }

  /** The recipe of docs/deletion.md, with HOME_KEY as the account's record. */
  @ParameterizedTest(name = "checksAccount={0}")
  @ValueSource(booleans = {false, true})
  void stagedSaveOutlivesAnErasedAccountOnlyWithoutItsCheck(boolean checksAccount) {
    commit(HOME, put(HOME_KEY, OLD, ABSENT));
    Step note = stage(0, put(KEY, NEW, ABSENT));
    Step guard =
        stage(1, checksAccount ? check(HOME_KEY, read(HOME_KEY).getVersion()) : add(OTHER_KEY, 1));
    commit(HOME, delete(HOME_KEY, ANY));

    PendingResponse save = startCommit(id, note, guard);
    if (checksAccount) {
      save.awaitConflict();
    } else {
      save.awaitCommit();
    }
    assertThat(read(KEY).getValue()).isEqualTo(checksAccount ? ByteString.EMPTY : NEW);
    assertDrained();
  }

  @Test
  void commitCombinesCheckpointedLargeAndBufferedSteps() {
    ByteString largeValue = ByteString.copyFrom(new byte[8 << 10]);
    Key largeKey = createKey(PARTICIPANT, "large");
    Step checkpointed = stage(0, step);
    participant.replicas.get(1).writeCheckpoint();
    participant.replicas.get(1).restoreCheckpoint();
    participant.replaceLeader();
    Step large = stage(1, put(largeKey, largeValue, ABSENT));
    Step buffered = stage(2, add(KEY, 2));
    stage(0, step);
    assertThat(loadStoredSteps()).extracting(StagedStep::getStepIndex).containsExactly(0, 1);

    startCommit(id, checkpointed, large, buffered).awaitCommit();
    assertThat(read(KEY).getCounter()).isEqualTo(3);
    assertThat(read(largeKey).getValue()).isEqualTo(largeValue);
    assertDrained();
    participant.getLeader().writeCheckpoint();
    assertThat(loadStoredSteps()).isEmpty();
  }

  @Test
  void leaderCommitsCheckpointedStepsWithoutLoad() {
    Step first = stage(0, step);
    participant.getLeader().writeCheckpoint();
    Step second = stage(1, add(KEY, 2));
    participant.getLeader().writeCheckpoint();
    Step buffered = stage(2, add(KEY, 4));
    participant.getLeader().holdLoads("inspectStagedSteps");

    startCommit(id, first, second, buffered).awaitCommit();
    assertThat(read(KEY).getCounter()).isEqualTo(7);
    participant.getLeader().releaseLoads();
    assertThat(loadStoredSteps()).isEmpty();
  }

  private List<StagedStep> loadStoredSteps() {
    var steps = new AtomicReference<List<StagedStep>>();
    participant.getLeader().store.loadStagedSteps(id, (_, _) -> true, steps::set);
    cluster.advanceMillis(10);
    return requireNonNull(steps.get());
  }

  @Test
  void stagedConditionIsCheckedAtCommit() {
    Step reference = stage(0, put(KEY, NEW, ABSENT));
    commit(HOME, put(KEY, OLD, ABSENT));

    startCommit(id, reference).awaitConflict();
    assertDrained();
  }

  @Test
  @DetectsMutation(
      name = "transaction-stage-index",
      rule = "Another step under a used step index is refused.")
  void indexTakesOnlyOneStep() {
    home.holdCommits();
    startStage(0, step, 0);
    PendingResponse other = startStage(0, add(KEY, 2), 0);
    home.releaseCommits();

    other.awaitRefusal(ID_REUSED);
    startCommit(id, stage(0, step)).awaitCommit();
    assertThat(read(KEY).getCounter()).isEqualTo(1);
  }

  @Test
  @DetectsMutation(
      name = "transaction-stage-digest",
      rule = "A commit names each staged step by its index and digest.")
  void commitMustListEveryStagedStep() {
    stage(0, step);
    stage(1, add(KEY, 2));

    startCommit(id, step).awaitRefusal(STEP_MISSING);
    startCommit(id, step, add(KEY, 3)).awaitRefusal(STEP_MISSING);
    startCommit(id, step, add(KEY, 2)).awaitCommit();
    assertDrained();
  }

  @Test
  void stagingDuringCommitGetsItsOutcome() {
    Filter replies = holdValidatedReplies(PARTICIPANT);
    PendingResponse write = startCommit(id, stage(0, step));
    PendingResponse lateStage = startStage(1, add(OTHER_KEY, 1), 0);
    replies.release();

    assertThat(lateStage.awaitCommit()).isEqualTo(write.awaitCommit());
    assertDrained();
  }

  @Test
  @DetectsMutation(
      name = "transaction-deduplicate-first",
      rule = "Deduplication precedes the check of the staged steps.")
  @DetectsMutation(
      name = "transaction-fingerprint-forms",
      rule = "A step has the same fingerprint inline and as a digest.")
  void retryMayListStepInlineOrAsDigest() {
    Step reference = stage(0, step);
    long timestamp = startCommit(id, reference).awaitCommit();
    assertDrained();

    assertThat(startCommit(id, reference).awaitCommit()).isEqualTo(timestamp);
    assertThat(startCommit(id, step).awaitCommit()).isEqualTo(timestamp);
  }

  @Test
  @DetectsMutation(
      name = "transaction-step-missing",
      rule = "A missing staged intent ends the commit with STEP_MISSING.")
  void commitWithoutStagedIntentIsRefused() {
    listStepWithoutIntent(0, step);

    startCommit(id, createReference(step)).awaitRefusal(STEP_MISSING);
    startCommit(id, stage(0, step)).awaitCommit();
    assertThat(read(KEY).getCounter()).isEqualTo(1);
  }

  @Test
  @DetectsMutation(
      name = "transaction-attempt-numbers",
      rule = "One counter per term numbers all attempts, so none is reused.")
  void commitAfterRefusalDoesNotAdoptIntentOfRefusedOne() {
    listStepWithoutIntent(0, step);
    startCommit(id, createReference(step), add(OTHER_KEY, 1)).awaitRefusal(STEP_MISSING);

    startCommit(id, step, add(OTHER_KEY, 5)).awaitCommit();
    assertThat(read(OTHER_KEY).getCounter()).isEqualTo(5);
  }

  @Test
  @DetectsMutation(
      name = "transaction-step-missing-confirmation",
      rule = "The home reports a missing staged intent only after confirming its leadership.")
  void deposedHomeDoesNotReportStepOfCommittedTransactionMissing() {
    Step reference = stage(0, step);
    home.deposeLeader();
    long timestamp = startCommit(id, reference).awaitCommit();
    cluster.advanceMillis(20);

    assertThat(submit(cluster.addStaleGateway(), createCommit(id, reference)).awaitCommit())
        .isEqualTo(timestamp);
  }

  @Test
  @DetectsMutation(
      name = "transaction-refusal-confirmation",
      rule = "A leader refuses a request only after confirming its leadership.")
  void deposedHomeDoesNotRefuseStepOfCommittedTransaction() {
    Step reference = stage(0, step);
    home.deposeLeader();
    long timestamp = startCommit(id, reference).awaitCommit();
    var otherStep = StageRequest.newBuilder().setId(id).setStepIndex(0).setStep(add(KEY, 2));

    assertThat(
            submit(cluster.addStaleGateway(), Request.newBuilder().setStage(otherStep))
                .awaitCommit())
        .isEqualTo(timestamp);
  }

  @ParameterizedTest
  @ValueSource(ints = {HOME, PARTICIPANT})
  void stagedPutCommitsInlineBelowTheDiskReserve(int fullShard) {
    Step write = Steps.put(KEY, NEW, Versions.ANY);
    stage(0, write);
    cluster.getGroup(fullShard).getLeader().diskShortage =
        new DiskShortage(0, /* isExhausted= */ false);

    startCommit(id, write, write).awaitRefusal(RefusalCode.DISK_FULL);
    startCommit(id, write).awaitCommit();
  }

  @Test
  void transactionAbortsAtEndOfItsLifetime() {
    startStage(0, step, 3).awaitResponse();
    advancePastLifetime(2);
    startInspect().awaitOutcome(OPEN);
    cluster.advanceMillis(1_000);

    assertDrained();
    startCommit(id, createReference(step)).awaitAbort(ABORT_REASON_TIMED_OUT);
  }

  @Test
  void lifetimeStartsAtFirstStepAfterOracleOutage() {
    Filter timestampClient = network.hold(isCall(GET_TIMESTAMP, ORACLE));
    cluster.advanceMillis(20_000);
    timestampClient.remove();
    startStage(0, step, 10).awaitResponse();
    cluster.advanceMillis(9_900);

    startCommit(id, createReference(step)).awaitCommit();
  }

  @Test
  @DetectsMutation(
      name = "transaction-sweep-final",
      rule = "A shard keeps the staged intents of an OPEN record.")
  void expiredIntentStaysWhileRecordIsOpen() {
    startStage(0, step, 1).awaitResponse();
    home.holdCommits();
    advancePastLifetime(3);

    assertThat(startInspect().awaitOutcome(OPEN).getStagedSteps(0).getStep()).isEqualTo(step);
    home.releaseCommits();
    assertDrained();
  }

  @Test
  void intentThatArrivesAfterCommitExpires() {
    Filter intent = network.duplicate(isCall(STAGE, PARTICIPANT));
    startStage(0, step, 1).awaitResponse();
    startCommit(id, createReference(step)).awaitCommit();
    cluster.advanceMillis(20);
    intent.release();
    assertThat(participant.getLeader().getStatus().getStagedIntentCount()).isEqualTo(1);

    advancePastLifetime(0);
    assertDrained();
    startGetStatus().awaitCommit();
  }

  private void advancePastLifetime(int seconds) {
    cluster.advanceMillis(Timestamps.addMargin(Duration.ofSeconds(seconds)).toMillis());
  }

  @Test
  @DetectsMutation(
      name = "transaction-oracle-clock",
      rule = "A new oracle leader continues the clock, not the ceiling.")
  void oracleFailoversDoNotShortenLifetime() {
    startStage(0, step, 10).awaitResponse();
    for (int count = 0; count < 49; count++) {
      cluster.advanceMillis(200);
      oracle.replaceLeader();
    }

    startCommit(id, createReference(step)).awaitCommit();
  }

  @Test
  void openRecordDoesNotShareMemoryWithItsLogEntry() {
    home.holdCommits();
    startStage(0, step, 0);
    byte[] entry = home.getLeader().uncommittedEntries.getFirst().toByteArray();
    home.getLeader().uncommittedEntries.set(0, UnsafeByteOperations.unsafeWrap(entry));
    home.releaseCommits();
    home.replaceLeader();
    Arrays.fill(entry, (byte) 0);

    assertThat(startInspect().awaitOutcome(OPEN).getStagedSteps(0).getDigest())
        .isEqualTo(createReference(step).getDigest());
  }
}
