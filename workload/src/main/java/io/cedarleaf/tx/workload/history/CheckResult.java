package io.cedarleaf.tx.workload.history;

import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.TransactionId;
import java.util.List;

/**
 * The verdict on a history.
 *
 * @param unresolvedIds transactions that may have committed, but whose outcome or steps the history
 *     does not determine. The keys that they write are not checked from that point on.
 * @param skippedCheckCount checks that were skipped because of unresolvedIds
 * @param violations the first few, with counterexamples; violationCount counts all
 */
public record CheckResult(
    long callCount,
    long committedCount,
    long abortedCount,
    long readCount,
    List<TransactionId> unresolvedIds,
    long skippedCheckCount,
    long violationCount,
    List<Violation> violations) {

  /** A violated guarantee. counterexample names the calls involved, one per line. */
  public record Violation(Anomaly anomaly, String counterexample) {}

  public boolean isValid() {
    return violationCount == 0;
  }

  /** Returns true if the history is valid and every part of it could be checked. */
  public boolean isValidAndComplete() {
    return isValid() && unresolvedIds.isEmpty();
  }

  /** Returns a summary line, followed by the counterexamples. */
  public String formatReport() {
    var report =
        new StringBuilder(
            "%s: %,d calls, %,d committed, %,d aborted, %,d reads, %,d violations"
                .formatted(
                    isValid() ? "valid" : "INVALID",
                    callCount,
                    committedCount,
                    abortedCount,
                    readCount,
                    violationCount));
    if (!unresolvedIds.isEmpty()) {
      report.append(
          "\n%,d transactions are unresolved, such as %s; %,d checks of their keys were skipped"
              .formatted(
                  unresolvedIds.size(),
                  TransactionIds.formatId(unresolvedIds.getFirst()),
                  skippedCheckCount));
    }
    for (Violation violation : violations) {
      report.append("\n").append(violation.anomaly()).append(": ");
      report.append(violation.counterexample().replace("\n", "\n    "));
    }
    return report.toString();
  }
}
