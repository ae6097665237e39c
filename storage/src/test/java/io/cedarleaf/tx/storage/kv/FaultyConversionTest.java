package io.cedarleaf.tx.storage.kv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Crashes and damaged files during the conversion of a store to the {@link RowFormat}. */
class FaultyConversionTest {
  /** This disk size limits a table file to 256 KiB. */
  private static final RocksResources RESOURCES =
      new RocksResources(64 << 20, RocksResources.DEFAULT_MAX_FILE_AGE, 128 << 20);

  private static final byte[] VERSION_KEY = {-1, -1, -1, -1, 0, 0, 0, 0};
  private static final List<Integer> GROUPS = List.of(0, 1, 2);
  private static final int OLD_VERSION = 7;

  @TempDir Path directory;
  private int rowCount = 500;

  /** A failed write to a full disk leaves the same files as a crash. */
  @ParameterizedTest(name = "fileCount={0}")
  @ValueSource(ints = {1, 2, 3})
  void convertsEachRowOnceAfterACrashWithinAGroup(int fileCount) throws IOException {
    rowCount = 12_000;
    writeRows(OLD_VERSION, Table.DATA);
    Path targetDirectory = createTargetDirectory();
    try (var source = RocksStore.openDamaged(directory, RESOURCES).orElseThrow();
        var target = RocksStore.open(targetDirectory, RESOURCES)) {
      target.flush();
      var copier =
          new GenerationCopier(
              new StoreGeneration(directory, source),
              new StoreGeneration(targetDirectory, target),
              /* freesSource= */ true);
      copier.copyGroups(List.of(0));
      byte[] lastKey = null;
      for (int fileIndex = 0; fileIndex < fileCount; fileIndex++) {
        lastKey = copier.copyFile(1, Table.DATA, lastKey);
        assertThat(lastKey).isNotNull();
      }
    }

    assertOnlyMissingGroups(List.of(), Table.DATA);
  }

  /** Release 0.7.0 ingests the first files of a repair before its version row is durable. */
  @Test
  void convertsTheRowsOfAnInterruptedRepairWithoutAVersionRow() throws IOException {
    writeRows(OLD_VERSION, Table.DATA);
    Path targetDirectory = createTargetDirectory();
    try (var source = RocksStore.open(directory, RESOURCES);
        var target = RocksStore.open(targetDirectory, RESOURCES);
        View view = source.openSnapshot(createKey(0, rowCount / 2))) {
      target.ingestFile(Table.DATA, view.getCursor(Table.DATA), Ints.toByteArray(0));
      new StoreGeneration(targetDirectory, target).markPartlyMoved(0);
      target.write(new WriteBatch().addDelete(Table.METADATA, VERSION_KEY));
      target.flush();
    }

    assertOnlyMissingGroups(List.of(), Table.DATA);
  }

  @Test
  void losesOnlyTheGroupOfADamagedBlock() throws IOException {
    writeRows(OLD_VERSION, Table.DATA);
    damageRow(1, rowCount / 2);

    assertOnlyMissingGroups(List.of(1), Table.DATA);
  }

  /** The version row follows the metadata rows of the last group, in the same block. */
  @ParameterizedTest(name = "formatVersion={0}")
  @ValueSource(ints = {OLD_VERSION, KeyValueStore.FORMAT_VERSION})
  @DetectsMutation(
      name = "storage-inferred-row-format",
      rule = "Rows without trailers are converted also if their version row is unreadable.")
  @DetectsMutation(
      name = "storage-inferred-new-row-format",
      rule = "Rows with trailers are not converted again if their version row is unreadable.")
  void losesOnlyTheGroupThatSharesABlockWithTheVersionRow(int formatVersion) throws IOException {
    writeRows(formatVersion, Table.METADATA);
    damageRow(2, rowCount - 1);

    assertOnlyMissingGroups(List.of(2), Table.METADATA);
  }

  private void writeRows(int formatVersion, Table table) throws IOException {
    var version = ByteString.copyFrom(Ints.toByteArray(formatVersion));
    var batch = new WriteBatch().addPut(Table.METADATA, VERSION_KEY, version);
    for (int group : GROUPS) {
      for (int row = 0; row < rowCount; row++) {
        byte[] key = createKey(group, row);
        byte[] value = formatVersion == OLD_VERSION ? createValue(key) : encodeRow(table, key);
        batch.addPut(table, key, ByteString.copyFrom(value));
      }
    }
    try (var store = RocksStore.open(directory, RESOURCES)) {
      store.write(batch);
      store.flush();
    }
  }

  private Path createTargetDirectory() throws IOException {
    StoreGeneration.createDirectory(directory, 1, GROUPS);
    return StoreGeneration.resolveDirectory(directory, 1);
  }

  private void damageRow(int group, int row) throws IOException {
    String value = new String(createValue(createKey(group, row)), 8, 16, ISO_8859_1);
    for (File file : directory.toFile().listFiles((_, name) -> name.endsWith(".sst"))) {
      byte[] bytes = Files.readAllBytes(file.toPath());
      int offset = new String(bytes, ISO_8859_1).indexOf(value);
      if (offset >= 0) {
        bytes[offset] ^= 1;
        Files.write(file.toPath(), bytes);
      }
    }
  }

  /** At each of two starts, every other group must have exactly its rows, with one trailer each. */
  private void assertOnlyMissingGroups(List<Integer> missingGroups, Table table)
      throws IOException {
    for (int startCount = 0; startCount < 2; startCount++) {
      try (var store = new RepairableStore(directory, RESOURCES, GROUPS)) {
        assertThat(store.getMissingGroups()).containsExactlyElementsOf(missingGroups);
        GROUPS.stream()
            .filter(group -> !missingGroups.contains(group))
            .forEach(group -> assertGroupIsIntact(store, group, table));
      }
    }
  }

  private void assertGroupIsIntact(KeyValueStore store, int group, Table table) {
    var values = new ArrayList<byte[]>();
    try (View view = store.openSnapshot(Ints.toByteArray(group + 1))) {
      Cursor cursor = view.getCursor(table);
      for (byte[] key = cursor.seek(Ints.toByteArray(group)); key != null; key = cursor.next()) {
        values.add(cursor.getValue());
      }
    }
    assertThat(values.size()).isEqualTo(rowCount);
    for (int row = 0; row < rowCount; row++) {
      assertThat(values.get(row)).isEqualTo(encodeRow(table, createKey(group, row)));
    }
  }

  private static byte[] encodeRow(Table table, byte[] key) {
    return RowFormat.encodeRow(table, key, createValue(key), /* isReference= */ false);
  }

  private static byte[] createKey(int group, int row) {
    return Bytes.concat(Ints.toByteArray(group), Ints.toByteArray(row));
  }

  private static byte[] createValue(byte[] key) {
    return Hashing.sha512().hashBytes(key).asBytes();
  }
}
