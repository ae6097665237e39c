package io.cedarleaf.tx.server.diagnosis;

import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Describes jumps of the timestamps, and their distance from the wall clock. */
final class ClockProblems {
  /** The limits of the alerts CedartxClockJumped and CedartxClockDiffers. */
  private static final Duration MAX_JUMP = Duration.ofMinutes(10);

  private static final Duration MAX_DIFFERENCE = Duration.ofMinutes(1);

  private ClockProblems() {}

  static List<String> listProblems(Map<Integer, NodeStatus> statuses) {
    List<String> problems = new ArrayList<>();
    statuses.forEach(
        (nodeId, status) -> {
          // Only the oracle's leader sets these fields.
          for (ReplicaStatus replica : status.getReplicasList()) {
            long lagMillis = replica.getClockLagMillis();
            if (Math.abs(lagMillis) > MAX_DIFFERENCE.toMillis()) {
              problems.add(
                  ("Timestamps are %d s %s the clock of node %d. Check the clocks of all nodes. If"
                          + " they are right, %s.")
                      .formatted(
                          Math.abs(lagMillis) / 1_000,
                          lagMillis < 0 ? "ahead of" : "behind",
                          nodeId,
                          lagMillis < 0
                              ? "the difference shrinks by 6 minutes an hour, and '--at' allows for it"
                              : "restart the nodes of the metadata group, one at a time"));
            } else if (replica.getUnconfirmedJumpMillis() > MAX_JUMP.toMillis()) {
              problems.add(
                  ("Timestamps jumped by %d s in the last hour. Unless the cluster was down that"
                          + " long, or the clocks were behind, correct the nodes' clocks now: an hour"
                          + " after the jump, it can count toward TTLs and retention periods.")
                      .formatted(replica.getUnconfirmedJumpMillis() / 1_000));
            }
          }
        });
    return problems;
  }
}
