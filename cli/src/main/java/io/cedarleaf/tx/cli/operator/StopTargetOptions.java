package io.cedarleaf.tx.cli.operator;

import static picocli.CommandLine.Help.Visibility.NEVER;

import io.cedarleaf.tx.cli.common.EndpointOptions;
import io.cedarleaf.tx.cli.common.TerminalText;
import io.cedarleaf.tx.server.diagnosis.NodeSelection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin for commands that act on one node of a running cluster, or on all nodes of a zone. */
final class StopTargetOptions {
  private static final class Target {
    @Option(
        names = "--node",
        paramLabel = "ID",
        description = "As in 'status'.",
        showDefaultValue = NEVER)
    private int nodeId;

    @Option(names = "--zone", paramLabel = "ZONE", description = "All nodes of this zone at once.")
    private @Nullable String zone;
  }

  @ArgGroup(multiplicity = "1")
  private Target target = new Target();

  @Mixin private EndpointOptions endpoints;

  NodeMaintenance createMaintenance(Consumer<String> progress) {
    var admin = new AdminClient(endpoints);
    NodeSelection selection =
        target.zone == null
            ? NodeSelection.ofNode(target.nodeId)
            : admin.fetchClusterStatus(endpoints.getEndpoints()).selectZone(target.zone);
    return new NodeMaintenance(admin, endpoints.getEndpoints(), selection, progress);
  }

  /** Returns the subject of a sentence about the target. */
  String formatSubject() {
    return target.zone == null
        ? "Node " + target.nodeId
        : "Zone " + TerminalText.escapeText(target.zone);
  }

  /** Returns the JSON properties that name selection, in a map to which a command adds others. */
  Map<String, @Nullable Object> createResult(NodeSelection selection) {
    Map<String, @Nullable Object> result = new LinkedHashMap<>();
    if (target.zone == null) {
      result.put("node_id", target.nodeId);
    } else {
      result.put("zone", target.zone);
      result.put("node_ids", selection.nodeIds());
    }
    return result;
  }
}
