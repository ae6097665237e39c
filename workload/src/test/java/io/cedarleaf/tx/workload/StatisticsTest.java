package io.cedarleaf.tx.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.cedarleaf.tx.workload.proto.CpuUsage;
import io.cedarleaf.tx.workload.proto.GeneratorResult;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The measured window is from 1,000 ms to 4,000 ms of a test clock. */
class StatisticsTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private long nowNanos;
  private final Statistics statistics =
      new Statistics(
          () -> nowNanos,
          1_000 * MILLISECOND_NANOS,
          Duration.ofSeconds(3),
          2,
          new TimelineRecorder(
              OutputStream.nullOutputStream(),
              new WorkloadOptions(Profile.UNIFORM),
              2,
              new WallClock(0),
              0));

  @Test
  void selectsLatenciesByDueTimeAndThroughputByEndTime() {
    recordCommit(100, 900, 0);
    recordCommit(200, 1_100, 0);
    recordCommit(1_500, 1_510, 0);
    recordCommit(3_900, 4_400, 0);
    WorkloadReport report = createReport();

    assertThat(report.committed()).isEqualTo(2);
    assertThat(report.commitP50Ms()).isCloseTo(10, withinPercentage(0.2));
    assertThat(report.commitP99Ms()).isCloseTo(500, withinPercentage(0.2));
    assertThat(report.series())
        .extracting(WorkloadReport.Second::commits)
        .containsExactly(2L, 0L, 0L);
    assertThat(report.serverCpuUsPerSave()).isEqualTo(3e6);
  }

  @Test
  void measuresGapsUpToBothEndsOfWindow() {
    recordCommit(1_000, 1_200, 0);
    recordCommit(2_000, 2_900, 1);
    recordCommit(3_000, 3_500, 1);
    WorkloadReport report = createReport();

    assertThat(report.longestGapMs()).isEqualTo(1_700);
    assertThat(report.shardGapsMs()).containsExactly(2_800.0, 1_900.0);
    assertThat(report.longestShardGapMs()).isEqualTo(2_800);
  }

  @Test
  void addsStagingToWholeSaveLatencyOnly() {
    nowNanos = 3_000 * MILLISECOND_NANOS;
    statistics.recordCommit(
        1_000 * MILLISECOND_NANOS, 7 * MILLISECOND_NANOS, 5 * MILLISECOND_NANOS, 0);
    WorkloadReport report = createReport();

    assertThat(report.commitP99Ms()).isCloseTo(5, withinPercentage(0.2));
    assertThat(report.saveP99Ms()).isCloseTo(12, withinPercentage(0.2));
  }

  private void recordCommit(long dueMillis, long endMillis, int homeShard) {
    nowNanos = endMillis * MILLISECOND_NANOS;
    long dueNanos = dueMillis * MILLISECOND_NANOS;
    statistics.recordCommit(dueNanos, 0, nowNanos - dueNanos, homeShard);
  }

  private WorkloadReport createReport() {
    GeneratorResult result =
        GeneratorResult.newBuilder()
            .setMeasurements(statistics.finishMeasurements())
            .setCpuUsage(CpuUsage.newBuilder().setServerCores(2))
            .build();
    return new Reports(List.of(result)).createReport();
  }
}
