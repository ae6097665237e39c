package io.cedarleaf.tx.storage.kv;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import io.cedarleaf.tx.storage.kv.WriteBatch.Operation;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Puts and deletes in the order of their arrival, and a skip list of them for each table and key
 * prefix. Most prefixes have one row, so an insertion costs about one cache miss. Thread-safe.
 *
 * <p>A node is an index into nodes, and 0 is null. Its links start at that index, and the address
 * of its write precedes them; the head of a list has only links. Nodes are only appended, and the
 * newest of equal keys comes first, so a cursor reads at one point by ignoring the nodes above a
 * limit.
 */
final class WriteBuffer {
  private static final int MAX_HEIGHT = 9;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int MIN_NODES_LENGTH = 256;

  /** The lists of one table and group. */
  private static final class Section {
    final PrefixTable heads = new PrefixTable();

    /**
     * For each level, the last node up to the latest insertion, which was into the list of
     * fingerHead. A search starts there, since final records and garbage arrive almost in order. In
     * another list it starts at the front, where a key's newest row belongs.
     */
    final int[] finger = new int[MAX_HEIGHT];

    int fingerHead;
  }

  private final WriteArena writes = new WriteArena();

  /** Keyed by mixBits of the ID, which is one-to-one; plain IDs would collide. */
  private final Long2ObjectHashMap<Section> sectionsById = new Long2ObjectHashMap<>();

  private final NavigableMap<Long, Section> orderedSections = new TreeMap<>();
  private int[] nodes = new int[MIN_NODES_LENGTH];
  private int nodeLimit = 1;
  private long prefixTableBytes;
  private final int[] writeCountsByTable = new int[Table.values().length];

  /** Reused by addWrites. */
  private IntArrayList batchHeads = new IntArrayList();

  /** Keeps the compiler from removing the reads of prefetchFirstKeys. */
  int prefetchResult;

  /** Open cursors and views, which prevent reuse. Guarded by the {@link BufferedStore}. */
  int readerCount;

  synchronized void addWrites(WriteBatch batch) {
    checkArgument(!batch.hasRangeDeletion(), "cannot buffer a range deletion");
    // The cache misses of this first pass do not depend on each other, so they overlap.
    batchHeads.clear();
    for (int next = 0; next < batch.getSizeBytes(); next = batch.getNextPosition(next)) {
      batchHeads.addInt(getSection(batch, next).heads.findHead((int) batch.getKeyPrefix(next)));
    }
    prefetchFirstKeys();
    int position = 0;
    for (int index = 0; index < batchHeads.size(); index++) {
      Section section = getSection(batch, position);
      int head = batchHeads.getInt(index);
      if (head == 0) {
        head = getOrCreateHead(section, (int) batch.getKeyPrefix(position));
      }
      moveFinger(section, head, batch, position);
      insertNode(section.finger, writes.addWrite(batch, position));
      writeCountsByTable[batch.getTable(position).getId()]++;
      position = batch.getNextPosition(position);
    }
  }

  synchronized boolean isEmpty() {
    return nodeLimit == 1;
  }

  /** Includes the unused part of the index, but not the unused chunks. */
  synchronized long getSizeBytes() {
    return writes.getSizeBytes() + getIndexBytes();
  }

  synchronized long getCapacityBytes() {
    return writes.getCapacityBytes() + getIndexBytes();
  }

  /** Releases the unused chunks that, together with the index, exceed maxBytes. */
  synchronized void trimCapacity(long maxBytes) {
    writes.trimCapacity(maxBytes - getIndexBytes());
  }

  /** Returns the limit at which a cursor sees exactly the writes made so far. */
  synchronized int getLimit() {
    return nodeLimit;
  }

  /** Keeps the memory that the same writes would need again. */
  synchronized void clear() {
    writes.clear();
    prefixTableBytes = 0;
    for (Section section : orderedSections.values()) {
      section.heads.clear();
      section.fingerHead = 0;
      prefixTableBytes += section.heads.getGrownBytes();
    }
    if (nodes.length > Math.max(MIN_NODES_LENGTH, 2L * nodeLimit)) {
      nodes = new int[Math.max(MIN_NODES_LENGTH, nodeLimit)];
    }
    nodeLimit = 1;
    Arrays.fill(writeCountsByTable, 0);
    batchHeads = new IntArrayList();
  }

