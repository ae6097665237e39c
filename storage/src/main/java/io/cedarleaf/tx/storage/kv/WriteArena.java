package io.cedarleaf.tx.storage.kv;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;

/**
 * Append-only writes in reused chunks, so that growth never copies more than one chunk. A write's
 * address is the index of its chunk and its position there.
 */
public final class WriteArena {
  private static final int POSITION_BITS = 22;

  /** Just below 4 MiB, so that G1 gives a chunk whole regions and never copies it. */
  private static final int CHUNK_BYTES = (1 << POSITION_BITS) - 64;

  /** The first chunk starts small and grows. */
  private final List<WriteBatch> chunks = new ArrayList<>(List.of(new WriteBatch()));

  private int chunkIndex;

  /** The capacity of the chunks below chunkIndex. */
  private long fullChunkBytes;

  WriteArena() {}

  /** Fills sizes with those of the writes at the addresses from index start on, up to the last. */
  void readSizes(IntArrayList addresses, int start, int[] sizes) {
    for (int index = start; index < Math.min(addresses.size(), start + sizes.length); index++) {
      int address = addresses.getInt(index);
      int position = getPosition(address);
      sizes[index - start] = getChunk(address).getNextPosition(position) - position;
    }
  }

  boolean hasSameKey(int address, int otherAddress) {
    WriteBatch other = getChunk(otherAddress);
    int start = other.getKeyOffset(getPosition(otherAddress));
    int end = other.getValueOffset(getPosition(otherAddress));
    return getChunk(address).compareKey(getPosition(address), other.getArray(), start, end) == 0;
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
}
