package io.cedarleaf.tx.server.monitoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Doubles;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import com.linecorp.armeria.common.CommonPools;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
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

  private static final long REPEAT_DELAY_MILLIS = 300;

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
      latestJson =
          collectReports(map, /* mayRepeat= */ true)
              .thenApplyAsync(ClusterReporter::formatJson, CommonPools.blockingTaskExecutor());
    }
    return latestJson.copy(); // A viewer that disconnects must not cancel the shared future.
  }

  private CompletableFuture<ClusterReport> collectReports(ClusterMap map, boolean mayRepeat) {
    long timeoutMillis = MIN_TIMEOUT_MILLIS + TIMEOUT_MILLIS_PER_NODE * map.getNodesCount();
    var result =
        ClusterReport.newBuilder()
            .setTimeMillis(System.currentTimeMillis())
            .setMap(map)
            .setNodeId(peers.getNodeId())
            .setTimeoutMillis((int) timeoutMillis)
            .addAllLatencyBoundsSeconds(Doubles.asList(RequestMetrics.LATENCY_BOUNDS_SECONDS));
    if (map.getNodesCount() == 0) {
      return CompletableFuture.completedFuture(result.build());
    }
    List<NodeQuery> queries =
        map.getNodesList().stream()
            .filter(node -> node.getState() != MemberState.DECOMMISSIONED)
            .map(node -> new NodeQuery(node, map, peers))
            .toList();
    return CompletableFuture.allOf(
            queries.stream()
                .map(query -> query.awaitReport(requestReport(query.node), timeoutMillis))
                .toArray(CompletableFuture<?>[]::new))
        .thenComposeAsync(
            _ -> {
              ClusterStatus status = PageDiagnosis.diagnoseCluster(map, queries);
              // As the status command does. A second wait for a silent node would delay the page.
              if (mayRepeat
                  && status.mayBeTransient()
                  && queries.stream().allMatch(query -> query.report != null)) {
                return CompletableFuture.supplyAsync(
                        peers::getPublishedMap,
                        CompletableFuture.delayedExecutor(REPEAT_DELAY_MILLIS, MILLISECONDS))
                    .thenCompose(newMap -> collectReports(newMap, /* mayRepeat= */ false));
              }
              addReports(result, queries);
              return CompletableFuture.completedFuture(
                  result
                      .setDiagnosis(PageDiagnosis.convertStatus(status, ShardMap.of(map)))
                      .build());
            },
            CommonPools.blockingTaskExecutor());
  }

  private static void addReports(ClusterReport.Builder result, List<NodeQuery> queries) {
    ShardMap shardMap = ShardMap.of(result.getMap());
    for (NodeQuery query : queries) {
      NodeReport report = query.report;
      if (report != null) {
        NodeReport.Builder copy = report.toBuilder();
        copy.getHotKeysBuilderList()
            .forEach(key -> key.setShard(shardMap.getShard(key.getKey().getPartition())));
        result.addNodes(copy);
      }
    }
  }

  private CompletableFuture<NodeReport> requestReport(NodeDescriptor node) {
    return node.getNodeId() == peers.getNodeId()
        ? localMonitor.collectReport()
        : CompletableFuture.supplyAsync(
                node::getPeerAddress,
                CompletableFuture.delayedExecutor(
                    DELAY_MILLIS_PER_NODE * node.getNodeId(), MILLISECONDS))
            .thenCompose(peers::requestReport);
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
