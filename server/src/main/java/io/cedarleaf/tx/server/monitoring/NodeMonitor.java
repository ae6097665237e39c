package io.cedarleaf.tx.server.monitoring;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Suppliers;
import com.linecorp.armeria.common.CommonPools;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.ServerBuilder;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.server.proto.DiskUsage;
import io.cedarleaf.tx.server.proto.NodeReport;
import io.cedarleaf.tx.server.security.NodeSecurity;
import io.cedarleaf.tx.server.transport.PeerServer;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reports the state of one node: to Prometheus, to the status page and to other nodes. */
public final class NodeMonitor {
  private static final Duration DISK_USAGE_LIFETIME = Duration.ofSeconds(5);

  private final RequestMetrics requests;
  private final Supplier<CompletableFuture<NodeStatus>> statusCollector;
  private final Supplier<DiskUsage> diskUsage;
  private final PeerServer peers;
  private final @Nullable NodeSecurity security;
  private final SharedQuery<byte[]> metricsQuery =
      new SharedQuery<>(() -> collectReport().thenApply(this::formatMetrics));
  private final PrometheusRegistry registry = new PrometheusRegistry();

  public NodeMonitor(
      RequestMetrics requests,
      NodeMemoryBudget budget,
      Supplier<CompletableFuture<NodeStatus>> statusCollector,
      Path dataDirectory,
      PeerServer peers,
      @Nullable NodeSecurity security) {
    this.requests = requests;
    this.statusCollector = statusCollector;
    this.peers = peers;
    this.security = security;
    diskUsage =
        Suppliers.memoizeWithExpiration(
            () -> DiskMeter.measureUsage(dataDirectory), DISK_USAGE_LIFETIME);
    JvmMetrics.builder().register(registry);
    requests.registerMetrics(registry);
    registerBudgetMetrics(budget);
  }

  /** Adds /metrics and the status page. */
  public void registerRoutes(ServerBuilder builder) {
    builder.service(
        "/metrics",
        (_, _) ->
            HttpResponse.of(metricsQuery.requestResult().thenApply(NodeMonitor::wrapMetrics)));
    StatusPage.registerRoutes(builder, new ClusterReporter(this, peers));
  }

  /** Completes on a thread that may block, never on an event loop. */
  public CompletableFuture<NodeReport> collectReport() {
    return statusCollector
        .get()
        .thenApplyAsync(this::createReport, CommonPools.blockingTaskExecutor());
  }

  public void registerReservationMetric(BooleanSupplier isActive) {
    GaugeWithCallback.builder()
        .name("cedartx_cores_reserved")
        .help("1 while each event loop has a core of its own")
        .callback(gauge -> gauge.call(isActive.getAsBoolean() ? 1 : 0))
        .register(registry);
  }

  private void registerBudgetMetrics(NodeMemoryBudget budget) {
    GaugeWithCallback.builder()
        .name("cedartx_memory_budget_limit_bytes")
        .help("The memory that requests and replication can make the node hold")
        .callback(gauge -> gauge.call((double) budget.getTotalBytes()))
        .register(registry);
    GaugeWithCallback.builder()
        .name("cedartx_memory_budget_used_bytes")
        .help("The charges to the memory budget")
        .labelNames("use")
        .callback(
            gauge -> {
              for (Use use : Use.values()) {
                gauge.call((double) budget.getUsedBytes(use), use.name().toLowerCase(Locale.ROOT));
              }
            })
        .register(registry);
  }

  private NodeReport createReport(NodeStatus status) {
    var report =
        NodeReport.newBuilder()
            .setClusterId(peers.getPublishedMap().getClusterId())
            .setStartTimeMillis(status.getStartTimeMillis())
            .setUptimeMillis(NANOSECONDS.toMillis(status.getUptimeNanos()))
            .setStatus(status);
    requests.fillReport(report);
    return report.setDisk(diskUsage.get()).build();
  }

  private byte[] formatMetrics(NodeReport report) {
    PrometheusRegistry reportRegistry =
        ReportMetrics.createRegistry(
            report,
            peers.getPublishedMap(),
            security == null ? null : security.getCertificateExpiry());
    var output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
      writer.write(output, reportRegistry.scrape());
      writer.write(output, registry.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  private static HttpResponse wrapMetrics(byte[] text) {
    return HttpResponse.of(
        HttpStatus.OK, MediaType.parse(PrometheusTextFormatWriter.CONTENT_TYPE), text);
  }
}
