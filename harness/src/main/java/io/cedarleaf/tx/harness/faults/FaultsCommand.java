package io.cedarleaf.tx.harness.faults;

import static picocli.CommandLine.Help.Visibility.NEVER;

import com.google.common.base.Throwables;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.DurationConverter;
import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import io.cedarleaf.tx.client.ClientOptions;
import io.cedarleaf.tx.workload.Profile;
import io.cedarleaf.tx.workload.Workload;
import io.cedarleaf.tx.workload.WorkloadOptions;
import io.cedarleaf.tx.workload.WorkloadReport;
import io.cedarleaf.tx.workload.history.CheckResult;
import io.cedarleaf.tx.workload.history.History;
import io.cedarleaf.tx.workload.history.HistoryChecker;
import io.cedarleaf.tx.workload.history.random.RandomRun;
import io.cedarleaf.tx.workload.history.random.RandomWorkload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs load on a temporary cluster of real processes while it injects faults. */
@Command(
    name = "faults",
    sortOptions = false,
    subcommands = ScenarioCommand.class,
    description =
        "Start a temporary cluster, inject faults under load, then verify every record and check"
            + " the history.")
public final class FaultsCommand implements Callable<Integer> {
  private static final Duration WARM_UP = Duration.ofSeconds(4);
  private static final Duration FAULT_INTERVAL = Duration.ofSeconds(2);
  private static final int MIN_FAULT_MILLIS = 100;

  /** The two histories come from one process, but each reads the wall clock once. */
  static final Duration CLOCK_TOLERANCE = Duration.ofMillis(50);

