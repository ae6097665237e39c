package io.cedarleaf.tx.storage.mvcc;

import static io.cedarleaf.tx.storage.key.EncodedKey.encodeKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.shard.ChangeRows;
import io.cedarleaf.tx.storage.shard.ShardStore;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class MemoryStoreTest extends StoreContractTest {
  private final MemoryStore disk = new MemoryStore();

  @Override
  KeyValueStore openAfterCrash() {
    disk.crash(random);
    return disk;
  }

  @Test
  void treatsFailedWriteAsFatal() {

    var results = new ArrayList<Object>();
    disk.setFull(true);
    store.foldCounter(encodeKey(Steps.key("p", "")), 1, 1);
    loopStore.flush(() -> results.add("flushed"));
    environment.runUntilIdle();
    disk.setFull(false);
    store.foldCounter(encodeKey(Steps.key("p", "")), 2, 2);
    store.loadHead(encodeKey(Steps.key("p", "")), results::add);
    loopStore.flush(() -> results.add("flushed"));
    environment.runUntilIdle();
    assertThat(results).isEmpty();
    assertThat(environment.getFatalErrors()).hasSize(1);
    assertThat(loopStore.getBacklogBytes()).isPositive();
  }

  @Test
  @DetectsMutation(
      name = "index-write-during-load",
      rule = "A head is read again if its key was written during the read.")
  void loadedHeadIncludesExactlyTheWritesBeforeItsCallback() {
    EncodedKey key = encodeKey(KEY);
    var addCount = new AtomicLong();
    for (int round = 0; round < 200; round++) {
      store.invalidateHeads();
      long missedAddCount =
          environment.awaitResult(
              done -> {
                store.loadHead(key, head -> done.accept(addCount.get() - head.total()));
                environment.runTasks(random.nextInt(5));
                store.putDelta(key, addCount.incrementAndGet(), 1, 2, /* amount= */ 1);
              });
      assertThat(missedAddCount).isZero();
      assertThat(store.findHead(key).total()).isEqualTo(addCount.get());
    }
  }

  @Test
  @DetectsMutation(name = "index-install", rule = "Installed rows make the index incomplete.")
  void installedKeyIsNotReportedAbsent() {
    store.putDelta(encodeKey(KEY), 5, 1, 2, /* amount= */ 1);
    ReplicaStore.Export export = store.openExport();
    ByteString chunk = environment.awaitResult(done -> export.readChunk(1 << 20, done));
    export.close();
    store.deleteAllRows();
    assertThat(store.findHead(encodeKey(KEY))).isEqualTo(ShardStore.Head.NEVER_WRITTEN);

    store.installChunk(chunk);

    assertThat(store.findHead(encodeKey(KEY))).isNull();
  }

  @Test
  @DetectsMutation(
      name = "feed-erase-change-rows",
      rule = "Garbage collection deletes the change rows up to the horizon.")
  void collectsChangeRowsUpToTheHorizon() {
    var content = new UnsafeBuffer(new byte[ChangeRows.VALUE_SIZE_BYTES]);
    for (int timestamp = 10_000; timestamp > 0; timestamp--) {
      store.putChangeRow(timestamp, -1, timestamp, content, content.capacity());
    }
    collectAllGarbage(9_998);

    ChangeRows remaining =
        environment.awaitResult(
            callback -> store.loadChangeRows(EntryPositions.START, 9_999, 1 << 20, callback));
    assertThat(remaining.rows())
        .extracting(ChangeRows.Row::position)
        .containsExactly(EntryPositions.of(9_999, TransactionIds.createId(-1, 9_999), 0));
    assertThat(remaining.next())
        .isEqualTo(EntryPositions.of(10_000, TransactionIds.createId(-1, 10_000), 0));
  }
}
