package io.cedarleaf.tx.storage.file;

/** The space that new data must leave for flushes, compactions and deletions. */
public final class DiskReserve {
  /** A refusal ends only this fraction of the reserve above the threshold at which it began. */
  public static final double HYSTERESIS_RATIO = 0.25;

  /** Below this fraction of the reserve, even deletions are refused. */
  public static final int EXHAUSTED_DIVISOR = 2;

  /** Garbage collection continues to this fraction, so that it can follow the last deletions. */
  public static final int COLLECTION_DIVISOR = 4;

  private static final long MEDIUM_DISK_RESERVE_BYTES = 2L << 30;

  private DiskReserve() {}

  /** Returns false for a file system of unknown size. */
  public static boolean isInUse(LogDirectory directory) {
    long reserveBytes = computeReserveBytes(directory.getCapacityBytes());
    return reserveBytes > 0 && directory.getAvailableBytes() < reserveBytes;
  }

  /** Returns a tenth of a small file system, 2 GiB of a medium one, and 2% of a large one. */
  public static long computeReserveBytes(long capacityBytes) {
    return Math.clamp(MEDIUM_DISK_RESERVE_BYTES, capacityBytes / 50, capacityBytes / 10);
  }
}
