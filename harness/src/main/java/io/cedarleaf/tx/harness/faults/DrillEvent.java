package io.cedarleaf.tx.harness.faults;

import java.util.Locale;

/** The events of a drill. docs/fault-testing.md describes them. */
enum DrillEvent {
  NONE,
  KILL,
  POWER_LOSS,
  PAUSE,
  STARVED_CPU,
  SLOW_DISK,
  CUT_LINK,
  DELAY,
  LOST_ZONE,
  RESTART,
  WIPE,
  POWER_CUT,
  GROW,
  DECOMMISSION,
  REBUILD;

  /** The node at which an event is aimed: the leader of that group when the event starts. */
  enum Target {
    VIRAL,
    ORACLE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Returns whether the cluster has one node less afterward. */
  boolean removesNode() {
    return this == DECOMMISSION || this == REBUILD;
  }

  /** Returns whether the event is the same for each target. */
  boolean ignoresTarget() {
    return this == NONE || this == POWER_CUT || this == GROW;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
