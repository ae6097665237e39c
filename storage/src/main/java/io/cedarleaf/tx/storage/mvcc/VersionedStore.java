package io.cedarleaf.tx.storage.mvcc;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.LostValues;
import io.cedarleaf.tx.api.SlotSet;
import io.cedarleaf.tx.api.ValueEnvelope;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.blob.BlobStore;
import io.cedarleaf.tx.storage.index.ChangeRing;
import io.cedarleaf.tx.storage.index.MemoryBudget;
import io.cedarleaf.tx.storage.index.RecentChanges;
import io.cedarleaf.tx.storage.index.RecordIndex;
import io.cedarleaf.tx.storage.index.ValueCache;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.storage.key.RecordKey;
import io.cedarleaf.tx.storage.key.RowKeyEncoder;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.kv.LostValueException;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.storage.mvcc.AsyncStore.Query;
import io.cedarleaf.tx.storage.mvcc.RecordReader.RangeProgress;
import io.cedarleaf.tx.storage.proto.FinalRecord;
import io.cedarleaf.tx.storage.proto.IndexedAbort;
import io.cedarleaf.tx.storage.proto.RowChunk;
import io.cedarleaf.tx.storage.proto.SliceDigest;
import io.cedarleaf.tx.storage.proto.SlicePosition;
import io.cedarleaf.tx.storage.runtime.StorageEnvironment;
import io.cedarleaf.tx.storage.shard.CachedRow;
import io.cedarleaf.tx.storage.shard.ChangeCache;
import io.cedarleaf.tx.storage.shard.ChangeRows;
import io.cedarleaf.tx.storage.shard.PendingRanges;
import io.cedarleaf.tx.storage.shard.PendingRanges.DeletedRange;
import io.cedarleaf.tx.storage.shard.ScanPage;
import io.cedarleaf.tx.storage.shard.ShardStore.Expiry;
import io.cedarleaf.tx.storage.shard.ShardStore.Head;
import io.cedarleaf.tx.storage.shard.ShardStore.MaskedKeys;
import io.cedarleaf.tx.storage.shard.ShardStore.StateRow;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The multi-version store of one replica, as rows of its loop's key-value store. */
final class VersionedStore implements ReplicaStore {
  private static final int MAX_POINT_READ_KEY_COUNT = 8;

  private static final int FIXED64_FIELD_BYTES = 1 + Long.BYTES;

  private final int group;
  private final GroupKeys keys;
  private final AsyncStore store;
  private final ChangeRing changeRing;
  private final StorageEnvironment environment;
  private final RecordIndex index;
  private final HeadLoader headLoader;
  private final LostValueTable lostValues;
  private final ExpiryIndex expiries;
  private final RowKeyEncoder rowKey;
  private final UnsafeBuffer rowValue = new UnsafeBuffer(new byte[2 * FIXED64_FIELD_BYTES]);

  /** Stopped and replaced when the rows are deleted. */
  private GarbageCollector collector;

  /** Replaced together with collector. */
  private DeletionSummarizer summarizer;

  /** Stored with each checkpoint. Replay adds the IDs of later final records again. */
  private FinalRecordFilter filter = new FinalRecordFilter();

  /** Releases before 0.8.0, which wrote no start rows, may have deleted logs up to here. */
  private long openedTimestamp;

  /** A load uses the value at its start, since a range can end while the load runs. */
  private PendingRanges pendingRanges = PendingRanges.NONE;

  /** Changes only while the shard serves no read. */
  private volatile long plainTimestamp;

  /** ALL until the shard has handed over some of its slots. */
  private SlotSet ownedSlots = SlotSet.ALL;

  private @Nullable MovedRowDeleter movedRowDeleter;
  private boolean hasInstalledLostValue;
  private boolean filterLoaded;
  private boolean filterChanged;

  VersionedStore(
      int group,
      AsyncStore store,
      StorageEnvironment environment,
      MemoryBudget indexBudget,
      ValueCache valueCache,
      ChangeRing changeRing) {
    this.changeRing = changeRing;
    checkArgument(group >= 0, "group=%s must not be negative", group);
    this.group = group;
    this.keys = new GroupKeys(group);
    this.store = store;
    this.environment = environment;
    this.index = new RecordIndex(indexBudget, valueCache);
    this.headLoader = new HeadLoader(index, this::readHead);
    this.lostValues = new LostValueTable(keys, store, environment, this::loadRange);
    this.expiries = new ExpiryIndex(keys, store);
    this.rowKey = new RowKeyEncoder(group);
    this.collector = new GarbageCollector(keys, store, environment);
    this.summarizer = new DeletionSummarizer(group, store);
  }

