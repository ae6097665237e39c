package io.cedarleaf.tx.workload.history;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.append;
import static io.cedarleaf.tx.api.Steps.check;
import static io.cedarleaf.tx.api.Steps.checkRange;
import static io.cedarleaf.tx.api.Steps.delete;
import static io.cedarleaf.tx.api.Steps.key;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Steps.staged;
import static io.cedarleaf.tx.api.Versions.ABSENT;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.Versions.ofAbsentSince;
import static io.cedarleaf.tx.api.Versions.ofTimestamp;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.UNKNOWN;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createAborted;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createAbsent;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createCommit;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createCommitted;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createConflict;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createCounter;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createDigest;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createEntry;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createGetStatus;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createId;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createInspect;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createLog;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createOutcome;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createRead;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createRefusal;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createResult;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createScan;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createStage;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createValue;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.CommitTimes;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.workload.history.CheckResult.Violation;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Builds a valid history and its anomalous variant for each guarantee. */
class HistoryCheckerTest {
  private static final Key X = key("p", "x");
  private static final Key Y = key("p", "y");
  private static final Key Z = key("q", "z");

  private final HistoryRecorder history = HistoryRecorder.createInMemory(() -> 0);

  @Test
  void acceptsEveryOperationAndReuseAsAnotherKind() {
    recordCommit(1, 10, put(X, toBytes("a"), ABSENT), add(Y, 2), add(Y, 3));
    recordRead(15, createValue(X, 10, "a"), createCounter(Y, 10, 5), createAbsent(Z, 15));
    recordCommit(2, 20, delete(X, ofTimestamp(10)), add(X, 7), check(Z, ofAbsentSince(15)));
    recordCommit(3, 30, append(Z, toBytes("e")), checkRange("p", "", 25));
    recordRead(35, createCounter(X, 20, 7), createLog(Z, 30, createEntry(3, 30, "e")));
    recordCall(
        createRead(ReadRequest.newBuilder().addKeys(X).setSnapshot(15)),
        createResult(15, "", createValue(X, 10, "a")));

    assertAnomalies();
    assertThat(HistoryChecker.checkHistory(history).formatReport())
        .isEqualTo("valid: 6 calls, 3 committed, 0 aborted, 3 reads, 0 violations");
  }

  @Test
  void findsTwoEditsFromOneVersion() {
    recordCommit(1, 10, put(X, toBytes("a"), ABSENT));
    recordCommit(2, 20, put(X, toBytes("b"), ofTimestamp(10)));
    recordCommit(3, 30, put(X, toBytes("c"), ofTimestamp(10)));

    assertAnomalies(Anomaly.LOST_UPDATE);
    assertThat(HistoryChecker.checkHistory(history).formatReport())
        .contains("000000000002", "000000000003")
        .doesNotContain("000000000001");
  }

  @Test
  void distinguishesAbsentFromAbsentSince() {
    recordCommit(1, 10, put(X, toBytes("a"), ABSENT), delete(X, ANY));
    recordCommit(2, 20, check(X, ABSENT));
    assertAnomalies();
    recordCommit(3, 30, put(X, toBytes("b"), ofAbsentSince(5)));
    assertAnomalies(Anomaly.LOST_UPDATE);
  }

  @Test
  void findsWriteSkew() {
    recordCommit(1, 10, check(X, ABSENT), put(Y, toBytes("a"), ABSENT));
    recordCommit(2, 20, check(Y, ABSENT), put(X, toBytes("b"), ABSENT));
    assertAnomalies(Anomaly.WRITE_SKEW);
  }

  @Test
  void findsWriteSkewAtOneTimestamp() {
    var first = startCall(createCommit(1, check(X, ABSENT), put(Y, toBytes("a"), ABSENT)));
    recordCommit(2, 10, check(Y, ABSENT), put(X, toBytes("b"), ABSENT));
    first.accept(createCommitted(10));
    assertAnomalies(Anomaly.TIMESTAMP_COLLISION);
  }

