package io.cedarleaf.tx.harness.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static picocli.CommandLine.Help.Visibility.NEVER;

import io.cedarleaf.tx.cli.common.DurationConverter;
import io.cedarleaf.tx.cli.common.EndpointOptions;
import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.client.ClientOptions;
import io.cedarleaf.tx.workload.Profile;
import io.cedarleaf.tx.workload.Workload;
import io.cedarleaf.tx.workload.WorkloadOptions;
import io.cedarleaf.tx.workload.WorkloadReport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs one load generator. */
@Command(
    name = "run",
    sortOptions = false,
    description = "Run load, then verify every record that it touched.")
final class RunCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Option(
      names = "--profile",
      required = true,
      description =
          "cedarleaf, cedarleaf-text, uniform, zipf, viral, hot-counter, contended or random.")
  private String profile;

  @Option(
      names = "--rate",
      paramLabel = "N",
      showDefaultValue = NEVER,
      split = ",",
      description =
          "Open loop: N saves per second. Several rates run in turn, each for --duration.")
  private List<Integer> rates = List.of();

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      showDefaultValue = NEVER,
      description = "Closed loop: N clients.")
  private Optional<Integer> concurrency;

  @Option(
      names = "--duration",
      defaultValue = "30s",
      converter = DurationConverter.class,
      description = "Length of the measured window.")
  private Duration duration;

  @Option(
      names = "--warm-up",
      paramLabel = "<duration>",
      defaultValue = "5s",
      converter = DurationConverter.class,
      description = "Load before the measured window: verified, but not measured.")
  private Duration warmUp;

  @Option(names = "--seed", defaultValue = "1", description = "Seed of the traffic and values.")
  private long seed;

  @Option(
      names = "--users",
      paramLabel = "N",
      showDefaultValue = NEVER,
      description = "Active users. Default: 2,000,000 for cedarleaf, otherwise 200,000.")
  private Optional<Integer> userCount;

  @Option(
      names = "--preload",
      negatable = true,
      showDefaultValue = NEVER,
      description = "Create each active user's note first. Default for uniform, zipf and viral.")
  private Optional<Boolean> preload;

  @Option(
      names = "--read-rate",
      paramLabel = "N",
      showDefaultValue = NEVER,
      description =
          "Additional snapshot reads of the hot counter per second."
              + " Default: 1,000 for hot-counter, otherwise 0.")
  private Optional<Integer> readRate;

  @Option(
      names = "--viral-rate",
      paramLabel = "N",
      showDefaultValue = NEVER,
      description =
          "Hold the hot counter at N adds per second from all generators, and send further saves to further sets of counters.")
  private Optional<Integer> viralRate;

  @Option(
      names = "--all-shards",
      description = "For random: use keys on every shard, most often on the hot counter's.")
  private boolean onAllShards;

  // Off because it concentrates coordination on a hot counter's shard. See journal/home-shard.md.
  @Option(
      names = "--home-on-counter",
      description =
          "Put each save's status record on its counter's shard instead of its note's, so that"
              + " readers of the counter depend on no other shard.")
  private boolean homeOnCounter;

  @Option(
      names = "--threads",
      paramLabel = "N",
      showDefaultValue = NEVER,
      description = "Sending threads, each with its own connections. Default: as the load needs.")
  private Optional<Integer> threadCount;

  @Option(
      names = "--batch-delay",
      paramLabel = "<duration>",
      converter = DurationConverter.class,
      showDefaultValue = NEVER,
      description = "How long a request waits for others to share a packet. Default: 0.5 ms.")
  private Optional<Duration> batchDelay;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      showDefaultValue = NEVER,
      description = "The timeout of each request. Default: 10 s.")
  private Optional<Duration> timeout;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      showDefaultValue = NEVER,
      description = "Record every request and response, for 'workload check'.")
  private Optional<Path> historyFile;

  @Option(
      names = "--result",
      paramLabel = "FILE",
      showDefaultValue = NEVER,
      description = "Write this generator's result, for 'workload merge'.")
  private Optional<Path> resultFile;

  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      showDefaultValue = NEVER,
      description = "Write each second's figures during the run, for 'workload report'.")
  private Optional<Path> timelineFile;

  @Option(
      names = "--stop-file",
      paramLabel = "FILE",
      showDefaultValue = NEVER,
      description = "End the load early once FILE exists, and then verify.")
  private Optional<Path> stopFile;

  @Option(
      names = "--run-id",
      paramLabel = "ID",
      showDefaultValue = NEVER,
      description = "The item of every key. No earlier run may have used it. Default: random.")
  private Optional<String> runId;

  @Option(
      names = "--start-time",
      paramLabel = "TIME",
      showDefaultValue = NEVER,
      description =
          "When the warm-up begins, such as 2030-01-31T12:00:00Z. Default: once all generators are ready.")
  private Optional<Instant> startTime;

  @Mixin private GeneratorOptions generator;
  @Mixin private EndpointOptions endpoints;
  @Mixin private OutputOptions output;

  /** Prints report and returns the exit code. */
  static int printReport(OutputOptions output, WorkloadReport report) {
    output.printResult(report, report.formatText());
    return report.verified() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (profile.equals(RandomProfile.NAME)) {
      RandomProfile.checkOptions(command);
      return CheckReport.printResult(
          output,
          RandomProfile.runAndCheck(
              endpoints.createClientOptions(),
              RandomProfile.createOptions(runId, seed, concurrency),
              duration,
              onAllShards,
              stopFile,
              historyFile));
    }
    WorkloadOptions options;
    try {
      options = createOptions();
    } catch (IllegalArgumentException exception) {
      throw new ParameterException(command.commandLine(), exception.getMessage(), exception);
    }
    ClientOptions defaults = endpoints.createClientOptions();
    ClientOptions clientOptions = batchDelay.map(defaults::withBatchDelay).orElse(defaults);
    clientOptions = timeout.map(clientOptions::withTimeout).orElse(clientOptions);
    return printReport(
        output, Workload.runWorkload(clientOptions, options, output.getErr()::println));
  }

  private WorkloadOptions createOptions() {
    checkArgument(
        !onAllShards, "the profile is %s; only profile random takes --all-shards", profile);
    WorkloadOptions options =
        new WorkloadOptions(Profile.parseProfile(profile))
            .setDuration(duration)
            .setWarmUp(warmUp)
            .setSeed(seed)
            .setHomeOnCounter(homeOnCounter)
            .setGenerator(generator.index, generator.count);
    if (!rates.isEmpty()) {
      options.setRates(rates);
    }
    viralRate.ifPresent(options::setViralRate);
    timelineFile.ifPresent(options::setTimelineFile);
    stopFile.ifPresent(options::setStopFile);
    concurrency.ifPresent(options::setConcurrency);
    userCount.ifPresent(options::setUserCount);
    preload.ifPresent(options::setPreload);
    readRate.ifPresent(options::setReadRate);
    threadCount.ifPresent(options::setThreadCount);
    historyFile.ifPresent(options::setHistoryFile);
    resultFile.ifPresent(options::setResultFile);
    runId.ifPresent(options::setRunId);
    startTime.ifPresent(options::setStartTime);
    options.validateOptions();
    return options;
  }
}
