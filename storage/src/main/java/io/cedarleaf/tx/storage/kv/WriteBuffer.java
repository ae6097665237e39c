package io.cedarleaf.tx.storage.kv;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import io.cedarleaf.tx.storage.kv.WriteBatch.Operation;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Puts and deletes in the order of their arrival, and a hash table from the table and key prefix to
 * a skip list of them. Most prefixes have one row, so an insertion costs about one cache miss.
 * Thread-safe.
 *
 * <p>A node is an index into nodes, and 0 is null. Its links start at that index, and the position
 * of its write precedes them; the head of a list has only links. Nodes are only appended, and the
 * newest of equal keys comes first, so a cursor reads at one point by ignoring the nodes above a
 * limit.
 */
final class WriteBuffer {
  private static final int MAX_HEIGHT = 9;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final WriteBatch writes = new WriteBatch();
  private int[] nodes = new int[256];
  private int nodeLimit = 1;

  /** Open addressing. A slot is two elements: the prefix, then the table ID and the head node. */
  private long[] slots = new long[64];

  private int listCount;

  // Reused by addWrites and listPositions, which work in passes. The cache misses of a pass do not
  // depend on each other, so the processor overlaps them.
  private final IntArrayList heads = new IntArrayList();
  private long[] sortedPrefixes = {};

  /** Open cursors and views, which prevent reuse. Guarded by the {@link BufferedStore}. */
  int readerCount;

  synchronized void addWrites(WriteBatch batch) {
    checkArgument(!batch.hasRangeDeletion(), "cannot buffer a range deletion");
    int position = writes.getSizeBytes();
    writes.addWrites(batch);
    heads.clear();
    for (int next = position; next < writes.getSizeBytes(); next = writes.getNextPosition(next)) {
      long prefix = writes.getKeyPrefix(next) ^ Long.MIN_VALUE;
      heads.addInt(getOrCreateHead(writes.getTable(next).getId(), prefix));
    }
    for (int index = 0; index < heads.size(); index++) {
      insertNode(heads.getInt(index), position);
      position = writes.getNextPosition(position);
    }
  }

  synchronized boolean isEmpty() {
    return listCount == 0;
  }

  synchronized long getSizeBytes() {
    return writes.getSizeBytes() + 4L * nodeLimit + 32L * listCount;
  }

  /** Returns the limit at which a cursor sees exactly the writes made so far. */
  synchronized int getLimit() {
    return nodeLimit;
  }

  synchronized void clear() {
    writes.clear();
    Arrays.fill(slots, 0);
    Arrays.fill(nodes, 0, nodeLimit, 0);
    nodeLimit = 1;
    listCount = 0;
  }

  /** Returns what listPositions refers to. */
  WriteBatch getWrites() {
    return writes;
  }

  /**
   * Sets positions to those of the newest write of each key of table, in key order. For one thread,
   * after the last write; it takes no lock, so that cursors need not wait for it.
   */
  void listPositions(Table table, IntArrayList positions) {
    sortedPrefixes = Longs.ensureCapacity(sortedPrefixes, listCount, listCount / 4);
    int prefixCount = copyPrefixes(table, Long.MIN_VALUE, Long.MAX_VALUE, sortedPrefixes);
    Arrays.sort(sortedPrefixes, 0, prefixCount);
    heads.clear();
    for (int index = 0; index < prefixCount; index++) {
      heads.addInt(findHead(table, sortedPrefixes[index]));
    }
    positions.clear();
    for (int index = 0; index < prefixCount; index++) {
      int node = nodes[heads.getInt(index)];
      positions.addInt(getPosition(node));
      for (; nodes[node] != 0; node = nodes[node]) {
        if (compareKeys(nodes[node], getPosition(node)) != 0) {
          positions.addInt(getPosition(nodes[node]));
        }
      }
    }
  }

  /** Opens a cursor that ends with the prefix of the seek key. */
  Cursor openPrefixCursor(Table table, int limit) {
    return new Cursor(table, limit, Long.MIN_VALUE);
  }

  /** Opens a cursor that continues through lastPrefix. Its first seek sorts those prefixes. */
  Cursor openOrderedCursor(Table table, int limit, long lastPrefix) {
    return new Cursor(table, limit, lastPrefix);
  }

  /** Returns the first bytes of key, padded with zeros, as a number that sorts like them. */
  static long getPrefix(byte[] key) {
    byte[] padded = key.length >= Table.PREFIX_BYTES ? key : Arrays.copyOf(key, Table.PREFIX_BYTES);
    return Longs.fromByteArray(padded) ^ Long.MIN_VALUE;
  }

  private void insertNode(int head, int position) {
    int height = Math.min(MAX_HEIGHT, 1 + Long.numberOfLeadingZeros(mixBits(nodeLimit)) / 2);
    int node = allocateNode(1 + height) + 1;
    nodes[node - 1] = position;
    // A key's newer rows sort first, so most writes belong at the front and need no search.
    boolean isFirst = nodes[head] == 0 || compareKeys(nodes[head], position) >= 0;
    int previous = head;
    for (int level = (isFirst ? height : MAX_HEIGHT) - 1; level >= 0; level--) {
      while (!isFirst
          && nodes[previous + level] != 0
          && compareKeys(nodes[previous + level], position) < 0) {
        previous = nodes[previous + level];
      }
      if (level < height) {
        nodes[node + level] = nodes[previous + level];
        nodes[previous + level] = node;
      }
    }
  }

