package io.cedarleaf.tx.storage.mvcc;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.ValueEnvelope;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Refusal;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.storage.key.CursorScope;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.storage.key.RecordKey;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.shard.PendingRanges;
import io.cedarleaf.tx.storage.shard.PendingRanges.DeletedRange;
import io.cedarleaf.tx.storage.shard.ScanPage;
import io.cedarleaf.tx.storage.shard.ShardStore.Head;
import io.cedarleaf.tx.storage.shard.ShardStore.MaskedKeys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Answers one query from the data rows of a group, on a background thread. */
final class RecordReader {
  /**
   * A log cursor's position is the snapshot of its read and a lower bound of the key suffix of the
   * next older entry.
   */
  private static final int LOG_CURSOR_BYTES = Long.BYTES + RecordKey.STEP_SUFFIX_BYTES;

  /** The most keys that one query passes without a result. Each may cost a seek. */
  static final int MAX_SKIPPED_KEY_COUNT = 1_000;

  private static final int MAX_MASKED_KEY_BYTES = 256 << 10;

  /** What one part of a range check found. nextRow is null once the check has ended. */
  record RangeProgress(Optional<KeyRecord> write, @Nullable ByteString nextRow) {}

  private final int group;
  private final View view;
  private final PendingRanges pendingRanges;
  private final long plainTimestamp;
  private final @Nullable LoadCharge charge;
  private long remainingBytes = Limits.MAX_RESULT_BYTES;

  /** The log entries that were loaded and did not fit. Each log of a read can have one. */
  private long discardedBytes;

  /** For queries that return no values. */
  RecordReader(int group, View view, PendingRanges pendingRanges) {
    this(group, view, pendingRanges, /* plainTimestamp= */ 0, null);
  }

  /** The methods that return a Response then throw what {@link LoadCharge#addBytes} throws. */
  RecordReader(
      int group,
      View view,
      PendingRanges pendingRanges,
      long plainTimestamp,
      @Nullable LoadCharge charge) {
    this.plainTimestamp = plainTimestamp;
    this.pendingRanges = pendingRanges;
    this.group = group;
    this.view = view;
    this.charge = charge;
  }

  Head readHead(RecordKey recordKey) {
    byte[] row = seekVersion(recordKey, RecordKey.NEWEST);
    if (row == null) {
      return Head.NEVER_WRITTEN;
    }
    RecordKind kind = getKind(recordKey, row);
    return kind == RecordKind.COUNTER ? readCounter(recordKey, row) : createHead(recordKey, row);
  }

  /** Checks a bounded part of range, from the nextRow of the previous part if there is one. */
  RangeProgress findWriteSince(KeyRange range, long snapshot, @Nullable ByteString firstRow) {
    return findWrite(
        firstRow == null
            ? RecordKey.prependGroup(group, range.start()).getStart()
            : firstRow.toByteArray(),
        RecordKey.prependGroup(group, range.end()).getStart(),
        snapshot,
        createChangeSkipper(range, /* isReverse= */ false, snapshot));
  }

  /** Summarizes the runs of tombstones among a bounded number of keys from firstRow on. */
  RangeProgress summarizeDeletions(byte[] firstRow, byte[] endRow) {
    var skipper =
        new KeySkipper(
            getCursor(), /* isReverse= */ false, RecordKey.NEWEST, /* skipsRecords= */ false);
    return findWrite(firstRow, endRow, RecordKey.NEWEST, skipper);
  }

  /** Returns the skipper of a query for the keys in range that were written above timestamp. */
  KeySkipper createChangeSkipper(KeyRange range, boolean isReverse, long timestamp) {
    // mutation summary-pending-range: replace `!pendingRanges.hasDeletionSince(range, timestamp)`
    // with `true`
    return new KeySkipper(
        getCursor(), isReverse, timestamp, !pendingRanges.hasDeletionSince(range, timestamp));
  }

