package io.cedarleaf.tx.storage.kv;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.cedarleaf.tx.storage.kv.WriteBatch.Operation;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Puts and deletes in the order of their arrival, and a {@link SectionIndex} of them for each table
 * and group. Addresses only increase, so a cursor reads at one point by ignoring those from a limit
 * on. Thread-safe.
 */
public final class WriteBuffer {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int BLOCK_WRITE_COUNT = 64;
  private static final byte[] EMPTY_KEY = {};

  private final WriteArena writes = new WriteArena();

  /** Keyed by mixBits of the ID, which is one-to-one; plain IDs would collide. */
  private final Long2ObjectHashMap<SectionIndex> sectionsById = new Long2ObjectHashMap<>();

  private final NavigableMap<Long, SectionIndex> orderedSections = new TreeMap<>();
  private int addressLimit;

  /** As of the last write. */
  private long indexBytes;

  // The writes that addBlock is adding.
  private final SectionIndex[] blockSections = new SectionIndex[BLOCK_WRITE_COUNT];
  private final int[] blockPrefixes = new int[BLOCK_WRITE_COUNT];
  private final int[] blockAddresses = new int[BLOCK_WRITE_COUNT];

  /** Keeps the compiler from removing reads whose only purpose is to fill the cache. */
  int prefetchResult;

  /** Open cursors and views, which prevent reuse. Guarded by the {@link BufferedStore}. */
  int readerCount;

  /** Counts the active buffers before this one. Guarded by the {@link BufferedStore}. */
  long number;

  WriteBuffer() {}

  synchronized void addWrites(WriteBatch batch) {
    checkArgument(!batch.hasRangeDeletion(), "cannot buffer a range deletion");
    for (int position = 0; position < batch.getSizeBytes(); ) {
      position = addBlock(batch, position);
    }
  }

  synchronized boolean isEmpty() {
    return addressLimit == 0;
  }

  /** Includes the unused part of the index, but not the unused chunks. */
  synchronized long getSizeBytes() {
    return writes.getSizeBytes() + indexBytes;
  }

  synchronized long getCapacityBytes() {
    return writes.getCapacityBytes() + sumIndexBytes();
  }

  /** Releases the unused chunks that, together with the index, exceed maxBytes. */
  synchronized void trimCapacity(long maxBytes) {
    writes.trimCapacity(maxBytes - indexBytes);
  }

  /** Returns the limit at which a cursor sees exactly the writes made so far. */
  synchronized int getLimit() {
    return addressLimit;
  }

  /** Keeps the memory that the same writes would need again. */
  synchronized void clear() {
    writes.clear();
    orderedSections.values().forEach(SectionIndex::clear);
    indexBytes = sumIndexBytes();
    addressLimit = 0;
  }

  /** Must follow the last write. */
  synchronized SortedWrites sortWrites(Table table) {
    var sections =
        orderedSections.subMap(getSectionId(table, 0), true, getSectionId(table, -1), true);
    return new SortedWrites(this, writes, List.copyOf(sections.values()).iterator());
  }

  /** Opens a cursor that ends with the prefix of the seek key. */
  Cursor openPrefixCursor(Table table, int limit) {
    return new Cursor(table, limit, /* crossesPrefixes= */ false);
  }

  /** Opens a cursor over the whole table. It sorts the prefixes of each group that it reaches. */
  Cursor openOrderedCursor(Table table, int limit) {
    return new Cursor(table, limit, /* crossesPrefixes= */ true);
  }

  /** Passes each key in span whose newest write is a put to action. */
  void findPuts(Table table, Span<?> span, Consumer<byte[]> action) {
    Cursor cursor = openPrefixCursor(table, getLimit());
    for (byte[] key = cursor.seek(span.getStart());
        key != null && span.containsRow(key);
        key = cursor.next()) {
      if (!cursor.isDelete()) {
        action.accept(key);
      }
    }
  }

  /** Passes the key of each put in span that a cursor at limit does not see to action. */
  synchronized void findPutsSince(int limit, Table table, Span<?> span, Consumer<byte[]> action) {
    byte[] start = span.getStart();
    byte[] end = span.getEnd();
    writes.forEachWriteAfter(
        limit - 1,
        (chunk, position) -> {
          if (chunk.getTable(position) == table
              && chunk.getOperation(position) != Operation.DELETE
              && chunk.compareKey(position, start, 0, start.length) >= 0
              && chunk.compareKey(position, end, 0, end.length) < 0) {
            action.accept(chunk.copyKey(position));
          }
        });
  }

  static long mixBits(long bits) {
    long product = bits * HASH_MULTIPLIER;
    return (product ^ (product >>> Integer.SIZE)) * HASH_MULTIPLIER;
  }

