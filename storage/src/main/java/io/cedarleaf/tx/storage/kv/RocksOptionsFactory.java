package io.cedarleaf.tx.storage.kv;

import java.util.List;
import java.util.Properties;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
// mutation disk-full-final-records: insert `import org.rocksdb.CompactionStyle;`
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.SstFileManager;

/** The settings of a {@link RocksStore}. */
final class RocksOptionsFactory {
  private static final int AGE_CHECKS_PER_MAX_FILE_AGE = 100;
  // mutation disk-full-idle-compaction: replace `3` with `600`
  private static final int MAX_AGE_CHECK_INTERVAL_SECONDS = 3;

  /** Above any drain, so that RocksDB never flushes a part of one. */
  private static final long MEMTABLE_BYTES = 16L << 30;

  private static final int WRITE_STEP_BYTES = 256 << 10;
  private static final int TABLE_FORMAT_VERSION = 7;

  private final RocksResources resources;
  private final boolean damaged;
  private final List<AbstractNativeReference> nativeObjects;

  /** Adds each object that it creates to nativeObjects, whose owner closes them. */
  RocksOptionsFactory(
      RocksResources resources, boolean damaged, List<AbstractNativeReference> nativeObjects) {
    this.resources = resources;
    this.damaged = damaged;
    this.nativeObjects = nativeObjects;
  }

  /** hasRows tells whether the directory has table files. */
  DBOptions createDatabaseOptions(boolean hasRows, SstFileManager fileManager, long maxFileBytes) {
    // Records each table file's CRC-32C for the scrubber. The Java API has no setter for it.
    var properties = new Properties();
    properties.setProperty("file_checksum_gen_factory", "FileChecksumGenCrc32cFactory");
    // A manifest keeps the boundary keys of deleted files, so each flush starts a new one.
    // mutation erasure-manifest: delete statement
    properties.setProperty("max_manifest_file_size", "0");
    properties.setProperty("max_manifest_space_amp_pct", "0");
    DBOptions options =
        register(DBOptions.getDBOptionsFromProps(properties))
            // Without its CURRENT file, RocksDB would start empty and delete all other files.
            .setCreateIfMissing(!hasRows && !damaged)
            .setParanoidChecks(!damaged)
            .setCreateMissingColumnFamilies(true)
            .setAtomicFlush(true)
            .setAvoidFlushDuringShutdown(true)
            .setAvoidUnnecessaryBlockingIO(true)
            .setAllowConcurrentMemtableWrite(false)
            // One job is for flushes. All databases of a process share the threads.
            .setMaxBackgroundJobs(1 + RocksResources.BACKGROUND_THREAD_COUNT)
            // An idle database must also notice that a file has reached maxFileAge, or the age that
            // CompactionSpace sets. RocksDB fixes this period at the opening.
            .setMaxCompactionTriggerWakeupSeconds(
                Math.min(
                    MAX_AGE_CHECK_INTERVAL_SECONDS,
                    Math.ceilDiv(resources.maxFileAge.toSeconds(), AGE_CHECKS_PER_MAX_FILE_AGE)))
            .setRateLimiter(resources.rateLimiter)
            // Each step reaches the device before the next, so a file's final sync has little to
            // do.
            .setWritableFileMaxBufferSize(WRITE_STEP_BYTES)
            .setBytesPerSync(WRITE_STEP_BYTES)
            .setStrictBytesPerSync(true)
            // The default of 4 MiB can exceed the space that a compaction leaves on a small disk.
            .setManifestPreallocationSize(0)
            .setMaxLogFileSize(Math.min(8 << 20, maxFileBytes))
            .setKeepLogFileNum(4);
    // A repair in place needs the space of each deleted file at once.
    if (!damaged) {
      options.setSstFileManager(fileManager);
    }
    return options;
  }

