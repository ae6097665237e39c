package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.storage.shard.PendingRanges;
import io.cedarleaf.tx.storage.shard.PendingRanges.DeletedRange;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scans and range checks that seek past the keys which earlier ones have passed. */
class KeySummaryTest {
  private static final String PARTITION = "p";
  private static final int TIMEOUT_MILLIS = 60_000;

  private final Random random = new Random(1);
  private final TestEnvironment environment = new TestEnvironment(random);
  private final MemoryStore rows = new MemoryStore();
  private final LoopStore loopStore = new LoopStore(rows, environment);
  private ReplicaStore store = loopStore.openReplica(1);

  /** For each item, whether it exists after the write at each timestamp. */
  private final NavigableMap<String, NavigableMap<Long, Boolean>> history = new TreeMap<>();

  private long timestamp = 1;

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  @DetectsMutation(name = "summary-skipping", rule = "A query seeks past summarized keys.")
  void secondScanPassesFewKeys(boolean isWatch, boolean isReverse) {
    int keyCount = 5_000;
    writeRun(1, keyCount, /* exists= */ isWatch);
    long since = timestamp;
    int changedIndex = isReverse ? 0 : keyCount;
    writeRun(changedIndex, changedIndex + 1, /* exists= */ true);
    var scan = createScan("", "", timestamp).setChangedSince(isWatch ? since : 0);
    scanItems(scan.setReverse(isReverse));
    drainWrites();
    long initialMoveCount = rows.getCursorMoveCount();

    assertThat(scanItems(scan)).containsExactly(formatItem(changedIndex));

    assertThat(rows.getCursorMoveCount() - initialMoveCount).isLessThan(20);
  }

  @Test
  void firstScanAfterRestartPassesFewDeletedKeys() {
    int keyCount = 5_000;
    writeRun(0, keyCount, /* exists= */ false);
    writeRun(keyCount, keyCount + 1, /* exists= */ true);
    scanItems(createScan("", "", timestamp));
    drainWrites();
    store = new LoopStore(rows, environment).openReplica(1);
    environment.runUntilIdle();
    long initialMoveCount = rows.getCursorMoveCount();

    assertThat(scanItems(createScan("", "", timestamp))).containsExactly(formatItem(keyCount));

    long moveCount = rows.getCursorMoveCount() - initialMoveCount;
    KnownBug.expectFailure(
        "H319",
        "cursor moves",
        () -> assertThat(moveCount).as("cursor moves").isLessThan(keyCount / 2));
  }

  @Test
  @DetectsMutation(
      name = "summary-pending-range",
      rule = "A summary of records does not hide their range deletion.")
  void checkFindsRangeDeletionOfSummarizedKeys() {
    writeRun(0, 10, /* exists= */ true);
    assertThat(findWrite("", "", timestamp)).isEmpty();
    // The first key is outside the deletion, so the check starts to skip before it meets a mask.
    store.setPendingRanges(
        new PendingRanges(
            ImmutableList.of(new DeletedRange(createRange(formatItem(5), ""), timestamp + 1))));

    assertThat(findWrite("", "", timestamp)).contains(formatItem(5));
  }

  @Test
  @DetectsMutation(name = "span-put-in-summary", rule = "A put ends the summary of its key.")
  @DetectsMutation(
      name = "summary-timestamp",
      rule = "A query passes the keys of a summary that is newer than its timestamp.")
  @DetectsMutation(name = "summary-records", rule = "A plain scan skips only tombstones.")
  void queriesMatchHistory() {
    int keyCount = 60;
    for (int round = 0; round < 5_000; round++) {
      if (random.nextInt(8) == 0) {
        boolean exists = random.nextBoolean();
        int first = random.nextInt(keyCount);
        writeRun(first, Math.min(keyCount, first + 1 + random.nextInt(exists ? 6 : 20)), exists);
      }
      int startIndex = random.nextInt(keyCount);
      String start = formatItem(startIndex);
      String end = formatItem(random.nextInt(startIndex, keyCount) + 1);
      long snapshot = Math.max(1, timestamp - random.nextInt(3));
      long since = random.nextBoolean() ? 0 : Math.max(1, snapshot - random.nextInt(6));
      boolean isReverse = random.nextBoolean();
      var scan = createScan(start, end, snapshot).setLimit(1 + random.nextInt(10));

      List<String> expected = listItems(start, end, since, snapshot);
      assertThat(scanItems(scan.setChangedSince(since).setReverse(isReverse)))
          .isEqualTo(isReverse ? expected.reversed() : expected);
      assertThat(findWrite(start, end, snapshot))
          .isEqualTo(listItems(start, end, snapshot, timestamp).stream().findFirst());
    }
  }

  /** Returns the items that were written after since, or that exist if that is 0. */
  private List<String> listItems(String start, String end, long since, long snapshot) {
    List<String> items = new ArrayList<>();
    history
        .subMap(start, end)
        .forEach(
            (item, writes) -> {
              Map.Entry<Long, Boolean> write = writes.floorEntry(snapshot);
              if (write != null && (since == 0 ? write.getValue() : write.getKey() > since)) {
                items.add(item);
              }
            });
    return items;
  }

  /** The even keys are counters, and the odd ones logs, whose deletions have start rows. */
  private void writeRun(int firstIndex, int endIndex, boolean exists) {
    timestamp++;
    for (int index = firstIndex; index < endIndex; index++) {
      EncodedKey key = EncodedKey.encodeKey(Steps.key(PARTITION, formatItem(index)));
      if (index % 2 == 0 && exists) {
        store.putDelta(key, timestamp, 0, timestamp, 1);
      } else if (index % 2 == 0) {
        store.putTombstone(key, timestamp);
      } else if (exists) {
        store.putLogEntry(key, timestamp, 0, timestamp, 0, ValueSlice.copyOf(ByteString.EMPTY));
      } else {
        store.putLogTombstone(key, timestamp);
      }
      history.computeIfAbsent(formatItem(index), _ -> new TreeMap<>()).put(timestamp, exists);
    }
    environment.runUntilIdle();
  }

  private void drainWrites() {
    loopStore.flush(() -> {});
    environment.runUntilIdle();
  }

  private List<String> scanItems(ScanRequest.Builder scan) {
    List<String> items = new ArrayList<>();
    do {
      ReadResult page =
          environment
              .<Response>awaitResult(done -> store.scanRecords(scan.build(), TIMEOUT_MILLIS, done))
              .getReadResult();
      page.getRecordsList().forEach(record -> items.add(record.getKey().getItem()));
      scan.setCursor(page.getCursor());
    } while (!scan.getCursor().isEmpty());
    return items;
  }

  private Optional<String> findWrite(String start, String end, long snapshot) {
    Optional<KeyRecord> write =
        environment.awaitResult(
            done -> store.findWriteSince(createRange(start, end), snapshot, TIMEOUT_MILLIS, done));
    return write.map(record -> record.getKey().getItem());
  }

  private static ScanRequest.Builder createScan(String start, String end, long snapshot) {
    return ScanRequest.newBuilder()
        .setPartition(PARTITION)
        .setStart(start)
        .setEnd(end)
        .setSnapshot(snapshot);
  }

  private static KeyRange createRange(String start, String end) {
    return KeyRange.of(ItemRange.ofBounds(PARTITION, start, end));
  }

  private static String formatItem(int index) {
    return "%05d".formatted(index);
  }
}
