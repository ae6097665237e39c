package io.cedarleaf.tx.storage.index;

import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.shard.CachedRow;
import io.cedarleaf.tx.storage.shard.ShardStore.Head;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordIndexTest {
  private record Row(RecordKind kind, long timestamp, long id, long amount, ByteString value) {}

  private static final Comparator<Row> NEWEST_FIRST =
      comparingLong(Row::timestamp)
          .thenComparing(row -> row.kind() != RecordKind.ABSENT)
          .thenComparing(Row::id, Long::compareUnsigned)
          .reversed();

  private final Random random = new Random(1);
  private final Map<EncodedKey, List<Row>> rowsByKey = new HashMap<>();

  @ParameterizedTest(name = "budgetBytes={0}")
  @ValueSource(ints = {0, 3000, 1 << 20})
  @DetectsMutation(
      name = "index-evicted-predecessor",
      rule = "A key that returns to the index loses its previous version.")
  @DetectsMutation(
      name = "index-eviction",
      rule = "After an eviction, a missing entry no longer proves that a key is absent.")
  @DetectsMutation(
      name = "index-late-add",
      rule = "An add below the newest version discards the previous version.")
  @DetectsMutation(
      name = "index-late-append",
      rule = "An append indexes an unknown log only if it is above every missing version.")
  void matchesModelWithLateWritesAndEvictions(int budgetBytes) {
    RecordIndex index = createIndex(budgetBytes);
    int hitCount = 0;
    for (int round = 0; round < 20_000; round++) {
      EncodedKey key = createKey(random.nextInt(1 + random.nextInt(30)));
      if (index.findHead(key) == null && random.nextBoolean()) {
        List<Row> record = getRecord(key, Long.MAX_VALUE);
        Row newest = record.getFirst();
        index.addHead(key, new Head(newest.kind(), newest.timestamp(), sumAmounts(record), 0));
      } else {
        writeRandomRow(index, key);
      }
      long version = getRecord(key, Long.MAX_VALUE).getFirst().timestamp();
      long snapshot = Math.max(0, version - random.nextInt(4));
      CachedRow row = index.findNewestRow(key, snapshot);
      if (row != null) {
        hitCount++;
        checkRow(row, getRecord(key, snapshot));
      }
    }
    assertThat(hitCount).isGreaterThan(1000);
  }

  @Test
  void keepsEveryKeyAcrossSplitsWithinItsBudget() {
    RecordIndex index = createIndex(64 << 20);
    int keyCount = 200_000;
    for (int pass = 0; pass < 5; pass++) {
      index.clear(/* storeIsEmpty= */ true);
      for (int number = 1; number <= keyCount; number++) {
        index.putTombstone(createKey(number), number);
      }
    }
    for (int number = 0; number <= keyCount; number++) {
      assertThat(index.findHead(createKey(number)).version()).isEqualTo(number);
    }
  }

  @Test
  void namesOnlyTheBlobOfTheReplacedVersion() {
    RecordIndex index = createIndex(1 << 20);
    EncodedKey key = createKey(0);
    index.putBlob(key, 5, ValueSlice.copyOf(ByteString.EMPTY), /* location= */ 100);
    index.updateBlob(key, 5, /* location= */ 200);
    index.updateBlob(key, 4, /* location= */ 300);
    index.putBlob(key, 6, ValueSlice.copyOf(ByteString.EMPTY), /* location= */ 400);

    assertThat(index.findReplacedBlob(5)).isEqualTo(200);
    assertThat(index.findReplacedBlob(4)).isZero();
  }

  private void writeRandomRow(RecordIndex index, EncodedKey key) {
    List<Row> record = getRecord(key, Long.MAX_VALUE);
    RecordKind kind = record.getFirst().kind();
    long version = record.getFirst().timestamp();
    long timestamp = Math.max(record.getLast().timestamp(), version + random.nextInt(-2, 4));
    if (!isCumulative(kind) || random.nextInt(8) == 0) {
      kind = RecordKind.forNumber(random.nextInt(4));
      timestamp = version + random.nextInt(1, 4);
      if (kind != RecordKind.VALUE) {
        index.putTombstone(key, timestamp);
        rowsByKey.get(key).add(new Row(RecordKind.ABSENT, timestamp, 0, 0, ByteString.EMPTY));
      }
    }
    byte[] bytes = new byte[random.nextInt(1 + random.nextInt(400))];
    random.nextBytes(bytes);
    var row =
        new Row(kind, timestamp, random.nextLong(), random.nextInt(), ByteString.copyFrom(bytes));
    rowsByKey.get(key).add(row);
    switch (kind) {
      case VALUE -> index.putValue(key, timestamp, ValueSlice.copyOf(row.value()));
      case COUNTER -> index.putDelta(key, timestamp, row.amount());
      case LOG -> index.putLogEntry(key, timestamp, 1, row.id(), 2, ValueSlice.copyOf(row.value()));
      default -> {}
    }
  }

  /** Returns the rows that make up the record at snapshot, the newest first. */
  private List<Row> getRecord(EncodedKey key, long snapshot) {
    var origin = new Row(RecordKind.ABSENT, 0, 0, 0, ByteString.EMPTY);
    List<Row> rows = rowsByKey.computeIfAbsent(key, _ -> new ArrayList<>(List.of(origin)));
    rows.sort(NEWEST_FIRST);
    List<Row> visible = rows.stream().filter(row -> row.timestamp() <= snapshot).toList();
    RecordKind kind = visible.getFirst().kind();
    return isCumulative(kind)
        ? visible.stream().takeWhile(row -> row.kind() == kind).toList()
        : visible.subList(0, 1);
  }

  private static void checkRow(CachedRow row, List<Row> record) {
    Row expected = record.getFirst();
    assertThat(row.getKind()).isEqualTo(expected.kind());
    assertThat(row.getTimestamp()).isEqualTo(expected.timestamp());
    if (expected.kind() == RecordKind.COUNTER) {
      assertThat(row.getTotal()).isEqualTo(sumAmounts(record));
    } else if (expected.kind() != RecordKind.ABSENT) {
      assertThat(row.getValue().toByteString()).isEqualTo(expected.value());
    }
    if (expected.kind() == RecordKind.LOG) {
      assertThat(row.getIdLow()).isEqualTo(expected.id());
      assertThat(row.hasOlderEntry).isEqualTo(record.size() > 1);
    }
  }

  private static boolean isCumulative(RecordKind kind) {
    return kind == RecordKind.COUNTER || kind == RecordKind.LOG;
  }

  private static long sumAmounts(List<Row> record) {
    return record.stream()
        .filter(row -> row.kind() == RecordKind.COUNTER)
        .mapToLong(Row::amount)
        .sum();
  }

  private static EncodedKey createKey(int number) {
    return EncodedKey.encodeKey(Steps.key("partition", Integer.toString(number)));
  }

  private static RecordIndex createIndex(long budgetBytes) {
    var index =
        new RecordIndex(
            new MemoryBudget(() -> budgetBytes, /* poisonsMemory= */ true),
            new ValueCache(() -> budgetBytes));
    index.clear(/* storeIsEmpty= */ true);
    return index;
  }
}
