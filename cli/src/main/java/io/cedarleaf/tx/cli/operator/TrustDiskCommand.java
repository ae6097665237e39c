package io.cedarleaf.tx.cli.operator;

import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.cli.CommandException;
import io.cedarleaf.tx.cli.ConfirmationOptions;
import io.cedarleaf.tx.cli.EndpointOptions;
import io.cedarleaf.tx.cli.OutputOptions;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "trust-disk",
    description =
        "Declare the disk of a recovering node current, so that it votes again although another"
            + " replica is gone. Loses commits if the disk is old or empty.")
final class TrustDiskCommand implements Callable<Integer> {
  private record Result(int nodeId, List<Integer> trustedGroups) {}

  @Mixin private EndpointOptions endpoints;
  @Mixin private OutputOptions output;
  @Mixin private ConfirmationOptions confirmation;

  @Override
  public Integer call() {
    if (endpoints.getEndpoints().size() != 1) {
      throw new CommandException(
          "--endpoints must name exactly one node, but is " + endpoints.getEndpoints());
    }
    String endpoint = endpoints.getEndpoints().getFirst();
    var admin = new AdminClient(endpoints);
    NodeStatus status = admin.fetchNodeStatus(endpoint);
    List<ReplicaStatus> recovering =
        status.getReplicasList().stream().filter(ReplicaStatus::getRecovering).toList();
    var result =
        new Result(status.getNodeId(), recovering.stream().map(ReplicaStatus::getGroup).toList());
    if (recovering.isEmpty()) {
      output.printResult(
          result, "Node %d has no recovering replica; nothing changed.".formatted(result.nodeId()));
      return 0;
    }
    output
        .getErr()
        .printf(
            """
            Node %d has %d recovering replicas, %d of them with an empty log.
            If it only restarted, with its disk intact, trusting the disk loses nothing.
            If its disk was wiped, replaced or restored from a copy, commits that only this node
            and the missing node held are lost for good, and transactions can be left half applied.
            """,
            result.nodeId(),
            recovering.size(),
            recovering.stream().filter(replica -> replica.getLastIndex() == 0).count());
    confirmation.requireConfirmation();
    admin.trustDisk(endpoint);
    output.printResult(result, "Declared the disk of node %d current.".formatted(result.nodeId()));
    return 0;
  }
}
