package io.cedarleaf.tx.simulation;

import java.util.List;

/** The measurements of a {@link ScaleSimulation}. All times and rates are in simulated time. */
public record ScaleReport(
    int nodeCount, long formationMillis, List<Phase> phases, long verifiedSaveCount) {
  public record Phase(String name, Requests saves, Requests reads, Traffic traffic) {}

  /** The requests that started during a phase. The latencies include those that failed. */
  public record Requests(
      long count, long failedCount, double p50Millis, double p99Millis, double maxMillis) {}

  /**
   * What was sent during a phase. Every rate is per second.
   *
   * @param frameRatePerNode frames that the mean node sends to other nodes
   * @param byteRatePerNode the serialized size of those frames
   * @param maxNodeFrameRate frames that the busiest node sends and receives
   * @param oracleFrameRate the same for the busiest replica of the metadata group
   * @param oracleRequestRate timestamp requests that the busiest such replica gets from other nodes
   */
  public record Traffic(
      long durationMillis,
      long frameCount,
      double frameRatePerNode,
      double byteRatePerNode,
      double maxNodeFrameRate,
      double oracleFrameRate,
      double oracleRequestRate,
      List<MessageType> messageTypes) {}

  /**
   * The messages of one type between nodes.
   *
   * @param frameShare each frame is divided equally among the types in it, so these sum to the
   *     number of frames
   * @param exclusiveFrameCount frames that hold no other type
   */
  public record MessageType(
      String name,
      long messageCount,
      double frameShare,
      long exclusiveFrameCount,
      long byteCount) {}

  /** Returns a summary of each phase, with its message types per save, or per node when idle. */
  public String formatReport() {
    var text = new StringBuilder("Formed in %,d ms%n".formatted(formationMillis));
    for (Phase phase : phases) {
      Traffic traffic = phase.traffic();
      double nodeSeconds = nodeCount * (traffic.durationMillis() / 1e3);
      text.append("%nPhase %s, %,d ms%n".formatted(phase.name(), traffic.durationMillis()))
          .append(formatRequests("saves", phase.saves()))
          .append(formatRequests("reads", phase.reads()))
          .append(
              "  mean node: sends %,.0f frames/s, %,.0f bytes/s%n"
                  .formatted(traffic.frameRatePerNode(), traffic.byteRatePerNode()))
          .append(
              "  busiest node: %,.0f frames/s in and out%n".formatted(traffic.maxNodeFrameRate()))
          .append(
              "  oracle's node: %,.0f frames/s in and out, %,.0f timestamp requests/s%n"
                  .formatted(traffic.oracleFrameRate(), traffic.oracleRequestRate()))
          .append(
              phase.saves().count() == 0
                  ? formatTypes(traffic, "per node and second", nodeSeconds)
                  : formatTypes(traffic, "per save", (double) phase.saves().count()));
    }
    return text.append("%nVerified %,d committed saves".formatted(verifiedSaveCount)).toString();
  }

  private static String formatRequests(String name, Requests requests) {
    return requests.count() == 0
        ? ""
        : "  %s: %,d, %,d failed; p50 %.1f ms, p99 %.1f ms, max %.1f ms%n"
            .formatted(
                name,
                requests.count(),
                requests.failedCount(),
                requests.p50Millis(),
                requests.p99Millis(),
                requests.maxMillis());
  }

  private static String formatTypes(Traffic traffic, String unit, double divisor) {
    var text =
        new StringBuilder(
            "  %-36s %9s %9s %9s %9s%n"
                .formatted(unit, "frames", "exclusive", "messages", "bytes"));
    for (MessageType type : traffic.messageTypes()) {
      text.append(
          "  %-36s %9.3f %9.3f %9.3f %9.0f%n"
              .formatted(
                  type.name(),
                  type.frameShare() / divisor,
                  type.exclusiveFrameCount() / divisor,
                  type.messageCount() / divisor,
                  type.byteCount() / divisor));
    }
    return text.append("  %-36s %9.3f%n".formatted("total", traffic.frameCount() / divisor))
        .toString();
  }
}
