package io.cedarleaf.tx.storage.key;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.kv.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The common prefix of all data rows of one key: the group and the {@link EncodedKey}.
 *
 * <p>A row's key continues with the inverted timestamp and the row type, and for deltas and log
 * entries with the inverted transaction ID and step index. That of a value with a TTL ends with its
 * expires_at.
 *
 * <p>The start rows of a log precede these versions, as if they had the highest timestamp. Each
 * continues with the inverted timestamp of its trim or deletion, and the key suffix of the last
 * removed entry.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer owns its whole array.
public final class RecordKey {
  // Row types, in their order at one timestamp: a base covers the deltas of its own timestamp, and
  // a tombstone is older than the deltas and log entries of its own transaction.
  public static final byte TRIM = 0;
  public static final byte VALUE = 1;
  public static final byte COUNTER_BASE = 2;
  public static final byte DELTA = 3;
  public static final byte LOG_ENTRY = 4;
  public static final byte TOMBSTONE = 5;
  public static final byte LOG_START = 6;

  /** A snapshot that includes every version, and no start row. */
  public static final long NEWEST = Long.MAX_VALUE - 1;

  private static final long START_ROW_TIMESTAMP = Long.MAX_VALUE;

  /** In a start row, marks a deletion. It exceeds every step index. */
  private static final int DELETION_STEP_INDEX = -1;

  private static final int VERSION_BYTES = Long.BYTES + 1;
  private static final int ID_BYTES = 2 * Long.BYTES;

  /** What follows the record key in the key of a delta or a log entry. */
  public static final int STEP_SUFFIX_BYTES = VERSION_BYTES + ID_BYTES + Integer.BYTES;

  /** The key is the first keyLength bytes. */
  private final byte[] bytes;

  private final int keyLength;

  private RecordKey(byte[] bytes, int keyLength) {
    this.bytes = bytes;
    this.keyLength = keyLength;
  }

  public static RecordKey encodeKey(int group, Key key) {
    return prependGroup(group, EncodedKey.encodeKey(key));
  }

  public static RecordKey prependGroup(int group, EncodedKey key) {
    byte[] bytes = ByteBuffer.allocate(Integer.BYTES + key.getLength()).putInt(group).array();
    key.getBuffer().getBytes(key.getOffset(), bytes, Integer.BYTES, key.getLength());
    return new RecordKey(bytes, bytes.length);
  }

  public static RecordKey extractFromRow(byte[] row) {
    int itemStart = findStringEnd(row, Table.PREFIX_BYTES) + 1;
    return new RecordKey(row, findStringEnd(row, itemStart) + 1);
  }

  public Key decodeKey() {
    return toEncodedKey().decodeKey();
  }

  public String decodeItem() {
    return toEncodedKey().decodeItem();
  }

  /** Returns the lower bound of this key's rows. */
  public byte[] getStart() {
    return Arrays.copyOf(bytes, keyLength);
  }

  /** Returns the lower bound of the next key's rows. */
  public byte[] createEnd() {
    byte[] end = getStart();
    end[end.length - 1] = 1;
    return end;
  }

  /** Returns the lower bound of this key's rows at or below timestamp. */
  public byte[] createBound(long timestamp) {
    return createRow(Math.min(timestamp, NEWEST), (byte) 0);
  }

  public byte[] createRow(long timestamp, byte type) {
    return extendKey(VERSION_BYTES).putLong(~timestamp).put(type).array();
  }

  /** expiresAt is 0 for a value without a TTL. */
  public byte[] createValueRow(long timestamp, long expiresAt) {
    byte[] row = createRow(timestamp, VALUE);
    return expiresAt == 0 ? row : Bytes.concat(row, Longs.toByteArray(expiresAt));
  }

  /** Returns 0 unless row is a value with a TTL. */
  public long getExpiresAt(byte[] row) {
    int offset = keyLength + VERSION_BYTES;
    return (getType(row) == VALUE && row.length > offset)
        ? ByteBuffer.wrap(row).getLong(offset)
        : 0;
  }

