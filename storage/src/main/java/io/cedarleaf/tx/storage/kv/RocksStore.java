package io.cedarleaf.tx.storage.kv;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import io.cedarleaf.tx.storage.scrub.FileCheck;
import io.cedarleaf.tx.storage.wal.DiskDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteOptions;

/**
 * A RocksDB instance with one column family per table. Its own log is off. A sorted write is
 * ingested as a file, and so is durable at once; other batches are durable after a flush.
 */
public final class RocksStore implements KeyValueStore {
  /** In the metadata table, above the rows of all groups. */
  private static final byte[] VERSION_KEY = {-1, -1, -1, -1, 0, 0, 0, 0};

  private static final int AGE_CHECKS_PER_MAX_FILE_AGE = 100;
  private static final String INGESTED_FILE_NAME = "copy.tmp";
  private static final long MAX_COMPACTED_FILE_BYTES = 64 << 20;
  private static final int MIN_BLOB_BYTES = 256;
  private static final int BLOB_FILE_BYTES = 64 << 20;
  private static final Pattern FILE_NAME =
      Pattern.compile("[0-9]+[.](sst|log)|CURRENT|IDENTITY|LOCK|(LOG|MANIFEST-|OPTIONS-).*");

  /** Closed in reverse order. */
  private final List<AbstractNativeReference> nativeObjects;

  private final List<ColumnFamilyHandle> columnFamilies = new ArrayList<>();
  private final List<IteratorPool> iteratorPools = new ArrayList<>();
  private final Set<SnapshotView> openSnapshots = ConcurrentHashMap.newKeySet();
  private final List<Options> fileOptions = new ArrayList<>();

  private final long maxDrainBytes;
  private final long maxFileBytes;
  private final List<Options> drainOptions = new ArrayList<>();
  private final Path directory;
  private final TableFileBuilder fileBuilder = new TableFileBuilder();
  private final RocksResources resources;
  private final BlobOptions blobOptions;
  private final RocksDB database;

  private final WriteOptions writeOptions;
  private final FlushOptions flushOptions;
  private final ReadOptions prefixOptions;
  private volatile boolean damaged;

  private RocksStore(
      Path directory,
      RocksResources resources,
      boolean damaged,
      List<AbstractNativeReference> nativeObjects)
      throws IOException, RocksDBException {
    this.resources = resources;

    this.damaged = damaged;
    blobOptions = createBlobOptions(directory);
    this.directory = directory;
    maxDrainBytes = resources.getMaxFileBytes(blobOptions.directory().getCapacityBytes());
    maxFileBytes = Math.min(maxDrainBytes, MAX_COMPACTED_FILE_BYTES);
    boolean hasRows =
        blobOptions.directory().listFiles().stream().anyMatch(name -> name.endsWith(".sst"));
    this.nativeObjects = nativeObjects;
    writeOptions = register(new WriteOptions()).setDisableWAL(true);
    flushOptions = register(new FlushOptions()).setWaitForFlush(true);
    prefixOptions = register(new ReadOptions()).setPrefixSameAsStart(true);
    // Records each table file's CRC-32C for the scrubber. The Java API has no setter for it.
    var properties = new Properties();
    properties.setProperty("file_checksum_gen_factory", "FileChecksumGenCrc32cFactory");
    // A manifest keeps the boundary keys of deleted files, so each change starts a new one.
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
            // An idle database must also notice that a file has reached maxFileAge.
            .setMaxCompactionTriggerWakeupSeconds(
                Math.ceilDiv(resources.maxFileAge.toSeconds(), AGE_CHECKS_PER_MAX_FILE_AGE))
            // Spreads writeback, so that a flush does not delay the write-ahead log's syncs.
            .setBytesPerSync(1 << 20)
            .setMaxLogFileSize(8 << 20)
            .setKeepLogFileNum(4);
    var descriptors = new ArrayList<ColumnFamilyDescriptor>();
    for (Table table : Table.values()) {
      String name = table == Table.METADATA ? "default" : table.name().toLowerCase(Locale.ROOT);
      descriptors.add(
          new ColumnFamilyDescriptor(
              name.getBytes(UTF_8),
              createTableOptions(table, resources).setDisableAutoCompactions(damaged)));
      fileOptions.add(register(new Options(options, descriptors.getLast().getOptions())));
      // Ingestion computes the file's checksum, which the database's options would do twice.
      drainOptions.add(
          register(new Options(register(new DBOptions()), descriptors.getLast().getOptions()))
              .setBottommostCompressionType(CompressionType.NO_COMPRESSION));
    }
    database = register(RocksDB.open(options, directory.toString(), descriptors, columnFamilies));
    nativeObjects.addAll(columnFamilies);
    for (ColumnFamilyHandle columnFamily : columnFamilies) {
      iteratorPools.add(new IteratorPool(() -> database.newIterator(columnFamily, prefixOptions)));
    }
    if (!damaged) {
      checkFormatVersion();
    }
    resources.stores.add(this);
  }

