package io.cedarleaf.tx.server.membership;

import io.cedarleaf.tx.api.proto.ClusterMap;

/** The result of a membership command. */
public sealed interface CommandOutcome {
  /** map reflects the command. */
  record Applied(ClusterMap map) implements CommandOutcome {}

  record Refused(String reason) implements CommandOutcome {}

  /** The command may still take effect. Sending it again is harmless. */
  record Unknown(String reason) implements CommandOutcome {}
}
