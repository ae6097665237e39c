package io.cedarleaf.tx.storage.kv;

import static io.cedarleaf.tx.testing.Programs.runProgram;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.hash.Hashing;
import com.google.common.io.Files;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The repair of a store whose table files fill 85% of its disk, and whose rows compress well. */
class GenerationCopierTest {
  private static final long DISK_BYTES = 128 << 20;
  private static final RocksResources RESOURCES =
      new RocksResources(64 << 20, RocksResources.DEFAULT_MAX_FILE_AGE, DISK_BYTES);
  private static final List<Integer> GROUPS = List.of(0, 1, 2);

  /** Each group is larger than the free space. */
  private static final int FULL_ROW_COUNT = 200_000;

  @TempDir Path directory;
  private int rowCount = 20_000;

  @Test
  @DetectsMutation(
      name = "repair-copy-frees-files",
      rule = "A copy on a full disk frees old files before the end of a group.")
  void repairsATableFileWithin15PercentOfTheDisk() throws IOException {
    rowCount = FULL_ROW_COUNT;
    fillStore();
    damageGroup(1);
    long initialBytes = getUsedBytes();
    var finished = new AtomicBoolean();
    var peakBytes = CompletableFuture.supplyAsync(() -> measurePeakBytes(finished));
    try (var store = new RepairableStore(directory, RESOURCES, GROUPS)) {
      assertThat(store.getMissingGroups()).containsExactly(1);
      store.deleteRows(Ints.toByteArray(1), Ints.toByteArray(2));
      writeGroups(store, List.of(1), /* rowStride= */ 1);
      assertRowsAreIntact(store);
    } finally {
      finished.set(true);
    }
    assertThat(peakBytes.join() - initialBytes).isLessThan(DISK_BYTES * 15 / 100);
  }

  /** Needs the right to mount a tmpfs. The available space is half of one table file. */
  @Test
  void repairsATableFileOnAFullDisk() throws Exception {
    String mountPoint = directory.toString();
    assumeTrue(
        runProgram("mount", "-t", "tmpfs", "-o", "size=" + DISK_BYTES, "tmpfs", mountPoint) == 0);
    try {
      fillStore();
      damageGroup(1);
      Path targetDirectory = StoreGeneration.resolveDirectory(directory, 1);
      try (var source = RocksStore.openDamaged(directory, RESOURCES).orElseThrow();
          var target = RocksStore.open(targetDirectory, RESOURCES)) {
        long foreignBytes =
            directory.toFile().getUsableSpace() - RESOURCES.getMaxFileBytes(DISK_BYTES) / 2;
        assertThat(runProgram("fallocate", "--length=" + foreignBytes, mountPoint + "/foreign"))
            .isZero();
        var copier =
            new GenerationCopier(
                new StoreGeneration(directory, source),
                new StoreGeneration(targetDirectory, target),
                /* freesSource= */ true);

        KnownBug.expectFailure(
            "H842",
            "No space left on device",
            () -> assertThatCode(() -> copier.copyGroups(GROUPS)).doesNotThrowAnyException());
      }
    } finally {
      assertThat(runProgram("umount", "--lazy", mountPoint)).isZero();
    }
  }

