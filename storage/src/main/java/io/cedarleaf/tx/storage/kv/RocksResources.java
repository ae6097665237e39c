package io.cedarleaf.tx.storage.kv;

import static com.google.common.base.Preconditions.checkArgument;

import io.cedarleaf.tx.storage.file.IoBudget;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.rocksdb.Cache;
import org.rocksdb.ConcurrentTaskLimiter;
import org.rocksdb.ConcurrentTaskLimiterImpl;
import org.rocksdb.Env;
import org.rocksdb.HyperClockCache;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;

/** The memory and the settings that all RocksDB instances of a node share. Close it after them. */
public final class RocksResources implements AutoCloseable {
  /** Deleted data outlives at most two such periods; see journal/erasure.md. */
  public static final Duration DEFAULT_MAX_FILE_AGE = Duration.ofDays(12);

  private static final long MIN_MEMORY_BYTES = 16 << 20;
  private static final long MIN_FILE_BYTES = 256 << 10;
  private static final long MAX_FILE_BYTES = 256 << 20;

  /** A compaction or a repair needs room for up to about 50 files, a tenth of a small disk. */
  private static final int MIN_FILES_PER_DISK = 512;

  /** One fills while the other is drained. */
  private static final int BUFFERS_PER_STORE = 2;

  /** It holds one drain, outside the heap, until the flush that ends the drain. */
  private static final int MEMTABLES_PER_STORE = 1;

  /** The write buffers, and the record indexes, each take at most this fraction of the heap. */
  private static final int HEAP_DIVISOR = 5;

  /**
   * The limit of a node's concurrent drains, and of its compactions. Its loops fill their buffers
   * in step, so without one their background work would take most cores at the same moment.
   */
  static final int BACKGROUND_THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 6);

  /** At 64 MiB/s, RocksDB then writes about 256 KiB at a time. */
  private static final long REFILL_PERIOD_MICROS = 4_000;

  private static final long RATE_UPDATE_PERIOD_MILLIS = 250;

  /** On a small disk, the log and the other stores can take the compactions' margin in a second. */
  private static final long LIMIT_REFRESH_PERIOD_MILLIS = 100;

  private static final long DELETED_BYTES_PER_SECOND = 128 << 20;
  private static final long DELETION_STEP_BYTES = 1 << 20;

  /** Files are deleted at once while those that wait exceed this share of a database. */
  private static final double MAX_TRASH_RATIO = 1;

  private static final int UNLIMITED_TASK_COUNT = -1;

  final Semaphore drainPermits = new Semaphore(BACKGROUND_THREAD_COUNT, /* fair= */ true);
  final Cache cache;
  public final RateLimiter rateLimiter;
  final ConcurrentTaskLimiter compactionLimiter;
  final IoBudget ioBudget;
  final Duration maxFileAge;
  final Set<RocksStore> stores = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService rateUpdater =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("io-budget").factory());
  private final long memoryBytes;
  private final long maxDiskBytes;

  /**
   * Write buffers take up to half of memoryBytes, and the block cache and the record indexes a
   * quarter each.
   */
  public RocksResources(long memoryBytes) {
    this(memoryBytes, DEFAULT_MAX_FILE_AGE);
  }

  /** A table file is compacted once it is older than maxFileAge. */
  public RocksResources(long memoryBytes, Duration maxFileAge) {
    this(memoryBytes, maxFileAge, Long.MAX_VALUE);
  }

  /** Sizes the table files as if no disk were larger than maxDiskBytes. */
  RocksResources(long memoryBytes, Duration maxFileAge, long maxDiskBytes) {
    this.maxFileAge = maxFileAge;
    this.maxDiskBytes = maxDiskBytes;
    checkArgument(
        memoryBytes >= MIN_MEMORY_BYTES,
        "memoryBytes=%s is below the minimum of %s",
        memoryBytes,
        MIN_MEMORY_BYTES);
    RocksDB.loadLibrary();
    cache = new HyperClockCache(memoryBytes / 4, /* estimatedEntryCharge= */ 0, -1, false);
    this.memoryBytes = memoryBytes;
    rateLimiter = new RateLimiter(IoBudget.MIN_BYTES_PER_SECOND, REFILL_PERIOD_MICROS);
    compactionLimiter = new ConcurrentTaskLimiterImpl("compactions", UNLIMITED_TASK_COUNT);
    ioBudget = new IoBudget(System::nanoTime, this::setDatabaseRate);
    var _ =
        rateUpdater.scheduleWithFixedDelay(
            () -> ioBudget.updateRates(rateLimiter.getTotalBytesThrough()),
            RATE_UPDATE_PERIOD_MILLIS,
            RATE_UPDATE_PERIOD_MILLIS,
            TimeUnit.MILLISECONDS);
    var _ =
        rateUpdater.scheduleWithFixedDelay(
            () -> stores.forEach(RocksStore::updateCompactionSpace), 1, 1, TimeUnit.SECONDS);
    var _ =
        rateUpdater.scheduleWithFixedDelay(
            () -> stores.forEach(RocksStore::refreshCompactionLimit),
            LIMIT_REFRESH_PERIOD_MILLIS,
            LIMIT_REFRESH_PERIOD_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** Deletes one database's table files in steps, since discarding a large file delays syncs. */
  static SstFileManager createFileManager() throws RocksDBException {
    return new SstFileManager(
        Env.getDefault(), null, DELETED_BYTES_PER_SECOND, MAX_TRASH_RATIO, DELETION_STEP_BYTES);
  }

  /** Returns the size limit of a table file, and so of a flush, on a disk of capacityBytes. */
  long getMaxFileBytes(long capacityBytes) {
    long diskBytes = Math.min(capacityBytes, maxDiskBytes);
    return Math.clamp(diskBytes / MIN_FILES_PER_DISK, MIN_FILE_BYTES, MAX_FILE_BYTES);
  }

  long getWriteBufferBytes() {
    long memoryShareBytes = memoryBytes / 2 / (BUFFERS_PER_STORE + MEMTABLES_PER_STORE);
    long heapShareBytes = Runtime.getRuntime().maxMemory() / HEAP_DIVISOR / BUFFERS_PER_STORE;
    return Math.min(memoryShareBytes, heapShareBytes) / Math.max(1, stores.size());
  }

  long getCollectorMemoryBytes() {
    return Math.min(MAX_FILE_BYTES, getWriteBufferBytes());
  }

  /** Takes the place of the page cache, and so is in addition to the other shares. */
  long getValueCacheBytes() {
    return memoryBytes / Math.max(1, stores.size());
  }

  long getRecordIndexBytes() {
    long totalBytes = Math.min(memoryBytes / 4, Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);
    return totalBytes / Math.max(1, stores.size());
  }

  @Override
  public void close() {
    rateUpdater.close();
    synchronized (rateUpdater) {
      rateLimiter.close();
      compactionLimiter.close();
    }
    cache.close();
  }

  /** With isSerial, a compaction starts only while none runs in any store. Thread-safe. */
  void setSerialCompaction(boolean isSerial) {
    synchronized (rateUpdater) {
      if (compactionLimiter.isOwningHandle()) {
        // mutation disk-full-serial-compaction: delete `isSerial ? 1 :`
        compactionLimiter.setMaxOutstandingTask(isSerial ? 1 : UNLIMITED_TASK_COUNT);
      }
    }
  }

  /** A suspension may end after close, when the native call would crash the process. */
  private void setDatabaseRate(long bytesPerSecond) {
    synchronized (rateUpdater) {
      if (rateLimiter.isOwningHandle()) {
        rateLimiter.setBytesPerSecond(bytesPerSecond);
      }
    }
  }
}