  private RangeProgress findWrite(
      byte[] firstRow, byte[] endRow, long snapshot, KeySkipper skipper) {
    byte[] row = getCursor().seek(firstRow, endRow);
    for (int skippedCount = 0;
        row != null && Arrays.compareUnsigned(row, endRow) < 0;
        skippedCount++) {
      var recordKey = RecordKey.extractFromRow(row);
      if (skippedCount == MAX_SKIPPED_KEY_COUNT) {
        skipper.stopAtKey(recordKey);
        return new RangeProgress(Optional.empty(), ByteString.copyFrom(recordKey.getStart()));
      }
      if (recordKey.isStartRow(row)) {
        row = getCursor().seek(recordKey.createBound(RecordKey.NEWEST), endRow);
        continue;
      }
      // mutation range-mask-check: replace `maskRow(recordKey, row, RecordKey.NEWEST)` with `row`
      byte[] newestRow = maskRow(recordKey, row, RecordKey.NEWEST);
      if (recordKey.getTimestamp(newestRow) > snapshot) {
        skipper.stopAtKey(recordKey);
        KeyRecord write = describeRow(recordKey.decodeKey(), recordKey, newestRow).build();
        return new RangeProgress(Optional.of(write), null);
      }
      byte[] bound = skipper.skipKey(recordKey, row);
      row = bound == null ? skipKey(recordKey, row, endRow) : getCursor().seek(bound, endRow);
    }
    skipper.finishQuery();
    return new RangeProgress(Optional.empty(), null);
  }

  /** The heads have no totals. */
  MaskedKeys findMaskedKeys(DeletedRange range, int maxKeyCount) {
    var headsByKey = new LinkedHashMap<EncodedKey, Head>();
    byte[] endRow = RecordKey.prependGroup(group, range.keys().end()).getStart();
    byte[] row =
        getCursor().seek(RecordKey.prependGroup(group, range.keys().start()).getStart(), endRow);
    int keyCount = 0;
    int sizeBytes = 0;
    while (row != null && Arrays.compareUnsigned(row, endRow) < 0) {
      var recordKey = RecordKey.extractFromRow(row);
      if (recordKey.isStartRow(row)) {
        row = getCursor().seek(recordKey.createBound(RecordKey.NEWEST), endRow);
        continue;
      }
      if (keyCount++ == maxKeyCount || sizeBytes >= MAX_MASKED_KEY_BYTES) {
        return new MaskedKeys(headsByKey, recordKey.toEncodedKey());
      }
      RecordKind kind = getKind(recordKey, row);
      if (kind != RecordKind.ABSENT && recordKey.getTimestamp(row) < range.timestamp()) {
        headsByKey.put(recordKey.toEncodedKey(), createHead(recordKey, row));
        sizeBytes += row.length;
      }
      row = skipKey(recordKey, row, endRow);
    }
    return new MaskedKeys(headsByKey, null);
  }

  /** See {@link PendingRanges#maskRow}. */
  byte[] maskRow(RecordKey recordKey, byte[] row, long snapshot) {
    return pendingRanges.maskRow(recordKey, row, snapshot);
  }

  /** Reads one key that has a value of version at the snapshot. A get is cheaper than a seek. */
  Response readValue(ReadRequest request, long version) {
    var recordKey = RecordKey.encodeKey(group, request.getKeys(0));
    byte[] row =
        maskRow(recordKey, recordKey.createRow(version, RecordKey.VALUE), request.getSnapshot());
    byte[] value =
        recordKey.getType(row) == RecordKey.VALUE ? view.getValue(Table.DATA, row) : null;
    if (value == null) {
      return readRecords(request, /* reservedBytes= */ 0);
    }
    KeyRecord.Builder record = describeRow(request.getKeys(0), recordKey, row);
    record.setValue(chargeValue(value, version));
    var result = ReadResult.newBuilder().setSnapshot(request.getSnapshot()).addRecords(record);
    return Response.newBuilder().setReadResult(result).build();
  }