  /** Returns the last node below key in the list of head, or head itself. */
  private int findPrevious(int head, byte[] key) {
    int node = head;
    for (int level = MAX_HEIGHT - 1; head != 0 && level >= 0; level--) {
      while (nodes[node + level] != 0 && compareKey(nodes[node + level], key) < 0) {
        node = nodes[node + level];
      }
    }
    return node;
  }

  private int getPosition(int node) {
    return nodes[node - 1];
  }

  private int compareKey(int node, byte[] key) {
    return writes.compareKey(getPosition(node), key, 0, key.length);
  }

  private int compareKeys(int node, int position) {
    int start = writes.getKeyOffset(position);
    int end = writes.getValueOffset(position);
    return writes.compareKey(getPosition(node), writes.getArray(), start, end);
  }

  private int allocateNode(int length) {
    if (nodeLimit + length > nodes.length) {
      nodes = Arrays.copyOf(nodes, 2 * nodes.length);
    }
    nodeLimit += length;
    return nodeLimit - length;
  }

  private int findHead(Table table, long prefix) {
    return (int) slots[findSlot(table.getId(), prefix) + 1];
  }

  private int getOrCreateHead(int tableId, long prefix) {
    int slot = findSlot(tableId, prefix);
    int head = (int) slots[slot + 1];
    if (head == 0) {
      head = allocateNode(MAX_HEIGHT);
      slots[slot] = prefix;
      slots[slot + 1] = ((long) tableId << Integer.SIZE) | head;
      if (++listCount * 3 > slots.length) {
        growSlots();
      }
    }
    return head;
  }

  /** Returns the slot of a list, or the empty slot that it would take. */
  private int findSlot(int tableId, long prefix) {
    int mask = slots.length - 2;
    int slot = (int) (mixBits(prefix) >>> Integer.SIZE) & mask;
    while (slots[slot + 1] != 0 && (slots[slot] != prefix || getTableId(slots, slot) != tableId)) {
      slot = (slot + 2) & mask;
    }
    return slot;
  }

  private void growSlots() {
    long[] oldSlots = slots;
    slots = new long[2 * oldSlots.length];
    for (int slot = 0; slot < oldSlots.length; slot += 2) {
      if (oldSlots[slot + 1] != 0) {
        int newSlot = findSlot(getTableId(oldSlots, slot), oldSlots[slot]);
        System.arraycopy(oldSlots, slot, slots, newSlot, 2);
      }
    }
  }

  /** Copies the prefixes from first through last to output, and returns their number. */
  private int copyPrefixes(Table table, long first, long last, long[] output) {
    int count = 0;
    for (int slot = 0; slot < slots.length; slot += 2) {
      if (slots[slot + 1] != 0
          && getTableId(slots, slot) == table.getId()
          && first <= slots[slot]
          && slots[slot] <= last) {
        output[count++] = slots[slot];
      }
    }
    return count;
  }

  private synchronized long[] listPrefixes(Table table, long first, long last) {
    long[] prefixes = new long[listCount];
    return Arrays.copyOf(prefixes, copyPrefixes(table, first, last, prefixes));
  }

  private static int getTableId(long[] slots, int slot) {
    return (int) (slots[slot + 1] >>> Integer.SIZE);
  }

  private static long mixBits(long bits) {
    long product = bits * HASH_MULTIPLIER;
    return (product ^ (product >>> Integer.SIZE)) * HASH_MULTIPLIER;
  }

  /** A position at the newest write of a key, which may be a delete. For one thread at a time. */
  final class Cursor {
    private final Table table;
    private final int limit;
    private final long lastPrefix;

    /** The sorted prefixes above coveredPrefix, through lastPrefix. */
    private long[] prefixes = {};

    private long coveredPrefix;
    private int nextPrefixIndex;
    private int node;
    private byte @Nullable [] key;
    private boolean deleted;

    private Cursor(Table table, int limit, long lastPrefix) {
      this.table = table;
      this.limit = limit;
      this.lastPrefix = lastPrefix;
      this.coveredPrefix = lastPrefix;
    }

    /** Moves to the first key at or after seekKey and returns it, or null at the end. */
    byte @Nullable [] seek(byte[] seekKey) {
      long prefix = getPrefix(seekKey);
      if (prefix < coveredPrefix) {
        coveredPrefix = prefix;
        prefixes = listPrefixes(table, prefix + 1, lastPrefix);
        Arrays.sort(prefixes);
      }
      int index = Arrays.binarySearch(prefixes, prefix);
      nextPrefixIndex = index >= 0 ? index + 1 : -index - 1;
      synchronized (WriteBuffer.this) {
        key = null;
        return moveAfter(findPrevious(findHead(table, prefix), seekKey));
      }
    }

    byte @Nullable [] next() {
      synchronized (WriteBuffer.this) {
        return moveAfter(node);
      }
    }

    boolean isDelete() {
      return deleted;
    }

    byte[] getValue() {
      synchronized (WriteBuffer.this) {
        return writes.copyValue(getPosition(node));
      }
    }

    private byte @Nullable [] moveAfter(int previous) {
      // nodes[0] is 0, so a missing list is empty.
      node = nodes[previous];
      while (node == 0 || node >= limit || (key != null && compareKey(node, key) == 0)) {
        if (node != 0) {
          node = nodes[node];
        } else if (nextPrefixIndex < prefixes.length) {
          node = nodes[findHead(table, prefixes[nextPrefixIndex++])];
        } else {
          return null;
        }
      }
      key = writes.copyKey(getPosition(node));
      deleted = writes.getOperation(getPosition(node)) == Operation.DELETE;
      return key;
    }
  }
}
