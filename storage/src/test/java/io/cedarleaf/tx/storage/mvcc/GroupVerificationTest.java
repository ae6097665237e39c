package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.kv.BufferedStore;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.kv.RocksResources;
import io.cedarleaf.tx.storage.kv.RocksStore;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A range grows faster than the verification reads. */
class GroupVerificationTest {
  private static final int GROUP = 1;
  private static final int KEY_BYTES = 20;
  private static final int OLD_ROWS_PER_RANGE = 25;
  private static final int MAX_STEP_COUNT = 50_000;

  /** An old row has one byte more, so the remainder of the total size counts the old rows. */
  private static final int NEW_ROW_BYTES = 256;

  /** The rows of table whose keys start with GROUP and type. Final records have no type. */
  private record Range(Table table, int type) {}

  private static final Range CHANGE_ROWS = new Range(Table.METADATA, GroupKeys.CHANGE_ROW);
  private static final Range FINAL_RECORDS = new Range(Table.FINAL_RECORDS, 0);
  private static final List<Range> RANGES =
      List.of(
          new Range(Table.METADATA, 0),
          CHANGE_ROWS,
          new Range(Table.DATA, GroupKeys.CHANGE_ROW),
          FINAL_RECORDS);

  private static final int OLD_ROW_COUNT = 2 * OLD_ROWS_PER_RANGE * RANGES.size();

  private final Random random = new Random(1);

  @Test
  @DetectsMutation(
      name = "repair-verification-probes",
      rule = "A verification ends although rows are inserted ahead of it faster than it reads.")
  @DetectsMutation(
      name = "repair-verification-all-rows",
      rule = "A verification reads every row that existed at its start.")
  void readsEveryOldRowAndEnds() {
    for (int round = 0; round < 5; round++) {
      for (Range range : RANGES) {
        long sizeBytes = verifyRows(new MemoryStore(), range, /* growsAtEnd= */ false);
        assertThat(sizeBytes % NEW_ROW_BYTES).isEqualTo(OLD_ROW_COUNT);
      }
    }
  }

  @Test
  @DetectsMutation(
      name = "repair-verification-timed-rows",
      rule = "A verification reads no change row that was appended after its start.")
  void readsNoAppendedChangeRow() {
    assertThat(verifyRows(new MemoryStore(), CHANGE_ROWS, /* growsAtEnd= */ true))
        .isEqualTo(OLD_ROW_COUNT * (NEW_ROW_BYTES + 1L));
  }

  @Test
  void readsFewAppendedFinalRecords() {
    long sizeBytes = verifyRows(new MemoryStore(), FINAL_RECORDS, /* growsAtEnd= */ false);

    assertThat(sizeBytes / NEW_ROW_BYTES).isBetween((long) OLD_ROW_COUNT, OLD_ROW_COUNT + 10L);
  }

  @Test
  void readsEveryOldRowOfBuffersAndFilesAndEnds(@TempDir Path directory) throws IOException {
    try (var resources = new RocksResources(64 << 20)) {
      for (int index = 0; index < 2 * RANGES.size(); index++) {
        var files = RocksStore.open(directory.resolve("store" + index), resources);
        var buffered = new BufferedStore(files, Runnable::run, () -> {});
        long sizeBytes = verifyRows(buffered, RANGES.get(index / 2), index % 2 == 0);
        assertThat(sizeBytes % NEW_ROW_BYTES).isEqualTo(OLD_ROW_COUNT);
      }
    }
  }

  /** Returns the verified size. Unless growsAtEnd, old rows lie on both sides of the new ones. */
  private long verifyRows(KeyValueStore keyValueStore, Range growingRange, boolean growsAtEnd) {
    var environment = new TestEnvironment(random);
    var store = new AsyncStore(keyValueStore, environment);
    try {
      KeyValueStore rows = store.getBlobs();
      long position = random.nextLong(1L << 61, 1L << 62);
      for (int count = 0; count < OLD_ROWS_PER_RANGE; count++) {
        position += random.nextInt(1, 64);
        for (Range range : RANGES) {
          long otherPosition = random.nextLong(growsAtEnd ? 1L << 61 : Long.MAX_VALUE);
          writeRow(rows, GROUP, range, position, NEW_ROW_BYTES + 1);
          writeRow(rows, GROUP, range, otherPosition, NEW_ROW_BYTES + 1);
          writeRow(rows, GROUP + 1, range, position, NEW_ROW_BYTES + 1);
        }
        if (random.nextInt(10) == 0) {
          rows.flush();
        }
      }

      var verification = new GroupVerification(new GroupKeys(GROUP), store, position);
      long totalBytes = 0;
      long stepBytes;
      int stepCount = 0;
      do {
        assertThat(++stepCount).isLessThan(MAX_STEP_COUNT);
        stepBytes =
            environment.<Long>awaitResult(done -> verification.verifyRows(NEW_ROW_BYTES, done));
        totalBytes += stepBytes;
        // A step reads at most two rows.
        for (int count = 0; count < 3; count++) {
          position += random.nextInt(1, 64);
          writeRow(rows, GROUP, growingRange, position, NEW_ROW_BYTES);
        }
      } while (stepBytes > 0);
      return totalBytes;
    } finally {
      store.close();
    }
  }

  private static void writeRow(
      KeyValueStore rows, int group, Range range, long position, int rowBytes) {
    byte[] key = new byte[KEY_BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(key).putInt(group);
    if (range.table() != Table.FINAL_RECORDS) {
      buffer.putInt(range.type());
    }
    buffer.putLong(position);
    var value = new byte[rowBytes - KEY_BYTES - GroupExport.ROW_OVERHEAD_BYTES];
    rows.write(new WriteBatch().addPut(range.table(), key, ByteString.copyFrom(value)));
  }
}
