package io.cedarleaf.tx.storage.kv;

import com.google.protobuf.ByteString;

/** One change of a key-value store. The arrays must not be modified afterward. */
@SuppressWarnings("ArrayRecordComponent") // Writes are never compared, and keys are not copied.
public sealed interface Write {
  record Put(Table table, byte[] key, ByteString value) implements Write {}

  record Delete(Table table, byte[] key) implements Write {}

  /** Deletes from key up to, but excluding, endKey. */
  record DeleteRange(Table table, byte[] key, byte[] endKey) implements Write {}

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
