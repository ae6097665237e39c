package io.cedarleaf.tx.storage.blob;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import java.util.function.UnaryOperator;

/**
 * Turns the references to damaged blobs into lost ones. Each also gets an empty metadata row, whose
 * key indexKeyFunction derives from that of the data row.
 */
record BlobDiscarder(BlobStore store, UnaryOperator<byte[]> indexKeyFunction) {
  /** Reads every blob of group. rows must end with group, and their files must be pinned. */
  void discardBlobs(View rows, int group) {
    try {
      new ReferenceScanner(this::checkBlob).scanSnapshot(rows, group, _ -> {});
    } catch (DamageException damagedRows) {
      // RocksDB cannot say which keys it has lost, so the next read finds the group damaged again.
    }
  }

  private void checkBlob(byte[] key, BlobReference reference) {
    if (reference.isLost()) {
      return;
    }
    try {
      store.readBlob(key, reference);
    } catch (DamageException damage) {
      var writes = new WriteBatch();
      // A failed read says nothing about the bytes, and may succeed later.
      // mutation repair-unreadable-blob-reference: replace condition with `false`
      if (damage.isReadError()) {
        reference.toUnreadable().addReference(writes, key);
      } else {
        BlobStore.addLostValue(writes, key, reference.describeValue());
      }
      writes.addPut(Table.METADATA, indexKeyFunction.apply(key), ByteString.EMPTY);
      store.writeIfUnchanged(key, reference, writes);
    }
  }
}
