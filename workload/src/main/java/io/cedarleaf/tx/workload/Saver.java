package io.cedarleaf.tx.workload;

import static io.cedarleaf.tx.api.TransactionIds.formatId;
import static io.cedarleaf.tx.workload.Replies.describeOutcome;
import static io.cedarleaf.tx.workload.Replies.describeResponse;
import static io.cedarleaf.tx.workload.Replies.isCommitted;
import static io.cedarleaf.tx.workload.Replies.isConflict;
import static io.cedarleaf.tx.workload.Replies.isFinal;
import static io.cedarleaf.tx.workload.Violations.formatKey;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.StageRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.workload.Statistics.Event;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** Sends saves, records their outcomes, and checks what the outcomes alone can show. */
final class Saver {
  private static final long MAX_DUPLICATE_DELAY_NANOS = 20_000_000;

  /** A closed-loop client that saved again at once would overload the cluster with refusals. */
  private static final long REFUSAL_BACKOFF_NANOS = 100_000_000;

  private final RunContext context;
  private final Statistics statistics;
  private final RealTimeEvidence realTime;

  Saver(RunContext context, Statistics statistics, RealTimeEvidence realTime) {
    this.realTime = realTime;
    this.context = context;
    this.statistics = statistics;
  }

  /**
   * Saves the note of a user who has no save in flight. Completes once the outcome is final, and
   * runs onLongWait when a stall or the resolution of an unknown outcome begins.
   */
  CompletableFuture<?> saveNote(
      int userIndex, int counterSet, long dueNanos, RandomGenerator random, Runnable onLongWait) {
    Profile profile = context.options().profile;
    var save = new Save(userIndex, counterSet, dueNanos, random, onLongWait);
    // Both devices read the note's version before either commit is sent.
    Save concurrentSave =
        random.nextDouble() < profile.getRacedFraction()
            ? new Save(userIndex, counterSet, dueNanos, random, onLongWait)
            : null;
    CompletableFuture<Outcome> outcome = save.sendSave();
    if (concurrentSave == null) {
      return outcome.thenAccept(
          result -> save.checkConflict(result, /* concurrentCommitted= */ false));
    }
    return outcome.thenAcceptBoth(
        concurrentSave.sendSave(),
        (first, second) -> checkRace(save, first, concurrentSave, second));
  }

  private void checkRace(
      Save save, Outcome outcome, Save concurrentSave, Outcome concurrentOutcome) {
    if (isCommitted(outcome) && isCommitted(concurrentOutcome)) {
      context
          .violations()
          .addViolation(
              "transactions %s and %s both committed an edit of %s from version %s",
              formatId(save.id),
              formatId(concurrentSave.id),
              formatKey(save.put.getKey()),
              Versions.formatVersion(save.put.getExpectedVersion()));
    }
    save.checkConflict(outcome, isCommitted(concurrentOutcome));
    concurrentSave.checkConflict(concurrentOutcome, isCommitted(outcome));
  }

  /** One transaction from one device. The constructor makes all random choices. */
  private final class Save {
    private final long dueNanos;
    private final Runnable onLongWait;
    private final TransactionId id;
    private final int saveIndex;
    private final Step put;
    private final Step add;
    private final Step append;
    private final long priorCommitTimestamp = context.saveTable().getHighestCommitTimestamp();

    /** 0 unless the note is staged. */
    private final long stallNanos;

    /** 0 unless the commit is sent twice. */
    private final long duplicateDelayNanos;

    Save(
        int userIndex, int counterSet, long dueNanos, RandomGenerator random, Runnable onLongWait) {
      this.dueNanos = dueNanos;
      this.onLongWait = onLongWait;
      Profile profile = context.options().profile;
      DataSet dataSet = context.dataSet();
      Key noteKey = dataSet.getNoteKey(userIndex);
      int counterIndex = counterSet * Profile.COUNTER_COUNT + profile.sampleCounterIndex(random);
      Key counterKey = dataSet.getCounterKey(counterIndex);
      Key homeKey =
          context.options().homeOnCounter
                  || context.client().hasHotCounter(counterKey.getPartition())
              ? counterKey
              : noteKey;
      // Not from the seed: a repeated run must not reuse IDs.
      id =
          TransactionIds.generateId(
              homeKey.getPartition(), System.currentTimeMillis(), ThreadLocalRandom.current());
      saveIndex = context.saveTable().addSave(userIndex, counterIndex, id);
      long version = context.saveTable().getNoteVersion(userIndex);
      put =
          Steps.put(
              noteKey,
              dataSet.generateNote(userIndex, saveIndex),
              version == 0 ? Versions.ABSENT : Versions.ofTimestamp(version));
      add = Steps.add(counterKey, 1);
      append =
          Steps.append(
              dataSet.getLogKey(userIndex), dataSet.generateLogEntry(userIndex, saveIndex));
      long maxStallNanos = context.options().maxStall.toNanos();
      stallNanos =
          random.nextDouble() < profile.getStagedFraction()
              ? random.nextLong(maxStallNanos / 10, maxStallNanos)
              : 0;
      duplicateDelayNanos =
          random.nextDouble() < profile.getDuplicatedFraction()
              ? random.nextLong(1, MAX_DUPLICATE_DELAY_NANOS)
              : 0;
    }

    /** Returns the final outcome, or the default instance if the commit was refused. */
    CompletableFuture<Outcome> sendSave() {
      statistics.recordEvent(dueNanos, Event.ATTEMPT);
      return (stallNanos == 0 ? sendCommit(put, 0, dueNanos) : stageAndCommit())
          .thenApply(this::recordOutcome);
    }