  @Override
  public void putValue(
      EncodedKey key,
      long timestamp,
      ValueSlice value,
      RecordKind previousKind,
      long previousVersion) {
    rowKey.encodeRow(key, timestamp, RecordKey.VALUE);
    putValueRow(key, timestamp, value, previousKind, previousVersion);
  }

  @Override
  public void putExpiringValue(
      EncodedKey key,
      long timestamp,
      ValueSlice value,
      RecordKind previousKind,
      long previousVersion,
      long expiresAt) {
    rowKey.copyRow(RecordKey.prependGroup(group, key).createValueRow(timestamp, expiresAt));
    putValueRow(key, timestamp, value, previousKind, previousVersion);
    index.putExpiringValue(key, timestamp, expiresAt);
    expiries.addExpiry(new Expiry(key, timestamp, expiresAt));
  }

  @Override
  public void removeExpiry(EncodedKey key, long expiresAt) {
    expiries.removeExpiry(key, expiresAt);
  }

  @Override
  public long getMinExpiresAt() {
    return expiries.getMinExpiresAt();
  }

  @Override
  public void loadExpiries(int maxCount, Consumer<List<Expiry>> callback) {
    expiries.loadExpiries(ownedSlots, maxCount, trackLoad(callback));
  }

  @Override
  public void loadExpiriesAfter(Expiry previous, int maxCount, Consumer<List<Expiry>> callback) {
    expiries.loadExpiriesAfter(ownedSlots, previous, maxCount, trackLoad(callback));
  }

  /** Writes the row whose key rowKey holds. */
  private void putValueRow(
      EncodedKey key,
      long timestamp,
      ValueSlice value,
      RecordKind previousKind,
      long previousVersion) {
    if (!tryPutReference(key, timestamp, value)) {
      putDataRow(key, value.getBuffer(), value.getOffset(), value.getLength());
      index.putValue(key, timestamp, value);
    }
    if (previousKind == RecordKind.VALUE && previousVersion < timestamp) {
      rowKey.encodeRow(key, previousVersion, RecordKey.VALUE);
      collector.addRow(rowKey, timestamp, index.findReplacedBlob(previousVersion));
    } else if (previousKind != RecordKind.ABSENT) {
      collector.addCoveringRow(rowKey, timestamp);
    }
    if (previousKind == RecordKind.LOG) {
      putDeletionStartRow(key, timestamp);
    }
    lostValues.reportOverwrite(key);
  }

  @Override
  public void putTombstone(EncodedKey key, long timestamp) {
    collector.addCoveringRow(rowKey.encodeRow(key, timestamp, RecordKey.TOMBSTONE), timestamp);
    putDataRow(key, rowValue, 0, 0);
    index.putTombstone(key, timestamp);
    // mutation summary-of-deletions: delete statement
    summarizer.recordDeletion(key);
    lostValues.reportOverwrite(key);
  }

  @Override
  public void putLogTombstone(EncodedKey key, long timestamp) {
    putTombstone(key, timestamp);
    putDeletionStartRow(key, timestamp);
  }

  @Override
  public void setPendingRanges(PendingRanges ranges) {
    pendingRanges = ranges;
  }

  @Override
  public void findMaskedKeys(DeletedRange range, int maxKeyCount, Consumer<MaskedKeys> callback) {
    loadRange(
        view ->
            new RecordReader(group, view, PendingRanges.NONE).findMaskedKeys(range, maxKeyCount),
        callback);
  }

  @Override
  public void putTrim(EncodedKey key, long timestamp, EntryPosition position) {
    rowKey.encodeRow(key, timestamp, RecordKey.TRIM);
    putDataRow(key, rowValue, 0, 0);
    rowKey.copyRow(RecordKey.prependGroup(group, key).createTrimStartRow(timestamp, position));
    collector.addTrimStartRow(rowKey, timestamp);
    putDataRow(key, rowValue, 0, 0);
    index.putTrim(key, timestamp);
    lostValues.reportOverwrite(key);
  }

