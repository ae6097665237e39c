package io.cedarleaf.tx.storage.key;

import static java.nio.ByteOrder.BIG_ENDIAN;

import java.util.Arrays;
import org.agrona.ExpandableArrayBuffer;

/** Builds one row key at a time in a reused array. {@link RecordKey} describes the data rows. */
public final class RowKeyEncoder {
  private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
  private int length;

  public RowKeyEncoder(int group) {
    buffer.putInt(0, group, BIG_ENDIAN);
  }

  /** Encodes the part that all data rows of key share. */
  RowKeyEncoder encodeRecordKey(EncodedKey key) {
    buffer.putBytes(Integer.BYTES, key.getBuffer(), key.getOffset(), key.getLength());
    length = Integer.BYTES + key.getLength();
    return this;
  }

  public RowKeyEncoder encodeRow(EncodedKey key, long timestamp, byte type) {
    encodeRecordKey(key).appendLong(~timestamp);
    buffer.putByte(length++, type);
    return this;
  }

  /** row must have this encoder's group. */
  public RowKeyEncoder copyRow(byte[] row) {
    buffer.putBytes(0, row);
    length = row.length;
    return this;
  }

  /** Completes the row of a delta or a log entry. */
  public RowKeyEncoder appendStep(long idHigh, long idLow, int stepIndex) {
    appendLong(~idHigh).appendLong(~idLow);
    buffer.putInt(length, ~stepIndex, BIG_ENDIAN);
    length += Integer.BYTES;
    return this;
  }

  public RowKeyEncoder encodeFinalRecordKey(long idHigh, long idLow) {
    length = Integer.BYTES;
    return appendLong(idHigh).appendLong(idLow);
  }

  /** Encodes the key of a metadata row whose type is ordered by timestamp and ID. */
  public RowKeyEncoder encodeTimedKey(int type, long timestamp, long idHigh, long idLow) {
    buffer.putInt(Integer.BYTES, type, BIG_ENDIAN);
    length = 2 * Integer.BYTES;
    return appendLong(timestamp).appendLong(idHigh).appendLong(idLow);
  }

  /** The key is the first getLength bytes. */
  public byte[] getArray() {
    return buffer.byteArray();
  }

  public int getLength() {
    return length;
  }

  byte[] copyKey() {
    return Arrays.copyOf(getArray(), length);
  }

  private RowKeyEncoder appendLong(long value) {
    buffer.putLong(length, value, BIG_ENDIAN);
    length += Long.BYTES;
    return this;
  }
}
