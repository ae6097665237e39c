package io.cedarleaf.tx.cli.operator;

import io.cedarleaf.tx.cli.common.OutputOptions;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "safe-to-stop",
    description =
        "Exit with 0 if every group keeps a healthy majority without a node or zone, else with 1.")
final class SafeToStopCommand implements Callable<Integer> {

  @Mixin private StopTargetOptions target;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws InterruptedException {
    NodeMaintenance maintenance = target.createMaintenance(_ -> {});
    Optional<String> unsafeReason = maintenance.findUnsafeStopReason();
    var result = target.createResult(maintenance.getSelection());
    result.put("safe", unsafeReason.isEmpty());
    result.put("reason", unsafeReason.orElse(null));
    output.printResult(
        result,
        unsafeReason
            .map("Not safe: %s."::formatted)
            .orElse(target.formatSubject() + " is safe to stop."));
    return unsafeReason.isEmpty() ? 0 : 1;
  }
}
