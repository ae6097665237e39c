package io.cedarleaf.tx.storage.kv;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store with a node's own options frees space although no write follows the deletions. */
class IdleCompactionTest {
  private static final long CAPACITY_BYTES = 10L << 30;
  private static final int ROW_COUNT = 20_000;

  @Test
  @DetectsMutation(
      name = "disk-full-idle-compaction",
      rule = "Freeing space needs no further write.")
  void compactsTheLastDeletionsOnANearlyFullDisk(@TempDir Path path) throws Exception {
    var disk = new MemoryDirectory();
    disk.setCapacityBytes(CAPACITY_BYTES);
    disk.setForeignBytes(CAPACITY_BYTES / 100 * 88);
    // The base level's target size is then below the table's, so that level 0 is not compacted
    // into the last level.
    try (var resources = new RocksResources(16 << 20);
        var store = RocksStore.openDatabase(path, disk, resources, /* damaged= */ false)) {
      writeRows(store);
      for (int firstKey = 0; firstKey < 2; firstKey++) {
        long expectedBytes = store.getFileBytes() / 100 * 85;
        var deletions = new WriteBatch();
        for (int key = firstKey; key < ROW_COUNT; key += 4) {
          deletions.addDelete(Table.DATA, createKey(key));
        }
        store.write(deletions);
        store.flush();

        for (int count = 0; count < 6_000 && store.getFileBytes() > expectedBytes; count++) {
          Thread.sleep(10);
        }
        assertThat(store.getFileBytes()).isLessThanOrEqualTo(expectedBytes);
      }
    }
  }

  private static void writeRows(RocksStore store) {
    var random = new Random(1);
    byte[] value = new byte[3_000];
    var rows = new WriteBatch();
    for (int key = 0; key < ROW_COUNT; key++) {
      random.nextBytes(value);
      rows.addPut(Table.DATA, createKey(key), ByteString.copyFrom(value));
    }
    store.write(rows);
    store.flush();
  }

  private static byte[] createKey(long key) {
    return Arrays.copyOf(Longs.toByteArray(key), Table.PREFIX_BYTES + Long.BYTES);
  }
}
