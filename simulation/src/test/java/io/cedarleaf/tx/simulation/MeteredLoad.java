package io.cedarleaf.tx.simulation;

import io.cedarleaf.tx.simulation.SaveGenerator.Sample;
import io.cedarleaf.tx.simulation.ScaleReport.Requests;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Phases of open-loop saves and reads on a cluster whose event loops take CPU time. */
final class MeteredLoad {
  /** The requests that started in a phase, and the commits a second that ended in it. */
  record Phase(Sample saveSample, Sample readSample, double goodput) {
    Requests getSaves() {
      return saveSample.createReport();
    }

    long getFailedCount() {
      return getSaves().failedCount() + readSample.createReport().failedCount();
    }
  }

  private final SimulatedCluster cluster;
  private final SaveGenerator generator;

  MeteredLoad(SimulatedCluster cluster, int readsPerSave, long seed) {
    this.cluster = cluster;
    generator =
        new SaveGenerator(
            cluster.getEvents(),
            Stream.generate(cluster::createClient).limit(2).toList(),
            readsPerSave,
            new SplittableRandom(seed));
  }

  void setCpuCostFactor(double factor) {
    cluster.getNodes().forEach(node -> node.setCpuCostFactor(factor));
  }

  void setExtraRoundTrip(Duration roundTrip) {
    int nodeCount = cluster.getConfig().getNodeCount();
    for (int sourceId = 0; sourceId < nodeCount; sourceId++) {
      for (int targetId = 0; targetId < nodeCount; targetId++) {
        cluster.getNetwork().setExtraDelay(sourceId, targetId, roundTrip.dividedBy(2));
      }
    }
  }

  /** The samples of the result are complete after {@link #waitUntilIdle}. */
  Phase runPhase(int saveRate, int durationMillis) {
    Duration duration = Duration.ofMillis(durationMillis);
    var saves = new Sample();
    var reads = new Sample();
    long startCount = generator.getCommittedCount();
    generator.setSamples(saves, reads);
    generator.generateUntil(cluster.getEvents().getNowNanos() + duration.toNanos(), saveRate);
    cluster.runFor(duration);
    return new Phase(
        saves, reads, (generator.getCommittedCount() - startCount) * 1e3 / durationMillis);
  }

  /** Returns the commits a second of a closed loop, after one second of warm-up. */
  double measureCapacity(int concurrency, int seconds) {
    long endNanos = cluster.getEvents().getNowNanos() + Duration.ofSeconds(1 + seconds).toNanos();
    for (int count = 0; count < concurrency; count++) {
      generator.runClosedLoopUntil(endNanos);
    }
    cluster.runFor(Duration.ofSeconds(1));
    long startCount = generator.getCommittedCount();
    cluster.runFor(Duration.ofSeconds(seconds));
    double capacity = (generator.getCommittedCount() - startCount) / (double) seconds;
    waitUntilIdle();
    return capacity;
  }

  void waitUntilIdle() {
    cluster.waitUntil("every request has ended", () -> !generator.hasPendingRequests());
  }
}
