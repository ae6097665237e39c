package io.cedarleaf.tx.storage.blob;

import com.google.protobuf.ByteString;

/**
 * A blob, and the key of the only row that may refer to it. The checksum of reference is 0 if the
 * index has format version 3.
 */
record IndexedBlob(ByteString key, int keyChecksum, BlobReference reference) {
  int getOffset() {
    return reference.offset();
  }

  int getLength() {
    return reference.length();
  }
}
