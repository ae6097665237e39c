package io.cedarleaf.tx.cli.operator;

import io.cedarleaf.tx.cli.common.OutputOptions;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "safe-to-stop",
    description =
        "Exit with 0 if every group keeps a healthy majority without a node, else with 1.")
final class SafeToStopCommand implements Callable<Integer> {
  private record Result(int nodeId, boolean safe, @Nullable String reason) {}

  @Mixin private TargetNodeOptions target;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws InterruptedException {
    int nodeId = target.getNodeId();
    Optional<String> unsafeReason = target.createMaintenance(_ -> {}).findUnsafeStopReason();
    output.printResult(
        new Result(nodeId, unsafeReason.isEmpty(), unsafeReason.orElse(null)),
        unsafeReason
            .map("Not safe: %s."::formatted)
            .orElse("Node %d is safe to stop.".formatted(nodeId)));
    return unsafeReason.isEmpty() ? 0 : 1;
  }
}
