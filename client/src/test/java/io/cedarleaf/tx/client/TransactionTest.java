package io.cedarleaf.tx.client;

import static io.cedarleaf.tx.client.FakeCluster.COMMITTED;
import static io.cedarleaf.tx.client.FakeCluster.ID;
import static io.cedarleaf.tx.client.FakeCluster.NOTE;
import static io.cedarleaf.tx.client.FakeCluster.TEXT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.client.FakeCluster.Send;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TransactionTest {
  private static final Key OTHER = Steps.key("note/1", "b");
  private static final Version VERSION = Versions.ofTimestamp(5);

  private final FakeCluster cluster = new FakeCluster();
  private final CedartxClient client = cluster.createConnectedClient();
  private final Queue<Response> commitResponses = new ArrayDeque<>();
  private final TreeMap<Integer, StagedStep> stagedSteps = new TreeMap<>();

  /** If not 0, inspections report a commit at this timestamp. Reads have the snapshot 7. */
  private long commitTimestamp;

  TransactionTest() {
    cluster.handler = this::handleRequest;
  }

  @Test
  void turnsReadsOfOneSnapshotIntoConditions() {
    Transaction transaction = client.begin();
    cluster.getResult(
        CompletableFuture.allOf(
            transaction.read(NOTE),
            transaction.read(OTHER),
            transaction.readUnvalidated(List.of(Steps.key("citation/1", "")))));
    assertThat(cluster.sends)
        .extracting(send -> send.request().getRead().getSnapshot())
        .containsExactly(0L, 7L, 7L);
    transaction.put(NOTE, TEXT);
    assertThat(commitAndGetSteps(transaction))
        .containsExactly(Steps.put(NOTE, TEXT, VERSION), Steps.check(OTHER, VERSION));
    assertThat(Sharding.getSlot(transaction.getId())).isEqualTo(Sharding.getSlot("note/1"));
  }

  @Test
  void skipsCommitWhenReadOnly() {
    assertThat(cluster.getResult(client.run(transaction -> transaction.read(NOTE))).getVersion())
        .isEqualTo(VERSION);
    assertThat(cluster.sends).hasSize(1);
  }

  @Test
  void refusesPutWithoutReadOrCondition() {
    assertThatThrownBy(() -> client.begin().put(NOTE, TEXT))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("expectedVersion");
  }

  @Test
  void refusesStepWhoseItemAScanWouldAlter() {
    assertThatThrownBy(() -> client.begin().add(Steps.key("note/1", "\ud83d"), 1))
        .hasMessageContaining("item is not valid Unicode");
  }

  @Test
  void readsAndScansOwnWrites() {
    Transaction transaction = client.begin();
    transaction.delete(NOTE, Versions.ANY);
    transaction.put(OTHER, TEXT, Versions.ABSENT);
    assertThat(cluster.getResult(transaction.read(OTHER)).getValue()).isEqualTo(TEXT);
    assertThat(cluster.getResult(transaction.scan("note/1", "")))
        .extracting(KeyRecord::getKey)
        .containsExactly(OTHER);
    assertThat(commitAndGetSteps(transaction))
        .hasSize(3)
        .endsWith(Steps.checkRange("note/1", "", 7));
  }

  @Test
  void rerunsUnderNewIdWithFirstPriorityAfterExactDelay() {
    for (long priority : new long[] {11, 22}) {
      commitResponses.add(
          FakeCluster.createResponse(
              Outcome.newBuilder()
                  .setStatus(TransactionStatus.ABORTED)
                  .setReason(AbortReason.ABORT_REASON_CONFLICT)
                  .setPriority(priority)
                  .setRetryAfterMicros(1_234)));
    }
    cluster.getResult(
        client.run(
            transaction -> transaction.read(NOTE).thenRun(() -> transaction.put(NOTE, TEXT))));
    var commits =
        cluster.sends.stream()
            .map(Send::request)
            .filter(Request::hasCommit)
            .map(Request::getCommit)
            .toList();
    assertThat(commits).extracting(CommitRequest::getPriority).containsExactly(0L, 11L, 11L);
    assertThat(commits).extracting(CommitRequest::getId).doesNotHaveDuplicates();
    assertThat(cluster.sends.get(2).nanos() - cluster.sends.get(1).nanos())
        .isEqualTo(1_000_000 + 1_234_000);
  }

  @Test
  void runEndsWhenOneConditionHasFailedTwice() {
    for (long expected : new long[] {1, 2, 1, 1}) {
      var conflict =
          Conflict.newBuilder()
              .setKey(NOTE)
              .setExpectedVersion(Versions.ofTimestamp(expected))
              .setCurrentVersion(Versions.ofTimestamp(10L + commitResponses.size()));
      commitResponses.add(
          FakeCluster.createResponse(
              Outcome.newBuilder()
                  .setStatus(TransactionStatus.ABORTED)
                  .setReason(AbortReason.ABORT_REASON_CONFLICT)
                  .addConflicts(conflict)));
    }

    cluster.assertFailure(
        client.run(
            transaction -> transaction.read(NOTE).thenRun(() -> transaction.put(NOTE, TEXT))),
        ConflictException.class);
    assertThat(commitResponses).hasSize(1);
  }

  @Test
  void scanWithLimitChecksRangeUpToLastReturnedItem() {
    var page = ReadResult.newBuilder().setSnapshot(7).setCursor(TEXT);
    for (String item : List.of("d", "c", "b")) {
      page.addRecordsBuilder().setKey(Steps.key("p", item)).setKind(RecordKind.VALUE);
    }
    var committed =
        Outcome.newBuilder().setStatus(TransactionStatus.COMMITTED).setCommitTimestamp(9);
    cluster.handler =
        request ->
            request.hasScan()
                ? Response.newBuilder().setReadResult(page).build()
                : FakeCluster.createResponse(committed);
    ScanRequest scan =
        ItemRange.ofBounds("p", "a", "e").createScan().setReverse(true).setLimit(1).build();

    RunResult<List<KeyRecord>> result =
        cluster.getResult(
            client.runWithTimestamp(
                transaction -> {
                  transaction.delete(Steps.key("p", "d"), Versions.ANY);
                  transaction.put(Steps.key("p", "a"), TEXT, Versions.ANY);
                  return transaction.scan(scan);
                }));

    assertThat(result).isEqualTo(new RunResult<>(List.of(page.getRecords(1)), 9));
    assertThat(cluster.sends.get(cluster.sends.size() - 1).request().getCommit().getStepsList())
        .endsWith(Steps.checkRange(ItemRange.ofBounds("p", "c", "e"), 7));
  }

  @Test
  void keepsDoubtAcrossCallsOfCommit() {
    Transaction transaction = client.begin();
    transaction.add(NOTE, 1);
    cluster.handler = request -> null;
    cluster.assertFailure(transaction.commit(), UnknownOutcomeException.class);
    cluster.handler = request -> Responses.createRefusal(RefusalCode.OVERLOADED, "full");
    cluster.assertFailure(transaction.commit(), UnknownOutcomeException.class);
  }

  @Test
  void stagesReadsAsChecksAndResumes() {
    cluster.getResult(beginSave().stage());
    assertThat(stagedSteps.values())
        .extracting(StagedStep::getStep)
        .containsExactly(Steps.put(NOTE, TEXT, Versions.ANY), Steps.check(OTHER, VERSION));
    Transaction resumed = cluster.getResult(client.resume(ID));
    assertThat(cluster.getResult(resumed.read(NOTE)).getValue()).isEqualTo(TEXT);
    assertThat(commitAndGetSteps(resumed))
        .containsExactly(
            Steps.staged(stagedSteps.get(0).getDigest()),
            Steps.staged(stagedSteps.get(1).getDigest()));
  }

  @Test
  void stagesAllNewStepsInOneRequest() {
    Transaction transaction = beginSave();
    cluster.getResult(transaction.stage());
    transaction.add(OTHER, 1);
    transaction.add(OTHER, 2);
    CompletableFuture<?> overlapping = transaction.stage();
    cluster.getResult(CompletableFuture.allOf(overlapping, transaction.stage()));
    cluster.getResult(transaction.stage());
    assertThat(cluster.sends)
        .map(Send::request)
        .filteredOn(Request::hasStage)
        .map(request -> request.getStage().getStepIndex())
        .containsExactly(0, 2, 2);
    assertThat(transaction.getStagedStepCount()).isEqualTo(4);
  }

  @Test
  void refusesToResumeStepsWithAGap() {
    cluster.getResult(client.stage(ID, 1, Steps.add(OTHER, 1)));
    cluster.assertFailure(client.resume(ID), InvalidRequestException.class);
  }

  @Test
  @DetectsMutation(
      name = "client-resume-stage",
      rule = "A second resume without a step count stages no write.")
  void refusesToStageAfterASecondResumeWithoutStepCount() {
    cluster.getResult(beginSave().stage());
    cluster.getResult(addOne(client.resume(ID), "citation/1").stage());
    Transaction retry = addOne(client.resume(ID), "citation/2");
    cluster.assertFailure(retry.stage(), AmbiguousResumeException.class);
    cluster.assertFailure(retry.commit(), AmbiguousResumeException.class);
    assertThat(commitAndGetSteps(cluster.getResult(client.resume(ID)))).hasSize(3);
  }

  @Test
  @DetectsMutation(
      name = "client-resume-commit",
      rule = "A resume without a step count commits no write after an earlier one has staged any.")
  void refusesToCommitAWriteThatAnEarlierResumeMayHaveStaged() {
    cluster.getResult(beginSave().stage());
    cluster.getResult(addOne(client.resume(ID), "citation/1").stage());
    cluster.assertFailure(
        addOne(client.resume(ID), "citation/1").commit(), AmbiguousResumeException.class);
    cluster.assertFailure(
        addOne(client.resume(ID), "citation/2").commit(), AmbiguousResumeException.class);
    assertThat(commitAndGetSteps(addOne(client.resume(ID, 3), "citation/2"))).hasSize(4);
  }

  @Test
  @DetectsMutation(
      name = "client-resume-extension",
      rule = "A repeated handler adds no step to those of the first.")
  void refusesRepeatThatExtendsTheStepsOfAnEarlierHandler() {
    cluster.getResult(beginSave().stage());
    cluster.getResult(addOne(client.resume(ID, 2), "citation/1").stage());
    Transaction longer = addOne(client.resume(ID, 2), "citation/1");
    longer.add(OTHER, 1);
    cluster.assertFailure(longer.stage(), InvalidRequestException.class);
    cluster.assertFailure(longer.commit(), InvalidRequestException.class);
    assertThat(stagedSteps).containsOnlyKeys(0, 1, 2);

    // A handler that stages twice continues where its interrupted attempt ended.
    Transaction repeat = addOne(client.resume(ID, 2), "citation/1");
    CompletableFuture<?> overlapping = repeat.stage();
    repeat.add(OTHER, 1);
    cluster.getResult(CompletableFuture.allOf(overlapping, repeat.stage()));
    assertThat(stagedSteps).containsOnlyKeys(0, 1, 2, 3);
  }

  @Test
  void writesInARangeThatWasScannedBeforeTheResume() {
    Transaction first = client.begin(ID);
    cluster.getResult(first.scan("note/1", "a"));
    cluster.getResult(first.stage());
    Transaction resumed = cluster.getResult(client.resume(ID, 1));
    resumed.put(NOTE, TEXT);
    assertThatThrownBy(() -> resumed.put(Steps.key("note/1", "b"), TEXT))
        .hasMessageContaining("no validated read");

    assertThat(commitAndGetSteps(resumed))
        .containsExactly(
            Steps.staged(stagedSteps.get(0).getDigest()), Steps.put(NOTE, TEXT, Versions.ANY));
  }

  @Test
  @DetectsMutation(
      name = "client-read-own-commit",
      rule = "A transaction returns no read whose snapshot includes its own commit.")
  void refusesReadWhoseSnapshotIncludesTheOwnCommit() {
    Transaction staged = beginSave();
    cluster.getResult(staged.stage());
    Transaction resumed = cluster.getResult(client.resume(ID, 2));
    Transaction repeated = client.begin(ID);
    repeated.add(NOTE, 1);
    for (Transaction transaction : List.of(staged, resumed, repeated)) {
      commitTimestamp = 7;
      cluster.assertFailure(
          transaction.readUnvalidated(List.of(NOTE)), AlreadyCommittedException.class);
      cluster.assertFailure(transaction.scan("note/1", ""), AlreadyCommittedException.class);
      commitTimestamp = 8;
      assertThat(cluster.getResult(transaction.readUnvalidated(List.of(NOTE)))).hasSize(1);
    }
  }

  @Test
  void ordersChecksByKeyWhicheverReadCompletesFirst() {
    Transaction transaction = client.begin();
    cluster.getResult(transaction.read(OTHER));
    cluster.getResult(transaction.read(NOTE));
    transaction.add(Steps.key("citation/1", ""), 1);
    assertThat(commitAndGetSteps(transaction))
        .endsWith(Steps.check(NOTE, VERSION), Steps.check(OTHER, VERSION));
  }

  @Test
  void stagesOnceAfterRepeatedResumesAtAStepCount() {
    Transaction first = beginSave();
    cluster.getResult(first.stage());
    for (int attempt = 0; attempt < 2; attempt++) {
      cluster.getResult(
          addOne(client.resume(ID, first.getStagedStepCount()), "citation/1").stage());
    }
    assertThat(stagedSteps).containsOnlyKeys(0, 1, 2);
    cluster.assertFailure(client.resume(ID, 4), InvalidRequestException.class);
  }

  @Test
  @DetectsMutation(
      name = "client-resume-gap",
      rule = "A retry does not fill the gap of an interrupted staging.")
  void refusesToFillTheGapOfALongerAttempt() {
    cluster.getResult(beginSave().stage());
    cluster.getResult(client.stage(ID, 3, Steps.add(OTHER, 1)));
    cluster.assertFailure(client.resume(ID, 2), InvalidRequestException.class);
    assertThat(stagedSteps).containsOnlyKeys(0, 1, 3);
  }

  private Transaction addOne(CompletableFuture<Transaction> resume, String partition) {
    Transaction transaction = cluster.getResult(resume);
    transaction.add(Steps.key(partition, ""), 1);
    return transaction;
  }

  private Transaction beginSave() {
    Transaction transaction = client.begin(ID);
    cluster.getResult(transaction.read(OTHER));
    transaction.put(NOTE, TEXT, Versions.ANY);
    return transaction;
  }

  private List<Step> commitAndGetSteps(Transaction transaction) {
    cluster.getResult(transaction.commit());
    return cluster.sends.get(cluster.sends.size() - 1).request().getCommit().getStepsList();
  }

  private Response handleRequest(Request request) {
    if (request.hasCommit()) {
      return commitResponses.isEmpty() ? COMMITTED : commitResponses.remove();
    }
    if (request.hasInspect() && commitTimestamp != 0) {
      return FakeCluster.createResponse(
          COMMITTED.getOutcome().toBuilder().setCommitTimestamp(commitTimestamp));
    }
    if (request.hasInspect()) {
      return FakeCluster.createResponse(
          Outcome.newBuilder()
              .setStatus(TransactionStatus.OPEN)
              .addAllStagedSteps(stagedSteps.values()));
    }
    if (request.hasStage()) {
      int index = request.getStage().getStepIndex();
      ByteString digests = ByteString.EMPTY;
      for (Step step : Steps.listSteps(request.getStage())) {
        var digest = ByteString.copyFromUtf8("%016d".formatted(index));
        stagedSteps.put(
            index,
            StagedStep.newBuilder()
                .setStepIndex(index++)
                .setDigest(digest)
                .setIndexInferred(request.getStage().getIndexInferred())
                .setStep(step)
                .build());
        digests = digests.concat(digest);
      }
      return Response.newBuilder().setDigest(digests).build();
    }
    var result = ReadResult.newBuilder().setSnapshot(7);
    for (Key key : request.hasScan() ? List.of(NOTE) : request.getRead().getKeysList()) {
      result.addRecords(
          KeyRecord.newBuilder().setKey(key).setKind(RecordKind.VALUE).setVersion(VERSION));
    }
    return Response.newBuilder().setReadResult(result).build();
  }
}
