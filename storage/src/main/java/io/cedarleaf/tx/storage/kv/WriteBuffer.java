package io.cedarleaf.tx.storage.kv;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Puts and deletes in primitive arrays: a hash table from the table and key prefix to a skip list.
 * Most prefixes have one row, so an insertion costs about one cache miss. Thread-safe.
 *
 * <p>A node is an index into nodes, and 0 is null. Nodes are only appended, and the newest of equal
 * keys comes first, so a cursor reads at one point by ignoring the nodes above a limit.
 */
final class WriteBuffer {
  // The fields of a row's node, relative to its index. Its links start at the index itself. The
  // head of a list has only links.
  private static final int KEY_OFFSET = -4;
  private static final int KEY_LENGTH = -3;
  private static final int VALUE_OFFSET = -2;
  private static final int VALUE_LENGTH = -1;
  private static final int FIELD_COUNT = 4;

  private static final int DELETED = -1;
  private static final int MAX_HEIGHT = 9;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final ByteArena values = new ByteArena();
  private byte[] keys = new byte[1024];
  private int keyBytes;
  private int[] nodes = new int[256];
  private int nodeLimit = 1;

  /** Open addressing. A slot is two elements: the prefix, then the table ID and the head node. */
  private long[] slots = new long[64];

  private int listCount;

  /** Open cursors and views, which prevent reuse. Guarded by the {@link BufferedStore}. */
  int readerCount;

  synchronized void addWrites(List<Write> batch) {
    for (Write write : batch) {
      checkArgument(!(write instanceof Write.DeleteRange), "cannot buffer a range deletion");
      addRow(write.table(), write.key(), write instanceof Write.Put put ? put.value() : null);
    }
  }

  synchronized boolean isEmpty() {
    return listCount == 0;
  }

  synchronized long getSizeBytes() {
    return values.getSizeBytes() + (long) keyBytes + 4L * nodeLimit + 32L * listCount;
  }

  /** Returns the limit at which a cursor sees exactly the writes made so far. */
  synchronized int getLimit() {
    return nodeLimit;
  }

  synchronized void clear(long retainedBytes) {
    values.clear(retainedBytes);
    Arrays.fill(slots, 0);
    Arrays.fill(nodes, 0, nodeLimit, 0);
    keyBytes = 0;
    nodeLimit = 1;
    listCount = 0;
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

  private void addRow(Table table, byte[] key, @Nullable ByteString value) {
    int previous = getOrCreateHead(table.getId(), getPrefix(key));
    int height = Math.min(MAX_HEIGHT, 1 + Long.numberOfLeadingZeros(mixBits(nodeLimit)) / 2);
    int node = allocateNode(FIELD_COUNT + height) + FIELD_COUNT;
    if (keyBytes + key.length > keys.length) {
      keys = Arrays.copyOf(keys, Math.multiplyExact(2, keyBytes + key.length));
    }
    System.arraycopy(key, 0, keys, keyBytes, key.length);
    nodes[node + KEY_OFFSET] = keyBytes;
    nodes[node + KEY_LENGTH] = key.length;
    nodes[node + VALUE_OFFSET] = value == null ? 0 : values.appendBytes(value);
    nodes[node + VALUE_LENGTH] = value == null ? DELETED : value.size();
    keyBytes += key.length;
    for (int level = MAX_HEIGHT - 1; level >= 0; level--) {
      previous = findPrevious(previous, level, key);
      if (level < height) {
        nodes[node + level] = nodes[previous + level];
        nodes[previous + level] = node;
      }
    }
  }

  /** Follows the links of level from start to the last node below key. */
  private int findPrevious(int start, int level, byte[] key) {
    int node = start;
    while (nodes[node + level] != 0 && compareKey(nodes[node + level], key) < 0) {
      node = nodes[node + level];
    }
    return node;
  }

  private int compareKey(int node, byte[] key) {
    int offset = nodes[node + KEY_OFFSET];
    return Arrays.compareUnsigned(
        keys, offset, offset + nodes[node + KEY_LENGTH], key, 0, key.length);
  }

  private int allocateNode(int length) {
    if (nodeLimit + length > nodes.length) {
      nodes = Arrays.copyOf(nodes, 2 * nodes.length);
    }
    nodeLimit += length;
    return nodeLimit - length;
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

  private synchronized long[] copyPrefixes(Table table, long first, long last) {
    long[] prefixes = new long[listCount];
    int count = 0;
    for (int slot = 0; slot < slots.length; slot += 2) {
      if (slots[slot + 1] != 0
          && getTableId(slots, slot) == table.getId()
          && first <= slots[slot]
          && slots[slot] <= last) {
        prefixes[count++] = slots[slot];
      }
    }
    return Arrays.copyOf(prefixes, count);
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
    private @Nullable ByteString value;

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
        prefixes = copyPrefixes(table, prefix + 1, lastPrefix);
        Arrays.sort(prefixes);
      }
      int index = Arrays.binarySearch(prefixes, prefix);
      nextPrefixIndex = index >= 0 ? index + 1 : -index - 1;
      synchronized (WriteBuffer.this) {
        int previous = findHead(prefix);
        for (int level = MAX_HEIGHT - 1; previous != 0 && level >= 0; level--) {
          previous = findPrevious(previous, level, seekKey);
        }
        key = null;
        return moveAfter(previous);
      }
    }

    byte @Nullable [] next() {
      synchronized (WriteBuffer.this) {
        return moveAfter(node);
      }
    }

    /** Returns null for a delete. The value is valid until the buffer is cleared. */
    @Nullable ByteString getValue() {
      return value;
    }

    private int findHead(long prefix) {
      return (int) slots[findSlot(table.getId(), prefix) + 1];
    }

    private byte @Nullable [] moveAfter(int previous) {
      // nodes[0] is 0, so a missing list is empty.
      node = nodes[previous];
      while (node == 0 || node >= limit || (key != null && compareKey(node, key) == 0)) {
        if (node != 0) {
          node = nodes[node];
        } else if (nextPrefixIndex < prefixes.length) {
          node = nodes[findHead(prefixes[nextPrefixIndex++])];
        } else {
          return null;
        }
      }
      int keyOffset = nodes[node + KEY_OFFSET];
      int valueLength = nodes[node + VALUE_LENGTH];
      key = Arrays.copyOfRange(keys, keyOffset, keyOffset + nodes[node + KEY_LENGTH]);
      value =
          valueLength == DELETED ? null : values.getBytes(nodes[node + VALUE_OFFSET], valueLength);
      return key;
    }
  }
}