  public byte[] createEntryRow(EntryPosition position) {
    return putEntrySuffix(extendKey(STEP_SUFFIX_BYTES), position).array();
  }

  /** Returns the start row of a trim at timestamp, whose last removed entry is at position. */
  public byte[] createTrimStartRow(long timestamp, EntryPosition position) {
    return putEntrySuffix(beginStartRow(timestamp, STEP_SUFFIX_BYTES), position).array();
  }

  /** Returns a start row that removes every entry below timestamp. */
  public byte[] createDeletionStartRow(long timestamp) {
    return createTrimStartRow(
        timestamp,
        EntryPositions.of(timestamp - 1, TransactionIds.createId(-1, -1), DELETION_STEP_INDEX));
  }

  /** Returns the lower bound of this key's start rows at or below timestamp. */
  public byte[] createStartRowBound(long timestamp) {
    return beginStartRow(timestamp, 0).array();
  }

  public boolean isStartRow(byte @Nullable [] row) {
    return row != null && containsRow(row) && getType(row) == LOG_START;
  }

  public long getStartTimestamp(byte[] startRow) {
    return ~ByteBuffer.wrap(startRow).getLong(keyLength + VERSION_BYTES);
  }

  /** Returns the lower bound of the rows that startRow removes. */
  public byte[] getRemovedBound(byte[] startRow) {
    return extendKey(STEP_SUFFIX_BYTES)
        .put(startRow, startRow.length - STEP_SUFFIX_BYTES, STEP_SUFFIX_BYTES)
        .array();
  }

  public boolean isDeletionStart(byte[] startRow) {
    return getStepIndex(getRemovedBound(startRow)) == DELETION_STEP_INDEX;
  }

  private ByteBuffer beginStartRow(long timestamp, int suffixBytes) {
    return extendKey(VERSION_BYTES + Long.BYTES + suffixBytes)
        .putLong(~START_ROW_TIMESTAMP)
        .put(LOG_START)
        .putLong(~timestamp);
  }

  private static ByteBuffer putEntrySuffix(ByteBuffer row, EntryPosition position) {
    TransactionId id = position.getTransactionId();
    row.putLong(~position.getCommitTimestamp()).put(LOG_ENTRY);
    return row.putLong(~id.getHigh()).putLong(~id.getLow()).putInt(~position.getStepIndex());
  }

  /** Returns a buffer that holds this key and has room for suffixBytes more. */
  public ByteBuffer extendKey(int suffixBytes) {
    return ByteBuffer.allocate(keyLength + suffixBytes).put(bytes, 0, keyLength);
  }

  public boolean containsRow(byte[] row) {
    return row.length >= keyLength && Arrays.equals(bytes, 0, keyLength, row, 0, keyLength);
  }

  public long getTimestamp(byte[] row) {
    return ~ByteBuffer.wrap(row).getLong(keyLength);
  }

  public byte getType(byte[] row) {
    return row[keyLength + Long.BYTES];
  }

  public TransactionId getTransactionId(byte[] row) {
    var buffer = ByteBuffer.wrap(row, keyLength + VERSION_BYTES, ID_BYTES);
    return TransactionIds.createId(~buffer.getLong(), ~buffer.getLong());
  }

  public int getStepIndex(byte[] row) {
    return ~ByteBuffer.wrap(row).getInt(keyLength + VERSION_BYTES + ID_BYTES);
  }

  public EntryPosition getPosition(byte[] row) {
    return EntryPositions.of(getTimestamp(row), getTransactionId(row), getStepIndex(row));
  }

  private static int findStringEnd(byte[] row, int start) {
    int end = start;
    while (row[end] != 0) {
      end++;
    }
    return end;
  }

  public EncodedKey toEncodedKey() {
    return new EncodedKey().wrap(new UnsafeBuffer(bytes), Integer.BYTES, keyLength - Integer.BYTES);
  }
}
