package io.cedarleaf.tx.workload.history.random;

import static java.util.concurrent.CompletableFuture.allOf;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.CedartxException;
import io.cedarleaf.tx.client.Scheduler;
import io.cedarleaf.tx.client.Transaction;
import io.cedarleaf.tx.workload.history.AsyncLoops;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One sequence of random operations. Branches that run concurrently make their random choices
 * before they start, because the generator is not thread-safe.
 */
final class Session {
  /** Long enough to reach any phase of a commit. */
  private static final long MAX_RACE_DELAY_NANOS = 20_000_000;

  private static final int MAX_RESEND_COUNT = 50;
  private static final int MAX_INSPECTION_COUNT = 20;

  private final CedartxClient client;
  private final CedartxClient otherClient;
  private final Scheduler scheduler;
  private final RandomWorkload.Options options;
  private final StepGenerator generator;
  private final RandomGenerator random;
  private final RandomReads reads;
  private final InvariantTransactions invariantTransactions;

  Session(
      CedartxClient client,
      CedartxClient otherClient,
      Scheduler scheduler,
      RandomWorkload.Options options,
      StepGenerator generator) {
    this.client = client;
    this.otherClient = otherClient;
    this.scheduler = scheduler;
    this.options = options;
    this.generator = generator;
    random = generator.getRandom();
    reads = new RandomReads(client, generator);
    invariantTransactions = new InvariantTransactions(client, generator);
  }

  CompletableFuture<?> runOperation() {
    return ignoreExpectedFailure(
        drawDelay(options.maxThinkTime().toNanos()).thenCompose(_ -> startOperation()));
  }

  CompletableFuture<?> runStalledWrite() {
    var writer = new StalledWriter(client, scheduler, generator, options.maxStall());
    return ignoreExpectedFailure(
        drawDelay(MAX_RACE_DELAY_NANOS).thenCompose(_ -> writer.runTransaction()));
  }

  private CompletableFuture<?> startOperation() {
    return switch (random.nextInt(25)) {
      case 0, 1, 2, 3, 4 -> drawStepsAfterRead().thenCompose(this::commitSteps);
      case 5 -> commitSteps(generator.drawSteps(generator.drawKeys()));
      case 6, 7, 8 -> commitSteps(generator.drawCommutingSteps());
      case 9, 10 -> drawStepsAfterRead().thenCompose(this::stageAndFinish);
      case 11, 12 -> invariantTransactions.runTransaction();
      case 13, 14, 15, 16 -> reads.readKeys();
      case 17 -> reads.readLogPages();
      case 20 -> commitSteps(generator.drawTrimmedLogSteps());
      case 21 -> reads.readLogForward();
      case 22 ->
          commitConcurrently(
              List.of(
                  generator.drawQuotaSteps(),
                  generator.drawQuotaSteps(),
                  generator.drawQuotaSteps()));
      case 23 -> reads.watchRange();
      case 24 -> commitSteps(generator.drawExpirySteps());
      default -> reads.scanPages();
    };
  }

  private CompletableFuture<List<Step>> drawStepsAfterRead() {
    List<Key> keys = generator.drawKeys();
    return client
        .read(keys)
        .thenApply(
            result -> {
              generator.getKeySpace().observeRead(result);
              return generator.drawSteps(keys);
            });
  }

  private CompletableFuture<?> commitSteps(List<Step> steps) {
    return commitWithRace(drawId(steps), steps);
  }