  ColumnFamilyOptions createTableOptions(Table table, long maxFileBytes, long writeBufferBytes) {
    boolean pointLookups = table == Table.FINAL_RECORDS;
    // Partitioned indexes and filters keep memory within the cache however large the data grows.
    // Prefix filters grow only with the partition count, and are much faster in one piece.
    var tableConfig =
        new BlockBasedTableConfig()
            // A newer library must not raise it, or a rollback could not read the files.
            .setFormatVersion(TABLE_FORMAT_VERSION)
            .setBlockCache(resources.cache)
            .setFilterPolicy(register(new BloomFilter(10)))
            .setWholeKeyFiltering(pointLookups)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            // The top level has a key for each partition, and a key can have 4 KiB.
            .setMetadataBlockSize(pointLookups ? 4 << 10 : 64 << 10)
            .setPartitionFilters(pointLookups)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinTopLevelIndexAndFilter(pointLookups)
            .setPinL0FilterAndIndexBlocksInCache(true);
    // A file's index stays in memory until the file is complete, and long keys can make it far
    // larger than the compressed rows. So it must count toward the file's size.
    var properties = new Properties();
    // mutation storage-index-size: replace `"true"` with `"false"`
    properties.setProperty("target_file_size_is_upper_bound", "true");
    // A row's own checksum omits its group, and RocksDB's entry type and sequence number. A memory
    // error in those would remove or revive the row. See journal/fault-model-rows.md.
    properties.setProperty("memtable_protection_bytes_per_key", "2");
    properties.setProperty("block_protection_bytes_per_key", "2");
    // mutation erasure-table-age: delete
    // `.setTtl(resources.maxFileAge.toSeconds()).setPeriodicCompactionSeconds(resources.maxFileAge.toSeconds())`
    ColumnFamilyOptions options =
        register(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties))
            .setDisableAutoCompactions(damaged)
            .setCompactionThreadLimiter(resources.compactionLimiter)
            .setTableFormatConfig(tableConfig)
            .setWriteBufferSize(MEMTABLE_BYTES)
            // For all levels. With setCompressionType, RocksDB would move single files out of
            // level 0 in place of the compaction that drops their deleted rows.
            .setCompressionPerLevel(List.of(CompressionType.LZ4_COMPRESSION))
            // 12 files cost seeks little, and compactions a third of what 4 do. Metadata rows,
            // which include staged values, die young and should not wait for so many.
            .setLevel0FileNumCompactionTrigger(table == Table.METADATA ? 8 : 12)
            .setLevel0SlowdownWritesTrigger(36)
            .setLevel0StopWritesTrigger(48)
            .setTargetFileSizeBase(maxFileBytes)

            // Above the size of 12 drains, or the size of level 0 would trigger its compaction.
            .setMaxBytesForLevelBase(16 * writeBufferBytes)
            .setMaxBytesForLevelMultiplier(5)
            // The first moves old deletions down to the last level. The second rewrites that level.
            .setTtl(resources.maxFileAge.toSeconds())
            .setPeriodicCompactionSeconds(resources.maxFileAge.toSeconds());
    // mutation disk-full-final-records: replace
    // `options.setNumLevels(16).setSoftPendingCompactionBytesLimit(0).setHardPendingCompactionBytesLimit(0)` with `options.setCompactionStyle(CompactionStyle.UNIVERSAL).setNumLevels(16)`
    return pointLookups
        // The universal compaction of releases before 0.6.0 left sorted runs in up to 16 levels.
        // They exceed the levels' target sizes, which must not stall writes after an upgrade.
        ? options
            .setNumLevels(16)
            .setSoftPendingCompactionBytesLimit(0)
            .setHardPendingCompactionBytesLimit(0)
        : options.useFixedLengthPrefixExtractor(Table.PREFIX_BYTES);
  }

  private <T extends AbstractNativeReference> T register(T nativeObject) {
    nativeObjects.add(nativeObject);
    return nativeObject;
  }
}
