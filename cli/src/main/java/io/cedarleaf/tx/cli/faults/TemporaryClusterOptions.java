package io.cedarleaf.tx.cli.faults;

import static picocli.CommandLine.Help.Visibility.NEVER;

import io.cedarleaf.tx.cli.operator.LocalCluster;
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

  LocalCluster.Settings createSettings(int nodeCount, int shardCount, List<String> jvmOptions) {
    int port = basePort.orElseGet(() -> LocalCluster.Settings.findFreeBasePort(nodeCount));
    return new LocalCluster.Settings(nodeCount, shardCount, port, jvmOptions, List.of());
  }
}
