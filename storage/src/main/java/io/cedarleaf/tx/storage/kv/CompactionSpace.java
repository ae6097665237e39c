package io.cedarleaf.tx.storage.kv;

import io.cedarleaf.tx.storage.DiskReserve;
import io.cedarleaf.tx.storage.wal.LogDirectory;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LevelMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.SstFileMetaData;

/**
 * Adapts a database's compactions to a nearly full disk. One that does not fit waits, where it
 * would otherwise fail the database. And deleted rows are compacted at once: RocksDB would wait for
 * new data, which a full node refuses.
 */
final class CompactionSpace {
  /** Compaction is urgent while less than this many reserves are available. */
  private static final int RESERVE_COUNT = 2;

  /** It may rewrite the whole table, which pays only if one row in this many is a deletion. */
  private static final int MAX_ROWS_PER_DELETION = 50;

  /** Compactions leave this fraction of the reserve to flushes and the log. */
  private static final int MARGIN_DIVISOR = 10;

  /** A flush fails above the file manager's limit, so only its buffer may restrict compactions. */
  private static final long FILE_LIMIT_BYTES = 1L << 60;

  /** The base level can reach about this multiple of its target size during fast writes. */
  private static final int BASE_LEVEL_BACKLOG_FACTOR = 4;

  private final RocksDB database;
  private final SstFileManager fileManager;
  private final ColumnFamilyHandle family;
  private final LogDirectory directory;
  private final MutableColumnFamilyOptions normalOptions;
  private final MutableColumnFamilyOptions urgentOptions;
  private final long maxBaseLevelBytes;
  private boolean urgent;
  private boolean stopped;
  private volatile long nextCompactionBytes;

  CompactionSpace(
      RocksDB database,
      SstFileManager fileManager,
      ColumnFamilyHandle family,
      LogDirectory directory)
      throws RocksDBException {
    this.database = database;
    this.fileManager = fileManager;
    this.family = family;
    this.directory = directory;
    var options = database.getOptions(family);
    normalOptions =
        createOptions(
            options.level0FileNumCompactionTrigger(), options.ttl(), options.maxCompactionBytes());
    maxBaseLevelBytes = BASE_LEVEL_BACKLOG_FACTOR * options.maxBytesForLevelBase();
    urgentOptions = createOptions(1, 1, options.maxCompactionBytes() / 4);
    fileManager.setMaxAllowedSpaceUsage(FILE_LIMIT_BYTES);
  }

  /** Call it about once a second. Does not wait for the compactions. */
  synchronized void updateOptions() throws RocksDBException {
    if (stopped) {
      return;
    }
    List<LevelMetaData> levels = database.getColumnFamilyMetaData(family).levels();
    // Level 0 goes to an empty level once the last one exceeds the base level's target size.
    int baseLevel = (int) database.getLongProperty(family, "rocksdb.base-level");
    long baseLevelBytes = levels.get(baseLevel).size();
    nextCompactionBytes = levels.getFirst().size() + Math.min(baseLevelBytes, maxBaseLevelBytes);
    long reserveBytes = DiskReserve.computeReserveBytes(directory.getCapacityBytes());
    long availableBytes = directory.getAvailableBytes();
    long usableBytes = Math.max(0, availableBytes - reserveBytes / MARGIN_DIVISOR);
    // A compaction starts only if the files, the inputs of all compactions and the buffer fit.
    fileManager.setCompactionBufferSize(
        reserveBytes == 0 ? 0 : FILE_LIMIT_BYTES - fileManager.getTotalSize() - usableBytes);
    boolean needed = availableBytes < RESERVE_COUNT * reserveBytes && hasManyDeletions(levels);
    if (needed != urgent) {
      // A file above the last level is compacted once its oldest row is older than the TTL.
      database.setOptions(family, needed ? urgentOptions : normalOptions);
      urgent = needed;
    }
  }

  /** Returns the space that compacting level 0 takes, as of the last update. Thread-safe. */
  long getNextCompactionBytes() {
    return nextCompactionBytes;
  }

  /** Must precede the closing of the database. */
  synchronized void stopUpdates() {
    stopped = true;
  }

  private static boolean hasManyDeletions(List<LevelMetaData> levels) {
    long rowCount = 0;
    long deletionCount = 0;
    for (LevelMetaData level : levels) {
      for (SstFileMetaData file : level.files()) {
        rowCount += file.numEntries();
        deletionCount += file.numDeletions();
      }
    }
    return deletionCount * MAX_ROWS_PER_DELETION > rowCount;
  }

  private static MutableColumnFamilyOptions createOptions(
      int level0FileCount, long ttlSeconds, long maxCompactionBytes) {
    return MutableColumnFamilyOptions.builder()
        .setLevel0FileNumCompactionTrigger(level0FileCount)
        .setTtl(ttlSeconds)
        .setMaxCompactionBytes(maxCompactionBytes)
        .build();
  }
}
