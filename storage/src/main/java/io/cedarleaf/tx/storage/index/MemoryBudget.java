package io.cedarleaf.tx.storage.index;

import java.util.function.LongSupplier;

/** The memory that the record indexes of one loop share. */
public final class MemoryBudget {
  /** Whether released blocks are overwritten. */
  final boolean poisonsMemory;

  private long alteredIndexCount;

  private final LongSupplier limitBytes;
  private long reservedBytes;

  public MemoryBudget(LongSupplier limitBytes, boolean poisonsMemory) {
    this.poisonsMemory = poisonsMemory;
    this.limitBytes = limitBytes;
  }

  boolean tryReserveEntries(long sizeBytes) {
    return tryReserve(sizeBytes, limitBytes.getAsLong());
  }

  /** Leaves a quarter of the limit to entries, which spare more loads per byte. */
  boolean tryReserveContent(long sizeBytes) {
    return tryReserve(sizeBytes, limitBytes.getAsLong() / 4 * 3);
  }

  void releaseBytes(long sizeBytes) {
    reservedBytes -= sizeBytes;
  }

  private boolean tryReserve(long sizeBytes, long maxBytes) {
    if (reservedBytes + sizeBytes > maxBytes) {
      return false;
    }
    reservedBytes += sizeBytes;
    return true;
  }

  /** Returns how often an index within this budget has failed a checksum. */
  public long getAlteredIndexCount() {
    return alteredIndexCount;
  }

  void countAlteredIndex() {
    alteredIndexCount++;
  }
}
