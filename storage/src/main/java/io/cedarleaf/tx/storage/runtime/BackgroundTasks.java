package io.cedarleaf.tx.storage.runtime;

import java.io.IOException;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Runs blocking tasks until one of them fails, which is fatal, or until it is closed. */
public final class BackgroundTasks {
  /** Blocking work. */
  public interface Task {
    void run() throws IOException;
  }

  private final StorageEnvironment environment;
  private final ReadWriteLock runningLock = new ReentrantReadWriteLock();
  private volatile boolean stopped;

  public BackgroundTasks(StorageEnvironment environment) {
    this.environment = environment;
  }

  /** Runs task on a background thread. */
  public void submitTask(Task task) {
    environment.executeInBackground(() -> runTask(task));
  }

  /**
   * Like submitTask, on a thread that bulk work does not delay. For tasks that commits wait for.
   */
  public void submitPriorityTask(Task task) {
    environment.executeOnStoreThread(() -> runTask(task));
  }

  /** Runs task on the calling thread, which must be a background thread. */
  public void runTask(Task task) {
    runTask(task, () -> {});
  }

  /**
   * Like the other runTask, and runs callback if task has succeeded. close does not wait for it.
   */
  public void runTask(Task task, Runnable callback) {
    try {
      runningLock.readLock().lock();
      try {
        if (stopped) {
          return;
        }
        task.run();
      } finally {
        runningLock.readLock().unlock();
      }
      callback.run();
    } catch (IOException | RuntimeException | Error error) {
      stopped = true;
      environment.reportFatalError(error);
    }
  }

  /** Waits for the running tasks and discards later ones. */
  public void close() {
    runningLock.writeLock().lock();
    try {
      stopped = true;
    } finally {
      runningLock.writeLock().unlock();
    }
  }
}
