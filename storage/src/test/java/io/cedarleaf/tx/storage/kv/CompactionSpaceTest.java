package io.cedarleaf.tx.storage.kv;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.storage.file.DiskBudget;
import io.cedarleaf.tx.testing.Conditions;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.AbstractEventListener.EnabledEventCallback;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.FlushOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.Statistics;
import org.rocksdb.TickerType;
import org.rocksdb.WriteOptions;

class CompactionSpaceTest {
  private static final int ROW_COUNT = 10_000;
  private static final long CAPACITY_BYTES = 10L << 30;

  @Test
  @Timeout(60)
  void compactsDeletionsOnNearlyFullDiskIfTheOutputFits(@TempDir Path path) throws Exception {
    RocksDB.loadLibrary();
    var disk = new MemoryDirectory();
    disk.setCapacityBytes(CAPACITY_BYTES);
    try (var statistics = new Statistics();
        var fileManager = RocksResources.createFileManager();
        var options =
            new Options().setCreateIfMissing(true).setTtl(86_400).setStatistics(statistics);
        var database = RocksDB.open(options.setSstFileManager(fileManager), path.toString());
        var writeOptions = new WriteOptions().setDisableWAL(true);
        var flushOptions = new FlushOptions()) {
      var compaction =
          new CompactionSpace(
              database, fileManager, List.of(database.getDefaultColumnFamily()), disk, () -> 0);
      var random = new Random(1);
      byte[] value = new byte[200];
      for (int row = 0; row < ROW_COUNT; row++) {
        random.nextBytes(value);
        database.put(writeOptions, Ints.toByteArray(row), value);
      }
      database.compactRange();
      for (int row = 0; row < ROW_COUNT; row += 10) {
        database.delete(writeOptions, Ints.toByteArray(row));
      }
      database.flush(flushOptions);
      long initialBytes = database.getColumnFamilyMetaData().size();
      compaction.updateOptions();
      assertThat(database.getOptions().ttl()).isEqualTo(86_400);

      disk.setForeignBytes(CAPACITY_BYTES / 100 * 99);
      compaction.updateOptions();
      Conditions.waitUntil(
          "a compaction was cancelled",
          Duration.ofMinutes(2),
          () -> {
            assertThat(database.getColumnFamilyMetaData().size()).isEqualTo(initialBytes);
            return statistics.getTickerCount(TickerType.COMPACTION_CANCELLED) > 0;
          });

      disk.setForeignBytes(CAPACITY_BYTES / 100 * 92);
      compaction.updateOptions();
      Conditions.waitUntil(
          "a compaction has freed space",
          Duration.ofMinutes(2),
          () -> database.getColumnFamilyMetaData().size() <= initialBytes / 100 * 92);

      compaction.updateOptions();
      assertThat(database.getOptions().ttl()).isEqualTo(86_400);
    }
  }

  /**
   * The garbage collector writes no deletion until that estimate leaves a quarter of the reserve.
   */
  @Test
  @DetectsMutation(
      name = "disk-full-blocked-deletions",
      rule = "Level 0 is compacted if the space for that compaction blocks deletions.")
  void compactsLevel0IfItsEstimateBlocksGarbageCollection(@TempDir Path path) throws Exception {
    RocksDB.loadLibrary();
    var disk = new MemoryDirectory();
    disk.setCapacityBytes(CAPACITY_BYTES);
    long spareBytes = 50_000;
    disk.setForeignBytes(
        CAPACITY_BYTES - DiskBudget.computeReserveBytes(CAPACITY_BYTES) / 4 - spareBytes);
    try (var fileManager = RocksResources.createFileManager();
        var options =
            new Options()
                .setCreateIfMissing(true)
                .setMaxBytesForLevelBase(500_000)
                .setMaxCompactionTriggerWakeupSeconds(1);
        var database = RocksDB.open(options.setSstFileManager(fileManager), path.toString());
        var flushOptions = new FlushOptions()) {
      var compaction =
          new CompactionSpace(
              database, fileManager, List.of(database.getDefaultColumnFamily()), disk, () -> 0);
      var random = new Random(1);
      byte[] value = new byte[200];
      for (int row = 0; row < ROW_COUNT; row++) {
        random.nextBytes(value);
        database.put(Ints.toByteArray(row), value);
      }
      database.compactRange();
      for (int row = 0; row < 500; row++) {
        random.nextBytes(value);
        database.put(Ints.toByteArray(row), value);
      }
      database.flush(flushOptions);
      assertThat(database.getColumnFamilyMetaData().levels().getFirst().size())
          .isGreaterThan(spareBytes);

      compaction.updateOptions();
      assertThat(database.getOptions().level0FileNumCompactionTrigger()).isOne();

      // The first update has made the compaction due, so this only waits for RocksDB's threads.
      for (int updateCount = 0; updateCount < 300; updateCount++) {
        compaction.updateOptions();
        if (compaction.getNextCompactionBytes() < spareBytes) {
          break;
        }
        Thread.sleep(100);
      }

      assertThat(compaction.getNextCompactionBytes()).isLessThan(spareBytes);
    }
  }

