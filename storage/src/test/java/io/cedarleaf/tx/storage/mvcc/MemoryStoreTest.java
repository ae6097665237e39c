package io.cedarleaf.tx.storage.mvcc;

import static io.cedarleaf.tx.storage.key.EncodedKey.encodeKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.shard.ChangeRows;
import io.cedarleaf.tx.storage.shard.ShardStore;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class MemoryStoreTest extends StoreContractTest {
  private static final long SECOND = 4_096_000_000L;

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
    for (long seconds = 10_000; seconds > 0; seconds--) {
      putChangeRow(seconds * SECOND);
    }
    collectAllGarbage(9_998 * SECOND);

    ChangeRows remaining = loadChangeRows(EntryPositions.START, 9_999 * SECOND, 1 << 20);
    assertThat(remaining.rows())
        .extracting(ChangeRows.Row::position)
        .containsExactly(createPosition(9_999 * SECOND));
    assertThat(remaining.next()).isEqualTo(createPosition(10_000 * SECOND));
  }

  @Test
  void searchesNoChangeRowAgainAtTheSameHorizon() {
    putChangeRow(2 * SECOND);
    collectAllGarbage(SECOND);

    long startCount = disk.getCursorMoveCount();
    collectAllGarbage(SECOND);
    long repeatedCount = disk.getCursorMoveCount() - startCount;
    collectAllGarbage(SECOND + 1);
    long advancedCount = disk.getCursorMoveCount() - startCount - repeatedCount;

    assertThat(repeatedCount).isLessThan(advancedCount);
  }

  @Test
  void returnsChangeRowsOnceAndInOrder() {
    var random = new Random(1);
    List<Long> timestamps =
        LongStream.range(0, 3_000)
            .mapToObj(index -> index * SECOND / 3_000 + random.nextLong(1, SECOND / 4))
            .toList();
    timestamps.forEach(this::putChangeRow);
    timestamps.subList(1_000, 2_000).forEach(this::putChangeRow);

    List<EntryPosition> positions = new ArrayList<>();
    for (EntryPosition start = EntryPositions.START; start != null; ) {
      ChangeRows page = loadChangeRows(start, Long.MAX_VALUE, 10_000);
      page.rows().forEach(row -> positions.add(row.position()));
      start = page.next();
    }

    assertThat(positions)
        .isEqualTo(timestamps.stream().sorted().map(MemoryStoreTest::createPosition).toList());
  }

  @Test
  @DetectsMutation(
      name = "feed-serial-rows",
      rule = "A loop holds the change rows of one task at a time before they are charged.")
  @DetectsMutation(
      name = "feed-task-bytes",
      rule = "A task starts no further load of change rows after a large result.")
  void loadsChangeRowsOnlyAfterThePreviousCallback() {
    var largeRow = new UnsafeBuffer(new byte[1 << 20]);
    store.putChangeRow(SECOND, -1, SECOND, largeRow, largeRow.capacity());
    List<Integer> rowCounts = new ArrayList<>();
    for (boolean isAwaited : List.of(true, true, false, true)) {
      store.loadChangeRows(
          EntryPositions.START,
          Long.MAX_VALUE,
          /* sizeBytes= */ 2 << 20,
          () -> isAwaited,
          page -> {
            rowCounts.add(page.rows().size());
            putChangeRow(SECOND + rowCounts.size());
          });
    }
    environment.runUntilIdle();

    assertThat(rowCounts).containsExactly(1, 2, 3);
  }

  @Test
  void waitingLoadsOfSmallChangeRowsShareOneTask() {
    putChangeRow(SECOND);
    List<Integer> rowCounts = new ArrayList<>();
    for (int count = 0; count < 4; count++) {
      store.loadChangeRows(
          EntryPositions.START,
          Long.MAX_VALUE,
          /* sizeBytes= */ 1 << 20,
          () -> true,
          page -> {
            rowCounts.add(page.rows().size());
            putChangeRow(SECOND + rowCounts.size());
          });
    }
    environment.runUntilIdle();

    assertThat(rowCounts).containsExactly(1, 2, 2, 2);
  }

  @Test
  @DetectsMutation(
      name = "feed-newest-load",
      rule = "A long queue of change row loads serves the calls that can still end in time.")
  void startsTheNewestChangeRowLoadAfterALongWait() {
    List<Integer> finishedIndexes = new ArrayList<>();
    for (int loadIndex : List.of(0, 1, 2, 3)) {
      store.loadChangeRows(
          EntryPositions.START,
          Long.MAX_VALUE,
          /* sizeBytes= */ 1 << 20,
          () -> loadIndex != 2,
          _ -> finishedIndexes.add(loadIndex));
    }
    environment.advanceMillis(2_000);
    environment.runUntilIdle();

    assertThat(finishedIndexes).containsExactly(0, 3, 1);
  }

  private void putChangeRow(long timestamp) {
    var content = new UnsafeBuffer(new byte[ChangeRows.VALUE_SIZE_BYTES]);
    store.putChangeRow(timestamp, -1, timestamp, content, content.capacity());
  }

  private ChangeRows loadChangeRows(EntryPosition start, long maxTimestamp, int sizeBytes) {
    return environment.awaitResult(
        callback -> store.loadChangeRows(start, maxTimestamp, sizeBytes, () -> true, callback));
  }

  private static EntryPosition createPosition(long timestamp) {
    return EntryPositions.of(timestamp, TransactionIds.createId(-1, timestamp), 0);
  }
}
