package io.cedarleaf.tx.storage.kv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** docs/deletion.md: a file's boundary keys leave the MANIFEST with the next hourly flush. */
class ManifestErasureTest {
  private static final int TABLE_FILE_COUNT = 200;
  private static final String MARKER = "Zq7vKp2Xw9LmT4eH";

  @TempDir Path directory;

  @Test
  void forcedFlushErasesTheKeysOfADeletedFileFromALargeManifest() throws IOException {
    try (var resources = new RocksResources(16 << 20);
        var store = openLargeStore(resources)) {
      store.deleteRows(Ints.toByteArray(1), Ints.toByteArray(2));

      store.write(WriteBatch.createNoOpBatch());
      store.flush();

      String manifestName = Files.readString(directory.resolve("CURRENT")).strip();
      String manifest = Files.readString(directory.resolve(manifestName), ISO_8859_1);
      assertThat(manifest.contains(MARKER)).as("%s holds the deleted key", manifestName).isFalse();
    }
  }

  private KeyValueStore openLargeStore(RocksResources resources) throws IOException {
    try (var rows = RocksStore.open(directory, resources)) {
      // Stores the version row. Otherwise these rows, which have no checksums, would be converted.
      rows.flush();
      for (int row = 1; row <= TABLE_FILE_COUNT; row++) {
        ingestRow(rows, Table.DATA, Bytes.concat(Ints.toByteArray(0), Ints.toByteArray(row)));
      }
      ingestRow(rows, Table.DATA, Bytes.concat(Ints.toByteArray(1), MARKER.getBytes(ISO_8859_1)));
      ingestRow(rows, Table.METADATA, Bytes.concat(Ints.toByteArray(1), Ints.toByteArray(1)));
    }
    return new BufferedStore(
        new RepairableStore(directory, resources, List.of(0, 1)), Runnable::run, () -> {});
  }

  /** Adds a file to the last level. */
  private static void ingestRow(RocksStore rows, Table table, byte[] key) {
    var source = new MemoryStore();
    source.write(new WriteBatch().addPut(table, key, ByteString.EMPTY));
    rows.ingestFile(table, source.openSnapshot(Ints.toByteArray(2)).getCursor(table), key);
  }
}