  @Test
  @DetectsMutation(
      name = "repair-copy-resumes",
      rule = "A copy that has freed old files resumes, and does not start over.")
  void resumesAGroupWhoseFirstFilesAreDeleted() throws IOException {
    fillStore();
    moveFirstFiles();
    try (var store = new RepairableStore(directory, RESOURCES, GROUPS)) {
      assertRowsAreIntact(store);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "repair-older-generation",
      rule = "A start copies a missing group from the newest generation that had it.")
  void finishesAFirstRepairDuringASecond(boolean isPartlyMoved) throws IOException {
    fillStore();
    if (isPartlyMoved) {
      moveFirstFiles();
    }
    StoreGeneration.createDirectory(directory, 2, GROUPS);
    try (var store = new RepairableStore(directory, RESOURCES, GROUPS)) {
      assertThat(store.getMissingGroups()).isEmpty();
      assertRowsAreIntact(store);
    }
  }

  /** The stat of a symbolic link to itself fails with ELOOP. */
  @Test
  void abandonsNoRowsAfterAFailedStat() throws IOException {
    fillStore();
    StoreGeneration.createDirectory(directory, 2, GROUPS);
    Path mark = StoreGeneration.resolveDirectory(directory, 1).resolve("1.missing");
    java.nio.file.Files.delete(mark);
    java.nio.file.Files.createSymbolicLink(mark, mark);
    assertThatThrownBy(() -> new RepairableStore(directory, RESOURCES, GROUPS).close())
        .hasMessageContaining("1.missing");
  }

  @Test
  @DetectsMutation(
      name = "repair-older-generation-replaced",
      rule = "A start copies no rows that a later generation has replaced.")
  void revivesNoRowsThatALaterGenerationHasReplaced() throws IOException {
    fillStore();
    Path replacedDirectory = StoreGeneration.resolveDirectory(directory, 1);
    try (var rows = RocksStore.open(replacedDirectory, RESOURCES)) {
      new StoreGeneration(replacedDirectory, rows).completeGroup(1);
    }
    assertThat(replacedDirectory.resolve("CURRENT").toFile().delete()).isTrue();
    try (var store = new RepairableStore(directory, RESOURCES, GROUPS)) {
      assertThat(store.getMissingGroups()).containsExactly(1);
    }
  }

  @Test
  @DetectsMutation(
      name = "repair-copy-after-deletion",
      rule = "A partly moved group is not copied again once its moved rows are deleted.")
  void refusesAPartlyMovedGroupAfterAnInterruptedDeletion() throws IOException {
    fillStore();
    moveFirstFiles();
    try (var rows = RocksStore.open(StoreGeneration.resolveDirectory(directory, 1), RESOURCES)) {
      rows.deleteRows(Ints.toByteArray(0), Ints.toByteArray(1));
      rows.flush();
    }
    try (var store = new RepairableStore(directory, RESOURCES, GROUPS)) {
      assertThat(store.getMissingGroups()).containsExactly(0);
    }
  }

  /** Leaves the files of a node that has exited, because a copy while serving did not fit. */
  private void fillStore() throws IOException {
    try (var store = new RepairableStore(directory, RESOURCES, GROUPS)) {
      writeGroups(store, GROUPS, /* rowStride= */ 7_919);
    }
    // Files that await their deletion would be free space for the repair.
    for (File trash : directory.toFile().listFiles((_, name) -> name.endsWith(".trash"))) {
      assertThat(trash.delete()).isTrue();
    }
    StoreGeneration.createDirectory(directory, 1, GROUPS);
  }

  /** Leaves the files of a crash in the middle of group 0. */
  private void moveFirstFiles() throws IOException {
    Path targetDirectory = StoreGeneration.resolveDirectory(directory, 1);
    try (var source = RocksStore.openDamaged(directory, RESOURCES).orElseThrow();
        var target = RocksStore.open(targetDirectory, RESOURCES)) {
      // As a start does before its copy.
      target.flush();
      long sourceBytes = source.getFileBytes();
      var copier =
          new GenerationCopier(
              new StoreGeneration(directory, source),
              new StoreGeneration(targetDirectory, target),
              /* freesSource= */ true);
      byte[] lastKey = null;
      for (int fileIndex = 0; fileIndex < 8; fileIndex++) {
        lastKey = copier.copyFile(0, Table.DATA, lastKey);
      }
      assertThat(source.getFileBytes()).isLessThan(sourceBytes);
    }
  }

  /** rowStride must be coprime with rowCount. A large one makes each flush span all keys. */
  private void writeGroups(KeyValueStore store, List<Integer> groups, long rowStride) {
    var batch = new WriteBatch();
    for (int index = 0; index < rowCount; index++) {
      for (int group : groups) {
        byte[] key = createKey(group, (int) (index * rowStride % rowCount));
        batch.addPut(Table.DATA, key, ByteString.copyFrom(createValue(key)));
      }
      if (batch.getSizeBytes() >= store.getWriteBufferBytes() || index == rowCount - 1) {
        store.write(batch);
        store.flush();
        batch.clear();
      }
    }
  }

  private void assertRowsAreIntact(KeyValueStore store) {
    try (View view = store.openPrefixView()) {
      for (int group : GROUPS) {
        for (int row = 0; row < rowCount; row++) {
          byte[] key = createKey(group, row);
          assertThat(view.getValue(Table.DATA, key)).isEqualTo(createValue(key));
        }
      }
    }
  }

  private void damageGroup(int group) throws IOException {
    String value = new String(createValue(createKey(group, rowCount / 2)), 8, 16, ISO_8859_1);
    for (File file : directory.toFile().listFiles((_, name) -> name.endsWith(".sst"))) {
      byte[] bytes = Files.toByteArray(file);
      int offset = new String(bytes, ISO_8859_1).indexOf(value);
      if (offset >= 0) {
        bytes[offset] ^= 1;
        Files.write(bytes, file);
      }
    }
  }

  private long measurePeakBytes(AtomicBoolean finished) {
    long peakBytes = 0;
    do {
      peakBytes = Math.max(peakBytes, getUsedBytes());
    } while (!finished.get());
    return peakBytes;
  }

  /** Lists the new files first, so that no row counts both before and after it has moved. */
  private long getUsedBytes() {
    return Stream.of(StoreGeneration.resolveDirectory(directory, 1), directory)
        .flatMap(path -> Arrays.stream(path.toFile().listFiles()))
        .mapToLong(File::length)
        .sum();
  }

  private static byte[] createKey(int group, int row) {
    return Bytes.concat(Ints.toByteArray(group), Ints.toByteArray(row));
  }

  /** Returns 128 random bytes and 112 zeros. */
  private static byte[] createValue(byte[] key) {
    byte[] hash = Hashing.sha512().hashBytes(key).asBytes();
    return Bytes.concat(hash, Hashing.sha512().hashBytes(hash).asBytes(), new byte[112]);
  }
}
