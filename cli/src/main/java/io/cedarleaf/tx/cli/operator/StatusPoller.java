package io.cedarleaf.tx.cli.operator;

import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Waits for a state of the cluster, and passes each change of its description to progress. */
record StatusPoller(AdminClient admin, List<String> endpoints, Consumer<String> progress) {
  static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** Returns the first status that satisfies condition. */
  ClusterStatus waitUntil(
      Predicate<ClusterStatus> condition,
      Function<ClusterStatus, String> describer,
      Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    // The given endpoints may name only a node that is leaving.
    Set<String> knownEndpoints = new LinkedHashSet<>(endpoints);
    String lastLine = "";
    while (true) {
      ClusterStatus status = admin.fetchClusterStatus(List.copyOf(knownEndpoints));
      status.nodes().forEach(node -> knownEndpoints.add(node.address()));
      if (condition.test(status)) {
        return status;
      }
      String line = describer.apply(status);
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new CommandException(
            "%s after %d s, and continues. See 'cedartx status'."
                .formatted(line, timeout.toSeconds()));
      }
      if (!line.equals(lastLine)) {
        progress.accept(line);
        lastLine = line;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
