package io.cedarleaf.tx.transaction.runtime;

import java.time.Duration;

/** Stops a loop's transactions while its map may describe a history that was given up. */
public final class LossFence {
  private static final long MISSED_LOSS_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private final Environment environment;
  private long highestLossVersion;
  private long highestVersionNanos;
  private int conflictingNodeId = -1;

  LossFence(Environment environment) {
    this.environment = environment;
  }

  /** Records that a peer's map has lossVersion, which exceeds that of this loop's map. */
  public void reportMissedLoss(long lossVersion) {
    highestLossVersion = Math.max(highestLossVersion, lossVersion);
    highestVersionNanos = environment.getNowNanos();
  }

  /** nodeId has accepted a loss that conflicts with one of this node's, or is negative. */
  public void setConflictingNodeId(int nodeId) {
    conflictingNodeId = nodeId;
  }

  /**
   * A map with a loss of its own may conflict with the peer's, and is then never replaced. So it
   * becomes valid again once that peer has stopped.
   */
  boolean isActive(long ownLossVersion) {
    // mutation loss-missed-version: replace `highestLossVersion > ownLossVersion` with `false`
    return conflictingNodeId >= 0
        || (highestLossVersion > ownLossVersion
            && (ownLossVersion == 0
                || environment.getNowNanos() - highestVersionNanos < MISSED_LOSS_TIMEOUT_NANOS));
  }

  /** Returns a suffix for the message of a timeout, which is empty without a conflict. */
  String describeConflict() {
    return conflictingNodeId < 0
        ? ""
        : (" (node %d and this node have each accepted a data loss without the other; stop and wipe"
                + " the nodes of one of these recoveries)")
            .formatted(conflictingNodeId);
  }
}
