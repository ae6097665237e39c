package io.cedarleaf.tx.cli.operator;

import static picocli.CommandLine.Help.Visibility.NEVER;

import io.cedarleaf.tx.cli.common.EndpointOptions;
import java.util.function.Consumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin for commands that act on one node of a running cluster. */
final class TargetNodeOptions {
  @Option(
      names = "--node",
      paramLabel = "ID",
      required = true,
      description = "As in 'status'.",
      showDefaultValue = NEVER)
  private int nodeId;

  @Mixin private EndpointOptions endpoints;

  int getNodeId() {
    return nodeId;
  }

  NodeMaintenance createMaintenance(Consumer<String> progress) {
    return new NodeMaintenance(
        new AdminClient(endpoints), endpoints.getEndpoints(), nodeId, progress);
  }
}