  /** Opens or creates the database in directory. */
  public static RocksStore open(Path directory, RocksResources resources) throws IOException {
    return openDatabase(directory, resources, /* damaged= */ false);
  }

  /**
   * Opens a database for copying, although some of its table files are unreadable; reads of their
   * key ranges fail. Returns nothing if its list of files is unreadable.
   */
  static Optional<RocksStore> openDamaged(Path directory, RocksResources resources)
      throws IOException {
    try {
      return Optional.of(openDatabase(directory, resources, /* damaged= */ true));
    } catch (IOException error) {
      if (RocksErrors.isDamage(error)) {
        return Optional.empty();
      }
      throw error;
    }
  }

  static BlobOptions createBlobOptions(Path directory) throws IOException {
    return new BlobOptions(new DiskDirectory(directory), MIN_BLOB_BYTES, BLOB_FILE_BYTES);
  }

  static boolean isDatabaseFile(String name) {
    return FILE_NAME.matcher(name).matches();
  }

  /** Returns whether a read has found a damaged file, or markDamaged was called. */
  boolean isDamaged() {
    return damaged;
  }

  void markDamaged() {
    damaged = true;
  }

  /** Returns the manifest and the table files, by path. */
  Map<Path, FileCheck> mapFileChecks(BooleanSupplier repair) {
    try {
      return RocksFileVerifiers.listFileChecks(database, repair);
    } catch (RocksDBException error) {
      throw wrapError(error);
    }
  }

  long getFileBytes() {
    return database.getLiveFilesMetaData().stream().mapToLong(LiveFileMetaData::size).sum();
  }

  /** Deletes the files above level 0 that lie within the range. Snapshots lose those rows too. */
  void deleteFiles(byte[] startKey, byte[] endKey) {
    for (Table table : Table.values()) {
      deleteFiles(table, startKey, endKey);
    }
  }

  void deleteFiles(Table table, byte[] startKey, byte[] endKey) {
    try {
      database.deleteFilesInRanges(
          columnFamilies.get(table.getId()), List.of(startKey, endKey), false);
      iteratorPools.forEach(IteratorPool::invalidateIterators);
    } catch (RocksDBException error) {
      throw wrapError(error);
    }
  }

  /**
   * Atomically and durably adds one file with the rows of cursor from startKey on. Returns its last
   * key, or null if cursor has no such row.
   */
  byte @Nullable [] ingestFile(Table table, Cursor cursor, byte[] startKey) {
    byte[] firstKey = cursor.seek(startKey);
    if (firstKey == null) {
      return null;
    }
    var lastKey = new AtomicReference<byte[]>();
    addFile(
        table,
        fileOptions.get(table.getId()),
        writer -> {
          byte[] key = firstKey;
          do {
            writer.put(key, cursor.getValue());
            lastKey.set(key);
            key = cursor.next();
          } while (key != null && writer.fileSize() < maxFileBytes);
        });
    return lastKey.get();
  }

  private interface FileContent {
    void writeTo(SstFileWriter writer) throws RocksDBException;
  }

  private void addFile(Table table, Options options, FileContent content) {
    Path file = directory.resolve(INGESTED_FILE_NAME);
    try (var envOptions = new EnvOptions().setBytesPerSync(1 << 20);
        var writer = new SstFileWriter(envOptions, options);
        var ingestOptions = new IngestExternalFileOptions()) {
      // After a crash, it can be a hard link to a file that is already in the database.
      Files.deleteIfExists(file);
      writer.open(file.toString());
      content.writeTo(writer);
      writer.finish();
      database.ingestExternalFile(
          columnFamilies.get(table.getId()),
          List.of(file.toString()),
          ingestOptions.setMoveFiles(true));
      iteratorPools.forEach(IteratorPool::invalidateIterators);
    } catch (RocksDBException | IOException error) {
      throw wrapError(error);
    }
  }

