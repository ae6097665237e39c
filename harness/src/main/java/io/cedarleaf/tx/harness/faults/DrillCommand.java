package io.cedarleaf.tx.harness.faults;

import static picocli.CommandLine.Help.Visibility.NEVER;

import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.DurationConverter;
import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.workload.Profile;
import io.cedarleaf.tx.workload.Workload;
import io.cedarleaf.tx.workload.WorkloadOptions;
import io.cedarleaf.tx.workload.WorkloadReport;
import io.cedarleaf.tx.workload.history.CheckResult;
import io.cedarleaf.tx.workload.history.History;
import io.cedarleaf.tx.workload.history.HistoryChecker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Measures what the failure, restart or replacement of one machine costs a loaded cluster. */
@Command(
    name = "drill",
    sortOptions = false,
    description =
        "Start a temporary cluster, and apply each event under load. Exits with 1 if a save fails,"
            + " a shard pauses for over 1 s, the p99 needs over 5 s to recover, a restart takes over 10 s,"
            + " or a history is wrong.")
public final class DrillCommand implements Callable<Integer> {
  /** Outlasts the compilation of the nodes' code, and the first truncation of their logs. */
  private static final Duration FIRST_WARM_UP = Duration.ofSeconds(35);

  private static final Duration WARM_UP = Duration.ofSeconds(3);
  private static final Duration CAPACITY_DURATION = Duration.ofSeconds(10);
  private static final int CLOSED_LOOP_CLIENTS_PER_NODE = 512;
  private static final int MIN_NODE_COUNT = 3;
  private static final int LARGE_NODE_COUNT = 9;

  /** A local cluster has no warm-up by default, but a production node has this one. */
  private static final String WARM_UP_OPTION = "--warm-up=15s";

  /** As on a production node, the heap is fixed and touched at the start. */
  private static final List<String> DEFAULT_JVM_OPTIONS =
      List.of("-Xms1g", "-Xmx1g", "-XX:+AlwaysPreTouch", "-XX:ActiveProcessorCount=2");

  private record Report(int rate, List<DrillResult> events, boolean passed) {}

  @Parameters(
      paramLabel = "EVENT",
      showDefaultValue = NEVER,
      description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
  private List<DrillEvent> events = List.of(DrillEvent.values());

  @Option(
      names = "--targets",
      paramLabel = "LEADER",
      split = ",",
      description = "Aim each event at the leader of the viral counter, of the oracle, or both.")
  private List<DrillEvent.Target> targets = List.of(DrillEvent.Target.values());

  @Option(
      names = "--duration",
      defaultValue = "10s",
      converter = DurationConverter.class,
      description = "How long each fault lasts.")
  private Duration duration;

  @Option(
      names = "--rate",
      paramLabel = "N",
      showDefaultValue = NEVER,
      description =
          "Saves per second, profile cedarleaf. Default: 60%% of the measured closed-loop"
              + " capacity, or 70%% with 9 nodes or more.")
  private Optional<Integer> rate;

  @Option(names = "--nodes", paramLabel = "N", description = "Node processes at the start.")
  private int nodeCount = MIN_NODE_COUNT;

  @Option(names = "--shards", paramLabel = "N", description = "Shards, with 3 replicas each.")
  private int shardCount = 60;

  @Option(
      names = "--node-cpus",
      paramLabel = "LIST",
      split = ":",
      showDefaultValue = NEVER,
      description = "Pin each node in turn to these CPUs with taskset, such as 0-1:2-3:4-5.")
  private List<String> nodeCpus = List.of();

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "For the JVM of every node. Repeatable.")
  private List<String> jvmOptions = DEFAULT_JVM_OPTIONS;

  @Mixin private TemporaryClusterOptions clusterOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, ExecutionException, InterruptedException {
    if (nodeCount < MIN_NODE_COUNT) {
      throw new CommandException(
          "--nodes is %d; expected at least %d".formatted(nodeCount, MIN_NODE_COUNT));
    }
    rate.ifPresent(each -> createLoad().setRate(each)); // Refuses a wrong rate before the start.
    try (TemporaryCluster temporary =
            clusterOptions.createCluster(
                "drill", nodeCount, shardCount, jvmOptions, List.of(WARM_UP_OPTION), output);
        var drill = new Drill(temporary, nodeCpus)) {
      drill.startCluster(events);
      int saveRate = warmUpAndChooseRate(temporary);
      List<DrillResult> results = new ArrayList<>();
      for (DrillEvent event : events) {
        for (DrillEvent.Target target : event.ignoresTarget() ? targets.subList(0, 1) : targets) {
          results.add(runEvent(temporary, drill, event, target, saveRate));
          printProgress(DrillResult.HEADER + "\n" + results.getLast().formatRow());
        }
      }
      var report = new Report(saveRate, results, results.stream().allMatch(DrillResult::passed));
      output.printResult(report, formatReport(report));
      if (report.passed()) {
        temporary.deleteDirectoryOnClose();
      }
      return report.passed() ? 0 : 1;
    }
  }

