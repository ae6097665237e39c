package io.cedarleaf.tx.harness.paths;

import com.google.common.base.Suppliers;
import io.cedarleaf.tx.api.CounterBounds;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.cli.common.DurationConverter;
import io.cedarleaf.tx.cli.common.EndpointOptions;
import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.client.BlockingClient;
import io.cedarleaf.tx.client.CedartxClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Measures the kinds of request that the profiles of 'workload run' leave out. */
@Command(
    name = "paths",
    description = "Measure and verify each kind of request in turn. The records are not deleted.")
public final class PathsCommand implements Callable<Integer> {
  private static final int SAVE_CLIENT_COUNT = 512;
  private static final int SMALL_SAVE_RATE = 5_000;
  private static final int TRIMMED_SAVE_RATE = 2_000;
  private static final int WATCH_COUNT = 100_000;
  private static final long MAX_OUTSTANDING_BYTES = 256 << 20;

  /** The latency measurements come early, before large writes leave work in the background. */
  enum RequestPath {
    SAVE,
    UNLOADED_SAVE,
    UNLOADED_READ,
    SMALL_ALONE,
    BESIDE_LARGE_VALUE,
    BESIDE_MANY_STEPS,
    OWN_ID,
    HTTP,
    HTTP_GENERATED_ID,
    STAGED,
    SCAN,
    LOG_TAIL,
    MANY_STEPS,
    LARGE_VALUE,
    TRIMMED_SAVE,
    EXPIRING_SAVE,
    LOG_FORWARD,
    PAGE_FIRST,
    PAGE_LAST,
    PAGE_FIRST_REVERSE,
    PAGE_LAST_REVERSE,
    UNBOUNDED_ADD,
    BOUNDED_ADD,
    QUOTA_RACE,
    DELETE_SMALL_RANGE,
    DELETE_LARGE_RANGE,
    ONE_WATCH,
    MANY_WATCHES
  }

  /** serverCpuUs is per request, and includes the work for any background load. */
  record Result(String path, double perSecond, double p50Ms, double p99Ms, double serverCpuUs) {}

  @Parameters(
      paramLabel = "PATH",
      description = "${COMPLETION-CANDIDATES}. Default: up to LARGE_VALUE.")
  private List<RequestPath> paths = new ArrayList<>();

  @Option(names = "--duration", converter = DurationConverter.class, description = "Per path.")
  private Duration duration = Duration.ofSeconds(4);

  @Option(names = "--warm-up", converter = DurationConverter.class, description = "Per path.")
  private Duration warmUp = Duration.ofSeconds(4);

  @Mixin private EndpointOptions endpointOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws ExecutionException, InterruptedException {
    try (var client =
        CedartxClient.connect(
                endpointOptions
                    .createClientOptions()
                    .withMaxOutstanding(2 * WATCH_COUNT, MAX_OUTSTANDING_BYTES))
            .asBlocking()) {
      List<String> endpoints =
          client.getClusterMap().getNodesList().stream().map(n -> n.getClientAddress()).toList();
      var http = new HttpCommitter(endpoints, SAVE_CLIENT_COUNT);
      Supplier<String> largePartition = Suppliers.memoize(() -> Reads.writeLargePartition(client));
      for (RequestPath path :
          paths.isEmpty() ? EnumSet.range(RequestPath.SAVE, RequestPath.LARGE_VALUE) : paths) {
        Result result =
            measureLoads(path, createLoads(path, client, http, largePartition), client, endpoints);
        output.printResult(result, formatResult(result));
      }
    }
    return 0;
  }

