package io.cedarleaf.tx.storage.kv;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.agrona.collections.IntArrayList;

/**
 * Append-only writes in reused chunks, so that growth never copies more than one chunk. A write's
 * address is the index of its chunk and its position there.
 */
final class WriteArena {
  private static final int POSITION_BITS = 22;
  private static final int CACHE_LINE_BYTES = 64;

  /** Just below 4 MiB, so that G1 gives a chunk whole regions and never copies it. */
  private static final int CHUNK_BYTES = (1 << POSITION_BITS) - 64;

  /** The first chunk starts small and grows. */
  private final List<WriteBatch> chunks = new ArrayList<>(List.of(new WriteBatch()));

  private int chunkIndex;

  /** The capacity of the chunks below chunkIndex. */
  private long fullChunkBytes;

  /** Keeps the compiler from removing reads whose only purpose is to fill the cache. */
  int prefetchResult;

  /** Loads the first three cache lines of the writes at the addresses from index start to end. */
  void prefetchWrites(IntArrayList addresses, int start, int end) {
    int sum = 0;
    for (int index = start; index < end; index++) {
      int address = addresses.getInt(index);
      sum +=
          readByte(address, 0)
              + readByte(address, CACHE_LINE_BYTES)
              + readByte(address, 2 * CACHE_LINE_BYTES);
    }
    prefetchResult = sum;
  }

  void prefetchKey(int address) {
    prefetchResult += readByte(address, 0) + readByte(address, CACHE_LINE_BYTES);
  }

  /** Compares the key at address with the bytes from start up to end. */
  int compareKey(int address, byte[] bytes, int start, int end) {
    return getChunk(address).compareKey(getPosition(address), bytes, start, end);
  }

  int compareKeys(int address, int otherAddress) {
    WriteBatch other = getChunk(otherAddress);
    int start = other.getKeyOffset(getPosition(otherAddress));
    int end = other.getValueOffset(getPosition(otherAddress));
    return compareKey(address, other.getArray(), start, end);
  }

  long getKeyPrefix(int address) {
    return getChunk(address).getKeyPrefix(getPosition(address));
  }

  /** Returns the address of the copy. A write above the chunk size enlarges its chunk. */
  int addWrite(WriteBatch source, int position) {
    WriteBatch chunk = chunks.get(chunkIndex);
    if (chunk.getSizeBytes() + source.getNextPosition(position) - position > CHUNK_BYTES) {
      fullChunkBytes += chunk.getCapacityBytes();
      if (++chunkIndex == chunks.size()) {
        chunks.add(new WriteBatch(CHUNK_BYTES));
      }
      chunk = chunks.get(chunkIndex);
    }
    int address = Math.multiplyExact(chunkIndex, 1 << POSITION_BITS) + chunk.getSizeBytes();
    chunk.addWrite(source, position);
    return address;
  }

  /** Passes the chunk and the position of each write after address, or of all if that is -1. */
  void forEachWriteAfter(int address, ObjIntConsumer<WriteBatch> action) {
    int position = address < 0 ? 0 : getChunk(address).getNextPosition(getPosition(address));
    for (int index = address < 0 ? 0 : address >>> POSITION_BITS; index <= chunkIndex; index++) {
      WriteBatch chunk = chunks.get(index);
      for (; position < chunk.getSizeBytes(); position = chunk.getNextPosition(position)) {
        action.accept(chunk, position);
      }
      position = 0;
    }
  }

  long getSizeBytes() {
    return fullChunkBytes + chunks.get(chunkIndex).getSizeBytes();
  }

  WriteBatch getChunk(int address) {
    return chunks.get(address >>> POSITION_BITS);
  }

  static int getPosition(int address) {
    return address & ((1 << POSITION_BITS) - 1);
  }

  long getCapacityBytes() {
    return chunks.stream().mapToLong(WriteBatch::getCapacityBytes).sum();
  }

  /** Releases the unused chunks that end above maxBytes. */
  void trimCapacity(long maxBytes) {
    while (chunks.size() > chunkIndex + 1 && (long) chunks.size() * CHUNK_BYTES > maxBytes) {
      chunks.removeLast();
    }
  }

  /** Keeps the chunks, except those that a large write has enlarged. */
  void clear() {
    chunks.removeIf(chunk -> chunk.getCapacityBytes() > CHUNK_BYTES);
    if (chunks.isEmpty()) {
      chunks.add(new WriteBatch());
    }
    chunks.forEach(WriteBatch::clear);
    chunkIndex = 0;
    fullChunkBytes = 0;
  }

  private byte readByte(int address, int offset) {
    byte[] bytes = getChunk(address).getArray();
    return bytes[Math.min(getPosition(address) + offset, bytes.length - 1)];
  }
}
