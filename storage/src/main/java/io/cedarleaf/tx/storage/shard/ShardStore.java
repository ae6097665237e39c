package io.cedarleaf.tx.storage.shard;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.storage.proto.FinalRecord;
import io.cedarleaf.tx.storage.proto.IndexedAbort;
import io.cedarleaf.tx.storage.shard.PendingRanges.DeletedRange;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The stored state of one replica, as its state machine uses it.
 *
 * <p>All methods and callbacks run on the replica's event loop and never block. A load sees every
 * write made before the call and possibly later ones, at one consistent point. Its callback runs in
 * a later task, in no particular order with other callbacks.
 *
 * <p>Writes copy their arguments and read nothing. After a crash the store holds a checkpoint, all
 * writes before it and some later ones, and the log is replayed from that checkpoint; no head may
 * be loaded before that ends. State rows change only as part of a checkpoint, atomically with its
 * applied index.
 */
public interface ShardStore extends SplitStore {
  /**
   * The newest state of a key. A deleted key has kind ABSENT and the deletion's timestamp as its
   * version, until garbage collection makes that 0. total and unfoldedCount describe a counter; the
   * latter estimates the adds that no fold covers. expiresAt is 0 except for a value with a TTL.
   */
  record Head(RecordKind kind, long version, long total, int unfoldedCount, long expiresAt) {
    public static final Head NEVER_WRITTEN = new Head(RecordKind.ABSENT, 0, 0, 0);

    public Head(RecordKind kind, long version, long total, int unfoldedCount) {
      this(kind, version, total, unfoldedCount, /* expiresAt= */ 0);
    }
  }

  /** Some masked keys of a range, and the key at which the search continues, or null at its end. */
  record MaskedKeys(Map<EncodedKey, Head> headsByKey, @Nullable EncodedKey nextKey) {}

  /** A row of the state that a state machine also keeps in memory. table is from 0 to 127. */
  record StateRow(int table, ByteString key, ByteString value) {}

  /** A row of the index of values by expiresAt. */
  record Expiry(EncodedKey key, long version, long expiresAt) {}

  /**
   * previousKind and previousVersion describe the replaced record, which becomes garbage. If that
   * is a value with a TTL, previousVersion must be Long.MAX_VALUE.
   */
  void putValue(
      EncodedKey key,
      long timestamp,
      ValueSlice value,
      RecordKind previousKind,
      long previousVersion);

  /** Like putValue, and adds the value to the expiry index. */
  void putExpiringValue(
      EncodedKey key,
      long timestamp,
      ValueSlice value,
      RecordKind previousKind,
      long previousVersion,
      long expiresAt);

  /** Must precede every write that replaces a value with a TTL. */
  void removeExpiry(EncodedKey key, long expiresAt);

  /** Returns a lower bound of expiresAt in the expiry index, unless loadExpiries is running. */
  long getMinExpiresAt();

  /** Loads the first maxCount rows of the expiry index. */
  void loadExpiries(int maxCount, Consumer<List<Expiry>> callback);

  /** Like loadExpiries, for the rows that follow previous. */
  void loadExpiriesAfter(Expiry previous, int maxCount, Consumer<List<Expiry>> callback);

  /** Deletes the key. Adds or appends of the same transaction may follow. */
  void putTombstone(EncodedKey key, long timestamp);

  /** Like putTombstone, for a key that may hold a log. */
  void putLogTombstone(EncodedKey key, long timestamp);

  /** Every read that starts later treats the masked keys as deleted. Heads do not. */
  void setPendingRanges(PendingRanges ranges);

  /** Searches up to maxKeyCount keys of range for those that it masks. */
  void findMaskedKeys(DeletedRange range, int maxKeyCount, Consumer<MaskedKeys> callback);

  /** Removes a log's entries up to the one at position, which no earlier trim has removed. */
  void putTrim(EncodedKey key, long timestamp, EntryPosition position);

  /** Finds the newest entry of a log that is at or before through, or has keptCount newer ones. */
  void findTrimPosition(
      EncodedKey key,
      EntryPosition through,
      OptionalInt keptCount,
      Consumer<Optional<EntryPosition>> callback);

