package io.cedarleaf.tx.harness.workload;

import io.cedarleaf.tx.cli.common.EndpointOptions;
import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Completes a run that several generators shared. */
@Command(
    name = "merge",
    description = "Merge the results of the generators of one run, and verify their counters.")
final class MergeCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "FILE", description = "Each generator's --result file.")
  private List<Path> resultFiles;

  @Mixin private ClockOptions clocks;
  @Mixin private EndpointOptions endpoints;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    return RunCommand.printReport(
        output,
        Workload.mergeResults(endpoints.createClientOptions(), resultFiles, clocks.tolerance));
  }
}