  @Option(
      names = "--faults",
      paramLabel = "FAULT",
      split = ",",
      showDefaultValue = NEVER,
      description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
  private List<Fault> faults = List.of(Fault.values());

  @Option(
      names = "--duration",
      defaultValue = "2m",
      converter = DurationConverter.class,
      description = "How long to keep starting faults.")
  private Duration duration;

  @Option(
      names = "--max-fault-duration",
      paramLabel = "<duration>",
      defaultValue = "5s",
      converter = DurationConverter.class,
      description = "Each fault lasts a random time up to this.")
  private Duration maxFaultDuration;

  @Option(names = "--seed", description = "Seed of the fault schedule and the load.")
  private long seed = 1;

  @Option(names = "--rate", paramLabel = "N", description = "Saves per second, profile cedarleaf.")
  private int rate = 2_000;

  @Option(names = "--sessions", paramLabel = "N", description = "Sessions of the profile random.")
  private int sessionCount = 24;

  @Option(names = "--nodes", paramLabel = "N", description = "Node processes; at least 3.")
  private int nodeCount = 3;

  @Option(names = "--shards", paramLabel = "N", description = "Shards, with 3 replicas each.")
  private int shardCount = 60;

  @Mixin private TemporaryClusterOptions clusterOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, ExecutionException, InterruptedException {
    if (nodeCount < 3) {
      throw new CommandException("--nodes is " + nodeCount + "; faults need at least 3");
    }

    var randomOptions = RandomWorkload.Options.create("random", seed, sessionCount);
    WorkloadOptions saveOptions =
        new WorkloadOptions(Profile.CEDARLEAF)
            .setRate(rate)
            .setSeed(seed)
            .setPreload(false)
            .setWarmUp(WARM_UP)
            .setDuration(duration.plus(maxFaultDuration));
    try (TemporaryCluster temporary =
            clusterOptions.createCluster("faults", nodeCount, shardCount, List.of(), output);
        var proxies = new PeerProxies(temporary.getCluster().getPeerBindAddresses())) {
      LocalCluster cluster = temporary.getCluster();
      cluster.setPeerAddresses(proxies.getAddresses());
      cluster.start(LocalCluster.START_TIMEOUT);
      boolean verified =
          runLoad(cluster, proxies, temporary.getDirectory(), saveOptions, randomOptions);
      if (verified) {
        temporary.deleteDirectoryOnClose();
      }
      return verified ? 0 : 1;
    }
  }

  private boolean runLoad(
      LocalCluster cluster,
      PeerProxies proxies,
      Path directory,
      WorkloadOptions saveOptions,
      RandomWorkload.Options randomOptions)
      throws IOException, ExecutionException, InterruptedException {
    ClientOptions clientOptions = cluster.createClientOptions();
    Path saveFile = directory.resolve("cedarleaf.history");
    Path randomFile = directory.resolve("random.history");
    saveOptions.setHistoryFile(saveFile);
    Duration loadDuration = WARM_UP.plus(duration).plus(maxFaultDuration);
    Instant loadEndTime = Instant.now().plus(loadDuration);
    Future<WorkloadReport> saves =
        startTask(() -> Workload.runWorkload(clientOptions, saveOptions, this::printProgress));
    Future<History> randomHistory =
        startTask(
            () -> RandomRun.recordHistory(clientOptions, randomOptions, loadDuration, randomFile));
    Thread.sleep(WARM_UP);
    var injector = new FaultInjector(cluster, proxies);
    List<FaultImpact.Injection> injections = injectFaults(injector, List.of(saves, randomHistory));
    WorkloadReport load = saves.get();
    String randomFailure = waitForFailure(randomHistory);
    List<History> histories = List.of(History.ofFile(saveFile), History.ofFile(randomFile));
    injector.waitUntilHealthy();
    cluster.kill();
    printProgress("Checking the histories");
    CheckResult check = HistoryChecker.checkHistories(histories, CLOCK_TOLERANCE);
    var impact =
        FaultImpact.summarizeFaults(injections, histories.getFirst(), shardCount, loadEndTime);
    FaultReport report = FaultReport.create(seed, impact, load, randomFailure, check);
    output.printResult(report, report.formatText(check));
    return report.verified();
  }

  /** Injects the selected faults in shuffled rounds, until duration has passed or a load ends. */
  private List<FaultImpact.Injection> injectFaults(FaultInjector injector, List<Future<?>> loads)
      throws IOException, InterruptedException {
    var random = new SplittableRandom(seed);
    List<FaultImpact.Injection> injections = new ArrayList<>();
    List<Fault> round = new ArrayList<>();
    List<Integer> nodeIds = new ArrayList<>(IntStream.range(0, nodeCount).boxed().toList());
    Instant endTime = Instant.now().plus(duration);
    while (Instant.now().isBefore(endTime) && loads.stream().noneMatch(Future::isDone)) {
      if (round.isEmpty()) {
        round.addAll(faults);
        Collections.shuffle(round, random);
      }
      Fault fault = round.removeLast();
      Collections.shuffle(nodeIds, random);
      long maxMillis = Math.max(MIN_FAULT_MILLIS, maxFaultDuration.toMillis());
      Duration faultDuration = Duration.ofMillis(random.nextLong(MIN_FAULT_MILLIS, maxMillis + 1));
      printProgress(
          ">>> %s, node %d, %d ms".formatted(fault, nodeIds.getFirst(), faultDuration.toMillis()));
      Instant startTime = Instant.now();
      injector.injectFault(fault, nodeIds, faultDuration);
      Instant faultEndTime = Instant.now();
      injector.waitUntilHealthy();
      injections.add(
          new FaultImpact.Injection(
              fault,
              nodeIds.getFirst(),
              startTime,
              Duration.between(startTime, faultEndTime),
              Duration.between(faultEndTime, Instant.now())));
      printProgress(">>> recovered");
      Thread.sleep(FAULT_INTERVAL);
    }
    return injections;
  }

  private void printProgress(String line) {
    output.getErr().println(line);
  }

  /** Waits until task ends. Returns its failure, or null if it succeeded. */
  private static @Nullable String waitForFailure(Future<?> task) throws InterruptedException {
    try {
      task.get();
      return null;
    } catch (ExecutionException e) {
      return Throwables.getRootCause(e).toString();
    }
  }

  static <T> Future<T> startTask(Callable<T> callable) {
    var task = new FutureTask<>(callable);
    Thread.ofPlatform().daemon().name("faults-load").start(task);
    return task;
  }
}
