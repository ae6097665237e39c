package io.cedarleaf.tx.storage.mvcc;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.ValueEnvelope;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.storage.key.RecordKey;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.LostValueException;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.proto.FinalRecord;
import io.cedarleaf.tx.storage.shard.PendingRanges;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of all records or all final records of a group, on a background thread. A page's
 * cursor is a lower bound of the next row's key without the group, so it is valid on every replica.
 */
final class PageReader {
  /** Charged for each row visited, so that a page of skipped rows is bounded too. */
  private static final int ROW_OVERHEAD_BYTES = 32;

  private final GroupKeys keys;
  private final View view;
  private final BackupPage.Builder page = BackupPage.newBuilder();
  private long remainingBytes;

  PageReader(GroupKeys keys, View view, int sizeBytes) {
    this.keys = keys;
    this.view = view;
    this.remainingBytes = sizeBytes;
  }

  BackupPage readRecords(
      long snapshot, PendingRanges pendingRanges, long plainTimestamp, ByteString pageCursor) {
    var reader =
        new RecordReader(keys.group(), view, pendingRanges, plainTimestamp, /* charge= */ null);
    Cursor cursor = view.getCursor(Table.DATA);
    byte[] row = cursor.seek(decodeCursor(pageCursor));
    while (row != null && remainingBytes > 0) {
      var recordKey = RecordKey.extractFromRow(row);
      byte type = recordKey.getType(row);
      remainingBytes -= ROW_OVERHEAD_BYTES + row.length;
      if (recordKey.getTimestamp(row) > snapshot) {
        row = cursor.seek(recordKey.createBound(snapshot));
      } else if (recordKey.getType(reader.maskRow(recordKey, row, snapshot))
          == RecordKey.TOMBSTONE) {
        row = cursor.seek(recordKey.createEnd());
      } else if (type == RecordKey.LOG_ENTRY || type == RecordKey.TRIM) {
        // If the page continues a log, row is older than the log's version.
        byte[] versionRow = requireNonNull(reader.seekVersion(recordKey, snapshot));
        var record = RecordReader.describeRow(recordKey.decodeKey(), recordKey, versionRow);
        row = readLog(record, cursor, recordKey, row, snapshot);
      } else {
        addRecord(reader, recordKey, row);
        row = reader.skipKey(recordKey, row, /* endRow= */ null);
      }
    }
    return finishPage(row == null ? null : createResumeKey(row, snapshot));
  }

  private void addRecord(RecordReader reader, RecordKey recordKey, byte[] row) {
    try {
      KeyRecord.Builder record = reader.readContent(recordKey.decodeKey(), recordKey, row);
      remainingBytes -= ValueEnvelope.getPlainSize(record.getValue());
      page.addRecords(record);
    } catch (LostValueException lost) {
      page.addLostKeys(recordKey.decodeKey());
    }
  }

  /**
   * Only a log continues at a row, since its entries never move. Any other record is read again
   * from the snapshot: a fold can replace a counter's newest delta by a row that sorts before it.
   */
  private static byte[] createResumeKey(byte[] row, long snapshot) {
    var recordKey = RecordKey.extractFromRow(row);
    boolean continuesLog =
        recordKey.getType(row) == RecordKey.LOG_ENTRY && recordKey.getTimestamp(row) <= snapshot;
    // mutation cursor-fold: replace statement with `return row;`
    return continuesLog ? row : recordKey.createBound(snapshot);
  }

  BackupPage readOutcomes(ByteString pageCursor) throws IOException {
    Cursor cursor = view.getCursor(Table.FINAL_RECORDS);
    byte[] row = cursor.seek(decodeCursor(pageCursor));
    for (; row != null && remainingBytes > 0; row = cursor.next()) {
      FinalRecord finalRecord = FinalRecord.parseFrom(cursor.getValue());
      ByteBuffer id = ByteBuffer.wrap(row).position(Integer.BYTES);
      StoredOutcome.Builder outcome =
          StoredOutcome.newBuilder()
              .setId(TransactionIds.createId(id.getLong(), id.getLong()))
              .setFingerprint(finalRecord.getFingerprint())
              .setCommitTimestamp(finalRecord.getCommitTimestamp());
      if (finalRecord.hasAbort()) {
        outcome
            .setAbort(finalRecord.getAbort())
            .setAbortTimestamp(finalRecord.getAbortTimestamp())
            .setAbortDelay(finalRecord.getAbortDelay());
      }
      page.addOutcomes(outcome);
      remainingBytes -= ROW_OVERHEAD_BYTES + finalRecord.getSerializedSize();
    }
    return finishPage(row);
  }

  /** Adds the entries that fit, and returns the row at which the page continues. */
  private byte @Nullable [] readLog(
      KeyRecord.Builder record,
      Cursor cursor,
      RecordKey recordKey,
      byte[] newestRow,
      long snapshot) {
    var entries = new ArrayList<LogEntry>();
    var log = new LogCursor(cursor, recordKey, snapshot);
    byte[] row = log.seekAtOrOlder(newestRow);
    for (boolean isFirst = true; row != null && (isFirst || remainingBytes > 0); isFirst = false) {
      try {
        entries.add(RecordReader.createLogEntry(recordKey, row, cursor.getValue()));
        remainingBytes -= ROW_OVERHEAD_BYTES + entries.getLast().getValue().size();
      } catch (LostValueException lost) {
        page.addLostKeys(record.getKey());
        remainingBytes -= ROW_OVERHEAD_BYTES + row.length;
      }
      row = log.moveToOlder();
    }
    record.addAllEntries(entries.reversed());
    if (row != null) {
      record.setCursor(encodeCursor(row));
    }
    EntryPosition trimmedThrough = log.getTrimmedThrough();
    if (trimmedThrough != null) {
      record.setTrimmedThrough(trimmedThrough);
    }
    if (!entries.isEmpty() || trimmedThrough != null) {
      page.addRecords(record);
    }
    return row == null ? cursor.seek(recordKey.createEnd()) : row;
  }

  private BackupPage finishPage(byte @Nullable [] nextRow) {
    return page.setCursor(nextRow == null ? ByteString.EMPTY : encodeCursor(nextRow)).build();
  }

  private static ByteString encodeCursor(byte[] row) {
    return ByteString.copyFrom(row, Integer.BYTES, row.length - Integer.BYTES);
  }

  private byte[] decodeCursor(ByteString pageCursor) {
    return UnsafeByteOperations.unsafeWrap(keys.createStart()).concat(pageCursor).toByteArray();
  }
}
