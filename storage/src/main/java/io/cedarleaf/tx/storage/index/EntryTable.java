package io.cedarleaf.tx.storage.index;

import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of {@link IndexEntry} words, so a lookup costs about one cache miss.
 *
 * <p>The low bits of a digest select a segment, which uses linear probing. A full segment grows, or
 * splits once it has the maximum size, so no insertion moves more than one segment's entries. If
 * the budget permits neither, each insertion evicts an entry.
 */
final class EntryTable {
  private static final int MIN_SLOT_COUNT = 5;
  private static final int GROWTH_FACTOR = 4;

  /** Just below 4 MiB, so that G1 gives a segment whole regions and never copies it. */
  private static final int MAX_SLOT_COUNT = MIN_SLOT_COUNT << 14;

  private static final int MAX_LOAD_PERCENT = 80;
  private static final long SLOT_BYTES = IndexEntry.WORD_COUNT * Long.BYTES;

  private static final class Segment {
    final long[] words;
    final int slotCount;

    /** The number of low bits that its digests have in common. */
    final int depth;

    int entryCount;

    Segment(int slotCount, int depth) {
      this.words = new long[slotCount * IndexEntry.WORD_COUNT];
      this.slotCount = slotCount;
      this.depth = depth;
    }

    boolean isFull() {
      return entryCount >= slotCount * MAX_LOAD_PERCENT / 100;
    }

    int getHomeSlot(long digestHigh) {
      return (int) Math.unsignedMultiplyHigh(digestHigh, slotCount);
    }

    int getNextSlot(int slot) {
      return slot + 1 == slotCount ? 0 : slot + 1;
    }

    int getDistance(int fromSlot, int toSlot) {
      return Math.floorMod(toSlot - fromSlot, slotCount);
    }
  }

  private final MemoryBudget budget;
  private final Consumer<IndexEntry> evictionListener;
  private final IndexEntry entry = new IndexEntry();
  private final IndexEntry movedEntry = new IndexEntry();
  private Segment[] directory = {new Segment(MIN_SLOT_COUNT, 0)};
  private long reservedBytes;
  private boolean hasAlteredEntry;

  EntryTable(MemoryBudget budget, Consumer<IndexEntry> evictionListener) {
    this.budget = budget;
    this.evictionListener = evictionListener;
  }

  /** Returns whether a call since the last clear has read a slot that fails its checksum. */
  boolean hasAlteredEntry() {
    return hasAlteredEntry;
  }

  /** The result is valid until the next call of any method, and only without an altered entry. */
  @Nullable IndexEntry findEntry(KeyDigest digest) {
    Segment segment = getSegment(digest.getHigh());
    int slot = segment.getHomeSlot(digest.getHigh());
    while (wrapOccupiedSlot(entry, segment, slot)) {
      if (entry.matchesDigest(digest)) {
        return entry;
      }
      slot = segment.getNextSlot(slot);
    }
    return null;
  }

  /** Like findEntry, for a digest that has no entry yet. */
  IndexEntry addEntry(KeyDigest digest) {
    Segment segment = getSegment(digest.getHigh());
    if (segment.isFull() && !tryEnlargeSegment(segment)) {
      // Evictions next to the insertion would let the occupied slots merge into long runs.
      evictEntry(segment, segment.getHomeSlot(digest.getLow()));
    }
    selectFreeSlot(digest.getHigh()).setDigest(digest);
    return entry;
  }

  void clear() {
    budget.releaseBytes(reservedBytes);
    reservedBytes = 0;
    hasAlteredEntry = false;
    directory = new Segment[] {new Segment(MIN_SLOT_COUNT, 0)};
  }

  /** Points view at a slot, verifies it, and returns whether it is occupied. */
  private boolean wrapOccupiedSlot(IndexEntry view, Segment segment, int slot) {
    // mutation storage-index-entry-checksum: replace `|=` with `&=`
    hasAlteredEntry |= !view.wrap(segment.words, slot).isIntact();
    return view.isOccupied();
  }

  private Segment getSegment(long digestHigh) {
    return directory[(int) digestHigh & (directory.length - 1)];
  }

  private IndexEntry selectFreeSlot(long digestHigh) {
    Segment segment = getSegment(digestHigh);
    int slot = segment.getHomeSlot(digestHigh);
    while (wrapOccupiedSlot(entry, segment, slot)) {
      slot = segment.getNextSlot(slot);
    }
    segment.entryCount++;
    return entry;
  }

  private boolean tryEnlargeSegment(Segment full) {
    boolean splits = full.slotCount == MAX_SLOT_COUNT;
    long addedBytes = SLOT_BYTES * full.slotCount * (splits ? 1 : GROWTH_FACTOR - 1);
    if (!budget.tryReserveEntries(addedBytes)) {
      return false;
    }
    reservedBytes += addedBytes;
    if (splits) {
      replaceByTwoSegments(full);
    } else {
      directory[0] = new Segment(full.slotCount * GROWTH_FACTOR, 0);
    }
    for (int slot = 0; slot < full.slotCount; slot++) {
      if (wrapOccupiedSlot(movedEntry, full, slot)) {
        selectFreeSlot(movedEntry.getDigestHigh()).copyFrom(movedEntry);
      }
    }
    return true;
  }

  private void replaceByTwoSegments(Segment full) {
    int length = directory.length;
    if (length == 1 << full.depth) {
      directory = Arrays.copyOf(directory, 2 * length);
      System.arraycopy(directory, 0, directory, length, length);
    }
    Segment[] halves = new Segment[2];
    Arrays.setAll(halves, _ -> new Segment(MAX_SLOT_COUNT, full.depth + 1));
    for (int index = 0; index < directory.length; index++) {
      if (directory[index].equals(full)) {
        directory[index] = halves[(index >> full.depth) & 1];
      }
    }
  }

  /** Removes the first entry from startSlot on, and moves later ones back to close the gap. */
  private void evictEntry(Segment segment, int startSlot) {
    int gapSlot = startSlot;
    while (!wrapOccupiedSlot(entry, segment, gapSlot)) {
      gapSlot = segment.getNextSlot(gapSlot);
    }
    if (!hasAlteredEntry) {
      evictionListener.accept(entry);
    }
    for (int slot = segment.getNextSlot(gapSlot);
        wrapOccupiedSlot(movedEntry, segment, slot);
        slot = segment.getNextSlot(slot)) {
      int homeSlot = segment.getHomeSlot(movedEntry.getDigestHigh());
      if (segment.getDistance(homeSlot, slot) >= segment.getDistance(gapSlot, slot)) {
        entry.wrap(segment.words, gapSlot).copyFrom(movedEntry);
        gapSlot = slot;
      }
    }
    entry.wrap(segment.words, gapSlot).clear();
    segment.entryCount--;
  }
}
