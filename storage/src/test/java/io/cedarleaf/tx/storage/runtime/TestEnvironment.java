package io.cedarleaf.tx.storage.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;

/** Runs loop tasks in order, and background tasks and timers in seeded random order. */
public final class TestEnvironment implements StorageEnvironment {
  private final Random random;
  private final Queue<Runnable> loopTasks = new ArrayDeque<>();
  private final List<Runnable> unorderedTasks = new ArrayList<>();
  private final List<Throwable> fatalErrors = new ArrayList<>();
  private final NodeMemoryBudget budget = new NodeMemoryBudget(1L << 30);
  private long nowNanos;
  private double backgroundSpeed = Double.POSITIVE_INFINITY;

  public TestEnvironment(Random random) {
    this.random = random;
  }

  @Override
  public long getNowNanos() {
    return nowNanos;
  }

  @Override
  public void execute(Runnable task) {
    loopTasks.add(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    long deadlineNanos = nowNanos + delayNanos;
    unorderedTasks.add(
        () -> {
          nowNanos = Math.max(nowNanos, deadlineNanos);
          task.run();
        });
  }

  @Override
  public void executeInBackground(Runnable task) {
    unorderedTasks.add(task);
  }

  @Override
  public void reportFatalError(Throwable error) {
    fatalErrors.add(error);
  }

  @Override
  public NodeMemoryBudget getMemoryBudget() {
    return budget;
  }

  @Override
  public double getBackgroundSpeed() {
    return backgroundSpeed;
  }

  public void setBackgroundSpeed(double speed) {
    backgroundSpeed = speed;
  }

  public void advanceMillis(long millis) {
    nowNanos += millis * 1_000_000;
  }

  public List<Throwable> getFatalErrors() {
    return fatalErrors;
  }

  /** Runs up to taskCount tasks. */
  public void runTasks(int taskCount) {
    for (; taskCount > 0 && loopTasks.size() + unorderedTasks.size() > 0; taskCount--) {
      if (unorderedTasks.isEmpty() || (!loopTasks.isEmpty() && random.nextBoolean())) {
        loopTasks.remove().run();
      } else {
        unorderedTasks.remove(random.nextInt(unorderedTasks.size())).run();
      }
    }
  }

  public void runUntilIdle() {
    runTasks(Integer.MAX_VALUE);
  }

  /** Starts operation, runs all tasks, and returns the one result. */
  public <T> T awaitResult(Consumer<Consumer<T>> operation) {
    var results = new ArrayList<T>();
    operation.accept(results::add);
    runUntilIdle();
    assertThat(fatalErrors).isEmpty();
    assertThat(results).hasSize(1);
    return results.getFirst();
  }
}
