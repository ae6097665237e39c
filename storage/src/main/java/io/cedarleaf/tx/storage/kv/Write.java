package io.cedarleaf.tx.storage.kv;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** One change of a key-value store. The arrays must not be modified afterward. */
@SuppressWarnings("ArrayRecordComponent") // Writes are never compared, and keys are not copied.
public sealed interface Write {
  record Put(Table table, byte[] key, ByteString value) implements Write {}

  record Delete(Table table, byte[] key) implements Write {}

  /** Deletes from key up to, but excluding, endKey. */
  record DeleteRange(Table table, byte[] key, byte[] endKey) implements Write {}

  /** Returns deletions of two keys that no row has, below and above all rows of each table. */
  static List<Write> createNoOpBatch() {
    var batch = new ArrayList<Write>();
    for (Table table : Table.values()) {
      batch.add(new Delete(table, Longs.toByteArray(0)));
      batch.add(new Delete(table, Longs.toByteArray(Long.MAX_VALUE)));
    }
    return batch;
  }

  Table table();

  byte[] key();

  default int getSizeBytes() {
    return key().length
        + switch (this) {
          case Put put -> put.value().size();
          case Delete _ -> 0;
          case DeleteRange range -> range.endKey().length;
        };
  }
}
