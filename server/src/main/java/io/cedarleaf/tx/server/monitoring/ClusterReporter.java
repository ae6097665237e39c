package io.cedarleaf.tx.server.monitoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Doubles;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import com.linecorp.armeria.common.CommonPools;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.server.proto.ClusterReport;
import io.cedarleaf.tx.server.proto.NodeReport;
import io.cedarleaf.tx.server.transport.PeerServer;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Collects the reports of all nodes over their peer ports, because a node refuses requests from a
 * page of another node. All viewers share one collection, and none runs without a viewer.
 */
final class ClusterReporter {
  private static final long MIN_INTERVAL_MILLIS = 1_000;

  /** Limits a node to 50 peer connections a second on average. */
  private static final long INTERVAL_MILLIS_PER_NODE = 20;

  /** Spreads the connects of a collection, so that they do not starve the event loops. */
  private static final long DELAY_MILLIS_PER_NODE = 4;

  private static final long MIN_TIMEOUT_MILLIS = 1_500;
  private static final long TIMEOUT_MILLIS_PER_NODE = 7;

  private final NodeMonitor localMonitor;
  private final PeerServer peers;
  private CompletableFuture<String> latestJson = CompletableFuture.completedFuture("");
  private long expiryNanos = System.nanoTime();

  ClusterReporter(NodeMonitor localMonitor, PeerServer peers) {
    this.localMonitor = localMonitor;
    this.peers = peers;
  }

  /** Returns a recent ClusterReport as JSON. */
  synchronized CompletableFuture<String> getReportJson() {
    if (latestJson.isDone() && System.nanoTime() - expiryNanos >= 0) {
      ClusterMap map = peers.getPublishedMap();
      long intervalMillis =
          Math.max(MIN_INTERVAL_MILLIS, INTERVAL_MILLIS_PER_NODE * map.getNodesCount());
      expiryNanos = System.nanoTime() + MILLISECONDS.toNanos(intervalMillis);
      latestJson = collectReports(map);
    }
    return latestJson.copy(); // A viewer that disconnects must not cancel the shared future.
  }

  private CompletableFuture<String> collectReports(ClusterMap map) {
    var result =
        ClusterReport.newBuilder()
            .setTimeMillis(System.currentTimeMillis())
            .setMap(map)
            .addAllLatencyBoundsSeconds(Doubles.asList(RequestMetrics.LATENCY_BOUNDS_SECONDS));
    List<CompletableFuture<List<NodeReport>>> reports =
        map.getNodesList().stream()
            .filter(node -> node.getState() != MemberState.DECOMMISSIONED)
            .map(node -> collectReport(node, map))
            .toList();
    return CompletableFuture.allOf(reports.toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(
            _ -> {
              reports.forEach(report -> result.addAllNodes(report.join()));
              return formatJson(result.build());
            },
            CommonPools.blockingTaskExecutor());
  }

  /** Yields nothing if node does not answer, or if another process has its address. */
  private CompletableFuture<List<NodeReport>> collectReport(NodeDescriptor node, ClusterMap map) {
    return (node.getNodeId() == peers.getNodeId()
            ? localMonitor.collectReport()
            : CompletableFuture.supplyAsync(
                    node::getPeerAddress,
                    CompletableFuture.delayedExecutor(
                        DELAY_MILLIS_PER_NODE * node.getNodeId(), MILLISECONDS))
                .thenCompose(peers::requestReport))
        .orTimeout(MIN_TIMEOUT_MILLIS + TIMEOUT_MILLIS_PER_NODE * map.getNodesCount(), MILLISECONDS)
        .handle(
            (report, failure) ->
                failure == null
                        && report.getClusterId().equals(map.getClusterId())
                        && report.getStatus().getNodeId() == node.getNodeId()
                    ? List.of(report)
                    : List.of());
  }

  private static String formatJson(ClusterReport report) {
    try {
      return JsonFormat.printer()
          .alwaysPrintFieldsWithNoPresence()
          .omittingInsignificantWhitespace()
          .print(report);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
