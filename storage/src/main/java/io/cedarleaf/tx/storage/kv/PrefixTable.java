package io.cedarleaf.tx.storage.kv;

import java.util.Arrays;

/**
 * A hash table from the second half of a key prefix to a nonzero int, for one {@link SectionIndex}.
 * An entry is one long that sorts like its prefix, and 0 is free.
 */
final class PrefixTable {
  private static final int HASH_MULTIPLIER = 0x9E3779B9;
  private static final int MIN_SLOT_COUNT = 8;

  private long[] entries = new long[MIN_SLOT_COUNT];
  private int entryCount;

  /** Returns 0 if prefix has no entry. */
  int findValue(int prefix) {
    return getValue(entries[findSlot(prefix)]);
  }

  /** Loads the cache line that a later call for prefix needs. Has no branch to mispredict. */
  int prefetchEntry(int prefix) {
    return (int) entries[getHomeSlot(prefix)];
  }

  void putValue(int prefix, int value) {
    int slot = findSlot(prefix);
    entryCount += entries[slot] == 0 ? 1 : 0;
    entries[slot] = createEntry(prefix, value);
    if (entryCount * 4L > entries.length * 3L) {
      long[] oldEntries = entries;
      entries = new long[2 * oldEntries.length];
      for (long entry : oldEntries) {
        if (entry != 0) {
          entries[findSlot(getPrefix(entry))] = entry;
        }
      }
    }
  }

  int getEntryCount() {
    return entryCount;
  }

  /** Returns the memory beyond that of an empty table. */
  long getGrownBytes() {
    return (long) Long.BYTES * (entries.length - MIN_SLOT_COUNT);
  }

  /** Writes getEntryCount entries to the start of output, in no particular order. */
  void copyEntries(long[] output) {
    int count = 0;
    for (int slot = 0; count < entryCount; slot++) {
      output[count] = entries[slot];
      count += entries[slot] == 0 ? 0 : 1;
    }
  }

  /** Keeps the memory, unless most of it was unused. */
  void clear() {
    if (entries.length > MIN_SLOT_COUNT * (entryCount + 1)) {
      entries = new long[MIN_SLOT_COUNT * Integer.highestOneBit(entryCount + 1)];
    } else {
      Arrays.fill(entries, 0);
    }
    entryCount = 0;
  }

  static long createEntry(int prefix, int value) {
    return ((long) (prefix ^ Integer.MIN_VALUE) << Integer.SIZE) | Integer.toUnsignedLong(value);
  }

  static int getPrefix(long entry) {
    return (int) (entry >>> Integer.SIZE) ^ Integer.MIN_VALUE;
  }

  private static int getValue(long entry) {
    return (int) entry;
  }

  private int getHomeSlot(int prefix) {
    return (prefix * HASH_MULTIPLIER) >>> Integer.numberOfLeadingZeros(entries.length - 1);
  }

  private int findSlot(int prefix) {
    int slot = getHomeSlot(prefix);
    while (entries[slot] != 0 && getPrefix(entries[slot]) != prefix) {
      slot = (slot + 1) & (entries.length - 1);
    }
    return slot;
  }
}