  @Override
  public void findTrimPosition(
      EncodedKey key,
      EntryPosition through,
      OptionalInt keptCount,
      Consumer<Optional<EntryPosition>> callback) {
    var recordKey = RecordKey.prependGroup(group, key);
    loadRange(
        view ->
            new LogCursor(view.getCursor(Table.DATA), recordKey, RecordKey.NEWEST)
                .findTrimPosition(through, keptCount),
        callback);
  }

  @Override
  public void putDelta(EncodedKey key, long timestamp, long idHigh, long idLow, long amount) {
    rowKey.encodeRow(key, timestamp, RecordKey.DELTA).appendStep(idHigh, idLow, 0);
    putNumberRow(key, amount);
    index.putDelta(key, timestamp, amount);
  }

  @Override
  public void putLogEntry(
      EncodedKey key, long timestamp, long idHigh, long idLow, int stepIndex, ValueSlice value) {
    rowKey.encodeRow(key, timestamp, RecordKey.LOG_ENTRY).appendStep(idHigh, idLow, stepIndex);
    putDataRow(key, value.getBuffer(), value.getOffset(), value.getLength());
    index.putLogEntry(key, timestamp, idHigh, idLow, stepIndex, value);
  }

  @Override
  public void foldCounter(EncodedKey key, long timestamp, long total) {
    collector.addCoveringRow(rowKey.encodeRow(key, timestamp, RecordKey.COUNTER_BASE), timestamp);
    putNumberRow(key, total);
    index.foldCounter(key, timestamp);
  }

  @Override
  public void invalidateHeads() {
    index.clear(/* storeIsEmpty= */ false);
  }

  @Override
  public void setNewestCommitTimestamp(long timestamp) {
    index.setMaxMissingVersion(timestamp);
    openedTimestamp = timestamp;
  }

  @Override
  public void limitUnindexedTimestamp(long timestamp) {
    openedTimestamp = Math.min(openedTimestamp, timestamp);
  }

  @Override
  public void setPlainTimestamp(long timestamp) {
    plainTimestamp = timestamp;
  }

  @Override
  public @Nullable Head findHead(EncodedKey key) {
    return index.findHead(key);
  }

  @Override
  public void loadHead(EncodedKey key, Consumer<Head> callback) {
    headLoader.loadHead(key, callback);
  }

  @Override
  public @Nullable CachedRow findNewestRow(EncodedKey key, long snapshot) {
    CachedRow row = index.findNewestRow(key, snapshot);
    // mutation envelope-plain-cached-row: replace condition with `false`
    if (row != null && mayNeedEscape(row)) {
      return null;
    }
    // mutation range-mask-cached-row: replace statement with `return row;`
    return (row != null && pendingRanges.findMaskTimestamp(key, row.getTimestamp(), snapshot) == 0)
        ? row
        : null;
  }

  @Override
  public void findWriteSince(
      KeyRange range, long snapshot, int timeoutMillis, Consumer<Optional<KeyRecord>> callback) {
    // One tracked load, so that no tombstone is collected between the parts of the search.
    Consumer<RangeProgress> completion =
        trackLoad(
            progress -> {
              // mutation storage-expired-range-check: replace condition with `true`
              if (progress.nextRow() == null) {
                callback.accept(progress.write());
              }
            });
    new RangeSearch(
            group,
            store,
            pendingRanges,
            range,
            snapshot,
            createExpiryCheck(timeoutMillis),
            completion)
        .searchFrom(null);
  }

  @Override
  public void readRecords(
      ReadRequest request, long reservedBytes, int timeoutMillis, Consumer<Response> callback) {
    if (request.hasAfter()) {
      long unindexedTimestamp =
          collector.getCollectedHorizon() < openedTimestamp ? openedTimestamp : 0;
      loadResult(
          /* isPoint= */ true,
          timeoutMillis,
          reader -> reader.readLogForward(request, unindexedTimestamp),
          callback);
      return;
    }
    if (request.getKeysCount() == 1
        && reservedBytes <= Limits.MAX_VALUE_BYTES
        && request.getCursor().isEmpty()) {
      Head head = findHead(EncodedKey.encodeKey(request.getKeys(0)));
      if (head != null
          && head.kind() == RecordKind.VALUE
          && head.expiresAt() == 0
          && head.version() <= request.getSnapshot()) {
        loadResult(
            /* isPoint= */ true,
            timeoutMillis,
            reader -> reader.readValue(request, head.version()),
            cacheValues(callback));
        return;
      }
    }
    loadResult(
        request.getKeysCount() <= MAX_POINT_READ_KEY_COUNT,
        timeoutMillis,
        reader -> reader.readRecords(request, reservedBytes),
        cacheValues(callback));
  }

