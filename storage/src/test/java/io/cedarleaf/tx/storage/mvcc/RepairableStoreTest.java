package io.cedarleaf.tx.storage.mvcc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.RepairableStore;
import io.cedarleaf.tx.storage.kv.RocksResources;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages the files of a real RocksDB instance. */
class RepairableStoreTest {
  private static final RocksResources RESOURCES = new RocksResources(16 << 20);
  private static final List<Integer> GROUPS = List.of(0, 1, 2);
  private static final int ROW_COUNT = 300;

  @TempDir Path directory;
  private RepairableStore store;

  @BeforeEach
  void fillStore() throws IOException {
    openStore();
    GROUPS.forEach(this::writeGroup);
    store.flush();
    store.close();
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  @DetectsMutation(
      name = "repair-damaged-files-stay",
      rule = "Damaged RocksDB files stay until the groups in them are replaced.")
  @DetectsMutation(
      name = "repair-missing-group",
      rule = "A group that was not copied out of a damaged RocksDB instance never reads as empty.")
  void keepsOtherGroupsAndOpenSnapshotsAndDeletesTheDamagedFileLast() throws IOException {
    Path file = damageGroup(1);
    openStore();
    try (View snapshot = store.openSnapshot(Ints.toByteArray(1))) {
      assertThat(findDamagedGroups()).containsExactly(1);
      store.flush();
      assertThat(snapshot.getValue(Table.DATA, createKey(0, 7))).isEqualTo(createValue(0, 7));
    }
    assertThat(findDamagedGroups()).containsExactly(1);
    store.close();
    openStore();
    assertThat(store.getMissingGroups()).containsExactly(1);
    assertThat(findDamagedGroups()).containsExactly(1);
    assertThat(file).exists();

    store.deleteRows(Ints.toByteArray(1), Ints.toByteArray(2));
    writeGroup(1);
    assertThat(findDamagedGroups()).isEmpty();
    assertThat(file).doesNotExist();
  }

  @Test
  @Timeout(60)
  void keepsWritingAfterACompactionHasReadTheDamage() throws IOException {
    damageGroup(1);
    openStore();
    while (store.getMissingGroups().isEmpty()) {
      writeGroup(0);
      store.flush();
    }
    assertThat(findDamagedGroups()).containsExactly(1);
  }

  @Test
  void showsLaterWritesToAPrefixViewThatOpenedBeforeTheRepair() throws IOException {
    openStore();
    try (View view = store.openPrefixView()) {
      store.repairFiles();
      store.write(new WriteBatch().addDelete(Table.DATA, createKey(0, 0)));
      assertThat(view.getValue(Table.DATA, createKey(0, 0))).isNull();
    }
  }

  @Test
  void refusesTheGroupOfAMissingTableFile() throws IOException {
    openStore();
    writeGroup(2);
    store.flush();
    store.close();
    Files.delete(listFiles(".sst").getLast());
    openStore();
    assertThat(findDamagedGroups()).contains(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CURRENT", "MANIFEST"})
  void refusesAllGroupsAndKeepsTheirFilesWithout(String name) throws IOException {
    List<Path> tableFiles = listFiles(".sst");
    Files.delete(listFiles(name).getLast());
    openStore();
    assertThat(findDamagedGroups()).isEqualTo(GROUPS);
    assertThat(listFiles(".sst")).isEqualTo(tableFiles);
  }

  @ParameterizedTest
  @ValueSource(strings = {"OPTIONS", "IDENTITY"})
  void losesNothingToDamageIn(String name) throws IOException {
    flipByte(listFiles(name).getLast(), 10);
    openStore();
    assertThat(findDamagedGroups()).isEmpty();
  }

  private void openStore() throws IOException {
    store = new RepairableStore(directory, RESOURCES, GROUPS);
  }

  private void writeGroup(int group) {
    for (int row = 0; row < ROW_COUNT; row++) {
      ByteString value = ByteString.copyFrom(createValue(group, row));
      store.write(new WriteBatch().addPut(Table.DATA, createKey(group, row), value));
    }
  }

  /** Also checks that every read which succeeds is right. */
  private List<Integer> findDamagedGroups() {
    var groups = new TreeSet<Integer>();
    try (View view = store.openPrefixView()) {
      for (int group : GROUPS) {
        for (int row = 0; row < ROW_COUNT; row++) {
          try {
            assertThat(view.getValue(Table.DATA, createKey(group, row)))
                .isEqualTo(createValue(group, row));
          } catch (DamageException damage) {
            groups.add(damage.getGroup());
          }
        }
      }
    }
    return List.copyOf(groups);
  }

  private Path damageGroup(int group) throws IOException {
    Path file =
        Collections.max(listFiles(".sst"), Comparator.comparingLong(f -> f.toFile().length()));
    String value = new String(createValue(group, ROW_COUNT / 2), ISO_8859_1);
    flipByte(file, Files.readString(file, ISO_8859_1).indexOf(value));
    return file;
  }

  private List<Path> listFiles(String namePart) throws IOException {
    try (var files = Files.list(directory)) {
      return files.filter(f -> f.getFileName().toString().contains(namePart)).sorted().toList();
    }
  }

  private static void flipByte(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);
  }

  private static byte[] createKey(int group, int row) {
    return Bytes.concat(Ints.toByteArray(group), Ints.toByteArray(row));
  }

  private static byte[] createValue(int group, int row) {
    return Hashing.sha512().hashBytes(createKey(group, row)).asBytes();
  }
}
