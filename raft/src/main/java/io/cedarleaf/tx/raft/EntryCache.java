package io.cedarleaf.tx.raft;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** The newest entries of a log, with their data. Returns each to its pool when it is removed. */
final class EntryCache {
  private static final int MAX_RETAINED_SLOT_COUNT = 256;

  private final EntryPool pool;

  // A ring whose length is a power of two.
  private @Nullable LogEntry[] slots = new LogEntry[16];
  private long firstIndex;
  private long endIndex;
  private long endOffset;

  EntryCache(EntryPool pool) {
    this.pool = pool;
  }

  /** Returns the index of the oldest entry, or of the next one to be added if there is none. */
  long getFirstIndex() {
    return firstIndex;
  }

  LogEntry getEntry(long index) {
    verify(firstIndex <= index && index < endIndex, "index=%s is not cached", index);
    return requireNonNull(slots[getSlotIndex(index, slots.length)]);
  }

  /** Returns the size of the cached entries above index. */
  long getBytesAbove(long index) {
    long startIndex = Math.max(index + 1, firstIndex);
    return startIndex >= endIndex ? 0 : endOffset - getEntry(startIndex).startOffset;
  }

  /** Adds the next entry, which must be from the pool. */
  void addEntry(LogEntry entry) {
    if (endIndex - firstIndex == slots.length) {
      resizeRing(2 * slots.length);
    }
    slots[getSlotIndex(endIndex++, slots.length)] = entry;
    entry.startOffset = endOffset;
    endOffset += entry.getSizeBytes();
  }

  void evictFirst() {
    releaseEntry(firstIndex);
    firstIndex++;
    if (slots.length > MAX_RETAINED_SLOT_COUNT && endIndex - firstIndex < slots.length / 4) {
      resizeRing(slots.length / 2);
    }
  }

  /** Removes the entries at and above index, which is at most the next index. */
  void truncateFrom(long index) {
    endOffset -= getBytesAbove(index - 1);
    for (; endIndex > Math.max(index, firstIndex); endIndex--) {
      releaseEntry(endIndex - 1);
    }
    firstIndex = Math.min(firstIndex, index);
    endIndex = index;
  }

  void reset(long nextIndex) {
    truncateFrom(firstIndex);
    firstIndex = nextIndex;
    endIndex = nextIndex;
  }

  private void releaseEntry(long index) {
    pool.releaseEntry(getEntry(index));
    slots[getSlotIndex(index, slots.length)] = null;
  }

  private void resizeRing(int slotCount) {
    @Nullable LogEntry[] newSlots = new LogEntry[slotCount];
    for (long index = firstIndex; index < endIndex; index++) {
      newSlots[getSlotIndex(index, newSlots.length)] = getEntry(index);
    }
    slots = newSlots;
  }

  private static int getSlotIndex(long index, int slotCount) {
    return (int) index & (slotCount - 1);
  }
}
