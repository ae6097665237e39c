package io.cedarleaf.tx.storage.blob;

import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
import io.cedarleaf.tx.storage.runtime.StorageEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Runs the steps of a {@link BlobCollector} in the background, one at a time. Used on the loop. */
public final class CollectionScheduler {
  private static final long MAX_SLOW_STEP_PAUSE_NANOS = 5_000_000;

  private final BlobCollector collector;
  private final StorageEnvironment environment;
  private final BackgroundTasks backgroundTasks;
  private final Consumer<Runnable> flusher;
  private final List<Runnable> reclaimCallbacks = new ArrayList<>();
  private boolean running;
  private boolean flushing;

  /** The running step may have missed the cause of the last startSteps. */
  private boolean isStepRequested;

  /** flusher flushes the store, calls startSteps, and then runs its argument. */
  public CollectionScheduler(
      BlobCollector collector,
      StorageEnvironment environment,
      BackgroundTasks backgroundTasks,
      Consumer<Runnable> flusher) {
    this.collector = collector;
    this.environment = environment;
    this.backgroundTasks = backgroundTasks;
    this.flusher = flusher;
  }

  /** The steps continue until the collector has no work. */
  public void startSteps() {
    isStepRequested = true;
    if (!running) {
      running = true;
      submitStep();
    }
  }

  /** Runs callback once the work of {@link BlobCollector#requestReclaim} is done. */
  public void reclaimSpace(Runnable callback) {
    reclaimCallbacks.add(callback);
    collector.requestReclaim();
    startSteps();
  }

  private void submitStep() {
    isStepRequested = false;
    long nowNanos = environment.getNowNanos();
    collector.limitSpeed(environment.getBackgroundSpeed());
    backgroundTasks.submitTask(
        () -> {
          OptionalLong delayNanos = collector.runStep(nowNanos);
          environment.execute(() -> finishStep(nowNanos, delayNanos));
        });
  }

  private void finishStep(long startNanos, OptionalLong delayNanos) {
    if (!flushing && collector.pollFlushRequest()) {
      flushing = true;
      flusher.accept(() -> flushing = false);
    }
    if (!collector.isReclaiming()) {
      List<Runnable> callbacks = List.copyOf(reclaimCallbacks);
      reclaimCallbacks.clear();
      callbacks.forEach(Runnable::run);
    }
    running = delayNanos.isPresent() || isStepRequested;
    if (running) {
      // The delay counts from the start of the step. Even a slow step is followed by a pause.
      long stepNanos = environment.getNowNanos() - startNanos;
      long pauseNanos = Math.min(stepNanos, MAX_SLOW_STEP_PAUSE_NANOS);
      environment.schedule(
          Math.max(delayNanos.orElse(0) - stepNanos, pauseNanos), this::submitStep);
    }
  }
}
