package io.cedarleaf.tx.storage.kv;

import io.cedarleaf.tx.storage.file.DiskBudget;
import io.cedarleaf.tx.storage.file.DiskBudget.Use;
import io.cedarleaf.tx.storage.file.LogDirectory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongSupplier;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LevelMetaData;
import org.rocksdb.LiveFileMetaData;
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

  /** It may rewrite the whole table, which pays only if one row in this many is a deletion. */
  private static final int MAX_ROWS_PER_DELETION = 50;

  /** A flush fails above the file manager's limit, so only its buffer may restrict compactions. */
  private static final long FILE_LIMIT_BYTES = 1L << 60;

  /** The base level can reach about this multiple of its target size during fast writes. */
  private static final int BASE_LEVEL_BACKLOG_FACTOR = 4;

  private static final int FINAL_RECORDS_INDEX = 2;

  private record Family(
      ColumnFamilyHandle handle,
      MutableColumnFamilyOptions normalOptions,
      MutableColumnFamilyOptions urgentOptions,
      long maxBaseLevelBytes) {}

  private final RocksDB database;
  private final SstFileManager fileManager;
  private final List<Family> families = new ArrayList<>();
  private final LogDirectory directory;
  private final LongSupplier otherPendingOutputBytes;
  private final BitSet urgentFamilies = new BitSet();
  private boolean stopped;
  private volatile boolean nearlyFull;
  private volatile long level0CompactionBytes;
  private volatile long pendingOutputBytes;
  private volatile long liveFileBytes;

  /**
   * The deletions in the first of leveledFamilies make compaction urgent. They free nothing in the
   * third, the final records. otherPendingOutputBytes sums {@link #getPendingOutputBytes} of the
   * disk's other databases.
   */
  CompactionSpace(
      RocksDB database,
      SstFileManager fileManager,
      List<ColumnFamilyHandle> leveledFamilies,
      LogDirectory directory,
      LongSupplier otherPendingOutputBytes)
      throws RocksDBException {
    this.database = database;
    this.fileManager = fileManager;
    this.directory = directory;
    this.otherPendingOutputBytes = otherPendingOutputBytes;
    for (ColumnFamilyHandle handle : leveledFamilies) {
      var options = database.getOptions(handle);
      families.add(
          new Family(
              handle,
              createOptions(
                  options.level0FileNumCompactionTrigger(),
                  options.ttl(),
                  options.maxCompactionBytes()),
              createOptions(1, 1, options.maxCompactionBytes() / 4),
              BASE_LEVEL_BACKLOG_FACTOR * options.maxBytesForLevelBase()));
    }
  }

  /** Call it about once a second. Does not wait for the compactions. */
  synchronized void updateOptions() throws RocksDBException {
    if (stopped) {
      return;
    }
    long largestBytes = 0;
    for (Family family : families) {
      largestBytes = Math.max(largestBytes, estimateLevel0CompactionBytes(family));
    }
    level0CompactionBytes = largestBytes;
    // mutation disk-full-running-compactions: delete statement
    pendingOutputBytes = estimatePendingOutputBytes();
    limitCompactions();
    long reserveBytes = DiskBudget.computeReserveBytes(directory);
    long availableBytes = directory.getAvailableBytes();
    nearlyFull = availableBytes < Use.SLACK.computeFloorBytes(reserveBytes);
    boolean isBlocking = nearlyFull && isBlockingDeletions(availableBytes, reserveBytes);
    boolean hasDeletions = nearlyFull && hasManyDeletions(listLevels(families.getFirst()));
    for (int index = 0; index < families.size(); index++) {
      Family family = families.get(index);
      // mutation disk-full-final-records-urgency: replace `index != FINAL_RECORDS_INDEX` with
      // `true`
      boolean needed =
          isBlocking
              || (hasDeletions
                  && (index != FINAL_RECORDS_INDEX
                      || isCrowdingNewData(family, availableBytes, reserveBytes)));
      if (needed != urgentFamilies.get(index)) {
        // A file above the last level is compacted once its oldest row is older than the TTL.
        database.setOptions(family.handle, needed ? family.urgentOptions : family.normalOptions);
        urgentFamilies.set(index, needed);
      }
    }
  }

  /** Limits the compactions that start from now on to the space that is available now. */
  synchronized void limitCompactions() {
    if (stopped) {
      return;
    }
    limitCompactions(fileManager, directory, otherPendingOutputBytes.getAsLong());
  }

  /**
   * Must precede RocksDB.open, which starts compactions. That limit also counts the existing files
   * as new ones, so it must be refreshed after the opening.
   */
  static void limitCompactions(
      SstFileManager fileManager, LogDirectory directory, long otherPendingOutputBytes) {
    long usableBytes = Use.COMPACTIONS.measureRoomBytes(directory) - otherPendingOutputBytes;
    fileManager.setMaxAllowedSpaceUsage(FILE_LIMIT_BYTES);
    // A compaction starts only if the files, the inputs of all compactions and the buffer fit.
    fileManager.setCompactionBufferSize(
        DiskBudget.computeReserveBytes(directory) == 0
            ? 0
            : FILE_LIMIT_BYTES - fileManager.getTotalSize() - Math.max(0, usableBytes));
  }

  /**
   * Returns the space that compacting level 0 takes, or that the disk's running compactions still
   * need if that is more, as of the last update. Thread-safe.
   */
  long getNextCompactionBytes() {
    return Math.max(
        level0CompactionBytes, pendingOutputBytes + otherPendingOutputBytes.getAsLong());
  }

  /**
   * Returns whether compactions with outputs of totalBytes may not fit together. Each database
   * admits its own against all available space, and learns of the others' a second later.
   */
  static boolean needsSerialCompaction(LogDirectory directory, long totalBytes) {
    return !Use.SLACK.hasRoom(directory, totalBytes);
  }

  /** Returns the space that the running compactions of all tables still need. Thread-safe. */
  long getPendingOutputBytes() {
    return pendingOutputBytes;
  }

  /** Returns the size of all table files as of the last update. Thread-safe. */
  long getLiveFileBytes() {
    return liveFileBytes;
  }

  /** Returns the state as of the last update. Thread-safe. */
  boolean isNearlyFull() {
    return nearlyFull;
  }

  /** Must precede the closing of the database. */
  synchronized void stopUpdates() {
    stopped = true;
  }

  private List<LevelMetaData> listLevels(Family family) {
    return database.getColumnFamilyMetaData(family.handle).levels();
  }

  private long estimateLevel0CompactionBytes(Family family) throws RocksDBException {
    List<LevelMetaData> levels = listLevels(family);
    // Level 0 goes to an empty level once the last one exceeds the base level's target size.
    int baseLevel = (int) database.getLongProperty(family.handle, "rocksdb.base-level");
    // mutation disk-full-base-level: replace `levels.get(baseLevel).size()` with
    // `levels.stream().skip(1).mapToLong(LevelMetaData::size).filter(size -> size >
    // 0).findFirst().orElse(0)`
    long baseLevelBytes = levels.get(baseLevel).size();
    return levels.getFirst().size() + Math.min(baseLevelBytes, family.maxBaseLevelBytes);
  }

  private long estimatePendingOutputBytes() {
    long liveBytes = 0;
    long inputBytes = 0;
    for (LiveFileMetaData file : database.getLiveFilesMetaData()) {
      liveBytes += file.size();
      inputBytes += file.beingCompacted() ? file.size() : 0;
    }
    liveFileBytes = liveBytes;
    // The manager's other files are finished outputs, or are about to be deleted.
    return Math.clamp(inputBytes - (fileManager.getTotalSize() - liveBytes), 0, inputBytes);
  }

  /**
   * Returns whether the space for level 0 may keep the node from accepting or collecting deletions.
   * Without those, no write would make that compaction due.
   */
  private boolean isBlockingDeletions(long availableBytes, long reserveBytes) {
    // mutation disk-full-blocked-deletions: replace `level0CompactionBytes > 0` with
    // `level0CompactionBytes < 0`
    return level0CompactionBytes > 0
        && availableBytes >= Use.COLLECTION.computeFloorBytes(reserveBytes)
        && availableBytes - level0CompactionBytes < Use.DELETIONS.computeResumeBytes(reserveBytes);
  }

  /** Returns whether the space for compacting level 0 of family may soon stop new data. */
  private boolean isCrowdingNewData(Family family, long availableBytes, long reserveBytes)
      throws RocksDBException {
    return availableBytes - estimateLevel0CompactionBytes(family)
        < Use.NEW_DATA.computeResumeBytes(reserveBytes);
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
