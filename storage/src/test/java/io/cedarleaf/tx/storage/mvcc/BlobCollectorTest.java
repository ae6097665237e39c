package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.blob.BlobStore;
import io.cedarleaf.tx.storage.kv.BlobOptions;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The space and the work of the collector under steady overwrites. */
class BlobCollectorTest extends BlobFixture {
  private static final int ROW_COUNT = 2_000;
  private static final long WRITE_INTERVAL_NANOS = 1_000_000;

  @Test
  void copiesGraduallyMoreAsTheDiskShrinksToTwiceTheLiveBytes() throws IOException {
    entriesPerRelease = 16;
    attachLog(logDirectory);
    fillRows(ROW_COUNT);
    overwriteRows(3 * ROW_COUNT);
    long previousBytes = 0;
    for (double capacityRatio : new double[] {8, 4, 3.2, 2.9, 2.6, 2.4, 2.2, 2}) {
      directory.setCapacityBytes((long) (capacityRatio * getLiveBytes()));
      collectUntilIdle();
      overwriteRows(ROW_COUNT);
      long startBytes = getEventCount("byte_relocated");
      overwriteRows(2 * ROW_COUNT);
      long copiedBytes = getEventCount("byte_relocated") - startBytes;
      long writtenBytes = 2 * getLiveBytes();
      assertThat(copiedBytes)
          .as("capacityRatio=%s", capacityRatio)
          .isLessThan(previousBytes == 0 ? writtenBytes / 2 : previousBytes + writtenBytes / 4);
      previousBytes = copiedBytes;
    }
    assertThat(readRows()).containsExactlyInAnyOrderElementsOf(liveRows);
  }

  @Test
  void spreadsTheCopiesOfALargeDeletionOverSmallSteps() throws IOException {
    writeAndDeleteLargeValues();

    var copiedBytesByWindow = new HashMap<Long, Long>();
    for (boolean hasWork = true; hasWork; ) {
      long window = nowNanos / Duration.ofMillis(50).toNanos();
      long startBytes = getEventCount("byte_relocated");
      hasWork = runCollectionStep();
      copiedBytesByWindow.merge(window, getEventCount("byte_relocated") - startBytes, Long::sum);
    }

    assertThat(getEventCount("byte_relocated")).isGreaterThanOrEqualTo(3 << 20);
    assertThat(Collections.max(copiedBytesByWindow.values())).isLessThanOrEqualTo(768 << 10);
  }

  @Test
  @DetectsMutation(
      name = "blob-collection-yields",
      rule = "A loop that lags spreads the collection of blobs, also on a nearly full disk.")
  void freesSpaceAtTheSpeedLimitOfALaggingLoop() throws IOException {
    writeAndDeleteLargeValues();
    directory.setCapacityBytes(getFileBytes() + (6 << 20));
    store.getCollector().limitSpeed(/* backgroundSpeed= */ 0.5);
    while (getEventCount("byte_relocated") == 0) {
      assertThat(runCollectionStep()).isTrue();
    }
    long startNanos = nowNanos;

    while (getEventCount("byte_relocated") < 3 << 20) {
      assertThat(runCollectionStep()).isTrue();
    }

    // Those copies free 9 MiB, and the limit is 24 MiB/s.
    assertThat(Duration.ofNanos(nowNanos - startNanos).toMillis()).isBetween(350L, 420L);
  }

  @Test
  void freesTheBlobsThatRepeatedPutsReplace() throws IOException {
    for (int attempt = 0; attempt < 10; attempt++) {
      for (long row = 0; row < 300; row++) {
        store.write(new WriteBatch().addPut(Table.DATA, createKey(row), createValue(row)));
      }
    }
    store.flush();
    int fileCount = listBlobFiles().size();

    collectUntilIdle();

    assertThat(listBlobFiles()).hasSizeLessThan(fileCount / 2);
    assertThat(readRows()).hasSize(300);
  }

  @Test
  void copiesNothingOutOfSegmentsThatTheLogRetains() throws IOException {
    attachLog(logDirectory);
    LogEntries.appendData(log, 1, 1, 1, new UnsafeBuffer(new byte[1]));
    for (int count = 0; count < 300; count++) {
      store.write(createReference());
      if (count % 3 != 0) {
        store.write(new WriteBatch().addDelete(Table.DATA, createKey(liveRows.removeLast())));
      }
    }
    collectUntilIdle();
    assertThat(getEventCount("byte_relocated")).isZero();

    log.releaseEntries(1, 1);
    retireSegments();
    collectUntilIdle();

    assertThat(getEventCount("byte_relocated")).isPositive();
  }

