package io.cedarleaf.tx.storage.index;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.checkIndex;

import io.cedarleaf.tx.storage.ValueSlice;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The values of one loop's {@link IndexEntry entries} that are too large for a {@link RecordIndex},
 * outside the heap. A value leaves with its entry, so the memory holds no garbage, unlike a cache
 * of the log's pages. When it is full, values are evicted in address order. Used on the loop alone.
 *
 * <p>A value takes equal blocks, so any mix of sizes fits without fragmentation. They hold a
 * header, the numbers of the blocks after the first, and the bytes. The entry has the number of the
 * first block, so any access waits for about two cache misses. An eviction leaves that number
 * behind, and the header tells whether it is still valid.
 */
public final class ValueCache {
  static final int MAX_VALUE_BYTES = 64 << 10;
  private static final int BLOCK_BYTES = 256;

  // The fields of a header.
  private static final int DIGEST_HIGH = 0;
  private static final int DIGEST_LOW = 8;
  private static final int VERSION = 16;
  private static final int LENGTH = 24;
  private static final int HEADER_BYTES = 28;

  /** Includes a block's share of freeBlocks and firstBlocks. */
  private static final int BLOCK_TOTAL_BYTES = BLOCK_BYTES + Integer.BYTES + 1;

  private final LongSupplier limitBytes;
  private final UnsafeBuffer blockView = new UnsafeBuffer();
  private byte[] scratch = {};

  /** Those of the value in use. */
  private final int[] valueBlocks = new int[countBlocks(MAX_VALUE_BYTES)];

  /** The blocks that start with a header. A value's bytes could imitate one. */
  private final BitSet firstBlocks = new BitSet();

  private MemorySegment blocks = MemorySegment.NULL;
  private int blockCount;

  /** A stack of block numbers. */
  private MemorySegment freeBlocks = MemorySegment.NULL;

  private int freeCount;

  /** The blocks from this one on have never been used, and so take no physical memory. */
  private int firstUnusedBlock;

  private int evictedBlock;

  /** limitBytes is read at the first value. */
  public ValueCache(LongSupplier limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** entry is a value without a block. Only removes its old value if value is too large. */
  void putValue(IndexEntry entry, ValueSlice value) {
    if (blockCount == 0) {
      allocateMemory();
    }
    removeValue(entry);
    int length = value.getLength();
    int count = countBlocks(length);
    if (length > MAX_VALUE_BYTES || count > blockCount) {
      return;
    }
    evictValues(count);
    for (int index = 0; index < count; index++) {
      valueBlocks[index] = allocateBlock();
    }
    blocks.set(JAVA_LONG, getAddress(DIGEST_HIGH), entry.getDigestHigh());
    blocks.set(JAVA_LONG, getAddress(DIGEST_LOW), entry.getDigestLow());
    blocks.set(JAVA_LONG, getAddress(VERSION), entry.getVersion());
    blocks.set(JAVA_INT, getAddress(LENGTH), length);
    for (int index = 1; index < count; index++) {
      blocks.set(JAVA_INT, getAddress(getNumberOffset(index)), valueBlocks[index]);
    }
    for (int start = 0; start < length; ) {
      int pieceBytes = wrapPiece(getNumberOffset(count) + start, length - start);
      blockView.putBytes(0, value.getBuffer(), value.getOffset() + start, pieceBytes);
      start += pieceBytes;
    }
    firstBlocks.set(valueBlocks[0]);
    entry.setCacheBlock(valueBlocks[0]);
  }

  void removeValue(IndexEntry entry) {
    if (hasValue(entry)) {
      freeValue(entry.getCacheBlock());
    }
  }

  /** Makes view a view of entry's value until the next call, or returns false. */
  boolean readValue(IndexEntry entry, DirectBuffer view) {
    if (!hasValue(entry)) {
      return false;
    }
    int length = listBlocks(entry.getCacheBlock());
    if (length > scratch.length) {
      scratch = new byte[Math.min(2 * length, MAX_VALUE_BYTES)];
    }
    int valueOffset = getNumberOffset(countBlocks(length));
    for (int start = 0; start < length; ) {
      int pieceBytes = wrapPiece(valueOffset + start, length - start);
      blockView.getBytes(0, scratch, start, pieceBytes);
      start += pieceBytes;
    }
    view.wrap(scratch, 0, length);
    return true;
  }

  private void allocateMemory() {
    blockCount = Math.clamp(limitBytes.getAsLong() / BLOCK_TOTAL_BYTES, 1, Integer.MAX_VALUE - 1);
    freeBlocks = NativeMemory.allocateZeros((long) blockCount * Integer.BYTES);
    blocks = NativeMemory.allocateZeros((long) blockCount * BLOCK_BYTES);
  }

  private boolean hasValue(IndexEntry entry) {
    int block = entry.getCacheBlock();
    long address = (long) block * BLOCK_BYTES;
    return block >= 0
        && firstBlocks.get(block)
        && blocks.get(JAVA_LONG, address + DIGEST_HIGH) == entry.getDigestHigh()
        && blocks.get(JAVA_LONG, address + DIGEST_LOW) == entry.getDigestLow()
        && blocks.get(JAVA_LONG, address + VERSION) == entry.getVersion();
  }

  /** Fills valueBlocks, and returns the length of the value. */
  private int listBlocks(int firstBlock) {
    valueBlocks[0] = firstBlock;
    int length = blocks.get(JAVA_INT, getAddress(LENGTH));
    for (int index = 1, count = countBlocks(length); index < count; index++) {
      valueBlocks[index] = blocks.get(JAVA_INT, getAddress(getNumberOffset(index)));
    }
    return length;
  }

  /**
   * The next value gets the blocks in the same order, and so finds the first in the CPU's cache.
   */
  private void freeValue(int firstBlock) {
    firstBlocks.clear(firstBlock);
    for (int index = countBlocks(listBlocks(firstBlock)) - 1; index >= 0; index--) {
      freeBlocks.setAtIndex(JAVA_INT, freeCount++, valueBlocks[index]);
    }
  }

  private void evictValues(int minFreeCount) {
    while (freeCount + (blockCount - firstUnusedBlock) < minFreeCount) {
      evictedBlock = firstBlocks.nextSetBit(evictedBlock + 1);
      if (evictedBlock >= 0) {
        freeValue(evictedBlock);
      }
    }
  }

  private int allocateBlock() {
    return freeCount > 0 ? freeBlocks.getAtIndex(JAVA_INT, --freeCount) : firstUnusedBlock++;
  }

  /** Wraps up to maxBytes from offset, as far as they are in one block, and returns their count. */
  private int wrapPiece(int offset, int maxBytes) {
    int pieceBytes = Math.min(maxBytes, BLOCK_BYTES - offset % BLOCK_BYTES);
    blockView.wrap(
        blocks.address() + checkIndex(getAddress(offset), blocks.byteSize()), pieceBytes);
    return pieceBytes;
  }

  /** Returns where the byte at offset of the concatenated valueBlocks is in blocks. */
  private long getAddress(int offset) {
    return (long) valueBlocks[offset / BLOCK_BYTES] * BLOCK_BYTES + offset % BLOCK_BYTES;
  }

  /** The value's bytes start where the number after its last block would. */
  private static int getNumberOffset(int blockIndex) {
    return HEADER_BYTES + (blockIndex - 1) * Integer.BYTES;
  }

  private static int countBlocks(int length) {
    return Math.ceilDiv(HEADER_BYTES - Integer.BYTES + length, BLOCK_BYTES - Integer.BYTES);
  }
}
