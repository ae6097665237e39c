package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.blob.BlobStore;
import io.cedarleaf.tx.storage.blob.CorruptBlobException;
import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BlobStoreTest extends BlobFixture {
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  @DetectsMutation(
      name = "storage-blob-before-row",
      rule = "Blobs are durable before a drain passes their rows to RocksDB.")
  @DetectsMutation(
      name = "storage-blob-deletion",
      rule = "A blob file is deleted only after a flush that covers its relocation.")
  @DetectsMutation(name = "storage-blob-fsync", rule = "A blob file is synced before it is sealed.")
  @DetectsMutation(
      name = "storage-segment-before-row",
      rule = "A segment is linked as a blob file before a drain passes its rows to RocksDB.")
  @DetectsMutation(
      name = "storage-segment-link-fsync",
      rule = "The link to a segment is durable before the rows that refer to it.")
  @DetectsMutation(
      name = "storage-segment-recovered-reuse",
      rule = "The log does not reuse a recovered segment, which may be a blob file.")
  @DetectsMutation(
      name = "storage-segment-shared-reuse",
      rule = "The log does not reuse a segment that is a blob file.")
  void keepsEveryDurableRowReadableAcrossCrashesAndCollections(int seed) throws IOException {
    random.setSeed(seed * 7919L);
    if (seed > 4) {
      attachLog(logDirectory);
    }
    NavigableSet<Long> requiredRows = new TreeSet<>();
    for (int round = 0; round < 300; round++) {
      try {
        if (random.nextInt(8) == 0) {
          directory.failSyncAfter(random.nextInt(4));
        }
        for (int count = random.nextInt(40); count > 0; count--) {
          requiredRows.remove(replaceRandomRow(200));
          environment.runTasks(random.nextInt(2));
          if (random.nextInt(4) == 0 && environment.getFatalErrors().isEmpty()) {
            runCollectionStep();
          }
          if (!environment.getFatalErrors().isEmpty()) {
            throw new UncheckedIOException(new IOException("a background sync failed"));
          }
        }
        if (random.nextBoolean()) {
          store.flush();
          requiredRows.addAll(liveRows);
        }
        assertThat(readRows()).containsExactlyInAnyOrderElementsOf(liveRows);
        if (random.nextInt(8) != 0) {
          continue;
        }
      } catch (UncheckedIOException error) {
        assertThat(error).hasMessageContaining("sync fail");
        requiredRows.retainAll(liveRows);
      }
      restartStore();
      assertThatCode(this::readRows).doesNotThrowAnyException();
      liveRows.clear();
      liveRows.addAll(readRows());
      assertThat(liveRows).containsAll(requiredRows);
    }
  }

  @ParameterizedTest(name = "lowSpace={0} restarts={1} usesLog={3}")
  @CsvSource({
    "false, false, 2.9, false",
    "false, true, 2.9, false",
    "true, false, 1.5, false",
    "false, false, 2.9, true",
    "false, true, 2.9, true"
  })
  void boundsFileSizesByLiveSize(
      boolean lowSpace, boolean restarts, double maxRatio, boolean usesLog) throws IOException {
    if (usesLog) {
      attachLog(logDirectory);
    }
    fillRows(1500);
    long capacityBytes = lowSpace ? getFileBytes() * 16 / 10 : Long.MAX_VALUE;
    directory.setCapacityBytes(capacityBytes);
    for (int round = 0; round < 40; round++) {
      for (int count = 0; count < 200; count++) {
        replaceRandomRow(1500);
      }
      flushAndCollect();
      assertThat(getFileBytes()).isLessThan(capacityBytes);
      collectUntilIdle();
      assertThat(getFileBytes()).isLessThan((long) (maxRatio * getLiveBytes()));
      if (restarts) {
        restartStore();
      }
    }
    assertThat(readRows()).containsExactlyInAnyOrderElementsOf(liveRows);
    deleteAllRows();
    collectUntilIdle();
    assertThat(listBlobFiles()).isEmpty();
  }

  @Test
  @DetectsMutation(
      name = "storage-blob-name-at-drain",
      rule = "A full blob file gets its name only at a drain, so a crash leaves no copies.")
  void deletesTheCopiesOfAReplayThatCrashesBeforeItsFlush() throws IOException {
    for (int startIndex = 0; startIndex < 3; startIndex++) {
      for (long row = 1; row < 100; row++) {
        ByteString value = ByteString.copyFrom(new byte[1_000]);
        store.write(new WriteBatch().addPut(Table.DATA, createKey(row), value));
      }
      environment.runUntilIdle();
      directory.sync();
      assertThat(getFileBytes()).isGreaterThan(2L * disk.getBlobOptions().fileBytes());

      restartStore();

      assertThat(getFileBytes()).isZero();
    }
  }

  @Test
  void mergesSmallFiles() throws IOException {
    for (int round = 0; round < 60; round++) {
      replaceRandomRow(Integer.MAX_VALUE);
      collectUntilIdle();
    }
    assertThat(listBlobFiles()).hasSizeLessThan(25);
    assertThat(readRows()).containsExactlyInAnyOrderElementsOf(liveRows);
  }

  @Test
  void keepsOnlyTheFilesThatAnOpenSnapshotNeeds() throws IOException {
    fillRows(100);
    List<Long> expectedRows = List.copyOf(liveRows);
    List<String> expectedFiles = listBlobFiles();
    try (View snapshot = store.openSnapshot(END_KEY)) {
      fillRows(200);
      deleteAllRows();
      for (int count = 0; count < 3; count++) {
        flushAndCollect();
      }
      assertThat(listBlobFiles()).isEqualTo(expectedFiles);
      assertThat(readRows(snapshot)).isEqualTo(expectedRows);
    }
    collectUntilIdle();
    assertThat(listBlobFiles()).isEmpty();
  }

  @ParameterizedTest(name = "deletesRange={0}")
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "storage-blob-relocation",
      rule = "A relocation does not restore a row that was deleted after its lookup.")
  void relocationDoesNotRestoreRowDeletedAfterItsLookup(boolean deletesRange) throws IOException {
    fillRows(60);
    while (liveRows.size() > 1) {
      store.write(new WriteBatch().addDelete(Table.DATA, createKey(liveRows.removeLast())));
    }
    store.flush();
    byte[] key = createKey(liveRows.getFirst());
    WriteBatch delete =
        deletesRange
            ? new WriteBatch().addRangeDeletion(Table.DATA, key, END_KEY)
            : new WriteBatch().addDelete(Table.DATA, key);
    // The collector closes its view between its lookups and its writes.
    var actions = new ArrayList<Runnable>();
    store =
        new BlobStore(
            interceptViewClose(() -> actions.forEach(Runnable::run)),
            new BackgroundTasks(environment));
    store.flush();
    runCollectionStep(); // Samples the file, and selects it.
    actions.add(
        () -> {
          actions.set(0, () -> {});
          store.write(delete);
        });
    runCollectionStep();
    assertThat(readRows()).isEmpty();
  }

  /** The flush stands for a thread that waited for the lock while the background sync failed. */
  @Test
  @DetectsMutation(name = "repair-no-sync-retry", rule = "A failed sync is never repeated.")
  void neverRepeatsAFailedSync() {
    for (int count = 0; count < 10; count++) {
      replaceRandomRow(10);
    }
    directory.failNextSync();
    environment.runUntilIdle();
    assertThat(environment.getFatalErrors()).hasSize(1);
    assertThatThrownBy(store::flush).hasMessageContaining("injected");
    assertThat(disk.getRowCount(Table.DATA)).isZero();
  }

  @Test
  void neverRepeatsAFailedDrain() {
    store.write(new WriteBatch().addPut(Table.METADATA, createKey(1), ByteString.EMPTY));
    disk.setFull(true);
    assertThatThrownBy(store::flush).hasMessageContaining("No space");
    disk.setFull(false);
    assertThatThrownBy(store::flush).hasMessageContaining("No space");
  }

  @Test
  @DetectsMutation(
      name = "repair-damaged-blob-stays",
      rule = "The collector keeps a file with a live blob that it cannot read.")
  void reportsDamagedAndMissingFiles() throws IOException {
    fillRows(10);
    String name = listBlobFiles().getFirst();
    directory.openFile(name).write(20, ByteBuffer.allocate(8));
    assertThatThrownBy(this::readRows)
        .hasCauseInstanceOf(CorruptBlobException.class)
        .hasMessageContaining("checksum mismatch");
    damageIndex(name);
    collectUntilIdle();
    assertThat(store.pollDamage()).containsOnlyKeys(0);
    assertThat(listBlobFiles()).contains(name);
    directory.deleteFile(name);
    store = new BlobStore(disk, new BackgroundTasks(environment));
    assertThatThrownBy(this::readRows).hasMessageContaining(name + " is missing");
  }

  @Test
  void replacesAFileWhoseIndexIsDamagedWithoutLoss() throws IOException {
    fillRows(10);
    String name = listBlobFiles().getFirst();
    damageIndex(name);
    collectUntilIdle();
    assertThat(store.pollDamage()).isEmpty();
    assertThat(listBlobFiles()).doesNotContain(name);
    assertThat(readRows()).isEqualTo(liveRows);
  }

  @Test
  void keepsValuesInRetiredSegmentsAndReturnsDeadSegmentsToTheLog() throws IOException {
    attachLog(logDirectory);
    for (int count = 0; count < 100; count++) {
      store.write(createReference());
    }
    store.flush();
    retireSegments();
    ByteString value = createValue(1);
    assertThat(FileSearch.findFilesContaining(logDirectory, value)).isEmpty();
    assertThat(FileSearch.findFilesContaining(directory, value))
        .hasSize(1)
        .isSubsetOf(FileSearch.findFilesContaining(directory, ByteString.copyFromUtf8("CEDARWAL")));
    assertThat(readRows()).isEqualTo(liveRows);

    deleteAllRows();
    collectUntilIdle();

    assertThat(listBlobFiles()).isEmpty();
    assertThat(FileSearch.findFilesContaining(logDirectory, value))
        .singleElement()
        .asString()
        .endsWith(".spare");
  }

  @Test
  @DetectsMutation(
      name = "storage-segment-durable-bytes",
      rule = "A row refers only to bytes that the log has synced.")
  void refusesToReferToBytesThatAreNotDurable() throws IOException {
    attachLog(logDirectory);
    lastRow++;
    assertThat(tryAddReference(new WriteBatch(), appendToLog(/* syncs= */ false))).isFalse();
  }

  @Test
  @DetectsMutation(
      name = "storage-segment-pending-rows",
      rule = "The collector examines a segment only once all its rows are written.")
  void keepsASegmentWithPendingRowsAfterARangeDeletion() throws IOException {
    attachLog(logDirectory);
    WriteBatch delayedBatch = createReference();
    // Deletes no row, but makes the collector look up each blob of the segment.
    store.write(new WriteBatch().addRangeDeletion(Table.DATA, createKey(lastRow + 1), END_KEY));
    store.write(WriteBatch.createNoOpBatch());
    flushAndCollect();
    flushAndCollect();

    store.write(delayedBatch);

    assertThatCode(this::readRows).doesNotThrowAnyException();
    assertThat(readRows()).containsExactly(lastRow);
  }

  @Test
  void keepsASealedSegmentUntilItsRowsHaveArrived() throws IOException {
    attachLog(logDirectory);
    WriteBatch delayedBatch = createReference();
    store.write(WriteBatch.createNoOpBatch());
    flushAndCollect();
    flushAndCollect();

    store.write(delayedBatch);

    assertThatCode(this::readRows).doesNotThrowAnyException();
  }

  @Test
  @DetectsMutation(
      name = "storage-segment-awaits-link",
      rule = "The log keeps a shared segment until it has its second name.")
  void keepsAReleasedSegmentInTheLogUntilItIsLinked() throws IOException {
    attachLog(logDirectory);
    for (int count = 0; count < 100; count++) {
      store.write(createReference());
    }
    retireSegments();

    assertThatCode(store::flush).doesNotThrowAnyException();
    restartStore();
    assertThatCode(this::readRows).doesNotThrowAnyException();
    assertThat(readRows()).isEqualTo(liveRows);
  }

  @Test
  void freesASegmentWithFewValuesAtOnce() throws IOException {
    attachLog(logDirectory);
    LogEntries.appendData(log, 1, 1, 1, new UnsafeBuffer(new byte[8_000]));
    store.write(createReference());

    flushAndCollect();
    store.flush();

    assertThat(getFileBytes()).isLessThan(2 * getLiveBytes());
    assertThat(readRows()).isEqualTo(liveRows);
  }

  @Test
  void refersToTheLogWhileSpaceIsLow() throws IOException {
    attachLog(logDirectory);
    fillRows(100);
    directory.setCapacityBytes(getFileBytes() * 10 / 8);
    fillRows(101);

    lastRow++;
    assertThat(tryAddReference(new WriteBatch(), appendToLog(/* syncs= */ true))).isTrue();
  }

  @Test
  void copiesValuesWhereHardLinksFail() throws IOException {
    attachLog(
        Reflection.newProxy(
            LogDirectory.class,
            (_, method, arguments) -> {
              if (method.getName().equals("linkFile")) {
                throw new FileSystemException("Invalid cross-device link");
              }
              return method.invoke(logDirectory, arguments);
            }));
    fillRows(20);
    assertThat(readRows()).isEqualTo(liveRows);
  }

  @Test
  @DetectsMutation(
      name = "storage-segment-garbage-mark",
      rule = "A deletion marks a blob as garbage only if the row keys match too.")
  void keepsABlobWhoseLocationTheDeletionOfAnotherRowNames() throws IOException {
    attachLog(logDirectory);
    WriteBatch reference = createReference();
    store.write(reference);
    byte[] otherKey = createKey(2);
    store.write(
        new WriteBatch().addDataDelete(otherKey, 0, otherKey.length, reference.getBlobLocation(0)));
    store.flush();
    store.getCollector().requestReclaim();
    collectUntilIdle();

    assertThat(store.getRetirementCount()).isPositive();
    assertThatCode(this::readRows).doesNotThrowAnyException();
  }

  @ParameterizedTest(name = "clockDirection={0}")
  @ValueSource(ints = {1, -1})
  @DetectsMutation(
      name = "erasure-blob-clock",
      rule = "A clock that steps back does not postpone the expiry of blob files without bound.")
  @DetectsMutation(
      name = "erasure-blob-restart",
      rule = "A restart continues the rewriting of expired blob files.")
  @DetectsMutation(
      name = "erasure-expired-blob-file",
      rule = "An expired blob file is rewritten however live it is.")
  void erasesOneDeadBlobAfterThePeriodAcrossRestarts(int clockDirection) throws IOException {
    var period = Duration.ofSeconds(100);
    store.expireFiles(0, period);
    fillRows(1_000);
    long deadRow = 984;
    liveRows.remove(deadRow);
    store.write(new WriteBatch().addDelete(Table.DATA, createKey(deadRow)));
    store.expireFiles(99L * clockDirection, period);
    collectUntilIdle();
    assertThat(FileSearch.findFilesContaining(directory, createValue(deadRow))).hasSize(1);

    restartStore();
    store.expireFiles(100L * clockDirection, period);
    flushAndCollect();
    assertThat(store.getRetirementCount()).isBetween(1L, 5L);
    restartStore();
    collectUntilIdle();

    assertThat(FileSearch.findFilesContaining(directory, createValue(deadRow))).isEmpty();
    assertThat(readRows()).containsExactlyInAnyOrderElementsOf(liveRows);
  }

  @Test
  @DetectsMutation(
      name = "erasure-expired-segment-reuse",
      rule = "An expired blob file is deleted instead of reused.")
  void erasesADeadBlobFromAnExpiredSegment() throws IOException {
    attachLog(logDirectory);
    var period = Duration.ofSeconds(100);
    store.expireFiles(0, period);
    for (int count = 0; count < 20; count++) {
      store.write(createReference());
    }
    store.write(new WriteBatch().addDelete(Table.DATA, createKey(liveRows.removeFirst())));
    collectUntilIdle();
    retireSegments();
    assertThat(FileSearch.findFilesContaining(directory, createValue(1))).hasSize(1);

    store.expireFiles(100, period);
    collectUntilIdle();

    assertThat(FileSearch.findFilesContaining(directory, createValue(1))).isEmpty();
    assertThat(FileSearch.findFilesContaining(logDirectory, createValue(1))).isEmpty();
    assertThat(readRows()).isEqualTo(liveRows);
  }

  @Test
  @DetectsMutation(
      name = "blob-manifest-reused-number",
      rule = "A start without a manifest looks up each row in the index of its blob file.")
  void reportsALostFileWhoseNumberWasReusedWithoutAManifest() throws IOException {
    fillRows(4);
    fillRows(12);
    List<String> names = listBlobFiles();
    directory.deleteFile("blobs.manifest");
    directory.linkFile(names.get(1), directory, names.get(0));
    directory.sync();

    restartStore();

    assertThat(store.pollDamage().get(0)).contains("lacks the blob");
  }

  @Test
  void copiesTheBlobsOfASegmentThatWasDeletedBeforeItsLink() throws IOException {
    attachLog(logDirectory);
    store.write(createReference());
    logDirectory.listFiles().stream()
        .filter(name -> name.endsWith(".wal"))
        .forEach(logDirectory::deleteFile);

    collectUntilIdle();
    restartStore();

    assertThat(readRows()).containsExactly(lastRow);
  }

  @Test
  void erasesADeadBlobOnANearlyFullDisk() throws IOException {
    var period = Duration.ofSeconds(100);
    store.expireFiles(0, period);
    fillRows(1_000);
    long deadRow = 984;
    store.write(new WriteBatch().addDelete(Table.DATA, createKey(deadRow)));
    store.flush();
    directory.setCapacityBytes(getFileBytes() + disk.getBlobOptions().fileBytes() / 8);

    store.expireFiles(100, period);
    for (int flushCount = 0; flushCount < 100; flushCount++) {
      flushAndCollect();
    }

    List<String> names = FileSearch.findFilesContaining(directory, createValue(deadRow));
    KnownBug.expectFailure("P1", "Expecting empty", () -> assertThat(names).isEmpty());
  }

  private void damageIndex(String name) throws IOException {
    directory.openFile(name).write(directory.openFile(name).getSize() - 4, ByteBuffer.allocate(4));
  }

  private KeyValueStore interceptViewClose(Runnable action) {
    ClassLoader loader = getClass().getClassLoader();
    return (KeyValueStore)
        Proxy.newProxyInstance(
            loader,
            new Class<?>[] {KeyValueStore.class},
            (_, method, arguments) -> {
              Object result = method.invoke(disk, arguments);
              if (!(result instanceof View view)) {
                return result;
              }
              return Proxy.newProxyInstance(
                  loader,
                  new Class<?>[] {View.class},
                  (_, viewMethod, viewArguments) -> {
                    if (viewMethod.getName().equals("close")) {
                      action.run();
                    }
                    return viewMethod.invoke(view, viewArguments);
                  });
            });
  }
}
