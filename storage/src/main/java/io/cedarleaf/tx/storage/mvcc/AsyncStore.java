package io.cedarleaf.tx.storage.mvcc;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.cedarleaf.tx.storage.blob.BlobStore;
import io.cedarleaf.tx.storage.blob.CollectionScheduler;
import io.cedarleaf.tx.storage.file.DiskBudget.Use;
import io.cedarleaf.tx.storage.file.FileCheck;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
import io.cedarleaf.tx.storage.runtime.StorageEnvironment;
import io.cedarleaf.tx.storage.runtime.WorkerGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Moves the writes and loads of one loop to background threads, in batches.
 *
 * <p>A batch ends inside a loop task only at a barrier, or where its writer permits that. One
 * thread at a time writes the batches; a batch's loads start after its writes. A writer that finds
 * no further batch gives up that role and runs loads itself, so a typical turn costs one wakeup in
 * each direction.
 */
final class AsyncStore {
  private static final long WRITE_DELAY_NANOS = 20_000_000;
  private static final int WRITE_BATCH_BYTES = 256 << 10;

  private static final int LARGE_BATCH_BYTES = 2 << 20;

  /** Also the most loads that wait behind one cold read. */
  private static final int LOADS_PER_TASK = 32;

  private static final int POINT_WORKER_COUNT = 8;
  private static final int RANGE_WORKER_COUNT = 4;

  /** Reads on a background thread. */
  interface Query<T> {
    T run(View view) throws IOException;
  }

  /**
   * If query finds damage, damageCallback runs in place of callback. viewSelector maps the task's
   * prefix view to the view that query reads.
   */
  private record Load<T>(
      BiFunction<LoadProgress, View, View> viewSelector,
      Query<T> query,
      Consumer<T> callback,
      Runnable damageCallback) {
    Runnable run(View view, LoadProgress progress) throws IOException {
      progress.recordProgress();
      T result = query.run(viewSelector.apply(progress, view));
      return () -> callback.accept(result);
    }
  }

  private static final class Batch {
    final WriteBatch writes;
    final List<Load<?>> pointLoads = new ArrayList<>();
    final List<Load<?>> rangeLoads = new ArrayList<>();
    final List<Consumer<KeyValueStore>> barriers = new ArrayList<>();
    long headTicks;

    Batch(WriteBatch writes) {
      this.writes = writes;
    }

    boolean isEmpty() {
      return writes.isEmpty() && pointLoads.isEmpty() && rangeLoads.isEmpty() && barriers.isEmpty();
    }
  }

  private final BlobStore store;
  private final KeyValueStore base;
  private final StorageEnvironment environment;
  private final BackgroundTasks backgroundTasks;
  private final WorkerGroup pointWorkers;
  private final WorkerGroup rangeWorkers;
  private final WorkerGroup flushWorker;
  private final CollectionScheduler collection;
  private final GarbageLocations garbageLocations;
  private final DeletionSchedule deletionSchedule;
  private final AtomicLong submittedBytes = new AtomicLong();
  private final WriteBatchPool writeBatches = new WriteBatchPool();
  private final SerialLoadQueue serialLoads;
  private final Set<LoadProgress> runningLoads = ConcurrentHashMap.newKeySet();

  /** The head is being written. Guarded by itself. */
  private final Queue<Batch> submittedBatches = new ArrayDeque<>();

  private final List<Consumer<WriteBatch>> writeListeners = new ArrayList<>();

  private Batch openBatch = new Batch(writeBatches.acquireBatch());
  private List<Runnable> readyCallbacks = new ArrayList<>();
  private boolean submitRequested;
  private boolean timerStarted;
  private int pendingPointLoadCount;
  private boolean pointLoadFinished;

  AsyncStore(KeyValueStore base, StorageEnvironment environment) {
    this.environment = environment;
    this.base = base;
    backgroundTasks = new BackgroundTasks(environment);
    store = new BlobStore(base, backgroundTasks);
    garbageLocations = new GarbageLocations(base::getCollectorMemoryBytes);
    deletionSchedule = new DeletionSchedule(environment);
    pointWorkers = WorkerGroup.createWithPriority(backgroundTasks, POINT_WORKER_COUNT);
    rangeWorkers = new WorkerGroup(backgroundTasks, RANGE_WORKER_COUNT);
    flushWorker = new WorkerGroup(backgroundTasks, 1);
    serialLoads = new SerialLoadQueue(this, environment);
    collection =
        new CollectionScheduler(store.getCollector(), environment, backgroundTasks, this::flush);
    store.setRelocationListener(collection::startSteps);
  }

