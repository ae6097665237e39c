package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.proto.AbortReason.ABORT_REASON_REQUESTED;
import static io.cedarleaf.tx.api.proto.RefusalCode.ID_REUSED;
import static io.cedarleaf.tx.api.proto.RefusalCode.LIMIT_EXCEEDED;
import static io.cedarleaf.tx.api.proto.RefusalCode.STEP_MISSING;
import static io.cedarleaf.tx.api.proto.RefusalCode.UNAVAILABLE;
import static io.cedarleaf.tx.api.proto.TransactionStatus.NOT_FOUND;
import static io.cedarleaf.tx.api.proto.TransactionStatus.OPEN;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.transaction.proto.Call.BodyCase.GET_STAGED_STEPS;
import static io.cedarleaf.tx.transaction.proto.Call.BodyCase.STAGE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Staging requests with several steps, and inspections that overlap other requests. */
class AtomicStagingTest extends Scenario {
  private final List<Step> steps = List.of(add(KEY, 1), add(OTHER_KEY, 1));

  @Test
  void requestReturnsDigestOfEachStep() {
    Step[] references = awaitReferences(startStage(0, steps));

    assertThat(references)
        .containsExactly(createReference(steps.get(0)), createReference(steps.get(1)));
    assertThat(awaitReferences(startStage(0, steps))).isEqualTo(references);
    startCommit(id, references).awaitCommit();
    assertThat(read(OTHER_KEY).getCounter()).isOne();
    assertDrained();
  }

  @Test
  @DetectsMutation(
      name = "transaction-settle-still-proposed",
      rule =
          "A settle request waits until a proposed commit record is applied, whatever else resumes it.")
  void stagingThatTimesOutDoesNotSettleIntentOfProposedCommit() {
    network.hold(isCall(STAGE, OTHER));
    var request = Steps.createStageRequest(0, List.of(add(OTHER_KEY, 1))).setId(id);
    submit(Request.newBuilder().setStage(request).setTimeoutMillis(200));
    home.holdCommits();
    PendingResponse write = startCommit(id, add(KEY, 1));
    PendingResponse read = startRead(KEY);
    cluster.advanceMillis(300);
    home.releaseCommits();

    write.awaitCommit();
    assertThat(read.awaitRecord().getCounter()).isOne();
  }

  @Test
  @DetectsMutation(
      name = "client-resume-flag",
      rule = "The home stores that the index of a staged step was inferred.")
  void everyStepRecordsThatItsIndexWasInferred() {
    var request = Steps.createStageRequest(0, steps).setId(id).setIndexInferred(true);
    awaitReferences(submit(Request.newBuilder().setStage(request)));

    assertThat(startInspect().awaitOutcome(OPEN).getStagedStepsList())
        .extracting(StagedStep::getIndexInferred)
        .containsExactly(true, true);
  }

  @Test
  void requestWithOneUsedIndexStagesNothing() {
    stage(1, add(KEY, 5));

    startStage(0, steps).awaitRefusal(ID_REUSED);
    startStage(1, steps).awaitRefusal(ID_REUSED);
    assertThat(inspectSteps()).containsExactly(add(KEY, 5));
  }

  @Test
  @DetectsMutation(
      name = "transaction-stage-overlap",
      rule = "Staging requests that share a step index run one at a time.")
  void concurrentRequestsWithDifferentStepsDoNotMix() {
    Filter intent = network.hold(isCall(STAGE, OTHER));
    PendingResponse first = startStage(0, steps);
    PendingResponse second = startStage(1, List.of(add(KEY, 5), add(HOME_KEY, 5)));
    intent.release();

    awaitReferences(first);
    second.awaitRefusal(ID_REUSED);
    assertThat(inspectSteps()).isEqualTo(steps);
  }

  @Test
  void concurrentRequestsShareTheSizeLimit() {
    List<Step> large =
        Collections.nCopies(3, put(KEY, ByteString.copyFrom(new byte[6 << 20]), ANY));
    network.hold(isCall(STAGE, PARTICIPANT));
    startStage(0, large);

    startStage(3, large).awaitRefusal(LIMIT_EXCEEDED);
  }

  @Test
  @DetectsMutation(
      name = "transaction-stage-intents-first",
      rule = "Steps are listed only when every shard has their intents.")
  void requestThatMissesOneShardStagesNothing() {
    Filter intent = network.hold(isCall(STAGE, OTHER));
    PendingResponse interrupted = startStage(0, steps);
    startInspect().awaitOutcome(NOT_FOUND);
    interrupted.awaitRefusal(UNAVAILABLE);

    Step other = stage(0, add(KEY, 5));
    intent.release();
    assertThat(inspectSteps()).containsExactly(add(KEY, 5));
    startCommit(id, other).awaitCommit();
    assertThat(read(KEY).getCounter()).isEqualTo(5);
    assertThat(read(OTHER_KEY).getCounter()).isZero();
  }

  @Test
  void commitCannotReferToStepsOfUnfinishedRequest() {
    Filter intent = network.hold(isCall(STAGE, OTHER));
    PendingResponse staging = startStage(0, steps);
    assertThat(participant.getLeader().getStatus().getStagedIntentCount()).isOne();

    startCommit(id, createReference(steps.getFirst())).awaitRefusal(STEP_MISSING);
    intent.release();
    startCommit(id, awaitReferences(staging)).awaitCommit();
    assertThat(read(KEY).getCounter()).isOne();
    assertThat(read(OTHER_KEY).getCounter()).isOne();
  }

