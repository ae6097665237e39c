package io.cedarleaf.tx.client;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.SnapshotCursors;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.ScanRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One read or scan of a transaction. It follows every cursor at its snapshot, or fails. */
final class PagedRead {
  static final int NO_ENTRY_LIMIT = Integer.MAX_VALUE;
  static final int NO_RECORD_LIMIT = Integer.MAX_VALUE;

  /** Bounds the log pages that follow the first responses, together. */
  private static final long MAX_LOG_BYTES = 64 << 20;

  /** Begins a cursor that selects the newest stored entries. A key hash and a snapshot follow. */
  private static final ByteString STORED_CURSOR_PREFIX = ByteString.copyFromUtf8("stored@");

  private final CedartxClient client;
  private final int entryLimit;
  private final Map<Key, Integer> appendCounts;
  private final ReadResult.Builder result = ReadResult.newBuilder();
  private long logBytes;

  /**
   * A snapshot of 0 takes a new one. entryLimit is the most entries of each log, including the
   * transaction's own, of which there are appendCounts.
   */
  PagedRead(CedartxClient client, long snapshot, int entryLimit, Map<Key, Integer> appendCounts) {
    this.appendCounts = appendCounts;
    this.client = client;
    this.entryLimit = entryLimit;
    result.setSnapshot(snapshot);
  }

  /**
   * Keeps the newest entryLimit entries of a log whose own appends alone reach that limit. No
   * cursor of a node precedes all stored entries, so the client makes one.
   */
  static KeyRecord trimLog(KeyRecord log, int entryLimit, long snapshot) {
    int entryCount = log.getEntriesCount();
    if (entryCount <= entryLimit) {
      return log;
    }
    KeyRecord.Builder trimmed =
        log.toBuilder()
            .clearEntries()
            .addAllEntries(log.getEntriesList().subList(entryCount - entryLimit, entryCount));
    // Own appends have no commit timestamp, and an own delete leaves no stored entry.
    // mutation client-cursor-own-delete: replace condition with
    // `log.getEntries(0).getCommitTimestamp() >= 0`
    if (log.getEntries(0).getCommitTimestamp() != 0) {
      trimmed.setCursor(
          computeCursorPrefix(log.getKey())
              .concat(ByteString.copyFromUtf8(Long.toString(snapshot))));
    }
    return trimmed.build();
  }

  /**
   * Converts a request with a cursor of {@link #trimLog} to one for the entries up to its snapshot.
   * Throws INVALID_ARGUMENT if request names other keys or an earlier snapshot.
   */
  static ReadRequest resolveCursor(ReadRequest request) {
    ByteString cursor = request.getCursor();
    if (!cursor.startsWith(STORED_CURSOR_PREFIX)) {
      return request;
    }
    Long snapshot = null;
    if (request.getKeysCount() == 1) {
      ByteString prefix = computeCursorPrefix(request.getKeys(0));
      // mutation client-cursor-key: replace condition with `cursor.size() > prefix.size()`
      if (cursor.startsWith(prefix)) {
        snapshot = Longs.tryParse(cursor.substring(prefix.size()).toStringUtf8());
      }
    }
    if (snapshot == null) {
      throw InvalidRequestException.createInvalid(
          "cursor needs exactly one key, and must come from a log record with the same partition and item");
    }
    if (request.getSnapshot() != 0 && request.getSnapshot() < snapshot) {
      throw InvalidRequestException.createInvalid(
          "snapshot is %d, but cursor continues a read at snapshot %d; omit snapshot or pass that one"
              .formatted(request.getSnapshot(), snapshot));
    }
    // mutation client-cursor-snapshot: replace statement with `return
    // request.toBuilder().clearCursor().setSnapshot(snapshot).build();`
    return request.toBuilder().setCursor(SnapshotCursors.encodeCursor(snapshot)).build();
  }

  private static ByteString computeCursorPrefix(Key key) {
    String identity = key.getPartition().length() + ":" + key.getPartition() + key.getItem();
    return STORED_CURSOR_PREFIX.concat(
        ByteString.copyFromUtf8(
            Hashing.sha256().hashString(identity, StandardCharsets.UTF_8) + ":"));
  }