  @Test
  @Timeout(60)
  @DetectsMutation(
      name = "disk-full-running-compactions",
      rule = "The output that running compactions have yet to write counts as used space.")
  void countsTheRunningCompactionOfAnotherTable(@TempDir Path path) throws Exception {
    RocksDB.loadLibrary();
    var started = new Semaphore(0);
    var resumed = new Semaphore(0);
    try (var fileManager = RocksResources.createFileManager();
        var listener = createBlockingListener(started, resumed);
        var options = new Options().setCreateIfMissing(true).setListeners(List.of(listener));
        var database = RocksDB.open(options.setSstFileManager(fileManager), path.toString());
        var other = database.createColumnFamily(new ColumnFamilyDescriptor(new byte[] {1}));
        var flushOptions = new FlushOptions()) {
      var compaction =
          new CompactionSpace(
              database,
              fileManager,
              List.of(database.getDefaultColumnFamily()),
              new MemoryDirectory(),
              () -> 1_000);
      try {
        for (int file = 0; file < options.level0FileNumCompactionTrigger(); file++) {
          database.put(other, Ints.toByteArray(0), new byte[10_000]);
          database.flush(flushOptions, other);
        }
        started.acquire();

        compaction.updateOptions();

        assertThat(compaction.getNextCompactionBytes())
            .isEqualTo(database.getColumnFamilyMetaData(other).size() + 1_000);
      } finally {
        resumed.release();
      }
    }
  }

  @Test
  @DetectsMutation(
      name = "disk-full-final-records-urgency",
      rule = "Deletions of data do not make each flush rewrite the outcomes.")
  void keepsTheTriggerOfFinalRecordsIfOnlyDataHasDeletions(@TempDir Path path) throws Exception {
    RocksDB.loadLibrary();
    var disk = new MemoryDirectory();
    disk.setCapacityBytes(CAPACITY_BYTES);
    disk.setForeignBytes(CAPACITY_BYTES / 100 * 85);
    try (var fileManager = RocksResources.createFileManager();
        var options = new Options().setCreateIfMissing(true);
        var database = RocksDB.open(options.setSstFileManager(fileManager), path.toString());
        var metadata = database.createColumnFamily(new ColumnFamilyDescriptor(new byte[] {1}));
        var finalRecords = database.createColumnFamily(new ColumnFamilyDescriptor(new byte[] {2}));
        var flushOptions = new FlushOptions()) {
      var families = List.of(database.getDefaultColumnFamily(), metadata, finalRecords);
      var compaction = new CompactionSpace(database, fileManager, families, disk, () -> 0);
      database.delete(Ints.toByteArray(0));
      database.put(finalRecords, Ints.toByteArray(0), new byte[100]);
      database.flush(flushOptions, families);

      compaction.updateOptions();

      assertThat(database.getOptions().level0FileNumCompactionTrigger()).isOne();
      assertThat(database.getOptions(metadata).level0FileNumCompactionTrigger()).isOne();
      int triggerFileCount = database.getOptions(finalRecords).level0FileNumCompactionTrigger();
      assertThat(triggerFileCount)
          .as("trigger of final records")
          .isEqualTo(options.level0FileNumCompactionTrigger());

      // With 1.2 reserves left, its level 0 must not take the space of new data.
      disk.setForeignBytes(CAPACITY_BYTES / 100 * 88);
      compaction.updateOptions();
      assertThat(database.getOptions(finalRecords).level0FileNumCompactionTrigger()).isOne();
    }
  }

  private static AbstractEventListener createBlockingListener(
      Semaphore started, Semaphore resumed) {
    return new AbstractEventListener(EnabledEventCallback.ON_COMPACTION_BEGIN) {
      @Override
      public void onCompactionBegin(RocksDB database, CompactionJobInfo job) {
        started.release();
        resumed.acquireUninterruptibly();
      }
    };
  }

  @Test
  @DetectsMutation(
      name = "disk-full-metadata-level-0",
      rule = "The next compaction may be that of the metadata table.")
  void countsLevel0OfTheMetadataTable(@TempDir Path path) throws Exception {
    try (var resources = new RocksResources(64 << 20);
        var store = RocksStore.open(path, resources)) {
      byte[] bytes = new byte[100_000];
      new Random(1).nextBytes(bytes);
      ByteString value = ByteString.copyFrom(bytes);
      store.write(new WriteBatch().addPut(Table.METADATA, new byte[Table.PREFIX_BYTES], value));
      store.flush();

      store.updateCompactionSpace();

      assertThat(store.getNextCompactionBytes()).isGreaterThan(value.size());
    }
  }

  /** An urgent compaction and a repair both leave all rows in the last level. */
  @ParameterizedTest
  @CsvSource({"500000, false", "5000000, true"})
  @DetectsMutation(
      name = "disk-full-base-level",
      rule = "The next compaction includes only the level into which level 0 is merged.")
  void countsTheLastLevelOnlyIfLevel0IsMergedIntoIt(
      long baseLevelTargetBytes, boolean isMerged, @TempDir Path path) throws Exception {
    RocksDB.loadLibrary();
    try (var fileManager = RocksResources.createFileManager();
        var options =
            new Options().setCreateIfMissing(true).setMaxBytesForLevelBase(baseLevelTargetBytes);
        var database = RocksDB.open(options.setSstFileManager(fileManager), path.toString());
        var flushOptions = new FlushOptions()) {
      var compaction =
          new CompactionSpace(
              database,
              fileManager,
              List.of(database.getDefaultColumnFamily()),
              new MemoryDirectory(),
              () -> 0);
      var random = new Random(1);
      byte[] value = new byte[200];
      for (int row = 0; row < ROW_COUNT; row++) {
        random.nextBytes(value);
        database.put(Ints.toByteArray(row), value);
      }
      database.compactRange();
      database.delete(Ints.toByteArray(1));
      database.flush(flushOptions);
      List<LevelMetaData> levels = database.getColumnFamilyMetaData().levels();
      assertThat(levels.getLast().size()).isGreaterThan(2_000_000);

      compaction.updateOptions();

      assertThat(compaction.getNextCompactionBytes())
          .isEqualTo(levels.getFirst().size() + (isMerged ? levels.getLast().size() : 0));
    }
  }
}
