package io.cedarleaf.tx.storage.index;

import io.cedarleaf.tx.raft.memory.SizeClasses;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The values of one loop's {@link IndexEntry entries} that are too large for a {@link RecordIndex},
 * outside the heap. Used on the loop alone.
 *
 * <p>A value is contiguous, since scattered blocks each cost a TLB miss. It takes a freed slot of
 * its size class, or else a new slot at the end of a ring, which evicts the slots at the start. An
 * address counts all bytes that the ring has ever had, so it shows whether its slot was evicted.
 */
public final class ValueCache {
  static final int MAX_VALUE_BYTES = 64 << 10;
  private static final long NO_ADDRESS = -1;

  /** Holds the length of the value, or the address of the next free slot. */
  private static final int HEADER_BYTES = Long.BYTES;

  private final LongSupplier limitBytes;
  private final UnsafeBuffer slotView = new UnsafeBuffer();

  /** By size class. A list ends at its first evicted slot; the ring reclaims the rest. */
  private final long[] firstFreeAddresses = new long[getSizeClass(MAX_VALUE_BYTES) + 1];

  /** Pages take physical memory only once the ring reaches them. */
  private MemorySegment ring = MemorySegment.NULL;

  private long endAddress;

  /** limitBytes is read at the first value. */
  public ValueCache(LongSupplier limitBytes) {
    this.limitBytes = limitBytes;
    Arrays.fill(firstFreeAddresses, NO_ADDRESS);
  }

  /** entry is a value without a block. Only removes its old value if value is too large. */
  void putValue(IndexEntry entry, ValueSlice value) {
    if (ring.byteSize() == 0) {
      ring = NativeMemory.allocateZeros(Math.max(1, limitBytes.getAsLong()));
    }
    removeValue(entry);
    int length = value.getLength();
    int sizeClass = getSizeClass(length);
    if (length <= MAX_VALUE_BYTES && SizeClasses.getCapacityBytes(sizeClass) <= ring.byteSize()) {
      long address = allocateSlot(sizeClass);
      wrapSlot(address, length).putLong(0, length);
      slotView.putBytes(HEADER_BYTES, value.getBuffer(), value.getOffset(), length);
      entry.setCachedValue(address, sizeClass);
      entry.setContentChecksum(value.getChecksum());
    }
  }

  void removeValue(IndexEntry entry) {
    long address = entry.getCacheAddress();
    if (isRetained(address)) {
      wrapSlot(address, 0).putLong(0, firstFreeAddresses[entry.getCacheSizeClass()]);
      firstFreeAddresses[entry.getCacheSizeClass()] = address;
    }
    entry.clearCachedValue();
  }

  /** Makes view a view of entry's value until the next call, or returns false. */
  boolean readValue(IndexEntry entry, DirectBuffer view) {
    long address = entry.getCacheAddress();
    // mutation storage-value-cache-version: replace condition with `address < 0`
    if (!isRetained(address)) {
      return false;
    }
    int length = (int) wrapSlot(address, 0).getLong(0);
    if (length < 0
        || length > SizeClasses.getCapacityBytes(entry.getCacheSizeClass()) - HEADER_BYTES) {
      // The header was altered in memory.
      return false;
    }
    view.wrap(wrapSlot(address, length), HEADER_BYTES, length);
    return true;
  }

  private boolean isRetained(long address) {
    return address >= Math.max(0, endAddress - ring.byteSize());
  }

  private long allocateSlot(int sizeClass) {
    long address = firstFreeAddresses[sizeClass];
    if (isRetained(address)) {
      firstFreeAddresses[sizeClass] = wrapSlot(address, 0).getLong(0);
      return address;
    }
    int slotBytes = SizeClasses.getCapacityBytes(sizeClass);
    long remainingBytes = ring.byteSize() - endAddress % ring.byteSize();
    endAddress += slotBytes + (remainingBytes < slotBytes ? remainingBytes : 0);
    return endAddress - slotBytes;
  }

  private UnsafeBuffer wrapSlot(long address, int valueBytes) {
    int length = HEADER_BYTES + valueBytes;
    long offset = Objects.checkFromIndexSize(address % ring.byteSize(), length, ring.byteSize());
    slotView.wrap(ring.address() + offset, length);
    return slotView;
  }

  private static int getSizeClass(int valueBytes) {
    return SizeClasses.getSizeClass(HEADER_BYTES + valueBytes);
  }
}
