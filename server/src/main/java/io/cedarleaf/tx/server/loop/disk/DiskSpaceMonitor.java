package io.cedarleaf.tx.server.loop.disk;

import static io.cedarleaf.tx.transaction.runtime.ReplicatedLog.AMPLE_DISK_SECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cedarleaf.tx.api.proto.DiskSpace;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.storage.file.DiskBudget;
import io.cedarleaf.tx.storage.file.DiskBudget.Use;
import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import io.cedarleaf.tx.transaction.runtime.ReplicatedLog;
import io.cedarleaf.tx.transaction.runtime.WriteHistory;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the available space of a loop's file system with its {@link DiskBudget}. */
public final class DiskSpaceMonitor {
  private static final Logger logger = LoggerFactory.getLogger(DiskSpaceMonitor.class);

  /** Below this many reserves, the log's measurement of each second is too old. */
  private static final int FREQUENT_RESERVE_COUNT = 8;

  /** About 10 s, so that the burst after a stall costs no feed its history. */
  private static final int WRITE_RATE_TICKS = 1_000;

  /** Heartbeats, votes and the entries of an idle group are smaller. */
  // mutation disk-full-catch-up: replace `4 << 10` with `1 << 30`
  private static final int MAX_EXHAUSTED_RECORD_BYTES = 4 << 10;

  /** Larger entries may take this fraction of an exhausted disk. The store writes them again. */
  private static final int CATCH_UP_DIVISOR = 4;

  private final LoopContext context;
  private final LogDirectory directory;
  private final WriteAheadLog log;
  private final KeyValueStore store;
  private final ReplicaMarks marks;
  private final WriteHistory writeHistory = new WriteHistory();
  private DiskSpace space = DiskSpace.DISK_SPACE_AVAILABLE;
  private long reserveBytes;
  private long lastAvailableBytes;
  private boolean hasCapacityLimit;
  private boolean hasSpareSpace = true;
  private long catchUpBytes;
  private double writeBytesPerSecond;
  private long lastWriteRateNanos;
  private long lastLogMeasurementBytes = -1;

  DiskSpaceMonitor(
      LoopContext context,
      LogDirectory directory,
      WriteAheadLog log,
      KeyValueStore store,
      ReplicaMarks marks) {
    this.marks = marks;
    catchUpBytes = marks.getCatchUpBytes();
    this.store = store;
    this.context = context;
    this.directory = directory;
    this.log = log;
    lastWriteRateNanos = context.getNowNanos();
  }

  public DiskSpace getSpace() {
    return space;
  }

  /** Returns whether the disk is far enough from full to continue without another voter's. */
  public boolean hasSpareSpace() {
    return hasSpareSpace;
  }

  /** Excludes the space of the next compaction. */
  public long getAvailableBytes() {
    return lastAvailableBytes;
  }

  /** Returns false before the first measurement, and for an unknown capacity. */
  public boolean hasCapacityLimit() {
    return hasCapacityLimit;
  }

  /** Call it in each tick, with the rate at which the node writes its logs. */
  void recordWriteRate(double bytesPerSecond) {
    writeBytesPerSecond += (bytesPerSecond - writeBytesPerSecond) / WRITE_RATE_TICKS;
    long nowNanos = context.getTaskStartNanos();
    if (reserveBytes > 0) {
      double elapsedSeconds = (double) (nowNanos - lastWriteRateNanos) / SECONDS.toNanos(1);
      writeHistory.addWrites(bytesPerSecond * elapsedSeconds / reserveBytes, nowNanos);
    }
    lastWriteRateNanos = nowNanos;
  }

  /** See {@link ReplicatedLog#getRemainingDiskSeconds}. */
  public int getRemainingSeconds() {
    if (reserveBytes == 0) {
      return AMPLE_DISK_SECONDS;
    }
    // Writes may rise at any time, so even an idle disk is short of space below two reserves.
    // mutation retention-write-rate: replace `writeBytesPerSecond` with `0`
    double bytesPerSecond =
        Math.max(writeBytesPerSecond, (double) reserveBytes / AMPLE_DISK_SECONDS);
    long roomBytes = lastAvailableBytes - Use.NEW_DATA.computeFloorBytes(reserveBytes);
    return Math.clamp((long) (roomBytes / bytesPerSecond), 0, AMPLE_DISK_SECONDS);
  }

