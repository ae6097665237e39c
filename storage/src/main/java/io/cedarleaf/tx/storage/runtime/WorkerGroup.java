package io.cedarleaf.tx.storage.runtime;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Starts tasks in order on a bounded number of background threads. Thread-safe. */
public final class WorkerGroup {
  private final BackgroundTasks backgroundTasks;
  private final Queue<BackgroundTasks.Task> waitingTasks = new ArrayDeque<>();
  private int idleWorkerCount;

  public WorkerGroup(BackgroundTasks backgroundTasks, int workerCount) {
    this.backgroundTasks = backgroundTasks;
    this.idleWorkerCount = workerCount;
  }

  public void submitTask(BackgroundTasks.Task task) {
    if (acquireWorkerOrEnqueue(task)) {
      backgroundTasks.submitTask(() -> runTasks(task));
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
