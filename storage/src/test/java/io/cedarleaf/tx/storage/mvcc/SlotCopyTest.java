package io.cedarleaf.tx.storage.mvcc;

import static io.cedarleaf.tx.storage.key.EncodedKey.encodeKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.SlotSet;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.proto.SliceDigest;
import io.cedarleaf.tx.storage.proto.SlicePosition;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.storage.shard.ShardStore.Head;
import io.cedarleaf.tx.storage.shard.SplitStore.Chunk;
import io.cedarleaf.tx.storage.shard.SplitStore.RowCopy;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Copies the odd slots of one group to another group in the same store. */
class SlotCopyTest {
  private static final SlotSet KEPT_SLOTS = new SlotSet(2, 0);
  private static final Key KEPT_KEY =
      Steps.key(ShardMap.createInitial(2).findPartition("p", 0), "");
  private static final Key MOVED_KEY =
      Steps.key(ShardMap.createInitial(2).findPartition("p", 1), "");
  private static final int PARENT_GROUP = 0;
  private static final int TARGET_GROUP = 2;

  private final Random random = new Random(1);
  private final TestEnvironment environment = new TestEnvironment(random);
  private final LoopStore loop = new LoopStore(new MemoryStore(), environment);
  private final ReplicaStore parent = openReplica(PARENT_GROUP);
  private final ReplicaStore target = openReplica(TARGET_GROUP);
  private final RowCopy copy = parent.openCopy(SlotSet.ALL.getMovingHalf());

  @Test
  @DetectsMutation(
      name = "split-copy-changed-rows",
      rule = "A copy reads again the rows that have changed behind its scan.")
  @DetectsMutation(
      name = "split-copy-unsubmitted-writes",
      rule = "A complete chunk has every write before its read.")
  @DetectsMutation(
      name = "split-copy-invalidates-heads",
      rule = "The record index of a new shard proves no key absent.")
  void copiesWritesAfterTheScan() {
    copyRows();
    putValue(KEPT_KEY, 1, 0);
    putValue(MOVED_KEY, 1, 0);
    copyRows();

    assertThat(listRows(target, TARGET_GROUP))
        .extracting(ExportedRow::key)
        .containsExactly(MOVED_KEY);
    assertThat(target.findHead(encodeKey(MOVED_KEY))).isNotEqualTo(Head.NEVER_WRITTEN);
  }

  @Test
  @DetectsMutation(
      name = "split-copy-deleted-rows",
      rule = "A copy repeats the deletions of its source.")
  void copiesGarbageCollection() {
    putValue(MOVED_KEY, 1, 0);
    copyRows();
    parent.putTombstone(encodeKey(MOVED_KEY), 2);
    collectGarbage(parent);
    copyRows();

    assertThat(listRows(target, TARGET_GROUP)).isEmpty();
  }

  @Test
  @DetectsMutation(
      name = "split-copy-garbage-group",
      rule = "A copied garbage list names the new shard's rows.")
  void targetCollectsGarbageFromBeforeTheCopy() {
    putValue(MOVED_KEY, 1, 0);
    putValue(MOVED_KEY, 2, 1);
    parent.writeCheckpoint(SnapshotMetadata.getDefaultInstance());
    copyRows();
    collectGarbage(target);

    assertThat(listRows(target, TARGET_GROUP))
        .extracting(ExportedRow::timestamp)
        .containsExactly(2L);
    assertThat(listRows(parent, PARENT_GROUP)).hasSize(2);
  }

  @Test
  @DetectsMutation(
      name = "split-copy-final-record-filter",
      rule = "The filter of a new shard has the copied IDs.")
  void targetFindsCopiedFinalRecord() {
    TransactionId id = TransactionIds.generateId(MOVED_KEY.getPartition(), 1, random);
    parent.putCommitRecord(id.getHigh(), id.getLow(), 1, 1);
    copyRows();

    assertThat(target.mayHaveFinalRecord(id.getHigh(), id.getLow())).isTrue();
  }

  @Test
  @DetectsMutation(
      name = "split-delete-moved-rows",
      rule = "A parent deletes the rows that it has handed over.")
  @DetectsMutation(
      name = "split-skip-moved-rows",
      rule = "No digest depends on the deletion of moved rows.")
  void deletesMovedRowsWithoutChangingTheDigest() {
    putValue(KEPT_KEY, 1, 0);
    putValue(MOVED_KEY, 1, 0);
    parent.setOwnedSlots(KEPT_SLOTS);
    SliceDigest expected = computeDigest();
    parent.deleteMovedRows();
    environment.runUntilIdle();

    assertThat(listRows(parent, PARENT_GROUP))
        .extracting(ExportedRow::key)
        .containsExactly(KEPT_KEY);
    assertThat(computeDigest()).isEqualTo(expected);
    assertThat(loop.pollMovedRowDeletion()).isTrue();
    assertThat(loop.pollMovedRowDeletion()).isFalse();
  }

  @Test
  void overflowsIfChangesAreNotRead() {
    for (int timestamp = 1; timestamp <= 5_000; timestamp++) {
      putValue(Steps.key(MOVED_KEY.getPartition(), "k".repeat(4_000)), timestamp, 0);
    }
    environment.runUntilIdle();

    assertThat(copy.hasOverflowed()).isTrue();
  }

  private ReplicaStore openReplica(int group) {
    ReplicaStore store = loop.openReplica(group);
    store.loadCheckpoint(_ -> {});
    environment.runUntilIdle();
    return store;
  }

  /** previousVersion is 0 for a new key. */
  private void putValue(Key key, long timestamp, long previousVersion) {
    parent.putValue(
        encodeKey(key),
        timestamp,
        ValueSlice.copyOf(ByteString.copyFrom(new byte[300])),
        previousVersion == 0 ? RecordKind.ABSENT : RecordKind.VALUE,
        previousVersion);
  }

  private void collectGarbage(ReplicaStore store) {
    store.writeCheckpoint(SnapshotMetadata.newBuilder().setIndex(1).build());
    store.collectGarbage(2, 2);
    environment.runUntilIdle();
  }

  /** Reads one row per chunk. */
  private void copyRows() {
    Chunk chunk;
    do {
      chunk = environment.awaitResult(done -> copy.readChunk(1, 1, done));
      target.applyCopiedRows(chunk.rows());
    } while (!chunk.isComplete());
  }

  private SliceDigest computeDigest() {
    return environment.awaitResult(
        done -> parent.computeDigest(SlicePosition.getDefaultInstance(), Long.MAX_VALUE, done));
  }

  private List<ExportedRow> listRows(ReplicaStore store, int group) {
    ReplicaStore.Export export = store.openExport();
    ByteString chunk = environment.awaitResult(done -> export.readChunk(Integer.MAX_VALUE, done));
    export.close();
    return chunk.isEmpty() ? List.of() : ExportedRow.decodeChunk(group, chunk).versions();
  }
}
