package io.cedarleaf.tx.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.shard.CachedRow;
import io.cedarleaf.tx.storage.shard.ShardStore.Head;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.HashMap;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Large values, as a record index serves them. */
class ValueCacheTest {
  private static final int CACHE_BYTES = 4 << 20;

  private final Random random = new Random(1);
  private RecordIndex index = createIndex(CACHE_BYTES);

  @Test
  void returnsOnlyTheNewestBytesAndStaysWithinItsLimit() {
    var valuesByKey = new HashMap<Integer, ByteString>();
    var previousValuesByKey = new HashMap<Integer, ByteString>();
    var versionsByKey = new HashMap<Integer, Integer>();
    for (int version = 1; version <= 5_000; version++) {
      int key = random.nextInt(1_000);
      versionsByKey.put(key, version);
      previousValuesByKey.put(key, valuesByKey.get(key));
      valuesByKey.put(key, putValue(key, version, 300 + random.nextInt(1 << random.nextInt(18))));
    }

    long cachedBytes = 0;
    for (var entry : valuesByKey.entrySet()) {
      ByteString value = findValue(entry.getKey());
      assertThat(value).isIn(entry.getValue(), null);
      cachedBytes += value == null ? 0 : value.size();
      ByteString expectedPrevious = previousValuesByKey.get(entry.getKey());
      if (expectedPrevious != null) {
        ByteString previous = findValue(entry.getKey(), versionsByKey.get(entry.getKey()) - 1);
        assertThat(previous).isIn(expectedPrevious, null);
        cachedBytes += previous == null ? 0 : previous.size();
      }
    }
    assertThat(cachedBytes).isBetween(CACHE_BYTES * 3L / 4, (long) CACHE_BYTES);
  }

  @Test
  void keepsNearlyAllNotesThatFitHoweverOftenOthersAreOverwritten() {
    int noteCount = CACHE_BYTES * 3 / 4 / 2_048;
    IntStream.range(0, noteCount).forEach(key -> putValue(key, 1, 2_048));
    IntStream.range(2, 20_000).forEach(version -> putValue(random.nextInt(100), version, 2_048));

    assertThat(IntStream.range(0, noteCount).filter(key -> findValue(key) == null).count())
        .isLessThan(noteCount / 100);
  }

  @Test
  void forgetsAValueThatATooLargeOneOfTheSameVersionReplaces() {
    putValue(0, 1, 2_000);
    putValue(0, 1, ValueCache.MAX_VALUE_BYTES + 1);

    assertThat(findValue(0)).isNull();
  }

  @Test
  @DetectsMutation(
      name = "storage-value-cache-namespace",
      rule = "A load from a replaced store does not fill the cache.")
  void forgetsTheValuesAndLoadsOfAStoreThatIsReplaced() {
    ByteString value = putValue(0, 1, 2_000);
    Consumer<ReadResult> earlierLoad = index.startValueLoad();
    index.clear(/* storeIsEmpty= */ false);
    index.addHead(EncodedKey.encodeKey(createKey(0)), new Head(RecordKind.VALUE, 1, 0, 0));
    earlierLoad.accept(createResult(1, value));

    assertThat(findValue(0)).isNull();
    index.startValueLoad().accept(createResult(1, value));
    assertThat(findValue(0)).isEqualTo(value);
  }

  @Test
  @DetectsMutation(
      name = "storage-value-cache-load",
      rule = "A loaded value enters the cache only for its own version.")
  void keepsTheNewestValueWhenAnOlderOneIsLoaded() {
    ByteString oldValue = putValue(0, 1, 2_000);
    ByteString newValue = putValue(0, 2, 2_000);
    index.startValueLoad().accept(createResult(1, oldValue));

    assertThat(findValue(0)).isEqualTo(newValue);
    assertThat(findValue(0, /* snapshot= */ 1)).isEqualTo(oldValue);
  }

  @Test
  @DetectsMutation(
      name = "storage-value-cache-version",
      rule = "The cache serves no value whose slot it has evicted.")
  void returnsNoOtherVersionThatHasTakenTheSlotOfAnEvictedOne() {
    index = createIndex(/* cacheBytes= */ 1_100);
    putValue(0, 1, 900);
    ByteString newValue = putValue(0, 2, 900);

    assertThat(findValue(0, /* snapshot= */ 1)).isNull();
    assertThat(findValue(0)).isEqualTo(newValue);
  }

  private static RecordIndex createIndex(long cacheBytes) {
    return new RecordIndex(
        new MemoryBudget(() -> 64 << 20, /* poisonsMemory= */ true),
        new ValueCache(() -> cacheBytes));
  }

  private ByteString putValue(int key, long version, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    ByteString value = ByteString.copyFrom(bytes);
    index.putValue(EncodedKey.encodeKey(createKey(key)), version, ValueSlice.copyOf(value));
    return value;
  }

  private ByteString findValue(int key) {
    return findValue(key, Long.MAX_VALUE);
  }

  private ByteString findValue(int key, long snapshot) {
    CachedRow row = index.findNewestRow(EncodedKey.encodeKey(createKey(key)), snapshot);
    if (row == null) {
      return null;
    }
    assertThat(row.getKind()).isEqualTo(RecordKind.VALUE);
    return row.getValue().toByteString();
  }

  private static ReadResult createResult(long version, ByteString value) {
    return ReadResult.newBuilder()
        .addRecords(
            KeyRecord.newBuilder()
                .setKey(createKey(0))
                .setKind(RecordKind.VALUE)
                .setVersion(Versions.ofTimestamp(version))
                .setValue(value))
        .build();
  }

  private static Key createKey(int number) {
    return Steps.key("note/" + number, "");
  }
}
