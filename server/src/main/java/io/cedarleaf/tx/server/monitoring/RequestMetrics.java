package io.cedarleaf.tx.server.monitoring;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.common.primitives.Longs;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.server.monitoring.HotKeySampler.SampledCommit;
import io.cedarleaf.tx.server.proto.NodeReport;
import io.cedarleaf.tx.transaction.gateway.ClientResponse;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Measures the client requests that one node receives. Thread-safe. */
public final class RequestMetrics {
  static final double[] LATENCY_BOUNDS_SECONDS = {
    0.00025, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.025, 0.035, 0.05, 0.075,
    0.1, 0.15, 0.25, 0.5, 1, 1.5, 2.5, 5, 10
  };

  /** The refusals that the cluster causes, and not the request. */
  private static final Set<RefusalCode> CLUSTER_REFUSAL_CODES =
      EnumSet.of(
          RefusalCode.OVERLOADED,
          RefusalCode.UNAVAILABLE,
          RefusalCode.DISK_FULL,
          RefusalCode.VALUE_LOST);

  private final StageMetrics stageMetrics = new StageMetrics();
  private final HotKeySampler hotKeys = new HotKeySampler(Ticker.systemTicker());
  private final Map<Request.BodyCase, DistributionDataPoint> latenciesByType =
      new EnumMap<>(Request.BodyCase.class);
  private final LongAdder failedResponseCount = new LongAdder();
  private final Histogram latencies =
      Histogram.builder()
          .name("cedartx_request_duration_seconds")
          .help("Time from the arrival of a client request to its response")
          .labelNames("request")
          .classicOnly()
          .classicUpperBounds(LATENCY_BOUNDS_SECONDS)
          .withoutExemplars()
          .build();
  private final Counter refusals =
      Counter.builder()
          .name("cedartx_refusals")
          .help("Requests that were refused")
          .labelNames("code")
          .withoutExemplars()
          .build();
  private final Counter unknownOutcomes =
      Counter.builder()
          .name("cedartx_unknown_outcomes")
          .help("Requests that were answered with the outcome UNKNOWN")
          .withoutExemplars()
          .build();

  public RequestMetrics() {
    // rate() misses the first increment of a series that did not exist before it.
    for (Request.BodyCase type : Request.BodyCase.values()) {
      if (type != Request.BodyCase.BODY_NOT_SET) {
        latenciesByType.put(type, latencies.labelValues(formatLabel(type)));
      }
    }
    for (RefusalCode code : RefusalCode.values()) {
      if (code != RefusalCode.UNRECOGNIZED && code != RefusalCode.REFUSAL_CODE_UNSPECIFIED) {
        refusals.initLabelValues(formatLabel(code));
      }
    }
  }

  /** Refusals have no latency: an overloaded node refuses quickly, and would appear fast. */
  public void recordResponse(ClientResponse clientResponse, long latencyNanos) {
    Response response = clientResponse.getMessage();
    Request.BodyCase type = clientResponse.getRequestType();
    // mutation status-unknown-failure: replace condition with `response.hasRefusal() &&
    // isClusterFailure(type, response)`
    if (isClusterFailure(type, response)) {
      failedResponseCount.increment();
    }
    if (response.hasRefusal()) {
      refusals.labelValues(formatLabel(response.getRefusal().getCode())).inc();
      return;
    }
    requireNonNull(latenciesByType.get(type)).observe(Math.max(0, latencyNanos) / 1e9);
    if (response.hasOutcome() && response.getOutcome().getStatus() == TransactionStatus.UNKNOWN) {
      unknownOutcomes.inc();
    }
  }

  /** A query that reports an earlier abort has been served, whatever the abort's reason. */
  private static boolean isClusterFailure(Request.BodyCase type, Response response) {
    if (response.hasRefusal()) {
      return CLUSTER_REFUSAL_CODES.contains(response.getRefusal().getCode());
    }
    return response.hasOutcome()
        && (response.getOutcome().getStatus() == TransactionStatus.UNKNOWN
            || (type == Request.BodyCase.COMMIT
                && response.getOutcome().getReason() == AbortReason.ABORT_REASON_UNAVAILABLE));
  }

  public StageMetrics getStageMetrics() {
    return stageMetrics;
  }

  /** A result that is not null must be given to recordOutcome. */
  public @Nullable SampledCommit sampleKeys(RequestView request) {
    return hotKeys.shouldSample() ? hotKeys.addRequest(request) : null;
  }

  public void recordOutcome(SampledCommit commit, ClientResponse response) {
    hotKeys.addOutcome(commit, response.decodeOutcome());
  }

  void registerMetrics(PrometheusRegistry registry) {
    registry.register(latencies);
    stageMetrics.registerMetrics(registry);
    registry.register(refusals);
    registry.register(unknownOutcomes);
  }

  void fillReport(NodeReport.Builder report) {
    long[] commitCounts = new long[LATENCY_BOUNDS_SECONDS.length + 1];
    long[] readCounts = commitCounts.clone();
    long responseCount = 0;
    for (var point : latencies.collect().getDataPoints()) {
      for (int bucket = 0; bucket < commitCounts.length; bucket++) {
        long count = point.getClassicBuckets().getCount(bucket);
        responseCount += count;
        switch (point.getLabels().getValue(0)) {
          case "commit" -> commitCounts[bucket] += count;
          case "read", "scan" -> readCounts[bucket] += count;
          default -> {}
        }
      }
    }
    for (var point : refusals.collect().getDataPoints()) {
      report.putRefusalCounts(point.getLabels().getValue(0), (long) point.getValue());
      responseCount += (long) point.getValue();
    }
    report
        .setResponseCount(responseCount)
        .setFailedResponseCount(failedResponseCount.sum())
        .addAllCommitLatencyCounts(Longs.asList(commitCounts))
        .addAllReadLatencyCounts(Longs.asList(readCounts))
        .addAllHotKeys(hotKeys.getHotKeys());
  }

  static String formatLabel(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
