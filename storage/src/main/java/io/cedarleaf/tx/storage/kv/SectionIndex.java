package io.cedarleaf.tx.storage.kv;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.IntArrayList;

/**
 * The addresses of the writes to one table and group of a {@link WriteBuffer}, by key prefix. Not
 * thread-safe.
 *
 * <p>A new write goes on its prefix's stack, which compares no keys. The stack moves to the
 * prefix's skip list only when it is full or a cursor needs it, and most prefixes never get a list.
 *
 * <p>A node is an index into nodes, and 0 is null. Its links start at that index, and the address
 * of its write precedes them; the head of a list has only links. The first link of a stack's bottom
 * node is the head, if there is one. In a list, the newest of equal keys comes first.
 */
final class SectionIndex {
  private static final int MAX_HEIGHT = 9;
  private static final int MIN_NODES_LENGTH = 32;

  // A value of the prefix table is a stack's size above its top node, or else the head of a list.
  private static final int NODE_BITS = 27;
  private static final int MAX_STACK_SIZE = (1 << (Integer.SIZE - NODE_BITS)) - 1;

  final PrefixTable prefixes = new PrefixTable();
  private final WriteArena writes;
  private int[] nodes = new int[MIN_NODES_LENGTH];
  private int nodeLimit = 1;

  /** The nodes of the stack that is being moved, the newest first. */
  private final int[] stack = new int[MAX_STACK_SIZE];

  /**
   * For each level, the last node up to the latest insertion. A search starts there, since final
   * records and garbage arrive almost in order.
   */
  private final int[] finger = new int[MAX_HEIGHT];

  SectionIndex(WriteArena writes) {
    this.writes = writes;
  }

  void addWrite(int prefix, int address) {
    int value = prefixes.findValue(prefix);
    int node = allocateNode(1 + computeHeight(nodeLimit + 1)) + 1;
    nodes[node - 1] = address;
    nodes[node] = getNode(value);
    int stackSize = getStackSize(value) + 1;
    prefixes.putValue(prefix, (stackSize << NODE_BITS) | node);
    if (stackSize == MAX_STACK_SIZE) {
      moveStackToList(prefix);
    }
  }

  /** Returns the first node of prefix whose key is at least key, or 0. */
  int findNode(int prefix, byte[] key) {
    int value = prefixes.findValue(prefix);
    int node = getNode(value);
    if (value == 0 || (getStackSize(value) == 1 && nodes[node] == 0)) {
      return isBelow(node, key, 0, key.length) ? 0 : node;
    }
    node = findLastBelow(moveStackToList(prefix), key);
    return nodes[node];
  }

  /** Returns the last node of prefix whose key is below key, or 0. */
  int findNodeBefore(int prefix, byte[] key) {
    if (prefixes.findValue(prefix) == 0) {
      return 0;
    }
    int head = moveStackToList(prefix);
    int node = findLastBelow(head, key);
    return node == head ? 0 : node;
  }

  /** node is a result of findNode or of this method. Returns 0 at the end of its prefix. */
  int getNextNode(int node) {
    return nodes[node];
  }

  int getAddress(int node) {
    return nodes[node - 1];
  }

  /**
   * Adds the addresses of prefix to output. Returns true if they are in key order, and false if
   * they are few and the newest comes first.
   */
  boolean copyAddresses(int prefix, IntArrayList output) {
    int value = prefixes.findValue(prefix);
    int bottomLink = readStack(value);
    int node = bottomLink == 0 ? getNode(value) : nodes[moveStackToList(prefix)];
    for (; node != 0; node = nodes[node]) {
      output.addInt(getAddress(node));
    }
    return bottomLink != 0;
  }

  /** Loads the cache lines that copyAddresses needs first for an entry, which may be obsolete. */
  int prefetchStack(long entry) {
    return prefixes.prefetchEntry(PrefixTable.getPrefix(entry))
        + nodes[nodes[getNode((int) entry)]];
  }

  /** Returns the memory beyond that of an empty index. */
  long getGrownBytes() {
    return (long) Integer.BYTES * (nodes.length - MIN_NODES_LENGTH) + prefixes.getGrownBytes();
  }

  /** Keeps the memory that the same writes would need again. */
  void clear() {
    prefixes.clear();
    if (nodes.length > Math.max(MIN_NODES_LENGTH, 2L * nodeLimit)) {
      nodes = new int[Math.max(MIN_NODES_LENGTH, nodeLimit)];
    }
    nodeLimit = 1;
  }

  /** Fills stack, and returns the head of the list below it, or 0. */
  private int readStack(int value) {
    int node = getNode(value);
    for (int index = 0; index < getStackSize(value); index++) {
      stack[index] = node;
      node = nodes[node];
    }
    return node;
  }

  /** Returns the head of the list. */
  private int moveStackToList(int prefix) {
    int value = prefixes.findValue(prefix);
    int head = readStack(value);
    if (head == 0) {
      head = allocateNode(MAX_HEIGHT);
      Arrays.fill(nodes, head, nodeLimit, 0);
    }
    for (int index = 0; index < getStackSize(value); index++) {
      writes.prefetchKey(getAddress(stack[index]));
    }
    Arrays.fill(finger, head);
    for (int index = getStackSize(value) - 1; index >= 0; index--) {
      moveFinger(head, getAddress(stack[index]));
      insertNode(stack[index]);
    }
    prefixes.putValue(prefix, head);
    return head;
  }

  /** Sets the finger to the last nodes below the key at address. */
  private void moveFinger(int head, int address) {
    WriteBatch chunk = writes.getChunk(address);
    byte[] bytes = chunk.getArray();
    int start = chunk.getKeyOffset(WriteArena.getPosition(address));
    int end = chunk.getValueOffset(WriteArena.getPosition(address));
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

  private void insertNode(int node) {
    for (int level = computeHeight(node) - 1; level >= 0; level--) {
      nodes[node + level] = nodes[finger[level] + level];
      nodes[finger[level] + level] = node;
      finger[level] = node;
    }
  }

  /** Returns the last node below key in the list of head, or head. */
  private int findLastBelow(int head, byte[] key) {
    int node = head;
    for (int level = MAX_HEIGHT - 1; level >= 0; level--) {
      node = findLastBelow(node, level, key, 0, key.length);
    }
    return node;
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
    return node != 0 && writes.compareKey(getAddress(node), bytes, start, end) < 0;
  }

  private int allocateNode(int length) {
    if (nodeLimit + length > nodes.length) {
      int newLength = Math.min(nodes.length + nodes.length / 4 + length, 1 << NODE_BITS);
      nodes = Arrays.copyOf(nodes, newLength);
    }
    Objects.checkFromIndexSize(nodeLimit, length, nodes.length);
    nodeLimit += length;
    return nodeLimit - length;
  }

  private static int computeHeight(int node) {
    return Math.min(MAX_HEIGHT, 1 + Long.numberOfLeadingZeros(WriteBuffer.mixBits(node)) / 2);
  }

  private static int getNode(int value) {
    return value & ((1 << NODE_BITS) - 1);
  }

  private static int getStackSize(int value) {
    return value >>> NODE_BITS;
  }
}
