package io.cedarleaf.tx.workload;

import static com.google.common.base.Preconditions.checkState;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.Request;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Creates the note of every active user. */
final class Preloader {
  private static final int BATCH_SIZE = 32;
  private static final int CONCURRENCY = 64;
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final int PROGRESS_INTERVAL_BATCHES = 3_125;

  private Preloader() {}

  static void preloadNotes(RunContext context, Consumer<String> progress) {
    int userCount = context.dataSet().getUserCount();
    progress.accept("Preloading %,d notes".formatted(userCount));
    var batchCount = new AtomicInteger();
    Batches.runBatches(
        userCount,
        BATCH_SIZE,
        CONCURRENCY,
        (start, end) -> {
          long commitTimestamp = writeNotes(context.dataSet(), context.requester(), start, end);
          for (int userIndex = start; userIndex < end; userIndex++) {
            context.saveTable().recordPreload(userIndex, commitTimestamp);
          }
          int completedCount = batchCount.incrementAndGet();
          if (completedCount % PROGRESS_INTERVAL_BATCHES == 0) {
            progress.accept("Preloaded %,d notes".formatted(completedCount * BATCH_SIZE));
          }
        });
  }

  private static long writeNotes(DataSet dataSet, Requester requester, int start, int end) {
    CommitRequest.Builder commit = CommitRequest.newBuilder();
    for (int userIndex = start; userIndex < end; userIndex++) {
      commit.addSteps(
          Steps.put(
              dataSet.getNoteKey(userIndex),
              dataSet.generateNote(userIndex, DataSet.PRELOAD_SAVE_INDEX),
              Versions.ABSENT));
    }
    for (int attemptCount = 1; ; attemptCount++) {
      commit.setId(
          TransactionIds.generateId(
              commit.getSteps(0).getKey().getPartition(),
              System.currentTimeMillis(),
              ThreadLocalRandom.current()));
      Outcome outcome =
          requester.requestFinalOutcome(Request.newBuilder().setCommit(commit).build());
      if (Replies.isCommitted(outcome)) {
        return outcome.getCommitTimestamp();
      }
      checkState(
          !Replies.isConflict(outcome) && attemptCount < MAX_ATTEMPT_COUNT,
          "the preload failed: %s",
          Replies.describeOutcome(outcome));
    }
  }
}
