package io.cedarleaf.tx.storage.mvcc;

import com.google.common.primitives.Ints;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.file.FileCheck;
import io.cedarleaf.tx.storage.file.IoBudget;
import io.cedarleaf.tx.storage.index.ChangeRing;
import io.cedarleaf.tx.storage.index.MemoryBudget;
import io.cedarleaf.tx.storage.index.ValueCache;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.kv.RowFormat;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.storage.runtime.StorageEnvironment;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** The stores of all replicas of one event loop. Call all methods but close on that loop. */
public final class LoopStore implements AutoCloseable {
  private final AsyncStore store;
  private final StorageEnvironment environment;
  private final MemoryBudget indexBudget;
  private final ValueCache valueCache;
  private final ChangeRing changeRing;
  private final Map<Integer, VersionedStore> replicasByGroup = new HashMap<>();

  /** Takes ownership of store: a RocksStore, or a MemoryStore in a simulation. */
  public LoopStore(KeyValueStore store, StorageEnvironment environment) {
    this.store = new AsyncStore(store, environment);
    this.environment = environment;
    this.store
        .getBlobs()
        .setReferenceListener(references -> environment.execute(() -> updateBlobs(references)));
    this.indexBudget = new MemoryBudget(store::getRecordIndexBytes, environment.poisonsMemory());
    this.valueCache = new ValueCache(store::getValueCacheBytes);
    this.changeRing = new ChangeRing(store::getChangeRingBytes);
  }

  /** Blocks. Returns the default instance if group has no checkpoint in store, or a damaged one. */
  public static SnapshotMetadata readCheckpoint(KeyValueStore store, int group) throws IOException {
    try (KeyValueStore.View view = store.openPrefixView()) {
      byte[] key = new GroupKeys(group).createCheckpointKey();
      byte[] row = view.getValue(Table.METADATA, key);
      return row == null
          ? SnapshotMetadata.getDefaultInstance()
          : SnapshotMetadata.parser()
              .parseFrom(row, 0, RowFormat.verifyRow(Table.METADATA, key, row, row.length));
    } catch (DamageException damage) {
      return SnapshotMetadata.getDefaultInstance();
    }
  }

  /** Blocks. From now on, rows refer to large values where log has written them. */
  public void attachLog(WriteAheadLog log) throws IOException {
    store.getBlobs().attachLog(log);
  }

  /** Limits the garbage of this store to its share of a disk that storeCount stores use. */
  public void setStoreCount(int storeCount) {
    store.getBlobs().getCollector().setStoreCount(storeCount);
  }

  public IoBudget getIoBudget() {
    return store.getBlobs().getIoBudget();
  }

  public void addEventCounts(Map<String, Long> counts) {
    store.getBlobs().getCollector().addEventCounts(counts);
    counts.merge("altered_index_cleared", indexBudget.getAlteredIndexCount(), Long::sum);
  }

  /** Returns the store of group. Use one instance per group at a time. */
  public ReplicaStore openReplica(int group) {
    var replica =
        new VersionedStore(group, store, environment, indexBudget, valueCache, changeRing);
    VersionedStore previous = replicasByGroup.put(group, replica);
    if (previous != null) {
      previous.invalidateHeads();
      previous.stopMovedRowDeleter();
    }
    return replica;
  }

  /** Runs callback once all earlier writes of all groups are durable. Costly: call it rarely. */
  public void flush(Runnable callback) {
    store.flush(callback);
  }

  /** Every flush does this too, but a process may crash again before its first flush. */
  public void startBlobCollection() {
    store.startBlobCollection();
  }

  /** Lists the blob files and RocksDB's files for the scrubber. */
  public void listFileChecks(Consumer<List<FileCheck>> callback) {
    store.listFileChecks(callback);
  }

  /** Returns true once when all groups that were deleting rows after a split have finished. */
  public boolean pollMovedRowDeletion() {
    List<MovedRowDeleter> deleters =
        replicasByGroup.values().stream()
            .map(VersionedStore::getMovedRowDeleter)
            .filter(Objects::nonNull)
            .toList();
    return deleters.stream().noneMatch(MovedRowDeleter::isRunning)
        && deleters.stream().filter(MovedRowDeleter::pollFinishedPass).count() > 0;
  }

  /** Once per period, has the following flushes rewrite all blob files, without their garbage. */
  public void expireBlobFiles(long nowEpochSeconds, Duration period) {
    store.expireBlobFiles(nowEpochSeconds, period);
  }

  /**
   * Makes the next flush reach RocksDB even if no group writes. Only such a flush closes the idle
   * iterators that keep compacted files, and drops those files' boundary keys from the MANIFEST. It
   * also adds a file that overlaps all of level 0, and so leads to that level's compaction. RocksDB
   * does not merge those files by age while all other levels are empty.
   */
  public void forceNextFlush() {
    store.openWrites().addWrites(WriteBatch.createNoOpBatch());
  }

  /**
   * Returns whether a drain is due soon. A flush now takes its place, and so costs no extra file.
   */
  public boolean isWriteBufferAlmostFull() {
    return store.getBlobs().isWriteBufferAlmostFull();
  }

  /** Returns whether a flush may free disk space, even if nothing was written since the last. */
  public boolean isCollectionPending() {
    return store.isCollectionPending();
  }

  /**
   * Rewrites blob files that hold any garbage, as far as the free space permits. Passes to callback
   * whether that has freed a file. One call at a time.
   */
  public void reclaimSpace(Consumer<Boolean> callback) {
    store.reclaimSpace(callback);
  }

  /**
   * Returns the cause for each group that was found damaged since the previous call, or still lacks
   * its rows. The callback of a load that finds damage never runs.
   */
  public Map<Integer, String> pollDamage() {
    return store.pollDamage();
  }

  /** If so, a flush may not have made the writes of group durable. */
  public boolean isGroupMissing(int group) {
    return store.getBlobs().getMissingGroups().contains(group);
  }

  /**
   * Replaces RocksDB's files, one of which is damaged. pollDamage then names the groups it cost.
   */
  public void repairFiles() {
    store.repairFiles();
  }

  /** Returns the size of the writes that the key-value store has not yet accepted. */
  public long getBacklogBytes() {
    return store.getBacklogBytes();
  }

  /** Starts to write the backlog now, without the delay that lets a batch grow. */
  public void submitBacklog() {
    store.submitBatch();
  }

  /** Returns a recent size of the table files and live blobs of all groups. Does not block. */
  public long estimateStoredBytes() {
    return store.estimateStoredBytes();
  }

  /** Returns false if point loads are pending and none has finished since the previous call. */
  public boolean pollLoadProgress() {
    return store.pollLoadProgress();
  }

  /** Returns the longest time for which one load has made no progress. Call it once per tick. */
  public long pollStalledLoadTicks() {
    return store.pollStalledLoadTicks();
  }

  /** Waits for running background tasks and closes the key-value store. Does not flush. */
  @Override
  public void close() {
    store.close();
  }

  private void updateBlobs(WriteBatch references) {
    for (int position = 0;
        position < references.getSizeBytes();
        position = references.getNextPosition(position)) {
      VersionedStore replica =
          replicasByGroup.get(Ints.fromByteArray(references.copyKey(position)));
      if (replica != null) {
        replica.updateBlob(references, position);
      }
    }
  }
}