    private CompletableFuture<Outcome> stageAndCommit() {
      StageRequest stage = StageRequest.newBuilder().setId(id).setStep(put).build();
      return context
          .client()
          .execute(Request.newBuilder().setStage(stage).build())
          .thenCompose(
              response -> {
                if (!response.hasDigest()) {
                  recordFailure(response);
                  return resolveOutcome();
                }
                long nowNanos = System.nanoTime();
                onLongWait.run();
                return context
                    .requester()
                    .runAfterDelay(
                        stallNanos,
                        () ->
                            sendCommit(
                                Steps.staged(response.getDigest()),
                                nowNanos - dueNanos,
                                nowNanos + stallNanos));
              });
    }

    private CompletableFuture<Outcome> sendCommit(
        Step noteStep, long stageNanos, long commitDueNanos) {
      Request request =
          Request.newBuilder()
              .setCommit(
                  CommitRequest.newBuilder()
                      .setId(id)
                      .addSteps(noteStep)
                      .addSteps(add)
                      .addSteps(append))
              .build();
      CompletableFuture<Response> reply =
          context
              .client()
              .execute(request)
              .thenApply(response -> recordReply(response, stageNanos, commitDueNanos));
      if (duplicateDelayNanos > 0) {
        reply =
            reply.thenCombine(
                context
                    .requester()
                    .runAfterDelay(duplicateDelayNanos, () -> context.client().execute(request)),
                this::combineDuplicates);
      }
      return reply.thenCompose(
          response -> {
            // A status query after each refusal would add load to an overloaded cluster.
            boolean leftNoState =
                response.hasRefusal() && stallNanos == 0 && duplicateDelayNanos == 0;
            if (leftNoState && context.options().concurrency > 0) {
              return context
                  .requester()
                  .runAfterDelay(
                      REFUSAL_BACKOFF_NANOS, () -> completedFuture(response.getOutcome()));
            }
            return isFinal(response.getOutcome()) || leftNoState
                ? completedFuture(response.getOutcome())
                : resolveOutcome();
          });
    }

    private CompletableFuture<Outcome> resolveOutcome() {
      onLongWait.run();
      return context.requester().resolveOutcome(id);
    }

    private Response recordReply(Response response, long stageNanos, long commitDueNanos) {
      Outcome outcome = response.getOutcome();
      if (isCommitted(outcome)) {
        statistics.recordCommit(
            dueNanos,
            stageNanos,
            System.nanoTime() - commitDueNanos,
            context.shardMap().getHomeShard(id));
      } else if (isConflict(outcome)) {
        // The loser of a race has not failed, and checkConflict reports any other conflict.
        for (Conflict conflict : outcome.getConflictsList()) {
          statistics.recordEvent(dueNanos, classifyConflict(conflict.getKey()));
        }
      } else {
        recordFailure(response);
      }
      return response;
    }

    private Event classifyConflict(Key key) {
      if (key.equals(add.getKey())) {
        return Event.COUNTER_CONFLICT;
      }
      return key.equals(append.getKey()) ? Event.LOG_CONFLICT : Event.NOTE_CONFLICT;
    }

    private void recordFailure(Response response) {
      statistics.recordFailedSave(dueNanos);
      statistics.recordEvent(dueNanos, Replies.classifyFailure(response));
      statistics.recordFailureMessage("save: " + describeResponse(response));
      checkRefusal(response);
    }

    private void checkRefusal(Response response) {
      RefusalCode code = response.getRefusal().getCode();
      if (code == RefusalCode.ID_REUSED || code == RefusalCode.STEP_MISSING) {
        context
            .violations()
            .addViolation(
                "valid transaction %s was refused: %s", formatId(id), describeResponse(response));
      }
    }

    private Response combineDuplicates(Response first, Response second) {
      checkRefusal(second);
      Outcome outcome = first.getOutcome();
      Outcome secondOutcome = second.getOutcome();
      if (isFinal(outcome)
          && isFinal(secondOutcome)
          && (outcome.getStatus() != secondOutcome.getStatus()
              || outcome.getCommitTimestamp() != secondOutcome.getCommitTimestamp())) {
        context
            .violations()
            .addViolation(
                "transaction %s was sent twice and got two outcomes: %s, and %s",
                formatId(id), describeOutcome(outcome), describeOutcome(secondOutcome));
      }
      return isFinal(outcome) ? first : second;
    }

    private Outcome recordOutcome(Outcome outcome) {
      if (isCommitted(outcome)) {
        if (outcome.getCommitTimestamp() <= priorCommitTimestamp) {
          context
              .violations()
              .addViolation(
                  "transaction %s committed at %d, but started after a commit at %d was confirmed",
                  formatId(id), outcome.getCommitTimestamp(), priorCommitTimestamp);
        }
        realTime.recordTimestamp(dueNanos, System.nanoTime(), outcome.getCommitTimestamp());
        context.saveTable().recordCommit(saveIndex, outcome.getCommitTimestamp());
      }
      return outcome;
    }

    void checkConflict(Outcome outcome, boolean concurrentCommitted) {
      if (!isConflict(outcome)) {
        return;
      }
      Key key =
          outcome.getConflictsList().stream()
              .map(Conflict::getKey)
              .filter(conflictKey -> !conflictKey.equals(put.getKey()))
              .findFirst()
              .orElse(put.getKey());
      if (!concurrentCommitted || !key.equals(put.getKey())) {
        context
            .violations()
            .addViolation(
                "transaction %s got a false conflict on %s; it expected note version %s",
                formatId(id), formatKey(key), Versions.formatVersion(put.getExpectedVersion()));
      }
    }
  }
}