  private int warmUpAndChooseRate(TemporaryCluster temporary)
      throws IOException, InterruptedException {
    WorkloadOptions options = createLoad().setWarmUp(FIRST_WARM_UP).setDuration(CAPACITY_DURATION);
    rate.ifPresentOrElse(
        options::setRate, () -> options.setConcurrency(CLOSED_LOOP_CLIENTS_PER_NODE * nodeCount));
    WorkloadReport report =
        Workload.runWorkload(
            temporary.getCluster().createClientOptions(), options, this::printProgress);
    if (!report.verified()) {
      throw new CommandException(
          "the load before the first event is wrong\n" + report.formatText());
    }
    double share = nodeCount < LARGE_NODE_COUNT ? 0.6 : 0.7;
    return rate.orElse((int) (share * report.committedPerSecond()));
  }

  /** Each event has a load and a history of its own, so that the checker's memory is bounded. */
  private DrillResult runEvent(
      TemporaryCluster temporary,
      Drill drill,
      DrillEvent event,
      DrillEvent.Target target,
      int saveRate)
      throws IOException, ExecutionException, InterruptedException {
    drill.prepareEvent(event);
    Path historyFile = Files.createTempFile(temporary.getDirectory(), event + "-", ".history");
    Path stopFile = historyFile.resolveSibling(historyFile.getFileName() + ".stop");
    WorkloadOptions options =
        createLoad()
            .setRate(saveRate)
            .setWarmUp(WARM_UP)
            .setDuration(duration.plusMinutes(20))
            .setHistoryFile(historyFile)
            .setStopFile(stopFile);
    // The load prints one line a second.
    var baseline = new CountDownLatch((int) WARM_UP.plus(DrillResult.BASELINE).toSeconds());
    Future<WorkloadReport> task =
        FaultsCommand.startTask(
            () ->
                Workload.runWorkload(
                    temporary.getCluster().createClientOptions(),
                    options,
                    line -> {
                      printProgress(line);
                      baseline.countDown();
                    }));
    while (!baseline.await(1, TimeUnit.SECONDS)) {
      if (task.isDone()) {
        throw new CommandException("the load ended early\n" + task.get().formatText());
      }
    }
    printProgress(">>> %s of the %s leader at %s".formatted(event, target, Instant.now()));
    Drill.Steps steps = drill.runEvent(event, target, duration);
    Instant recoveryTime = Instant.now();
    printProgress(">>> The cluster has recovered");
    drill.waitForReturnOfLeaders();
    if (event == DrillEvent.POWER_CUT) {
      // The rate must also stay up beyond its limit.
      Instant limitTime = steps.times().getLast().plus(DrillResult.MAX_POWER_CUT_RECOVERY);
      Thread.sleep(Duration.between(Instant.now(), limitTime));
    }
    Thread.sleep(DrillResult.MAX_RECOVERY.plus(WARM_UP));
    Instant endTime = Instant.now();
    Files.createFile(stopFile);
    WorkloadReport load = task.get();
    History history = History.ofFile(historyFile);
    CheckResult check =
        HistoryChecker.checkHistories(List.of(history), FaultsCommand.CLOCK_TOLERANCE);
    DrillResult result =
        DrillResult.create(
            event,
            target,
            steps,
            recoveryTime,
            endTime,
            saveRate,
            load,
            history,
            check.isValidAndComplete());
    if (result.verified()) {
      Files.delete(historyFile);
    } else {
      printProgress(load.formatText() + "\nHistory " + check.formatReport());
    }
    return result;
  }

  private static WorkloadOptions createLoad() {
    return new WorkloadOptions(Profile.CEDARLEAF).setPreload(false);
  }

  private void printProgress(String line) {
    output.getErr().println(line);
  }

  private static String formatReport(Report report) {
    return "%s\n%s\nThe drill %s at %d saves/s"
        .formatted(
            DrillResult.HEADER,
            report.events().stream().map(DrillResult::formatRow).collect(Collectors.joining("\n")),
            report.passed() ? "passed" : "FAILED",
            report.rate());
  }
}
