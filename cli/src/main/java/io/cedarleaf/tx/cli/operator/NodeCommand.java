package io.cedarleaf.tx.cli.operator;

import picocli.CommandLine.Command;

/** The group of commands that concern a single node. */
@Command(
    name = "node",
    description = "Run, drain, remove or repair one node.",
    subcommands = {
      NodeInitCommand.class,
      NodeStartCommand.class,
      DrainCommand.class,
      SafeToStopCommand.class,
      DecommissionCommand.class,
      TrustDiskCommand.class
    })
public final class NodeCommand {}
