package io.cedarleaf.tx.storage.mvcc;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.storage.key.CursorScope;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.storage.key.RecordKey;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.shard.ScanPage;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads one page of a scan, on a background thread. */
final class RangeScanner {
  /**
   * Only a page with one record is larger. Saves wait while the event loop copies a page, and stock
   * gRPC clients accept 4 MiB, including the encoding.
   */
  private static final int MAX_PAGE_BYTES = 3 << 20;

  /** A reverse scan seeks past a key that has more rows, such as a counter's deltas. */
  private static final int MAX_BACKWARD_STEP_COUNT = 3;

  private final int group;
  private final View view;
  private final Cursor cursor;
  private final RecordReader reader;
  private final ScanRequest request;
  private final @Nullable RecordKey stopKey;
  private final long snapshot;
  private final ReadResult.Builder result;
  private final KeyRange range;
  private final KeySkipper skipper;
  private int skippedCount;

  /** Where the scan continues after the last visited key, or null if that is the next key. */
  private byte @Nullable [] skipBound;

  /** In a reverse scan, the value of the row that the cursor has left, if it was loaded. */
  private byte @Nullable [] passedValue;

  RangeScanner(int group, View view, RecordReader reader, ScanPage page) {
    this.group = group;
    this.view = view;
    this.reader = reader;
    request = page.request();
    stopKey = page.stopKey() == null ? null : RecordKey.prependGroup(group, page.stopKey());
    cursor = view.getCursor(Table.DATA);
    snapshot = request.getSnapshot();
    result =
        ReadResult.newBuilder()
            .setSnapshot(snapshot)
            .setKeysOnly(request.getKeysOnly())
            .setListsAllKeys(page.listsAllKeys());
    range = KeyRange.of(ItemRange.of(request));
    skipper =
        listsChanges()
            ? reader.createChangeSkipper(
                range, request.getReverse(), Math.min(request.getChangedSince(), snapshot))
            : new KeySkipper(cursor, request.getReverse(), snapshot, /* skipsRecords= */ false);
  }

  Response scanPage() {
    byte[] startRow = RecordKey.prependGroup(group, range.start()).getStart();
    byte[] endRow = RecordKey.prependGroup(group, range.end()).getStart();
    if (!request.getCursor().isEmpty()) {
      EncodedKey firstKey = ScanPage.decodeFirstKey(request);
      if (firstKey == null) {
        return RecordReader.createRefusal(
            RefusalCode.INVALID_ARGUMENT, "cursor must come from a scan of the same range");
      }
      if (request.getReverse()) {
        endRow = RecordKey.prependGroup(group, firstKey).createEnd();
      } else {
        startRow = RecordKey.prependGroup(group, firstKey).getStart();
      }
    }
    if (request.getReverse()) {
      scanBackward(stopKey == null ? startRow : stopKey.createEnd(), endRow);
    } else {
      scanForward(startRow, stopKey == null ? endRow : stopKey.getStart());
    }
    skipper.finishQuery();
    // mutation scan-stop-key-cursor: replace condition with `false`
    if (stopKey != null && result.getCursor().isEmpty()) {
      endPageBefore(stopKey);
    }
    Response response = Response.newBuilder().setReadResult(result).build();
    // The records cache their sizes, which the event loop would otherwise compute.
    var _ = response.getSerializedSize();
    return response;
  }

  private void scanForward(byte[] startRow, byte[] endRow) {
    byte[] row = cursor.seek(startRow, endRow);
    // The key whose newest version has been passed.
    RecordKey passedKey = null;
    while (row != null && Arrays.compareUnsigned(row, endRow) < 0) {
      var recordKey = RecordKey.extractFromRow(row);
      if (recordKey.isStartRow(row)) {
        row = cursor.seek(recordKey.createBound(RecordKey.NEWEST), endRow);
        continue;
      }
      boolean isNewest = passedKey == null || !passedKey.containsRow(row);
      boolean isAboveSnapshot = recordKey.getTimestamp(row) > snapshot;
      if (!visitKey(
          recordKey, isAboveSnapshot ? null : row, isNewest ? row : null, /* isAtRow= */ true)) {
        return;
      }
      passedKey = isAboveSnapshot ? recordKey : null;
      if (skipBound != null) {
        row = cursor.seek(skipBound, endRow);
      } else if (isAboveSnapshot) {
        row = cursor.seek(recordKey.createBound(snapshot), endRow);
      } else {
        row = reader.skipKey(recordKey, row, endRow);
      }
    }
  }

  private void scanBackward(byte[] startRow, byte[] endRow) {
    byte[] row = cursor.seekBefore(endRow, startRow);
    while (row != null && Arrays.compareUnsigned(row, startRow) >= 0) {
      var recordKey = RecordKey.extractFromRow(row);
      byte[] visibleRow = null;
      byte[] newestRow = null;
      for (int stepCount = 0;
          stepCount < MAX_BACKWARD_STEP_COUNT && row != null && recordKey.containsRow(row);
          stepCount++) {
        newestRow = recordKey.isStartRow(row) ? newestRow : row;
        if (recordKey.getTimestamp(row) <= snapshot) {
          visibleRow = row;
          passedValue = request.getKeysOnly() ? null : cursor.findLoadedValue();
        }
        row = cursor.previous();
      }
      boolean needsSeek =
          (row != null && recordKey.containsRow(row)) || needsCursor(recordKey, visibleRow);
      if (needsSeek) {
        newestRow = reader.seekVersion(recordKey, RecordKey.NEWEST);
        visibleRow =
            (newestRow == null || recordKey.getTimestamp(newestRow) <= snapshot)
                ? newestRow
                : reader.seekVersion(recordKey, snapshot);
      }
      if (!visitKey(recordKey, visibleRow, newestRow, /* isAtRow= */ needsSeek)) {
        return;
      }
      if (skipBound != null || needsSeek) {
        row = cursor.seekBefore(skipBound != null ? skipBound : recordKey.getStart(), startRow);
      }
    }
  }

