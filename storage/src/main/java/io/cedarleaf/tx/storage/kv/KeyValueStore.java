package io.cedarleaf.tx.storage.kv;

import io.cedarleaf.tx.storage.file.FileCheck;
import io.cedarleaf.tx.storage.file.IoBudget;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A blocking store of keys in unsigned byte order. After a crash it holds a prefix of the batches
 * that includes all those before the last flush; only a range deletion may become durable ahead of
 * them. Failures are thrown as UncheckedIOException, and damage that a read finds as {@link
 * DamageException}.
 */
public interface KeyValueStore extends AutoCloseable {
  /** The version of the row layout, on disk and in exports. */
  int FORMAT_VERSION = 8;

  /** A {@link RepairableStore} converts the rows of earlier versions to the {@link RowFormat}. */
  int MIN_FORMAT_VERSION = 3;

  static boolean isReadableVersion(int formatVersion) {
    return formatVersion >= MIN_FORMAT_VERSION && formatVersion <= FORMAT_VERSION;
  }

  /** Reads for one thread at a time. Sees at least the batches written before it was opened. */
  interface View extends AutoCloseable {
    byte @Nullable [] getValue(Table table, byte[] key);

    /** Reads no blob. Unlike a seek, it does not step over the deleted rows that follow key. */
    default boolean hasRow(Table table, byte[] key) {
      return getValue(table, key) != null;
    }

    /** Returns the view's one cursor over table, which reads at one consistent point. */
    Cursor getCursor(Table table);

    @Override
    void close();
  }

  /** A position in a table. */
  interface Cursor {
    /** Moves to the first row at or after key and returns its key, or null at the end. */
    byte @Nullable [] seek(byte[] key);

    /**
     * Like seek, but this move and the following ones may end at endKey. Without that bound, a move
     * passes every deletion marker up to the next row.
     */
    default byte @Nullable [] seek(byte[] key, byte @Nullable [] endKey) {
      return seek(key);
    }

    /** Moves to the next row and returns its key, or null at the end. */
    byte @Nullable [] next();

    /**
     * Moves to the last row before key, or returns null. Needs a prefix view, and precludes next.
     */
    byte @Nullable [] seekBefore(byte[] key);

    /** Like seekBefore, but this move and the following ones may end below startKey. */
    default byte @Nullable [] seekBefore(byte[] key, byte @Nullable [] startKey) {
      return seekBefore(key);
    }

    /** Moves to the previous row, or returns null. The last seek must have been a seekBefore. */
    byte @Nullable [] previous();

    byte[] getValue();

    /** Returns a number that a move increases by the deletion markers that it passes. */
    default long getMarkerCount() {
      return 0;
    }

    /** Returns what earlier cursors have recorded of the data table's keys, if that is kept. */
    default @Nullable SpanView<KeySummary> getSummaries() {
      return null;
    }

    /** Returns the value if that takes no further read, or else null. */
    default byte @Nullable [] findLoadedValue() {
      return null;
    }

    /** Copies as much of the value as fits to buffer, and returns its whole length. */
    default int copyValue(byte[] buffer) {
      byte[] value = getValue();
      System.arraycopy(value, 0, buffer, 0, Math.min(value.length, buffer.length));
      return value.length;
    }

    /** Describes the result of getValue, without reading a blob. */
    default ValueChecksum getValueChecksum() {
      byte[] value = getValue();
      return ValueChecksum.computeChecksum(value, value.length);
    }
  }

  /** Applies batch atomically. One call at a time. The caller may then reuse it. */
  void write(WriteBatch batch);

  /**
   * Like write, for the writes of buffer to table. It is atomic for the metadata table, for each
   * key prefix of the data table, and for each final record.
   */
  default void writeSorted(Table table, WriteBuffer buffer) {
    var batch = new WriteBatch();
    for (SortedWrites writes = buffer.sortWrites(table); writes.moveNext(); ) {
      batch.addWrite(writes.getChunk(), writes.getPosition());
    }
    if (!batch.isEmpty()) {
      write(batch);
    }
  }

  /** Deletes a key range from all tables, as one call of write. */
  default void deleteRows(byte[] startKey, byte[] endKey) {
    // Every iterator pays for range tombstones, so a table without such rows gets none.
    var deletes = new WriteBatch();
    try (View view = openSnapshot(endKey)) {
      for (Table table : Table.values()) {
        if (mayHaveRows(view.getCursor(table), startKey)) {
          deletes.addRangeDeletion(table, startKey, endKey);
        }
      }
    }
    write(deletes);
  }

  private static boolean mayHaveRows(Cursor cursor, byte[] startKey) {
    try {
      return cursor.seek(startKey) != null;
    } catch (DamageException damage) {
      return true;
    }
  }

  void flush();

  /** Returns a check of each file in use. A check's repair may call requestRepairFiles. */
  default List<FileCheck> listFileChecks(Runnable requestRepairFiles) {
    return List.of();
  }

  /** Replaces the store's files, one of which is damaged. That may add to getMissingGroups. */
  default void repairFiles() {}

  /** Returns the groups whose reads all fail until deleteRows has deleted them. Thread-safe. */
  default Set<Integer> getMissingGroups() {
    return Set.of();
  }

  /** Returns the amount of writes that a {@link BufferedStore} should collect for one flush. */
  long getWriteBufferBytes();

  /**
   * Returns the memory of which the blob collector's tables each take a part. It is that of a write
   * buffer on a large disk: a smaller disk has smaller buffers, but no fewer deletions.
   */
  default long getCollectorMemoryBytes() {
    return getWriteBufferBytes();
  }

  /** Returns the number of keys or deletion markers from which a run is recorded as a span. */
  default int getMinSpanRowCount() {
    return 128;
  }

  /** Returns the memory limit of the record indexes of all groups together. */
  long getRecordIndexBytes();

  /** Returns the memory limit of the cache of large values. Only the base store has one. */
  default long getValueCacheBytes() {
    return 0;
  }

  /** Returns the memory limit of the recent changes that leaders keep while a feed is active. */
  default long getChangeRingBytes() {
    return getValueCacheBytes() / 8;
  }

  BlobOptions getBlobOptions();

  /** Returns the disk space that the next compaction takes. Does not block. */
  default long getNextCompactionBytes() {
    return 0;
  }

  /** Returns a recent size of the table files, or 0 if unknown. Does not block. */
  default long estimateTableBytes() {
    return 0;
  }

  /** Returns the budget that all background I/O of the node shares. */
  default IoBudget getIoBudget() {
    return IoBudget.UNPACED;
  }

  /** Opens a cheap view whose cursors end with the {@link Table#PREFIX_BYTES} of the seek key. */
  View openPrefixView();

  /** Opens a view of all tables as they are now, whose cursors end at endKey. */
  View openSnapshot(byte[] endKey);

  @Override
  void close();
}
