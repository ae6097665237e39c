package io.cedarleaf.tx.transaction.read;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Access;
import io.cedarleaf.tx.api.SnapshotCursors;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.storage.key.CursorScope;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.shard.CachedRow;
import io.cedarleaf.tx.storage.shard.ShardStore.Head;
import io.cedarleaf.tx.transaction.intent.Claim.KeyUse;
import io.cedarleaf.tx.transaction.intent.Counter.Total;
import io.cedarleaf.tx.transaction.intent.Intent;
import io.cedarleaf.tx.transaction.intent.KeyState;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.runtime.EncodedRead;
import io.cedarleaf.tx.transaction.runtime.KeyListReader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A read of a list of keys. */
final class KeyRead extends SnapshotRead {
  /** A larger result is assembled by the store, outside the event loop. */
  private static final int MAX_CACHED_RESULT_BYTES = 64 << 10;

  private final EncodedRead read;
  private int pendingHeadCount;

  KeyRead(Reader reader, EncodedRead read, int timeoutMillis, Responder responder) {
    super(reader, read.snapshot, timeoutMillis, responder);
    this.read = read;
  }

  @Override
  @Nullable String findCursorError() {
    if (read.cursor.isEmpty() || SnapshotCursors.isSnapshotCursor(read.cursor)) {
      return null;
    }
    KeyListReader keys = listKeys();
    return keys.next() && CursorScope.ofLog(keys.getKey()).acceptsCursor(read.cursor)
        ? null
        : "cursor must come from a log record with the same partition and item";
  }

  /**
   * Converts a snapshot cursor to the position before the highest possible entry at its snapshot.
   */
  private ByteString resolveCursor() {
    if (!SnapshotCursors.isSnapshotCursor(read.cursor)) {
      return read.cursor;
    }
    KeyListReader keys = listKeys();
    long timestamp = getCursorSnapshot(read.cursor);
    return keys.next()
        ? CursorScope.ofLog(keys.getKey())
            .encodeLogCursor(
                timestamp, timestamp, /* idHigh= */ -1, /* idLow= */ -1, /* stepIndex= */ -1)
        : ByteString.EMPTY;
  }

  @Override
  boolean allowsStale() {
    return read.allowStale;
  }

  @Override
  long getMinSnapshot() {
    return read.after == null ? getCursorSnapshot(read.cursor) : read.after.getCommitTimestamp();
  }

  @Override
  String describeMinSnapshot() {
    return read.after == null
        ? super.describeMinSnapshot()
        : "after has the later commit_timestamp";
  }

  /**
   * While a key has a write intent, no put, delete or fold of it is at or above the intent's
   * minimum timestamp. So nothing replaces the rows that a read from just below that on needs.
   */
  @Override
  boolean isSnapshotRetained() {
    if (!read.allowStale) {
      return false;
    }
    for (KeyListReader keys = listKeys(); keys.next(); ) {
      KeyState state = reader.validator.keys.findKey(keys.getKey());
      // mutation transaction-stale-retained-keys: replace
      // `!isUnchangedSinceSnapshot(keys.getKey())` with `false`
      if ((state == null || state.getUses().stream().noneMatch(this::retainsSnapshot))
          && !isUnchangedSinceSnapshot(keys.getKey())) {
        return false;
      }
    }
    return true;
  }

  /** An absent key proves nothing, since a later delete may have been collected. */
  private boolean isUnchangedSinceSnapshot(EncodedKey key) {
    Head head = leadership.store.findHead(key);
    // mutation transaction-stale-absent-key: delete `&& head.kind() != RecordKind.ABSENT`
    // mutation transaction-stale-written-key: delete `&& head.version() <= getSnapshot()`
    return head != null && head.kind() != RecordKind.ABSENT && head.version() <= getSnapshot();
  }

  private boolean retainsSnapshot(KeyUse use) {
    return use.access != Access.CHECK
        && use.claim instanceof Intent intent
        && intent.minCommitTimestamp - 1 <= getSnapshot();
  }

  @Override
  void findBlockers() {
    for (KeyListReader keys = listKeys(); keys.next(); ) {
      KeyState state = reader.validator.keys.findKey(keys.getKey());
      if (state != null) {
        waitIfBlocked(state);
      }
      waitForDeletions(reader.validator.claims.deletions.findDeletions(keys.getKey()));
    }
  }

  @Override
  void readRecords() {
    if (read.after != null) {
      readLogForward(read.after);
      return;
    }
    if (read.allowStale && getSnapshot() < leadership.state.getHorizon()) {
      // mutation memory-head-loads-read: replace condition with `false`
      if (!leadership.headLoads.hasRoom(countMissingHeads())) {
        refuseAsOverloaded(leadership.headLoads.describeShortage());
        return;
      }
      loadMissingHeads();
    }
    if (pendingHeadCount == 0) {
      readKeys();
    }
  }

  private void readLogForward(EntryPosition after) {
    KeyListReader keys = listKeys();
    verify(keys.next(), "a forward read has no key");
    ReadRequest request =
        ReadRequest.newBuilder()
            .addKeys(keys.getKey().decodeKey())
            .setSnapshot(getSnapshot())
            .setEntryLimit(read.entryLimit)
            .setAfter(after)
            .build();
    loadOnce(
        callback ->
            leadership.store.readRecords(
                request, /* reservedBytes= */ 0, getRemainingMillis(), callback),
        response -> sendStoredResult(response, reader.scratch.resultWriter, List.of()));
  }

