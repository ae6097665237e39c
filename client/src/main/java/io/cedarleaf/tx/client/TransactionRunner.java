package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.proto.Outcome;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;

/** The reruns of one call of {@code run}. */
final class TransactionRunner {
  private static final long INITIAL_BACKOFF_NANOS = 2_000_000;

  private final CedartxClient client;
  private final ClientEnvironment environment;
  private final long startNanos;
  private long priority;
  private int conflictCount;

  TransactionRunner(CedartxClient client) {
    this.client = client;
    environment = client.getEnvironment();
    startNanos = environment.clock().getNanoTime();
  }

  <T> CompletableFuture<T> run(Function<Transaction, ? extends CompletionStage<T>> body) {
    var result = new CompletableFuture<T>();
    runOnce(body, result);
    return result;
  }

  Transaction beginTransaction() {
    return new Transaction(client, null, priority);
  }

  /** Returns true once transaction has committed, or false once it is time for a rerun. */
  CompletableFuture<Boolean> commitOrWait(Transaction transaction) {
    return transaction
        .commit()
        .thenApply(outcome -> true)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof ConflictException conflict
                    ? waitForRerun(conflict)
                    : CompletableFuture.failedFuture(failure));
  }

  // Completes result from a callback, since a chain of composed futures would grow with each rerun.
  @SuppressWarnings("FutureReturnValueIgnored")
  private <T> void runOnce(
      Function<Transaction, ? extends CompletionStage<T>> body, CompletableFuture<T> result) {
    Transaction transaction = beginTransaction();
    CompletableFuture.completedFuture(transaction)
        .thenCompose(body)
        .thenCompose(
            value ->
                commitOrWait(transaction)
                    .thenAccept(
                        committed -> {
                          if (committed) {
                            result.complete(value);
                          } else if (!result.isCancelled()) {
                            runOnce(body, result);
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
}
