package io.cedarleaf.tx.simulation;

import java.util.ArrayDeque;
import java.util.function.DoubleSupplier;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The core of one event loop. It runs one task at a time, in the order of a TurnEventLoop, and the
 * next task waits until the time that was charged to the last one has passed.
 */
final class SimulatedCpu {
  // The costs at a cost factor of 1.
  static final long TASK_NANOS = 2_000;
  static final long REQUEST_NANOS = 2_000;
  static final long RESPONSE_NANOS = 1_000;
  private static final long FRAME_NANOS = 10_000;
  private static final long RECORD_NANOS = 3_000;
  private static final long NANOS_PER_BYTE = 2;

  /** The longest time for which tasks delay the sockets and the end of the turn. */
  private static final long TASK_QUANTUM_NANOS = 2_000_000;

  private enum Phase {
    FRAMES,
    TASKS_BEFORE_TURN_END,
    TASKS_AFTER_TURN_END
  }

  private final ObjLongConsumer<Runnable> scheduler;
  private final DoubleSupplier costFactor;
  private final ArrayDeque<Runnable> frames = new ArrayDeque<>();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private @Nullable Runnable turnEndTask;
  private Phase phase = Phase.FRAMES;
  private int polledFrameCount;
  private long quantumNanos;
  private long chargedNanos;
  private long busyNanos;
  private boolean busy;
  private long packetNanos = FRAME_NANOS;

  /** scheduler runs a task of the process after a delay in nanoseconds. */
  SimulatedCpu(ObjLongConsumer<Runnable> scheduler, DoubleSupplier costFactor) {
    this.scheduler = scheduler;
    this.costFactor = costFactor;
  }

  /** Returns false if tasks take no time, and need no queue. */
  boolean isMetered() {
    return busy || costFactor.getAsDouble() > 0;
  }

  long getBusyNanos() {
    return busyNanos;
  }

  /** Adds to the duration of the running task. */
  void chargeNanos(long costNanos) {
    chargedNanos += Math.round(costNanos * costFactor.getAsDouble());
  }

  /** Charges the system call that sends or receives one frame. */
  void chargeFrame() {
    chargeNanos(packetNanos);
  }

  void setPacketNanos(long costNanos) {
    packetNanos = costNanos;
  }

  /** Charges the handling of recordCount messages with a total of sizeBytes. */
  void chargeMessages(int recordCount, int sizeBytes) {
    chargeNanos(recordCount * RECORD_NANOS + sizeBytes * NANOS_PER_BYTE);
  }

  void submitFrame(Runnable task) {
    submit(frames, task);
  }

  void submitTask(Runnable task) {
    submit(tasks, task);
  }

  void submitTurnEnd(Runnable task) {
    turnEndTask = task;
    wakeUp();
  }

  private void submit(ArrayDeque<Runnable> queue, Runnable task) {
    if (isMetered()) {
      queue.add(task);
      wakeUp();
    } else {
      task.run();
    }
  }

  private void wakeUp() {
    if (!busy) {
      busy = true;
      scheduler.accept(this::runNextTask, 0);
    }
  }

  private void runNextTask() {
    if (frames.isEmpty() && tasks.isEmpty() && turnEndTask == null) {
      busy = false;
      return;
    }
    Runnable task = null;
    while (task == null) {
      task = takeTask();
    }
    chargedNanos = 0;
    chargeNanos(TASK_NANOS);
    task.run();
    quantumNanos -= chargedNanos;
    busyNanos += chargedNanos;
    scheduler.accept(this::runNextTask, chargedNanos);
  }

  /** Returns the next task of the current phase, or starts the next phase and may return null. */
  private @Nullable Runnable takeTask() {
    if (phase == Phase.FRAMES && polledFrameCount > 0) {
      polledFrameCount--;
      return frames.remove();
    }
    if (phase != Phase.FRAMES && quantumNanos > 0 && !tasks.isEmpty()) {
      return tasks.remove();
    }
    quantumNanos = TASK_QUANTUM_NANOS;
    if (phase == Phase.FRAMES) {
      phase = Phase.TASKS_BEFORE_TURN_END;
    } else if (phase == Phase.TASKS_BEFORE_TURN_END && turnEndTask != null) {
      phase = Phase.TASKS_AFTER_TURN_END;
      Runnable task = turnEndTask;
      turnEndTask = null;
      return task;
    } else {
      phase = Phase.FRAMES;
      polledFrameCount = frames.size();
    }
    return null;
  }
}
