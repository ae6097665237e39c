package io.cedarleaf.tx.storage.kv;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FinalRecordCompactionTest {
  private static final int VALUE_BYTES = 200_000;
  private static final int TRIGGER_FILE_COUNT = 12;

  private final Random random = new Random(1);

  @Test
  @DetectsMutation(
      name = "disk-full-final-records",
      rule = "A compaction of the final records needs no room for the whole table.")
  void compactsATableThatExceedsTheAvailableSpace(@TempDir Path path) throws Exception {
    var disk = new MemoryDirectory();
    disk.setCapacityBytes(16L * VALUE_BYTES);
    try (var resources = new RocksResources(64 << 20);
        var store = RocksStore.openDatabase(path, disk, resources, /* damaged= */ false)) {
      store.flush(); // Writes the file of the metadata table.
      for (long firstKey : List.of(0L, 100L)) {
        writeFile(store, firstKey, firstKey + 1);
        Path firstFile = findNewestTableFile(path);
        for (int offset = 2; offset <= TRIGGER_FILE_COUNT; offset++) {
          writeFile(store, firstKey, firstKey + offset);
        }

        for (int pollCount = 0; pollCount < 3_000 && Files.exists(firstFile); pollCount++) {
          Thread.sleep(10);
        }
        assertThat(firstFile).doesNotExist();
      }
    }
  }

  @Test
  void countsLevel0InTheNextCompaction(@TempDir Path path) throws Exception {
    try (var resources = new RocksResources(64 << 20);
        var store = RocksStore.open(path, resources)) {
      writeFile(store, 0, 1);

      store.updateCompactionSpace();

      assertThat(store.getNextCompactionBytes()).isGreaterThan(VALUE_BYTES);
    }
  }

  /** Files with the same sharedKey overlap, so their compaction must rewrite them. */
  private void writeFile(RocksStore store, long sharedKey, long key) {
    byte[] value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    store.write(
        new WriteBatch()
            .addPut(Table.FINAL_RECORDS, Longs.toByteArray(sharedKey), ByteString.EMPTY)
            .addPut(Table.FINAL_RECORDS, Longs.toByteArray(key), ByteString.copyFrom(value)));
    store.flush();
  }

  private static Path findNewestTableFile(Path path) throws IOException {
    try (var files = Files.list(path)) {
      return files
          .filter(file -> file.toString().endsWith(".sst"))
          .max(Path::compareTo)
          .orElseThrow();
    }
  }
}
