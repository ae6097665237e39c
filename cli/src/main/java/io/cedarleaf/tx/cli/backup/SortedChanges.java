package io.cedarleaf.tx.cli.backup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Change;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.storage.key.EncodedKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompressionType;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Sorts changes in temporary files, into the order of a full backup: by shard and key, and each
 * key's newest change first. Thread-safe.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer owns its whole array.
final class SortedChanges implements AutoCloseable {
  /** The sections of one shard. */
  enum Section {
    KEY_CHANGES,
    RANGE_DELETIONS,
    OUTCOMES
  }

  /** A change, and the position of its transaction and step. */
  record Entry(EncodedKey key, EntryPosition position, Change change) {}

  private static final int PREFIX_BYTES = Integer.BYTES + 1;
  private static final int SUFFIX_BYTES = 3 * Long.BYTES + Integer.BYTES;
  private static final int MIN_BLOB_BYTES = 512;

  private final ShardMap shardMap;
  private final Path directory;
  private final Options options;
  private final WriteOptions writeOptions;
  private final RocksDB database;
  private final Thread shutdownHook = new Thread(this::deleteFilesAtExit);

  SortedChanges(ShardMap shardMap, Path parentDirectory) throws IOException {
    this.shardMap = shardMap;
    directory = Files.createTempDirectory(parentDirectory, "cedartx-changes-");
    loadLibrary(directory);
    options =
        new Options()
            .setCreateIfMissing(true)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setEnableBlobFiles(true)
            .setMinBlobSize(MIN_BLOB_BYTES)
            .setAvoidFlushDuringShutdown(true)
            .setIncreaseParallelism(Manifest.READ_THREAD_COUNT);
    writeOptions = new WriteOptions().setDisableWAL(true);
    try {
      database = RocksDB.open(options, directory.toString());
    } catch (RocksDBException exception) {
      throw createError(exception);
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Extracts RocksDB's native library to directory, or else to java.io.tmpdir. */
  private static void loadLibrary(Path directory) throws IOException {
    Path libraryDirectory = Files.createTempDirectory(directory, "library-").toAbsolutePath();
    try {
      NativeLibraryLoader.getInstance().loadLibrary(libraryDirectory.toString());
    } catch (UnsatisfiedLinkError error) {
      // The file system of directory may forbid execution.
      RocksDB.loadLibrary();
    } finally {
      MoreFiles.deleteRecursively(libraryDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Adds the outcome of transaction, and its changes in the partitions that filter accepts. */
  void addTransaction(
      FeedTransaction transaction, Predicate<String> filter, boolean includesOutcome)
      throws IOException {
    try (var batch = new WriteBatch()) {
      for (int index = 0; index < transaction.getChangesCount(); index++) {
        Change change = transaction.getChanges(index);
        if (filter.test(change.getKey().getPartition())) {
          Section section =
              change.getOperation() == Operation.DELETE_RANGE
                  ? Section.RANGE_DELETIONS
                  : Section.KEY_CHANGES;
          int shard = shardMap.getShard(change.getKey().getPartition());
          batch.put(
              encodeRow(
                  shard,
                  section,
                  EncodedKey.encodeKey(change.getKey()).toByteString(),
                  transaction,
                  index),
              change.toByteArray());
        }
      }
      if (includesOutcome && transaction.hasOutcome()) {
        int shard = shardMap.getHomeShard(transaction.getId());
        batch.put(
            encodeRow(shard, Section.OUTCOMES, ByteString.EMPTY, transaction, 0),
            transaction.getOutcome().toByteArray());
      }
      database.write(writeOptions, batch);
    } catch (RocksDBException exception) {
      throw createError(exception);
    }
  }

  Cursor openCursor(int shard, Section section) {
    return new Cursor(allocateRow(shard, section, 0).array());
  }

  @Override
  public void close() throws IOException {
    database.close();
    writeOptions.close();
    options.close();
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  /** The files hold user data, so an interrupted command must not leave them. */
  private void deleteFilesAtExit() {
    try {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private IOException createError(RocksDBException cause) {
    return new IOException(
        "cannot sort the changes in %s: %s; pass a --temporary-directory with enough space"
            .formatted(directory, cause.getMessage()),
        cause);
  }

  private static ByteBuffer allocateRow(int shard, Section section, int suffixBytes) {
    return ByteBuffer.allocate(PREFIX_BYTES + suffixBytes)
        .putInt(shard)
        .put((byte) section.name().charAt(0));
  }

  /** The changes of one key are all in one list, so their indexes order them. */
  private static byte[] encodeRow(
      int shard, Section section, ByteString key, FeedTransaction transaction, int index) {
    ByteBuffer row = allocateRow(shard, section, key.size() + SUFFIX_BYTES);
    key.copyTo(row);
    row.putLong(~transaction.getCommitTimestamp()).putLong(~transaction.getId().getHigh());
    return row.putLong(~transaction.getId().getLow()).putInt(~index).array();
  }

  /** Reads one section. */
  final class Cursor implements AutoCloseable {
    private final RocksIterator iterator = database.newIterator();
    private final byte[] prefix;
    private @Nullable Entry entry;

    private Cursor(byte[] prefix) {
      this.prefix = prefix;
      iterator.seek(prefix);
    }

    /** Returns the next change without moving past it, or null at the end. */
    @Nullable Entry peekEntry() throws IOException {
      if (entry == null && hasRow()) {
        ByteBuffer row = ByteBuffer.wrap(iterator.key()).position(PREFIX_BYTES);
        var key = EncodedKey.parseBytes(ByteString.copyFrom(row, row.remaining() - SUFFIX_BYTES));
        Change change = Change.parseFrom(iterator.value());
        entry =
            new Entry(
                key,
                EntryPositions.of(
                    ~row.getLong(),
                    TransactionIds.createId(~row.getLong(), ~row.getLong()),
                    change.getStepIndex()),
                change);
      }
      return entry;
    }

    /** Returns the next change if it has key, and moves past it. Otherwise returns null. */
    @Nullable Entry takeEntry(EncodedKey key) throws IOException {
      Entry next = peekEntry();
      if (next == null || !next.key().equals(key)) {
        return null;
      }
      entry = null;
      iterator.next();
      return next;
    }

    /** Returns null at the end. */
    @Nullable StoredOutcome takeOutcome() throws IOException {
      if (!hasRow()) {
        return null;
      }
      StoredOutcome outcome = StoredOutcome.parseFrom(iterator.value());
      iterator.next();
      return outcome;
    }

    @Override
    public void close() {
      iterator.close();
    }

    private boolean hasRow() throws IOException {
      if (iterator.isValid()) {
        return Arrays.equals(iterator.key(), 0, PREFIX_BYTES, prefix, 0, PREFIX_BYTES);
      }
      try {
        iterator.status();
      } catch (RocksDBException exception) {
        throw createError(exception);
      }
      return false;
    }
  }
}