  @Override
  public void scanRecords(ScanPage page, int timeoutMillis, Consumer<Response> callback) {
    loadResult(/* isPoint= */ false, timeoutMillis, reader -> reader.scanRecords(page), callback);
  }

  @Override
  public void putFinalRecord(TransactionId id, FinalRecord finalRecord) {
    byte[] value = finalRecord.toByteArray();
    putFinalRow(id.getHigh(), id.getLow(), new UnsafeBuffer(value), value.length);
  }

  @Override
  public void putCommitRecord(long idHigh, long idLow, long fingerprint, long commitTimestamp) {
    int length = encodeFixed64Field(0, FinalRecord.FINGERPRINT_FIELD_NUMBER, fingerprint);
    length = encodeFixed64Field(length, FinalRecord.COMMIT_TIMESTAMP_FIELD_NUMBER, commitTimestamp);
    putFinalRow(idHigh, idLow, rowValue, length);
  }

  @Override
  public boolean mayHaveFinalRecord(long idHigh, long idLow) {
    return !filterLoaded || filter.mayContain(idHigh, idLow);
  }

  @Override
  public void loadFinalRecord(TransactionId id, Consumer<Optional<FinalRecord>> callback) {
    if (!mayHaveFinalRecord(id.getHigh(), id.getLow())) {
      completeLoad(Optional.empty(), callback);
      return;
    }
    loadPoint(view -> new MetadataReader(keys, view).readFinalRecord(id), callback);
  }

  @Override
  public void deleteFinalRecord(TransactionId id) {
    store.openWrites().addDelete(Table.FINAL_RECORDS, keys.createFinalKey(id));
  }

  @Override
  public void indexAbort(long timestamp, TransactionId id) {
    putRow(Table.METADATA, keys.createAbortIndexKey(timestamp, id), ByteString.EMPTY);
  }

  @Override
  public void unindexAbort(long timestamp, TransactionId id) {
    store.openWrites().addDelete(Table.METADATA, keys.createAbortIndexKey(timestamp, id));
  }

  @Override
  public void loadIndexedAborts(
      long maxTimestamp, int sizeBytes, Consumer<List<IndexedAbort>> callback) {
    loadRange(
        selectOwnedRows(
            view -> new MetadataReader(keys, view).readIndexedAborts(maxTimestamp, sizeBytes)),
        callback);
  }

  @Override
  public void readRecordPage(
      long snapshot, ByteString cursor, int sizeBytes, Consumer<BackupPage> callback) {
    // mutation range-mask-backup: replace `pendingRanges` with `PendingRanges.NONE`
    PendingRanges ranges = pendingRanges;
    store.loadOrdered(
        keys.createEnd(),
        selectOwnedRows(
            view ->
                new PageReader(keys, view, sizeBytes)
                    .readRecords(snapshot, ranges, plainTimestamp, cursor)),
        trackLoad(callback));
  }

  @Override
  public void readOutcomePage(ByteString cursor, int sizeBytes, Consumer<BackupPage> callback) {
    store.loadOrdered(
        keys.createEnd(),
        selectOwnedRows(view -> new PageReader(keys, view, sizeBytes).readOutcomes(cursor)),
        trackLoad(callback));
  }

  @Override
  public void submitLargeBatch() {
    store.submitLargeBatch();
  }

  @Override
  public void computeContentHashes(List<ValueSlice> values, Consumer<List<ValueSlice>> callback) {
    loadPoint(
        _ -> {
          values.forEach(ValueSlice::getContentHash);
          return values;
        },
        callback);
  }

  @Override
  public <T> void computeInBackground(Supplier<T> task, Consumer<T> callback) {
    loadPoint(_ -> task.get(), callback);
  }

  @Override
  public void putChangeRow(
      long timestamp, long idHigh, long idLow, DirectBuffer content, int length) {
    rowKey.encodeTimedKey(GroupKeys.CHANGE_ROW, timestamp, idHigh, idLow);
    store
        .openWrites()
        .addPut(Table.METADATA, rowKey.getArray(), rowKey.getLength(), content, 0, length);
  }

