package io.cedarleaf.tx.storage.kv;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.agrona.collections.IntArrayList;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/**
 * Passes writes to RocksDB's memtables, through buffers of a fixed size. For one thread at a time.
 */
final class RocksBatchWriter {
  /** Fetching this many scattered writes in one loop overlaps their cache misses. */
  private static final int PREFETCHED_WRITE_COUNT = 128;

  private static final int SORTED_BATCH_BYTES = 64 << 10;

  private final RocksDB database;
  private final List<ColumnFamilyHandle> columnFamilies;
  private final WriteOptions options;
  private final IoBudget ioBudget;
  private final ByteBuffer key = ByteBuffer.allocateDirect(Short.MAX_VALUE);
  private final ByteBuffer value = ByteBuffer.allocateDirect(Short.MAX_VALUE);
  private final int[] writeSizes = new int[PREFETCHED_WRITE_COUNT];

  RocksBatchWriter(
      RocksDB database,
      List<ColumnFamilyHandle> columnFamilies,
      WriteOptions options,
      IoBudget ioBudget) {
    this.ioBudget = ioBudget;
    this.database = database;
    this.columnFamilies = columnFamilies;
    this.options = options;
  }

  void writeBatch(WriteBatch batch) throws RocksDBException {
    try (var output = new org.rocksdb.WriteBatch()) {
      for (int next = 0; next < batch.getSizeBytes(); next = batch.getNextPosition(next)) {
        addWrite(output, batch, next);
      }
      database.write(options, output);
    }
  }

  /** See {@link KeyValueStore#writeSorted}. */
  void writeSorted(Table table, WriteArena writes, IntArrayList addresses) throws RocksDBException {
    try (var output = new org.rocksdb.WriteBatch()) {
      long outputBytes = 0;
      for (int index = 0; index < addresses.size(); index++) {
        if (index % PREFETCHED_WRITE_COUNT == 0) {
          writes.readSizes(addresses, index, writeSizes);
        }
        int address = addresses.getInt(index);
        int previous = addresses.getInt(Math.max(0, index - 1));
        if (index > 0 && writes.hasSameKey(address, previous)) {
          continue;
        }
        if (outputBytes >= SORTED_BATCH_BYTES
            && table != Table.METADATA
            && writes.getKeyPrefix(address) != writes.getKeyPrefix(previous)) {
          database.write(options, output);
          output.clear();
          // Yields the core to the loops about every half millisecond.
          LockSupport.parkNanos(ioBudget.getDatabaseNanos(outputBytes) / 2);
          outputBytes = 0;
        }
        addWrite(output, writes.getChunk(address), WriteArena.getPosition(address));
        outputBytes += writeSizes[index % PREFETCHED_WRITE_COUNT];
      }
      database.write(options, output);
    }
  }

  private void addWrite(org.rocksdb.WriteBatch output, WriteBatch source, int position)
      throws RocksDBException {
    ColumnFamilyHandle family = columnFamilies.get(source.getTable(position).getId());
    byte[] bytes = source.getArray();
    key.clear().put(bytes, source.getKeyOffset(position), source.getKeyLength(position)).flip();
    switch (source.getOperation(position)) {
      case PUT -> {
        int length = source.getValueLength(position);
        if (length <= value.capacity()) {
          value.clear().put(bytes, source.getValueOffset(position), length).flip();
          output.put(family, key, value);
        } else {
          output.put(family, source.copyKey(position), source.copyValue(position));
        }
      }
      case DELETE -> output.delete(family, key);
      case DELETE_RANGE ->
          output.deleteRange(family, source.copyKey(position), source.copyValue(position));
      case PUT_REFERENCE ->
          throw new IllegalArgumentException("operation=PUT_REFERENCE needs a BlobStore");
    }
  }
}
