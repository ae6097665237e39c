package io.cedarleaf.tx.harness.faults;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.workload.Profile;
import io.cedarleaf.tx.workload.WorkloadOptions;
import io.cedarleaf.tx.workload.WorkloadReport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs expensive requests beside paced saves, and reports the answers to both. */
final class CompetingClients implements AutoCloseable {
  static final String OK = "ok";

  /** Ends a client of runBesideSaves early. */
  static final String FINISHED = "finished";

  private static final double MAX_P99_MILLIS = 100;
  private static final int SAVE_RATE = 500;
  private static final Duration DURATION = Duration.ofSeconds(10);
  private static final Duration REFUSAL_DELAY = Duration.ofMillis(200);
  private static final int MAX_SETUP_ATTEMPT_COUNT = 100;

  /** One step of one client. */
  interface Operation {
    /** Returns OK or the name of a failure. */
    String runOnce(int clientIndex) throws IOException, InterruptedException;
  }

  /** The saves, and the count of each answer that the competing clients got. */
  record Result(WorkloadReport saves, Multiset<String> answers) {}

  /** Records no history, which would hold every large value. */
  final CedartxClient client;

  private final ScenarioRun run;

  CompetingClients(ScenarioRun run) {
    this.run = run;
    client = CedartxClient.connect(run.cluster.createClientOptions());
  }

  WorkloadReport runSaves(int rate, Duration duration) throws IOException, InterruptedException {
    return run.runLoad(
        new WorkloadOptions(Profile.UNIFORM)
            .setRate(rate)
            .setWarmUp(Duration.ZERO)
            .setDuration(duration));
  }

  /** Repeats operation on clientCount threads while the saves run. */
  Result runBesideSaves(int clientCount, Operation operation)
      throws IOException, ExecutionException, InterruptedException {
    Multiset<String> answers = ConcurrentHashMultiset.create();
    var stopped = new AtomicBoolean();
    Future<?> clients =
        FaultsCommand.startTask(
            () ->
                runClients(
                    clientCount,
                    clientIndex -> {
                      while (!stopped.get()) {
                        String answer = operation.runOnce(clientIndex);
                        if (answer.equals(FINISHED)) {
                          break;
                        }
                        answers.add(answer);
                        if (!answer.equals(OK)) {
                          Thread.sleep(REFUSAL_DELAY);
                        }
                      }
                      return OK;
                    }));
    WorkloadReport saves;
    try {
      saves = runSaves(SAVE_RATE, DURATION);
    } finally {
      stopped.set(true);
    }
    clients.get();
    return new Result(saves, answers);
  }

  /** Passes if no save failed or was slow, and each competing request was served or refused. */
  void checkSavesBeside(String name, int clientCount, Operation operation)
      throws IOException, ExecutionException, InterruptedException {
    Result result = runBesideSaves(clientCount, operation);
    WorkloadReport saves = result.saves();
    run.addFinding(
        saves.failedSaves() == 0
            && saves.commitP99Ms() <= MAX_P99_MILLIS
            && Set.of(OK, "OVERLOADED").containsAll(result.answers().elementSet()),
        "%s: %d failed saves, p99 %.0f ms (limit %.0f); answers %s%s",
        name,
        saves.failedSaves(),
        saves.commitP99Ms(),
        MAX_P99_MILLIS,
        result.answers(),
        saves.firstFailure() == null ? "" : "; " + saves.firstFailure());
    run.injector.waitUntilHealthy();
  }

  /** Runs operation once for each client, all at once, and returns the count of each answer. */
  static Multiset<String> runClients(int clientCount, Operation operation)
      throws ExecutionException, InterruptedException {
    List<Callable<String>> tasks = new ArrayList<>();
    for (int index = 0; index < clientCount; index++) {
      int clientIndex = index;
      tasks.add(() -> operation.runOnce(clientIndex));
    }
    Multiset<String> answers = ConcurrentHashMultiset.create();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<String> task : threads.invokeAll(tasks)) {
        answers.add(task.get());
      }
    }
    return answers;
  }

  /** Returns OK, the code of a refusal, the reason of an abort, or UNKNOWN. */
  String executeRequest(Request.Builder request) {
    Response response = client.execute(request.build()).join();
    if (response.hasRefusal()) {
      return response.getRefusal().getCode().name();
    }
    return switch (response.getOutcome().getStatus()) {
      case ABORTED -> request.hasAbort() ? OK : response.getOutcome().getReason().name();
      case UNKNOWN -> response.hasOutcome() ? "UNKNOWN" : OK;
      default -> OK;
    };
  }

  String commitSteps(List<Step> steps) {
    var commit = CommitRequest.newBuilder().setId(client.generateId(steps)).addAllSteps(steps);
    return executeRequest(Request.newBuilder().setCommit(commit));
  }

  /** Repeats request until its answer is OK. */
  static String repeatUntilServed(Operation request) throws IOException, InterruptedException {
    String answer = OK;
    for (int count = 0; count < MAX_SETUP_ATTEMPT_COUNT; count++) {
      answer = request.runOnce(0);
      if (answer.equals(OK)) {
        return answer;
      }
      Thread.sleep(REFUSAL_DELAY);
    }
    throw new CommandException("a request that prepares the scenario keeps failing as " + answer);
  }

  static ByteString createRandomValue(int sizeBytes) {
    byte[] value = new byte[sizeBytes];
    ThreadLocalRandom.current().nextBytes(value);
    return UnsafeByteOperations.unsafeWrap(value);
  }

  @Override
  public void close() {
    client.close();
  }
}
