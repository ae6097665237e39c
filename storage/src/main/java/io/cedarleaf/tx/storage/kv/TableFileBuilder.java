package io.cedarleaf.tx.storage.kv;

import io.cedarleaf.tx.storage.kv.WriteBatch.Operation;
import java.nio.ByteBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Passes sorted writes to a RocksDB table file, in reused memory. For one thread at a time. */
final class TableFileBuilder {
  /** Copying this many scattered writes in one loop overlaps their cache misses. */
  private static final int GATHERED_WRITE_COUNT = 128;

  private final WriteBatch gatheredWrites = new WriteBatch();
  private final ByteBuffer key = ByteBuffer.allocateDirect(Short.MAX_VALUE);
  private ByteBuffer value = ByteBuffer.allocateDirect(Short.MAX_VALUE);

  /** A deletion takes only a whole array. */
  private final Int2ObjectHashMap<byte[]> keysByLength = new Int2ObjectHashMap<>();

  void addWrites(SstFileWriter file, WriteArena writes, IntArrayList addresses)
      throws RocksDBException {
    for (int start = 0; start < addresses.size(); start += GATHERED_WRITE_COUNT) {
      // A repetition of the previous write reveals whether the first one has the same key.
      gatheredWrites.clear();
      int end = Math.min(addresses.size(), start + GATHERED_WRITE_COUNT);
      writes.copyWrites(addresses, Math.max(0, start - 1), end, gatheredWrites);
      if (start == 0) {
        addWrite(file, 0);
      }
      int previous = 0;
      for (int position = gatheredWrites.getNextPosition(0);
          position < gatheredWrites.getSizeBytes();
          position = gatheredWrites.getNextPosition(position)) {
        if (!gatheredWrites.hasSameKey(position, previous)) {
          addWrite(file, position);
        }
        previous = position;
      }
    }
  }

  private void addWrite(SstFileWriter file, int position) throws RocksDBException {
    byte[] bytes = gatheredWrites.getArray();
    int keyLength = gatheredWrites.getKeyLength(position);
    if (gatheredWrites.getOperation(position) == Operation.DELETE) {
      byte[] deletedKey = keysByLength.computeIfAbsent(keyLength, byte[]::new);
      System.arraycopy(bytes, gatheredWrites.getKeyOffset(position), deletedKey, 0, keyLength);
      file.delete(deletedKey);
      return;
    }
    int valueLength = gatheredWrites.getValueLength(position);
    if (valueLength > value.capacity()) {
      value = ByteBuffer.allocateDirect(2 * valueLength);
    }
    key.clear().put(bytes, gatheredWrites.getKeyOffset(position), keyLength).flip();
    value.clear().put(bytes, gatheredWrites.getValueOffset(position), valueLength).flip();
    file.put(key, value);
  }
}
