package io.cedarleaf.tx.harness.workload;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.DurationConverter;
import io.cedarleaf.tx.cli.common.EndpointOptions;
import io.cedarleaf.tx.cli.common.JavaCommands;
import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.workload.SettlementObserver;
import io.cedarleaf.tx.workload.StrandedTransactions;
import java.io.IOException;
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
import picocli.CommandLine.Spec;

/** Strands intents on a running cluster. The client to kill is this command in a child process. */
@Command(
    name = "strand",
    description =
        "Stage intents from a child process, kill it, and time and verify the settlement.")
final class StrandCommand implements Callable<Integer> {
  private static final String READY_LINE = "ready";

  @Spec private CommandSpec command;

  @Option(
      names = "--intents",
      paramLabel = "N",
      defaultValue = "50000",
      description = "Staged intents to leave behind.")
  private int intentCount;

  @Option(
      names = "--lifetime",
      paramLabel = "<duration>",
      defaultValue = "20s",
      converter = DurationConverter.class,
      description = "From the start until all intents expire. Staging must end within it.")
  private Duration lifetime;

  /** Set only in the child process. */
  @Option(names = "--child-deadline", hidden = true)
  private Optional<Instant> childDeadline;

  @Mixin private EndpointOptions endpoints;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var client = CedartxClient.connect(endpoints.createClientOptions())) {
      ShardMap shardMap = ShardMap.of(client.asBlocking().getClusterMap());
      Instant deadline = childDeadline.orElseGet(() -> Instant.now().plus(lifetime));
      var transactions = StrandedTransactions.create(intentCount, deadline, shardMap);
      if (childDeadline.isPresent()) {
        transactions.sendTransactions(client, () -> output.getOut().println(READY_LINE));
        return ExitCode.OK;
      }
      var observer = new SettlementObserver(client);
      runAndKillChild(deadline);
      SettlementObserver.Report report = observer.observeSettlement(transactions);
      output.printResult(report, report.formatText());
      return report.verified() && report.removedMs() != null ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  private void runAndKillChild(Instant deadline) throws IOException, InterruptedException {
    List<String> arguments = JavaCommands.createJavaCommand(List.of());
    arguments.addAll(command.root().commandLine().getParseResult().expandedArgs());
    arguments.add("--child-deadline=" + deadline);
    Process child =
        new ProcessBuilder(arguments).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    try {
      if (child.inputReader().lines().noneMatch(READY_LINE::equals)) {
        throw new CommandException(
            "the child process exited with code %d before it had staged %d intents"
                .formatted(child.waitFor(), intentCount));
      }
    } finally {
      child.destroyForcibly().waitFor();
    }
  }
}