  Response readRecords(ReadRequest request, long reservedBytes) {
    remainingBytes -= reservedBytes;
    ByteString logCursor = CursorScope.getPosition(request.getCursor());
    if (!request.getCursor().isEmpty()
        && (logCursor.size() != LOG_CURSOR_BYTES || request.getKeysCount() != 1)) {
      return createRefusal(
          RefusalCode.INVALID_ARGUMENT, "cursor must come from a log record and needs one key");
    }
    long snapshot = request.getSnapshot();
    var result = ReadResult.newBuilder().setSnapshot(snapshot);
    var records = new ArrayList<KeyRecord.Builder>(request.getKeysCount());
    for (Key key : request.getKeysList()) {
      records.add(readRecord(key, RecordKey.encodeKey(group, key), snapshot));
      addResultBytes(Steps.getSizeBytes(key));
      if (remainingBytes < 0) {
        return createRefusal(
            RefusalCode.LIMIT_EXCEEDED,
            "result size in bytes exceeds the limit of " + Limits.MAX_RESULT_BYTES);
      }
    }
    // Logs come last because they can be shortened to the room that the other records leave.
    for (KeyRecord.Builder record : records) {
      if (record.getKind() == RecordKind.LOG) {
        var recordKey = RecordKey.encodeKey(group, record.getKey());
        readLog(record, recordKey, logCursor, snapshot, getPageSize(request.getEntryLimit()));
      }
      result.addRecords(record);
    }
    return Response.newBuilder().setReadResult(result).build();
  }

  /** Deletions at or below unindexedTimestamp may lack start rows. */
  Response readLogForward(ReadRequest request, long unindexedTimestamp) {
    Key key = request.getKeys(0);
    var recordKey = RecordKey.encodeKey(group, key);
    long snapshot = request.getSnapshot();
    EntryPosition after = request.getAfter();
    KeyRecord.Builder record = readRecord(key, recordKey, snapshot);
    addResultBytes(Steps.getSizeBytes(key));
    boolean isComplete = after.equals(EntryPositions.START);
    if (record.getKind() == RecordKind.LOG) {
      var log = new LogCursor(getCursor(), recordKey, snapshot);
      log.excludeUnindexedDeletion(unindexedTimestamp, after);
      isComplete = isComplete || log.isCompleteAfter(after);
      var entries = new ArrayList<LogEntry>();
      byte[] row = log.seekNewer(after);
      while (row != null
          && tryAddEntry(entries, recordKey, row, getPageSize(request.getEntryLimit()))) {
        row = log.moveToNewer();
      }
      record.addAllEntries(entries).setHasNewerEntries(row != null);
    }
    var result =
        ReadResult.newBuilder().setSnapshot(snapshot).addRecords(record.setTruncated(!isComplete));
    return Response.newBuilder().setReadResult(result).build();
  }

  Response scanRecords(ScanPage page) {
    return new RangeScanner(group, view, this, page).scanPage();
  }

  long getResultBytes() {
    return Limits.MAX_RESULT_BYTES - remainingBytes;
  }

  /**
   * Moves to the next key's first row. If row is a value or a tombstone, the cursor is at it, after
   * a seek with the bound endRow.
   */
  byte @Nullable [] skipKey(RecordKey recordKey, byte[] row, byte @Nullable [] endRow) {
    // Most values have no older version, most tombstones one, and a step costs a fraction of a
    // seek.
    byte type = recordKey.getType(row);
    int stepCount = type == RecordKey.VALUE ? 1 : type == RecordKey.TOMBSTONE ? 2 : 0;
    for (; stepCount > 0; stepCount--) {
      byte[] nextRow = getCursor().next();
      if (filterRow(recordKey, nextRow) == null) {
        return nextRow;
      }
    }
    return getCursor().seek(recordKey.createEnd(), endRow);
  }