  @Test
  void freesFilesWhoseBlobsDeletionsHaveNamedWithoutLookups() throws IOException {
    attachLog(logDirectory);
    WriteBatch deletes = writeReferences(300);
    collectUntilIdle();
    long lookupCount = getEventCount("blob_looked_up");
    int segmentCount = listBlobFiles().size() / 2;

    store.write(deletes);
    while (runCollectionStep()) {}

    assertThat(store.getRetirementCount()).isGreaterThan(1).isEqualTo(segmentCount);
    assertThat(getEventCount("blob_looked_up")).isEqualTo(lookupCount);
  }

  @Test
  void copiesLiveBlobsAndFreesTheCopiesWithoutLookups() throws IOException {
    attachLog(logDirectory);
    WriteBatch deletes = writeReferences(160);
    var mostDeletes = new WriteBatch();
    for (int row = 1, position = 0; row <= 160; row++) {
      if (row % 4 != 0) {
        mostDeletes.addWrite(deletes, position);
        liveRows.remove(Long.valueOf(row));
      }
      position = deletes.getNextPosition(position);
    }
    store.write(mostDeletes);
    retireSegments();
    store.flush();
    store.getCollector().requestReclaim();
    collectUntilIdle();

    assertThat(getEventCount("byte_relocated")).isGreaterThan(getLiveBytes() / 2);
    assertThat(getEventCount("blob_looked_up")).isLessThan(10);
    assertThat(readRows()).isEqualTo(liveRows);

    // These deletions name the old locations.
    store.write(deletes);
    store.getCollector().requestReclaim();
    collectUntilIdle();

    assertThat(listBlobFiles()).isEmpty();
    assertThat(getEventCount("blob_looked_up")).isLessThan(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresNoRowWhoseDeletionDidNotNameItsBlob(boolean deletesRange) throws IOException {
    fillRows(300);
    assertRelocationRestoresNoDeletedRow(deletesRange);
  }

  /** Unlike a put, a reference does not add its key to the deletion filter. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "storage-blob-filter-key",
      rule = "The collector looks up the blob of each deleted key.")
  @DetectsMutation(
      name = "storage-blob-filter-range",
      rule = "After a range deletion, the collector looks up the blobs of all older files.")
  void restoresNoDeletedRowThatReferredToASegment(boolean deletesRange) throws IOException {
    attachLog(logDirectory);
    for (int count = 0; count < 300; count++) {
      store.write(createReference());
    }
    store.flush();
    retireSegments();
    assertRelocationRestoresNoDeletedRow(deletesRange);
  }

  private void assertRelocationRestoresNoDeletedRow(boolean deletesRange) throws IOException {
    var deletes = new WriteBatch();
    if (deletesRange) {
      deletes.addRangeDeletion(Table.DATA, createKey(0), createKey(200));
    } else {
      LongStream.range(0, 200).forEach(row -> deletes.addDelete(Table.DATA, createKey(row)));
    }
    store.write(deletes);
    liveRows.removeIf(row -> row < 200);
    store.getCollector().requestReclaim();
    collectUntilIdle();

    assertThat(getEventCount("byte_relocated")).isPositive();
    assertThat(readRows()).isEqualTo(liveRows);
  }

  @Test
  void forgetsTheNamesOfDeletedBlobsBeyondAQuarterOfTheWriteBuffer() throws IOException {
    attachLog(logDirectory);
    long maxMarkCount = disk.getWriteBufferBytes() / 4 / Long.BYTES;
    WriteBatch deletes = writeReferences(2 * maxMarkCount);
    collectUntilIdle();
    long lookupCount = getEventCount("blob_looked_up");

    store.write(deletes);
    while (runCollectionStep()) {}

    assertThat(getEventCount("blob_looked_up") - lookupCount).isGreaterThanOrEqualTo(maxMarkCount);
  }

  @Test
  void remembersTheDeletedBlobsOfAStoreWithSmallWriteBuffers() throws IOException {
    long markCount = disk.getWriteBufferBytes() / 2 / Long.BYTES;
    KeyValueStore base =
        Reflection.newProxy(
            KeyValueStore.class,
            (_, method, arguments) ->
                method.getName().equals("getCollectorMemoryBytes")
                    ? 16 * disk.getWriteBufferBytes()
                    : method.invoke(disk, arguments));
    store = new BlobStore(base, new BackgroundTasks(environment));
    attachLog(logDirectory);
    WriteBatch deletes = writeReferences(markCount);
    collectUntilIdle();
    long lookupCount = getEventCount("blob_looked_up");

    store.write(deletes);
    while (runCollectionStep()) {}

    assertThat(getEventCount("blob_looked_up")).isEqualTo(lookupCount);
  }

  @Test
  void freesTheGarbageOutsideTheRangeOfAnOpenExport() throws IOException {
    fillRows(ROW_COUNT);
    long initialBytes = getFileBytes();

    try (var _ = store.openSnapshot(/* endKey= */ createKey(0))) {
      deleteAllRows();
      flushAndCollect();
      flushAndCollect();
      store.flush();

      KnownBug.expectFailure(
          "H331",
          "retained bytes",
          () -> assertThat(getFileBytes()).as("retained bytes").isLessThan(initialBytes / 2));
    }
  }

  @Test
  void freesTheGarbageOfAnAlmostFullDiskAfterAStartWithoutAFlush() throws IOException {
    fillRows(ROW_COUNT);
    deleteAllRows();
    long initialBytes = getFileBytes();
    directory.setCapacityBytes(initialBytes * 10 / 9);
    disk.crash(random);
    var restartedEnvironment = new TestEnvironment(random);

    new LoopStore(disk, restartedEnvironment).startBlobCollection();
    restartedEnvironment.runUntilIdle();

    assertThat(getFileBytes()).isLessThan(initialBytes * 3 / 4);
  }

  /** Leaves 32 MiB of files, of which a quarter is live. */
  private void writeAndDeleteLargeValues() throws IOException {
    var options =
        new BlobOptions(
            directory,
            /* minBlobBytes= */ 12,
            /* fileBytes= */ 4 << 20,
            /* maxOpenFileCount= */ Integer.MAX_VALUE);
    KeyValueStore base =
        Reflection.newProxy(
            KeyValueStore.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getBlobOptions" -> options;
                  case "getWriteBufferBytes", "getCollectorMemoryBytes" -> 1L << 20;
                  default -> method.invoke(disk, arguments);
                });
    store = new BlobStore(base, new BackgroundTasks(environment));
    ByteString value = ByteString.copyFrom(new byte[16 << 10]);
    for (long row = 0; row < 2_048; row++) {
      store.write(new WriteBatch().addPut(Table.DATA, createKey(row), value));
      if (row % 4 != 0) {
        store.write(new WriteBatch().addDelete(Table.DATA, createKey(row)));
      }
    }
    store.flush();
  }

  /** Returns deletions of the new rows that name their blobs. */
  private WriteBatch writeReferences(long rowCount) {
    var deletes = new WriteBatch();
    for (long count = 0; count < rowCount; count++) {
      WriteBatch reference = createReference();
      store.write(reference);
      deletes.addDataDelete(createKey(lastRow), 0, Long.BYTES, reference.getBlobLocation(0));
    }
    return deletes;
  }

  /** Runs the collector's steps when they are due, and fails if the disk overflows. */
  private void overwriteRows(int writeCount) throws IOException {
    long stepNanos = nowNanos;
    for (int count = 1; count <= writeCount; count++) {
      replaceRandomRow(ROW_COUNT);
      environment.runUntilIdle();
      nowNanos += WRITE_INTERVAL_NANOS;
      if (nowNanos >= stepNanos) {
        stepNanos = nowNanos + store.getCollector().runStep(nowNanos).orElse(0);
      }
      if (store.getCollector().pollFlushRequest() || count % 200 == 0) {
        store.flush();
      }
      assertThat(directory.getAvailableBytes()).isPositive();
    }
  }

  private long getEventCount(String name) {
    var counts = new HashMap<String, Long>();
    store.getCollector().addEventCounts(counts);
    return counts.get(name);
  }
}
