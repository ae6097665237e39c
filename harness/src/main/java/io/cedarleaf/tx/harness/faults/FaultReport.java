package io.cedarleaf.tx.harness.faults;

import io.cedarleaf.tx.harness.workload.CheckReport;
import io.cedarleaf.tx.workload.WorkloadReport;
import io.cedarleaf.tx.workload.history.CheckResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of a harness run. */
record FaultReport(
    long seed,
    List<FaultImpact.Summary> faults,
    WorkloadReport load,
    @Nullable String randomLoadFailure,
    CheckReport history,
    boolean verified) {

  static FaultReport create(
      long seed,
      List<FaultImpact.Summary> faults,
      WorkloadReport load,
      @Nullable String randomLoadFailure,
      CheckResult check) {
    boolean verified =
        load.verified()
            && load.committed() > 0
            && randomLoadFailure == null
            && check.isValidAndComplete();
    return new FaultReport(seed, faults, load, randomLoadFailure, CheckReport.of(check), verified);
  }

  String formatText(CheckResult check) {
    String rowFormat = "%-15s %4s %12s %12s %15s  %s\n";
    var text = new StringBuilder();
    text.append(
        rowFormat.formatted(
            "Fault", "Node", "Duration ms", "Recovery ms", "Longest gap ms", "Client errors"));
    for (FaultImpact.Summary fault : faults) {
      text.append(
          rowFormat.formatted(
              fault.fault(),
              fault.nodeId(),
              fault.durationMs(),
              fault.recoveryMs(),
              fault.longestGapMs(),
              fault.errors().isEmpty() ? "none" : fault.errors()));
    }
    if (randomLoadFailure != null) {
      text.append("\nThe random load failed: ").append(randomLoadFailure).append('\n');
    }
    return "%s\n%s\n\nHistory %s\nSeed %d %s"
        .formatted(
            text, load.formatText(), check.formatReport(), seed, verified ? "passed" : "FAILED");
  }
}
