package io.cedarleaf.tx.storage.kv;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.cedarleaf.tx.raft.memory.Varints;
import io.cedarleaf.tx.storage.kv.WriteBatch.Operation;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Builds a RocksDB batch in the format of RocksDB's own log, in a reused array, so that it costs
 * one native call rather than one per row. The format is described in its db/write_batch.cc.
 */
final class RocksBatchEncoder {
  /** A sequence number (8), which a write replaces, and the number of rows (4). */
  private static final int HEADER_BYTES = 12;

  private static final int COUNT_OFFSET = 8;
  private static final byte LOG_DATA = 3;
  private static final byte FAMILY_DELETION = 4;
  private static final byte FAMILY_VALUE = 5;

  /** A tag and three varints. */
  private static final int MAX_FIELDS_BYTES = 16;

  /** The tag and the length of the padding, which is always a varint of three bytes. */
  private static final int PADDING_HEADER_BYTES = 4;

  private final byte[] bytes;
  private final UnsafeBuffer buffer;
  private int length = HEADER_BYTES;
  private int rowCount;

  /** capacityBytes must be below 2 MiB. */
  RocksBatchEncoder(int capacityBytes) {
    bytes = new byte[capacityBytes];
    buffer = new UnsafeBuffer(bytes);
  }

  /** Adds the put or delete at position, or returns false if it does not fit. */
  boolean tryAddWrite(int familyId, WriteBatch source, int position) {
    int writeBytes = source.getNextPosition(position) - source.getKeyOffset(position);
    if (writeBytes > bytes.length - length - MAX_FIELDS_BYTES - PADDING_HEADER_BYTES) {
      return false;
    }
    boolean isPut = source.getOperation(position) == Operation.PUT;
    bytes[length++] = isPut ? FAMILY_VALUE : FAMILY_DELETION;
    addVarint(familyId);
    addString(source.getArray(), source.getKeyOffset(position), source.getKeyLength(position));
    if (isPut) {
      addString(
          source.getArray(), source.getValueOffset(position), source.getValueLength(position));
    }
    rowCount++;
    return true;
  }

  /** The caller closes the result. It takes the whole array, so log data pads the rest. */
  org.rocksdb.WriteBatch finishBatch() {
    int paddingBytes = bytes.length - length - PADDING_HEADER_BYTES;
    bytes[length++] = LOG_DATA;
    bytes[length++] = (byte) (paddingBytes | 0x80);
    bytes[length++] = (byte) ((paddingBytes >>> 7) | 0x80);
    bytes[length++] = (byte) (paddingBytes >>> 14);
    buffer.putInt(COUNT_OFFSET, rowCount, LITTLE_ENDIAN);
    length = HEADER_BYTES;
    rowCount = 0;
    return new org.rocksdb.WriteBatch(bytes);
  }

  private void addString(byte[] source, int offset, int stringLength) {
    addVarint(stringLength);
    System.arraycopy(source, offset, bytes, length, stringLength);
    length += stringLength;
  }

  private void addVarint(int value) {
    length = Varints.writeVarint(buffer, length, value);
  }
}
