package io.cedarleaf.tx.raft.memory;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;

/** Reuses the heap buffers of one thread, by {@link SizeClasses}. */
public final class BufferPool {
  /** The bound on the memory of all free buffers. */
  public static final int MAX_FREE_BYTES = 8 << 20;

  private static final int MAX_POOLED_BYTES = 256 << 10;

  /** The size of a buffer's objects, without the content. */
  private static final int BUFFER_OVERHEAD_BYTES = 64;

  private final List<ArrayDeque<UnsafeBuffer>> freeLists =
      Stream.generate(ArrayDeque<UnsafeBuffer>::new)
          .limit(SizeClasses.getSizeClass(MAX_POOLED_BYTES) + 1)
          .toList();
  private final boolean poisonsMemory;
  private int freeBytes;

  /** With poisonsMemory, released buffers are overwritten. */
  public BufferPool(boolean poisonsMemory) {
    this.poisonsMemory = poisonsMemory;
  }

  /** Returns length uninitialized bytes at the start of an array. Releasing them is optional. */
  public UnsafeBuffer acquireBuffer(int length) {
    if (length > MAX_POOLED_BYTES) {
      return new UnsafeBuffer(new byte[length]);
    }
    int sizeClass = SizeClasses.getSizeClass(length);
    // The newest is the most likely to be in the processor's cache.
    UnsafeBuffer buffer = freeLists.get(sizeClass).pollLast();
    if (buffer == null) {
      return new UnsafeBuffer(new byte[SizeClasses.getCapacityBytes(sizeClass)], 0, length);
    }
    freeBytes -= getMemoryBytes(sizeClass);
    buffer.wrap(buffer.byteArray(), 0, length);
    return buffer;
  }

  /** Takes back a result of acquireBuffer. A later read of it fails its bounds check. */
  public void releaseBuffer(UnsafeBuffer buffer) {
    if (poisonsMemory) {
      SizeClasses.poisonBlock(buffer, 0, buffer.capacity());
    }
    byte[] memory = buffer.byteArray();
    if (memory.length > MAX_POOLED_BYTES) {
      BufferViews.clearView(buffer);
      return;
    }
    buffer.wrap(memory, 0, 0);
    int sizeClass = SizeClasses.getSizeClass(memory.length);
    freeLists.get(sizeClass).addLast(buffer);
    freeBytes += getMemoryBytes(sizeClass);
    // mutation memory-pool-bound: replace condition with `freeBytes < 0`
    while (freeBytes > MAX_FREE_BYTES) {
      halveLargestList();
    }
  }

  /** The remains of a burst of one size must not keep the other sizes out of the pool. */
  private void halveLargestList() {
    int largestClass = 0;
    for (int sizeClass = 1; sizeClass < freeLists.size(); sizeClass++) {
      if (getListBytes(sizeClass) > getListBytes(largestClass)) {
        largestClass = sizeClass;
      }
    }
    ArrayDeque<UnsafeBuffer> freeList = freeLists.get(largestClass);
    for (int count = Math.ceilDiv(freeList.size(), 2); count > 0; count--) {
      BufferViews.clearView(freeList.removeFirst());
      freeBytes -= getMemoryBytes(largestClass);
    }
  }

  private int getListBytes(int sizeClass) {
    return freeLists.get(sizeClass).size() * getMemoryBytes(sizeClass);
  }

  private static int getMemoryBytes(int sizeClass) {
    return BUFFER_OVERHEAD_BYTES + SizeClasses.getCapacityBytes(sizeClass);
  }
}
