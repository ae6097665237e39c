package io.cedarleaf.tx.storage.mvcc;

import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.mvcc.AsyncStore.Query;
import io.cedarleaf.tx.storage.runtime.StorageEnvironment;
import io.cedarleaf.tx.storage.shard.ChangeRows;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs the loads of change rows of one loop in one background task at a time, since they cannot be
 * charged in advance. A cursor copies a row before its size is known, and a change row can have the
 * keys of a whole transaction.
 */
final class SerialLoadQueue {
  /** A task starts no further load once its results have this size. */
  private static final int MAX_TASK_BYTES = 1 << 20;

  private static final int MAX_TASK_LOAD_COUNT = 32;

  /**
   * Once a load has waited this long, the newest starts first. In order of arrival, each would
   * start just before its deadline, and none would end in time.
   */
  private static final long MAX_ORDERED_WAIT_NANOS = 1_000_000_000;

  private record Load(
      long arrivalNanos,
      BooleanSupplier isAwaited,
      Query<ChangeRows> query,
      Supplier<Consumer<Optional<ChangeRows>>> callbackFactory) {}

  private final AsyncStore store;
  private final StorageEnvironment environment;
  private final Deque<Load> waitingLoads = new ArrayDeque<>();
  private boolean isTaskRunning;

  SerialLoadQueue(AsyncStore store, StorageEnvironment environment) {
    this.store = store;
    this.environment = environment;
  }

  /**
   * Starts query after the callbacks of the previous task, unless isAwaited is false by then.
   * callbackFactory runs for each task that takes query. Its callback gets no rows if that task has
   * left query to a later one, or has found damage.
   */
  void addLoad(
      BooleanSupplier isAwaited,
      Query<ChangeRows> query,
      Supplier<Consumer<Optional<ChangeRows>>> callbackFactory) {
    while (!waitingLoads.isEmpty() && !waitingLoads.element().isAwaited.getAsBoolean()) {
      waitingLoads.remove();
    }
    waitingLoads.add(new Load(environment.getNowNanos(), isAwaited, query, callbackFactory));
    startNextTask();
  }

  private void startNextTask() {
    // mutation feed-serial-rows: replace condition with `false`
    if (isTaskRunning) {
      return;
    }
    waitingLoads.removeIf(load -> !load.isAwaited.getAsBoolean());
    if (waitingLoads.isEmpty()) {
      return;
    }
    long waitNanos = environment.getNowNanos() - waitingLoads.getFirst().arrivalNanos;
    // mutation feed-newest-load: replace `waitNanos > MAX_ORDERED_WAIT_NANOS` with `false`
    var task =
        new Task(waitNanos > MAX_ORDERED_WAIT_NANOS ? waitingLoads.reversed() : waitingLoads);
    isTaskRunning = true;
    store.loadRange(
        task::runLoads, task::finishLoads, () -> task.finishLoads(task.results.size() + 1));
  }

  /** Takes its loads from the front of queue, and returns those that it has not run. */
  private final class Task {
    private final Deque<Load> queue;
    private final List<Load> loads = new ArrayList<>();
    private final List<Consumer<Optional<ChangeRows>>> callbacks = new ArrayList<>();
    private final List<ChangeRows> results = new ArrayList<>();

    Task(Deque<Load> queue) {
      this.queue = queue;
      while (loads.size() < MAX_TASK_LOAD_COUNT && !queue.isEmpty()) {
        loads.add(queue.removeFirst());
        callbacks.add(loads.getLast().callbackFactory.get());
      }
    }

    /** Runs on a background thread, and returns the number of loads that have run. */
    int runLoads(View view) throws IOException {
      long sizeBytes = 0;
      // mutation feed-task-bytes: delete `&& sizeBytes < MAX_TASK_BYTES`
      while (results.size() < loads.size() && sizeBytes < MAX_TASK_BYTES) {
        results.add(loads.get(results.size()).query.run(view));
        sizeBytes += results.getLast().measureContentBytes();
      }
      return results.size();
    }

    /** runCount includes a load that has found damage, and so has no result. */
    void finishLoads(int runCount) {
      loads.subList(runCount, loads.size()).reversed().forEach(queue::addFirst);
      for (int index = 0; index < callbacks.size(); index++) {
        callbacks
            .get(index)
            .accept(index < results.size() ? Optional.of(results.get(index)) : Optional.empty());
      }
      isTaskRunning = false;
      startNextTask();
    }
  }
}
