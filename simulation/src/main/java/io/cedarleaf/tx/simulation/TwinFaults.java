package io.cedarleaf.tx.simulation;

import java.time.Duration;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * Runs a twin: a second machine under the ID of a node, from an empty or a cloned disk. Each other
 * host reaches one of the two or both. At the end of the fault, either machine is destroyed.
 */
final class TwinFaults {
  private static final long MAX_STAGE_NANOS = Duration.ofSeconds(2).toNanos();

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final RepairSchedule repairs;
  private final DataLossBudget budget;
  private final NetworkFaults networkFaults;

  TwinFaults(
      SimulatedCluster cluster,
      RandomGenerator random,
      RepairSchedule repairs,
      DataLossBudget budget,
      NetworkFaults networkFaults) {
    this.cluster = cluster;
    this.random = random;
    this.repairs = repairs;
    this.budget = budget;
    this.networkFaults = networkFaults;
  }

  /** Returns false if node has a twin already, or its groups tolerate no further loss. */
  boolean startTwin(SimulatedNode node, boolean clonesDisk) {
    if (!node.isRunning() || cluster.hasTwin(node.getId()) || !budget.admitCopy(node)) {
      return false;
    }
    SimulatedNode twin = cluster.addTwin(node.getId());
    if (clonesDisk) {
      twin.replaceDisk(node.copyDisk());
    } else {
      twin.wipeDisk();
    }
    repairs.restartAfterExit(twin);
    twin.start();
    runStage(node, twin, random.nextInt(1, 4));
    return true;
  }

  private void runStage(SimulatedNode node, SimulatedNode twin, int remainingCount) {
    if (remainingCount == 0) {
      cluster.removeTwin(node.getId(), !node.isDestroyed() && random.nextBoolean());
      budget.extendLosses(node.getId());
      cluster.getNode(node.getId()).start();
      return;
    }
    Runnable endStage = routeHosts(node, twin);
    repairs.repairAfter(
        random.nextLong(MAX_STAGE_NANOS),
        () -> {
          endStage.run();
          runStage(node, twin, remainingCount - 1);
        });
  }

  /** Draws the hosts that each machine reaches. Returns what ends the accompanying fault. */
  private Runnable routeHosts(SimulatedNode node, SimulatedNode twin) {
    IntPredicate side = networkFaults.drawSide();
    int routing = random.nextInt(5);
    node.setReachableHosts(routing < 2 ? _ -> routing == 0 : side);
    twin.setReachableHosts(routing < 2 ? _ -> true : side.negate());
    cluster.logEvent("the twins of node %d use routing %d".formatted(node.getId(), routing));
    if (routing == 1) {
      // The original wakes in the next stage, unaware that it was replaced.
      node.setPaused(true);
      return () -> node.setPaused(false);
    }
    if (routing > 2) {
      cluster.countEvent("twins_partitioned");
      return networkFaults.blockLinks(
          (sourceId, targetId) ->
              sourceId != node.getId()
                  && targetId != node.getId()
                  && side.test(sourceId) != side.test(targetId));
    }
    return () -> {};
  }
}