  /** Adds of one counter may arrive out of timestamp order. */
  void putDelta(EncodedKey key, long timestamp, long idHigh, long idLow, long amount);

  /** Appends to one log may arrive out of timestamp order. */
  void putLogEntry(
      EncodedKey key, long timestamp, long idHigh, long idLow, int stepIndex, ValueSlice value);

  /** Records that the adds up to and including timestamp, which is that of an add, sum to total. */
  void foldCounter(EncodedKey key, long timestamp, long total);

  /** Discards the heads in memory. Must precede writes that may repeat earlier ones. */
  void invalidateHeads();

  /**
   * Declares that no commit so far is above timestamp, except for those that replay will repeat. A
   * later append then determines its log's head without a load.
   */
  void setNewestCommitTimestamp(long timestamp);

  /**
   * Declares, after setNewestCommitTimestamp, that every deletion of a log above timestamp has a
   * start row. A forward read then steps over no newer entry.
   */
  void limitUnindexedTimestamp(long timestamp);

  /** Declares that each value at or below timestamp is plain, even if it looks like an envelope. */
  void setPlainTimestamp(long timestamp);

  /** Returns the key's head if it is in memory, which it mostly is after a write or a load. */
  @Nullable Head findHead(EncodedKey key);

  /** Unlike other loads, its result includes exactly the writes made before the callback. */
  void loadHead(EncodedKey key, Consumer<Head> callback);

  /**
   * Returns the key's newest write at or below snapshot, if it is in memory. The result is valid
   * until the next call of any method of a store on this loop.
   */
  @Nullable CachedRow findNewestRow(EncodedKey key, long snapshot);

  /**
   * Finds a key in the range whose newest write, a deletion included, is above snapshot. The result
   * has the key, the kind and that write's timestamp as its version. The search may end without a
   * callback after timeoutMillis.
   */
  void findWriteSince(
      KeyRange range, long snapshot, int timeoutMillis, Consumer<Optional<KeyRecord>> callback);

  /**
   * Reads at request.snapshot, which is set. The response has a read_result, or a refusal for a
   * malformed cursor or a result above the size limit. Logs are shortened to fit that limit.
   */
  default void readRecords(ReadRequest request, Consumer<Response> callback) {
    readRecords(request, /* reservedBytes= */ 0, Limits.MAX_TIMEOUT_MILLIS, callback);
  }

  /**
   * reservedBytes of the size limit are for records that the caller adds to the result. A read that
   * has waited for timeoutMillis is refused as UNAVAILABLE.
   */
  void readRecords(
      ReadRequest request, long reservedBytes, int timeoutMillis, Consumer<Response> callback);

  /**
   * Like readRecords; skips a bounded number of absent keys, so a page with a cursor may be empty.
   * A scan cursor starts with the snapshot as 8 big-endian bytes, which the store writes and does
   * not check.
   */
  default void scanRecords(ScanRequest request, int timeoutMillis, Consumer<Response> callback) {
    scanRecords(
        new ScanPage(request, /* listsAllKeys= */ false, /* stopKey= */ null),
        timeoutMillis,
        callback);
  }

  void scanRecords(ScanPage page, int timeoutMillis, Consumer<Response> callback);

  void putFinalRecord(TransactionId id, FinalRecord finalRecord);

  /** Like putFinalRecord, for a committed transaction, without allocation. */
  void putCommitRecord(long idHigh, long idLow, long fingerprint, long commitTimestamp);

  /** Returns false if the transaction has no final record, as it does for most new IDs. */
  boolean mayHaveFinalRecord(long idHigh, long idLow);

  void loadFinalRecord(TransactionId id, Consumer<Optional<FinalRecord>> callback);

  void deleteFinalRecord(TransactionId id);

  void indexAbort(long timestamp, TransactionId id);

  void unindexAbort(long timestamp, TransactionId id);