  /** See {@link ReplicatedLog#sumWrittenReserves}. */
  public double sumWrittenReserves(Duration period) {
    return writeHistory.sumReservesSince(context.getNowNanos() - period.toNanos());
  }

  public long getReserveBytes() {
    return reserveBytes;
  }

  /** Returns the space above the floor of moves at the last measurement, which may be negative. */
  long getMoveRoomBytes() {
    return hasCapacityLimit
        ? lastAvailableBytes - Use.MOVES.computeFloorBytes(reserveBytes)
        : Long.MAX_VALUE;
  }

  /** Returns false for entries that a replica must not store before a move has promoted it. */
  public boolean acceptsMovedRecord(int sizeBytes) {
    return sizeBytes <= MAX_EXHAUSTED_RECORD_BYTES || getMoveRoomBytes() >= 0;
  }

  /** Returns false for entries and snapshot chunks that could fill the rest of the disk. */
  public boolean acceptsRecord(int sizeBytes) {
    return space != DiskSpace.DISK_SPACE_EXHAUSTED || sizeBytes <= MAX_EXHAUSTED_RECORD_BYTES;
  }

  /**
   * Like {@link #acceptsRecord}, with an allowance for the entries that leaders accepted before
   * they knew of the shortage. Without those, this replica could store no later entry either.
   *
   * @param isUnbounded the leader accepts new data, so even small entries would fill the disk
   */
  public boolean tryAcceptRaftRecord(int recordBytes, boolean isUnbounded) {
    // mutation disk-full-small-entries: replace `isUnbounded` with `false`
    if (isUnbounded ? space != DiskSpace.DISK_SPACE_EXHAUSTED : acceptsRecord(recordBytes)) {
      return true;
    }
    // A sync of the log takes at least one block.
    int sizeBytes = Math.max(recordBytes, directory.getBlockBytes());
    long allowanceBytes =
        directory.getAvailableBytes() / CATCH_UP_DIVISOR / context.getIdentity().loopCount();
    // mutation disk-full-backlog-limit: replace condition with `false`
    if (catchUpBytes + sizeBytes > allowanceBytes) {
      return false;
    }
    // mutation disk-full-backlog-sum: replace `sizeBytes` with `0`
    catchUpBytes += sizeBytes;
    return true;
  }

  /** Returns whether the state has changed. */
  public boolean measureSpace() {
    long availableBytes = log.getAvailableBytes();
    if (availableBytes != lastLogMeasurementBytes) {
      lastLogMeasurementBytes = availableBytes;
      long capacityBytes = directory.getCapacityBytes();
      hasCapacityLimit = capacityBytes > 0;
      reserveBytes = DiskBudget.computeReserveBytes(capacityBytes);
    }
    if (availableBytes < FREQUENT_RESERVE_COUNT * reserveBytes) {
      availableBytes = directory.getAvailableBytes();
    }
    // A compaction that no longer fits could never free the space that it needs.
    availableBytes -= store.getNextCompactionBytes();
    DiskSpace previous = space;
    lastAvailableBytes = availableBytes;
    if (isStopped(Use.DELETIONS, previous == DiskSpace.DISK_SPACE_EXHAUSTED)) {
      space = DiskSpace.DISK_SPACE_EXHAUSTED;
    } else if (isStopped(Use.NEW_DATA, previous != DiskSpace.DISK_SPACE_AVAILABLE)) {
      space = DiskSpace.DISK_SPACE_LOW;
    } else {
      space = DiskSpace.DISK_SPACE_AVAILABLE;
    }
    hasSpareSpace = !isStopped(Use.SLACK, !hasSpareSpace);
    if (space != DiskSpace.DISK_SPACE_EXHAUSTED) {
      catchUpBytes = 0;
    }
    // mutation disk-full-backlog-restart: delete statement
    marks.setCatchUpBytes(catchUpBytes);
    if (space != previous && context.getIdentity().loopIndex() == 0) {
      logger.warn(
          "The disk is now {}: {} MiB remain beside the next compaction, and the reserve is {} MiB",
          space,
          availableBytes >> 20,
          reserveBytes >> 20);
    }
    return space != previous;
  }

  private boolean isStopped(Use use, boolean wasStopped) {
    return reserveBytes > 0
        && lastAvailableBytes
            < (wasStopped
                ? use.computeResumeBytes(reserveBytes)
                : use.computeFloorBytes(reserveBytes));
  }
}