  /** Returns what listAddresses refers to. */
  WriteArena getWrites() {
    return writes;
  }

  /**
   * Returns the addresses of the writes to table, in key order and newest first. For one thread,
   * after the last write; it takes no lock, so that cursors need not wait for it.
   */
  IntArrayList listAddresses(Table table) {
    var addresses =
        new IntArrayList(writeCountsByTable[table.getId()], IntArrayList.DEFAULT_NULL_VALUE);
    long[] sortedHeads = {};
    for (Section section :
        orderedSections
            .subMap(getSectionId(table, 0), true, getSectionId(table, -1), true)
            .values()) {
      int headCount = section.heads.getEntryCount();
      sortedHeads = Longs.ensureCapacity(sortedHeads, headCount, headCount / 4);
      section.heads.copyEntries(sortedHeads);
      Arrays.sort(sortedHeads, 0, headCount);
      // Replaces each entry by the list's first node, in a pass whose cache misses overlap.
      for (int index = 0; index < headCount; index++) {
        sortedHeads[index] = nodes[PrefixTable.getHead(sortedHeads[index])];
      }
      for (int index = 0; index < headCount; index++) {
        for (int node = (int) sortedHeads[index]; node != 0; node = nodes[node]) {
          addresses.addInt(getAddress(node));
        }
      }
    }
    return addresses;
  }

  /** Opens a cursor that ends with the prefix of the seek key. */
  Cursor openPrefixCursor(Table table, int limit) {
    return new Cursor(table, limit, /* crossesPrefixes= */ false);
  }

  /** Opens a cursor over the whole table. It sorts the prefixes of each group that it reaches. */
  Cursor openOrderedCursor(Table table, int limit) {
    return new Cursor(table, limit, /* crossesPrefixes= */ true);
  }

  private long getIndexBytes() {
    return (long) Integer.BYTES * nodes.length + prefixTableBytes;
  }

  private static long getSectionId(Table table, long prefix) {
    return ((long) table.getId() << Integer.SIZE) | (prefix >>> Integer.SIZE);
  }

  private @Nullable Section findSection(long id) {
    return sectionsById.get(mixBits(id));
  }

  private Section getSection(WriteBatch batch, int position) {
    long id = getSectionId(batch.getTable(position), batch.getKeyPrefix(position));
    Section section = findSection(id);
    if (section == null) {
      section = new Section();
      sectionsById.put(mixBits(id), section);
      orderedSections.put(id, section);
    }
    return section;
  }

  /** Reads the first key of each list in batchHeads, in a pass whose cache misses overlap. */
  private void prefetchFirstKeys() {
    int sum = 0;
    for (int index = 0; index < batchHeads.size(); index++) {
      int address = getAddress(Math.max(1, nodes[batchHeads.getInt(index)]));
      sum += writes.getChunk(address).getKeyLength(WriteArena.getPosition(address));
    }
    prefetchResult = sum;
  }

  private int getOrCreateHead(Section section, int prefix) {
    int head = section.heads.findHead(prefix);
    if (head == 0) {
      head = allocateNode(MAX_HEIGHT);
      Arrays.fill(nodes, head, nodeLimit, 0);
      prefixTableBytes -= section.heads.getGrownBytes();
      section.heads.addHead(prefix, head);
      prefixTableBytes += section.heads.getGrownBytes();
    }
    return head;
  }

  /** Sets the finger to the last nodes below the key at position. */
  private void moveFinger(Section section, int head, WriteBatch batch, int position) {
    int[] finger = section.finger;
    if (section.fingerHead != head) {
      section.fingerHead = head;
      Arrays.fill(finger, head);
    }
    byte[] bytes = batch.getArray();
    int start = batch.getKeyOffset(position);
    int end = batch.getValueOffset(position);
    int level = 0;
    while (level < MAX_HEIGHT
        && ((finger[level] != head && !isBelow(finger[level], bytes, start, end))
            || isBelow(nodes[finger[level] + level], bytes, start, end))) {
      level++;
    }
    int node = level == MAX_HEIGHT ? head : finger[level];
    while (--level >= 0) {
      node = findLastBelow(node, level, bytes, start, end);
      finger[level] = node;
    }
  }

