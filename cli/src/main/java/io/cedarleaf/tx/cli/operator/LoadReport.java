package io.cedarleaf.tx.cli.operator;

import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import io.cedarleaf.tx.api.proto.NodeStatus;
import java.io.PrintWriter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The CPU use, traffic and connections of the nodes between two samples of their status.
 *
 * @param nodeCount the nodes that answered both times, from the same process
 * @param startSpreadSeconds from the first start of one of their processes to the last
 * @param formationSeconds from that first start until each had been ready; null if one has not
 */
record LoadReport(
    int nodeCount, double startSpreadSeconds, @Nullable Double formationSeconds, List<Row> rows) {
  /** oracle is the value of the oracle's node, or null if it is unknown. */
  record Row(
      String name,
      double median,
      double maximum,
      int maximumNodeId,
      @Nullable Double oracle,
      double total) {}

  private record Measure(String name, ToDoubleBiFunction<NodeStatus, NodeStatus> function) {}

  private static final List<Measure> MEASURES =
      List.of(
          createRate("CPU ms/s", status -> status.getCpuTimeNanos() / 1_000_000),
          createEventRate("frames sent/s", "frame_sent"),
          createEventRate("frames received/s", "frame_received"),
          createEventRate("frames dropped/s", "frame_dropped"),
          createEventRate("bytes sent/s", "byte_sent"),
          createEventRate("bytes received/s", "byte_received"),
          createEventRate("commits/s", "committed"),
          createEventRate("leaderships started/s", "leadership_started"),
          new Measure("inbound connections", (_, last) -> last.getInboundConnectionCount()),
          new Measure("outbound connections", (_, last) -> last.getOutboundConnectionCount()));

  /** first and last hold the nodes that answered, by ID. */
  static LoadReport create(
      Map<Integer, NodeStatus> first, Map<Integer, NodeStatus> last, @Nullable Integer oracleId) {
    Map<Integer, NodeStatus> comparable =
        Maps.filterEntries(
            last, entry -> isSameProcess(first.get(entry.getKey()), entry.getValue()));
    if (comparable.isEmpty()) {
      return new LoadReport(0, 0, null, List.of());
    }
    List<Row> rows =
        MEASURES.stream()
            .map(
                measure -> {
                  Map<Integer, Double> values = new TreeMap<>();
                  comparable.forEach(
                      (nodeId, status) ->
                          values.put(
                              nodeId, measure.function().applyAsDouble(first.get(nodeId), status)));
                  return summarizeValues(measure.name(), values, oracleId);
                })
            .toList();
    var startTimes =
        comparable.values().stream().mapToLong(NodeStatus::getStartTimeMillis).summaryStatistics();
    var readyTimes =
        comparable.values().stream().mapToLong(NodeStatus::getReadyTimeMillis).summaryStatistics();
    return new LoadReport(
        comparable.size(),
        (startTimes.getMax() - startTimes.getMin()) / 1e3,
        readyTimes.getMin() == 0 ? null : (readyTimes.getMax() - startTimes.getMin()) / 1e3,
        rows);
  }

  void printTable(PrintWriter out) {
    out.printf(
        "%nThe nodes started within %.1f s; %s.%n",
        startSpreadSeconds,
        formationSeconds == null
            ? "some have not been ready yet"
            : "all had been ready %.1f s after the first start".formatted(formationSeconds));
    out.printf(
        "%n%-22s  %10s  %10s  %7s  %10s  %12s%n",
        "LOAD OF " + nodeCount + " NODES", "MEDIAN", "MAXIMUM", "ON NODE", "ORACLE", "TOTAL");
    for (Row row : rows) {
      out.printf(
          "%-22s  %10.1f  %10.1f  %7d  %10s  %12.1f%n",
          row.name(),
          row.median(),
          row.maximum(),
          row.maximumNodeId(),
          row.oracle() == null ? "unknown" : "%.1f".formatted(row.oracle()),
          row.total());
    }
  }

  private static boolean isSameProcess(@Nullable NodeStatus first, NodeStatus last) {
    return first != null && first.getStartTimeMillis() == last.getStartTimeMillis();
  }

  private static Row summarizeValues(
      String name, Map<Integer, Double> values, @Nullable Integer oracleId) {
    Map.Entry<Integer, Double> maximum =
        Collections.max(values.entrySet(), Map.Entry.comparingByValue());
    return new Row(
        name,
        Quantiles.median().compute(values.values()),
        maximum.getValue(),
        maximum.getKey(),
        oracleId == null ? null : values.get(oracleId),
        values.values().stream().mapToDouble(Double::doubleValue).sum());
  }

  private static Measure createEventRate(String name, String event) {
    return createRate(name, status -> status.getEventCountsOrDefault(event, 0));
  }

  private static Measure createRate(String name, ToLongFunction<NodeStatus> counter) {
    return new Measure(
        name,
        (first, last) ->
            1e9
                * (double) (counter.applyAsLong(last) - counter.applyAsLong(first))
                / (double) (last.getUptimeNanos() - first.getUptimeNanos()));
  }
}