  /**
   * Moves to the newest row at or below snapshot, which may be a tombstone, or returns null. The
   * cursor may then end with the key.
   */
  byte @Nullable [] seekVersion(RecordKey recordKey, long snapshot) {
    return filterRow(
        recordKey, getCursor().seek(recordKey.createBound(snapshot), recordKey.createEnd()));
  }

  /** Like seekVersion, but returns null for a tombstone or a masked row. */
  private byte @Nullable [] seekSnapshot(RecordKey recordKey, long snapshot) {
    byte[] row = seekVersion(recordKey, snapshot);
    // mutation range-mask-read: replace `maskRow(recordKey, row, snapshot)` with `row`
    return (row == null
            || recordKey.getType(maskRow(recordKey, row, snapshot)) == RecordKey.TOMBSTONE)
        ? null
        : row;
  }

  /** Reads a key at snapshot, except for a log's entries. */
  private KeyRecord.Builder readRecord(Key key, RecordKey recordKey, long snapshot) {
    byte[] row = seekSnapshot(recordKey, snapshot);
    return row == null
        ? KeyRecord.newBuilder().setKey(key).setVersion(Versions.ofAbsentSince(snapshot))
        : readContent(key, recordKey, row);
  }

  /** Reads the record whose newest row is at the cursor, except for a log's entries. */
  KeyRecord.Builder readContent(Key key, RecordKey recordKey, byte[] row) {
    KeyRecord.Builder record = describeRow(key, recordKey, row);
    if (record.getKind() == RecordKind.VALUE) {
      record.setValue(chargeValue(getCursor().getValue(), recordKey.getTimestamp(row)));
      record.setExpiresAt(recordKey.getExpiresAt(row));
    } else if (record.getKind() == RecordKind.COUNTER) {
      record.setCounter(readCounter(recordKey, row).total());
    }
    return record;
  }

  private static Head createHead(RecordKey recordKey, byte[] row) {
    return new Head(
        getKind(recordKey, row), recordKey.getTimestamp(row), 0, 0, recordKey.getExpiresAt(row));
  }

  private Head readCounter(RecordKey recordKey, byte[] newestRow) {
    long total = 0;
    int deltaCount = 0;
    byte[] row = newestRow;
    for (; row != null && recordKey.getType(row) == RecordKey.DELTA; deltaCount++) {
      total += Longs.fromByteArray(getCursor().getValue());
      row = filterRow(recordKey, getCursor().next());
    }
    if (row != null && recordKey.getType(row) == RecordKey.COUNTER_BASE) {
      total += Longs.fromByteArray(getCursor().getValue());
    }
    return new Head(RecordKind.COUNTER, recordKey.getTimestamp(newestRow), total, deltaCount);
  }

  /** Moves to the newest entry to return. Returns null if logCursor's log has been deleted. */
  private static byte @Nullable [] seekLogEntry(
      LogCursor log, RecordKey recordKey, ByteString logCursor) {
    byte[] row = log.seekNewest();
    if (logCursor.isEmpty()) {
      return row;
    }
    ByteBuffer position = logCursor.asReadOnlyByteBuffer();
    long cursorSnapshot = position.getLong();
    byte[] nextRow = recordKey.extendKey(position.remaining()).put(position).array();
    while (row != null && Arrays.compareUnsigned(row, nextRow) < 0) {
      boolean coveredByCursor = recordKey.getTimestamp(row) <= cursorSnapshot;
      row = coveredByCursor ? log.seekAtOrOlder(nextRow) : log.moveToOlder();
    }
    return row;
  }

  void readLog(
      KeyRecord.Builder record,
      RecordKey recordKey,
      ByteString logCursor,
      long snapshot,
      int entryLimit) {
    var entries = new ArrayList<LogEntry>();
    var log = new LogCursor(getCursor(), recordKey, snapshot);
    byte[] row = seekLogEntry(log, recordKey, logCursor);
    while (row != null && tryAddEntry(entries, recordKey, row, entryLimit)) {
      row = log.moveToOlder();
    }
    if (row != null) {
      var position = ByteBuffer.allocate(LOG_CURSOR_BYTES).putLong(snapshot);
      position.put(row, recordKey.getStart().length, RecordKey.STEP_SUFFIX_BYTES);
      record.setCursor(
          CursorScope.ofLog(EncodedKey.encodeKey(record.getKey()))
              .encodeCursor(ByteString.copyFrom(position.array())));
    }
    record.addAllEntries(entries.reversed());
  }

