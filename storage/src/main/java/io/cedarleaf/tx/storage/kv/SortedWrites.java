package io.cedarleaf.tx.storage.kv;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Iterator;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the newest write of each key of one table of a {@link WriteBuffer}, in key order.
 * The buffer must have had its last write. It works in small blocks, whose cache misses overlap.
 */
final class SortedWrites {
  private static final int BLOCK_WRITE_COUNT = 256;
  private static final int BLOCK_PREFIX_COUNT = 64;

  private final WriteBuffer buffer;
  private final WriteArena writes;
  private final Iterator<SectionIndex> sections;
  private @Nullable SectionIndex section;

  /** The sorted entries of the prefix table of section. */
  private long[] entries = {};

  private int entryCount;
  private int nextEntryIndex;

  /** The writes of some whole prefixes. */
  private final IntArrayList addresses = new IntArrayList();

  /** The start and the end in addresses of each prefix that needs sorting. */
  private final IntArrayList unsortedRanges = new IntArrayList();

  private int nextIndex;
  private int address = -1;
  private boolean startsPrefix;

  SortedWrites(WriteBuffer buffer, WriteArena writes, Iterator<SectionIndex> sections) {
    this.buffer = buffer;
    this.writes = writes;
    this.sections = sections;
  }

  /** Returns false at the end. */
  boolean moveNext() {
    int previous = address;
    do {
      if (nextIndex == addresses.size() && !tryListBlock()) {
        return false;
      }
      if (nextIndex > 0 && nextIndex % BLOCK_WRITE_COUNT == 0) {
        prefetchWrites(nextIndex, nextIndex + BLOCK_WRITE_COUNT);
      }
      address = addresses.getInt(nextIndex++);
      startsPrefix = previous < 0 || writes.getKeyPrefix(address) != writes.getKeyPrefix(previous);
    } while (!startsPrefix && writes.compareKeys(address, previous) == 0);
    return true;
  }

  WriteBatch getChunk() {
    return writes.getChunk(address);
  }

  int getPosition() {
    return WriteArena.getPosition(address);
  }

  /** Returns whether the write is the first of its key prefix. */
  boolean startsPrefix() {
    return startsPrefix;
  }

  private boolean tryListBlock() {
    while (section == null || nextEntryIndex == entryCount) {
      if (!sections.hasNext()) {
        return false;
      }
      section = sections.next();
      listEntries(section.prefixes);
    }
    addresses.clear();
    unsortedRanges.clear();
    nextIndex = 0;
    synchronized (buffer) {
      int endIndex = Math.min(entryCount, nextEntryIndex + BLOCK_PREFIX_COUNT);
      int sum = 0;
      for (int index = nextEntryIndex; index < endIndex; index++) {
        sum += section.prefetchStack(entries[index]);
      }
      buffer.prefetchResult = sum;
      while (nextEntryIndex < endIndex && addresses.size() < BLOCK_WRITE_COUNT) {
        int start = addresses.size();
        if (!section.copyAddresses(PrefixTable.getPrefix(entries[nextEntryIndex++]), addresses)) {
          unsortedRanges.addInt(start);
          unsortedRanges.addInt(addresses.size());
        }
      }
    }
    prefetchWrites(0, BLOCK_WRITE_COUNT);
    for (int index = 0; index < unsortedRanges.size(); index += 2) {
      sortAddresses(unsortedRanges.getInt(index), unsortedRanges.getInt(index + 1));
    }
    return true;
  }

  private void listEntries(PrefixTable prefixes) {
    synchronized (buffer) {
      entryCount = prefixes.getEntryCount();
      entries = Longs.ensureCapacity(entries, entryCount, entryCount / 4);
      prefixes.copyEntries(entries);
    }
    Arrays.sort(entries, 0, entryCount);
    nextEntryIndex = 0;
  }

  private void prefetchWrites(int start, int end) {
    writes.prefetchWrites(addresses, start, Math.min(end, addresses.size()));
  }

  /** An insertion sort, which keeps the newest of equal keys first. */
  private void sortAddresses(int start, int end) {
    for (int index = start + 1; index < end; index++) {
      int inserted = addresses.getInt(index);
      int target = index;
      for (;
          target > start && writes.compareKeys(addresses.getInt(target - 1), inserted) > 0;
          target--) {
        addresses.setInt(target, addresses.getInt(target - 1));
      }
      addresses.setInt(target, inserted);
    }
  }
}