  @Override
  public ChangeCache createChangeCache(long newestTimestamp) {
    return new RecentChanges(changeRing, newestTimestamp);
  }

  @Override
  public void loadChangeRows(
      EntryPosition start,
      long maxTimestamp,
      int sizeBytes,
      BooleanSupplier isAwaited,
      Consumer<ChangeRows> callback) {
    store
        .getSerialLoads()
        .addLoad(
            isAwaited,
            view -> new ChangeReader(keys, view).readRows(start, maxTimestamp, sizeBytes),
            () -> trackLoad(rows -> rows.ifPresent(callback)));
  }

  @Override
  public void loadWrittenValues(
      List<ChangeRows.WrittenValue> values, int timeoutMillis, Consumer<Response> callback) {
    loadChargedResult(
        /* isPoint= */ false,
        timeoutMillis,
        (view, charge) -> new ChangeReader(keys, view).readValues(values, charge),
        callback);
  }

  @Override
  public void putStagedStep(TransactionId id, int stepIndex, ByteString digest, Step step) {
    store.openWrites().addPut(Table.METADATA, keys.createStagedKey(id, stepIndex, digest), step);
  }

  @Override
  public void deleteStagedStep(TransactionId id, int stepIndex, ByteString digest) {
    store.openWrites().addDelete(Table.METADATA, keys.createStagedKey(id, stepIndex, digest));
  }

  @Override
  public void loadStagedSteps(
      TransactionId id,
      BiPredicate<Integer, ByteString> filter,
      Consumer<List<StagedStep>> callback) {
    loadPoint(
        view -> new MetadataReader(keys, view).readStagedSteps(id, filter, _ -> {}), callback);
  }

  @Override
  public void inspectStagedSteps(
      TransactionId id,
      BiPredicate<Integer, ByteString> filter,
      long heldBytes,
      Consumer<Response> callback) {
    loadChargedResult(
        /* isPoint= */ true,
        Limits.MAX_TIMEOUT_MILLIS,
        (view, charge) -> {
          charge.addBytes(heldBytes);
          // mutation bound-remote-inspection: replace `charge::addBytes` with `_ -> {}`
          List<StagedStep> steps =
              new MetadataReader(keys, view).readStagedSteps(id, filter, charge::addBytes);
          return Response.newBuilder()
              .setOutcome(Outcome.newBuilder().addAllStagedSteps(steps))
              .build();
        },
        callback);
  }

  @Override
  public void putStateRow(StateRow row) {
    putRow(Table.METADATA, keys.createStateKey(row.table(), row.key()), row.value());
  }

  @Override
  public void deleteStateRow(int table, ByteString key) {
    store.openWrites().addDelete(Table.METADATA, keys.createStateKey(table, key));
  }

  @Override
  public void loadStateRows(
      Function<StateRow, Optional<StateRow>> mapper, Consumer<List<StateRow>> callback) {
    loadRange(
        view -> {
          List<StateRow> rows = new ArrayList<>();
          new MetadataReader(keys, view)
              .forEachStateRow(row -> mapper.apply(row).ifPresent(rows::add));
          return rows;
        },
        callback);
  }

  @Override
  public void loadStateRows(
      int table, List<ByteString> rowKeys, Consumer<List<StateRow>> callback) {
    loadPoint(view -> new MetadataReader(keys, view).readStateRows(table, rowKeys), callback);
  }

  @Override
  public void collectGarbage(long horizon, long tombstoneHorizon) {
    collector.collectGarbage(horizon, tombstoneHorizon);
    summarizer.startPass();
  }

  @Override
  public long getCollectedHorizon() {
    return collector.getCollectedHorizon();
  }

  @Override
  public void loadCheckpoint(Consumer<Optional<SnapshotMetadata>> callback) {
    record Stored(
        Optional<SnapshotMetadata> checkpoint,
        Optional<byte[]> filterSlots,
        LostValueIndex lostValues) {}
    loadPoint(
        view -> {
          var reader = new MetadataReader(keys, view);
          return new Stored(
              reader.readCheckpoint(),
              reader.readFilterSlots(),
              LostValueIndex.readIndex(keys, view));
        },
        stored -> {
          stored.filterSlots().ifPresent(slots -> filter.mergeSlots(unsafeWrap(slots)));
          filterLoaded = true;
          lostValues.applyIndex(stored.lostValues());
          if (stored.checkpoint().isEmpty()) {
            deleteAllRows();
          }
          callback.accept(stored.checkpoint());
        });
  }

