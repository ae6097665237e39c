package io.cedarleaf.tx.workload.history;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import io.cedarleaf.tx.workload.history.CheckResult.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Counts violations and keeps the first few of each kind. */
final class Findings {
  private static final int MAX_EXAMPLES_PER_ANOMALY = 3;
  private static final int MAX_LINE_LENGTH = 1_500;

  private final Multiset<Anomaly> anomalies = EnumMultiset.create(Anomaly.class);
  private final List<Violation> violations = new ArrayList<>();
  private long skippedCheckCount;

  /** Adds a violation. Each element of evidence becomes one line of its counterexample. */
  void reportViolation(Anomaly anomaly, Object... evidence) {
    if (anomalies.add(anomaly, 1) < MAX_EXAMPLES_PER_ANOMALY) {
      String counterexample =
          Arrays.stream(evidence).map(Findings::formatLine).collect(Collectors.joining("\n"));
      violations.add(new Violation(anomaly, counterexample));
    }
  }

  void countSkippedCheck() {
    skippedCheckCount++;
  }

  long getSkippedCheckCount() {
    return skippedCheckCount;
  }

  long getViolationCount() {
    return anomalies.size();
  }

  List<Violation> getViolations() {
    return List.copyOf(violations);
  }

  static String formatMessage(MessageOrBuilder message) {
    return "{" + TextFormat.printer().emittingSingleLine(true).printToString(message).trim() + "}";
  }

  private static String formatLine(Object evidence) {
    String line =
        switch (evidence) {
          case MessageOrBuilder message -> formatMessage(message);
          case Call call ->
              "call from %d to %d ns: %s -> %s"
                  .formatted(
                      call.startNanos(),
                      call.endNanos(),
                      formatMessage(call.request()),
                      formatMessage(call.response()));
          default -> evidence.toString();
        };
    return line.length() <= MAX_LINE_LENGTH ? line : line.substring(0, MAX_LINE_LENGTH) + "...";
  }
}
