package io.cedarleaf.tx.harness.faults;

import static picocli.CommandLine.Help.Visibility.NEVER;

import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.DurationConverter;
import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import io.cedarleaf.tx.client.ClientOptions;
import io.cedarleaf.tx.workload.Profile;
import io.cedarleaf.tx.workload.Workload;
import io.cedarleaf.tx.workload.WorkloadOptions;
import io.cedarleaf.tx.workload.WorkloadReport;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs load on a temporary cluster of real processes while its membership changes. */
@Command(
    name = "drill",
    sortOptions = false,
    description =
        "Start a temporary cluster, change its membership under load, and verify every record.")
public final class DrillCommand implements Callable<Integer> {
  /** Outlasts the first truncation of the logs, so that new replicas need snapshots. */
  private static final Duration WARM_UP = Duration.ofSeconds(35);

  /** The load runs undisturbed for this long after the warm-up, for comparison. */
  private static final int BASELINE_SECONDS = 5;

  private static final int MIN_NODE_COUNT = 3;

  /**
   * The result of a drill.
   *
   * @param baselineLowestPercent the commits of the worst second before the scenario, of the rate
   * @param lowestPercent the same from the start of the scenario to the end of the load
   */
  private record Result(
      Drill.Scenario scenario,
      double scenarioSeconds,
      double baselineLowestPercent,
      double lowestPercent,
      long clientErrors,
      WorkloadReport load,
      boolean passed) {}

  @Parameters(paramLabel = "SCENARIO", description = "One of ${COMPLETION-CANDIDATES}.")
  private Drill.Scenario scenario;

  @Option(
      names = "--duration",
      defaultValue = "90s",
      converter = DurationConverter.class,
      description = "How long the load runs. The drill fails if the scenario takes longer.")
  private Duration duration;

  @Option(names = "--rate", paramLabel = "N", description = "Saves per second, profile viral.")
  private int rate = 2_000;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      showDefaultValue = NEVER,
      description = "Node processes at the start. Default: 5 for rebuild, else 4.")
  private Optional<Integer> nodeCount;

  @Option(names = "--shards", paramLabel = "N", description = "Shards, with 3 replicas each.")
  private int shardCount = 60;

  @Mixin private TemporaryClusterOptions clusterOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, ExecutionException, InterruptedException {
    try (TemporaryCluster temporary =
        clusterOptions.createCluster("drill", getNodeCount(), shardCount, List.of(), output)) {
      temporary.getCluster().start(LocalCluster.START_TIMEOUT);
      Result result = runLoad(temporary);
      output.printResult(result, formatResult(result));
      if (result.passed()) {
        temporary.deleteDirectoryOnClose();
      }
      return result.passed() ? 0 : 1;
    }
  }

  private int getNodeCount() {
    int lostCount =
        switch (scenario) {
          case REBUILD -> 2;
          case DECOMMISSION -> 1;
          case GROW, RESTART -> 0;
        };
    int count = nodeCount.orElse(MIN_NODE_COUNT + Math.max(1, lostCount));
    if (count < MIN_NODE_COUNT + lostCount || duration.toSeconds() <= BASELINE_SECONDS) {
      throw new CommandException(
          "--nodes is %d and --duration is %d s; this scenario needs at least %d and %d s"
              .formatted(
                  count, duration.toSeconds(), MIN_NODE_COUNT + lostCount, BASELINE_SECONDS + 1));
    }
    return count;
  }

  private Result runLoad(TemporaryCluster temporary)
      throws IOException, ExecutionException, InterruptedException {
    WorkloadOptions options =
        new WorkloadOptions(Profile.VIRAL)
            .setRate(rate)
            .setPreload(false)
            .setWarmUp(WARM_UP)
            .setDuration(duration);
    ClientOptions clientOptions = temporary.getCluster().createClientOptions();
    Instant loadEndTime = Instant.now().plus(WARM_UP).plus(duration);
    Future<WorkloadReport> task =
        FaultsCommand.startTask(
            () -> Workload.runWorkload(clientOptions, options, output.getErr()::println));
    // The load's clock starts slightly later, so the baseline ends one second before the scenario.
    Thread.sleep(WARM_UP.plusSeconds(BASELINE_SECONDS + 2));
    Instant startTime = Instant.now();
    new Drill(temporary, line -> output.getErr().println(">>> " + line)).runScenario(scenario);
    Instant endTime = Instant.now();
    output.getErr().println(">>> The scenario has ended");
    WorkloadReport load = task.get();
    if (endTime.isAfter(loadEndTime)) {
      output.getErr().println("The scenario outlasted the load; pass a longer --duration");
    }
    long errorCount = load.failedSaves() + load.failedReads();
    List<WorkloadReport.Second> series = load.series();
    return new Result(
        scenario,
        Duration.between(startTime, endTime).toMillis() / 1e3,
        computeLowestPercent(series.subList(0, BASELINE_SECONDS)),
        computeLowestPercent(series.subList(BASELINE_SECONDS, series.size())),
        errorCount,
        load,
        load.verified()
            && load.committed() > 0
            && errorCount == 0
            && !endTime.isAfter(loadEndTime));
  }

  private double computeLowestPercent(List<WorkloadReport.Second> seconds) {
    return 100.0
        * seconds.stream().mapToLong(WorkloadReport.Second::commits).min().orElse(0)
        / rate;
  }

  private static String formatResult(Result result) {
    return String.format(
        Locale.ROOT,
        "%s%nScenario       %.1f s, %d client errors%n"
            + "Worst second   %.1f%% of the offered load; %.1f%% before the scenario%nThe drill %s",
        result.load().formatText(),
        result.scenarioSeconds(),
        result.clientErrors(),
        result.lowestPercent(),
        result.baselineLowestPercent(),
        result.passed() ? "passed" : "FAILED");
  }
}