  @Override
  public void writeCheckpoint(SnapshotMetadata checkpoint) {
    collector.writeLists(checkpoint.getIndex());
    if (filterChanged) {
      filterChanged = false;
      filter.writeSlots(keys.createFilterKey(), store.openWrites());
    }
    putRow(Table.METADATA, keys.createCheckpointKey(), checkpoint.toByteString());
  }

  @Override
  public Export openExport() {
    return new GroupExport(keys, store);
  }

  @Override
  public Verification startVerification() {
    return new GroupVerification(keys, store, filter.findNewestIdHigh());
  }

  @Override
  public void computeDigest(SlicePosition start, long maxBytes, Consumer<SliceDigest> callback) {
    store.loadOrdered(
        keys.createEnd(),
        selectOwnedRows(view -> new SliceDigester(keys, view, maxBytes).computeDigest(start)),
        trackLoad(callback));
    // Ends the batch, whose snapshot would otherwise include the later writes of this loop task.
    // mutation scrub-digest-batch: delete statement
    store.submitBarrier(_ -> {});
  }

  @Override
  public void deleteAllRows() {
    stopMovedRowDeleter();
    summarizer.stop();
    summarizer = new DeletionSummarizer(group, store);
    collector.stop();
    collector = new GarbageCollector(keys, store, environment);
    filter = new FinalRecordFilter();
    filterChanged = false;
    filterLoaded = true;
    lostValues.applyIndex(LostValueIndex.EMPTY);
    expiries.resetMinExpiresAt();
    hasInstalledLostValue = false;
    pendingRanges = PendingRanges.NONE;
    headLoader.cancelLoads();
    index.clear(/* storeIsEmpty= */ true);
    store.submitBarrier(rows -> rows.deleteRows(keys.createStart(), keys.createEnd()));
  }

  @Override
  public boolean installChunk(ByteString chunk) {
    if (chunk.isEmpty()) {
      return true;
    }
    ByteString rows = GroupExport.removeChecksum(chunk);
    if (rows == null) {
      return false;
    }
    // mutation index-install: delete statement
    invalidateHeads();
    Table[] tables = Table.values();
    byte[] filterKey = keys.createFilterKey();
    for (RowChunk.Row row : GroupExport.parseChunk(group, rows)) {
      byte[] key = row.getKey().toByteArray();
      checkArgument(Ints.fromByteArray(key) == group, "chunk has a row outside group=%s", group);
      if (row.hasLostLength()) {
        hasInstalledLostValue = true;
        BlobStore.addLostValue(store.openWrites(), key, GroupExport.getLostChecksum(row));
      } else {
        putRow(tables[row.getTable()], key, row.getValue());
      }
      if (row.getTable() == Table.METADATA.getId() && Arrays.equals(key, filterKey)) {
        filter.mergeSlots(row.getValue());
      }
    }
    return true;
  }

  @Override
  public void finishInstall(SnapshotMetadata checkpoint, Runnable callback) {
    expiries.resetMinExpiresAt();
    writeCheckpoint(checkpoint);
    store.flush(hasInstalledLostValue ? () -> lostValues.loadKeys(callback) : callback);
  }

  @Override
  public LostValueTable getLostValues() {
    return lostValues;
  }

  @Override
  public void setOwnedSlots(SlotSet slots) {
    ownedSlots = slots;
  }

  @Override
  public void deleteMovedRows() {
    if (movedRowDeleter == null || !movedRowDeleter.ownedSlots.equals(ownedSlots)) {
      stopMovedRowDeleter();
      movedRowDeleter = new MovedRowDeleter(keys, store, environment, ownedSlots);
      movedRowDeleter.start();
    }
  }

  @Nullable MovedRowDeleter getMovedRowDeleter() {
    return movedRowDeleter;
  }

  void stopMovedRowDeleter() {
    if (movedRowDeleter != null) {
      movedRowDeleter.stop();
      movedRowDeleter = null;
    }
  }

  @Override
  public RowCopy openCopy(SlotSet slots) {
    return new SlotCopy(keys, store, slots);
  }

