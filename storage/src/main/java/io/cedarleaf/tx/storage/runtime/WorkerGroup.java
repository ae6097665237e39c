package io.cedarleaf.tx.storage.runtime;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts tasks in order on a bounded number of background threads. Thread-safe. */
public final class WorkerGroup {
  private final Consumer<BackgroundTasks.Task> executor;
  private final Queue<BackgroundTasks.Task> waitingTasks = new ArrayDeque<>();
  private int idleWorkerCount;

  public WorkerGroup(BackgroundTasks backgroundTasks, int workerCount) {
    this(backgroundTasks::submitTask, workerCount);
  }

  private WorkerGroup(Consumer<BackgroundTasks.Task> executor, int workerCount) {
    this.executor = executor;
    this.idleWorkerCount = workerCount;
  }

  /** See {@link BackgroundTasks#submitPriorityTask}. */
  public static WorkerGroup createWithPriority(BackgroundTasks backgroundTasks, int workerCount) {
    return new WorkerGroup(backgroundTasks::submitPriorityTask, workerCount);
  }

  public void submitTask(BackgroundTasks.Task task) {
    if (acquireWorkerOrEnqueue(task)) {
      executor.accept(() -> runTasks(task));
    }
  }

  /** Like submitTask, but makes the calling background thread the worker, saving a wakeup. */
  public void submitTaskInline(BackgroundTasks.Task task) throws IOException {
    if (acquireWorkerOrEnqueue(task)) {
      runTasks(task);
    }
  }

  private void runTasks(BackgroundTasks.Task firstTask) throws IOException {
    for (var task = firstTask; task != null; task = pollOrReleaseWorker()) {
      task.run();
    }
  }

  private synchronized boolean acquireWorkerOrEnqueue(BackgroundTasks.Task task) {
    if (idleWorkerCount == 0) {
      waitingTasks.add(task);
      return false;
    }
    idleWorkerCount--;
    return true;
  }

  private synchronized BackgroundTasks.@Nullable Task pollOrReleaseWorker() {
    BackgroundTasks.Task task = waitingTasks.poll();
    if (task == null) {
      idleWorkerCount++;
    }
    return task;
  }
}
