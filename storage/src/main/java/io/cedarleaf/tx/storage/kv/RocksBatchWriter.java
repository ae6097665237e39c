package io.cedarleaf.tx.storage.kv;

import java.nio.ByteBuffer;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/**
 * Passes writes to RocksDB's memtables, through buffers of a fixed size. For one thread at a time.
 */
final class RocksBatchWriter {
  private final RocksDB database;
  private final List<ColumnFamilyHandle> columnFamilies;
  private final WriteOptions options;
  private final ByteBuffer key = ByteBuffer.allocateDirect(Short.MAX_VALUE);
  private final ByteBuffer value = ByteBuffer.allocateDirect(Short.MAX_VALUE);

  RocksBatchWriter(
      RocksDB database, List<ColumnFamilyHandle> columnFamilies, WriteOptions options) {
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
