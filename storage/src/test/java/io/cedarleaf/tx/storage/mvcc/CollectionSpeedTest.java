package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.RecordKey;
import io.cedarleaf.tx.storage.key.RowKeyEncoder;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The simulated time in which the groups of a loop delete a backlog of garbage rows. */
class CollectionSpeedTest {
  private static final int GROUP_COUNT = 4;
  private static final int ROWS_PER_SECOND = 20_000;
  private static final int BACKLOG_SECONDS = 5;

  private final TestEnvironment environment = new TestEnvironment(new Random(1));
  private final AsyncStore store = new AsyncStore(new MemoryStore(), environment);

  @Test
  @DetectsMutation(
      name = "collection-yields",
      rule = "A loop that lags spreads the deletion of a backlog of garbage.")
  void spreadsABacklogWhileTheLoopLags() {
    assertThat(measureCollectionSeconds(/* backgroundSpeed= */ 0.5))
        .isGreaterThan(BACKLOG_SECONDS / 2.0);
  }

  @Test
  @DetectsMutation(
      name = "collection-outruns-writes",
      rule = "Under any overload, garbage is deleted faster than rows are written.")
  void deletesFasterThanTheLoopWrites() {
    assertThat(measureCollectionSeconds(/* backgroundSpeed= */ 0.5)).isLessThan(BACKLOG_SECONDS);
  }

  @Test
  void deletesAtOnceWhileTheLoopHasTime() {
    assertThat(measureCollectionSeconds(Double.POSITIVE_INFINITY))
        .isLessThan(BACKLOG_SECONDS / 4.0);
  }

  private double measureCollectionSeconds(double backgroundSpeed) {
    environment.setBackgroundSpeed(backgroundSpeed);
    List<GarbageCollector> collectors = new ArrayList<>();
    for (int group = 0; group < GROUP_COUNT; group++) {
      collectors.add(createBacklog(group));
    }
    // As under load, each second has a collection. The horizon is held, so it deletes nothing.
    for (int second = 0; second < 30; second++) {
      long startNanos = environment.getNowNanos();
      for (int index = 0; index < ROWS_PER_SECOND; index++) {
        store.openWrites().addPut(Table.FINAL_RECORDS, new byte[20], ByteString.EMPTY);
      }
      collectors.getFirst().collectGarbage(/* horizon= */ 1, /* tombstoneHorizon= */ 1);
      environment.runUntilIdle();
      environment.advanceMillis(1_000 - (environment.getNowNanos() - startNanos) / 1_000_000);
    }

    long startNanos = environment.getNowNanos();
    collectors.forEach(each -> each.collectGarbage(/* horizon= */ 3, /* tombstoneHorizon= */ 3));
    environment.runUntilIdle();
    assertThat(collectors).extracting(GarbageCollector::getCollectedHorizon).containsOnly(3L);
    return (environment.getNowNanos() - startNanos) / 1e9;
  }

  private GarbageCollector createBacklog(int group) {
    var collector = new GarbageCollector(new GroupKeys(group), store, environment);
    var encoder = new RowKeyEncoder(group);
    for (int index = 0; index < BACKLOG_SECONDS * ROWS_PER_SECOND / GROUP_COUNT; index++) {
      EncodedKey key = EncodedKey.encodeKey(Steps.key("k" + index, ""));
      collector.addRow(encoder.encodeRow(key, 1, RecordKey.VALUE), 2, /* blobLocation= */ 0);
    }
    collector.writeLists(/* checkpointIndex= */ 1);
    return collector;
  }
}
