package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.proto.RefusalCode.OVERLOADED;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Staged steps and the memory budgets of their nodes. */
class StagingBudgetTest extends Scenario {
  private static final Step LARGE_PUT = put(KEY, ByteString.copyFrom(new byte[1 << 20]), ANY);

  @Test
  @DetectsMutation(
      name = "budget-staged-steps",
      rule = "Every replica charges its staged steps to the memory budget.")
  void chargesEveryReplicaUntilTheTransactionEnds() {
    Step step = stage(0, add(createKey(PARTICIPANT, "k".repeat(4_000)), 1));
    cluster.advanceMillis(100);
    assertThat(home.replicas)
        .hasSizeGreaterThan(1)
        .allMatch(replica -> replica.node.getMemoryBudget().getUsedBytes(Use.STAGED) > 4_000);
    assertThat(participant.replicas)
        .allMatch(replica -> replica.node.getMemoryBudget().getUsedBytes(Use.STAGED) > 0);

    startCommit(id, step).awaitCommit();
    cluster.advanceMillis(1_000);
    assertReleased(Use.STAGED);
  }

  @ParameterizedTest
  @ValueSource(ints = {HOME, PARTICIPANT})
  void refusesStepsButCommitsWhileTheStagedShareIsFull(int shard) {
    Step step = stage(0, add(KEY, 1));
    NodeMemoryBudget budget = getLeaderBudget(shard);
    budget.forceCharge(Use.STAGED, budget.getLimitBytes() / 3 + 1);

    startStage(1, add(KEY, 2), 0).awaitRefusal(OVERLOADED);
    startCommit(id, step, add(KEY, 4)).awaitCommit();
    assertThat(read(KEY).getCounter()).isEqualTo(5);
  }

  @Test
  @DetectsMutation(
      name = "budget-staged-values",
      rule = "A commit is charged for the staged values that it loads.")
  void refusesCommitOfLargeStagedValuesAndLeavesItOpen() {
    Step step = stage(0, LARGE_PUT);
    NodeMemoryBudget budget = getLeaderBudget(HOME);
    long occupiedBytes = budget.getLimitBytes() - (8 << 20);
    budget.forceCharge(Use.RESPONSES, occupiedBytes);
    startCommit(id, step).awaitRefusal(OVERLOADED);

    budget.release(Use.RESPONSES, occupiedBytes);
    startCommit(id, step).awaitCommit();
    cluster.advanceMillis(100);
    assertReleased(Use.COMMITS);
  }

  @Test
  @DetectsMutation(
      name = "budget-inspections",
      rule = "An inspection is charged for the staged values that it collects.")
  void chargesAnInspectionForTheStagedValuesUntilItEnds() {
    stage(0, LARGE_PUT);
    NodeMemoryBudget budget = getLeaderBudget(HOME);
    long occupiedBytes = budget.getLimitBytes() - (8 << 20);
    budget.forceCharge(Use.RESPONSES, occupiedBytes);
    startInspect().awaitRefusal(OVERLOADED);

    budget.release(Use.RESPONSES, occupiedBytes);
    assertThat(startInspect().awaitOutcome(TransactionStatus.OPEN).getStagedSteps(0).getStep())
        .isEqualTo(LARGE_PUT);
    assertReleased(Use.LOADS);

    network.hold(TestNetwork.isCall(Call.BodyCase.GET_STAGED_STEPS, PARTICIPANT));
    startInspect();
    cluster.advanceMillis(1_000);
    assertThat(budget.getUsedBytes(Use.LOADS)).isBetween(1L << 20, 5L << 20);
    cluster.advanceMillis(60_000);
    assertReleased(Use.LOADS);
  }

  @Test
  @DetectsMutation(
      name = "bound-remote-inspection",
      rule = "A participant charges what it loads for an inspection.")
  void refusesAnInspectionForWhichAParticipantHasNoRoom() {
    stage(0, LARGE_PUT);
    NodeMemoryBudget budget = getLeaderBudget(PARTICIPANT);
    assertThat(budget).isNotSameAs(getLeaderBudget(HOME));
    long occupiedBytes = budget.getLimitBytes() - (8 << 20);
    budget.forceCharge(Use.RESPONSES, occupiedBytes);
    startInspect().awaitRefusal(OVERLOADED);
    assertReleased(Use.LOADS);

    budget.release(Use.RESPONSES, occupiedBytes);
    Step bufferedStep = add(KEY, 1);
    stage(1, bufferedStep);
    assertThat(startInspect().awaitOutcome(TransactionStatus.OPEN).getStagedStepsList())
        .extracting(StagedStep::getStep)
        .containsExactly(LARGE_PUT, bufferedStep);
    assertReleased(Use.LOADS);
  }

  @Test
  void refusesOnlyLargeStagedCommitWhileOthersRun() {
    Step step = stage(0, LARGE_PUT);
    NodeMemoryBudget budget = getLeaderBudget(HOME);
    budget.forceCharge(Use.COMMITS, 16 << 20);
    startCommit(id, step).awaitRefusal(OVERLOADED);
    commit(HOME, add(HOME_KEY, 1));

    budget.release(Use.COMMITS, 1);
    startCommit(id, step).awaitCommit();
  }

