package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.proto.AbortReason.ABORT_REASON_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Commits that are not large forwarded calls wait for the silent shard OTHER. */
class StalledCommitTest extends Scenario {
  private static final ByteString VALUE = ByteString.copyFrom(new byte[5 << 20]);
  private static final int MAX_CREDITS = 256;
  private static final TransactionOptions SMALL_OPTIONS =
      new TransactionOptions(Duration.ofSeconds(20), 4 * MAX_CREDITS, 256 << 20, 8, 12);

  private final TestNetwork.Filter outage =
      network.hold(TestNetwork.isTo(cluster.getGroup(OTHER).getLeader()));

  @Test
  @DetectsMutation(
      name = "memory-stalled-staged-commit",
      rule = "A node that is low on memory aborts the large commits that wait for a silent shard.")
  void abortsAStalledStagedCommitBeforeAnotherIsRefused() {
    PendingResponse save = startStalledCommit(createId(HOME), add(HOME_KEY, 1));
    PendingResponse stalled = startStalledCommit(id, stage(0, put(KEY, VALUE, ANY)));
    TransactionId healthyId = createId(HOME);
    Step step = put(createKey(PARTICIPANT, "healthy"), VALUE, ANY);
    var staging = Steps.createStageRequest(0, List.of(step)).setId(healthyId);
    submit(Request.newBuilder().setStage(staging)).awaitResponse();

    NodeMemoryBudget budget = home.getLeader().node.getMemoryBudget();
    // Beside its headroom, only one of the two commits fits.
    budget.forceCharge(Use.RESPONSES, budget.getLimitBytes() * 2 / 3 - (30 << 20));

    cluster.advanceMillis(3_000);
    startCommit(healthyId, createReference(step)).awaitCommit();

    stalled.awaitAbort(ABORT_REASON_UNAVAILABLE);
    outage.release();
    save.awaitCommit();
  }

  @Test
  @DetectsMutation(
      name = "memory-stalled-participant-refusal",
      rule = "A home counts the commits for which a participant has no memory.")
  void abortsStalledLocalCommitsOnceAParticipantRefusesAnIntent() {
    for (int index = 0; index < 2; index++) {
      Step[] steps =
          ObjectArrays.concat(createLongKeyPuts(index + "/", 20 << 20), add(OTHER_KEY, 1));
      var _ =
          submit(
              index == 0 ? home.getLeader().node : cluster.addStaleGateway(),
              createCommit(createId(HOME), steps));
    }

    assertRetryCommits(id, put(KEY, VALUE, ANY), put(createKey(PARTICIPANT, "second"), VALUE, ANY));
  }

  @Test
  void stagedCommitWaitsWhileNoOtherIsRefused() {
    PendingResponse stalled = startStalledCommit(id, stage(0, put(KEY, VALUE, ANY)));

    cluster.advanceMillis(4_000);
    outage.release();

    stalled.awaitCommit();
  }

  /** A loop without pending calls to OTHER has not detected the outage. */
  @Test
  @DetectsMutation(
      name = "memory-waiting-commits",
      rule = "A commit that waits for a silent shard does not count as running.")
  void admitsAHealthyCommitIfAStagedCommitStartsDuringALongOutage() {
    TransactionId healthyId = createId(HOME);
    Step step = put(createKey(PARTICIPANT, "healthy"), VALUE, ANY);
    var staging = Steps.createStageRequest(0, List.of(step)).setId(healthyId);
    submit(Request.newBuilder().setStage(staging)).awaitResponse();
    cluster.advanceMillis(6_000);
    var _ = startStalledCommit(id, stage(0, put(KEY, VALUE, ANY)));
    cluster.advanceMillis(300);
    var _ = startCommit(healthyId, createReference(step));
    cluster.advanceMillis(200);

    PendingResponse retry = startCommit(healthyId, createReference(step));

    retry.awaitCommit();
  }

