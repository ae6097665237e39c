package io.cedarleaf.tx.cli.operator;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.ConfirmationOptions;
import io.cedarleaf.tx.cli.common.EndpointOptions;
import io.cedarleaf.tx.cli.common.OutputOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "trust-disks",
    description =
        "Declare the disks of all running nodes current, so that their shards serve although a node"
            + " is gone. Loses commits if one of those disks is an old copy.")
final class TrustDisksCommand implements Callable<Integer> {
  private record Result(
      List<Integer> trustedNodes,
      List<Integer> missingNodes,
      List<Integer> refusedNodes,
      List<String> failures) {}

  @Mixin private EndpointOptions endpoints;
  @Mixin private OutputOptions output;
  @Mixin private ConfirmationOptions confirmation;

  @Override
  public Integer call() {
    var admin = new AdminClient(endpoints);
    NodeReplies replies = admin.fetchNodeReplies(admin.fetchClusterMap(endpoints.getEndpoints()));
    ClusterMap map = replies.map();
    Map<Integer, NodeStatus> statuses = replies.statuses();
    List<Integer> missingIds =
        map.getNodesList().stream()
            .filter(node -> node.getState() != MemberState.DECOMMISSIONED)
            .map(NodeDescriptor::getNodeId)
            .filter(id -> !statuses.containsKey(id))
            .toList();
    List<Integer> waitingIds =
        findStalledNodes(statuses, replica -> !TrustDiskCommand.isUntrustworthy(replica));
    if (!waitingIds.isEmpty()) {
      printWarning(waitingIds, missingIds, statuses);
      confirmation.requireConfirmation();
    }
    var result =
        new Result(
            new ArrayList<>(),
            missingIds,
            findStalledNodes(statuses, TrustDiskCommand::isUntrustworthy),
            new ArrayList<>());
    for (int nodeId : waitingIds) {
      try {
        admin.trustDisk(map.getNodes(nodeId).getClientAddress(), /* acceptDataLoss= */ false);
        result.trustedNodes().add(nodeId);
      } catch (CommandException e) {
        result.failures().add("Node %d: %s.".formatted(nodeId, e.getMessage()));
      }
    }
    output.printResult(result, formatResult(result));
    return result.refusedNodes().isEmpty() && result.failures().isEmpty() ? 0 : 1;
  }

  /** Returns the nodes with a recovering replica that has no leader and satisfies predicate. */
  private static List<Integer> findStalledNodes(
      Map<Integer, NodeStatus> statuses, Predicate<ReplicaStatus> predicate) {
    return statuses.entrySet().stream()
        .filter(
            node ->
                node.getValue().getReplicasList().stream()
                    .filter(replica -> replica.getRecovering() && replica.getLeaderId() < 0)
                    .anyMatch(predicate))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  private static String formatResult(Result result) {
    List<String> lines = new ArrayList<>();
    lines.add(
        result.trustedNodes().isEmpty()
            ? "No disk was trusted."
            : "Declared the disks of nodes %s current.".formatted(result.trustedNodes()));
    lines.addAll(result.failures());
    if (!result.refusedNodes().isEmpty()) {
      lines.add(
          ("Refused the replicas on nodes %s that have lost data or are damaged or inconsistent. If"
                  + " their shards stay unavailable, follow 'cedartx status'.")
              .formatted(result.refusedNodes()));
    }
    return String.join("\n", lines);
  }

  private void printWarning(
      List<Integer> waitingIds, List<Integer> missingIds, Map<Integer, NodeStatus> statuses) {
    long emptyCount =
        waitingIds.stream()
            .flatMap(nodeId -> requireNonNull(statuses.get(nodeId)).getReplicasList().stream())
            .filter(
                replica -> replica.getRecovering() && !TrustDiskCommand.isUntrustworthy(replica))
            .filter(replica -> replica.getLastIndex() == 0)
            .count();
    output
        .getErr()
        .printf(
            """
            Nodes %s cannot verify that their disks are current. Nodes that do not answer: %s.
            %d of the replicas to trust are empty.
            Starting the missing nodes ends the wait without any risk.
            %s""",
            waitingIds, missingIds, emptyCount, TrustDiskCommand.RISKS);
  }
}
