package io.cedarleaf.tx.workload;

import static com.google.common.base.Preconditions.checkState;

import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.client.CedartxClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Repeats the requests whose answer verification needs, beyond the client's own deadline. */
final class Requester implements AutoCloseable {
  private static final long RETRY_DELAY_NANOS = 250_000_000;

  private static final int MAX_COMMIT_ATTEMPT_COUNT = 5;

  /** After an outage, the queries for 100,000 unknown outcomes must not displace new saves. */
  private static final int MAX_QUERY_COUNT = 256;

  private record Query(Request request, CompletableFuture<Outcome> outcome) {}

  private final Queue<Query> waitingQueries = new ArrayDeque<>();
  private int runningQueryCount;
  private final CedartxClient client;
  private final Duration timeout;
  private volatile boolean closed;

  /** The timeout limits each blocking call. */
  Requester(CedartxClient client, Duration timeout) {
    this.client = client;
    this.timeout = timeout;
  }

  CedartxClient getClient() {
    return client;
  }

  /** Starts task on the client's thread. */
  <T> CompletableFuture<T> runAfterDelay(long delayNanos, Supplier<CompletableFuture<T>> task) {
    return CompletableFuture.completedFuture(task)
        .thenComposeAsync(
            Supplier::get, runnable -> client.getScheduler().schedule(delayNanos, runnable));
  }

  /** Asks for the status until it is final. Never completes if this requester is closed first. */
  CompletableFuture<Outcome> resolveOutcome(TransactionId id) {
    var query = new Query(Request.newBuilder().setGetStatus(id).build(), new CompletableFuture<>());
    synchronized (this) {
      waitingQueries.add(query);
    }
    startQueries(0);
    return query.outcome();
  }

  /** Blocks until steps have committed under some ID, and returns the commit timestamp. */
  long commitSteps(List<Step> steps) {
    CommitRequest.Builder commit = CommitRequest.newBuilder().addAllSteps(steps);
    for (int attemptCount = 1; ; attemptCount++) {
      commit.setId(client.generateId(steps));
      Outcome outcome = requestFinalOutcome(Request.newBuilder().setCommit(commit).build());
      if (Replies.isCommitted(outcome)) {
        return outcome.getCommitTimestamp();
      }
      checkState(
          !Replies.isConflict(outcome),
          "%s exists; an earlier run has used the run ID",
          Violations.formatKey(steps.getFirst().getKey()));
      checkState(
          attemptCount < MAX_COMMIT_ATTEMPT_COUNT,
          "%s attempts to commit failed; the last with %s",
          attemptCount,
          Replies.describeOutcome(outcome));
    }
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

  /** Blocks until the response to request is accepted. */
  Response sendUntil(Request request, Predicate<Response> isAccepted) {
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

  private synchronized void startQueries(int endedCount) {
    runningQueryCount -= endedCount;
    while (runningQueryCount < MAX_QUERY_COUNT && !waitingQueries.isEmpty() && !closed) {
      Query query = waitingQueries.remove();
      runningQueryCount++;
      client.getScheduler().schedule(0, () -> sendQuery(query));
    }
  }

  private void sendQuery(Query query) {
    var _ =
        client
            .execute(query.request())
            .thenAccept(
                response -> {
                  if (Replies.isFinal(response.getOutcome())) {
                    startQueries(1);
                    query.outcome().complete(response.getOutcome());
                  } else {
                    client.getScheduler().schedule(RETRY_DELAY_NANOS, () -> requeueQuery(query));
                  }
                });
  }

  /** The query goes last, so that those for a shard that is down starve no others. */
  private synchronized void requeueQuery(Query query) {
    waitingQueries.add(query);
    startQueries(1);
  }
}