  @Test
  void ordersEntriesOfOneTimestampById() {
    var first = startCall(createCommit(1, append(X, toBytes("a")), add(Y, 1)));
    recordCommit(2, 10, append(X, toBytes("b")), add(Y, 1));
    first.accept(createCommitted(10));
    recordRead(
        15,
        createLog(X, 10, createEntry(1, 10, "a"), createEntry(2, 10, "b")),
        createCounter(Y, 10, 2));
    assertAnomalies();
    recordRead(15, createLog(X, 10, createEntry(2, 10, "b"), createEntry(1, 10, "a")));
    assertAnomalies(Anomaly.WRONG_CONTENT);
  }

  @Test
  void findsPhantomInRangeCheck() {
    recordCommit(1, 10, checkRange("p", "", 5), put(X, toBytes("a"), ABSENT));
    recordCommit(2, 20, checkRange("p", "y", 5), add(Z, 1));
    assertAnomalies();
    recordCommit(3, 30, checkRange("p", "", 5), put(Y, toBytes("b"), ABSENT));
    assertAnomalies(Anomaly.PHANTOM);
  }

  @Test
  void rangeDeletionIsPhantomOnlyIfTheKeyCertainlyExisted() {
    Step deleteRange = Steps.deleteRange(ItemRange.ofPrefix("p", ""));
    recordCommit(1, 10, add(X, 1));
    var answerDeletion = startCall(createCommit(2, deleteRange));
    recordCommit(3, 30, deleteRange);
    recordCommit(4, 40, checkRange("p", "", 25), add(Z, 1));
    assertAnomalies();
    answerDeletion.accept(createAborted(AbortReason.ABORT_REASON_UNAVAILABLE));
    assertAnomalies(Anomaly.PHANTOM);
  }

  @Test
  void findsPhantomBeforeUncertainRangeDeletion() {
    Step deleteRange = Steps.deleteRange(ItemRange.ofPrefix("p", ""));
    var _ = startCall(createCommit(1, deleteRange));
    recordCommit(2, 20, add(X, 1));
    recordCommit(3, 30, deleteRange);
    recordCommit(4, 40, checkRange("p", "", 15), add(Z, 1));
    assertAnomalies(Anomaly.PHANTOM);
  }

  @Test
  void followsScanCursorsAndFindsOmittedItem() {
    recordCommit(1, 10, add(X, 1), add(Y, 2));
    recordCall(createScan("p", 1, ""), createResult(15, "c", createCounter(X, 10, 1)));
    recordCommit(2, 20, add(Y, 1));
    recordCall(createScan("p", 1, "c"), createResult(15, "", createCounter(Y, 10, 2)));
    assertAnomalies();
    recordCall(createScan("p", 1, "c"), createResult(15, ""));
    assertAnomalies(Anomaly.PHANTOM);
  }

  @Test
  void followsLogCursorsAndFindsRepeatedEntry() {
    recordCommit(1, 10, append(X, toBytes("a")));
    recordCommit(2, 20, append(X, toBytes("b")));
    recordRead(25, createLog(X, 20, createEntry(2, 20, "b")).setCursor(toBytes("c")));
    Request nextPage =
        createRead(ReadRequest.newBuilder().addKeys(X).setSnapshot(25).setCursor(toBytes("c")));
    recordCall(nextPage, createResult(25, "", createLog(X, 20, createEntry(1, 10, "a"))));
    assertAnomalies();
    recordCall(
        nextPage,
        createResult(25, "", createLog(X, 20, createEntry(1, 10, "a"), createEntry(2, 20, "b"))));
    assertAnomalies(Anomaly.WRONG_CONTENT);
  }

  @Test
  void findsStaleReadUnlessItOverlapsOrAllowsIt() {
    var overlapping = startCall(createRead(X));
    recordCommit(1, 10, add(X, 1));
    overlapping.accept(createResult(5, "", createAbsent(X, 5)));
    recordCall(
        createRead(ReadRequest.newBuilder().addKeys(X).setAllowStale(true)),
        createResult(5, "", createAbsent(X, 5)));
    assertAnomalies();
    recordRead(5, createAbsent(X, 5));
    assertAnomalies(Anomaly.STALE_READ);
  }

