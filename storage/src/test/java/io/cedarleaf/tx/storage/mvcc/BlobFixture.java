package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.blob.BlobStore;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.kv.Checksums;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;

/** A blob store in memory. A row's key is a number, from which its value is derived. */
abstract class BlobFixture {
  static final byte[] END_KEY = {1};

  final Random random = new Random(1);
  final MemoryStore disk = new MemoryStore();
  final MemoryDirectory directory = (MemoryDirectory) disk.getBlobOptions().directory();
  final List<Long> liveRows = new ArrayList<>();
  TestEnvironment environment = new TestEnvironment(random);
  BlobStore store = new BlobStore(disk, new BackgroundTasks(environment));
  final MemoryDirectory logDirectory = new MemoryDirectory();
  long lastRow;
  long nowNanos;

  /** The record of each release is garbage in its segment. */
  int entriesPerRelease = 1;

  /** If set, values are written to it first, and most rows refer to them there. */
  WriteAheadLog log;

  TestEnvironment logEnvironment;

  void attachLog(LogDirectory target) throws IOException {
    logEnvironment = new TestEnvironment(random);
    log = WriteAheadLog.open(target, new WriteAheadLog.Options(16 << 10), logEnvironment);
    log.resetGroup(0, lastRow, 1);
    store.attachLog(log);
  }

  /** Appends the value of lastRow, releases all earlier entries, and returns its log position. */
  long appendToLog(boolean syncs) {
    var value = new UnsafeBuffer(createValue(lastRow).toByteArray());
    LogEntries.appendData(log, 0, lastRow, 1, value);
    if (lastRow % entriesPerRelease == 0) {
      log.releaseEntries(0, lastRow - 1);
    }
    if (syncs) {
      log.sync(() -> {});
      logEnvironment.runUntilIdle();
    }
    return log.findDataPosition(0, lastRow, 1);
  }

  void retireSegments() {
    log.releaseEntries(0, lastRow);
    logEnvironment.runUntilIdle();
  }

  WriteBatch createReference() {
    var batch = new WriteBatch();
    liveRows.add(++lastRow);
    assertThat(tryAddReference(batch, appendToLog(/* syncs= */ true))).isTrue();
    return batch;
  }

  boolean tryAddReference(WriteBatch batch, long logPosition) {
    byte[] key = createKey(lastRow);
    byte[] value = createValue(lastRow).toByteArray();
    int checksum = Hashing.crc32c().hashBytes(value).asInt();
    long contentHash = Checksums.computeContentHash(new UnsafeBuffer(value), 0, value.length);
    long location =
        store.referToLog(key, key.length, logPosition, value.length, checksum, contentHash);
    if (location != 0) {
      batch.addReference(key, key.length, location, value.length, checksum, contentHash);
    }
    return location != 0;
  }

  /** Adds a row. If that makes more than rowCount, deletes another and returns it. */
  long replaceRandomRow(int rowCount) {
    var batch = new WriteBatch();
    long deletedRow = 0;
    if (liveRows.size() >= rowCount) {
      deletedRow = liveRows.remove(random.nextInt(liveRows.size()));
      batch.addDelete(Table.DATA, createKey(deletedRow));
    }
    liveRows.add(++lastRow);
    if (log == null || !tryAddReference(batch, appendToLog(random.nextInt(10) > 0))) {
      batch.addPut(Table.DATA, createKey(lastRow), createValue(lastRow));
    }
    store.write(batch);
    return deletedRow;
  }

  void fillRows(int rowCount) {
    while (liveRows.size() < rowCount) {
      replaceRandomRow(rowCount);
    }
    store.flush();
  }

  void deleteAllRows() {
    store.write(new WriteBatch().addRangeDeletion(Table.DATA, createKey(0), END_KEY));
    liveRows.clear();
  }

  void restartStore() throws IOException {
    disk.crash(random);
    environment = new TestEnvironment(random);
    store = new BlobStore(disk, new BackgroundTasks(environment));
    if (log != null) {
      assertThat(logEnvironment.getFatalErrors()).isEmpty();
      logDirectory.crash(random);
      attachLog(logDirectory);
    }
  }

  void collectUntilIdle() throws IOException {
    do {
      flushAndCollect();
    } while (store.isCollectionPending());
  }

  void flushAndCollect() throws IOException {
    store.flush();
    while (runCollectionStep()) {
      environment.runUntilIdle();
    }
  }

  /** Returns whether more work remains. */
  boolean runCollectionStep() throws IOException {
    OptionalLong delayNanos = store.getCollector().runStep(nowNanos);
    nowNanos += delayNanos.orElse(0);
    return delayNanos.isPresent();
  }

  List<Long> readRows() {
    try (View snapshot = store.openSnapshot(END_KEY);
        View prefixView = store.openPrefixView()) {
      List<Long> rows = readRows(snapshot);
      for (long row : rows) {
        assertThat(prefixView.getValue(Table.DATA, createKey(row)))
            .isEqualTo(createValue(row).toByteArray());
      }
      return rows;
    }
  }

  static List<Long> readRows(View view) {
    var rows = new ArrayList<Long>();
    Cursor cursor = view.getCursor(Table.DATA);
    for (byte[] key = cursor.seek(createKey(0)); key != null; key = cursor.next()) {
      rows.add(Longs.fromByteArray(key));
      assertThat(cursor.getValue()).isEqualTo(createValue(rows.getLast()).toByteArray());
    }
    return rows;
  }

  List<String> listBlobFiles() {
    return directory.listFiles().stream().filter(name -> name.contains(".values")).toList();
  }

  long getFileBytes() {
    return directory.getCapacityBytes() - directory.getAvailableBytes();
  }

  long getLiveBytes() {
    return liveRows.stream().mapToLong(row -> createValue(row).size()).sum();
  }

  static byte[] createKey(long row) {
    return Longs.toByteArray(row);
  }

  /** Some values are inline, some exceed a chunk, and some look like a reference. */
  static ByteString createValue(long row) {
    int[] sizes = {17, 400, 5, 700, 90, 300, 0};
    byte[] value = new byte[sizes[(int) (row % sizes.length)]];
    new Random(row).nextBytes(value);
    if (value.length > 0) {
      value[0] = (byte) 0xFB;
    }
    return ByteString.copyFrom(value);
  }
}
