package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.simulation.MeteredLoad.Phase;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open-loop saves on nodes that are so slow that about 2,000 a second saturate them. */
class OverloadTest extends ScriptedTest {
  private static final double COST_FACTOR = 50;

  /** About half of the capacity. */
  private static final int RATE = 1_000;

  private final List<Phase> phases = new ArrayList<>();

  @Test
  void keepsItsGoodputAtThreeTimesItsCapacityAndRecovers() {
    MeteredLoad load = startLoad();
    cluster.runFor(Duration.ofSeconds(30));
    int capacity = (int) load.measureCapacity(1_024, 3);
    Phase before = load.runPhase(capacity / 4, 1_000);

    Phase overload = load.runPhase(3 * capacity, 8_000);
    load.runPhase(capacity / 4, 2_000);
    Phase after = load.runPhase(capacity / 4, 1_000);
    load.waitUntilIdle();

    double ratio = overload.goodput() / capacity;
    assertThat(ratio).isBetween(0.95, 1.1);
    assertThat(after.getFailedCount()).isZero();
    assertThat(after.getSaves().p99Millis()).isLessThan(1.2 * before.getSaves().p99Millis());
    assertThat(cluster.getEventCounts())
        .containsEntry("request_timed_out", 0L)
        .containsEntry("aborted_unavailable", 0L);
  }

  @Test
  void refusesTheExcessOfALastingOverloadWithoutADelay() {
    MeteredLoad load = startLoad();
    // The first 8 s of congestion start no shedding.
    load.measureCapacity(1_024, 8);
    load.runPhase(6 * RATE, 7_000);
    Phase overload = load.runPhase(6 * RATE, 3_000);
    load.waitUntilIdle();

    assertThat(overload.getSaves().p50Millis()).isLessThan(50);
    assertThat(overload.getSaves().p99Millis()).isLessThan(4_000);
  }

  @Test
  void failsNoSaveOfABurstThatItCanServeInTime() {
    MeteredLoad load = startLoad();
    cluster.runFor(Duration.ofSeconds(30));
    load.measureCapacity(1_024, 8);
    phases.add(load.runPhase(4 * RATE, 2_500));
    phases.add(load.runPhase(RATE / 2, 3_000));

    assertNoFailure(load);
  }

  @Test
  void failsNoSaveWhenTheLoadStartsOnIdleAndColdNodes() {
    MeteredLoad load = startLoad();
    cluster.runFor(Duration.ofSeconds(30));
    for (double slowdown = 3; slowdown >= 1; slowdown -= 0.25) {
      load.setCpuCostFactor(slowdown * COST_FACTOR);
      phases.add(load.runPhase(RATE, 1_000));
    }
    phases.add(load.runPhase(RATE, 4_000));

    assertNoFailure(load);
  }