  /** Returns the batch to which the caller adds writes at once, and schedules its submission. */
  WriteBatch openWrites() {
    if (openBatch.writes.getSizeBytes() >= WRITE_BATCH_BYTES) {
      requestSubmit();
    } else if (!timerStarted) {
      timerStarted = true;
      environment.schedule(
          WRITE_DELAY_NANOS,
          () -> {
            timerStarted = false;
            submitBatch();
          });
    }
    return openBatch.writes;
  }

  BlobStore getBlobs() {
    return store;
  }

  GarbageLocations getGarbageLocations() {
    return garbageLocations;
  }

  DeletionSchedule getDeletionSchedule() {
    return deletionSchedule;
  }

  /** Runs a query that reads a few rows. */
  <T> void loadPoint(Query<T> query, Consumer<T> callback) {
    pendingPointLoadCount++;
    openBatch.pointLoads.add(
        new Load<>(
            (_, view) -> view,
            query,
            result -> {
              finishPointLoad();
              callback.accept(result);
            },
            this::finishPointLoad));
    requestSubmit();
  }

  /** Runs a query that may read many rows, on workers that point loads do not depend on. */
  <T> void loadRange(Query<T> query, Consumer<T> callback) {
    loadRange(query, callback, /* damageCallback= */ () -> {});
  }

  <T> void loadRange(Query<T> query, Consumer<T> callback, Runnable damageCallback) {
    openBatch.rangeLoads.add(new Load<>(LoadProgress::trackReads, query, callback, damageCallback));
    requestSubmit();
  }

  SerialLoadQueue getSerialLoads() {
    return serialLoads;
  }

  /** Like loadRange, but query reads snapshot, which an earlier barrier has opened. */
  <T> void loadSnapshot(Supplier<View> snapshot, Query<T> query, Consumer<T> callback) {
    openBatch.rangeLoads.add(
        new Load<>(
            (progress, _) -> progress.trackReads(snapshot.get()), query, callback, () -> {}));
    requestSubmit();
  }

  /** Runs the callback of a load that needs no read, in one later task with others like it. */
  void completeLoad(Runnable callback) {
    readyCallbacks.add(callback);
    if (readyCallbacks.size() == 1) {
      environment.execute(
          () -> {
            List<Runnable> callbacks = readyCallbacks;
            readyCallbacks = new ArrayList<>();
            callbacks.forEach(Runnable::run);
          });
    }
  }

  /** Runs barrier on the writer thread, after all earlier writes and before all later ones. */
  void submitBarrier(Consumer<KeyValueStore> barrier) {
    openBatch.barriers.add(barrier);
    submitBatch();
  }

  /** Like loadRange, with cursors that cross key prefixes and end at endKey. */
  <T> void loadOrdered(byte[] endKey, Query<T> query, Consumer<T> callback) {
    var snapshot = new AtomicReference<View>();
    openBatch.barriers.add(_ -> snapshot.set(store.openSnapshot(endKey)));
    loadSnapshot(
        () -> requireNonNull(snapshot.get()),
        view -> {
          try (view) {
            return query.run(view);
          }
        },
        callback);
  }

  void flush(Runnable callback) {
    openBatch.barriers.add(
        _ ->
            flushWorker.submitTask(
                () -> {
                  store.flush();
                  environment.execute(
                      () -> {
                        collection.startSteps();
                        callback.run();
                      });
                }));
    requestSubmit();
  }

  void startBlobCollection() {
    collection.startSteps();
  }

  void reclaimSpace(Consumer<Boolean> callback) {
    long retirementCount = store.getRetirementCount();
    Runnable report = () -> callback.accept(store.getRetirementCount() > retirementCount);
    flush(() -> collection.reclaimSpace(() -> flush(report)));
  }

  void expireBlobFiles(long nowEpochSeconds, Duration period) {
    flushWorker.submitTask(() -> store.expireFiles(nowEpochSeconds, period));
  }

  Map<Integer, String> pollDamage() {
    return store.pollDamage();
  }

  void repairFiles() {
    flushWorker.submitTask(store::repairFiles);
  }

  void listFileChecks(Consumer<List<FileCheck>> callback) {
    loadRange(_ -> store.listFileChecks(this::repairFiles), callback);
  }

  boolean isCollectionPending() {
    return store.isCollectionPending();
  }

  /** Returns false if further deletion markers could keep their own compaction from fitting. */
  boolean hasRoomForDeletions() {
    return Use.COLLECTION.hasRoom(base.getBlobOptions().directory(), base.getNextCompactionBytes());
  }

