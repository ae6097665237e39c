package io.cedarleaf.tx.storage.wal;

import static java.util.Objects.checkIndex;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.Membership;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The contiguous retained entries of one group, without an object per entry. As a list it is
 * read-only, and creates its elements on demand. It counts as a reference to each segment with one
 * of its entries. No change takes time in proportion to the number of entries.
 */
final class EntryLocations extends AbstractList<EntryLocations.Location> {
  // The words of an entry. END_BYTES is the sum of the record sizes through that entry.
  private static final int TERM = 0;
  private static final int POSITION_AND_DATA_BYTES = 1;
  private static final int END_BYTES = 2;
  private static final int ENTRY_WORDS = 3;

  private static final int CHUNK_ENTRY_COUNT = 512;

  /** Where an entry's record is, and what recovery needs to know about the entry. */
  record Location(
      long index,
      long term,
      @Nullable Membership membership,
      Segment segment,
      long position,
      int sizeBytes) {
    /** Returns whether recovery found the record damaged. */
    boolean isDamaged() {
      return sizeBytes == 0;
    }

    Entry createOutline() {
      var entry = Entry.newBuilder().setIndex(index).setTerm(term);
      return (membership == null ? entry : entry.setMembership(membership)).build();
    }
  }

  /** The entries from firstIndex to the next run are in segment. */
  private record Run(long firstIndex, Segment segment) {}

  private final List<Run> runs = new ArrayList<>();
  private final List<long[]> chunks = new ArrayList<>();
  private final NavigableMap<Long, Membership> membershipsByIndex = new TreeMap<>();
  private long firstIndex;
  private int entryCount;

  /** The slot of the first entry in the first chunk. */
  private int firstSlot;

  /** END_BYTES of the entry before the first. */
  private long discardedBytes;

  @Override
  public int size() {
    return entryCount;
  }

  @Override
  public Location get(int offset) {
    checkIndex(offset, entryCount);
    return new Location(
        firstIndex + offset,
        getWord(offset, TERM),
        membershipsByIndex.get(firstIndex + offset),
        findSegment(firstIndex + offset),
        getWord(offset, POSITION_AND_DATA_BYTES) >>> Integer.SIZE,
        getRecordBytes(offset));
  }

  /** Returns the size of all records. */
  long getSizeBytes() {
    return getEndBytes(entryCount - 1) - discardedBytes;
  }

  boolean canAppend(long index) {
    return isEmpty() || index <= firstIndex + entryCount;
  }

  boolean endsBefore(long index) {
    return !isEmpty() && index == firstIndex + entryCount;
  }

  /** Returns the last index in the segments up to and including sequence, or 0. */
  long findLastIndexIn(long sequence) {
    for (Run run : runs) {
      if (run.segment().sequence > sequence) {
        return run.firstIndex() > firstIndex ? run.firstIndex() - 1 : 0;
      }
    }
    return isEmpty() ? 0 : firstIndex + entryCount - 1;
  }

  /** Returns 0 if the entry at index is not retained. */
  long findTerm(long index) {
    return hasEntry(index) ? getWord((int) (index - firstIndex), TERM) : 0;
  }

  /**
   * Returns the log position of the data that ends an entry's record, or 0 if it is not retained.
   */
  long findDataPosition(long index) {
    if (!hasEntry(index)) {
      return 0;
    }
    int offset = (int) (index - firstIndex);
    long word = getWord(offset, POSITION_AND_DATA_BYTES);
    long endPosition = (word >>> Integer.SIZE) + getRecordBytes(offset);
    return findSegment(index).getLogPosition(endPosition - (int) word);
  }

  /** index must follow the last entry, if there is one. recordBytes is 0 for a damaged entry. */
  void addEntry(
      long index, long term, Segment segment, long position, int recordBytes, int dataBytes) {
    firstIndex = index - entryCount;
    int slot = firstSlot + entryCount;
    if (slot == chunks.size() * CHUNK_ENTRY_COUNT) {
      chunks.add(new long[CHUNK_ENTRY_COUNT * ENTRY_WORDS]);
    }
    long[] chunk = chunks.getLast();
    int start = slot % CHUNK_ENTRY_COUNT * ENTRY_WORDS;
    chunk[start + TERM] = term;
    chunk[start + POSITION_AND_DATA_BYTES] = (position << Integer.SIZE) | dataBytes;
    chunk[start + END_BYTES] = getEndBytes(entryCount - 1) + recordBytes;
    entryCount++;
    if (runs.isEmpty() || !runs.getLast().segment().equals(segment)) {
      runs.add(new Run(index, segment));
      segment.referenceCount++;
    }
  }

  void setMembership(long index, Membership membership) {
    membershipsByIndex.put(index, membership);
  }

  /** Discards the entries at or below index. */
  void discardThrough(long index) {
    int count = countThrough(index);
    if (count == entryCount) {
      discardFrom(0);
      return;
    }
    discardedBytes = getEndBytes(count - 1);
    firstIndex += count;
    entryCount -= count;
    chunks.subList(0, (firstSlot + count) / CHUNK_ENTRY_COUNT).clear();
    firstSlot = (firstSlot + count) % CHUNK_ENTRY_COUNT;
    while (runs.size() > 1 && runs.get(1).firstIndex() <= firstIndex) {
      runs.removeFirst().segment().referenceCount--;
    }
    membershipsByIndex.headMap(index, true).clear();
  }

  /** Discards the entries at or above index. */
  void discardFrom(long index) {
    int count = countThrough(index - 1);
    if (count == entryCount) {
      return;
    }
    entryCount = count;
    firstSlot = count == 0 ? 0 : firstSlot;
    chunks.subList(Math.ceilDiv(firstSlot + count, CHUNK_ENTRY_COUNT), chunks.size()).clear();
    while (!runs.isEmpty() && (count == 0 || runs.getLast().firstIndex() >= index)) {
      runs.removeLast().segment().referenceCount--;
    }
    membershipsByIndex.tailMap(index, true).clear();
  }

  private boolean hasEntry(long index) {
    return index >= firstIndex && index - firstIndex < entryCount;
  }

  private Segment findSegment(long index) {
    int runIndex = runs.size() - 1;
    while (runs.get(runIndex).firstIndex() > index) {
      runIndex--;
    }
    return runs.get(runIndex).segment();
  }

  private long getWord(int offset, int word) {
    int slot = firstSlot + offset;
    return chunks.get(slot / CHUNK_ENTRY_COUNT)[slot % CHUNK_ENTRY_COUNT * ENTRY_WORDS + word];
  }

  private long getEndBytes(int offset) {
    return offset < 0 ? discardedBytes : getWord(offset, END_BYTES);
  }

  private int getRecordBytes(int offset) {
    return (int) (getEndBytes(offset) - getEndBytes(offset - 1));
  }

  private int countThrough(long index) {
    return Math.clamp(index - firstIndex, -1, entryCount - 1) + 1;
  }
}