  @Test
  @DetectsMutation(
      name = "memory-awaited-shard-bytes",
      rule = "The large staged commits that wait for one silent shard have a limit.")
  void refusesASecondLargeStagedCommitForTheSilentShard() {
    TransactionId secondId = createId(HOME);
    Step step = put(createKey(PARTICIPANT, "second"), VALUE, ANY);
    var staging = Steps.createStageRequest(0, List.of(step)).setId(secondId);
    submit(Request.newBuilder().setStage(staging)).awaitResponse();
    PendingResponse first = startStalledCommit(id, stage(0, put(KEY, VALUE, ANY)));
    cluster.advanceMillis(500);

    startStalledCommit(secondId, createReference(step)).awaitRefusal(RefusalCode.OVERLOADED);

    outage.release();
    first.awaitCommit();
    startStalledCommit(secondId, createReference(step)).awaitCommit();
  }

  /** The staged step's digest names no shard, so the commits need no credit of OTHER. */
  @Test
  @DetectsMutation(
      name = "memory-awaited-shard-calls",
      rule = "Few commits wait for an unresponsive shard without one of its credits.")
  void admitsAHealthyCommitWhileManySmallStagedCommitsWait() {
    awaitHealthyCommit(stallCommits(/* isStaged= */ true));
  }

  @Test
  void admitsAHealthyCommitWhileManySmallInlineCommitsWait() {
    awaitHealthyCommit(stallCommits(/* isStaged= */ false));
  }

  @Test
  @DetectsMutation(
      name = "admission-silent-shard",
      rule = "A request that has waited needs a free credit of each silent shard that it names.")
  void admitsAHealthyCommitAfterManyHavePassedTheQueueOfTheSilentShard() {
    TestNode gateway = cluster.addGateway(SMALL_OPTIONS);
    cluster.advanceMillis(1_000);
    home.holdCommits();
    for (int count = 0; count < 32; count++) {
      var _ = submit(gateway, createCommit(createId(HOME), add(HOME_KEY, 1)));
    }
    for (int count = 0; count < MAX_CREDITS; count++) {
      var commit = createCommit(createId(HOME), add(OTHER_KEY, 1), add(KEY, 1));
      var _ = submit(gateway, commit.setTimeoutMillis(15_000));
    }
    home.releaseCommits();

    awaitHealthyCommit(gateway);
  }

  /** Stalls as many commits on one gateway as the maximum credits of a shard. */
  private TestNode stallCommits(boolean isStaged) {
    Step step = add(OTHER_KEY, 1);
    List<TransactionId> stalledIds =
        Stream.generate(() -> createId(HOME)).limit(MAX_CREDITS).toList();
    outage.release();
    if (isStaged) {
      for (TransactionId stalledId : stalledIds) {
        var staging = Steps.createStageRequest(0, List.of(step)).setId(stalledId);
        var response = submit(Request.newBuilder().setStage(staging)).awaitResponse();
        assertThat(response.hasRefusal()).as("%s", response).isFalse();
      }
    }
    var _ = network.hold(TestNetwork.isTo(cluster.getGroup(OTHER).getLeader()));
    TestNode gateway = cluster.addGateway(SMALL_OPTIONS);
    // A new gateway treats every shard as if it had just replied.
    cluster.advanceMillis(1_000);
    for (TransactionId stalledId : stalledIds) {
      var commit = createCommit(stalledId, isStaged ? createReference(step) : step, add(KEY, 1));
      var _ = submit(gateway, commit.setTimeoutMillis(15_000));
    }
    return gateway;
  }

  /** Also checks the backlog that the silent shard would get at its return. */
  private void awaitHealthyCommit(TestNode gateway) {
    startHealthyCommit(gateway).awaitCommit();
    assertThat(gateway.service.getRequestCount()).isLessThanOrEqualTo(MAX_CREDITS / 2);
  }

  private PendingResponse startHealthyCommit(TestNode gateway) {
    cluster.advanceMillis(4_000);
    var commit =
        createCommit(createId(PARTICIPANT), put(createKey(PARTICIPANT, "healthy"), NEW, ANY));
    return submit(gateway, commit.setTimeoutMillis(2_000));
  }

  private PendingResponse startStalledCommit(TransactionId stalledId, Step step) {
    return startCommit(stalledId, step, add(OTHER_KEY, 1));
  }

  private void assertRetryCommits(TransactionId healthyId, Step... steps) {
    cluster.advanceMillis(3_000);
    startCommit(healthyId, steps).awaitRefusal(RefusalCode.OVERLOADED);
    cluster.advanceMillis(100);
    startCommit(healthyId, steps).awaitCommit();
  }
}
