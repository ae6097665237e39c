package io.cedarleaf.tx.server;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The Prometheus metrics of a node. Thread-safe. */
final class NodeMetrics {
  static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;
  private static final double[] LATENCY_BUCKETS_SECONDS = {
    0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10
  };

  private enum ReplicaGauge {
    SERVING("1 if the replica leads and accepts requests", r -> r.getServing() ? 1 : 0),
    RECOVERING("1 if the replica may not vote yet", r -> r.getRecovering() ? 1 : 0),
    HAS_LEADER("1 if the replica knows a leader", r -> r.getLeaderId() >= 0 ? 1 : 0),
    TERM("Raft term", ReplicaStatus::getTerm),
    COMMIT_INDEX("Highest committed log index", ReplicaStatus::getCommitIndex),
    APPLIED_INDEX("Highest applied log index", ReplicaStatus::getAppliedIndex),
    VALIDATED_INTENTS("Unresolved validated intents", ReplicaStatus::getValidatedIntentCount),
    STAGED_INTENTS("Staged intents", ReplicaStatus::getStagedIntentCount),
    OPEN_TRANSACTIONS("Open transaction records", ReplicaStatus::getOpenTransactionCount);

    private final String help;

    @SuppressWarnings("ImmutableEnumChecker") // Every accessor is a stateless function.
    private final ToLongFunction<ReplicaStatus> accessor;

    ReplicaGauge(String help, ToLongFunction<ReplicaStatus> accessor) {
      this.help = help;
      this.accessor = accessor;
    }
  }

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Map<Request.BodyCase, DistributionDataPoint> latencies =
      new EnumMap<>(Request.BodyCase.class);
  private final Counter failures =
      Counter.builder()
          .name("cedartx_request_failures")
          .help("Requests that were refused, or whose outcome is aborted or unknown")
          .labelNames("reason")
          .withoutExemplars()
          .register(registry);

  NodeMetrics() {
    JvmMetrics.builder().register(registry);
    Histogram histogram =
        Histogram.builder()
            .name("cedartx_request_duration_seconds")
            .help("Time from the arrival of a client request to its response")
            .labelNames("request")
            .classicOnly()
            .classicUpperBounds(LATENCY_BUCKETS_SECONDS)
            .withoutExemplars()
            .register(registry);
    for (Request.BodyCase type : Request.BodyCase.values()) {
      latencies.put(type, histogram.labelValues(formatLabel(type)));
    }
  }

  void recordRequest(Request request, Response response, long latencyNanos) {
    requireNonNull(latencies.get(request.getBodyCase())).observe(latencyNanos / 1e9);
    if (response.hasRefusal()) {
      failures.labelValues(formatLabel(response.getRefusal().getCode())).inc();
    } else if (response.hasOutcome() && request.hasCommit()) {
      switch (response.getOutcome().getStatus()) {
        case ABORTED -> failures.labelValues(formatLabel(response.getOutcome().getReason())).inc();
        case UNKNOWN -> failures.labelValues("unknown").inc();
        default -> {}
      }
    }
  }

  /** Returns all metrics, including those in status, in the Prometheus text format. */
  byte[] formatMetrics(NodeStatus status) {
    var statusRegistry = new PrometheusRegistry();
    CounterWithCallback.builder()
        .name("cedartx_events")
        .help("Protocol events")
        .labelNames("event")
        .callback(sink -> status.getEventCountsMap().forEach((name, n) -> sink.call(n, name)))
        .register(statusRegistry);
    for (ReplicaGauge type : ReplicaGauge.values()) {
      Gauge gauge =
          Gauge.builder()
              .name("cedartx_replica_" + formatLabel(type))
              .help(type.help)
              .labelNames("group")
              .register(statusRegistry);
      for (ReplicaStatus replica : status.getReplicasList()) {
        gauge
            .labelValues(Integer.toString(replica.getGroup()))
            .set((double) type.accessor.applyAsLong(replica));
      }
    }
    var output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
      writer.write(output, statusRegistry.scrape());
      writer.write(output, registry.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  private static String formatLabel(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