  @Test
  void releasesChargeOfRunningCommitWhenLeadershipEnds() {
    Step step = stage(0, LARGE_PUT);
    NodeMemoryBudget budget = getLeaderBudget(HOME);
    holdValidatedReplies(PARTICIPANT);
    startCommit(id, step);
    cluster.advanceMillis(100);
    assertThat(budget.getUsedBytes(Use.COMMITS)).isGreaterThan(1 << 20);

    home.replaceLeader();
    assertThat(budget.getUsedBytes(Use.COMMITS)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {HOME, PARTICIPANT})
  @DetectsMutation(
      name = "transaction-staging-reservation",
      rule = "A staging request reserves its memory before it writes an intent.")
  void concurrentRequestsDoNotExceedTheStagedShare(int shard) {
    NodeMemoryBudget budget = getLeaderBudget(shard);
    long shareBytes = budget.getLimitBytes() / 3;
    budget.forceCharge(Use.STAGED, shareBytes - (1 << 20));
    List<Step> steps = Collections.nCopies(100, add(KEY, 1));
    cluster.getGroup(shard).holdCommits();
    List<PendingResponse> stagings = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      var request = Steps.createStageRequest(0, steps).setId(createId(HOME));
      stagings.add(submit(Request.newBuilder().setStage(request)));
    }

    cluster.getGroup(shard).releaseCommits();
    cluster.advanceMillis(100);

    assertThat(budget.getUsedBytes(Use.STAGED)).isLessThanOrEqualTo(shareBytes);
    assertThat(stagings)
        .extracting(PendingResponse::awaitResponse)
        .anyMatch(Response::hasDigest)
        .allMatch(
            response -> response.hasDigest() || response.getRefusal().getCode() == OVERLOADED);
    assertReleased(Use.STAGING);
  }

  @ParameterizedTest
  @ValueSource(ints = {HOME, PARTICIPANT})
  void refusesStepsWhileTheShareOfAFollowerIsFull(int shard) {
    NodeMemoryBudget budget = cluster.getGroup(shard).replicas.getLast().node.getMemoryBudget();
    budget.forceCharge(Use.STAGED, budget.getLimitBytes() / 3);
    cluster.advanceMillis(1_000);

    startStage(0, add(KEY, 1), 0).awaitRefusal(OVERLOADED);

    budget.release(Use.STAGED, budget.getLimitBytes() / 3);
    cluster.advanceMillis(1_000);
    startCommit(id, stage(0, add(KEY, 1))).awaitCommit();
  }

  @ParameterizedTest
  @ValueSource(ints = {HOME, PARTICIPANT})
  void releasesReservationWhenLeadershipEnds(int shard) {
    NodeMemoryBudget budget = getLeaderBudget(shard);
    cluster.getGroup(shard).holdCommits();
    startStage(0, add(KEY, 1), 0);
    assertThat(budget.getUsedBytes(Use.STAGING)).isPositive();

    cluster.getGroup(shard).replaceLeader();

    assertThat(budget.getUsedBytes(Use.STAGING)).isZero();
  }

  @Test
  void onlyRequestInProgressPassesWhileTheShareHasRoom() {
    NodeMemoryBudget budget = getLeaderBudget(HOME);
    budget.forceCharge(Use.STAGED, budget.getLimitBytes() / 3 - (10 << 20));
    Step step = add(createKey(HOME, "k".repeat(3_300)), 1);

    Response response = startStage(0, Collections.nCopies(1_000, step)).awaitResponse();

    assertThat(response.hasDigest()).as("%s", response.getRefusal()).isTrue();
  }

  @Test
  void requestThatWaitsForItsShardDelaysNoScan() {
    TestNode gateway = cluster.addGateway(TransactionOptions.DEFAULT);
    network.hold(TestNetwork.isTo(participant.getLeader()));
    var request = Steps.createStageRequest(0, Collections.nCopies(2_000, add(KEY, 1))).setId(id);
    submit(gateway, Request.newBuilder().setStage(request));

    var scan = ScanRequest.newBuilder().setPartition(OTHER_KEY.getPartition());
    PendingResponse page = submit(gateway, Request.newBuilder().setScan(scan));
    cluster.advanceMillis(50);

    assertThat(page.isDone()).isTrue();
    page.awaitRead();
  }

  @Test
  void releasesReservationAtTheTimeout() {
    network.hold(isCall(Call.BodyCase.STAGE, PARTICIPANT));

    startStage(0, add(KEY, 1), 0).awaitRefusal(RefusalCode.UNAVAILABLE);

    assertReleased(Use.STAGING);
  }

  @Test
  void readsAndCommitsWhileStagedStepsExceedTheWholeBudget() {
    Step step = stage(0, LARGE_PUT);
    for (TestNode node : cluster.getNodes()) {
      node.getMemoryBudget().forceCharge(Use.STAGED, 2 * node.getMemoryBudget().getLimitBytes());
    }

    startCommit(id, step).awaitCommit();

    assertThat(read(KEY).getValue()).isEqualTo(LARGE_PUT.getValue());
  }

  private NodeMemoryBudget getLeaderBudget(int shard) {
    return cluster.getGroup(shard).getLeader().node.getMemoryBudget();
  }

  private void assertReleased(Use use) {
    assertThat(cluster.getNodes()).allMatch(node -> node.getMemoryBudget().getUsedBytes(use) == 0);
  }
}