  @Test
  void findsRealTimeInversionOfUnrelatedCommits() {
    var overlapping = startCall(createCommit(1, add(X, 1)));
    recordCommit(2, 20, add(Y, 1));
    overlapping.accept(createCommitted(10));
    assertAnomalies();
    recordCommit(3, 15, add(Z, 1));
    assertAnomalies(Anomaly.REAL_TIME_INVERSION);
  }

  @Test
  void appliesClockToleranceOnlyBetweenHistories() {
    recordCommit(1, 20, add(X, 1));
    var other = HistoryRecorder.createInMemory(() -> 1_000);
    other.recordRequest(createCommit(2, add(Y, 1))).accept(createCommitted(10));
    List<History> both = List.of(history, other);

    assertThat(HistoryChecker.checkHistories(both, Duration.ofNanos(2_000)).isValid()).isTrue();
    assertThat(HistoryChecker.checkHistories(both, Duration.ofNanos(500)).isValid()).isFalse();
    recordCommit(3, 15, add(Z, 1));
    assertThat(HistoryChecker.checkHistories(both, Duration.ofNanos(2_000)).isValid()).isFalse();
  }

  @Test
  void findsReadOfAbortedWrite() {
    var commit = startCall(createCommit(1, put(X, toBytes("a"), ANY)));
    recordRead(15, createValue(X, 10, "a"));
    commit.accept(createAborted(AbortReason.ABORT_REASON_UNAVAILABLE));
    assertAnomalies(Anomaly.DIRTY_READ);
  }

  @Test
  void findsFracturedRead() {
    var commit = startCall(createCommit(1, add(X, 1), add(Z, 1)));
    recordRead(15, createCounter(X, 10, 1), createAbsent(Z, 15));
    commit.accept(createCommitted(10));
    assertAnomalies(Anomaly.MISSING_WRITE);
  }

  @Test
  void findsLostCommit() {
    recordCommit(1, 10, put(X, toBytes("a"), ANY));
    recordCommit(2, 20, put(X, toBytes("b"), ANY));
    recordRead(25, createValue(X, 10, "a"));
    assertAnomalies(Anomaly.MISSING_WRITE);
  }

  @Test
  void findsRetryThatAppliedTwice() {
    recordCall(createCommit(1, add(X, 1)), UNKNOWN);
    recordCommit(1, 10, add(X, 1));
    recordRead(15, createCounter(X, 10, 1));
    assertAnomalies();
    recordRead(15, createCounter(X, 10, 2));
    assertAnomalies(Anomaly.WRONG_CONTENT);
  }

  @Test
  void comparesLargeValuesByHash() {
    recordCommit(1, 10, put(X, toBytes("a".repeat(1_000)), ANY));
    recordRead(15, createValue(X, 10, "a".repeat(1_000)));
    assertAnomalies();
    recordRead(15, createValue(X, 10, "a".repeat(999) + "b"));
    assertAnomalies(Anomaly.WRONG_CONTENT);
  }

  @Test
  void findsChangedOutcome() {
    recordCall(createGetStatus(1), createAborted(AbortReason.ABORT_REASON_REQUESTED));
    recordCommit(1, 10, add(X, 1));
    assertAnomalies(Anomaly.CHANGED_OUTCOME);
  }

  @Test
  void findsChangedCommitTimestamp() {
    recordCommit(1, 10, add(X, 1));
    recordCommit(1, 20, add(X, 1));
    assertAnomalies(Anomaly.CHANGED_OUTCOME);
  }

  @Test
  void findsInspectionThatMissesTheOutcome() {
    recordCall(createInspect(1), createOutcome(TransactionStatus.NOT_FOUND));
    recordCommit(1, 10, add(X, 1));
    assertAnomalies();
    recordCall(createInspect(1), createOutcome(TransactionStatus.NOT_FOUND));
    assertAnomalies(Anomaly.STALE_READ);
  }

