package io.cedarleaf.tx.storage.index;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.checkIndex;

import io.cedarleaf.tx.storage.ValueSlice;
import java.lang.foreign.MemorySegment;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The newest values of one loop's keys that are too large for a {@link RecordIndex}, outside the
 * heap. A key's new value replaces its old one, so the memory holds no garbage, unlike a cache of
 * the log's pages. When it is full, values are evicted in hash order. Used on the loop alone.
 *
 * <p>A value is a chain of equal blocks, so any mix of sizes fits without fragmentation. The table
 * has buckets of a fixed size, so it is never rehashed.
 */
public final class ValueCache {
  static final int MAX_VALUE_BYTES = 64 << 10;

  private static final int BLOCK_BYTES = 256;
  private static final int NO_BLOCK = -1;
  private static final int SLOTS_PER_BUCKET = 8;
  private static final int BLOCKS_PER_BUCKET = 4 * SLOTS_PER_BUCKET;
  private static final long NO_SLOT = -1;

  // The fields of a slot, besides its tag. LENGTH is 0 in a free slot.
  private static final int DIGEST_LOW = 0;
  private static final int VERSION = 8;
  private static final int FIRST_BLOCK = 16;
  private static final int LENGTH = 20;
  private static final int SLOT_BYTES = 24;

  /** The memory for one bucket, and for its share of the blocks. */
  private static final int BUCKET_TOTAL_BYTES =
      SLOTS_PER_BUCKET * (Long.BYTES + SLOT_BYTES)
          + BLOCKS_PER_BUCKET * (Integer.BYTES + BLOCK_BYTES);

  private final LongSupplier limitBytes;
  private final UnsafeBuffer blockView = new UnsafeBuffer();
  private byte[] scratch = {};

  /** The high word of each slot's digest. A bucket's tags share a cache line. */
  private MemorySegment tags = MemorySegment.NULL;

  private MemorySegment slots = MemorySegment.NULL;
  private MemorySegment nextBlocks = MemorySegment.NULL;
  private MemorySegment blocks = MemorySegment.NULL;
  private long bucketCount;
  private int blockCount;

  /** The blocks from this one on have never been used, and so take no physical memory. */
  private int firstUnusedBlock;

  private int firstFreeBlock = NO_BLOCK;
  private long evictionSlot;
  private long namespaceCount;

