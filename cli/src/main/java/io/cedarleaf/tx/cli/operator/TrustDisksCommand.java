package io.cedarleaf.tx.cli.operator;

import io.cedarleaf.tx.api.proto.RecoveryRequest;
import io.cedarleaf.tx.cli.common.ConfirmationOptions;
import io.cedarleaf.tx.cli.common.EndpointOptions;
import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.server.diagnosis.NodeReplies;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "trust-disks",
    description =
        "Declare the disks of all running nodes current, so that their shards serve although a node"
            + " is gone. Loses commits if one of those disks is an old copy.")
final class TrustDisksCommand implements Callable<Integer> {
  @Mixin private EndpointOptions endpoints;
  @Mixin private OutputOptions output;
  @Mixin private ConfirmationOptions confirmation;

  @Override
  public Integer call() throws InterruptedException {
    var client = new RecoveryClient(endpoints);
    NodeReplies replies = client.getReplies();
    Set<Integer> nodeIds = new TreeSet<>(replies.statuses().keySet());
    List<Integer> groups = replies.listStalledGroups();
    if (!groups.isEmpty()) {
      long emptyCount =
          replies.listReplicas().stream()
              .filter(
                  r -> r.getLastIndex() == 0 && !r.getLacksData() && groups.contains(r.getGroup()))
              .count();
      output
          .getErr()
          .printf(
              """
              %d groups do not serve. Nodes %s will be trusted. Nodes that do not answer: %s.
              %d of the replicas to trust are empty.
              Starting the missing nodes ends the wait without any risk.
              %s""",
              groups.size(), nodeIds, replies.listMissingIds(), emptyCount, TrustDiskCommand.RISKS);
      confirmation.requireConfirmation();
    }
    var request = RecoveryRequest.newBuilder().setTrustAllDisks(true).build();
    var results = client.recoverGroups(nodeIds, groups, request);
    return RecoveryReport.createLossless(client, results.values()).printResult(output);
  }
}
