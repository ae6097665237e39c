package io.cedarleaf.tx.storage.blob;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import org.jspecify.annotations.Nullable;

/** A blob, and the key of the only row that may refer to it. */
record IndexedBlob(ByteString key, int fileNumber, int offset, int length) {
  /** Looks up the row, and returns null if the blob is garbage. */
  @Nullable BlobReference findReference(View rows) {
    BlobReference reference =
        BlobReference.decodeRowValue(rows.getValue(Table.DATA, key.toByteArray()));
    return reference != null && reference.fileNumber() == fileNumber && reference.offset() == offset
        ? reference
        : null;
  }
}
