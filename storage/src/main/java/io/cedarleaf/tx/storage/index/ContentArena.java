package io.cedarleaf.tx.storage.index;

import io.cedarleaf.tx.raft.memory.SizeClasses;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Small blocks of bytes, with a free list for each of the {@link SizeClasses}. They are outside the
 * heap, so that garbage collection never copies them. A block's address is its chunk's index and
 * its offset there.
 */
final class ContentArena {
  static final int MAX_BLOCK_BYTES = 288;
  static final long NO_ADDRESS = -1;

  private static final int MIN_CHUNK_BYTES = 512;
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  private final MemoryBudget budget;
  private final List<UnsafeBuffer> chunks = new ArrayList<>();

  /** By size class. A free block starts with the address of the next one. */
  private final long[] firstFreeAddresses = new long[SizeClasses.getSizeClass(MAX_BLOCK_BYTES) + 1];

  private long sizeBytes;

  /** The unused end of the last chunk. */
  private int remainingBytes;

  ContentArena(MemoryBudget budget) {
    this.budget = budget;
    Arrays.fill(firstFreeAddresses, NO_ADDRESS);
  }

  /** Returns NO_ADDRESS if the budget is exhausted. */
  long allocateBlock(int length) {
    int sizeClass = SizeClasses.getSizeClass(length);
    long address = firstFreeAddresses[sizeClass];
    if (address != NO_ADDRESS) {
      firstFreeAddresses[sizeClass] = getChunk(address).getLong(getOffset(address));
      return address;
    }
    int blockBytes = SizeClasses.getCapacityBytes(sizeClass);
    if (remainingBytes < blockBytes && !tryAddChunk()) {
      return NO_ADDRESS;
    }
    int offset = chunks.getLast().capacity() - remainingBytes;
    remainingBytes -= blockBytes;
    return ((chunks.size() - 1L) << Integer.SIZE) | offset;
  }

  void freeBlock(long address, int length) {
    if (budget.poisonsMemory) {
      SizeClasses.poisonBlock(getChunk(address), getOffset(address), length);
    }
    int sizeClass = SizeClasses.getSizeClass(length);
    getChunk(address).putLong(getOffset(address), firstFreeAddresses[sizeClass]);
    firstFreeAddresses[sizeClass] = address;
  }

  MutableDirectBuffer getChunk(long address) {
    return chunks.get((int) (address >>> Integer.SIZE));
  }

  static int getOffset(long address) {
    return (int) address;
  }

  void clear() {
    budget.releaseBytes(sizeBytes);
    sizeBytes = 0;
    remainingBytes = 0;
    chunks.clear();
    Arrays.fill(firstFreeAddresses, NO_ADDRESS);
  }

  private boolean tryAddChunk() {
    int chunkBytes = Math.clamp(sizeBytes, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    if (!budget.tryReserveContent(chunkBytes)) {
      return false;
    }
    chunks.add(new UnsafeBuffer(ByteBuffer.allocateDirect(chunkBytes)));
    sizeBytes += chunkBytes;
    remainingBytes = chunkBytes;
    return true;
  }
}
