package io.cedarleaf.tx.harness.workload;

import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.workload.history.CheckResult;
import io.cedarleaf.tx.workload.history.CheckResult.Violation;
import java.util.List;
import picocli.CommandLine.ExitCode;

/** The JSON form of a CheckResult. verified means no violation and no unresolved transaction. */
public record CheckReport(
    long calls,
    long committed,
    long aborted,
    long reads,
    long unresolved,
    long skippedChecks,
    long violationCount,
    List<Violation> violations,
    boolean verified) {

  public static CheckReport of(CheckResult result) {
    return new CheckReport(
        result.callCount(),
        result.committedCount(),
        result.abortedCount(),
        result.readCount(),
        result.unresolvedIds().size(),
        result.skippedCheckCount(),
        result.violationCount(),
        result.violations(),
        result.isValidAndComplete());
  }

  /** Prints result and returns the exit code. */
  static int printResult(OutputOptions output, CheckResult result) {
    output.printResult(of(result), result.formatReport());
    return result.isValidAndComplete() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
