package io.cedarleaf.tx.simulation;

import java.util.ArrayDeque;
import java.util.function.DoubleSupplier;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The core of one event loop. A turn runs the frames and tasks that were ready at its start, and
 * then its end. Each task waits until the time that was charged to the previous one has passed.
 */
final class SimulatedCpu {
  // The costs at a cost factor of 1.
  private static final long TASK_NANOS = 2_000;
  private static final long REQUEST_NANOS = 2_000;
  static final long RESPONSE_NANOS = 1_000;
  private static final long FRAME_NANOS = 10_000;
  private static final long RECORD_NANOS = 3_000;
  private static final long NANOS_PER_BYTE = 2;

  private final EventQueue events;
  private final ObjLongConsumer<Runnable> scheduler;
  private final DoubleSupplier costFactor;
  private final ArrayDeque<Runnable> frames = new ArrayDeque<>();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> turnInput = new ArrayDeque<>();
  private @Nullable Runnable turnEndTask;
  private long taskStartNanos;
  private long chargedNanos;
  private long busyNanos;
  private boolean busy;
  private long packetNanos = FRAME_NANOS;
  private long requestNanos = REQUEST_NANOS;

  /** scheduler runs a task of the process after a delay in nanoseconds. */
  SimulatedCpu(EventQueue events, ObjLongConsumer<Runnable> scheduler, DoubleSupplier costFactor) {
    this.events = events;
    this.scheduler = scheduler;
    this.costFactor = costFactor;
  }

  /** Returns false if tasks take no time, and need no queue. */
  boolean isMetered() {
    return busy || costFactor.getAsDouble() > 0;
  }

  /** Returns the simulated time, which advances within a task by what is charged to it. */
  long getNowNanos() {
    return Math.max(events.getNowNanos(), taskStartNanos + chargedNanos);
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

  /** Charges the start of one client request. */
  void chargeRequest() {
    chargeNanos(requestNanos);
  }

  void setRequestNanos(long costNanos) {
    requestNanos = costNanos;
  }

  /** Charges the handling of recordCount messages with a total of sizeBytes. */
  void chargeMessages(int recordCount, int sizeBytes) {
    chargeNanos(recordCount * RECORD_NANOS + sizeBytes * NANOS_PER_BYTE);
  }

  void submitFrame(Runnable task) {
    submit(frames, addTaskCost(task));
  }

  void submitTask(Runnable task) {
    submit(tasks, addTaskCost(task));
  }

  /** Like submitTask, at no cost of its own, since a client's requests share their tasks. */
  void submitRequestTask(Runnable task) {
    submit(tasks, task);
  }

  private Runnable addTaskCost(Runnable task) {
    return () -> {
      chargeNanos(TASK_NANOS);
      task.run();
    };
  }

  void submitTurnEnd(Runnable task) {
    turnEndTask = addTaskCost(task);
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
    Runnable task = takeTask();
    if (task == null) {
      busy = false;
      return;
    }
    chargedNanos = 0;
    taskStartNanos = events.getNowNanos();
    task.run();
    busyNanos += chargedNanos;
    scheduler.accept(this::runNextTask, chargedNanos);
  }

  private @Nullable Runnable takeTask() {
    if (turnInput.isEmpty() && turnEndTask != null) {
      Runnable task = turnEndTask;
      turnEndTask = null;
      return () -> {
        task.run();
        pollInput();
      };
    }
    if (turnInput.isEmpty()) {
      pollInput();
    }
    return turnInput.poll();
  }

  private void pollInput() {
    turnInput.addAll(frames);
    turnInput.addAll(tasks);
    frames.clear();
    tasks.clear();
  }
}
