package io.cedarleaf.tx.cli.operator;

import static picocli.CommandLine.Help.Visibility.NEVER;

import io.cedarleaf.tx.cli.common.ConfirmationOptions;
import io.cedarleaf.tx.cli.common.EndpointOptions;
import io.cedarleaf.tx.cli.common.OutputOptions;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "recover",
    sortOptions = false,
    description =
        "Make every group without a leader continue from the newest log that is left. Commits that"
            + " only lost disks held are gone. Try 'cluster trust-disks' first.")
final class RecoverCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private DataLossOptions dataLoss;

  @Option(names = "--dry-run", description = "Print what may be lost, and change nothing.")
  private boolean dryRun;

  @Option(
      names = "--keep-node",
      paramLabel = "ID",
      showDefaultValue = NEVER,
      description = "Where replicas differ without a majority, keep the data of this node.")
  private @Nullable Integer keepNodeId;

  @Mixin private EndpointOptions endpoints;
  @Mixin private OutputOptions output;
  @Mixin private ConfirmationOptions confirmation;

  @Override
  public Integer call() throws InterruptedException {
    if (!dataLoss.isAccepted() && !dryRun) {
      throw new ParameterException(
          command.commandLine(),
          "pass --dry-run to see what may be lost, or --accept-data-loss to recover");
    }
    var client = new RecoveryClient(endpoints);
    var recovery =
        new LossRecovery(
            client, client.getReplies().listAllGroups(), dataLoss.getLostNodeIds(), keepNodeId);
    return (dryRun ? recovery.describePlan() : recovery.executePlan(confirmation, output.getErr()))
        .printResult(output);
  }
}