  @Override
  public void readDeletions(ByteString previousRows, int sizeBytes, Consumer<ByteString> callback) {
    store.loadOrdered(
        keys.createEnd(),
        view -> CopiedRows.readDeletions(view, keys, previousRows, sizeBytes),
        trackLoad(callback));
  }

  @Override
  public boolean verifyCopiedRows(ByteString rows) {
    return GroupExport.removeChecksum(rows) != null;
  }

  @Override
  public void applyCopiedRows(ByteString rows) {
    // mutation split-copy-invalidates-heads: delete statement
    invalidateHeads();
    expiries.resetMinExpiresAt();
    CopiedRows.writeRows(rows, keys, store.openWrites(), filter);
    filterChanged = true;
  }

  /** Each replica deletes the moved rows at its own pace, so no result may depend on them. */
  private <T> Query<T> selectOwnedRows(Query<T> query) {
    // mutation split-skip-moved-rows: replace `ownedSlots` with `SlotSet.ALL`
    SlotSet slots = ownedSlots;
    return view -> query.run(SlotView.filterView(view, slots));
  }

  /** Tells the index where a blob is. */
  void updateBlob(WriteBatch references, int position) {
    byte[] row = references.copyKey(position);
    var recordKey = RecordKey.extractFromRow(row);
    index.updateBlob(
        recordKey.toEncodedKey(),
        recordKey.getTimestamp(row),
        references.getBlobLocation(position));
  }

  /** Writes the row of rowKey as a reference to the log's copy of value, if that is possible. */
  private boolean tryPutReference(EncodedKey key, long timestamp, ValueSlice value) {
    BlobStore blobs = store.getBlobs();
    int length = value.getLength();
    if (value.getLogPosition() == ValueSlice.NO_LOG_POSITION
        || length < blobs.getBlobOptions().minBlobBytes()) {
      return false;
    }
    int checksum = value.getChecksum();
    long contentHash = value.getContentHash();
    long location =
        blobs.referToLog(
            rowKey.getArray(),
            rowKey.getLength(),
            value.getLogPosition(),
            length,
            checksum,
            contentHash);
    if (location == 0) {
      return false;
    }
    store
        .openWrites()
        .addReference(
            rowKey.getArray(), rowKey.getLength(), location, length, checksum, contentHash);
    headLoader.observeWrite(key);
    index.putBlob(key, timestamp, value, location);
    return true;
  }

  /** Writes the row whose key rowKey holds. */
  private void putDataRow(EncodedKey key, DirectBuffer value, int offset, int length) {
    store
        .openWrites()
        .addPut(Table.DATA, rowKey.getArray(), rowKey.getLength(), value, offset, length);
    headLoader.observeWrite(key);
  }

  private void putDeletionStartRow(EncodedKey key, long timestamp) {
    rowKey.copyRow(RecordKey.prependGroup(group, key).createDeletionStartRow(timestamp));
    collector.addDeletionStartRow(rowKey, timestamp);
    putDataRow(key, rowValue, 0, 0);
  }

  private void putNumberRow(EncodedKey key, long number) {
    rowValue.putLong(0, number, BIG_ENDIAN);
    putDataRow(key, rowValue, 0, Long.BYTES);
  }

  private void putFinalRow(long idHigh, long idLow, DirectBuffer value, int length) {
    rowKey.encodeFinalRecordKey(idHigh, idLow);
    store
        .openWrites()
        .addPut(Table.FINAL_RECORDS, rowKey.getArray(), rowKey.getLength(), value, 0, length);
    filter.addId(idHigh, idLow);
    filterChanged = true;
  }

  /** Writes a protobuf field to rowValue and returns the offset after it. Protobuf omits a 0. */
  private int encodeFixed64Field(int offset, int fieldNumber, long value) {
    rowValue.putByte(offset, (byte) ((fieldNumber << 3) | WireFormat.WIRETYPE_FIXED64));
    rowValue.putLong(offset + 1, value, LITTLE_ENDIAN);
    return value == 0 ? offset : offset + FIXED64_FIELD_BYTES;
  }

  private void readHead(EncodedKey key, Consumer<Head> callback) {
    var recordKey = RecordKey.prependGroup(group, key);
    loadPoint(
        view -> new RecordReader(group, view, PendingRanges.NONE).readHead(recordKey), callback);
  }

