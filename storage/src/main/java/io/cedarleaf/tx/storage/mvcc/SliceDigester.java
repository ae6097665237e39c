package io.cedarleaf.tx.storage.mvcc;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.key.RecordKey;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.ValueChecksum;
import io.cedarleaf.tx.storage.proto.SliceDigest;
import io.cedarleaf.tx.storage.proto.SlicePosition;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Hashes one slice of a group's replicated rows, from a snapshot on a background thread.
 *
 * <p>Of each key, only the rows of its newest state count. Garbage collection never deletes those,
 * so neither the hash nor the end of the slice depends on a replica's progress with it.
 */
final class SliceDigester {
  private static final int ROW_OVERHEAD_BYTES = 64;

  /** A seek costs about as much as this many steps. */
  private static final int MAX_SKIP_STEP_COUNT = 8;

  private final GroupKeys keys;
  private final View view;
  private final long maxBytes;
  private final Hasher hasher = Hashing.murmur3_128().newHasher();
  private final SliceDigest.Builder digest = SliceDigest.newBuilder();

  SliceDigester(GroupKeys keys, View view, long maxBytes) {
    this.keys = keys;
    this.view = view;
    this.maxBytes = maxBytes;
  }

  SliceDigest computeDigest(SlicePosition start) {
    for (Table table : Table.values()) {
      if (table.getId() < start.getTable() || digest.hasNext()) {
        continue;
      }
      Cursor cursor = view.getCursor(table);
      boolean resumes = table.getId() == start.getTable() && !start.getKey().isEmpty();
      if (table != Table.DATA) {
        addPlainRows(table, cursor, resumes ? start.getKey().toByteArray() : keys.createStart());
        continue;
      }
      byte[] row = resumes ? resumeRecord(cursor, start) : cursor.seek(keys.createStart());
      while (row != null) {
        row = addNewestState(cursor, row);
      }
    }
    return digest.setHash(ByteString.copyFrom(hasher.hash().asBytes())).build();
  }

  private void addPlainRows(Table table, Cursor cursor, byte[] firstKey) {
    for (byte[] row = cursor.seek(firstKey); row != null; ) {
      if (table == Table.METADATA && !GroupKeys.isReplicated(row)) {
        row = cursor.seek(keys.createNextTypeBound(row));
      } else {
        row = addRow(table, cursor, row) ? cursor.next() : null;
      }
    }
  }

  /** Like addRecord, for the key whose first row is at cursor. */
  private byte @Nullable [] addNewestState(Cursor cursor, byte[] firstRow) {
    var recordKey = RecordKey.extractFromRow(firstRow);
    if (!recordKey.isStartRow(firstRow)) {
      return addRecord(cursor, firstRow, firstRow, null);
    }
    var log = new LogCursor(cursor, recordKey, RecordKey.NEWEST);
    byte[] row = cursor.seek(recordKey.createBound(RecordKey.NEWEST));
    return row != null && recordKey.containsRow(row) ? addRecord(cursor, row, row, log) : row;
  }

  /** Like addRecord, from start. A write since the previous slice may have made that garbage. */
  private byte @Nullable [] resumeRecord(Cursor cursor, SlicePosition start) {
    byte[] startRow = start.getKey().toByteArray();
    byte[] logStartRow = start.getLogStartKey().toByteArray();
    var recordKey = RecordKey.extractFromRow(startRow);
    var log = new LogCursor(cursor, recordKey, RecordKey.NEWEST);
    byte[] newestRow = cursor.seek(recordKey.createBound(RecordKey.NEWEST));
    byte[] row = newestRow;
    while (row != null && Arrays.compareUnsigned(row, startRow) < 0) {
      // mutation scrub-digest-resume: replace condition with `false`
      if (coversOlderRows(recordKey.getType(row))) {
        return skipRecord(cursor, recordKey);
      }
      row = Arrays.equals(row, logStartRow) ? cursor.seek(startRow) : cursor.next();
    }
    return row != null && recordKey.containsRow(row)
        ? addRecord(cursor, requireNonNull(newestRow), row, log)
        : row;
  }

  /**
   * Adds a key's newest state from firstRow, at which cursor is. Returns the next key's newest row,
   * or null at the end of the table or the slice. log is null if the key has no start row.
   */
  private byte @Nullable [] addRecord(
      Cursor cursor, byte[] newestRow, byte[] firstRow, @Nullable LogCursor log) {
    var recordKey = RecordKey.extractFromRow(firstRow);
    byte[] row = firstRow;
    for (; row != null && recordKey.containsRow(row); row = cursor.next()) {
      if (log != null && log.isRemoved(row)) {
        return skipRecord(cursor, recordKey);
      }
      byte type = recordKey.getType(row);
      boolean isCollectable =
          type == RecordKey.TOMBSTONE || (type == RecordKey.TRIM && !Arrays.equals(row, newestRow));
      if (!isCollectable && !addRow(Table.DATA, cursor, row)) {
        // A fold can put a base between two deltas, but nothing divides a log's existing entries.
        if (type == RecordKey.LOG_ENTRY) {
          digest.getNextBuilder().setLogStartKey(ByteString.copyFrom(newestRow));
        }
        return null;
      }
      if (coversOlderRows(type)) {
        return skipRecord(cursor, recordKey);
      }
    }
    return row;
  }

  /** Returns false, and starts the next slice with row, if this one is full. */
  private boolean addRow(Table table, Cursor cursor, byte[] row) {
    if (digest.getSizeBytes() >= maxBytes) {
      digest.getNextBuilder().setTable(table.getId()).setKey(ByteString.copyFrom(row));
      return false;
    }
    ValueChecksum value = cursor.getValueChecksum();
    hasher.putInt(table.getId()).putInt(row.length).putBytes(row);
    hasher.putInt(value.length()).putInt(value.checksum());
    long valueBytes = table == Table.DATA ? 0 : value.length();
    digest.setSizeBytes(digest.getSizeBytes() + ROW_OVERHEAD_BYTES + row.length + valueBytes);
    return true;
  }

  private static boolean coversOlderRows(byte type) {
    return type != RecordKey.DELTA && type != RecordKey.LOG_ENTRY && type != RecordKey.TRIM;
  }

  private static byte @Nullable [] skipRecord(Cursor cursor, RecordKey recordKey) {
    for (int stepCount = 0; stepCount < MAX_SKIP_STEP_COUNT; stepCount++) {
      byte[] row = cursor.next();
      if (row == null || !recordKey.containsRow(row)) {
        return row;
      }
    }
    return cursor.seek(recordKey.createEnd());
  }
}
