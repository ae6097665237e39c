package io.cedarleaf.tx.harness.faults;

import java.util.Locale;

/** The faults that the harness injects. docs/fault-testing.md describes each. */
enum Fault {
  KILL,
  PAUSE,
  ISOLATE,
  DROP_INBOUND,
  DROP_OUTBOUND,
  CUT_LINK,
  NO_MAJORITY,
  WIPE,
  ROLLBACK,
  STALE_MAJORITY,
  RESTART_ALL;

  /** Returns the name on the command line, which picocli also parses. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
