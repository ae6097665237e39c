package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.blob.BlobStore;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.RepairableStore;
import io.cedarleaf.tx.storage.kv.RocksResources;
import io.cedarleaf.tx.storage.kv.RocksStore;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.ValueChecksum;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;

/** Opens a store of format 7, whose rows have no checksums. */
class RowConversionTest {
  private static final RocksResources RESOURCES = new RocksResources(64 << 20);
  private static final byte[] VERSION_KEY = {-1, -1, -1, -1, 0, 0, 0, 0};
  private static final List<Integer> GROUPS = List.of(0, 1);

  /** In the data table, a lost value with length 300 and checksum 9. */
  private static final ByteString OLD_REFERENCE =
      ByteString.fromHex("fb00000000000000000000012c00000009");

  private static final int MAX_VALUE_BYTES = 2 * OLD_REFERENCE.size();

  @TempDir Path directory;

  @BeforeEach
  void writeOldRows() throws IOException {
    var batch =
        new WriteBatch().addPut(Table.METADATA, VERSION_KEY, ByteString.fromHex("00000007"));
    for (int group : GROUPS) {
      for (Table table : Table.values()) {
        for (int length = 0; length <= MAX_VALUE_BYTES; length++) {
          batch.addPut(table, createKey(group, length), createValue(length));
        }
      }
    }
    try (var store = RocksStore.open(directory, RESOURCES)) {
      store.write(batch);
      store.flush();
    }
  }

  @Test
  @DetectsMutation(
      name = "storage-row-conversion",
      rule = "The rows of an earlier release get checksums at the first start.")
  void convertsEachRowOnce() throws IOException {
    assertRowsAreIntact();
    assertRowsAreIntact();
  }

  @Test
  void resumesAnInterruptedConversion() throws IOException {
    Path target = Files.createDirectory(directory.resolve("rows-1"));
    for (int group : GROUPS) {
      Files.createFile(target.resolve(group + ".missing"));
    }

    assertRowsAreIntact();
  }

  @Test
  void storesTheNewFormatVersionBeforeTheFirstFlush() throws Exception {
    new RepairableStore(directory, RESOURCES, GROUPS).close();

    try (var database = RocksDB.openReadOnly(directory.resolve("rows-1").toString())) {
      assertThat(Ints.fromByteArray(database.get(VERSION_KEY)))
          .isEqualTo(KeyValueStore.FORMAT_VERSION);
    }
    assertThat(directory.resolve("CURRENT")).doesNotExist();
  }

  private void assertRowsAreIntact() throws IOException {
    var tasks = new BackgroundTasks(new TestEnvironment(new Random(1)));
    try (var store = new BlobStore(new RepairableStore(directory, RESOURCES, GROUPS), tasks);
        View view = store.openSnapshot(Ints.toByteArray(GROUPS.size()))) {
      assertThatCode(() -> GROUPS.forEach(group -> assertGroupIsIntact(view, group)))
          .doesNotThrowAnyException();
    }
  }

  private static void assertGroupIsIntact(View view, int group) {
    for (Table table : Table.values()) {
      Cursor cursor = view.getCursor(table);
      for (int length = 0; length <= MAX_VALUE_BYTES; length++) {
        assertThat(cursor.seek(createKey(group, length))).isEqualTo(createKey(group, length));
        if (table == Table.DATA && length == OLD_REFERENCE.size()) {
          assertThat(cursor.getValueChecksum()).isEqualTo(new ValueChecksum(300, 9, 0));
        } else {
          assertThat(cursor.getValue()).isEqualTo(createValue(length).toByteArray());
        }
      }
    }
  }

  private static byte[] createKey(int group, int valueLength) {
    return Bytes.concat(Ints.toByteArray(group), Ints.toByteArray(valueLength));
  }

  private static ByteString createValue(int length) {
    return OLD_REFERENCE.concat(OLD_REFERENCE).substring(0, length);
  }
}