  /** Adds some writes from startPosition on, and returns the position after them. */
  private int addBlock(WriteBatch batch, int startPosition) {
    int position = startPosition;
    int count = 0;
    for (; count < BLOCK_WRITE_COUNT && position < batch.getSizeBytes(); count++) {
      long prefix = batch.getKeyPrefix(position);
      blockSections[count] = getSection(getSectionId(batch.getTable(position), prefix));
      blockPrefixes[count] = (int) prefix;
      blockAddresses[count] = writes.addWrite(batch, position);
      position = batch.getNextPosition(position);
    }
    // The cache misses of this short loop do not depend on each other, so they overlap.
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += blockSections[index].prefixes.prefetchEntry(blockPrefixes[index]);
    }
    prefetchResult = sum;
    for (int index = 0; index < count; index++) {
      SectionIndex section = blockSections[index];
      indexBytes -= section.getGrownBytes();
      section.addWrite(blockPrefixes[index], blockAddresses[index]);
      indexBytes += section.getGrownBytes();
    }
    addressLimit = blockAddresses[count - 1] + 1;
    return position;
  }

  private long sumIndexBytes() {
    return orderedSections.values().stream().mapToLong(SectionIndex::getGrownBytes).sum();
  }

  private static long getSectionId(Table table, long prefix) {
    return ((long) table.getId() << Integer.SIZE) | (prefix >>> Integer.SIZE);
  }

  private @Nullable SectionIndex findSection(long id) {
    return sectionsById.get(mixBits(id));
  }

  private SectionIndex getSection(long id) {
    SectionIndex section = findSection(id);
    if (section == null) {
      section = new SectionIndex(writes);
      sectionsById.put(mixBits(id), section);
      orderedSections.put(id, section);
    }
    return section;
  }

  /** A position at the newest write of a key, which may be a delete. For one thread at a time. */
  final class Cursor {
    private final Table table;
    private final int limit;
    private final boolean crossesPrefixes;

    /** The sorted entries of the prefix table of listedSectionId. */
    private long[] listedEntries = {};

    private long listedSectionId = -1;
    private int nextEntryIndex;
    private @Nullable SectionIndex section;

    /** The first node that the next move considers. */
    private int nextNode;

    private int address;
    private byte @Nullable [] key;
    private boolean deleted;

    private Cursor(Table table, int limit, boolean crossesPrefixes) {
      this.table = table;
      this.limit = limit;
      this.crossesPrefixes = crossesPrefixes;
    }

    /** Moves to the first key at or after seekKey and returns it, or null at the end. */
    byte @Nullable [] seek(byte[] seekKey) {
      long prefix = Longs.fromByteArray(Arrays.copyOf(seekKey, Table.PREFIX_BYTES));
      long sectionId = getSectionId(table, prefix);
      if (crossesPrefixes) {
        listSection(sectionId);
        long bound = PrefixTable.createEntry((int) prefix, /* value= */ -1);
        nextEntryIndex = -Arrays.binarySearch(listedEntries, bound) - 1;
      }
      synchronized (WriteBuffer.this) {
        section = findSection(sectionId);
        nextNode = section == null ? 0 : findNode((int) prefix, seekKey);
        key = null;
      }
      return next();
    }

    byte @Nullable [] next() {
      while (!tryMoveInSection()) {
        if (!crossesPrefixes || !tryListNextSection()) {
          return null;
        }
      }
      return key;
    }

    /** Moves to the last key before seekKey that has its prefix, and returns it or null. */
    byte @Nullable [] seekBefore(byte[] seekKey) {
      byte[] candidate = findKeyBefore(seekKey);
      // All writes of a candidate may be at or above limit.
      while (candidate != null && !Arrays.equals(seek(candidate), candidate)) {
        candidate = findKeyBefore(candidate);
      }
      return candidate;
    }

    private byte @Nullable [] findKeyBefore(byte[] endKey) {
      long prefix = Longs.fromByteArray(endKey);
      synchronized (WriteBuffer.this) {
        SectionIndex index = findSection(getSectionId(table, prefix));
        if (index == null) {
          return null;
        }
        indexBytes -= index.getGrownBytes();
        int node = index.findNodeBefore((int) prefix, endKey);
        indexBytes += index.getGrownBytes();
        if (node == 0) {
          return null;
        }
        int foundAddress = index.getAddress(node);
        return writes.getChunk(foundAddress).copyKey(WriteArena.getPosition(foundAddress));
      }
    }

    boolean isDelete() {
      return deleted;
    }

    byte[] getValue() {
      synchronized (WriteBuffer.this) {
        return writes.getChunk(address).copyValue(WriteArena.getPosition(address));
      }
    }

    private int findNode(int prefix, byte[] minKey) {
      SectionIndex index = requireNonNull(section);
      indexBytes -= index.getGrownBytes();
      int node = index.findNode(prefix, minKey);
      indexBytes += index.getGrownBytes();
      return node;
    }

    private boolean tryMoveInSection() {
      synchronized (WriteBuffer.this) {
        do {
          while (nextNode == 0) {
            if (nextEntryIndex == listedEntries.length) {
              return false;
            }
            nextNode = findNode(PrefixTable.getPrefix(listedEntries[nextEntryIndex++]), EMPTY_KEY);
          }
          address = requireNonNull(section).getAddress(nextNode);
          nextNode = section.getNextNode(nextNode);
        } while (address >= limit
            || (key != null && writes.compareKey(address, key, 0, key.length) == 0));
        WriteBatch chunk = writes.getChunk(address);
        key = chunk.copyKey(WriteArena.getPosition(address));
        deleted = chunk.getOperation(WriteArena.getPosition(address)) == Operation.DELETE;
        return true;
      }
    }

    private boolean tryListNextSection() {
      Long sectionId;
      synchronized (WriteBuffer.this) {
        sectionId = orderedSections.higherKey(listedSectionId);
      }
      if (sectionId == null || sectionId > getSectionId(table, -1)) {
        return false;
      }
      listSection(sectionId);
      nextEntryIndex = 0;
      return true;
    }

    /** Sorts without the lock, for which all writes and the loads behind them would wait. */
    private void listSection(long sectionId) {
      if (sectionId != listedSectionId) {
        listedSectionId = sectionId;
        synchronized (WriteBuffer.this) {
          section = findSection(sectionId);
          PrefixTable prefixes = section == null ? new PrefixTable() : section.prefixes;
          listedEntries = new long[prefixes.getEntryCount()];
          prefixes.copyEntries(listedEntries);
        }
        Arrays.sort(listedEntries);
      }
    }
  }
}