  private static RocksStore openDatabase(Path directory, RocksResources resources, boolean damaged)
      throws IOException {
    var nativeObjects = new ArrayList<AbstractNativeReference>();
    try {
      return new RocksStore(directory, resources, damaged, nativeObjects);
    } catch (RocksDBException error) {
      nativeObjects.reversed().forEach(AbstractNativeReference::close);
      throw new IOException("cannot open store in " + directory + ": " + error.getMessage(), error);
    }
  }

  @Override
  public void write(WriteBatch batch) {
    try (var rocksBatch = new org.rocksdb.WriteBatch()) {
      for (int position = 0;
          position < batch.getSizeBytes();
          position = batch.getNextPosition(position)) {
        ColumnFamilyHandle columnFamily = columnFamilies.get(batch.getTable(position).getId());
        byte[] key = batch.copyKey(position);
        switch (batch.getOperation(position)) {
          case PUT -> rocksBatch.put(columnFamily, key, batch.copyValue(position));
          case DELETE -> rocksBatch.delete(columnFamily, key);
          case DELETE_RANGE -> rocksBatch.deleteRange(columnFamily, key, batch.copyValue(position));
          case PUT_REFERENCE ->
              throw new IllegalArgumentException("operation=PUT_REFERENCE needs a BlobStore");
        }
      }
      database.write(writeOptions, rocksBatch);
      iteratorPools.forEach(IteratorPool::invalidateIterators);
    } catch (RocksDBException error) {
      throw wrapError(error);
    }
  }

  @Override
  public void writeSorted(Table table, WriteArena writes, IntArrayList addresses) {
    // A write waits while compaction is too far behind, and an ingestion does not.
    write(new WriteBatch());
    resources.drainPermits.acquireUninterruptibly();
    try {
      addFile(
          table,
          drainOptions.get(table.getId()),
          writer -> fileBuilder.addWrites(writer, writes, addresses));
    } finally {
      resources.drainPermits.release();
    }
  }

  @Override
  public void flush() {
    try {
      database.flush(flushOptions, columnFamilies);
      // Releases the flushed memtables.
      iteratorPools.forEach(IteratorPool::invalidateIterators);
    } catch (RocksDBException error) {
      throw wrapError(error);
    }
  }

  @Override
  public long getWriteBufferBytes() {
    return Math.min(maxDrainBytes, resources.getWriteBufferBytes());
  }

  @Override
  public long getRecordIndexBytes() {
    return resources.getRecordIndexBytes();
  }

  @Override
  public BlobOptions getBlobOptions() {
    return blobOptions;
  }

  @Override
  public View openPrefixView() {
    return new PrefixView();
  }

  @Override
  public View openSnapshot(byte[] endKey) {
    var view = new SnapshotView(database.getSnapshot(), new Slice(endKey));
    openSnapshots.add(view);
    return view;
  }

  @Override
  public void close() {
    resources.stores.remove(this);
    iteratorPools.forEach(IteratorPool::invalidateIterators);
    openSnapshots.forEach(SnapshotView::close);
    nativeObjects.reversed().forEach(AbstractNativeReference::close);
  }

  private ColumnFamilyOptions createTableOptions(Table table, RocksResources resources) {
    boolean pointLookups = table == Table.FINAL_RECORDS;
    // Partitioned indexes and filters keep memory within the cache however large the data grows.
    // Prefix filters grow only with the partition count, and are much faster in one piece.
    var tableConfig =
        new BlockBasedTableConfig()
            .setBlockCache(resources.cache)
            .setFilterPolicy(register(new BloomFilter(10)))
            .setWholeKeyFiltering(pointLookups)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setPartitionFilters(pointLookups)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinTopLevelIndexAndFilter(true)
            .setPinL0FilterAndIndexBlocksInCache(true);
    ColumnFamilyOptions options =
        register(new ColumnFamilyOptions())
            .setTableFormatConfig(tableConfig)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setBottommostCompressionType(CompressionType.LZ4_COMPRESSION)
            // 12 files cost seeks little, and compactions a third of what 4 do. Metadata rows,
            // which include staged values, die young and should not wait for so many.
            .setLevel0FileNumCompactionTrigger(table == Table.METADATA ? 8 : 12)
            .setLevel0SlowdownWritesTrigger(36)
            .setLevel0StopWritesTrigger(48)
            .setTargetFileSizeBase(maxFileBytes)

            // Above the size of 12 drains, or the size of level 0 would trigger its compaction.
            .setMaxBytesForLevelBase(16 * getWriteBufferBytes())
            .setMaxBytesForLevelMultiplier(5)
            // The first moves old deletions down to the last level. The second rewrites that level.
            .setTtl(resources.maxFileAge.toSeconds())
            .setPeriodicCompactionSeconds(resources.maxFileAge.toSeconds());
    return pointLookups
        // With a level for each sorted run, no large run is one file in level 0.
        ? options.setCompactionStyle(CompactionStyle.UNIVERSAL).setNumLevels(16)
        : options.useFixedLengthPrefixExtractor(Table.PREFIX_BYTES);
  }

