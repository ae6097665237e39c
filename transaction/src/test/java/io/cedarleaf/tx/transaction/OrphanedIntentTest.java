package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.proto.AbortReason.ABORT_REASON_REQUESTED;
import static io.cedarleaf.tx.api.proto.RefusalCode.OVERLOADED;
import static io.cedarleaf.tx.api.proto.RefusalCode.UNAVAILABLE;
import static io.cedarleaf.tx.api.proto.TransactionStatus.NOT_FOUND;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.transaction.TestNetwork.isReply;
import static io.cedarleaf.tx.transaction.proto.Call.BodyCase.STAGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Staged intents that no OPEN record lists. */
class OrphanedIntentTest extends Scenario {
  /** Includes one round of queries. */
  private static final int ROUND_MILLIS = 3_500;

  private final List<Step> steps = List.of(add(KEY, 1), add(OTHER_KEY, 1));

  @Test
  void refusedRequestLeavesItsIdUnusedAndNoIntent() {
    NodeMemoryBudget budget = cluster.getGroup(OTHER).getLeader().node.getMemoryBudget();
    budget.forceCharge(Use.STAGED, budget.getLimitBytes() / 3 + 1);
    var request = Steps.createStageRequest(0, steps).setId(id).setLifetimeSeconds(1);
    submit(Request.newBuilder().setStage(request)).awaitRefusal(OVERLOADED);

    cluster.advanceMillis(2 * ROUND_MILLIS);

    assertDrained();
    startInspect().awaitOutcome(NOT_FOUND);
    startCommit(id, add(KEY, 5)).awaitCommit();
  }

  @Test
  void abortFreesIntentsOfRequestThatTimedOut() {
    interruptStaging();
    startAbort().awaitAbort(ABORT_REASON_REQUESTED);

    cluster.advanceMillis(ROUND_MILLIS);

    assertDrained();
    assertThat(cluster.getNodes())
        .allMatch(node -> node.getMemoryBudget().getUsedBytes(Use.STAGED) == 0);
  }

  @Test
  void intentsGoAfterLostNoticeOfAbort() {
    stage(0, add(KEY, 1));
    holdResolutions(PARTICIPANT);
    startAbort().awaitAbort(ABORT_REASON_REQUESTED);

    cluster.advanceMillis(ROUND_MILLIS);

    assertDrained();
  }

  @Test
  @DetectsMutation(
      name = "transaction-orphan-staged-again",
      rule = "A shard keeps an intent that was staged again after it asked.")
  void lateAnswerKeepsIntentThatWasStagedAgain() {
    interruptStaging();
    Filter answers = network.hold(isReply(Reply.BodyCase.ORPHANED_IDS, HOME));
    cluster.advanceMillis(ROUND_MILLIS);
    assertThat(answers.getMessageCount()).isPositive();
    Step reference = stage(0, steps.getFirst());

    answers.release();
    cluster.advanceMillis(100);

    startCommit(id, reference).awaitCommit();
  }

  @Test
  @DetectsMutation(
      name = "transaction-orphan-round",
      rule = "An answer about orphaned intents counts only in the round that asked.")
  void answerOfEarlierRoundKeepsIntentThatWasStagedAgain() {
    interruptStaging();
    Filter answers = network.hold(isReply(Reply.BodyCase.ORPHANED_IDS, HOME));
    cluster.advanceMillis(ROUND_MILLIS);
    network.hold(isCall(Call.BodyCase.FIND_ORPHANED_INTENTS, HOME));
    Step reference = stage(0, steps.getFirst());
    cluster.advanceMillis(ROUND_MILLIS);

    answers.release();
    cluster.advanceMillis(100);

    startCommit(id, reference).awaitCommit();
  }

  @Test
  @DetectsMutation(
      name = "transaction-orphan-running-request",
      rule = "A shard keeps the intents of a staging request in progress.")
  void intentOfRunningRequestStays() {
    Filter intent = network.hold(isCall(STAGE, OTHER));
    PendingResponse staging = startStage(0, steps);
    cluster.advanceMillis(ROUND_MILLIS);
    assertThat(participant.getLeader().getStatus().getStagedIntentCount()).isOne();
    intent.release();
    assertThat(staging.awaitResponse().hasDigest()).isTrue();

    startCommit(id, createReference(steps.getFirst()), steps.getLast()).awaitCommit();
  }

  @Test
  @DetectsMutation(
      name = "transaction-orphan-confirmation",
      rule = "A home reports orphaned intents only after it has confirmed its leadership.")
  void deposedHomeDropsNoIntent() {
    home.deposeLeader();
    Step reference = stage(0, add(KEY, 1));

    // The participant's route still names the deposed leader.
    cluster.advanceMillis(ROUND_MILLIS);

    startCommit(id, reference).awaitCommit();
  }

  /** Leaves an intent on PARTICIPANT, and no record. */
  private void interruptStaging() {
    Filter intent = network.hold(isCall(STAGE, OTHER));
    var request = Steps.createStageRequest(0, steps).setId(id);
    submit(Request.newBuilder().setStage(request).setTimeoutMillis(100)).awaitRefusal(UNAVAILABLE);
    intent.remove();
    assertThat(participant.getLeader().getStatus().getStagedIntentCount()).isOne();
  }
}
