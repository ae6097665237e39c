package io.cedarleaf.tx.storage.mvcc;

import static io.cedarleaf.tx.storage.key.EncodedKey.encodeKey;
import static io.cedarleaf.tx.storage.mvcc.RecordReader.MAX_SKIPPED_KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.RecordKey;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.kv.RocksResources;
import io.cedarleaf.tx.storage.kv.RocksStore;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.PerfLevel;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Counts the deletion markers that RocksDB passes for one page of a scan. All rows stay in the
 * memtable, so no background compaction can change the count.
 */
class DeletionMarkerScanTest {
  private static final String PARTITION = "p";
  private static final int ROW_COUNT = 10 * MAX_SKIPPED_KEY_COUNT;
  private static final int MAX_MARKER_COUNT = 3 * MAX_SKIPPED_KEY_COUNT;
  private static final long HORIZON = ROW_COUNT + 1;

  private final TestEnvironment environment = new TestEnvironment(new Random(1));
  private final RocksResources resources = new RocksResources(256 << 20);
  private final ScanRequest.Builder scan =
      ScanRequest.newBuilder().setPartition(PARTITION).setSnapshot(HORIZON);

  @TempDir private Path directory;
  @TempDir private Path counterDirectory;
  private RocksStore rows;
  private LoopStore loopStore;
  private ReplicaStore store;

  @BeforeEach
  void openStore() throws IOException {
    rows = RocksStore.open(directory, resources);
    loopStore = new LoopStore(omitFlushes(rows), environment);
    store = loopStore.openReplica(1);
  }

  @AfterEach
  void closeStore() {
    loopStore.close();
    resources.close();
  }

  @Test
  @DetectsMutation(name = "gap-skipping", rule = "A cursor seeks past a known run of markers.")
  @DetectsMutation(
      name = "collection-records-gap",
      rule = "A collection records its markers as a gap, before any read meets them.")
  void scanPassesFewMarkersOfCollectedKeys() throws RocksDBException {
    for (int index = 0; index < ROW_COUNT; index++) {
      store.putTombstone(encodeKey(Steps.key(PARTITION, "key" + index)), 1);
    }
    collectGarbage();

    long markerCount = countPassedMarkers();

    assertThat(markerCount).as("passed markers").isLessThan(MAX_MARKER_COUNT);
  }

  @Test
  void reverseScanPassesFewMarkersOfCollectedAdds() throws RocksDBException {
    EncodedKey counter = encodeKey(Steps.key(PARTITION, "counter"));
    for (int timestamp = 1; timestamp <= ROW_COUNT; timestamp++) {
      store.putDelta(counter, timestamp, 0, timestamp, 1);
    }
    store.foldCounter(counter, ROW_COUNT, ROW_COUNT);
    collectGarbage();
    scan.setReverse(true);

    long markerCount = countPassedMarkers();

    assertThat(markerCount).as("passed markers").isLessThan(MAX_MARKER_COUNT);
  }

  @Test
  void scanAfterRestartPassesMarkersOnce() throws RocksDBException {
    writeMarkers();
    // The base cursor passes the markers although this row, which is only buffered, precedes them.
    store.putDelta(encodeKey(Steps.key(PARTITION, "a")), 1, 0, 1, 1);
    assertThat(countPassedMarkers()).isGreaterThanOrEqualTo(ROW_COUNT);

    store.putDelta(encodeKey(Steps.key(PARTITION, "z")), 1, 0, 1, 1);
    assertThat(countPassedMarkers()).isZero();
    drainWriteBuffer();
    assertThat(countPassedMarkers()).isZero();
  }

  @Test
  @DetectsMutation(
      name = "storage-iterator-upper-bound",
      rule = "A read of one key passes no marker of another.")
  void readOfAbsentKeyPassesNoMarkers() throws RocksDBException {
    writeMarkers();
    var read = ReadRequest.newBuilder().addKeys(Steps.key(PARTITION, "a")).setSnapshot(HORIZON);

    assertThat(countPassedMarkers(done -> store.readRecords(read.build(), 0, 60_000, done)))
        .isZero();
  }

  /** Leaves markers of which the store knows nothing, as after a restart. */
  private void writeMarkers() {
    var deletes = new WriteBatch();
    for (int index = 0; index < ROW_COUNT; index++) {
      var key = RecordKey.encodeKey(1, Steps.key(PARTITION, "key" + index));
      deletes.addDelete(Table.DATA, key.createRow(1, RecordKey.VALUE));
    }
    rows.write(deletes);
  }

  private void collectGarbage() {
    store.writeCheckpoint(SnapshotMetadata.newBuilder().setIndex(1).build());
    drainWriteBuffer();
    store.collectGarbage(HORIZON, HORIZON);
    environment.runUntilIdle();
    drainWriteBuffer();
  }

  private void drainWriteBuffer() {
    loopStore.flush(() -> {});
    environment.runUntilIdle();
  }

  private static KeyValueStore omitFlushes(KeyValueStore base) {
    return Reflection.newProxy(
        KeyValueStore.class,
        (_, method, arguments) ->
            method.getName().equals("flush") ? null : method.invoke(base, arguments));
  }

  private long countPassedMarkers() throws RocksDBException {
    return countPassedMarkers(done -> store.scanRecords(scan.build(), 60_000, done));
  }

  /** RocksDB counts for each thread across its databases, and the store's loads run on this one. */
  private long countPassedMarkers(Consumer<Consumer<Response>> load) throws RocksDBException {
    try (RocksDB database = RocksDB.open(counterDirectory.toString())) {
      database.setPerfLevel(PerfLevel.ENABLE_COUNT);
      database.getPerfContext().reset();
      Response response = environment.awaitResult(load);
      assertThat(response.hasReadResult()).as("%s", response).isTrue();
      return database.getPerfContext().getInternalDeleteSkippedCount();
    }
  }
}