  @Test
  void findsLostStagedStep() {
    recordCall(createStage(1, 0, add(X, 1)), createDigest("d"));
    recordCall(createInspect(1), createOutcome(TransactionStatus.NOT_FOUND));
    assertAnomalies(Anomaly.MISSING_WRITE);
  }

  @Test
  void findsStagingRequestThatAppliedInPart() {
    var stage = Steps.createStageRequest(0, List.of(add(X, 1), add(Y, 1))).setId(createId(1));
    recordCall(
        Request.newBuilder().setStage(stage).build(), createRefusal(RefusalCode.UNAVAILABLE));
    recordInspection(add(X, 1), add(Y, 1));
    assertAnomalies();
    recordInspection(add(X, 1));
    assertAnomalies(Anomaly.MISSING_WRITE);
  }

  @Test
  void findsStepOfRefusedStagingRequest() {
    recordCall(createStage(1, 0, add(X, 1)), createRefusal(RefusalCode.ID_REUSED));
    recordInspection(add(X, 1));
    assertAnomalies(Anomaly.MISSING_WRITE);
  }

  private void recordInspection(Step... steps) {
    var request = createInspect(1).toBuilder();
    request.getInspectBuilder().setIncludeSteps(true);
    var response = createOutcome(TransactionStatus.OPEN).toBuilder();
    for (int index = 0; index < steps.length; index++) {
      response
          .getOutcomeBuilder()
          .addStagedStepsBuilder()
          .setStepIndex(index)
          .setStep(steps[index]);
    }
    recordCall(request.build(), response.build());
  }

  @Test
  void findsCommitOfRefusedRequest() {
    recordCall(createCommit(1, add(X, 1)), createRefusal(RefusalCode.OVERLOADED));
    recordCall(createGetStatus(1), createCommitted(10));
    assertAnomalies(Anomaly.UNREQUESTED_COMMIT);
  }

  @Test
  void identifiesTheCommittedStepsByIdReused() {
    recordCall(createCommit(1, add(X, 1)), UNKNOWN);
    recordCall(createCommit(1, add(X, 2)), createRefusal(RefusalCode.ID_REUSED));
    recordCall(createGetStatus(1), createCommitted(10));
    recordRead(15, createCounter(X, 10, 1));
    assertAnomalies();
    recordCommit(1, 10, add(X, 3));
    recordCommit(1, 10, add(X, 1));
    assertAnomalies(Anomaly.WRONG_DEDUPLICATION);
  }

  @Test
  void findsIdReusedWithoutCause() {
    recordCall(createCommit(1, add(X, 1)), createRefusal(RefusalCode.ID_REUSED));
    assertAnomalies(Anomaly.WRONG_DEDUPLICATION);
  }

  @Test
  void treatsStagedAndInlineStepsAlike() {
    recordCall(createStage(1, 0, add(X, 1)), createDigest("d"));
    recordRead(5, createAbsent(X, 5));
    recordCommit(1, 10, staged(toBytes("d")), add(Y, 1));
    recordCommit(1, 10, add(X, 1), add(Y, 1));
    recordRead(15, createCounter(X, 10, 1));
    assertAnomalies();
  }

  @Test
  void findsCommitThatOmitsStagedStep() {
    recordCall(createStage(1, 0, add(X, 1)), createDigest("d"));
    recordCommit(1, 10, add(Y, 1));
    assertAnomalies(Anomaly.UNREQUESTED_COMMIT);
  }

  @Test
  void findsTwoStepsStagedAtOneIndex() {
    recordCall(createStage(1, 0, add(X, 1)), createDigest("d"));
    recordCall(createStage(1, 0, add(X, 2)), createDigest("e"));
    assertAnomalies(Anomaly.WRONG_DEDUPLICATION);
  }

  @Test
  void findsConflictWithAbortedWrite() {
    recordCall(createCommit(1, add(X, 1)), createAborted(AbortReason.ABORT_REASON_UNAVAILABLE));
    recordCall(createCommit(2, check(X, ABSENT)), createConflict(X, ABSENT, 10));
    assertAnomalies(Anomaly.FALSE_ABORT);
  }

