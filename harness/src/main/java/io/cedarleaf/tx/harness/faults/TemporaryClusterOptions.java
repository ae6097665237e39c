package io.cedarleaf.tx.harness.faults;

import static picocli.CommandLine.Help.Visibility.NEVER;

import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The mixin for commands that start a temporary cluster. */
final class TemporaryClusterOptions {
  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      showDefaultValue = NEVER,
      description = "As for 'cluster start'. Default: free ports.")
  private Optional<Integer> basePort;

  TemporaryCluster createCluster(
      String commandName,
      int nodeCount,
      int shardCount,
      List<String> jvmOptions,
      OutputOptions output)
      throws IOException {
    return createCluster(commandName, nodeCount, shardCount, jvmOptions, List.of(), output);
  }

  TemporaryCluster createCluster(
      String commandName,
      int nodeCount,
      int shardCount,
      List<String> jvmOptions,
      List<String> nodeOptions,
      OutputOptions output)
      throws IOException {
    int port = basePort.orElseGet(() -> LocalCluster.Settings.findFreeBasePort(nodeCount));
    var settings = new LocalCluster.Settings(nodeCount, shardCount, port, jvmOptions, nodeOptions);
    var temporary = new TemporaryCluster(commandName, settings);
    output
        .getErr()
        .printf("Logs and data are in %s, and stay after a failure%n", temporary.getDirectory());
    return temporary;
  }
}
