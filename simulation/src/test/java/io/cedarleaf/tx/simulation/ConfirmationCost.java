package io.cedarleaf.tx.simulation;

import io.cedarleaf.tx.simulation.ScaleReport.MessageType;
import io.cedarleaf.tx.simulation.ScaleReport.Requests;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Prints the costs for the system property cedartx.confirmation: none, absent or all. With any
 * argument, prints the capacity.
 */
final class ConfirmationCost {
  private static final int PHASE_MILLIS = 2_000;

  private ConfirmationCost() {}

  public static void main(String[] arguments) {
    if (arguments.length > 0) {
      measureCapacity();
      return;
    }
    for (long seed = 1; seed <= 3; seed++) {
      measure("saves", seed, 6, 0, 2_000, _ -> {});
      measure("mixed", seed, 6, 4, 500, _ -> {});
      measure("mixed-light", seed, 6, 4, 50, _ -> {});
      measure("down", seed, 3, 4, 100, cluster -> cluster.getNode(2).kill());
      measure("slow", seed, 3, 4, 100, cluster -> delayDisk(cluster, 1));
      measure(
          "down+slow",
          seed,
          3,
          4,
          100,
          cluster -> {
            cluster.getNode(2).kill();
            delayDisk(cluster, 1);
          });
      measure(
          "down+stalled",
          seed,
          3,
          4,
          100,
          cluster -> {
            cluster.getNode(2).kill();
            cluster.runFor(Duration.ofSeconds(3));
            for (int group = 0; group <= cluster.getConfig().shardCount(); group++) {
              cluster.moveLeader(group, 0);
            }
            cluster.getNode(1).setDiskStalled(true);
          });
    }
  }

  private static void measureCapacity() {
    for (long seed = 1; seed <= 3; seed++) {
      for (int readsPerSave : List.of(0, 4)) {
        var load = new MeteredLoad(startCluster(6, seed), readsPerSave, seed);
        load.setCpuCostFactor(40);
        System.out.printf(
            "seed=%d readsPerSave=%d saves/s=%.0f%n",
            seed, readsPerSave, load.measureCapacity(1_000, 3));
      }
    }
  }

  private static void delayDisk(SimulatedCluster cluster, int nodeId) {
    cluster.getNode(nodeId).setDiskDelay(Duration.ofMillis(50));
  }

  private static SimulatedCluster startCluster(int nodeCount, long seed) {
    var cluster = new SimulatedCluster(ClusterConfig.create(nodeCount, 6), seed);
    cluster.waitUntilReady();
    return cluster;
  }

  private static void measure(
      String name,
      long seed,
      int nodeCount,
      int readsPerSave,
      int saveRate,
      Consumer<SimulatedCluster> fault) {
    SimulatedCluster cluster = startCluster(nodeCount, seed);
    var load = new MeteredLoad(cluster, readsPerSave, seed);
    load.setCpuCostFactor(1);
    load.runPhase(saveRate, 1_000);
    load.waitUntilIdle();
    fault.accept(cluster);
    load.runPhase(saveRate, nodeCount == 3 ? 8_000 : 200);
    var meter = new TrafficMeter(nodeCount);
    cluster.getNetwork().setFrameObserver(meter);
    long startBusyNanos = sumBusyNanos(cluster);
    long startLoadCount = countLoads(cluster);
    MeteredLoad.Phase phase = load.runPhase(saveRate, PHASE_MILLIS);
    long busyNanos = sumBusyNanos(cluster) - startBusyNanos;
    long loadCount = countLoads(cluster) - startLoadCount;
    var traffic = meter.createReport(Duration.ofMillis(PHASE_MILLIS), List.of(0));
    load.waitUntilIdle();
    Requests saves = phase.getSaves();
    Requests reads = phase.readSample().createReport();
    double count = saves.count();
    System.out.printf(
        "%-12s seed=%d save p50=%.1f p99=%.1f failed=%d/%d read p50=%.1f p99=%.1f failed=%d/%d"
            + " per save: messages=%.2f frames=%.2f busy_us=%.0f loads=%.2f%n",
        name,
        seed,
        saves.p50Millis(),
        saves.p99Millis(),
        saves.failedCount(),
        saves.count(),
        reads.p50Millis(),
        reads.p99Millis(),
        reads.failedCount(),
        reads.count(),
        traffic.messageTypes().stream().mapToLong(MessageType::messageCount).sum() / count,
        traffic.frameCount() / count,
        busyNanos / 1e3 / count,
        loadCount / count);
  }

  private static long sumBusyNanos(SimulatedCluster cluster) {
    return cluster.getNodes().stream().mapToLong(SimulatedNode::getBusyNanos).sum();
  }

  private static long countLoads(SimulatedCluster cluster) {
    Map<String, Long> counts = cluster.getEventCounts();
    return counts.get("head_loaded")
        + counts.get("read_from_store")
        + counts.get("confirmation_loaded");
  }
}