  private CompletableFuture<?> commitConcurrently(List<List<Step>> transactions) {
    return allOf(
        transactions.stream()
            .map(steps -> executeCommit(client, createCommit(drawId(steps), steps).build()))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Commits, sometimes while another client resends, alters, inspects or aborts the commit. */
  private CompletableFuture<?> commitWithRace(TransactionId id, List<Step> steps) {
    Request.Builder commit = createCommit(id, steps);
    if (generator.drawPercent(5)) {
      commit.setTimeoutMillis(random.nextInt(1, 30));
    }
    if (generator.drawPercent(70)) {
      return executeCommit(client, commit.build());
    }
    int choice = random.nextInt(5);
    boolean altered = choice == 0;
    Request alteredCommit = createCommit(id, generator.drawCommutingSteps()).build();
    CompletableFuture<?> first =
        drawDelay(MAX_RACE_DELAY_NANOS / 4)
            .thenCompose(
                _ ->
                    altered
                        ? resendUntilAnswered(client, createCommit(id, steps).build(), 0)
                        : executeCommit(client, commit.build()));
    CompletableFuture<?> second =
        drawDelay(MAX_RACE_DELAY_NANOS)
            .thenCompose(
                _ ->
                    allOf(
                        switch (choice) {
                          case 0 -> resendUntilAnswered(otherClient, alteredCommit, 0);
                          case 1 -> executeCommit(otherClient, createCommit(id, steps).build());
                          case 2 -> otherClient.getStatus(id);
                          case 3 -> otherClient.abort(id);
                          default -> otherClient.inspect(id, false);
                        }));
    return allOf(first, second);
  }

  /** Stages some of steps, stalls, and then commits, resumes, aborts or abandons the rest. */
  private CompletableFuture<?> stageAndFinish(List<Step> drawnSteps) {
    List<Step> steps = generator.drawPercent(25) ? generator.drawCommutingSteps() : drawnSteps;
    TransactionId id = drawId(steps);
    Duration lifetime = Duration.ofSeconds(generator.drawPercent(30) ? 1 : 0);
    boolean stageAll = random.nextBoolean();
    Step[] references = steps.toArray(Step[]::new);
    List<CompletableFuture<?>> stages = new ArrayList<>();
    for (int index = 0; index < steps.size(); index++) {
      int stepIndex = index;
      if (stageAll || index == 0 || random.nextBoolean()) {
        stages.add(
            (random.nextBoolean() ? client : otherClient)
                .stage(id, index, steps.get(index), lifetime)
                .thenAccept(digest -> references[stepIndex] = Steps.staged(digest)));
      }
    }
    long stallNanos =
        generator.drawPercent(10) ? options.maxStall().toNanos() : MAX_RACE_DELAY_NANOS;
    // After a failed stage, its step is sent inline.
    return ignoreExpectedFailure(allOf(stages.toArray(CompletableFuture<?>[]::new)))
        .thenCompose(_ -> drawDelay(stallNanos))
        .thenCompose(_ -> finishStaged(id, steps, List.of(references)));
  }

  private CompletableFuture<?> finishStaged(
      TransactionId id, List<Step> steps, List<Step> references) {
    Step otherStep = generator.drawCommutingSteps().getFirst();
    return switch (random.nextInt(12)) {
      case 0 -> completedFuture(id);
      case 1 -> otherClient.abort(id);
      case 2, 3 -> otherClient.resume(id).thenCompose(Transaction::commit);
      case 4 -> commitWithRace(id, steps);
      // A list that omits the staged steps must be refused and leave the transaction open.
      case 5 ->
          resendUntilAnswered(client, createCommit(id, List.of(otherStep)).build(), 0)
              .thenCompose(
                  _ -> resendUntilAnswered(client, createCommit(id, references).build(), 0));
      // One more step, or another step under a used index, races the commit.
      case 6, 7 -> {
        int stepIndex = random.nextBoolean() ? 0 : steps.size();
        yield allOf(
            drawDelay(MAX_RACE_DELAY_NANOS / 4)
                .thenCompose(_ -> otherClient.stage(id, stepIndex, otherStep)),
            executeCommit(client, createCommit(id, references).build()));
      }
      case 8 -> raceHandlers(id, steps.size());
      default -> commitWithRace(id, references);
    };
  }

  /** Runs a handler and its retry, which has other steps, and then commits whatever is staged. */
  private CompletableFuture<?> raceHandlers(TransactionId id, int stepCount) {
    List<Step> firstSteps = generator.drawCommutingSteps();
    List<Step> retrySteps = new ArrayList<>(generator.drawCommutingSteps());
    retrySteps.addAll(random.nextBoolean() ? 0 : retrySteps.size(), firstSteps);
    CompletableFuture<?> commit =
        ignoreExpectedFailure(
                allOf(
                    runHandler(client, id, stepCount, firstSteps),
                    runHandler(otherClient, id, stepCount, retrySteps)))
            .thenCompose(_ -> otherClient.resume(id))
            .thenCompose(Transaction::commit);
    return allOf(commit, inspectUntilDone(id, commit, MAX_INSPECTION_COUNT));
  }

  /** The checker requires each inspection to show whole staging requests, with their content. */
  private CompletableFuture<?> inspectUntilDone(
      TransactionId id, CompletableFuture<?> operation, int remainingCount) {
    return operation.isDone() || remainingCount == 0
        ? completedFuture(id)
        : client
            .inspect(id, true)
            .thenCompose(_ -> inspectUntilDone(id, operation, remainingCount - 1));
  }

  private CompletableFuture<?> runHandler(
      CedartxClient sender, TransactionId id, int stepCount, List<Step> steps) {
    return drawDelay(MAX_RACE_DELAY_NANOS / 4)
        .thenCompose(_ -> sender.resume(id, stepCount))
        .thenCompose(
            transaction -> {
              for (Step step : steps) {
                if (step.getOperation() == Operation.ADD) {
                  transaction.add(step.getKey(), step.getDelta());
                } else {
                  transaction.append(step.getKey(), step.getValue());
                }
              }
              return transaction.stage();
            });
  }

  /**
   * Used where one ID has two lists of steps: only the answer to a commit request tells the checker
   * which of them committed.
   */
  private CompletableFuture<Response> resendUntilAnswered(
      CedartxClient sender, Request commit, int resendCount) {
    return executeCommit(sender, commit)
        .thenCompose(
            response -> {
              RefusalCode code = response.getRefusal().getCode();
              boolean answered =
                  response.hasRefusal()
                      ? code != RefusalCode.UNAVAILABLE && code != RefusalCode.OVERLOADED
                      : response.getOutcome().getStatus() != TransactionStatus.UNKNOWN;
              return answered || resendCount == MAX_RESEND_COUNT
                  ? completedFuture(response)
                  : AsyncLoops.createDelay(
                          scheduler, MAX_RACE_DELAY_NANOS << Math.min(resendCount, 6))
                      .thenCompose(_ -> resendUntilAnswered(sender, commit, resendCount + 1));
            });
  }

  private CompletableFuture<Response> executeCommit(CedartxClient sender, Request commit) {
    return sender
        .execute(commit)
        .thenApply(
            response -> {
              generator.getKeySpace().observeTimestamp(response.getOutcome().getCommitTimestamp());
              return response;
            });
  }

  /** Returns an ID whose home is the first write's shard or, half the time, any shard. */
  private TransactionId drawId(List<Step> steps) {
    return random.nextBoolean()
        ? client.generateId(steps)
        : client.generateId("home" + random.nextInt());
  }

  private CompletableFuture<Void> drawDelay(long maxNanos) {
    return AsyncLoops.createDelay(scheduler, random.nextLong(maxNanos + 1));
  }

  private static Request.Builder createCommit(TransactionId id, List<Step> steps) {
    return Request.newBuilder().setCommit(CommitRequest.newBuilder().setId(id).addAllSteps(steps));
  }

  private static CompletableFuture<?> ignoreExpectedFailure(CompletableFuture<?> future) {
    return future.handle(
        (_, failure) -> {
          if (failure != null && !isExpected(failure.getCause())) {
            throw new CompletionException(failure.getCause());
          }
          return true;
        });
  }

  /** The checker judges these failures from the history. */
  private static boolean isExpected(@Nullable Throwable failure) {
    return failure instanceof CedartxException
        || (failure instanceof InvalidRequestException invalid
            && (invalid.getCode() == RefusalCode.ID_REUSED
                || invalid.getCode() == RefusalCode.STEP_MISSING));
  }
}