  private void checkFormatVersion() throws RocksDBException {
    byte[] version = database.get(VERSION_KEY);
    if (version != null && !KeyValueStore.isReadableVersion(Ints.fromByteArray(version))) {
      throw new RocksDBException(
          "format version is %d; expected %d"
              .formatted(Ints.fromByteArray(version), FORMAT_VERSION));
    }
    if (version == null || Ints.fromByteArray(version) != FORMAT_VERSION) {
      database.put(writeOptions, VERSION_KEY, Ints.toByteArray(FORMAT_VERSION));
    }
  }

  private <T extends AbstractNativeReference> T register(T nativeObject) {
    nativeObjects.add(nativeObject);
    return nativeObject;
  }

  private static UncheckedIOException wrapError(Exception error) {
    return new UncheckedIOException(new IOException("RocksDB: " + error.getMessage(), error));
  }

  private UncheckedIOException wrapReadError(byte[] key, RocksDBException error) {
    if (!RocksErrors.isDamage(error) && !DamageException.isUnreadableSector(error)) {
      return wrapError(error);
    }
    damaged = true;
    return new DamageException(key, new IOException("RocksDB: " + error.getMessage(), error));
  }

  private byte @Nullable [] readValue(Table table, ReadOptions options, byte[] key) {
    try {
      return database.get(columnFamilies.get(table.getId()), options, key);
    } catch (RocksDBException error) {
      throw wrapReadError(key, error);
    }
  }

  private final class PrefixView implements View {
    private final Map<Table, IteratorPool.Lease> leases = new EnumMap<>(Table.class);

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
      return readValue(table, prefixOptions, key);
    }

    @Override
    public Cursor getCursor(Table table) {
      IteratorPool pool = iteratorPools.get(table.getId());
      return new RocksCursor(leases.computeIfAbsent(table, _ -> pool.acquireIterator()).iterator());
    }

    @Override
    public void close() {
      leases.forEach((table, lease) -> iteratorPools.get(table.getId()).releaseIterator(lease));
      leases.clear();
    }
  }

  private final class SnapshotView implements View {
    private final ReadOptions options = new ReadOptions();
    private final Map<Table, RocksCursor> cursors = new EnumMap<>(Table.class);
    private final Snapshot snapshot;
    private final Slice endKey;

    SnapshotView(Snapshot snapshot, Slice endKey) {
      this.snapshot = snapshot;
      this.endKey = endKey;
      options.setSnapshot(snapshot).setTotalOrderSeek(true);
      options.setIterateUpperBound(endKey).setFillCache(false);
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
      return readValue(table, options, key);
    }

    @Override
    public Cursor getCursor(Table table) {
      return cursors.computeIfAbsent(
          table,
          _ -> new RocksCursor(database.newIterator(columnFamilies.get(table.getId()), options)));
    }

    @Override
    public void close() {
      if (openSnapshots.remove(this)) {
        cursors.values().forEach(cursor -> cursor.iterator.close());
        options.close();
        endKey.close();
        database.releaseSnapshot(snapshot);
      }
    }
  }

  private final class RocksCursor implements Cursor {
    private final RocksIterator iterator;
    private byte[] seekKey = {};

    RocksCursor(RocksIterator iterator) {
      this.iterator = iterator;
    }

    @Override
    public byte @Nullable [] seek(byte[] key) {
      seekKey = key;
      iterator.seek(key);
      return readKey();
    }

    @Override
    public byte @Nullable [] next() {
      iterator.next();
      return readKey();
    }

    @Override
    public byte[] getValue() {
      return iterator.value();
    }

    @Override
    public int copyValue(byte[] buffer) {
      return iterator.value(buffer);
    }

    private byte @Nullable [] readKey() {
      if (iterator.isValid()) {
        return iterator.key();
      }
      try {
        // A read error also invalidates the iterator, and must not look like an absent row.
        iterator.status();
        return null;
      } catch (RocksDBException error) {
        throw wrapReadError(seekKey, error);
      }
    }
  }
}
