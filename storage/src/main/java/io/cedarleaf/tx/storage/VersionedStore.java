package io.cedarleaf.tx.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.AsyncStore.Query;
import io.cedarleaf.tx.storage.ShardStore.Head;
import io.cedarleaf.tx.storage.ShardStore.StateRow;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.proto.Append;
import io.cedarleaf.tx.storage.proto.FinalRecord;
import io.cedarleaf.tx.storage.proto.IndexedAbort;
import io.cedarleaf.tx.storage.proto.Mutation;
import io.cedarleaf.tx.storage.proto.RowChunk;
import io.cedarleaf.tx.storage.proto.SliceDigest;
import io.cedarleaf.tx.storage.proto.SlicePosition;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The multi-version store of one replica, as rows of its loop's key-value store. */
final class VersionedStore implements ReplicaStore {
  private static final int MAX_POINT_READ_KEY_COUNT = 8;

  private final int group;
  private final GroupKeys keys;
  private final AsyncStore store;
  private final StorageEnvironment environment;

  /** Stopped and replaced when the rows are deleted. */
  private GarbageCollector collector;

  /** Stored with each checkpoint. Replay adds the IDs of later final records again. */
  private FinalRecordFilter filter = new FinalRecordFilter();

  private boolean filterLoaded;
  private boolean filterChanged;

  VersionedStore(int group, AsyncStore store, StorageEnvironment environment) {
    checkArgument(group >= 0, "group=%s must not be negative", group);
    this.group = group;
    this.keys = new GroupKeys(group);
    this.store = store;
    this.environment = environment;
    this.collector = new GarbageCollector(keys, store, environment);
  }

  @Override
  public void applyMutation(Mutation mutation, long commitTimestamp, TransactionId id) {
    var recordKey = RecordKey.encodeKey(group, mutation.getKey());
    RecordKind kind = mutation.getKind();
    if (kind == RecordKind.VALUE) {
      putValue(recordKey, mutation, commitTimestamp);
      return;
    }
    if (kind == RecordKind.ABSENT || mutation.getClears()) {
      byte[] row = recordKey.createRow(commitTimestamp, RecordKey.TOMBSTONE);
      putRow(Table.DATA, row, ByteString.EMPTY);
      collector.addCoveringRow(row, commitTimestamp);
    }
    if (kind == RecordKind.COUNTER) {
      byte[] row = recordKey.createStepRow(commitTimestamp, RecordKey.DELTA, id, 0);
      putRow(Table.DATA, row, unsafeWrap(Longs.toByteArray(mutation.getDelta())));
    } else if (kind == RecordKind.LOG) {
      for (Append append : mutation.getAppendsList()) {
        byte[] row =
            recordKey.createStepRow(
                commitTimestamp, RecordKey.LOG_ENTRY, id, append.getStepIndex());
        putRow(Table.DATA, row, append.getValue());
      }
    }
  }

  @Override
  public void foldCounter(Key key, long timestamp, long total) {
    byte[] row = RecordKey.encodeKey(group, key).createRow(timestamp, RecordKey.COUNTER_BASE);
    putRow(Table.DATA, row, unsafeWrap(Longs.toByteArray(total)));
    collector.addCoveringRow(row, timestamp);
  }

  @Override
  public void loadHead(Key key, Consumer<Head> callback) {
    var recordKey = RecordKey.encodeKey(group, key);
    loadPoint(view -> new RecordReader(group, view).readHead(recordKey), callback);
  }

  @Override
  public void findWriteSince(Key range, long snapshot, Consumer<Optional<KeyRecord>> callback) {
    loadRange(view -> new RecordReader(group, view).findWriteSince(range, snapshot), callback);
  }

  @Override
  public void readRecords(ReadRequest request, Consumer<Response> callback) {
    Query<Response> query = view -> new RecordReader(group, view).readRecords(request);
    if (request.getKeysCount() <= MAX_POINT_READ_KEY_COUNT) {
      loadPoint(query, callback);
    } else {
      loadRange(query, callback);
    }
  }

  @Override
  public void readValue(ReadRequest request, long version, Consumer<Response> callback) {
    loadPoint(view -> new RecordReader(group, view).readValue(request, version), callback);
  }

  @Override
  public Optional<Response> findCachedValue(ReadRequest request, long version) {
    var recordKey = RecordKey.encodeKey(group, request.getKeys(0));
    byte[] row = recordKey.createRow(version, RecordKey.VALUE);
    return Optional.ofNullable(store.findCachedValue(row))
        .map(value -> RecordReader.createValueResponse(request, recordKey, row, value));
  }

  @Override
  public void scanRecords(ScanRequest request, Consumer<Response> callback) {
    loadRange(view -> new RecordReader(group, view).scanRecords(request), callback);
  }

  @Override
  public void putFinalRecord(TransactionId id, FinalRecord finalRecord) {
    putRow(Table.FINAL_RECORDS, keys.createFinalKey(id), finalRecord.toByteString());
    filter.addId(id);
    filterChanged = true;
  }

