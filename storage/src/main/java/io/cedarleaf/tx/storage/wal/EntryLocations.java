package io.cedarleaf.tx.storage.wal;

import static java.util.Objects.checkIndex;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.Membership;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The contiguous retained entries of one group, without an object per entry. As a list it is
 * read-only, and creates its elements on demand. Each entry counts as a reference to its segment.
 */
final class EntryLocations extends AbstractList<EntryLocations.Location> {
  // The words of an entry.
  private static final int TERM = 0;
  private static final int POSITION = 1;
  private static final int RECORD_AND_DATA_BYTES = 2;
  private static final int ENTRY_WORDS = 3;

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

  private final List<Segment> segments = new ArrayList<>();
  private final NavigableMap<Long, Membership> membershipsByIndex = new TreeMap<>();
  private long[] words = new long[ENTRY_WORDS];
  private long firstIndex;

  @Override
  public int size() {
    return segments.size();
  }

  @Override
  public Location get(int offset) {
    int start = checkIndex(offset, size()) * ENTRY_WORDS;
    return new Location(
        firstIndex + offset,
        words[start + TERM],
        membershipsByIndex.get(firstIndex + offset),
        segments.get(offset),
        words[start + POSITION],
        getRecordBytes(start));
  }

  boolean canAppend(long index) {
    return isEmpty() || index <= firstIndex + size();
  }

  /** Returns 0 if the entry at index is not retained. */
  long findTerm(long index) {
    return hasEntry(index) ? words[(int) (index - firstIndex) * ENTRY_WORDS + TERM] : 0;
  }

  /**
   * Returns the log position of the data that ends an entry's record, or 0 if it is not retained.
   */
  long findDataPosition(long index) {
    if (!hasEntry(index)) {
      return 0;
    }
    int offset = (int) (index - firstIndex);
    int start = offset * ENTRY_WORDS;
    int dataBytes = (int) words[start + RECORD_AND_DATA_BYTES];
    long endPosition = words[start + POSITION] + getRecordBytes(start);
    return segments.get(offset).getLogPosition(endPosition - dataBytes);
  }

  /** index must follow the last entry, if there is one. recordBytes is 0 for a damaged entry. */
  void addEntry(
      long index, long term, Segment segment, long position, int recordBytes, int dataBytes) {
    firstIndex = index - size();
    int start = size() * ENTRY_WORDS;
    if (start == words.length) {
      words = Arrays.copyOf(words, 2 * start);
    }
    words[start + TERM] = term;
    words[start + POSITION] = position;
    words[start + RECORD_AND_DATA_BYTES] = ((long) recordBytes << Integer.SIZE) | dataBytes;
    segments.add(segment);
    segment.referenceCount++;
  }

  void setMembership(long index, Membership membership) {
    membershipsByIndex.put(index, membership);
  }

  /** Discards the entries at or below index. */
  void discardThrough(long index) {
    int count = countThrough(index);
    discardSegments(0, count);
    System.arraycopy(words, count * ENTRY_WORDS, words, 0, size() * ENTRY_WORDS);
    firstIndex += count;
    membershipsByIndex.headMap(index, true).clear();
  }

  /** Discards the entries at or above index. */
  void discardFrom(long index) {
    int count = countThrough(index - 1);
    if (count < size()) {
      discardSegments(count, size());
      membershipsByIndex.tailMap(index, true).clear();
    }
  }

  private boolean hasEntry(long index) {
    return index >= firstIndex && index - firstIndex < size();
  }

  private int getRecordBytes(int start) {
    return (int) (words[start + RECORD_AND_DATA_BYTES] >>> Integer.SIZE);
  }

  private int countThrough(long index) {
    return Math.clamp(index - firstIndex, -1, size() - 1) + 1;
  }

  private void discardSegments(int fromOffset, int toOffset) {
    List<Segment> range = segments.subList(fromOffset, toOffset);
    range.forEach(segment -> segment.referenceCount--);
    range.clear();
  }
}
