package io.cedarleaf.tx.storage.blob;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.proto.BlobIndex;
import io.cedarleaf.tx.storage.scrub.FileCheck;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one sealed file sequentially, and reports the group of each damaged blob that a row refers
 * to. Rows are looked up only for blobs that match no checksum in the file's index.
 */
final class BlobVerifier implements FileCheck.Verifier {
  private final BlobStore store;
  private final BlobFile file;
  private final long sizeBytes;
  private @Nullable BlobIndex index;
  private int blobIndex;
  private int damagedBlobCount;

  BlobVerifier(BlobStore store, BlobFile file, long sizeBytes) {
    this.store = store;
    this.file = file;
    this.sizeBytes = sizeBytes;
  }

  @Override
  public long verifyBytes(long offset, int maxBytes) throws IOException {
    if (index == null) {
      index = file.readIndex();
    }
    int firstIndex = blobIndex;
    int length = 0;
    while (length < maxBytes && blobIndex < index.getLengthsCount()) {
      length += index.getLengths(blobIndex++);
    }
    List<ByteString> keys = findUnverifiedKeys(index, firstIndex, offset, length);
    if (!keys.isEmpty()) {
      try (View view = store.openRowSnapshot()) {
        keys.forEach(key -> verifyRow(view, key.toByteArray()));
      }
    }
    if (blobIndex < index.getLengthsCount()) {
      return offset + length;
    }
    if (damagedBlobCount > 0) {
      throw new CorruptBlobException(file.number, "has damagedBlobCount=" + damagedBlobCount);
    }
    return sizeBytes;
  }

  private List<ByteString> findUnverifiedKeys(
      BlobIndex blobs, int firstIndex, long offset, int length) throws IOException {
    ByteBuffer bytes;
    try {
      bytes = ByteBuffer.wrap(file.readBytes(offset, length));
    } catch (CorruptBlobException unreadableRange) {
      return blobs.getRowKeysList().subList(firstIndex, blobIndex);
    }
    var keys = new ArrayList<ByteString>();
    for (int position = firstIndex; position < blobIndex; position++) {
      int checksum =
          BlobReference.computeChecksum(bytes.limit(bytes.position() + blobs.getLengths(position)));
      if (blobs.getChecksumsCount() == 0 || blobs.getChecksums(position) != checksum) {
        keys.add(blobs.getRowKeys(position));
      }
    }
    return keys;
  }

  private void verifyRow(View view, byte[] key) {
    try {
      BlobReference reference = BlobReference.decodeRowValue(view.getValue(Table.DATA, key));
      if (reference != null && reference.fileNumber() == file.number) {
        store.readBlob(key, reference);
      }
    } catch (DamageException damage) {
      damagedBlobCount++;
      store.reportDamage(damage);
    }
  }
}
