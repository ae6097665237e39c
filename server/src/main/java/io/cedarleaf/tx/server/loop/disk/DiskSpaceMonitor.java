package io.cedarleaf.tx.server.loop.disk;

import io.cedarleaf.tx.api.proto.DiskSpace;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.storage.file.DiskReserve;
import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import io.cedarleaf.tx.transaction.runtime.DiskShortage;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the available space of a loop's file system with its {@link DiskReserve}. */
public final class DiskSpaceMonitor {
  private static final Logger logger = LoggerFactory.getLogger(DiskSpaceMonitor.class);

  /** Below this many reserves, the log's measurement of each second is too old. */
  private static final int FREQUENT_RESERVE_COUNT = 8;

  /** Leaves one reserve for the writes that arrive while the released history is collected. */
  private static final int RETENTION_RESERVE_COUNT = 2;

  /** Heartbeats, votes and the entries of an idle group are smaller. */
  // mutation disk-full-catch-up: replace `4 << 10` with `1 << 30`
  private static final int MAX_EXHAUSTED_RECORD_BYTES = 4 << 10;

  /** Larger entries may take this fraction of an exhausted disk. The store writes them again. */
  private static final int CATCH_UP_DIVISOR = 4;

  private final LoopContext context;
  private final LogDirectory directory;
  private final WriteAheadLog log;
  private final KeyValueStore store;
  private DiskSpace space = DiskSpace.DISK_SPACE_AVAILABLE;
  private long reserveBytes;
  private long lastAvailableBytes;
  private boolean hasCapacityLimit;
  private long catchUpBytes;
  private long lastLogMeasurementBytes = -1;

  DiskSpaceMonitor(
      LoopContext context, LogDirectory directory, WriteAheadLog log, KeyValueStore store) {
    this.store = store;
    this.context = context;
    this.directory = directory;
    this.log = log;
  }

  public DiskSpace getSpace() {
    return space;
  }

  /** Excludes the space of the next compaction. */
  public long getAvailableBytes() {
    return lastAvailableBytes;
  }

  /** Returns false before the first measurement, and for an unknown capacity. */
  public boolean hasCapacityLimit() {
    return hasCapacityLimit;
  }

  /** Returns whether a change feed must not keep garbage from being collected. */
  public boolean isRetentionSpaceLow() {
    return reserveBytes > 0 && lastAvailableBytes < RETENTION_RESERVE_COUNT * reserveBytes;
  }

  public long getReserveBytes() {
    return reserveBytes;
  }

  /** Returns false for entries and snapshot chunks that could fill the rest of the disk. */
  public boolean acceptsRecord(int sizeBytes) {
    return space != DiskSpace.DISK_SPACE_EXHAUSTED || sizeBytes <= MAX_EXHAUSTED_RECORD_BYTES;
  }

  /**
   * Like {@link #acceptsRecord}, with an allowance for the entries that leaders accepted before
   * they knew of the shortage. Without those, this replica could store no later entry either.
   */
  public boolean tryAcceptRaftRecord(int sizeBytes) {
    if (acceptsRecord(sizeBytes)) {
      return true;
    }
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
      reserveBytes = DiskReserve.computeReserveBytes(capacityBytes);
    }
    if (availableBytes < FREQUENT_RESERVE_COUNT * reserveBytes) {
      availableBytes = directory.getAvailableBytes();
    }
    // A compaction that no longer fits could never free the space that it needs.
    availableBytes -= store.getNextCompactionBytes();
    DiskSpace previous = space;
    lastAvailableBytes = availableBytes;
    space = classifySpace(availableBytes);
    if (space.compareTo(previous) < 0) {
      space = classifySpace(availableBytes - (long) (DiskReserve.HYSTERESIS_RATIO * reserveBytes));
      space = space.compareTo(previous) < 0 ? space : previous;
    }
    if (space != DiskSpace.DISK_SPACE_EXHAUSTED) {
      catchUpBytes = 0;
    }
    if (space != previous && context.getIdentity().loopIndex() == 0) {
      logger.warn(
          "The disk is now {}: {} MiB remain beside the next compaction, and the reserve is {} MiB",
          space,
          availableBytes >> 20,
          reserveBytes >> 20);
    }
    return space != previous;
  }

  /**
   * Returns the worst shortage among this node and the voterIds that are up, or null without one.
   */
  public @Nullable DiskShortage findShortage(
      List<Integer> voterIds, IntFunction<DiskSpace> spaceByNodeId) {
    DiskSpace worst = space;
    int worstId = context.getNodeId();
    for (int nodeId : voterIds) {
      DiskSpace reported = spaceByNodeId.apply(nodeId);
      // mutation disk-full-follower: replace condition with `false`
      if (reported.getNumber() > worst.getNumber()) {
        worst = reported;
        worstId = nodeId;
      }
    }
    return worst == DiskSpace.DISK_SPACE_AVAILABLE
        ? null
        : new DiskShortage(worstId, worst == DiskSpace.DISK_SPACE_EXHAUSTED);
  }

  private DiskSpace classifySpace(long availableBytes) {
    if (reserveBytes == 0 || availableBytes >= reserveBytes) {
      return DiskSpace.DISK_SPACE_AVAILABLE;
    }
    return availableBytes >= reserveBytes / DiskReserve.EXHAUSTED_DIVISOR
        ? DiskSpace.DISK_SPACE_LOW
        : DiskSpace.DISK_SPACE_EXHAUSTED;
  }
}
