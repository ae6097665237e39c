package io.cedarleaf.tx.workload;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.cedarleaf.tx.workload.Statistics.Event;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Starts one thread's share of the saves and reads. Replies are handled on its client's thread. */
final class SaveDriver {
  /** What the drivers of one generator share. Each request in flight holds a permit. */
  record SharedState(
      IdleUsers idleUsers,
      Observations observations,
      RealTimeEvidence realTime,
      Semaphore savePermits,
      Semaphore readPermits) {}

  /** The remaining reads of a save are of the hot counter alone. */
  private static final double NOTE_READ_FRACTION = 0.70;

  private static final double SNAPSHOT_READ_FRACTION = 0.15;

  /** Of the reads that the read rate adds, the fraction that includes a note and a log. */
  private static final double HOT_SNAPSHOT_READ_FRACTION = 0.25;

  private static final int RECENT_USER_COUNT = 64;
  private static final long IDLE_WAIT_NANOS = 1_000_000;

  /** A wake-up costs about as much as a save. The lag that this adds counts as latency. */
  private static final long MIN_SLEEP_NANOS = 250_000;

  private final RunContext context;
  private final WorkloadOptions options;
  private final Statistics statistics;
  private final Saver saver;
  private final Reader reader;
  private final IdleUsers idleUsers;
  private final SplittableRandom random;
  private final int threadIndex;
  private final Semaphore savePermits;
  private final Semaphore readPermits;

  /** Snapshots read these users, whose commits are in flight or still being resolved. */
  private final int[] recentUsers = new int[RECENT_USER_COUNT];

  private long startedSaveCount;
  private double counterSetDemand = 1;

  SaveDriver(RunContext context, Statistics statistics, SharedState shared, int threadIndex) {
    this.threadIndex = threadIndex;
    savePermits = shared.savePermits();
    readPermits = shared.readPermits();
    this.context = context;
    this.statistics = statistics;
    options = context.options();
    saver = new Saver(context, statistics, shared.realTime());
    reader = new Reader(context, statistics, shared.observations(), shared.realTime());
    idleUsers = shared.idleUsers();
    random =
        new SplittableRandom(
            options.seed + ((long) options.generatorIndex << 48) + ((long) threadIndex << 32));
  }

  void generateLoad(long startNanos) throws InterruptedException {
    long stepStartNanos = startNanos;
    long stepEndNanos = statistics.getStartNanos();
    for (int rate : options.rates) {
      stepEndNanos += options.duration.toNanos();
      counterSetDemand = options.getCounterSetDemand(rate);
      generateStep(rate, stepStartNanos, stepEndNanos);
      stepStartNanos = stepEndNanos;
    }
  }

  private void generateStep(int rate, long startNanos, long stepEndNanos)
      throws InterruptedException {
    var saves = new Schedule(startNanos, getShare(rate));
    var reads = new Schedule(startNanos, getShare(options.readRate));
    var idleClients = new Semaphore(getShare(options.concurrency));
    while (true) {
      long endNanos = Math.min(stepEndNanos, statistics.getEndNanos());
      long nowNanos = System.nanoTime();
      long nextDueNanos = Math.min(saves.getDueNanos(), reads.getDueNanos());
      if (nextDueNanos <= nowNanos && nextDueNanos < endNanos) {
        statistics.getTimeline().recordSendLag(nowNanos, nowNanos - nextDueNanos);
        if (nextDueNanos == saves.getDueNanos()) {
          startOpenLoopSave(saves.takeDueNanos());
        } else {
          startHotCounterRead(reads.takeDueNanos());
        }
      } else if (nowNanos >= endNanos) {
        return;
      } else if (idleClients.tryAcquire(
          Math.max(MIN_SLEEP_NANOS, Math.min(nextDueNanos, endNanos) - nowNanos), NANOSECONDS)) {
        startClosedLoopSave(idleClients);
      }
    }
  }

  private int getShare(int total) {
    return Math.ceilDiv(total - threadIndex, options.getThreadCount());
  }

  /** Every set but the last gets the same share, so its hot counter runs at the viral rate. */
  private int sampleCounterSet() {
    return (int) random.nextDouble(counterSetDemand);
  }

