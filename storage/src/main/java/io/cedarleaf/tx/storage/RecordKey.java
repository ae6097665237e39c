package io.cedarleaf.tx.storage;

import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.kv.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The common prefix of all data rows of one key: the group and the {@link EncodedKey}.
 *
 * <p>A row's key continues with the inverted timestamp and the row type, and for deltas and log
 * entries with the inverted transaction ID and step index.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer owns its whole array.
final class RecordKey {
  // Row types, in their order at one timestamp: a base covers the deltas of its own timestamp, and
  // a tombstone is older than the deltas and log entries of its own transaction.
  static final byte VALUE = 1;
  static final byte COUNTER_BASE = 2;
  static final byte DELTA = 3;
  static final byte LOG_ENTRY = 4;
  static final byte TOMBSTONE = 5;

  private static final int VERSION_BYTES = Long.BYTES + 1;
  private static final int ID_BYTES = 2 * Long.BYTES;

  /** What follows the record key in the key of a delta or a log entry. */
  static final int STEP_SUFFIX_BYTES = VERSION_BYTES + ID_BYTES + Integer.BYTES;

  /** The key is the first keyLength bytes. */
  private final byte[] bytes;

  private final int keyLength;

  private RecordKey(byte[] bytes, int keyLength) {
    this.bytes = bytes;
    this.keyLength = keyLength;
  }

  static RecordKey encodeKey(int group, Key key) {
    return prependGroup(group, EncodedKey.encodeKey(key));
  }

  static RecordKey prependGroup(int group, EncodedKey key) {
    byte[] bytes = ByteBuffer.allocate(Integer.BYTES + key.getLength()).putInt(group).array();
    key.getBuffer().getBytes(key.getOffset(), bytes, Integer.BYTES, key.getLength());
    return new RecordKey(bytes, bytes.length);
  }

  static RecordKey extractFromRow(byte[] row) {
    int itemStart = findStringEnd(row, Table.PREFIX_BYTES) + 1;
    return new RecordKey(row, findStringEnd(row, itemStart) + 1);
  }

  Key decodeKey() {
    return toEncodedKey().decodeKey();
  }

  String decodeItem() {
    return toEncodedKey().decodeItem();
  }

  /** Returns the lower bound of this key's rows. */
  byte[] getStart() {
    return Arrays.copyOf(bytes, keyLength);
  }

  /** Returns the lower bound of the next key's rows. */
  byte[] createEnd() {
    byte[] end = getStart();
    end[end.length - 1] = 1;
    return end;
  }

  /** Returns the lower bound of this key's rows at or below timestamp. */
  byte[] createBound(long timestamp) {
    return createRow(timestamp, (byte) 0);
  }

  byte[] createRow(long timestamp, byte type) {
    return extendKey(VERSION_BYTES).putLong(~timestamp).put(type).array();
  }

  /** Returns a buffer that holds this key and has room for suffixBytes more. */
  ByteBuffer extendKey(int suffixBytes) {
    return ByteBuffer.allocate(keyLength + suffixBytes).put(bytes, 0, keyLength);
  }

  boolean containsRow(byte[] row) {
    return matchesPrefix(row, keyLength);
  }

  /** Returns whether row has this key's partition and an item that starts with this key's item. */
  boolean isPrefixOfRow(byte[] row) {
    return matchesPrefix(row, keyLength - 1);
  }

  long getTimestamp(byte[] row) {
    return ~ByteBuffer.wrap(row).getLong(keyLength);
  }

  byte getType(byte[] row) {
    return row[keyLength + Long.BYTES];
  }

  TransactionId getTransactionId(byte[] row) {
    var buffer = ByteBuffer.wrap(row, keyLength + VERSION_BYTES, ID_BYTES);
    return TransactionIds.createId(~buffer.getLong(), ~buffer.getLong());
  }

  int getStepIndex(byte[] row) {
    return ~ByteBuffer.wrap(row).getInt(keyLength + VERSION_BYTES + ID_BYTES);
  }

  private boolean matchesPrefix(byte[] row, int length) {
    return row.length >= length && Arrays.equals(bytes, 0, length, row, 0, length);
  }

  private static int findStringEnd(byte[] row, int start) {
    int end = start;
    while (row[end] != 0) {
      end++;
    }
    return end;
  }

  EncodedKey toEncodedKey() {
    return new EncodedKey().wrap(new UnsafeBuffer(bytes), Integer.BYTES, keyLength - Integer.BYTES);
  }
}