  private int countMissingHeads() {
    int missingCount = 0;
    for (KeyListReader keys = listKeys(); keys.next(); ) {
      if (leadership.store.findHead(keys.getKey()) == null) {
        missingCount++;
      }
    }
    return missingCount;
  }

  /** Adds the heads that {@link #isUnchangedSinceSnapshot} needs to the store's index. */
  private void loadMissingHeads() {
    Consumer<Head> callback =
        _ -> {
          if (--pendingHeadCount == 0) {
            readKeys();
          }
        };
    for (KeyListReader keys = listKeys(); keys.next(); ) {
      if (leadership.store.findHead(keys.getKey()) == null) {
        pendingHeadCount++;
        leadership.headLoads.loadHead(keys.getKey(), callback);
      }
    }
  }

  private void readKeys() {
    ResultWriter result = reader.scratch.resultWriter;
    result.beginResult(getSnapshot());
    for (KeyListReader keys = listKeys(); keys.next(); ) {
      if (result.getLength() > MAX_CACHED_RESULT_BYTES
          || (!writeActiveCounter(keys.getKey(), result)
              && !writeCachedRow(keys.getKey(), result))) {
        readFromStore();
        return;
      }
    }
    sendResult(result.getBuffer(), result.getLength());
  }

  /** Returns false, and writes nothing, unless the leader holds the key's recent totals. */
  private boolean writeActiveCounter(EncodedKey key, ResultWriter result) {
    KeyState state = reader.validator.keys.findKey(key);
    Total total =
        state == null || state.counter == null ? null : state.counter.getTotalAt(getSnapshot());
    // mutation range-mask-counter: replace condition with `total == null`
    if (total == null
        || leadership
                .state
                .pendingRanges
                .getRanges()
                .findMaskTimestamp(key, total.timestamp(), getSnapshot())
            != 0) {
      return false;
    }
    result.writeCounter(key, total.timestamp(), total.amount());
    return true;
  }

  /** Returns false, and writes nothing, unless the store's index holds the whole record. */
  private boolean writeCachedRow(EncodedKey key, ResultWriter result) {
    CachedRow row =
        read.cursor.isEmpty() ? leadership.store.findNewestRow(key, getSnapshot()) : null;
    if (row == null || (row.getKind() == RecordKind.LOG && read.entryLimit != 1)) {
      return false;
    }
    boolean hasValue = row.getKind() == RecordKind.VALUE || row.getKind() == RecordKind.LOG;
    if (result.getLength() + (hasValue ? row.getValue().getLength() : 0)
        > MAX_CACHED_RESULT_BYTES) {
      return false;
    }
    result.writeRow(key, row);
    return true;
  }

  /** Takes counters from memory even so: in the store, a hot one may have many deltas to add up. */
  private void readFromStore() {
    ReadRequest.Builder storeRead =
        ReadRequest.newBuilder()
            .setSnapshot(getSnapshot())
            .setEntryLimit(read.entryLimit)
            .setCursor(resolveCursor());
    var counters = new ResultWriter();
    counters.beginResult(getSnapshot());
    List<Integer> counterIndexes = new ArrayList<>();
    long counterBytes = 0;
    for (KeyListReader keys = listKeys(); keys.next(); ) {
      if (writeActiveCounter(keys.getKey(), counters)) {
        counterIndexes.add(counterIndexes.size() + storeRead.getKeysCount());
        counterBytes += keys.getKey().getLength() - EncodedKey.OVERHEAD_BYTES;
      } else {
        storeRead.addKeys(keys.getKey().decodeKey());
      }
    }
    long reservedBytes = counterBytes;
    loadOnce(
        callback ->
            leadership.store.readRecords(
                storeRead.build(), reservedBytes, getRemainingMillis(), callback),
        response -> sendStoredResult(response, counters, counterIndexes));
  }

  private void sendStoredResult(
      Response response, ResultWriter counters, List<Integer> counterIndexes) {
    if (!response.hasReadResult()) {
      sendResponse(response);
      return;
    }
    ReadResult result = response.getReadResult();
    if (!counterIndexes.isEmpty()) {
      ReadResult parsed =
          ProtoBuffers.parseMessage(
              ReadResult.parser(), counters.getBuffer(), 0, counters.getLength());
      ReadResult.Builder merged = result.toBuilder().clearRecords();
      Iterator<KeyRecord> stored = result.getRecordsList().iterator();
      for (int position = 0; position < counterIndexes.size(); position++) {
        while (merged.getRecordsCount() < counterIndexes.get(position)) {
          merged.addRecords(stored.next());
        }
        merged.addRecords(parsed.getRecords(position));
      }
      stored.forEachRemaining(merged::addRecords);
      result = merged.build();
    }
    sendResult(result);
  }

  private KeyListReader listKeys() {
    reader.scratch.keyList.wrap(read);
    return reader.scratch.keyList;
  }
}
