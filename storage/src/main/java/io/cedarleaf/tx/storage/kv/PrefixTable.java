package io.cedarleaf.tx.storage.kv;

import java.util.Arrays;

/**
 * A hash table from the second half of a key prefix to the head of its skip list, for one group and
 * table of a {@link WriteBuffer}. An entry is one long that sorts like its prefix, and 0 is free.
 */
final class PrefixTable {
  private static final int HASH_MULTIPLIER = 0x9E3779B9;
  private static final int MIN_SLOT_COUNT = 8;

  private long[] entries = new long[MIN_SLOT_COUNT];
  private int entryCount;

  /** Returns 0 if prefix has no list. */
  int findHead(int prefix) {
    return getHead(entries[findSlot(prefix)]);
  }

  void addHead(int prefix, int head) {
    entries[findSlot(prefix)] = createEntry(prefix, head);
    if (++entryCount * 2 > entries.length) {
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

  static long createEntry(int prefix, int head) {
    return ((long) (prefix ^ Integer.MIN_VALUE) << Integer.SIZE) | head;
  }

  static int getHead(long entry) {
    return (int) entry;
  }

  private static int getPrefix(long entry) {
    return (int) (entry >>> Integer.SIZE) ^ Integer.MIN_VALUE;
  }

  private int findSlot(int prefix) {
    int mask = entries.length - 1;
    int slot = (prefix * HASH_MULTIPLIER) >>> Integer.numberOfLeadingZeros(mask);
    while (entries[slot] != 0 && getPrefix(entries[slot]) != prefix) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
