package io.cedarleaf.tx.storage.file;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Divides the available space of one node's file system by priority. Each use must leave a multiple
 * of the reserve to those before it; the log and flushes may take the rest. Thread-safe.
 */
public final class DiskBudget {
  /** A use that has stopped resumes only this fraction of the reserve above its floor. */
  private static final double HYSTERESIS_RATIO = 0.25;

  private static final long MEDIUM_DISK_RESERVE_BYTES = 2L << 30;

  /** In the order of their priority. */
  public enum Use {
    COMPACTIONS(0.1),
    /** Garbage collection outlasts the deletions, so that it can follow the last ones. */
    COLLECTION(0.25),
    DELETIONS(0.5),
    /** The snapshots and log entries of a voter that lacks data. */
    REPAIRS(0.5),
    NEW_DATA(1),
    /** The copy for a replica that a move adds. It stops before the node refuses writes. */
    MOVES(1.25),
    /** What a move is expected to leave, or it does not start. */
    MOVE_STARTS(1.5),
    /** Spare log segments, concurrent compactions, exports, and rows that await a compaction. */
    SLACK(2);

    private final double reserveRatio;

    Use(double reserveRatio) {
      this.reserveRatio = reserveRatio;
    }

    /** Returns the space that this use must leave available. */
    public long computeFloorBytes(long reserveBytes) {
      return (long) (reserveRatio * reserveBytes);
    }

    /** Returns the available space from which this use resumes. */
    public long computeResumeBytes(long reserveBytes) {
      return (long) ((reserveRatio + HYSTERESIS_RATIO) * reserveBytes);
    }

    /** Returns the available space of directory above the floor, which may be negative. */
    public long measureRoomBytes(LogDirectory directory) {
      return directory.getAvailableBytes() - computeFloorBytes(computeReserveBytes(directory));
    }

    /** Returns whether sizeBytes fit above the floor, as they do if the capacity is unknown. */
    public boolean hasRoom(LogDirectory directory, long sizeBytes) {
      return computeReserveBytes(directory) == 0 || measureRoomBytes(directory) >= sizeBytes;
    }
  }

  private final AtomicLong reservedBytes = new AtomicLong();

  /** Returns a tenth of a small file system, 2 GiB of a medium one, and 2% of a large one. */
  public static long computeReserveBytes(long capacityBytes) {
    return Math.clamp(MEDIUM_DISK_RESERVE_BYTES, capacityBytes / 50, capacityBytes / 10);
  }

  public static long computeReserveBytes(LogDirectory directory) {
    return computeReserveBytes(directory.getCapacityBytes());
  }

  /** Reserves sizeBytes if they fit in roomBytes beside the reservations of all loops. */
  public boolean tryReserve(long sizeBytes, long roomBytes) {
    if (reservedBytes.addAndGet(sizeBytes) <= roomBytes) {
      return true;
    }
    release(sizeBytes);
    return false;
  }

  /** Reserves sizeBytes, whether they fit or not, if nothing else is reserved. */
  public boolean tryReserveAlone(long sizeBytes) {
    return reservedBytes.compareAndSet(0, sizeBytes);
  }

  public void release(long sizeBytes) {
    reservedBytes.addAndGet(-sizeBytes);
  }
}
