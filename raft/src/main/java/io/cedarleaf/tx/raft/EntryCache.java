package io.cedarleaf.tx.raft;

import static com.google.common.base.Verify.verifyNotNull;

import io.cedarleaf.tx.raft.proto.Entry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The newest entries of a log, with their data. */
final class EntryCache {
  /** startOffset is the total size of all entries that were added before entry. */
  private record Slot(Entry entry, long startOffset) {}

  // The slots before headPosition are evicted and null. They are removed in bulk.
  private final List<@Nullable Slot> slots = new ArrayList<>();
  private int headPosition;
  private long firstIndex;
  private long endOffset;

  /** Returns the index of the oldest entry, or of the next one to be added if there is none. */
  long getFirstIndex() {
    return firstIndex;
  }

  Entry getEntry(long index) {
    return getSlot(index).entry();
  }

  /** Returns the size of the cached entries above index. */
  long getBytesAbove(long index) {
    long startIndex = Math.max(index + 1, firstIndex);
    return getPosition(startIndex) >= slots.size()
        ? 0
        : endOffset - getSlot(startIndex).startOffset();
  }

  void addEntry(Entry entry) {
    slots.add(new Slot(entry, endOffset));
    endOffset += entry.getSerializedSize();
  }

  void evictFirst() {
    slots.set(headPosition++, null);
    firstIndex++;
    if (headPosition * 2 >= slots.size()) {
      slots.subList(0, headPosition).clear();
      headPosition = 0;
    }
  }

  /** Removes the entries at and above index, which is at most the next index. */
  void truncateFrom(long index) {
    if (index <= firstIndex) {
      reset(index);
    } else {
      endOffset -= getBytesAbove(index - 1);
      slots.subList(getPosition(index), slots.size()).clear();
    }
  }

  void reset(long nextIndex) {
    slots.clear();
    headPosition = 0;
    firstIndex = nextIndex;
  }

  private Slot getSlot(long index) {
    return verifyNotNull(slots.get(getPosition(index)));
  }

  private int getPosition(long index) {
    return Math.toIntExact(headPosition + index - firstIndex);
  }
}
