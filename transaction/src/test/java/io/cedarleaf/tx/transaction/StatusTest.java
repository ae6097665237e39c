package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.proto.AbortReason.ABORT_REASON_REQUESTED;
import static io.cedarleaf.tx.api.proto.AbortReason.ABORT_REASON_UNAVAILABLE;
import static io.cedarleaf.tx.api.proto.TransactionStatus.NOT_FOUND;
import static io.cedarleaf.tx.api.proto.TransactionStatus.OPEN;
import static io.cedarleaf.tx.api.proto.TransactionStatus.UNKNOWN;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import org.junit.jupiter.api.Test;

/** get_status, abort, inspect and deadlines. */
class StatusTest extends Scenario {
  @Test
  void statusOfUnknownIdFencesDelayedCommit() {
    Filter request = network.hold(isCall(MessageType.COMMIT, HOME));
    PendingResponse write = startCommit(id, add(KEY, 1));
    request.remove();
    startGetStatus().awaitAbort(ABORT_REASON_REQUESTED);
    request.release();

    write.awaitAbort(ABORT_REASON_REQUESTED);
    assertThat(read(KEY).getKind()).isEqualTo(RecordKind.ABSENT);
  }

  @Test
  void statusWaitsForRunningCommit() {
    Filter replies = holdValidatedReplies(PARTICIPANT);
    PendingResponse write = startCommit(id, add(KEY, 1));
    PendingResponse status = startGetStatus();
    cluster.advanceMillis(400);
    replies.release();

    assertThat(status.awaitCommit()).isEqualTo(write.awaitCommit());
  }

  @Test
  void statusAbortsStalledCommit() {
    holdValidatedReplies(PARTICIPANT);
    PendingResponse write = startCommit(id, add(KEY, 1));

    startGetStatus().awaitAbort(ABORT_REASON_REQUESTED);
    write.awaitAbort(ABORT_REASON_REQUESTED);
    assertDrained();
  }

  @Test
  @DetectsMutation(
      name = "transaction-one-final-record",
      rule = "The home leader proposes a final record only if there is none.")
  void abortAfterProposedCommitRecordReturnsCommitted() {
    home.holdCommits();
    PendingResponse write = startCommit(id, add(HOME_KEY, 1));
    PendingResponse abort = startAbort();
    home.releaseCommits();

    assertThat(abort.awaitCommit()).isEqualTo(write.awaitCommit());
    assertThat(startGetStatus().awaitCommit()).isEqualTo(write.awaitCommit());
  }

  @Test
  void inspectChangesNothing() {
    startInspect().awaitOutcome(NOT_FOUND);
    Step second = stage(1, add(HOME_KEY, 2));
    Step first = stage(0, add(KEY, 1));

    assertThat(startInspect().awaitOutcome(OPEN).getStagedStepsList())
        .extracting(StagedStep::getStep)
        .containsExactly(add(KEY, 1), add(HOME_KEY, 2));
    assertThat(startCommit(id, first, second).awaitCommit())
        .isEqualTo(startInspect().awaitCommit());
  }

  @Test
  void abortDropsStagedSteps() {
    Step reference = stage(0, add(KEY, 1));

    startAbort().awaitAbort(ABORT_REASON_REQUESTED);
    startCommit(id, reference).awaitAbort(ABORT_REASON_REQUESTED);
    startStage(1, add(KEY, 1), 0).awaitAbort(ABORT_REASON_REQUESTED);
    assertDrained();
  }

  @Test
  void participantWithoutMajorityAbortsCommit() {
    participant.holdCommits();

    assertThat(startCommit(id, add(KEY, 1)).awaitAbort(ABORT_REASON_UNAVAILABLE).getMessage())
        .contains("shards [1]");
    participant.releaseCommits();
    assertDrained();
    assertThat(read(KEY).getKind()).isEqualTo(RecordKind.ABSENT);
  }

  @Test
  void homeWithoutMajorityLeavesOutcomeUnknownUntilItReturns() {
    home.holdCommits();
    startCommit(id, add(KEY, 1)).awaitOutcome(UNKNOWN);
    startGetStatus().awaitOutcome(UNKNOWN);
    home.releaseCommits();

    startGetStatus().awaitCommit();
    assertThat(read(KEY).getCounter()).isEqualTo(1);
  }

  @Test
  void homeWithoutMajorityContactLeavesNoIntent() {
    home.getLeader().majorityContact = false;
    PendingResponse write = startCommit(id, add(KEY, 1));
    cluster.advanceMillis(100);
    assertThat(participant.getLeader().getStatus().getValidatedIntentCount()).isZero();
    home.getLeader().majorityContact = true;

    write.awaitCommit();
  }
}
