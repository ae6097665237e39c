package io.cedarleaf.tx.harness.workload;

import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.client.ClientOptions;
import io.cedarleaf.tx.workload.history.CheckResult;
import io.cedarleaf.tx.workload.history.HistoryChecker;
import io.cedarleaf.tx.workload.history.random.RandomRun;
import io.cedarleaf.tx.workload.history.random.RandomWorkload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** The profile of the run command that tests correctness and measures nothing. */
final class RandomProfile {
  static final String NAME = "random";
  private static final int DEFAULT_SESSION_COUNT = 24;
  private static final List<String> SUPPORTED_OPTIONS =
      List.of(
          "--profile",
          "--concurrency",
          "--duration",
          "--seed",
          "--history",
          "--run-id",
          "--all-shards",
          "--stop-file",
          "--endpoints",
          "--credentials",
          "--json");

  private RandomProfile() {}

  /** Refuses the options of command that this profile would ignore. */
  static void checkOptions(CommandSpec command) {
    for (OptionSpec option : command.commandLine().getParseResult().matchedOptions()) {
      if (!SUPPORTED_OPTIONS.contains(option.longestName())) {
        throw new ParameterException(
            command.commandLine(),
            "profile random does not take %s; it takes %s"
                .formatted(option.longestName(), String.join(", ", SUPPORTED_OPTIONS)));
      }
    }
  }

  static RandomWorkload.Options createOptions(
      Optional<String> runId, long seed, Optional<Integer> concurrency) {
    return RandomWorkload.Options.create(
        runId.orElseGet(() -> UUID.randomUUID().toString().substring(24)),
        seed,
        concurrency.orElse(DEFAULT_SESSION_COUNT));
  }

  static CheckResult runAndCheck(
      ClientOptions clientOptions,
      RandomWorkload.Options options,
      Duration duration,
      boolean onAllShards,
      Optional<Path> stopFile,
      Optional<Path> historyFile)
      throws IOException {
    BooleanSupplier isStopped = () -> stopFile.filter(Files::exists).isPresent();
    if (isStopped.getAsBoolean()) {
      throw new CommandException("stop file " + stopFile.orElseThrow() + " exists");
    }
    Path file =
        historyFile.isPresent() ? historyFile.get() : Files.createTempFile("cedartx-", ".history");
    try {
      return HistoryChecker.checkHistory(
          RandomRun.recordHistory(clientOptions, options, duration, file, onAllShards, isStopped));
    } finally {
      if (historyFile.isEmpty()) {
        Files.delete(file);
      }
    }
  }
}
