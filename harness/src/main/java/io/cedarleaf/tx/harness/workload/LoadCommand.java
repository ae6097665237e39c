package io.cedarleaf.tx.harness.workload;

import static picocli.CommandLine.Help.Visibility.NEVER;

import io.cedarleaf.tx.cli.common.EndpointOptions;
import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.workload.AccountLoader;
import io.cedarleaf.tx.workload.Profile;
import io.cedarleaf.tx.workload.WorkloadOptions;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Fills a cluster with the accounts of the cedarleaf profile. */
@Command(
    name = "load",
    description = "Write one note for each account, and verify a random sample of them.")
final class LoadCommand implements Callable<Integer> {
  @Option(
      names = "--accounts",
      paramLabel = "N",
      defaultValue = "30000000",
      description = "The accounts of all generators together.")
  private int accountCount;

  @Option(
      names = "--note-bytes",
      paramLabel = "N",
      showDefaultValue = NEVER,
      description = "The size of every note. Default: as in cedarleaf, with a mean of 2 KiB.")
  private Optional<Integer> noteBytes;

  @Mixin private GeneratorOptions generator;
  @Mixin private EndpointOptions endpoints;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    WorkloadOptions options =
        new WorkloadOptions(Profile.CEDARLEAF)
            .setRunId(AccountLoader.ITEM)
            .setUserCount(accountCount)
            .setGenerator(generator.index, generator.count);
    noteBytes.ifPresent(options::setNoteBytes);
    AccountLoader.Report report =
        AccountLoader.loadAccounts(
            endpoints.createClientOptions(), options, output.getErr()::println);
    output.printResult(report, report.formatText());
    return report.verified() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