  private void startOpenLoopSave(long dueNanos) {
    if (!startSave(dueNanos, () -> {})) {
      statistics.recordFailedSave(dueNanos);
      statistics.recordEvent(dueNanos, Event.DROP);
      statistics.recordFailureMessage("save not sent: no idle user, or too many saves in flight");
    }
    for (int index = 0; index < options.profile.getReadsPerSave(); index++) {
      startMixedRead(dueNanos, () -> {});
    }
  }

  /** The client is idle again after its save and reads. It does not wait for a stalled phone. */
  private void startClosedLoopSave(Semaphore idleClients) {
    long dueNanos = System.nanoTime();
    var pendingCount = new AtomicInteger(1 + options.profile.getReadsPerSave());
    Runnable onRequestEnd =
        () -> {
          if (pendingCount.decrementAndGet() == 0) {
            idleClients.release();
          }
        };
    var saveEnded = new CompletableFuture<Boolean>();
    var _ = saveEnded.thenRun(onRequestEnd);
    if (!startSave(dueNanos, () -> saveEnded.complete(true))) {
      LockSupport.parkNanos(IDLE_WAIT_NANOS);
      idleClients.release();
      return;
    }
    for (int index = 0; index < options.profile.getReadsPerSave(); index++) {
      startMixedRead(dueNanos, onRequestEnd);
    }
  }

  /** Returns whether a save started. If so, onClientIdle runs at least once. */
  private boolean startSave(long dueNanos, Runnable onClientIdle) {
    if (!savePermits.tryAcquire()) {
      return false;
    }
    OptionalInt user = idleUsers.acquireUser(random);
    if (user.isEmpty()) {
      savePermits.release();
      return false;
    }
    int userIndex = user.getAsInt();
    recentUsers[(int) (startedSaveCount++ % RECENT_USER_COUNT)] = userIndex;
    runOnCompletion(
        saver.saveNote(userIndex, sampleCounterSet(), dueNanos, random, onClientIdle),
        () -> {
          idleUsers.releaseUser(userIndex);
          savePermits.release();
          onClientIdle.run();
        });
    return true;
  }

  private void startMixedRead(long dueNanos, Runnable onEnd) {
    startRead(
        dueNanos,
        onEnd,
        () -> {
          double choice = random.nextDouble();
          if (choice < NOTE_READ_FRACTION) {
            return reader.readNote(random.nextInt(context.dataSet().getUserCount()), dueNanos);
          }
          return choice < NOTE_READ_FRACTION + SNAPSHOT_READ_FRACTION
              ? readRecentSnapshot(dueNanos)
              : reader.readHotCounter(sampleCounterSet(), dueNanos);
        });
  }

  private void startHotCounterRead(long dueNanos) {
    startRead(
        dueNanos,
        () -> {},
        () ->
            random.nextDouble() < HOT_SNAPSHOT_READ_FRACTION
                ? readRecentSnapshot(dueNanos)
                : reader.readHotCounter(sampleCounterSet(), dueNanos));
  }

  private CompletableFuture<?> readRecentSnapshot(long dueNanos) {
    return reader.readSnapshot(
        recentUsers[random.nextInt(RECENT_USER_COUNT)], sampleCounterSet(), dueNanos);
  }

  private void startRead(long dueNanos, Runnable onEnd, Supplier<CompletableFuture<?>> sendRead) {
    if (!readPermits.tryAcquire()) {
      statistics.recordRead(dueNanos, Latencies.INFINITE_NANOS);
      statistics.recordEvent(dueNanos, Event.DROP);
      onEnd.run();
      return;
    }
    runOnCompletion(
        sendRead.get(),
        () -> {
          readPermits.release();
          onEnd.run();
        });
  }

  private void runOnCompletion(CompletableFuture<?> future, Runnable action) {
    var _ =
        future.whenComplete(
            (_, error) -> {
              if (error != null) {
                context.violations().addViolation("a reply could not be checked: %s", error);
              }
              action.run();
            });
  }

  /** Evenly spaced send times. At rate 0, nothing is ever due. */
  private static final class Schedule {
    private final long startNanos;
    private final int rate;
    private long takenCount;

    Schedule(long startNanos, int rate) {
      this.startNanos = startNanos;
      this.rate = rate;
    }

    long getDueNanos() {
      return rate == 0 ? Long.MAX_VALUE : startNanos + (long) (takenCount * 1e9 / rate);
    }

    long takeDueNanos() {
      long dueNanos = getDueNanos();
      takenCount++;
      return dueNanos;
    }
  }
}