  /** Loads about sizeBytes of the aborts indexed at or below maxTimestamp, oldest first. */
  void loadIndexedAborts(long maxTimestamp, int sizeBytes, Consumer<List<IndexedAbort>> callback);

  /** Reads the next records of the whole shard at snapshot. Any bytes are a safe cursor. */
  void readRecordPage(
      long snapshot, ByteString cursor, int sizeBytes, Consumer<BackupPage> callback);

  /** Reads the next final records, in the unsigned order of their IDs. */
  void readOutcomePage(ByteString cursor, int sizeBytes, Consumer<BackupPage> callback);

  /**
   * Indexes a transaction's changes until garbage collection passes timestamp, which must be above
   * its horizon. Row digests omit it. The content begins with {@link ChangeRows#VALUE_SIZE_BYTES}.
   */
  void putChangeRow(long timestamp, long idHigh, long idLow, DirectBuffer content, int length);

  /**
   * Starts to store the writes so far, if they are large. A crash may then keep them without the
   * later ones of this task, so they must be rows that a replay of the log writes again.
   */
  void submitLargeBatch();

  /** Makes each of values compute its content hash off the loop, and passes them to callback. */
  void computeContentHashes(List<ValueSlice> values, Consumer<List<ValueSlice>> callback);

  /** Runs task off the loop, as a point load that reads no row. */
  <T> void computeInBackground(Supplier<T> task, Consumer<T> callback);

  /**
   * Loads the change rows from start up to maxTimestamp that fit in sizeBytes with their values. A
   * row exactly at start always fits. A start with a step index excludes its own transaction. A
   * loop runs one such load at a time, and drops one whose isAwaited is false at its turn.
   */
  void loadChangeRows(
      EntryPosition start,
      long maxTimestamp,
      int sizeBytes,
      BooleanSupplier isAwaited,
      Consumer<ChangeRows> callback);

  /** Returns an empty cache for the change rows above newestTimestamp, in the loop's memory. */
  ChangeCache createChangeCache(long newestTimestamp);

  /**
   * Loads the given values and log entries, also replaced ones. The response has a refusal, or a
   * read_result with a record for each, of the kind VALUE unless it is lost or collected.
   */
  void loadWrittenValues(
      List<ChangeRows.WrittenValue> values, int timeoutMillis, Consumer<Response> callback);

  void putStagedStep(TransactionId id, int stepIndex, ByteString digest, Step step);

  void deleteStagedStep(TransactionId id, int stepIndex, ByteString digest);

  /**
   * Returns the transaction's staged steps on this shard, with content, in index order. filter
   * selects them by step index and digest, on another thread.
   */
  void loadStagedSteps(
      TransactionId id,
      BiPredicate<Integer, ByteString> filter,
      Consumer<List<StagedStep>> callback);

  /**
   * Like loadStagedSteps, but charges the steps and the caller's heldBytes to the memory budget.
   * The response has an outcome with the steps, or a refusal.
   */
  void inspectStagedSteps(
      TransactionId id,
      BiPredicate<Integer, ByteString> filter,
      long heldBytes,
      Consumer<Response> callback);

  /** Copies row, so its value may be a view of memory that the caller reuses. */
  void putStateRow(StateRow row);

  void deleteStateRow(int table, ByteString key);

  default void loadStateRows(Consumer<List<StateRow>> callback) {
    loadStateRows(Optional::of, callback);
  }

  /** mapper shortens or omits each row on another thread, before the next row is read. */
  void loadStateRows(
      Function<StateRow, Optional<StateRow>> mapper, Consumer<List<StateRow>> callback);

  /** Loads the rows of table that exist at keys, in the same order. */
  void loadStateRows(int table, List<ByteString> keys, Consumer<List<StateRow>> callback);

  /**
   * Permits the removal of whatever no read at or above horizon needs, except for a key's newest
   * tombstone if that is above tombstoneHorizon. Called about once a second; the work is paced and
   * happens in the background.
   */
  void collectGarbage(long horizon, long tombstoneHorizon);

  /** Returns the horizon of the last collection that this object has completed, or 0. */
  long getCollectedHorizon();
}
