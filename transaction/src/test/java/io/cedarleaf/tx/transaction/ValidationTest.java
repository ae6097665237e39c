package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.append;
import static io.cedarleaf.tx.api.Steps.check;
import static io.cedarleaf.tx.api.Steps.checkRange;
import static io.cedarleaf.tx.api.Steps.delete;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ABSENT;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.Versions.ofAbsentSince;
import static io.cedarleaf.tx.api.Versions.ofTimestamp;
import static io.cedarleaf.tx.api.proto.AbortReason.ABORT_REASON_COUNTER_OVERFLOW;
import static io.cedarleaf.tx.api.proto.AbortReason.ABORT_REASON_REQUESTED;
import static io.cedarleaf.tx.api.proto.AbortReason.ABORT_REASON_SNAPSHOT_EXPIRED;
import static io.cedarleaf.tx.api.proto.AbortReason.ABORT_REASON_WRONG_KIND;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.transaction.sbe.MessageType.SETTLE;
import static io.cedarleaf.tx.transaction.sbe.MessageType.VALIDATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.runtime.Event;
import org.junit.jupiter.api.Test;

/** Concurrent writers. */
class ValidationTest extends Scenario {
  @Test
  @DetectsMutation(
      name = "transaction-writer-proposed-intent",
      rule = "A validation waits for intents that are proposed but not applied.")
  void writerWaitsForProposedIntent() {
    participant.holdCommits();
    PendingResponse first = startCommit(HOME, put(KEY, OLD, ABSENT));
    PendingResponse second = startCommit(HOME, put(KEY, NEW, ABSENT));
    participant.releaseCommits();

    first.awaitCommit();
    second.awaitConflict();
  }

  @Test
  @DetectsMutation(
      name = "transaction-writer-proposed-flip",
      rule = "A validation waits for flips that are proposed but not applied.")
  void writerWaitsForProposedCommitRecord() {
    home.holdCommits();
    PendingResponse first = startCommit(HOME, put(HOME_KEY, OLD, ABSENT));
    PendingResponse second = startCommit(HOME, put(HOME_KEY, NEW, ABSENT));
    home.releaseCommits();

    first.awaitCommit();
    second.awaitConflict();
  }

  @Test
  @DetectsMutation(
      name = "transaction-check-after-wait",
      rule = "A validation checks its conditions again after any wait.")
  void writerIsCheckedAgainAfterWaiting() {
    Filter replies = holdValidatedReplies(PARTICIPANT);
    PendingResponse first = startCommit(HOME, put(KEY, OLD, ABSENT));
    PendingResponse second = startCommit(HOME, put(KEY, NEW, ABSENT));
    replies.release();

    first.awaitCommit();
    second.awaitConflict();
  }

  @Test
  void intentThatAbortsCausesNoConflict() {
    holdValidatedReplies(OTHER);
    startCommit(id, put(KEY, OLD, ABSENT), add(OTHER_KEY, 1));
    PendingResponse second = startCommit(HOME, put(KEY, NEW, ABSENT));
    startAbort().awaitAbort(ABORT_REASON_REQUESTED);

    second.awaitCommit();
  }

  @Test
  @DetectsMutation(name = "transaction-check-intent", rule = "A check leaves an intent.")
  void checksPreventWriteSkew() {
    assertNoWriteSkew(check(KEY, ABSENT), check(OTHER_KEY, ABSENT));
  }

  @Test
  @DetectsMutation(name = "transaction-range-intent", rule = "A check_range leaves an intent.")
  void rangeChecksPreventWriteSkew() {
    long snapshot = takeSnapshot();
    assertNoWriteSkew(
        checkRange(KEY.getPartition(), "k", snapshot),
        checkRange(OTHER_KEY.getPartition(), "k", snapshot));
  }

  @Test
  @DetectsMutation(
      name = "transaction-compatibility",
      rule = "Intents on one key are compatible only as add/add, append/append and check/check.")
  void addAndAppendDoNotCommute() {
    Filter replies = holdValidatedReplies(PARTICIPANT);
    PendingResponse first = startCommit(HOME, add(KEY, 1));
    PendingResponse second = startCommit(HOME, append(KEY, NEW));
    replies.release();

    first.awaitCommit();
    second.awaitAbort(ABORT_REASON_WRONG_KIND);
  }

  @Test
  void commutingStepsDoNotWait() {
    Step[] steps = {
      add(KEY, 1),
      append(createKey(PARTICIPANT, "log"), NEW),
      check(createKey(PARTICIPANT, "checked"), ABSENT)
    };
    home.holdCommits();
    startCommit(HOME, steps);

    commit(OTHER, steps);
    assertThat(cluster.getEventCount(Event.VALIDATION_BLOCKED)).isZero();
  }