  /** Returns whether the content of a record consists of several rows. */
  private boolean needsCursor(RecordKey recordKey, byte @Nullable [] visibleRow) {
    return visibleRow != null
        && isChanged(recordKey, visibleRow)
        && !request.getKeysOnly()
        && recordKey.getType(visibleRow) != RecordKey.VALUE
        && recordKey.getType(visibleRow) != RecordKey.TOMBSTONE;
  }

  /**
   * Adds or skips a key, or ends the page before it and returns false.
   *
   * @param storedRow the newest row at the snapshot, or null to skip the key
   * @param newestRow the newest version of the key, or null if that is not known
   * @param isAtRow whether the cursor is at storedRow. If not, it does not move.
   */
  private boolean visitKey(
      RecordKey recordKey,
      byte @Nullable [] storedRow,
      byte @Nullable [] newestRow,
      boolean isAtRow) {
    // mutation range-mask-scan: replace `reader.maskRow(recordKey, storedRow, snapshot)` with
    // `storedRow`
    byte[] row = storedRow == null ? null : reader.maskRow(recordKey, storedRow, snapshot);
    byte[] listedRow = (row != null && isListed(recordKey, row)) ? row : null;
    // mutation storage-scan-page-work: replace `++skippedCount` with `skippedCount`
    boolean fits =
        listedRow == null
            ? ++skippedCount <= RecordReader.MAX_SKIPPED_KEY_COUNT
            : tryAddRecord(recordKey, listedRow, isAtRow);
    skipBound = null;
    if (fits && listedRow == null && newestRow != null) {
      skipBound = skipper.skipKey(recordKey, newestRow);
    } else {
      skipper.stopAtKey(recordKey);
    }
    if (!fits) {
      endPageBefore(recordKey);
    }
    return fits;
  }

  private void endPageBefore(RecordKey recordKey) {
    ByteString position =
        ByteString.copyFrom(Longs.toByteArray(snapshot))
            .concat(ByteString.copyFromUtf8(recordKey.decodeItem()));
    result.setCursor(CursorScope.ofScan(request, result.getListsAllKeys()).encodeCursor(position));
  }

  private boolean isListed(RecordKey recordKey, byte[] row) {
    return listsChanges()
        ? isChanged(recordKey, row)
        : recordKey.getType(row) != RecordKey.TOMBSTONE;
  }

  private boolean listsChanges() {
    return request.getChangedSince() != 0 && !result.getListsAllKeys();
  }

  private boolean isChanged(RecordKey recordKey, byte[] row) {
    return recordKey.getTimestamp(row) > request.getChangedSince();
  }

  private boolean tryAddRecord(RecordKey recordKey, byte[] row, boolean isAtRow) {
    if (result.getRecordsCount() == RecordReader.getPageSize(request.getLimit())
        || reader.getResultBytes() > MAX_PAGE_BYTES) {
      return false;
    }
    KeyRecord.Builder record = readRecord(recordKey, row, isAtRow);
    if (result.getRecordsCount() > 0 && reader.getResultBytes() > MAX_PAGE_BYTES) {
      return false;
    }
    result.addRecords(record);
    return true;
  }

  private KeyRecord.Builder readRecord(RecordKey recordKey, byte[] row, boolean isAtRow) {
    Key key = Steps.key(request.getPartition(), recordKey.decodeItem());
    reader.addResultBytes(Steps.getSizeBytes(key));
    if (recordKey.getType(row) == RecordKey.TOMBSTONE) {
      return KeyRecord.newBuilder().setKey(key).setVersion(Versions.ofAbsentSince(snapshot));
    }
    if (request.getKeysOnly() || !isChanged(recordKey, row)) {
      return RecordReader.describeRow(key, recordKey, row).setUnchanged(!isChanged(recordKey, row));
    }
    if (!isAtRow) {
      // Unlike the cursor, a lookup sees later deletions of rows.
      byte[] value = passedValue != null ? passedValue : view.getValue(Table.DATA, row);
      // mutation scan-missing-row: replace statement with `value = value == null ? new byte[0] :
      // value;`
      if (value == null) {
        throw new InvalidRequestException(
            RefusalCode.UNAVAILABLE, "a row was removed during the scan; send the scan again");
      }
      return RecordReader.describeRow(key, recordKey, row)
          .setValue(reader.chargeValue(value, recordKey.getTimestamp(row)))
          .setExpiresAt(recordKey.getExpiresAt(row));
    }
    KeyRecord.Builder record = reader.readContent(key, recordKey, row);
    if (record.getKind() == RecordKind.LOG) {
      reader.readLog(record, recordKey, ByteString.EMPTY, snapshot, Limits.DEFAULT_PAGE_SIZE);
    }
    return record;
  }
}
