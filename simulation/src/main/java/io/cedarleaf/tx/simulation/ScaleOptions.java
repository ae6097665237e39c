package io.cedarleaf.tx.simulation;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * The parameters of a {@link ScaleSimulation}.
 *
 * @param nodesPerMachine consecutive nodes share a machine, and machines alternate over three zones
 * @param saveRate saves per second, over all clients
 * @param duration of the measured part of each phase with load
 * @param withFaults adds the loss of one machine, the loss of 5% of the nodes, and their rebuild
 * @param packetCost the CPU time to send or receive a packet; if zero, nothing takes CPU time
 */
public record ScaleOptions(
    int nodeCount,
    int shardCount,
    int loopCount,
    int nodesPerMachine,
    int clientCount,
    int saveRate,
    int readsPerSave,
    Duration duration,
    Duration roundTripTime,
    boolean withFaults,
    long seed,
    Duration packetCost) {
  /** Creates options without any CPU cost. */
  public ScaleOptions(
      int nodeCount,
      int shardCount,
      int loopCount,
      int nodesPerMachine,
      int clientCount,
      int saveRate,
      int readsPerSave,
      Duration duration,
      Duration roundTripTime,
      boolean withFaults,
      long seed) {
    this(
        nodeCount,
        shardCount,
        loopCount,
        nodesPerMachine,
        clientCount,
        saveRate,
        readsPerSave,
        duration,
        roundTripTime,
        withFaults,
        seed,
        Duration.ZERO);
  }

  public ScaleOptions {
    checkRange("nodeCount", nodeCount, 3, 4_000);
    checkRange("shardCount", shardCount, 1, 16_384);
    checkRange("loopCount", loopCount, 1, 16);
    checkRange("nodesPerMachine", nodesPerMachine, 1, nodeCount / 3);
    checkArgument(
        !withFaults || nodeCount / nodesPerMachine >= 6,
        "nodeCount / nodesPerMachine is %s; expected at least 6 machines to rebuild on after faults",
        nodeCount / nodesPerMachine);
    checkRange("clientCount", clientCount, 1, SimulatedNetwork.MAX_CLIENT_COUNT - 1);
    checkRange("saveRate", saveRate, 1, 1_000_000);
    checkRange("readsPerSave", readsPerSave, 0, 100);
    checkRange("duration in milliseconds", duration.toMillis(), 1, 600_000);
    checkRange("roundTripTime in microseconds", roundTripTime.toNanos() / 1_000, 10, 100_000);
    checkRange("packetCost in microseconds", packetCost.toNanos() / 1_000, 0, 1_000);
  }

  private static void checkRange(String name, long value, long min, long max) {
    checkArgument(
        min <= value && value <= max, "%s is %s; expected %s to %s", name, value, min, max);
  }
}