  /** A load decides for such a row. This is {@link ValueEnvelope#isPlausible} without a copy. */
  private boolean mayNeedEscape(CachedRow row) {
    if (!hasEnvelopePrefix(row)) {
      return false;
    }
    ValueSlice value = row.getValue();
    int payloadSize = value.getLength() - ValueEnvelope.HEADER_BYTES;
    int payloadOffset = value.getOffset() + ValueEnvelope.HEADER_BYTES;
    boolean isPlausible =
        payloadSize == value.getBuffer().getInt(payloadOffset - Integer.BYTES, BIG_ENDIAN)
            || (payloadSize >= Integer.BYTES
                && value.getBuffer().getInt(payloadOffset, BIG_ENDIAN) == ValueEnvelope.ZSTD_MAGIC);
    return row.getTimestamp() <= plainTimestamp || !isPlausible;
  }

  private static boolean hasEnvelopePrefix(CachedRow row) {
    if (row.getKind() != RecordKind.VALUE) {
      return false;
    }
    ValueSlice value = row.getValue();
    return value.getLength() >= ValueEnvelope.HEADER_BYTES
        && value.getBuffer().getLong(value.getOffset(), BIG_ENDIAN) == ValueEnvelope.MAGIC;
  }

  private Consumer<Response> cacheValues(Consumer<Response> callback) {
    Consumer<ReadResult> load = index.startValueLoad();
    return response -> {
      load.accept(response.getReadResult());
      callback.accept(response);
    };
  }

  private void putRow(Table table, byte[] key, ByteString value) {
    store.openWrites().addPut(table, key, value);
  }

  private <T> void completeLoad(T result, Consumer<T> callback) {
    Consumer<T> tracked = trackLoad(callback);
    store.completeLoad(() -> tracked.accept(result));
  }

  private <T> void loadPoint(Query<T> query, Consumer<T> callback) {
    store.loadPoint(query, trackLoad(callback));
  }

  private <T> void loadRange(Query<T> query, Consumer<T> callback) {
    store.loadRange(query, trackLoad(callback));
  }

  /** The result may be called on any thread. */
  private BooleanSupplier createExpiryCheck(int timeoutMillis) {
    long deadlineNanos = environment.getNowNanos() + MILLISECONDS.toNanos(timeoutMillis);
    return () -> environment.getNowNanos() - deadlineNanos > 0;
  }

  private interface ChargedQuery {
    Response readResult(KeyValueStore.View view, LoadCharge charge) throws IOException;
  }

  private void loadResult(
      boolean isPoint,
      int timeoutMillis,
      Function<RecordReader, Response> read,
      Consumer<Response> callback) {
    PendingRanges ranges = pendingRanges;
    loadChargedResult(
        isPoint,
        timeoutMillis,
        (view, charge) -> read.apply(new RecordReader(group, view, ranges, plainTimestamp, charge)),
        callback);
  }

  /** Charges the result to the node's memory budget until callback has returned. */
  private void loadChargedResult(
      boolean isPoint, int timeoutMillis, ChargedQuery read, Consumer<Response> callback) {
    var charge = new LoadCharge(environment.getMemoryBudget());
    BooleanSupplier hasExpired = createExpiryCheck(timeoutMillis);
    Query<Response> query =
        view -> {
          if (hasExpired.getAsBoolean()) {
            return RecordReader.createRefusal(
                RefusalCode.UNAVAILABLE, "the read's timeout passed while it waited for the store");
          }
          try {
            return read.readResult(view, charge);
          } catch (InvalidRequestException shortage) {
            charge.release();
            return Response.newBuilder().setRefusal(shortage.toRefusal()).build();
          } catch (LostValueException lost) {
            charge.release();
            Key key = RecordKey.extractFromRow(lost.getRowKey()).decodeKey();
            return Response.newBuilder().setRefusal(LostValues.createRefusal(key)).build();
          } catch (DamageException damage) {
            charge.release();
            throw damage;
          }
        };
    Consumer<Response> completion = trackLoad(callback).andThen(_ -> charge.release());
    if (isPoint) {
      store.loadPoint(query, completion);
    } else {
      store.loadRange(query, completion);
    }
  }

  private <T> Consumer<T> trackLoad(Consumer<T> callback) {
    GarbageCollector loadCollector = collector;
    GarbageCollector.LoadEpoch epoch = loadCollector.startLoad();
    return result -> {
      GarbageCollector.finishLoad(epoch);
      if (!loadCollector.isStopped()) {
        callback.accept(result);
      }
    };
  }
}