  @Test
  void acceptsConflictOnlyWhileItsCauseCanExist() {
    var insert = startCall(createCommit(1, add(X, 1)));
    recordCall(createCommit(2, check(X, ABSENT)), createConflict(X, ABSENT, 10));
    insert.accept(createCommitted(10));
    recordCommit(3, 20, delete(X, ANY));
    assertAnomalies();
    recordCall(createCommit(4, check(X, ABSENT)), createConflict(X, ABSENT, 10));
    assertAnomalies(Anomaly.FALSE_ABORT);
  }

  @Test
  void findsConflictWithLaterWrite() {
    recordCall(createCommit(1, check(X, ABSENT)), createConflict(X, ABSENT, 10));
    recordCommit(2, 10, add(X, 1));
    assertAnomalies(Anomaly.FALSE_ABORT);
  }

  @Test
  void acceptsAbortWithoutConflictsOnlyAfterAnHourAndWithACause() {
    long hourInterval = 3_600_000_000L * CommitTimes.UNITS_PER_MICROSECOND;
    Response.Builder erased = createAborted(AbortReason.ABORT_REASON_CONFLICT).toBuilder();
    erased.getOutcomeBuilder().setPriority(20);
    recordCommit(1, 10, add(X, 1));
    recordCall(createCommit(2, check(X, ABSENT)), erased.build());
    recordCommit(3, hourInterval / 2, add(X, 1));
    assertAnomalies(Anomaly.FALSE_ABORT);
    recordCommit(4, 2 * hourInterval, add(X, 1));
    assertAnomalies();
    recordCall(createCommit(5, check(Y, ABSENT)), erased.build());
    assertAnomalies(Anomaly.FALSE_ABORT);
  }

  @Test
  void acceptsRangeAbortWithoutConflictsOnlyAfterAWriteInItsRange() {
    Response.Builder erased = createAborted(AbortReason.ABORT_REASON_CONFLICT).toBuilder();
    erased.getOutcomeBuilder().setPriority(20);
    recordCommit(1, 10, add(X, 1));
    recordCall(createCommit(2, checkRange("p", "x", 5)), erased.build());
    recordCommit(3, 7_200_000_000L * CommitTimes.UNITS_PER_MICROSECOND, add(X, 1));
    assertAnomalies();
    recordCall(createCommit(4, checkRange("p", "y", 5)), erased.build());
    assertAnomalies(Anomaly.FALSE_ABORT);
  }

  @Test
  void findsAbortThatNobodyRequested() {
    recordCall(createCommit(1, add(X, 1)), createAborted(AbortReason.ABORT_REASON_REQUESTED));
    assertAnomalies(Anomaly.FALSE_ABORT);
  }

  @Test
  void findsExpiryOfStagedCondition() {
    Response expired = createAborted(AbortReason.ABORT_REASON_SNAPSHOT_EXPIRED);
    Step condition = check(X, Versions.ofAbsentSince(5));
    recordCall(createCommit(1, condition), expired);
    recordCall(createStage(2, 0, condition), expired);
    assertAnomalies();
    recordCall(createStage(3, 0, condition), createDigest("digest"));
    recordCall(createCommit(3, condition), expired);
    assertAnomalies(Anomaly.FALSE_ABORT);
  }

  @Test
  void findsFalseOverflow() {
    Response overflow = createAborted(AbortReason.ABORT_REASON_COUNTER_OVERFLOW);
    recordCommit(1, 10, add(X, Long.MAX_VALUE - 1));
    recordCall(createCommit(2, add(X, 1), add(X, 1)), overflow);
    assertAnomalies();
    recordCall(createCommit(3, add(X, 1)), overflow);
    assertAnomalies(Anomaly.FALSE_ABORT);
  }

  @Test
  void sumsTheAddsOfOneTransactionFirst() {
    recordCommit(1, 10, add(X, Long.MAX_VALUE));
    recordCommit(2, 20, add(X, 6), add(X, -6));
    assertAnomalies();
    recordCommit(3, 30, add(X, -6), add(X, 7));
    assertAnomalies(Anomaly.INVALID_WRITE);
  }