  /** Adds the entry at the cursor, unless it exceeds entryLimit or the size limit. */
  private boolean tryAddEntry(
      List<LogEntry> entries, RecordKey recordKey, byte[] row, int entryLimit) {
    if (entries.size() >= entryLimit || discardedBytes >= Limits.MAX_RESULT_BYTES) {
      return false;
    }
    byte[] value = getCursor().getValue();
    if (value.length + Limits.LOG_ENTRY_OVERHEAD_BYTES > remainingBytes) {
      discardedBytes += value.length;
      return false;
    }
    addResultBytes(value.length + Limits.LOG_ENTRY_OVERHEAD_BYTES);
    entries.add(createLogEntry(recordKey, row, value));
    return true;
  }

  static LogEntry createLogEntry(RecordKey recordKey, byte[] row, byte[] value) {
    return LogEntry.newBuilder()
        .setValue(UnsafeByteOperations.unsafeWrap(value))
        .setCommitTimestamp(recordKey.getTimestamp(row))
        .setTransactionId(recordKey.getTransactionId(row))
        .setStepIndex(recordKey.getStepIndex(row))
        .build();
  }

  /** Returns the stored form of a value row, and adds its plain size to the result's size. */
  ByteString chargeValue(byte[] rowValue, long version) {
    // mutation envelope-plain-version: replace `version <= plainTimestamp` with `false`
    ByteString stored =
        version <= plainTimestamp
            ? ValueEnvelope.escapeValue(UnsafeByteOperations.unsafeWrap(rowValue))
            : ValueEnvelope.escapeIfMalformed(rowValue);
    // mutation envelope-result-limit: replace statement with `addResultBytes(stored.size());`
    addResultBytes(ValueEnvelope.getPlainSize(stored));
    return stored;
  }

  void addResultBytes(long sizeBytes) {
    remainingBytes -= sizeBytes;
    if (charge != null) {
      // mutation budget-loads: replace `sizeBytes` with `0`
      charge.addBytes(sizeBytes);
    }
  }

  private Cursor getCursor() {
    return view.getCursor(Table.DATA);
  }

  private static byte @Nullable [] filterRow(RecordKey recordKey, byte @Nullable [] row) {
    return row != null && recordKey.containsRow(row) ? row : null;
  }

  static KeyRecord.Builder describeRow(Key key, RecordKey recordKey, byte[] row) {
    return KeyRecord.newBuilder()
        .setKey(key)
        .setKind(getKind(recordKey, row))
        .setVersion(Versions.ofTimestamp(recordKey.getTimestamp(row)));
  }

  private static RecordKind getKind(RecordKey recordKey, byte[] row) {
    byte type = recordKey.getType(row);
    return switch (type) {
      case RecordKey.VALUE -> RecordKind.VALUE;
      case RecordKey.COUNTER_BASE, RecordKey.DELTA -> RecordKind.COUNTER;
      case RecordKey.LOG_ENTRY, RecordKey.TRIM -> RecordKind.LOG;
      case RecordKey.TOMBSTONE -> RecordKind.ABSENT;
      default -> throw new IllegalStateException("unknown row type " + type);
    };
  }

  static int getPageSize(int requestedSize) {
    return requestedSize == 0 ? Limits.DEFAULT_PAGE_SIZE : requestedSize;
  }

  static Response createRefusal(RefusalCode code, String message) {
    return Response.newBuilder()
        .setRefusal(Refusal.newBuilder().setCode(code).setMessage(message))
        .build();
  }
}
