package io.cedarleaf.tx.harness;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.simulation.Simulation;
import io.cedarleaf.tx.simulation.SimulationResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs seeds of the deterministic simulation in parallel. */
@Command(
    name = "simulate",
    subcommands = SimulateScaleCommand.class,
    description = "Run simulated clusters under random faults, and check every guarantee.")
final class SimulateCommand implements Callable<Integer> {
  private static final Pattern SEED_RANGE = Pattern.compile("(\\d{1,18})(?:\\.\\.(\\d{1,18}))?");
  private static final int PROGRESS_INTERVAL_SEEDS = 1_000;

  /** traceDigest is the sum of the digests of the seeds; failures has one line per failed seed. */
  record Summary(
      long seedCount,
      String traceDigest,
      Map<Long, String> failures,
      Map<String, Long> eventCounts) {}

  @Spec private CommandSpec command;
  @Mixin private OutputOptions output;

  @Option(
      names = "--seeds",
      paramLabel = "FIRST..LAST",
      description = "An inclusive range, or one seed, whose faults are then printed too.")
  private String seeds = "1..100";

  @Option(names = "--threads", paramLabel = "COUNT", description = "Seeds to run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      paramLabel = "COUNT",
      description = "Start no more seeds after this many have failed.")
  private int maxFailureCount = 100;

  @Option(
      names = "--splits",
      hidden = true,
      description = "Double the shard count twice in each run.")
  private boolean splitsShards;

  private final Map<Long, String> failures = new TreeMap<>();
  private final Map<String, Long> eventCounts = new TreeMap<>();
  private long seedCount;
  private long traceDigest;

  @Override
  public Integer call() throws Exception {
    Matcher range = SEED_RANGE.matcher(seeds);
    checkUsage(range.matches(), "--seeds is '" + seeds + "'; expected SEED or FIRST..LAST");
    long firstSeed = Long.parseLong(range.group(1));
    long lastSeed = range.group(2) == null ? firstSeed : Long.parseLong(range.group(2));
    checkUsage(firstSeed <= lastSeed, "--seeds is '" + seeds + "'; FIRST must not exceed LAST");
    checkUsage(threadCount > 0, "--threads is " + threadCount + "; expected at least 1");
    checkUsage(
        maxFailureCount > 0, "--max-failures is " + maxFailureCount + "; expected at least 1");
    Summary summary = callWithoutNodeLogs(() -> runSeeds(firstSeed, lastSeed));
    output.printResult(summary, formatSummary(summary));
    return failures.isEmpty() ? 0 : 1;
  }

  /** The simulated nodes would warn about each injected fault. */
  static <T> T callWithoutNodeLogs(Callable<T> simulation) throws Exception {
    var logger = (Logger) LoggerFactory.getLogger("io.cedarleaf.tx");
    Level previousLevel = logger.getLevel();
    logger.setLevel(Level.OFF);
    try {
      return simulation.call();
    } finally {
      logger.setLevel(previousLevel);
    }
  }

  private Summary runSeeds(long firstSeed, long lastSeed)
      throws InterruptedException, ExecutionException {
    var nextSeed = new AtomicLong(firstSeed);
    Runnable worker =
        () -> {
          long seed = nextSeed.getAndIncrement();
          while (seed <= lastSeed
              && addResult(
                  splitsShards ? Simulation.runSeedWithSplits(seed) : Simulation.runSeed(seed),
                  firstSeed == lastSeed)) {
            seed = nextSeed.getAndIncrement();
          }
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      List<Future<?>> workers = new ArrayList<>();
      for (int index = 0; index < threadCount; index++) {
        workers.add(executor.submit(worker));
      }
      for (Future<?> future : workers) {
        future.get();
      }
    }
    return new Summary(seedCount, Long.toHexString(traceDigest), failures, eventCounts);
  }

  /** Returns whether to run more seeds. */
  private synchronized boolean addResult(SimulationResult result, boolean verbose) {
    seedCount++;
    traceDigest += result.traceDigest();
    result.eventCounts().forEach((name, count) -> eventCounts.merge(name, count, Long::sum));
    if (verbose) {
      output.getErr().print(result.description());
    }
    String failure = result.failure();
    if (failure != null) {
      String firstLine = failure.lines().findFirst().orElse("");
      failures.put(result.seed(), firstLine);
      output.getErr().printf("seed %d failed: %s%n", result.seed(), verbose ? failure : firstLine);
    }
    if (seedCount % PROGRESS_INTERVAL_SEEDS == 0) {
      output.getErr().printf("%d seeds run, %d failed%n", seedCount, failures.size());
    }
    output.getErr().flush();
    return failures.size() < maxFailureCount;
  }

  private static String formatSummary(Summary summary) {
    var text = new StringBuilder();
    summary
        .eventCounts()
        .forEach((name, count) -> text.append("%-32s %,15d%n".formatted(name, count)));
    text.append(
        "%d seeds run, %d failed; trace digest %s"
            .formatted(summary.seedCount(), summary.failures().size(), summary.traceDigest()));
    if (!summary.failures().isEmpty()) {
      text.append(
          "%nFailed seeds: %s%nFor details: cedartx simulate --seeds SEED"
              .formatted(summary.failures().keySet()));
    }
    return text.toString();
  }

  private void checkUsage(boolean condition, String message) {
    if (!condition) {
      throw new ParameterException(command.commandLine(), message);
    }
  }
}