  @Test
  void failsNoRequestNearCapacityWhenOneDiskStalls() {
    MeteredLoad load = startLoad(/* readsPerSave= */ 2);
    cluster.runFor(Duration.ofSeconds(30));
    // With its reads, that is about 80% of the capacity.
    int saveRate = 920;
    phases.add(load.runPhase(saveRate, 3_000));
    cluster.getNode(0).setDiskStalled(true);
    phases.add(load.runPhase(saveRate, 2_000));
    cluster.getNode(0).setDiskStalled(false);
    phases.add(load.runPhase(saveRate, 6_000));

    assertNoFailure(load);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 80})
  void failsNoSaveWhenAllRoundTripsRise(int extraMillis) {
    MeteredLoad load = startLoad();
    cluster.runFor(Duration.ofSeconds(30));
    phases.add(load.runPhase(RATE, 500));
    load.setExtraRoundTrip(Duration.ofMillis(extraMillis));
    phases.add(load.runPhase(RATE, 1_500));
    phases.add(load.runPhase(RATE, 1_000));

    assertNoFailure(load);
    assertThat(phases.getLast().getSaves().p99Millis()).isLessThan(150 + 4 * extraMillis);
  }

  @Test
  void failsNoSaveWhenAllDisksStallForTwoSeconds() {
    MeteredLoad load = startLoad();
    cluster.runFor(Duration.ofSeconds(30));
    phases.add(load.runPhase(RATE, 500));
    cluster.getNodes().forEach(node -> node.setDiskStalled(true));
    phases.add(load.runPhase(RATE, 2_000));
    cluster.getNodes().forEach(node -> node.setDiskStalled(false));
    phases.add(load.runPhase(RATE, 4_000));

    assertNoFailure(load);
  }

  @Test
  void queuesSavesWhileOneNodeIsCold() {
    MeteredLoad load = startLoad();
    for (int slowdown = 8; slowdown > 0; slowdown /= 2) {
      cluster.getNode(0).setCpuCostFactor(slowdown * COST_FACTOR);
      phases.add(load.runPhase(RATE, 1_200));
    }

    assertNoFailure(load);
  }

  @Test
  @DetectsMutation(
      name = "flow-credits-of-backlog",
      rule = "Requests that have waited get more credits, so a backlog lowers no throughput.")
  void clearsTheBacklogOfAPowerCutOnColdNodes() {
    MeteredLoad load = startLoad();
    cluster.getNodes().forEach(SimulatedNode::cutPower);
    phases.add(load.runPhase(RATE, 2_000));
    cluster.getNodes().forEach(SimulatedNode::start);
    for (int slowdown = 4; slowdown > 1; slowdown--) {
      load.setCpuCostFactor(slowdown * COST_FACTOR);
      phases.add(load.runPhase(RATE, 700));
    }
    load.setCpuCostFactor(COST_FACTOR);
    phases.add(load.runPhase(RATE, 10_000));
    phases.add(load.runPhase(RATE, 500));

    assertNoFailure(load);
    assertThat(phases.getLast().getSaves().p99Millis()).isLessThan(500);
  }

  /** The outage fills the timeout of 10 s, so the requests that start during it may fail. */
  @Test
  void failsNoSaveOnceItsRateHasReturnedAfterAPowerCut() {
    MeteredLoad load = startLoad(/* readsPerSave= */ 2);
    cluster.runFor(Duration.ofSeconds(40));
    int saveRate = (int) (0.6 * load.measureCapacity(512, 1));
    cluster.runFor(Duration.ofSeconds(10));
    load.runPhase(saveRate, 2_000);
    cluster.getNodes().forEach(SimulatedNode::cutPower);
    load.runPhase(saveRate, 8_000);
    cluster.getNodes().forEach(SimulatedNode::start);
    for (int second = 0; second < 25; second++) {
      // The new processes are slower for 20 s, but never too slow for saveRate.
      load.setCpuCostFactor(COST_FACTOR * (1 + 0.5 * Math.max(0, 1 - second / 20.0)));
      phases.add(load.runPhase(saveRate, 1_000));
    }
    load.waitUntilIdle();

    // The rate has returned with the first of three consecutive seconds at 90% of it.
    int returnSecond =
        IntStream.range(0, phases.size() - 2)
            .filter(
                second ->
                    phases.subList(second, second + 3).stream()
                        .allMatch(phase -> phase.goodput() >= 0.9 * saveRate))
            .findFirst()
            .orElseThrow();
    long failedCount =
        phases.stream().skip(returnSecond).mapToLong(phase -> phase.getSaves().failedCount()).sum();
    KnownBug.expectFailure(
        "H16", "failed saves", () -> assertThat(failedCount).as("failed saves").isZero());
  }

  @Test
  @DetectsMutation(
      name = "relay-pacing",
      rule = "The ends of a cut link send larger batches while their relay is busy.")
  void failsNoSaveNearCapacityWhileALinkIsCut() {
    MeteredLoad load = startLoad();
    cluster.runFor(Duration.ofSeconds(30));
    int saveRate = (int) (0.7 * load.measureCapacity(1_024, 1));
    cluster.getNetwork().cutLink(0, 1);

    phases.add(load.runPhase(saveRate, 8_000));
    phases.add(load.runPhase(saveRate, 4_000));
    cluster.getNetwork().unblockAllLinks();

    assertNoFailure(load);
    assertThat(phases.getLast().goodput()).isGreaterThan(0.8 * saveRate);
  }

  private MeteredLoad startLoad() {
    return startLoad(/* readsPerSave= */ 0);
  }

  private MeteredLoad startLoad(int readsPerSave) {
    startCluster(3, 6);
    var load = new MeteredLoad(cluster, readsPerSave, /* seed= */ 1);
    load.setCpuCostFactor(COST_FACTOR);
    return load;
  }

  private void assertNoFailure(MeteredLoad load) {
    load.waitUntilIdle();
    assertThat(phases).extracting(Phase::getFailedCount).containsOnly(0L);
  }
}
