package io.cedarleaf.tx.server.monitoring;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.cedarleaf.tx.transaction.runtime.CommitStage;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.EnumSet;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Samples how long commits spend in each stage on one node. Thread-safe. */
public final class StageMetrics {
  private static final int SAMPLE_PERIOD = 16;

  private final Histogram durations =
      Histogram.builder()
          .name("cedartx_commit_stage_seconds")
          .help("Time in each stage of a commit, for one in %d".formatted(SAMPLE_PERIOD))
          .labelNames("stage")
          .classicOnly()
          .classicUpperBounds(
              25e-6, 50e-6, 100e-6, 200e-6, 350e-6, 500e-6, 750e-6, 0.001, 0.0015, 0.002, 0.003,
              0.004, 0.005, 0.0075, 0.01, 0.015, 0.025, 0.05, 0.1, 0.25, 1)
          .withoutExemplars()
          .build();
  private final Map<CommitStage, DistributionDataPoint> durationsByStage =
      Maps.toMap(
          EnumSet.allOf(CommitStage.class),
          stage -> durations.labelValues(RequestMetrics.formatLabel(stage)));

  private final SlowCommitLogger slowCommitLogger = new SlowCommitLogger();

  public SlowCommitLogger getSlowCommitLogger() {
    return slowCommitLogger;
  }

  public void recordStage(CommitStage stage, long durationNanos) {
    if (ThreadLocalRandom.current().nextInt(SAMPLE_PERIOD) == 0) {
      requireNonNull(durationsByStage.get(stage)).observe(Math.max(0, durationNanos) / 1e9);
    }
  }

  void registerMetrics(PrometheusRegistry registry) {
    registry.register(durations);
  }
}
