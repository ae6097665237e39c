package io.cedarleaf.tx.simulation;

import static io.cedarleaf.tx.simulation.RandomValues.chooseValue;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Ends each fault after a random time, or all of them at once. */
final class RepairSchedule {
  private final EventQueue events;
  private final RandomGenerator random;
  private final long meanGapNanos;
  private final Set<Repair> pendingRepairs = new LinkedHashSet<>();

  RepairSchedule(EventQueue events, RandomGenerator random, long meanGapNanos) {
    this.events = events;
    this.random = random;
    this.meanGapNanos = meanGapNanos;
  }

  void repairAll() {
    while (!pendingRepairs.isEmpty()) {
      List.copyOf(pendingRepairs).forEach(Repair::run);
    }
  }

  void restartAfterExit(SimulatedNode node) {
    node.setExitListener(() -> repairLater(node::start));
  }

  void restartLater(SimulatedNode node, Consumer<SimulatedNode> stop) {
    stop.accept(node);
    repairLater(node::start);
  }

  void toggleFault(Consumer<Boolean> setter) {
    setter.accept(true);
    repairLater(() -> setter.accept(false));
  }

  void repairLater(Runnable action) {
    repairAfter(drawDurationNanos(), action);
  }

  void repairAfter(long delayNanos, Runnable action) {
    var repair = new Repair(action);
    pendingRepairs.add(repair);
    events.schedule(delayNanos, repair::run);
  }

  /** Returns a duration that is often shorter than an election timeout, and often longer. */
  long drawDurationNanos() {
    long boundNanos =
        chooseValue(random, List.of(50_000_000L, 2 * meanGapNanos, 1_500_000_000L, 3_000_000_000L));
    return random.nextLong(1, boundNanos);
  }

  private final class Repair {
    private final Runnable action;

    Repair(Runnable action) {
      this.action = action;
    }

    void run() {
      if (pendingRepairs.remove(this)) {
        action.run();
      }
    }
  }
}
