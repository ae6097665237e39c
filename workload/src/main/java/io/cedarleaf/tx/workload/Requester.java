package io.cedarleaf.tx.workload;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.client.CedartxClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Repeats the requests whose answer verification needs, beyond the client's own deadline. */
final class Requester implements AutoCloseable {
  private static final long RETRY_DELAY_NANOS = 250_000_000;

  private final CedartxClient client;
  private final Duration timeout;
  private volatile boolean closed;

  /** The timeout limits each blocking call. */
  Requester(CedartxClient client, Duration timeout) {
    this.client = client;
    this.timeout = timeout;
  }

  static <T> CompletableFuture<T> runAfterDelay(
      long delayNanos, Supplier<CompletableFuture<T>> task) {
    return CompletableFuture.completedFuture(task)
        .thenComposeAsync(
            Supplier::get, CompletableFuture.delayedExecutor(delayNanos, NANOSECONDS));
  }

  /** Asks for the status until it is final. Never completes if this requester is closed first. */
  CompletableFuture<Outcome> resolveOutcome(TransactionId id) {
    var outcome = new CompletableFuture<Outcome>();
    queryStatus(Request.newBuilder().setGetStatus(id).build(), outcome);
    return outcome;
  }

  /** Blocks until a commit or status request has a final outcome. */
  Outcome requestFinalOutcome(Request request) {
    return sendUntil(request, response -> Replies.isFinal(response.getOutcome())).getOutcome();
  }

  /** Blocks until read has a result. */
  ReadResult readRecords(ReadRequest read) {
    ReadResult result =
        sendUntil(Request.newBuilder().setRead(read).build(), Response::hasReadResult)
            .getReadResult();
    checkState(
        result.getRecordsCount() == read.getKeysCount(),
        "a read of %s keys returned %s records",
        read.getKeysCount(),
        result.getRecordsCount());
    return result;
  }

  @Override
  public void close() {
    closed = true;
  }

  private Response sendUntil(Request request, Predicate<Response> isAccepted) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Response response = client.execute(request).join();
    while (!isAccepted.test(response)) {
      checkState(
          System.nanoTime() - deadlineNanos < 0,
          "a %s request still failed after %s s: %s",
          request.getBodyCase(),
          timeout.toSeconds(),
          Replies.describeResponse(response));
      response = runAfterDelay(RETRY_DELAY_NANOS, () -> client.execute(request)).join();
    }
    return response;
  }

  private void queryStatus(Request request, CompletableFuture<Outcome> outcome) {
    var _ =
        client
            .execute(request)
            .thenAccept(
                response -> {
                  if (Replies.isFinal(response.getOutcome())) {
                    outcome.complete(response.getOutcome());
                  } else if (!closed) {
                    CompletableFuture.delayedExecutor(RETRY_DELAY_NANOS, NANOSECONDS)
                        .execute(() -> queryStatus(request, outcome));
                  }
                });
  }
}
