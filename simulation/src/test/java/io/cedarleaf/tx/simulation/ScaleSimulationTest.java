package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.simulation.ScaleReport.Phase;
import io.cedarleaf.tx.simulation.ScaleReport.Traffic;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks counts and simulated times of clusters that are large enough to use timestamp relays. */
final class ScaleSimulationTest {
  private static final Duration ROUND_TRIP_TIME = Duration.ofMillis(2);

  @Test
  void servesSavesThroughLossOfMachineAndOfPartOfZone() {
    ScaleReport report =
        runSimulation(
            new ScaleOptions(
                120, 120, 2, 4, 2, 500, 1, Duration.ofSeconds(1), ROUND_TRIP_TIME, true, 1));

    assertThat(report.formationMillis()).isLessThan(2_000);
    assertThat(report.verifiedSaveCount()).isGreaterThan(1_500);
    assertThat(report.phases())
        .extracting(Phase::name)
        .containsExactly("idle", "load", "machine-loss", "zone-loss", "after-loss", "rebuild");
    assertThat(report.phases().get(1).saves().p99Millis()).isLessThan(25);
    assertThat(report.phases().get(4).saves().p99Millis())
        .isLessThan(2 * report.phases().get(1).saves().p99Millis());
    for (Phase phase : report.phases()) {
      assertThat(phase.saves().failedCount() + phase.reads().failedCount()).isZero();
      assertThat(phase.saves().maxMillis()).isLessThan(1_500);
    }
  }

  @ParameterizedTest(name = "nodeCount={0}")
  @CsvSource({"60, 12000", "75, 6000"})
  void boundsOracleRequestsUnderLoad(int nodeCount, double maxRequestRate) {
    ScaleReport report =
        runSimulation(
            new ScaleOptions(
                nodeCount,
                60,
                2,
                1,
                2,
                10_000,
                2,
                Duration.ofMillis(100),
                ROUND_TRIP_TIME,
                false,
                1));

    assertThat(report.phases().getLast().traffic().oracleRequestRate())
        .isBetween(1_000.0, maxRequestRate);
  }

  @Test
  void sendsNoMorePerIdleNodeInLargerCluster() {
    Traffic small = measureIdleTraffic(30);
    Traffic large = measureIdleTraffic(150);

    assertThat(large.frameRatePerNode()).isBetween(1.0, 1.25 * small.frameRatePerNode());
    assertThat(large.byteRatePerNode()).isLessThan(1.25 * small.byteRatePerNode());
  }

  private static Traffic measureIdleTraffic(int nodeCount) {
    var options =
        new ScaleOptions(
            nodeCount, nodeCount, 1, 1, 1, 1, 0, Duration.ofSeconds(2), ROUND_TRIP_TIME, false, 1);
    return runSimulation(options).phases().getFirst().traffic();
  }

  private static ScaleReport runSimulation(ScaleOptions options) {
    return ScaleSimulation.runSimulation(options, _ -> {});
  }
}
