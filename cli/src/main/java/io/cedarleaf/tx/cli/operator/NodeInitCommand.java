package io.cedarleaf.tx.cli.operator;

import io.cedarleaf.tx.server.bootstrap.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "init",
    description = {
      "Permit the first node of --peers to create a new, empty cluster.",
      "Run it once, before or after that node starts, and never from a service or boot script."
    })
final class NodeInitCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Option(
      names = "--data-directory",
      paramLabel = "DIRECTORY",
      required = true,
      description = "Of the first node of --peers, or of the only node.")
  private Path dataDirectory;

  @Override
  public Integer call() throws IOException {
    DataDirectory.requestFounding(dataDirectory);
    command
        .commandLine()
        .getOut()
        .printf(
            "If the node in %s is the first of its --peers, it creates a cluster once they all run.%n",
            dataDirectory);
    return 0;
  }
}