  @Test
  @DetectsMutation(
      name = "transaction-stage-unlisted-intent",
      rule = "A commit or inspection uses only the intent whose digest is listed.")
  void lateIntentOfFailedRequestDoesNotReplaceListedStep() {
    Filter intent = network.hold(isCall(STAGE, PARTICIPANT).and(_ -> home.getLeader().term == 1));
    var request = Steps.createStageRequest(0, steps).setId(id);
    submit(Request.newBuilder().setStage(request).setTimeoutMillis(100)).awaitRefusal(UNAVAILABLE);
    home.replaceLeader();
    Step listed = stage(0, add(KEY, 5));
    intent.release();

    assertThat(inspectSteps()).containsExactly(add(KEY, 5));
    startCommit(id, listed).awaitCommit();
    assertThat(read(KEY).getCounter()).isEqualTo(5);
  }

  @Test
  void newHomeLeaderListsWholeRequestWithItsContent() {
    home.holdCommits();
    PendingResponse staging = startStage(0, steps);
    network.hold(isCall(STAGE, OTHER));
    home.replaceLeaderKeepingEntries();

    assertThat(inspectSteps()).isEqualTo(steps);
    startCommit(id, steps.stream().map(Scenario::createReference).toArray(Step[]::new))
        .awaitCommit();
    staging.awaitResponse();
    assertThat(read(OTHER_KEY).getCounter()).isOne();
  }

  @Test
  void unlistedIntentDoesNotShortenTheLifetime() {
    Filter intent = network.hold(isCall(STAGE, OTHER));
    var request = Steps.createStageRequest(0, steps).setId(id).setLifetimeSeconds(1);
    submit(Request.newBuilder().setStage(request).setTimeoutMillis(100)).awaitRefusal(UNAVAILABLE);
    intent.remove();
    Step[] references = awaitReferences(startStage(0, steps));
    cluster.advanceMillis(5_000);

    startCommit(id, references).awaitCommit();
  }

  @Test
  @DetectsMutation(
      name = "transaction-stage-waits",
      rule = "Staging lists no step while a commit is running or a final record is proposed.")
  void commitThatOvertakesRequestLeavesNoIntent() {
    Filter intent = network.hold(isCall(STAGE, OTHER));
    PendingResponse staging = startStage(0, steps);
    Filter replies = holdValidatedReplies(PARTICIPANT);
    PendingResponse write = startCommit(id, add(KEY, 5));
    intent.release();
    replies.release();

    assertThat(staging.awaitCommit()).isEqualTo(write.awaitCommit());
    assertDrained();
  }

  @Test
  @DetectsMutation(
      name = "transaction-stage-record-pinned",
      rule = "A status record stays in the table while its requests are being resumed.")
  void requestAfterFinishedWaiterStillBlocksOverlappingOnes() {
    listStepWithoutIntent(0, add(KEY, 1));
    listStepWithoutIntent(1, add(HOME_KEY, 1));
    Filter firstIntent = network.hold(isCall(STAGE, PARTICIPANT));
    startStage(0, List.of(add(KEY, 1)));
    home.holdConfirmations();
    startCommit(id, add(KEY, 1), createReference(add(HOME_KEY, 1)));
    firstIntent.release();
    Filter secondIntent = network.hold(isCall(STAGE, OTHER));
    PendingResponse second = startStage(2, List.of(add(OTHER_KEY, 1)));
    home.releaseConfirmations();
    PendingResponse third = startStage(2, List.of(add(KEY, 5)));
    secondIntent.release();

    awaitReferences(second);
    third.awaitRefusal(ID_REUSED);
  }

  @Test
  @DetectsMutation(
      name = "transaction-inspect-reload",
      rule = "An inspection that finds content missing reads the record again.")
  void inspectionThatOverlapsCommitReportsIt() {
    Step reference = stage(0, add(KEY, 1));
    Filter stepLoads = network.hold(isCall(GET_STAGED_STEPS, PARTICIPANT));
    PendingResponse inspection = startInspect();
    long timestamp = startCommit(id, reference).awaitCommit();
    assertThat(read(KEY).getCounter()).isOne();
    stepLoads.release();

    assertThat(inspection.awaitCommit()).isEqualTo(timestamp);
  }

  @Test
  void inspectionThatOverlapsAbortByNextLeaderReportsIt() {
    stage(0, add(KEY, 1));
    Filter stepLoads = network.hold(isCall(GET_STAGED_STEPS, PARTICIPANT));
    PendingResponse inspection = startInspect();
    home.deposeLeader();
    startAbort().awaitAbort(ABORT_REASON_REQUESTED);
    cluster.advanceMillis(20);
    stepLoads.release();

    inspection.awaitAbort(ABORT_REASON_REQUESTED);
  }

  private static Step[] awaitReferences(PendingResponse staging) {
    var response = staging.awaitResponse();
    assertThat(response.hasDigest()).as("%s", response).isTrue();
    return Steps.splitDigests(response.getDigest()).stream()
        .map(Steps::staged)
        .toArray(Step[]::new);
  }

  private List<Step> inspectSteps() {
    return startInspect().awaitOutcome(OPEN).getStagedStepsList().stream()
        .map(StagedStep::getStep)
        .toList();
  }
}
