package io.cedarleaf.tx.cli.operator;

import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.ConfirmationOptions;
import io.cedarleaf.tx.cli.common.EndpointOptions;
import io.cedarleaf.tx.cli.common.OutputOptions;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "trust-disk",
    description =
        "Declare the disk of a recovering node current, so that it votes again although another"
            + " replica is gone. Loses commits if the disk is old or empty.")
final class TrustDiskCommand implements Callable<Integer> {
  static final String RISKS =
      """
      If a node only restarted, with its disk intact, trusting the disk loses nothing by itself.
      But the missing nodes do not learn of the trust. Until they are back or decommissioned and
      every node has recovered, starting any node from a copy of its disk can lose commits.
      If a disk was wiped, replaced or restored from a copy, commits that only its node and
      the missing nodes held are lost for good, and transactions can be left half applied.
      """;

  private record Result(int nodeId, List<Integer> trustedGroups, List<Integer> refusedGroups) {}

  @Mixin private EndpointOptions endpoints;
  @Mixin private OutputOptions output;
  @Mixin private ConfirmationOptions confirmation;

  @Option(
      names = "--accept-data-loss",
      description =
          "Also trust replicas that are known to have lost data, to be damaged or to be inconsistent.")
  private boolean acceptDataLoss;

  @Override
  public Integer call() {
    if (endpoints.getEndpoints().size() != 1) {
      throw new CommandException(
          "--endpoints must name exactly one node, but is " + endpoints.getEndpoints());
    }
    String endpoint = endpoints.getEndpoints().getFirst();
    var admin = new AdminClient(endpoints);
    NodeStatus status = admin.fetchNodeStatus(endpoint);
    List<ReplicaStatus> refused =
        acceptDataLoss
            ? status.getReplicasList().stream()
                .filter(replica -> isQuarantinedWithoutSuccessor(replica, status.getNodeId()))
                .toList()
            : status.getReplicasList().stream().filter(TrustDiskCommand::isUntrustworthy).toList();
    List<ReplicaStatus> trusted =
        status.getReplicasList().stream().filter(this::isCovered).toList();
    var result = new Result(status.getNodeId(), listGroups(trusted), listGroups(refused));
    String text =
        "Node %d has no recovering replica to trust; nothing changed.".formatted(result.nodeId());
    if (!trusted.isEmpty()) {
      printWarning(result.nodeId(), trusted);
      printInconsistencyWarning(trusted);
      confirmation.requireConfirmation();
      admin.trustDisk(endpoint, acceptDataLoss);
      text = "Declared the disk of node %d current.".formatted(result.nodeId());
    }
    if (!result.refusedGroups().isEmpty()) {
      text +=
          " Refused its replicas of groups %s, which %s"
              .formatted(result.refusedGroups(), explainRefusal());
    }
    output.printResult(result, text);
    return result.refusedGroups().isEmpty() ? 0 : 1;
  }

  static boolean isUntrustworthy(ReplicaStatus replica) {
    return replica.getLacksData() || replica.getInconsistent();
  }

  /** An admitted replica may wait for a damaged one that is gone. */
  private boolean isCovered(ReplicaStatus replica) {
    return isUntrustworthy(replica)
        ? acceptDataLoss
        : replica.getRecovering() || (acceptDataLoss && replica.getBlockedByDataLoss());
  }

  private static boolean isQuarantinedWithoutSuccessor(ReplicaStatus replica, int nodeId) {
    return replica.getQuarantined()
        && !isUntrustworthy(replica)
        && (replica.getLeaderId() < 0 || replica.getLeaderId() == nodeId);
  }

  private String explainRefusal() {
    return acceptDataLoss
        ? "stay quarantined until they have led for 10 s. Start the other replicas, run this command on those that"
            + " have lost data, and then repeat it on this node."
        : "have lost data or are damaged or inconsistent. Start the other replicas, restore a backup, or pass"
            + " --accept-data-loss.";
  }

  private void printInconsistencyWarning(List<ReplicaStatus> trusted) {
    List<Integer> groups =
        listGroups(trusted.stream().filter(ReplicaStatus::getInconsistent).toList());
    if (!groups.isEmpty()) {
      output
          .getErr()
          .printf(
              "The replicas of groups %s differ. This node's data, right or wrong, will replace"
                  + " that of the others.%n",
              groups);
    }
  }

  private static List<Integer> listGroups(List<ReplicaStatus> replicas) {
    return replicas.stream().map(ReplicaStatus::getGroup).toList();
  }

  private void printWarning(int nodeId, List<ReplicaStatus> trusted) {
    output
        .getErr()
        .printf(
            """
            Node %d has %d recovering replicas, %d of them empty, damaged or known to have lost data.
            %s""",
            nodeId,
            trusted.size(),
            trusted.stream()
                .filter(replica -> replica.getLastIndex() == 0 || replica.getLacksData())
                .count(),
            RISKS);
    if (acceptDataLoss) {
      output
          .getErr()
          .println(
              """
              With --accept-data-loss, commits that only the missing nodes hold are lost even if this
              disk is intact. Wipe those nodes before they start again, or they may serve separately.\
              """);
    }
  }
}
