package io.cedarleaf.tx.storage.kv;

import io.cedarleaf.tx.storage.file.IoBudget;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/**
 * Passes writes to RocksDB's memtables, through buffers of a fixed size. For one thread at a time.
 */
final class RocksBatchWriter {
  private static final int SORTED_BATCH_BYTES = 64 << 10;

  /** Leaves room for the rest of the prefix with which a batch ends. */
  private static final int ENCODER_BYTES = 96 << 10;

  /** Rows compress to about 60%, so filling the memtables takes half as long as their flush. */
  private static final int PAUSE_DIVISOR = 3;

  private final RocksDB database;
  private final List<ColumnFamilyHandle> columnFamilies;
  private final WriteOptions options;
  private final IoBudget ioBudget;
  private final ByteBuffer key = ByteBuffer.allocateDirect(Short.MAX_VALUE);
  private final ByteBuffer value = ByteBuffer.allocateDirect(Short.MAX_VALUE);
  private final RocksBatchEncoder encoder = new RocksBatchEncoder(ENCODER_BYTES);
  private long batchBytes;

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
  void writeSorted(Table table, SortedWrites writes) throws RocksDBException {
    int familyId = columnFamilies.get(table.getId()).getID();
    for (boolean hasWrite = writes.moveNext(); hasWrite; ) {
      batchBytes = 0;
      while (hasWrite
          && !isBatchComplete(table, writes)
          && encoder.tryAddWrite(familyId, writes.getChunk(), writes.getPosition())) {
        hasWrite = finishWrite(writes);
      }
      try (org.rocksdb.WriteBatch output = encoder.finishBatch()) {
        while (hasWrite && !isBatchComplete(table, writes)) {
          addWrite(output, writes.getChunk(), writes.getPosition());
          hasWrite = finishWrite(writes);
        }
        database.write(options, output);
      }
      if (hasWrite) {
        // Yields the core to the loops about every half millisecond.
        LockSupport.parkNanos(ioBudget.getDatabaseNanos(batchBytes) / PAUSE_DIVISOR);
      }
    }
  }

  private boolean isBatchComplete(Table table, SortedWrites writes) {
    return batchBytes >= SORTED_BATCH_BYTES
        && (table == Table.FINAL_RECORDS || (table == Table.DATA && writes.startsPrefix()));
  }

  /** Counts the current write, and returns whether another follows. */
  private boolean finishWrite(SortedWrites writes) {
    batchBytes += writes.getChunk().getNextPosition(writes.getPosition()) - writes.getPosition();
    return writes.moveNext();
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
