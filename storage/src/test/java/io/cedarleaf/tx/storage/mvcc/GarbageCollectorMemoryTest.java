package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.RecordKey;
import io.cedarleaf.tx.storage.key.RowKeyEncoder;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GarbageCollectorMemoryTest {
  private final GroupKeys keys = new GroupKeys(1);

  @Test
  void retainsLittleOfManyLongKeys() {
    var environment = new TestEnvironment(new Random(1));
    var store = new AsyncStore(new MemoryStore(), environment);
    var collector = new GarbageCollector(keys, store, environment);
    var encoder = new RowKeyEncoder(1);
    for (int index = 0; index < 2_000; index++) {
      EncodedKey key = EncodedKey.encodeKey(Steps.key("k".repeat(3_990) + index, ""));
      collector.addRow(encoder.encodeRow(key, 1, RecordKey.VALUE), 2, /* blobLocation= */ 0);
    }
    collector.writeLists(/* checkpointIndex= */ 1);
    collector.collectGarbage(/* horizon= */ 3, /* tombstoneHorizon= */ 3);
    environment.runUntilIdle();

    assertThat(collector.getRetainedBytes()).isBetween(32L << 10, 192L << 10);
  }

  @Test
  void keepsLocationsWithinTheirLimitUntilTheirGroupIsRemoved() {
    var locations = new GarbageLocations(() -> 8 << 20);
    for (int round = 0; round < 2; round++) {
      IntStream.range(0, 200)
          .forEach(index -> locations.addLocations(createListKey(index), new long[1024]));
      assertThat(locations.removeLocations(createListKey(125))).isNotNull();
      assertThat(locations.removeLocations(createListKey(128))).isNull();

      locations.removeGroup(keys);
      assertThat(locations.removeLocations(createListKey(0))).isNull();
    }
  }

  private byte[] createListKey(int index) {
    return keys.createGarbageKey(1, 1, index);
  }
}