  CompletableFuture<ReadResult> readKeys(List<Key> keys) {
    int lowestLimit =
        appendCounts.keySet().stream().mapToInt(this::getStoredLimit).min().orElse(entryLimit);
    return readPage(keys, ByteString.EMPTY, lowestLimit)
        .thenAccept(this::addPage)
        .thenCompose(unused -> completeLogs());
  }

  /** Ends once it has recordLimit records. */
  CompletableFuture<ReadResult> scanRange(ScanRequest.Builder request, int recordLimit) {
    request.setLimit(Math.min(recordLimit - result.getRecordsCount(), Limits.DEFAULT_PAGE_SIZE));
    return client
        .scan(request.setSnapshot(result.getSnapshot()).build())
        .thenCompose(
            page -> {
              addPage(page);
              if (recordLimit == NO_RECORD_LIMIT) {
                Limits.checkLimit(
                    "record count of a scan in a transaction",
                    result.getRecordsCount(),
                    Limits.MAX_READ_KEY_COUNT);
              }
              return page.getCursor().isEmpty() || result.getRecordsCount() >= recordLimit
                  ? completeLogs()
                  : scanRange(request.setCursor(page.getCursor()), recordLimit);
            });
  }

  private void addPage(ReadResult page) {
    result.setSnapshot(page.getSnapshot()).addAllRecords(page.getRecordsList());
  }

  private CompletableFuture<ReadResult> completeLogs() {
    CompletableFuture<Void> completion = CompletableFuture.completedFuture(null);
    List<KeyRecord> records = List.copyOf(result.getRecordsList());
    for (int index = 0; index < records.size(); index++) {
      int recordIndex = index;
      if (isIncomplete(records.get(index))) {
        completion = completion.thenCompose(unused -> readOlderEntries(recordIndex));
      }
    }
    return completion.thenApply(unused -> result.build());
  }

  /** A page also ends at the size limit of a response, possibly before the first entry of a log. */
  private boolean isIncomplete(KeyRecord record) {
    // mutation client-complete-log: replace `!record.getCursor().isEmpty()` with `logBytes < 0 &&
    // !record.getCursor().isEmpty()`
    return !record.getCursor().isEmpty()
        && record.getEntriesCount() < getStoredLimit(record.getKey());
  }

  /** At least 1, which shows whether the log has a stored entry. */
  private int getStoredLimit(Key key) {
    return Math.max(1, entryLimit - appendCounts.getOrDefault(key, 0));
  }

  private CompletableFuture<Void> readOlderEntries(int recordIndex) {
    KeyRecord newer = result.getRecords(recordIndex);
    if (!isIncomplete(newer)) {
      return CompletableFuture.completedFuture(null);
    }
    return readPage(
            List.of(newer.getKey()),
            newer.getCursor(),
            getStoredLimit(newer.getKey()) - newer.getEntriesCount())
        .thenCompose(
            page -> {
              logBytes += page.getSerializedSize();
              if (logBytes > MAX_LOG_BYTES) {
                throw new InvalidRequestException(
                    RefusalCode.LIMIT_EXCEEDED,
                    "the logs of one read in a transaction exceed %d bytes at partition=%s item=%s; read that key with a lower entryLimit"
                        .formatted(
                            MAX_LOG_BYTES,
                            newer.getKey().getPartition(),
                            newer.getKey().getItem()));
              }
              result.setRecords(
                  recordIndex,
                  page.getRecords(0).toBuilder().addAllEntries(newer.getEntriesList()));
              return readOlderEntries(recordIndex);
            });
  }

  private CompletableFuture<ReadResult> readPage(
      List<Key> keys, ByteString cursor, int entryCount) {
    // A read of several shards fails if their first pages together exceed the size limit.
    int pageSize = cursor.isEmpty() ? Limits.DEFAULT_PAGE_SIZE : Limits.MAX_PAGE_SIZE;
    return client.read(
        ReadRequest.newBuilder()
            .addAllKeys(keys)
            .setSnapshot(result.getSnapshot())
            .setCursor(cursor)
            .setEntryLimit(Math.min(entryCount, pageSize))
            .build());
  }
}
