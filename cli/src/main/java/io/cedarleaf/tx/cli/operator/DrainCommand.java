package io.cedarleaf.tx.cli.operator;

import io.cedarleaf.tx.cli.common.DurationConverter;
import io.cedarleaf.tx.cli.common.OutputOptions;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "drain",
    sortOptions = false,
    description =
        "Move a node's leaderships away before a restart, if it is safe to stop. It accepts none"
            + " until it restarts.")
final class DrainCommand implements Callable<Integer> {
  private record Result(int nodeId, boolean draining) {}

  @Mixin private TargetNodeOptions target;

  @Option(names = "--cancel", description = "End the drain without a restart.")
  private boolean cancel;

  @Option(names = "--force", description = "Drain a node that is not safe to stop.")
  private boolean force;

  @Option(
      names = "--timeout",
      defaultValue = "2m",
      converter = DurationConverter.class,
      description = "How long to wait.")
  private Duration timeout;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws InterruptedException {
    int nodeId = target.getNodeId();
    NodeMaintenance maintenance = target.createMaintenance(output.getErr()::println);
    if (cancel) {
      maintenance.cancelDrain();
    } else {
      maintenance.drainNode(force, timeout);
    }
    output.printResult(
        new Result(nodeId, !cancel),
        "Node %d %s.".formatted(nodeId, cancel ? "accepts leadership again" : "leads no group"));
    return 0;
  }
}
