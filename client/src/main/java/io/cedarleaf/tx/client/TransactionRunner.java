package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Outcome;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The reruns of one call of {@code run}. */
final class TransactionRunner {
  private static final long INITIAL_BACKOFF_NANOS = 2_000_000;

  private final CedartxClient client;
  private final ClientEnvironment environment;
  private final long startNanos;

  /** The conflicts so far. Only those of the condition "absent" keep their current_version. */
  private final Set<Conflict> failedConditions = new HashSet<>();

  private long commitTimestamp;
  private long priority;
  private int conflictCount;

  TransactionRunner(CedartxClient client) {
    this.client = client;
    environment = client.getEnvironment();
    startNanos = environment.clock().getNanoTime();
  }

  <T, R> CompletableFuture<R> run(
      Function<Transaction, ? extends CompletionStage<T>> body, Function<T, R> resultMapper) {
    var result = new CompletableFuture<R>();
    runOnce(body, resultMapper, result);
    return result;
  }

  /** Returns value with the timestamp of the commit, which must have succeeded. */
  <T extends @Nullable Object> RunResult<T> createResult(T value) {
    return new RunResult<>(value, commitTimestamp);
  }

  Transaction beginTransaction() {
    return new Transaction(client, null, priority);
  }

  /** Returns true once transaction has committed, or false once it is time for a rerun. */
  CompletableFuture<Boolean> commitOrWait(Transaction transaction) {
    return transaction
        .commit()
        .thenApply(
            outcome -> {
              commitTimestamp = outcome.getCommitTimestamp();
              return true;
            })
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof ConflictException conflict
                    ? waitForRerun(conflict)
                    : CompletableFuture.failedFuture(failure));
  }

  // Completes result from a callback, since a chain of composed futures would grow with each rerun.
  @SuppressWarnings("FutureReturnValueIgnored")
  private <T, R> void runOnce(
      Function<Transaction, ? extends CompletionStage<T>> body,
      Function<T, R> resultMapper,
      CompletableFuture<R> result) {
    Transaction transaction = beginTransaction();
    CompletableFuture.completedFuture(transaction)
        .thenCompose(body)
        .thenCompose(
            value ->
                commitOrWait(transaction)
                    .thenAccept(
                        committed -> {
                          if (committed) {
                            result.complete(resultMapper.apply(value));
                          } else if (!result.isCancelled()) {
                            runOnce(body, resultMapper, result);
                          }
                        }))
        .whenComplete(
            (unused, failure) -> {
              if (failure != null) {
                transaction.discardSteps();
                result.completeExceptionally(failure);
              }
            });
  }

  private CompletableFuture<Boolean> waitForRerun(ConflictException conflict) {
    Outcome outcome = conflict.getOutcome();
    List<Conflict> conditions =
        outcome.getConflictsList().stream().map(TransactionRunner::identifyCondition).toList();
    if (!Collections.disjoint(failedConditions, conditions)) {
      // The body does not read that version, so every further rerun would fail too.
      return CompletableFuture.failedFuture(conflict);
    }
    failedConditions.addAll(conditions);
    if (priority == 0) {
      priority = outcome.getPriority();
    }
    long delayNanos =
        outcome.getRetryAfterMicros() != 0
            ? Integer.toUnsignedLong(outcome.getRetryAfterMicros()) * 1_000
            : Backoff.drawDelayNanos(environment.random(), INITIAL_BACKOFF_NANOS, conflictCount);
    conflictCount++;
    long elapsedNanos = environment.clock().getNanoTime() - startNanos;
    if (elapsedNanos + delayNanos > client.getOptions().runTimeout().toNanos()) {
      return CompletableFuture.failedFuture(conflict);
    }
    var timer = new CompletableFuture<Boolean>();
    environment.scheduler().schedule(delayNanos, () -> timer.complete(false));
    return timer;
  }

  /** A key can be absent again after a conflict, whereas no version returns. */
  private static Conflict identifyCondition(Conflict conflict) {
    return conflict.getExpectedVersion().hasAbsent()
        ? conflict
        : conflict.toBuilder().clearCurrentVersion().build();
  }
}
