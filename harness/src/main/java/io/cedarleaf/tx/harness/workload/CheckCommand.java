package io.cedarleaf.tx.harness.workload;

import static picocli.CommandLine.Help.Visibility.NEVER;

import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.EndpointOptions;
import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.workload.history.CheckResult;
import io.cedarleaf.tx.workload.history.History;
import io.cedarleaf.tx.workload.history.HistoryChecker;
import io.cedarleaf.tx.workload.history.RecordedClients;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks history files. */
@Command(
    name = "check",
    description = "Check recorded histories for strict serializability and correct outcomes.")
final class CheckCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "The histories of all clients that wrote the run's keys.")
  private List<Path> files;

  @Option(
      names = "--complete",
      paramLabel = "NEW_FILE",
      showDefaultValue = NEVER,
      description =
          "First get every outcome and read every key from --endpoints, and record that in"
              + " NEW_FILE. This aborts the run's unfinished transactions.")
  private Optional<Path> completionFile;

  @Mixin private ClockOptions clocks;
  @Mixin private EndpointOptions endpoints;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    List<History> histories = new ArrayList<>(files.stream().map(History::ofFile).toList());
    if (completionFile.isPresent()) {
      Path file = completionFile.get();
      if (Files.exists(file)) {
        throw new CommandException("--complete needs a new file, but " + file + " exists");
      }
      try (var clients = new RecordedClients(endpoints.createClientOptions(), 1, file)) {
        clients.completeHistory(visitor -> histories.forEach(part -> part.forEachCall(visitor)));
      }
      histories.add(History.ofFile(file));
    }
    CheckResult result = HistoryChecker.checkHistories(histories, clocks.tolerance);
    if (!result.unresolvedIds().isEmpty() && completionFile.isEmpty()) {
      output.getErr().println("Some outcomes are missing; --complete gets them from the cluster.");
    }
    return CheckReport.printResult(output, result);
  }
}