  private void insertNode(int[] finger, int address) {
    int height = Math.min(MAX_HEIGHT, 1 + Long.numberOfLeadingZeros(mixBits(nodeLimit)) / 2);
    int node = allocateNode(1 + height) + 1;
    nodes[node - 1] = address;
    for (int level = 0; level < height; level++) {
      nodes[node + level] = nodes[finger[level] + level];
      nodes[finger[level] + level] = node;
      finger[level] = node;
    }
  }

  /** Follows the links of level from firstNode to the last node below the key in bytes. */
  private int findLastBelow(int firstNode, int level, byte[] bytes, int start, int end) {
    int node = firstNode;
    while (isBelow(nodes[node + level], bytes, start, end)) {
      node = nodes[node + level];
    }
    return node;
  }

  private boolean isBelow(int node, byte[] bytes, int start, int end) {
    return node != 0 && compareKey(node, bytes, start, end) < 0;
  }

  private int compareKey(int node, byte[] bytes, int start, int end) {
    int address = getAddress(node);
    return writes.getChunk(address).compareKey(WriteArena.getPosition(address), bytes, start, end);
  }

  private int getAddress(int node) {
    return nodes[node - 1];
  }

  private int allocateNode(int length) {
    if (nodeLimit + length > nodes.length) {
      nodes = Arrays.copyOf(nodes, nodes.length + nodes.length / 4);
    }
    nodeLimit += length;
    return nodeLimit - length;
  }

  private static long mixBits(long bits) {
    long product = bits * HASH_MULTIPLIER;
    return (product ^ (product >>> Integer.SIZE)) * HASH_MULTIPLIER;
  }

  /** A position at the newest write of a key, which may be a delete. For one thread at a time. */
  final class Cursor {
    private final Table table;
    private final int limit;
    private final boolean crossesPrefixes;

    /** The sorted entries of the prefix table of listedSectionId. */
    private long[] listedHeads = {};

    private long listedSectionId = -1;
    private int nextHeadIndex;
    private int node;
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
        long bound = PrefixTable.createEntry((int) prefix, /* head= */ Integer.MAX_VALUE);
        nextHeadIndex = -Arrays.binarySearch(listedHeads, bound) - 1;
      }
      synchronized (WriteBuffer.this) {
        Section section = findSection(sectionId);
        node = section == null ? 0 : section.heads.findHead((int) prefix);
        for (int level = MAX_HEIGHT - 1; node != 0 && level >= 0; level--) {
          node = findLastBelow(node, level, seekKey, 0, seekKey.length);
        }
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

    boolean isDelete() {
      return deleted;
    }

    byte[] getValue() {
      synchronized (WriteBuffer.this) {
        int address = getAddress(node);
        return writes.getChunk(address).copyValue(WriteArena.getPosition(address));
      }
    }

    private boolean tryMoveInSection() {
      synchronized (WriteBuffer.this) {
        // nodes[0] is 0, so a missing list is empty.
        node = nodes[node];
        while (node == 0
            || node >= limit
            || (key != null && compareKey(node, key, 0, key.length) == 0)) {
          if (node != 0) {
            node = nodes[node];
          } else if (nextHeadIndex < listedHeads.length) {
            node = nodes[PrefixTable.getHead(listedHeads[nextHeadIndex++])];
          } else {
            return false;
          }
        }
        WriteBatch chunk = writes.getChunk(getAddress(node));
        int position = WriteArena.getPosition(getAddress(node));
        key = chunk.copyKey(position);
        deleted = chunk.getOperation(position) == Operation.DELETE;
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
      nextHeadIndex = 0;
      return true;
    }

    /** Sorts without the lock, for which all writes and the loads behind them would wait. */
    private void listSection(long sectionId) {
      if (sectionId != listedSectionId) {
        listedSectionId = sectionId;
        synchronized (WriteBuffer.this) {
          Section section = findSection(sectionId);
          PrefixTable heads = section == null ? new PrefixTable() : section.heads;
          listedHeads = new long[heads.getEntryCount()];
          heads.copyEntries(listedHeads);
        }
        Arrays.sort(listedHeads);
      }
    }
  }
}
