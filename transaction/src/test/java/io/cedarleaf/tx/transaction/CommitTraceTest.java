package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.TraceStage;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.SlowCommitLog;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CommitTraceTest extends Scenario {
  private final List<Outcome> loggedOutcomes = new ArrayList<>();

  @BeforeEach
  void enableLog() {
    cluster.slowCommitLog =
        new SlowCommitLog() {
          @Override
          public long getThresholdNanos() {
            return 100_000_000;
          }

          @Override
          public void addCommit(TransactionId id, Outcome outcome, long durationNanos) {
            loggedOutcomes.add(outcome);
          }
        };
  }

  @Test
  void fastCommitHasATraceOnlyOnRequest() {
    Outcome plain = startCommit(HOME, add(KEY, 1)).awaitOutcome(TransactionStatus.COMMITTED);
    Outcome traced = startTracedCommit().awaitOutcome(TransactionStatus.COMMITTED);

    assertThat(plain.getTraceList()).isEmpty();
    assertThat(traced.getCommitTimestamp()).isGreaterThan(plain.getCommitTimestamp());
    assertThat(traced.getTraceList())
        .map(stage -> stage.getType().name())
        .containsExactly(
            "QUEUE",
            "ADMISSION",
            "FORWARD",
            "LOOKUP",
            "TIMESTAMP",
            "VALIDATION",
            "HOME",
            "REPLICATION");
    assertThat(loggedOutcomes).isEmpty();
  }

  @Test
  void logNamesTheLeaderOfASlowParticipant() {
    Filter replies = holdValidatedReplies(PARTICIPANT);
    PendingResponse commit = startCommit(HOME, add(KEY, 1), add(OTHER_KEY, 1));
    cluster.advanceMillis(150);
    replies.release();

    assertThat(commit.awaitOutcome(TransactionStatus.COMMITTED).getTraceList()).isEmpty();
    assertThat(loggedOutcomes).hasSize(1);
    assertSlowestStage(loggedOutcomes.getFirst(), TraceStage.Type.VALIDATION, PARTICIPANT);
  }

  @Test
  void traceNamesTheLeaderWhoseReplicationIsSlow() {
    cluster.getGroup(HOME).holdCommits();
    PendingResponse commit = startTracedCommit();
    cluster.advanceMillis(150);
    cluster.getGroup(HOME).releaseCommits();

    Outcome outcome = commit.awaitOutcome(TransactionStatus.COMMITTED);
    assertSlowestStage(outcome, TraceStage.Type.REPLICATION, HOME);
    assertThat(loggedOutcomes).containsExactly(outcome);
  }

  @Test
  void traceOfATimeoutNamesTheSilentParticipant() {
    holdValidatedReplies(PARTICIPANT);

    Outcome outcome = startTracedCommit().awaitAbort(AbortReason.ABORT_REASON_UNAVAILABLE);

    assertThat(findSlowestStage(outcome).getShard()).isEqualTo(PARTICIPANT);
  }

  @Test
  @DetectsMutation(name = "bound-slow-commit-log", rule = "The slow-commit log has a bounded rate.")
  void burstOfSlowCommitsIsCountedButNotAllLogged() {
    TestNode gateway = cluster.addGateway(TransactionOptions.DEFAULT);
    Filter replies = holdValidatedReplies(PARTICIPANT);
    List<PendingResponse> commits = new ArrayList<>();
    for (int count = 0; count < 30; count++) {
      commits.add(submit(gateway, createCommit(createId(HOME), add(KEY, 1))));
    }
    cluster.advanceMillis(150);
    replies.release();
    commits.forEach(PendingResponse::awaitCommit);

    assertThat(cluster.getEventCount(Event.SLOW_COMMIT)).isEqualTo(30);
    assertThat(loggedOutcomes).hasSize(7);
  }

  private PendingResponse startTracedCommit() {
    Request.Builder request = createCommit(createId(HOME), add(KEY, 1));
    request.getCommitBuilder().setTrace(true);
    return submit(request);
  }

  private void assertSlowestStage(Outcome outcome, TraceStage.Type expectedType, int shard) {
    assertThat(findSlowestStage(outcome))
        .isEqualTo(
            TraceStage.newBuilder()
                .setType(expectedType)
                .setShard(shard)
                .setNodeId(cluster.getGroup(shard).getLeader().leaderId)
                .setMicros(150_000)
                .build());
  }

  private static TraceStage findSlowestStage(Outcome outcome) {
    return Collections.max(outcome.getTraceList(), Comparator.comparingLong(TraceStage::getMicros));
  }
}