  /** Returns the measured load, and then any that runs beside it. */
  private static List<Load> createLoads(
      RequestPath path,
      BlockingClient client,
      HttpCommitter http,
      Supplier<String> largePartition) {
    Saves.Committer direct = steps -> commitSteps(client, client.generateId(steps), steps);
    Saves.Committer ownId =
        steps -> commitSteps(client, TransactionIds.parseId("save-" + UUID.randomUUID()), steps);
    Saves.Committer httpOwnId = steps -> http.commitSteps(UUID.randomUUID().toString(), steps);
    Saves.Committer httpGeneratedId =
        steps -> http.commitSteps(TransactionIds.formatId(client.generateId(steps)), steps);
    Saves.Committer staged = steps -> stageAndCommit(client, steps);
    var small = new Saves(client, 1, 1024, direct);
    var largeValue = new Saves(client, 1, 1 << 20, direct);
    var manySteps = new Saves(client, 998, 100, direct);
    var pacedSmall = new Load(small, SAVE_CLIENT_COUNT, SMALL_SAVE_RATE);
    return switch (path) {
      case SAVE -> createClosedLoop(small, SAVE_CLIENT_COUNT);
      case OWN_ID -> createClosedLoop(new Saves(client, 1, 1024, ownId), SAVE_CLIENT_COUNT);
      case HTTP -> createClosedLoop(new Saves(client, 1, 1024, httpOwnId), SAVE_CLIENT_COUNT);
      case HTTP_GENERATED_ID ->
          createClosedLoop(new Saves(client, 1, 1024, httpGeneratedId), SAVE_CLIENT_COUNT);
      case STAGED -> createClosedLoop(new Saves(client, 1, 1024, staged), SAVE_CLIENT_COUNT);
      case LARGE_VALUE -> createClosedLoop(largeValue, 8);
      case MANY_STEPS -> createClosedLoop(manySteps, 8);
      case SCAN -> createClosedLoop(Reads.createScan(client), 8);
      case LOG_TAIL -> createClosedLoop(Reads.createLogTailRead(client), 64);
      case SMALL_ALONE -> List.of(pacedSmall);
      case BESIDE_LARGE_VALUE -> List.of(pacedSmall, new Load(largeValue, 4, 20));
      case BESIDE_MANY_STEPS -> List.of(pacedSmall, new Load(manySteps, 4, 20));
      case TRIMMED_SAVE ->
          List.of(
              new Load(
                  new Saves(client, 1, 1024, steps -> direct.commitSteps(addTrim(steps))),
                  SAVE_CLIENT_COUNT,
                  TRIMMED_SAVE_RATE));
      case EXPIRING_SAVE ->
          createClosedLoop(
              new Saves(client, 1, 1024, steps -> direct.commitSteps(addTtl(steps))),
              SAVE_CLIENT_COUNT);
      case LOG_FORWARD -> createClosedLoop(Reads.createForwardRead(client), 1);
      case PAGE_FIRST, PAGE_LAST, PAGE_FIRST_REVERSE, PAGE_LAST_REVERSE ->
          createClosedLoop(
              Reads.createPageScan(
                  client,
                  largePartition.get(),
                  /* isAtEnd= */ path == RequestPath.PAGE_LAST
                      || path == RequestPath.PAGE_LAST_REVERSE,
                  /* isReverse= */ path == RequestPath.PAGE_FIRST_REVERSE
                      || path == RequestPath.PAGE_LAST_REVERSE),
              1);
      case UNBOUNDED_ADD ->
          createClosedLoop(new Adds(client, CounterBounds.NONE), SAVE_CLIENT_COUNT);
      case BOUNDED_ADD ->
          createClosedLoop(new Adds(client, new CounterBounds(0, 1L << 40)), SAVE_CLIENT_COUNT);
      case QUOTA_RACE -> createClosedLoop(Adds.createQuotaRace(client), 1);
      case DELETE_SMALL_RANGE -> createClosedLoop(new RangeDeletions(client, 10), 1);
      case DELETE_LARGE_RANGE -> createClosedLoop(new RangeDeletions(client, 100_000), 1);
      case ONE_WATCH -> createClosedLoop(Watches.startWatches(client, 1), 1);
      case MANY_WATCHES -> createClosedLoop(Watches.startWatches(client, WATCH_COUNT), 8);
      case UNLOADED_SAVE -> createClosedLoop(small, 1);
      case UNLOADED_READ -> createClosedLoop(Reads.createNoteRead(client), 1);
    };
  }

  private static List<Load> createClosedLoop(Operation operation, int clientCount) {
    return List.of(new Load(operation, clientCount, 0));
  }

  /** The last step of a save is its append. */
  private static List<Step> addTrim(List<Step> save) {
    return Stream.concat(save.stream(), Stream.of(Steps.trimToNewest(save.getLast().getKey(), 100)))
        .toList();
  }

  private static List<Step> addTtl(List<Step> save) {
    return save.stream()
        .map(
            step ->
                step.hasExpectedVersion() ? step.toBuilder().setTtlSeconds(3_600).build() : step)
        .toList();
  }

  private static long commitSteps(BlockingClient client, TransactionId id, List<Step> steps) {
    return client.commit(id, steps).getCommitTimestamp();
  }

  /** Stages the steps one after another. */
  private static long stageAndCommit(BlockingClient client, List<Step> steps) {
    TransactionId id = client.generateId(steps);
    List<Step> digests =
        IntStream.range(0, steps.size())
            .mapToObj(index -> Steps.staged(client.stage(id, index, steps.get(index))))
            .toList();
    return commitSteps(client, id, digests);
  }

  private Result measureLoads(
      RequestPath path, List<Load> loads, BlockingClient client, List<String> endpoints)
      throws ExecutionException, InterruptedException {
    List<Load.Run> runs = loads.stream().map(load -> load.startRun(warmUp, duration)).toList();
    Thread.sleep(warmUp);
    long startNanos = System.nanoTime();
    long cpuNanos = -fetchServerCpuNanos(client, endpoints);
    Thread.sleep(duration);
    double windowSeconds = (System.nanoTime() - startNanos) / 1e9;
    cpuNanos += fetchServerCpuNanos(client, endpoints);
    for (Load.Run background : runs.subList(1, runs.size())) {
      background.collectLatencyNanos();
    }
    long[] latencyNanos = runs.getFirst().collectLatencyNanos();
    double perSecond = latencyNanos.length * 1e9 / duration.toNanos();
    return new Result(
        path.name().toLowerCase(Locale.ROOT),
        perSecond,
        getQuantileMillis(latencyNanos, 0.5),
        getQuantileMillis(latencyNanos, 0.99),
        cpuNanos / 1e3 / windowSeconds / perSecond);
  }

  private static double getQuantileMillis(long[] sortedNanos, double quantile) {
    return sortedNanos.length == 0
        ? Double.POSITIVE_INFINITY
        : sortedNanos[(int) (sortedNanos.length * quantile)] / 1e6;
  }

  private static long fetchServerCpuNanos(BlockingClient client, List<String> endpoints) {
    return endpoints.stream().mapToLong(e -> client.getNodeStatus(e).getCpuTimeNanos()).sum();
  }

  private static String formatResult(Result result) {
    return String.format(
        Locale.ROOT,
        "%-18s %6.0f/s  p50 %6.2f ms  p99 %6.2f ms  CPU %5.0f us",
        result.path(),
        result.perSecond(),
        result.p50Ms(),
        result.p99Ms(),
        result.serverCpuUs());
  }
}