  /** limitBytes is read at the first value. */
  public ValueCache(LongSupplier limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Returns a number under which no value has been stored. */
  long createNamespace() {
    return namespaceCount++;
  }

  /** Replaces the key's value, or only removes it if value is empty or too large. */
  void putValue(long namespace, KeyDigest digest, long version, ValueSlice value) {
    if (bucketCount == 0) {
      allocateMemory();
    }
    removeValue(namespace, digest);
    int length = value.getLength();
    if (length == 0 || length > Math.min(MAX_VALUE_BYTES, (long) blockCount * BLOCK_BYTES)) {
      return;
    }
    long slot = selectSlot(digest);
    freeSlot(slot);
    int firstBlock = NO_BLOCK;
    int lastBlock = NO_BLOCK;
    for (int start = 0; start < length; start += BLOCK_BYTES) {
      int block = allocateBlock();
      if (start == 0) {
        firstBlock = block;
      } else {
        nextBlocks.setAtIndex(JAVA_INT, lastBlock, block);
      }
      lastBlock = block;
      int pieceBytes = Math.min(BLOCK_BYTES, length - start);
      wrapBlock(block).putBytes(0, value.getBuffer(), value.getOffset() + start, pieceBytes);
    }
    tags.setAtIndex(JAVA_LONG, slot, digest.getHigh());
    slots.set(JAVA_LONG, slot * SLOT_BYTES + DIGEST_LOW, digest.getLow() + namespace);
    slots.set(JAVA_LONG, slot * SLOT_BYTES + VERSION, version);
    slots.set(JAVA_INT, slot * SLOT_BYTES + FIRST_BLOCK, firstBlock);
    slots.set(JAVA_INT, slot * SLOT_BYTES + LENGTH, length);
  }

  void removeValue(long namespace, KeyDigest digest) {
    long slot = findSlot(namespace, digest);
    if (slot != NO_SLOT) {
      freeSlot(slot);
    }
  }

  /** Makes view a view of that version's value until the next call, or returns false. */
  boolean readValue(long namespace, KeyDigest digest, long version, DirectBuffer view) {
    long slot = findSlot(namespace, digest);
    if (slot == NO_SLOT || slots.get(JAVA_LONG, slot * SLOT_BYTES + VERSION) != version) {
      return false;
    }
    int length = getLength(slot);
    if (length > scratch.length) {
      scratch = new byte[Math.min(2 * length, MAX_VALUE_BYTES)];
    }
    int block = getFirstBlock(slot);
    for (int start = 0; start < length; start += BLOCK_BYTES) {
      wrapBlock(block).getBytes(0, scratch, start, Math.min(BLOCK_BYTES, length - start));
      block = nextBlocks.getAtIndex(JAVA_INT, block);
    }
    view.wrap(scratch, 0, length);
    return true;
  }

  private void allocateMemory() {
    bucketCount =
        Math.clamp(
            limitBytes.getAsLong() / BUCKET_TOTAL_BYTES, 1, Integer.MAX_VALUE / BLOCKS_PER_BUCKET);
    blockCount = (int) bucketCount * BLOCKS_PER_BUCKET;
    tags = NativeMemory.allocateZeros(bucketCount * SLOTS_PER_BUCKET * Long.BYTES);
    slots = NativeMemory.allocateZeros(bucketCount * SLOTS_PER_BUCKET * SLOT_BYTES);
    nextBlocks = NativeMemory.allocateZeros((long) blockCount * Integer.BYTES);
    blocks = NativeMemory.allocateZeros((long) blockCount * BLOCK_BYTES);
  }

  private long findSlot(long namespace, KeyDigest digest) {
    long firstSlot = getFirstSlot(digest);
    for (long slot = firstSlot; bucketCount > 0 && slot < firstSlot + SLOTS_PER_BUCKET; slot++) {
      if (tags.getAtIndex(JAVA_LONG, slot) == digest.getHigh()
          && slots.get(JAVA_LONG, slot * SLOT_BYTES + DIGEST_LOW) == digest.getLow() + namespace
          && getLength(slot) > 0) {
        return slot;
      }
    }
    return NO_SLOT;
  }

  /** Returns a free slot of the key's bucket, or else the one to evict. */
  private long selectSlot(KeyDigest digest) {
    long firstSlot = getFirstSlot(digest);
    for (long slot = firstSlot; slot < firstSlot + SLOTS_PER_BUCKET; slot++) {
      if (tags.getAtIndex(JAVA_LONG, slot) == 0) {
        return slot;
      }
    }
    return firstSlot + Math.floorMod(digest.getLow(), SLOTS_PER_BUCKET);
  }

  private long getFirstSlot(KeyDigest digest) {
    return Math.unsignedMultiplyHigh(digest.getHigh(), bucketCount) * SLOTS_PER_BUCKET;
  }

  /** Keeps the order of the chain, so that a value of the same size gets consecutive blocks. */
  private void freeSlot(long slot) {
    int length = getLength(slot);
    if (length == 0) {
      return;
    }
    int lastBlock = getFirstBlock(slot);
    for (int end = BLOCK_BYTES; end < length; end += BLOCK_BYTES) {
      lastBlock = nextBlocks.getAtIndex(JAVA_INT, lastBlock);
    }
    nextBlocks.setAtIndex(JAVA_INT, lastBlock, firstFreeBlock);
    firstFreeBlock = getFirstBlock(slot);
    tags.setAtIndex(JAVA_LONG, slot, 0);
    slots.set(JAVA_INT, slot * SLOT_BYTES + LENGTH, 0);
  }

  private int allocateBlock() {
    if (firstFreeBlock == NO_BLOCK && firstUnusedBlock < blockCount) {
      return firstUnusedBlock++;
    }
    while (firstFreeBlock == NO_BLOCK) {
      evictionSlot = (evictionSlot + 1) % (bucketCount * SLOTS_PER_BUCKET);
      freeSlot(evictionSlot);
    }
    int block = firstFreeBlock;
    firstFreeBlock = nextBlocks.getAtIndex(JAVA_INT, block);
    return block;
  }

  private UnsafeBuffer wrapBlock(int block) {
    blockView.wrap(
        blocks.address() + (long) checkIndex(block, blockCount) * BLOCK_BYTES, BLOCK_BYTES);
    return blockView;
  }

  private int getFirstBlock(long slot) {
    return slots.get(JAVA_INT, slot * SLOT_BYTES + FIRST_BLOCK);
  }

  private int getLength(long slot) {
    return slots.get(JAVA_INT, slot * SLOT_BYTES + LENGTH);
  }
}
