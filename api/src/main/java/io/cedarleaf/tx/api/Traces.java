package io.cedarleaf.tx.api;

import io.cedarleaf.tx.api.proto.TraceStage;
import java.util.Locale;

/** Formats the stages of a commit's trace. */
public final class Traces {
  private Traces() {}

  public static String formatType(TraceStage stage) {
    return stage.getType().name().toLowerCase(Locale.ROOT);
  }

  /** Returns a text such as "validation node=2 shard=7 ms=12.5". */
  public static String formatStage(TraceStage stage) {
    return formatType(stage)
        + (stage.hasNodeId() ? " node=" + stage.getNodeId() : "")
        + (stage.hasShard() ? " shard=" + stage.getShard() : "")
        + (stage.hasReplicaId() ? " replica=" + stage.getReplicaId() : "")
        + String.format(Locale.ROOT, " ms=%.1f", stage.getMicros() / 1e3);
  }
}
