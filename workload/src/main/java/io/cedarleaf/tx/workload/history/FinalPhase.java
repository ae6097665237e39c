package io.cedarleaf.tx.workload.history;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.Scheduler;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Completes a history once its load has stopped: gets the status of every transaction, and then
 * reads every written key in full. Uses no thread or clock of its own.
 */
public final class FinalPhase {
  private static final int DEFAULT_CONCURRENCY = 256;
  private static final int KEYS_PER_READ = 4;
  private static final int MAX_ATTEMPT_COUNT = 10;
  private static final long RETRY_DELAY_NANOS = 200_000_000;

  private final CedartxClient client;
  private final Scheduler scheduler;
  private final int concurrency;

  private final Set<UUID> ids = new LinkedHashSet<>();
  private final Set<Key> writtenKeys = new LinkedHashSet<>();

  private FinalPhase(CedartxClient client, Scheduler scheduler, int concurrency) {
    this.concurrency = concurrency;
    this.client = client;
    this.scheduler = scheduler;
  }

  /**
   * Runs the phase through client, which must be recorded. The future fails if some request gets no
   * definite answer in ten attempts.
   */
  public static CompletableFuture<Void> completeHistory(
      History history, CedartxClient client, Scheduler scheduler) {
    return completeHistory(history, client, scheduler, DEFAULT_CONCURRENCY);
  }

  /** Runs the phase with at most concurrency requests at a time. */
  public static CompletableFuture<Void> completeHistory(
      History history, CedartxClient client, Scheduler scheduler, int concurrency) {
    var phase = new FinalPhase(client, scheduler, concurrency);
    history.forEachCall(phase::collectCall);
    Iterator<Request> statusRequests =
        Iterators.transform(phase.ids.iterator(), FinalPhase::createStatusRequest);
    return phase
        .runConcurrently(statusRequests, request -> phase.executeUntilDefinite(request, 1))
        .thenCompose(
            _ ->
                phase.runConcurrently(
                    Iterables.partition(phase.writtenKeys, KEYS_PER_READ).iterator(),
                    keys -> phase.readFully(ReadRequest.newBuilder().addAllKeys(keys))));
  }

  private void collectCall(Call call) {
    Request request = call.request();
    RefusalCode code = call.response().getRefusal().getCode();
    if (code == RefusalCode.INVALID_ARGUMENT || code == RefusalCode.LIMIT_EXCEEDED) {
      return; // Its keys may be unreadable.
    }
    if (request.hasCommit()) {
      ids.add(toUuid(request.getCommit().getId()));
      request.getCommit().getStepsList().forEach(this::collectKey);
    } else if (request.hasStage()) {
      ids.add(toUuid(request.getStage().getId()));
      Steps.listSteps(request.getStage()).forEach(this::collectKey);
    }
  }

  private void collectKey(Step step) {
    if (KeyState.isWrite(step)) {
      writtenKeys.add(step.getKey());
    }
  }

  private CompletableFuture<?> readFully(ReadRequest.Builder read) {
    return executeUntilDefinite(Request.newBuilder().setRead(read).build(), 1)
        .thenCompose(
            response -> {
              List<CompletableFuture<?>> olderPages = new ArrayList<>();
              for (KeyRecord record : response.getReadResult().getRecordsList()) {
                if (!record.getCursor().isEmpty()) {
                  olderPages.add(
                      readFully(
                          ReadRequest.newBuilder()
                              .addKeys(record.getKey())
                              .setSnapshot(response.getReadResult().getSnapshot())
                              .setCursor(record.getCursor())));
                }
              }
              return CompletableFuture.allOf(olderPages.toArray(CompletableFuture<?>[]::new));
            });
  }

  private CompletableFuture<Response> executeUntilDefinite(Request request, int attemptCount) {
    return client
        .execute(request)
        .thenCompose(
            response -> {
              if (response.hasReadResult()
                  || response.getOutcome().getStatus() != TransactionStatus.UNKNOWN) {
                return CompletableFuture.completedFuture(response);
              }
              if (attemptCount == MAX_ATTEMPT_COUNT) {
                throw new IllegalStateException(
                    "no definite answer to %s in %d attempts; the last was %s"
                        .formatted(
                            Findings.formatMessage(request),
                            attemptCount,
                            Findings.formatMessage(response)));
              }
              return AsyncLoops.createDelay(scheduler, RETRY_DELAY_NANOS)
                  .thenCompose(_ -> executeUntilDefinite(request, attemptCount + 1));
            });
  }

  private <T> CompletableFuture<Void> runConcurrently(
      Iterator<T> inputs, Function<T, CompletableFuture<?>> action) {
    return AsyncLoops.runLoops(
        scheduler, concurrency, _ -> inputs.hasNext() ? action.apply(inputs.next()) : null);
  }

  private static Request createStatusRequest(UUID id) {
    return Request.newBuilder()
        .setGetStatus(
            TransactionIds.createId(id.getMostSignificantBits(), id.getLeastSignificantBits()))
        .build();
  }

  private static UUID toUuid(TransactionId id) {
    return new UUID(id.getHigh(), id.getLow());
  }
}
