package io.cedarleaf.tx.harness.workload;

import io.cedarleaf.tx.harness.paths.PathsCommand;
import picocli.CommandLine.Command;

/** The parent of the load generator's commands. */
@Command(
    name = "workload",
    description = "Generate load and verify the results.",
    subcommands = {
      RunCommand.class,
      MergeCommand.class,
      ReportCommand.class,
      CheckCommand.class,
      LoadCommand.class,
      LeadersCommand.class,
      StrandCommand.class,
      PathsCommand.class,
    })
public final class WorkloadCommand {}