  long estimateStoredBytes() {
    return base.estimateTableBytes() + store.getCollector().estimateLiveBytes();
  }

  long getBacklogBytes() {
    return openBatch.writes.getSizeBytes() + submittedBytes.get();
  }

  boolean pollLoadProgress() {
    boolean progressed = pointLoadFinished || pendingPointLoadCount == 0;
    pointLoadFinished = false;
    return progressed;
  }

  /**
   * Returns the longest time for which one load has made no progress, even if others finish. That
   * includes a range load's wait for one batch of writes. Must be called once per tick.
   */
  long pollStalledLoadTicks() {
    long stalledTicks = 0;
    synchronized (submittedBatches) {
      if (submittedBatches.stream().anyMatch(batch -> !batch.rangeLoads.isEmpty())) {
        stalledTicks = submittedBatches.element().headTicks++;
      }
    }
    for (LoadProgress progress : runningLoads) {
      stalledTicks = Math.max(stalledTicks, progress.pollStalledTicks());
    }
    return stalledTicks;
  }

  void close() {
    backgroundTasks.close();
    store.close();
  }

  private void finishPointLoad() {
    pendingPointLoadCount--;
    pointLoadFinished = true;
  }

  private void requestSubmit() {
    if (!submitRequested) {
      submitRequested = true;
      environment.execute(
          () -> {
            submitRequested = false;
            submitBatch();
          });
    }
  }

  /** listener gets the writes of all groups when their batch is submitted. */
  void addWriteListener(Consumer<WriteBatch> listener) {
    writeListeners.add(listener);
  }

  void removeWriteListener(Consumer<WriteBatch> listener) {
    writeListeners.remove(listener);
  }

  /** A batch is one array, of which its growth and its write each make a copy. */
  void submitLargeBatch() {
    // mutation size-write-batch: replace condition with `false`
    if (openBatch.writes.getSizeBytes() >= LARGE_BATCH_BYTES) {
      submitBatch();
    }
  }

  /** Ends the open batch now, so that its loads and barriers see no later write. */
  void submitBatch() {
    Batch batch = openBatch;
    if (batch.isEmpty()) {
      return;
    }
    openBatch = new Batch(writeBatches.acquireBatch());
    for (int index = 0; index < writeListeners.size(); index++) {
      writeListeners.get(index).accept(batch.writes);
    }
    submittedBytes.addAndGet(batch.writes.getSizeBytes());
    synchronized (submittedBatches) {
      submittedBatches.add(batch);
      if (submittedBatches.size() > 1) {
        return;
      }
    }
    backgroundTasks.submitPriorityTask(() -> writeBatches(batch));
  }

  private void writeBatches(Batch firstBatch) throws IOException {
    Batch batch = firstBatch;
    while (batch != null) {
      if (!batch.writes.isEmpty()) {
        deletionSchedule.recordWrites(batch.writes);
        store.write(batch.writes);
        submittedBytes.addAndGet(-batch.writes.getSizeBytes());
      }
      writeBatches.releaseBatch(batch.writes);
      batch.barriers.forEach(barrier -> barrier.accept(store));
      Batch nextBatch;
      synchronized (submittedBatches) {
        submittedBatches.remove();
        nextBatch = submittedBatches.peek();
      }
      startLoads(batch, /* writerIsIdle= */ nextBatch == null);
      batch = nextBatch;
    }
  }

  private void startLoads(Batch batch, boolean writerIsIdle) throws IOException {
    for (Load<?> load : batch.rangeLoads) {
      rangeWorkers.submitTask(() -> runLoads(List.of(load)));
    }
    var chunks = Lists.partition(batch.pointLoads, LOADS_PER_TASK).iterator();
    while (chunks.hasNext()) {
      List<Load<?>> chunk = chunks.next();
      if (writerIsIdle && !chunks.hasNext()) {
        pointWorkers.submitTaskInline(() -> runLoads(chunk));
      } else {
        pointWorkers.submitTask(() -> runLoads(chunk));
      }
    }
  }

  private void runLoads(List<Load<?>> loads) throws IOException {
    var completions = new ArrayList<Runnable>(loads.size());
    var progress = new LoadProgress();
    // mutation operator-blocked-disk-range-load: delete statement
    runningLoads.add(progress);
    try (View view = store.openPrefixView()) {
      for (Load<?> load : loads) {
        try {
          completions.add(load.run(view, progress));
        } catch (DamageException damage) {
          store.reportDamage(damage);
          completions.add(load.damageCallback());
        }
      }
    } finally {
      runningLoads.remove(progress);
    }
    environment.execute(() -> completions.forEach(Runnable::run));
  }
}