  @Override
  public void loadFinalRecord(TransactionId id, Consumer<Optional<FinalRecord>> callback) {
    if (filterLoaded && !filter.mayContain(id)) {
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
        view -> new MetadataReader(keys, view).readIndexedAborts(maxTimestamp, sizeBytes),
        callback);
  }

  @Override
  public void readRecordPage(
      long snapshot, ByteString cursor, int sizeBytes, Consumer<BackupPage> callback) {
    store.loadOrdered(
        keys.createEnd(),
        view -> new PageReader(keys, view, sizeBytes).readRecords(snapshot, cursor),
        trackLoad(callback));
  }

  @Override
  public void readOutcomePage(ByteString cursor, int sizeBytes, Consumer<BackupPage> callback) {
    store.loadOrdered(
        keys.createEnd(),
        view -> new PageReader(keys, view, sizeBytes).readOutcomes(cursor),
        trackLoad(callback));
  }

  @Override
  public void putStagedStep(TransactionId id, int stepIndex, ByteString digest, Step step) {
    putRow(Table.METADATA, keys.createStagedKey(id, stepIndex, digest), step.toByteString());
  }

  @Override
  public void deleteStagedStep(TransactionId id, int stepIndex, ByteString digest) {
    store.openWrites().addDelete(Table.METADATA, keys.createStagedKey(id, stepIndex, digest));
  }

  @Override
  public void loadStagedSteps(TransactionId id, Consumer<List<StagedStep>> callback) {
    loadPoint(view -> new MetadataReader(keys, view).readStagedSteps(id), callback);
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
  public void loadStateRows(Consumer<List<StateRow>> callback) {
    loadRange(view -> new MetadataReader(keys, view).readStateRows(), callback);
  }

  @Override
  public void collectGarbage(long horizon, long tombstoneHorizon) {
    collector.collectGarbage(horizon, tombstoneHorizon);
  }

  @Override
  public void loadCheckpoint(Consumer<Optional<SnapshotMetadata>> callback) {
    record Stored(Optional<SnapshotMetadata> checkpoint, Optional<byte[]> filterSlots) {}
    loadPoint(
        view -> {
          var reader = new MetadataReader(keys, view);
          return new Stored(reader.readCheckpoint(), reader.readFilterSlots());
        },
        stored -> {
          stored.filterSlots().ifPresent(slots -> filter.mergeSlots(unsafeWrap(slots)));
          filterLoaded = true;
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
      putRow(Table.METADATA, keys.createFilterKey(), filter.encodeSlots());
    }
    putRow(Table.METADATA, keys.createCheckpointKey(), checkpoint.toByteString());
  }

  @Override
  public Export openExport() {
    return new GroupExport(keys, store);
  }

  @Override
  public void computeDigest(SlicePosition start, long maxBytes, Consumer<SliceDigest> callback) {
    store.loadOrdered(
        keys.createEnd(),
        view -> new SliceDigester(keys, view, maxBytes).computeDigest(start),
        trackLoad(callback));
    // Ends the batch, whose snapshot would otherwise include the later writes of this loop task.
    store.submitBarrier(_ -> {});
  }

  @Override
  public void deleteAllRows() {
    collector.stop();
    collector = new GarbageCollector(keys, store, environment);
    filter = new FinalRecordFilter();
    filterLoaded = true;
    store.submitBarrier(rows -> rows.deleteRows(keys.createStart(), keys.createEnd()));
  }

  @Override
  public void installChunk(ByteString chunk) {
    if (chunk.isEmpty()) {
      return;
    }
    Table[] tables = Table.values();
    byte[] filterKey = keys.createFilterKey();
    for (RowChunk.Row row : GroupExport.parseChunk(group, chunk)) {
      byte[] key = row.getKey().toByteArray();
      checkArgument(Ints.fromByteArray(key) == group, "chunk has a row outside group=%s", group);
      putRow(tables[row.getTable()], key, row.getValue());
      if (row.getTable() == Table.METADATA.getId() && Arrays.equals(key, filterKey)) {
        filter.mergeSlots(row.getValue());
      }
    }
  }

  @Override
  public void finishInstall(SnapshotMetadata checkpoint, Runnable callback) {
    writeCheckpoint(checkpoint);
    store.flush(callback);
  }

  private void putValue(RecordKey recordKey, Mutation mutation, long commitTimestamp) {
    byte[] row = recordKey.createRow(commitTimestamp, RecordKey.VALUE);
    putRow(Table.DATA, row, mutation.getValue());
    RecordKind previousKind = mutation.getPreviousKind();
    long previousVersion = mutation.getPreviousVersion();
    if (previousKind == RecordKind.VALUE && previousVersion < commitTimestamp) {
      collector.addRow(recordKey.createRow(previousVersion, RecordKey.VALUE), commitTimestamp);
    } else if (previousKind != RecordKind.ABSENT) {
      collector.addCoveringRow(row, commitTimestamp);
    }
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
