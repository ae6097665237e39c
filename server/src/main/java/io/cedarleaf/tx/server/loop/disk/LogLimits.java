package io.cedarleaf.tx.server.loop.disk;

import io.cedarleaf.tx.storage.wal.WriteAheadLog;

/** How much disk and heap the log of one loop may use for replicas that lag. */
public final class LogLimits {
  /** The logs of all loops together are limited to this fraction of the file system. */
  private static final int CAPACITY_DIVISOR = 8;

  /** The log frees whole segments, so its limit must hold several. */
  private static final int MIN_SEGMENT_COUNT = 8;

  private static final long MIN_SEGMENT_BYTES = 1 << 20;

  /** Their index takes 48 MiB of heap. */
  private static final long MAX_ENTRY_COUNT = 2 << 20;

  private final long maxBytes;
  private final long capacityShareBytes;
  private final int loopCount;

  /** capacityBytes is the size of the file system, or 0 if that is unknown. */
  LogLimits(long maxBytes, long capacityBytes, int loopCount) {
    this.loopCount = loopCount;
    capacityShareBytes =
        capacityBytes == 0 ? Long.MAX_VALUE : capacityBytes / CAPACITY_DIVISOR / loopCount;
    // The newest file and the next are allocated before they are filled. The previous one keeps
    // its unused space until it has been truncated.
    long segmentBytes = WriteAheadLog.Options.DEFAULT.segmentBytes();
    long allocatedBytes = 3 * Math.min(segmentBytes, capacityShareBytes / MIN_SEGMENT_COUNT);
    this.maxBytes = Math.min(maxBytes, capacityShareBytes - allocatedBytes);
  }

  /** Returns options with smaller segments if the file system is small. */
  WriteAheadLog.Options limitOptions(WriteAheadLog.Options options) {
    long segmentBytes = Math.max(MIN_SEGMENT_BYTES, capacityShareBytes / MIN_SEGMENT_COUNT);
    return new WriteAheadLog.Options(Math.min(options.segmentBytes(), segmentBytes));
  }

  /** The logs together take at most half as much as the space that remains beside them. */
  public long computeMaxBytes(long availableBytes) {
    // mutation log-limit-available-space: replace statement with `return maxBytes;`
    return Math.min(maxBytes, availableBytes / 2 / loopCount);
  }

  /** Like computeMaxBytes, but less while log has too many entries. */
  public long computeRetainableBytes(WriteAheadLog log) {
    long retainableBytes = computeMaxBytes(log.getAvailableBytes());
    return log.getEntryCount() > MAX_ENTRY_COUNT
        ? Math.min(retainableBytes, log.getSizeBytes() / 2)
        : retainableBytes;
  }

  /** Returns whether even the entries that follow a snapshot in transit must be truncated. */
  public boolean isHoldLimitExceededBy(WriteAheadLog log) {
    return log.getSizeBytes() > log.getAvailableBytes() / loopCount
        || log.getEntryCount() > 2 * MAX_ENTRY_COUNT;
  }
}
