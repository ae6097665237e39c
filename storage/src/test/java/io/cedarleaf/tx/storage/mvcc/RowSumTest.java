package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.RecordKey;
import io.cedarleaf.tx.storage.kv.RowFormat;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowSumTest {
  private final TestEnvironment environment = new TestEnvironment(new Random(1));
  private final MemoryStore rows = new MemoryStore();
  private final LoopStore loopStore = new LoopStore(rows, environment);
  private final ReplicaStore replica = loopStore.openReplica(0);

  @Test
  void findsRemovedRowInAnExport() {
    startWithRows(/* fileVersion= */ 2);
    rows.write(new WriteBatch().addDelete(Table.DATA, createRowKey(3, 10)));

    replica.openExport().readChunk(1 << 20, _ -> {});
    environment.runUntilIdle();

    assertThat(loopStore.pollDamage()).containsKey(0);
  }

  @Test
  void findsRevivedRowInAVerification() {
    startWithRows(/* fileVersion= */ 2);
    byte[] key = createRowKey(3, 5);
    byte[] value = RowFormat.encodeRow(Table.DATA, key, new byte[1], /* isReference= */ false);
    rows.write(new WriteBatch().addPut(Table.DATA, key, ByteString.copyFrom(value)));

    verifyAllRows();

    assertThat(loopStore.pollDamage()).containsKey(0);
  }

  @Test
  void acceptsWritesBetweenTheStepsOfAVerification() {
    startWithRows(/* fileVersion= */ 2);
    ReplicaStore.Verification verification = replica.startVerification();
    for (int index = 0;
        environment.<Long>awaitResult(callback -> verification.verifyRows(200, callback)) > 0;
        index++) {
      putValue(index % 20, 20 + index);
    }

    assertSumMatches();
  }

  /** A leader with a revived row names a version that this replica has collected. */
  @Test
  void acceptsCollectionOfAnAbsentPreviousVersion() {
    startWithRows(/* fileVersion= */ 2);
    flushRows(loopStore);
    var restarted = new LoopStore(rows, environment);
    restarted.setFileVersion(2);
    ReplicaStore follower = restarted.openReplica(0);
    follower.putValue(createKey(3), 20, ValueSlice.copyOf(ByteString.EMPTY), RecordKind.VALUE, 5);
    follower.writeCheckpoint(SnapshotMetadata.newBuilder().setIndex(2).build());
    collectGarbage(follower);

    follower.openExport().readChunk(1 << 20, _ -> {});
    environment.runUntilIdle();

    assertThat(restarted.pollDamage()).isEmpty();
  }

  @Test
  void storesTheFirstSumOnlyAtFileVersion2() {
    startWithRows(/* fileVersion= */ 1);
    collectGarbage(replica);
    flushRows(loopStore);
    try (var view = rows.openSnapshot(Ints.toByteArray(1))) {
      assertThat(view.hasRow(Table.METADATA, new GroupKeys(0).createSumKey())).isFalse();
    }

    loopStore.setFileVersion(2);
    collectGarbage(replica);
    verifyAllRows();

    assertSumMatches();
  }

  private void startWithRows(int fileVersion) {
    loopStore.setFileVersion(fileVersion);
    replica.deleteAllRows();
    for (int index = 0; index < 20; index++) {
      putValue(index, 10);
    }
    flushRows(loopStore);
  }

  private void flushRows(LoopStore store) {
    store.flush(() -> {});
    environment.runUntilIdle();
  }

  private void collectGarbage(ReplicaStore store) {
    store.collectGarbage(100, 100);
    for (int step = 0; step < 10; step++) {
      environment.runUntilIdle();
      environment.advanceMillis(100);
    }
  }

  private void verifyAllRows() {
    replica.startVerification().verifyRows(1 << 20, _ -> {});
    environment.runUntilIdle();
  }

  private void assertSumMatches() {
    Map<String, Long> counts = new HashMap<>();
    loopStore.addEventCounts(counts);
    assertThat(counts).containsEntry("row_sum_checked", 1L);
    assertThat(loopStore.pollDamage()).isEmpty();
  }

  private void putValue(int index, long timestamp) {
    replica.putValue(
        createKey(index), timestamp, ValueSlice.copyOf(ByteString.EMPTY), RecordKind.ABSENT, 0);
  }

  private static EncodedKey createKey(int index) {
    return EncodedKey.encodeKey(Steps.key("p" + index, "i"));
  }

  private static byte[] createRowKey(int index, long timestamp) {
    return RecordKey.prependGroup(0, createKey(index)).createRow(timestamp, RecordKey.VALUE);
  }
}
