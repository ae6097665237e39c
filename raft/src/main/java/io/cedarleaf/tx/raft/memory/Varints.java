package io.cedarleaf.tx.raft.memory;

import org.agrona.MutableDirectBuffer;

/** Encodes the base-128 varints of Protocol Buffers and RocksDB without allocating. */
public final class Varints {
  private Varints() {}

  /** Writes value, as unsigned, at offset. Returns the offset after its last byte. */
  public static int writeVarint(MutableDirectBuffer buffer, int offset, long value) {
    int nextOffset = offset;
    long remainder = value;
    for (; (remainder & ~0x7FL) != 0; remainder >>>= 7) {
      buffer.putByte(nextOffset++, (byte) (remainder | 0x80));
    }
    buffer.putByte(nextOffset, (byte) remainder);
    return nextOffset + 1;
  }
}