  @Test
  void checksOverflowAbortAgainstTheSumOfTheAdds() {
    Response overflow = createAborted(AbortReason.ABORT_REASON_COUNTER_OVERFLOW);
    recordCommit(1, 10, add(X, -5));
    recordCall(createCommit(2, add(X, Long.MAX_VALUE), add(X, 1)), overflow);
    assertAnomalies();
    recordCall(createCommit(3, add(X, Long.MIN_VALUE), add(X, 5)), overflow);
    assertAnomalies(Anomaly.FALSE_ABORT);
  }

  @Test
  void findsCommitWhoseSumOfAddsOverflows() {
    recordCommit(1, 10, add(X, -5));
    recordCommit(2, 20, add(X, Long.MAX_VALUE), add(X, 1));
    assertAnomalies(Anomaly.INVALID_WRITE);
  }

  @Test
  void findsFalseWrongKind() {
    Response wrongKind = createAborted(AbortReason.ABORT_REASON_WRONG_KIND);
    recordCommit(1, 10, add(X, 1));
    recordCall(createCommit(2, append(X, toBytes("a"))), wrongKind);
    assertAnomalies();
    recordCall(createCommit(3, delete(X, ANY), append(X, toBytes("a"))), wrongKind);
    assertAnomalies(Anomaly.FALSE_ABORT);
  }

  @Test
  void findsCommittedWrongKindAndOverflow() {
    recordCommit(1, 10, add(X, Long.MIN_VALUE), add(Y, 1));
    recordCommit(2, 20, add(X, -1), append(Y, toBytes("a")));
    assertAnomalies(Anomaly.INVALID_WRITE);
    assertThat(HistoryChecker.checkHistory(history).violationCount()).isEqualTo(2);
  }

  @Test
  void skipsOnlyTheKeysOfUnresolvedTransactions() {
    recordCommit(1, 10, add(X, 1), add(Y, 1));
    var _ = startCall(createCommit(2, add(X, 1)));
    recordRead(25, createCounter(X, 20, 2), createCounter(Y, 10, 1));

    CheckResult result = HistoryChecker.checkHistory(history);
    assertThat(result.isValid()).isTrue();
    assertThat(result.isValidAndComplete()).isFalse();
    assertThat(result.unresolvedIds()).containsExactly(createId(2));
    assertThat(result.skippedCheckCount()).isEqualTo(1);

    recordCall(createGetStatus(2), createAborted(AbortReason.ABORT_REASON_REQUESTED));
    assertAnomalies(Anomaly.DIRTY_READ);
  }

  @Test
  void findsResponsesThatDoNotFitTheRequest() {
    recordCall(createRead(X), createResult(5, "", createAbsent(Y, 5)));
    recordCall(createGetStatus(1), createOutcome(TransactionStatus.OPEN));
    recordCall(createRead(X), createDigest("d"));
    assertAnomalies(Anomaly.MALFORMED_RESPONSE);
    assertThat(HistoryChecker.checkHistory(history).violationCount()).isEqualTo(3);
  }

  private Consumer<Response> startCall(Request request) {
    return history.recordRequest(request);
  }

  private void recordCall(Request request, Response response) {
    startCall(request).accept(response);
  }

  private void recordCommit(int id, long timestamp, Step... steps) {
    recordCall(createCommit(id, steps), createCommitted(timestamp));
  }

  private void recordRead(long snapshot, KeyRecord.Builder... records) {
    Key[] keys = Arrays.stream(records).map(KeyRecord.Builder::getKey).toArray(Key[]::new);
    recordCall(createRead(keys), createResult(snapshot, "", records));
  }

  private void assertAnomalies(Anomaly... expected) {
    CheckResult result = HistoryChecker.checkHistory(history);
    assertThat(result.violations().stream().map(Violation::anomaly).distinct())
        .as(result.formatReport())
        .containsExactly(expected);
  }
}