  @Test
  void addThatOverflowsWithPendingAddWaitsForIt() {
    commit(PARTICIPANT, add(KEY, Long.MAX_VALUE - 1));
    Filter replies = holdValidatedReplies(PARTICIPANT);
    PendingResponse first = startCommit(HOME, add(KEY, 1));
    PendingResponse second = startCommit(HOME, add(KEY, 1));
    replies.release();

    first.awaitCommit();
    second.awaitAbort(ABORT_REASON_COUNTER_OVERFLOW);
    assertThat(read(KEY).getCounter()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  @DetectsMutation(
      name = "transaction-failure-confirmation",
      rule = "A failed condition is reported only after the leader has confirmed its leadership.")
  void deposedParticipantReportsNoConflict() {
    participant.deposeLeader();
    long version = commit(PARTICIPANT, put(KEY, OLD, ABSENT));

    commit(HOME, put(KEY, NEW, ofTimestamp(version)));
  }

  @Test
  @DetectsMutation(
      name = "transaction-condition-horizon",
      rule = "A \"no write since\" condition below the horizon fails with SNAPSHOT_EXPIRED.")
  void conditionBelowHorizonExpires() {
    long snapshot = takeSnapshot();
    commit(PARTICIPANT, put(KEY, OLD, ABSENT));
    commit(PARTICIPANT, delete(KEY, ANY));
    cluster.advanceMillis(30_000);
    participant.replaceLeader();
    participant.getLeader().store.invalidateHeads();

    startCommit(HOME, put(KEY, NEW, ofAbsentSince(snapshot)))
        .awaitAbort(ABORT_REASON_SNAPSHOT_EXPIRED);
    startCommit(HOME, checkRange(KEY.getPartition(), "", snapshot))
        .awaitAbort(ABORT_REASON_SNAPSHOT_EXPIRED);
  }

  @Test
  void writeAppliedDuringLoadOfKeyIsSeen() {
    holdResolutions(PARTICIPANT);
    commit(HOME, put(KEY, OLD, ABSENT));
    Filter settlement = network.hold(isCall(SETTLE, HOME));
    participant.replicas.forEach(replica -> replica.store.invalidateHeads());
    participant.replicas.get(1).holdLoads("loadHead");
    participant.replaceLeader();
    PendingResponse second = startCommit(PARTICIPANT, put(KEY, NEW, ABSENT));
    settlement.release();
    assertThat(read(KEY).getValue()).isEqualTo(OLD);
    assertThat(second.isDone()).isFalse();
    participant.getLeader().releaseLoads();

    second.awaitConflict();
  }

  @Test
  void writeAppliedDuringSearchOfRangeIsSeen() {
    long snapshot = takeSnapshot();
    participant.getLeader().holdLoads("findWriteSince");
    PendingResponse check = startCommit(HOME, checkRange(KEY.getPartition(), "", snapshot));
    commit(PARTICIPANT, put(KEY, NEW, ABSENT));
    participant.getLeader().releaseLoads();

    check.awaitConflict();
  }

  @Test
  void writersInOppositeOrderBothCommitWithoutTimeout() {
    Filter firstValidation = network.hold(isCall(VALIDATE, OTHER));
    PendingResponse older = startCommit(HOME, put(KEY, OLD, ANY), put(OTHER_KEY, OLD, ANY));
    firstValidation.remove();
    PendingResponse younger = startCommit(HOME, put(KEY, NEW, ANY), put(OTHER_KEY, NEW, ANY));
    firstValidation.release();

    assertThat(older.isDone()).isTrue();
    assertThat(younger.awaitCommit()).isGreaterThan(older.awaitCommit());
    assertDrained();
  }

  @Test
  void waitingDeleteHoldsBackYoungerAdds() {
    Filter replies = holdValidatedReplies(OTHER);
    PendingResponse first = startCommit(HOME, add(KEY, 1), add(OTHER_KEY, 1));
    PendingResponse reset = startCommit(HOME, delete(KEY, ANY));
    PendingResponse later = startCommit(HOME, add(KEY, 10));
    replies.release();

    assertThat(reset.awaitCommit()).isStrictlyBetween(first.awaitCommit(), later.awaitCommit());
    assertThat(read(KEY).getCounter()).isEqualTo(10);
  }

  @Test
  void youngerWriterEndsStalledAttempt() {
    Filter replies = holdValidatedReplies(OTHER);
    PendingResponse stalled = startCommit(HOME, put(KEY, OLD, ANY), add(OTHER_KEY, 1));
    long timestamp = commit(HOME, put(KEY, NEW, ABSENT));
    replies.release();

    assertThat(stalled.awaitCommit()).isGreaterThan(timestamp);
    assertThat(read(OTHER_KEY).getCounter()).isEqualTo(1);
  }

  /** Each transaction checks one key and then writes the other one. */
  private void assertNoWriteSkew(Step firstCheck, Step secondCheck) {
    Filter firstWrite = network.hold(isCall(VALIDATE, OTHER));
    PendingResponse first = startCommit(HOME, firstCheck, put(OTHER_KEY, NEW, ANY));
    firstWrite.remove();
    Filter secondWrite = network.hold(isCall(VALIDATE, PARTICIPANT));
    PendingResponse second = startCommit(HOME, secondCheck, put(KEY, NEW, ANY));
    secondWrite.remove();
    firstWrite.release();
    secondWrite.release();

    first.awaitCommit();
    second.awaitConflict();
  }
}
