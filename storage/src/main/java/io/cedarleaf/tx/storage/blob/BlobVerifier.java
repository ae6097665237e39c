package io.cedarleaf.tx.storage.blob;

import static java.util.Comparator.comparingInt;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.scrub.FileCheck;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Reads one sealed file sequentially, and reports the group of each damaged blob that a row refers
 * to. Rows are looked up only for blobs that match no checksum in the file's index.
 */
final class BlobVerifier implements FileCheck.Verifier {
  private final BlobStore store;
  private final BlobFile file;
  private final long sizeBytes;
  private BlobIndexReader index = new BlobIndexReader();

  /** The indexes of the blobs that remain to be verified, in file order. */
  private List<Integer> blobIndexes = List.of();

  private byte[] bytes = {};
  private int damagedBlobCount;

  BlobVerifier(BlobStore store, BlobFile file) {
    this.store = store;
    this.file = file;
    sizeBytes = file.getSizeBytes();
  }

  @Override
  public long verifyBytes(long offset, int maxBytes) throws IOException {
    if (blobIndexes.isEmpty()) {
      file.readIndex(index);
      blobIndexes =
          IntStream.range(0, index.getBlobCount())
              .boxed()
              .sorted(comparingInt(index::getOffset))
              .toList();
    }
    int start = index.getOffset(blobIndexes.getFirst());
    int count = 1;
    while (count < blobIndexes.size()
        && index.getOffset(blobIndexes.get(count)) - start < maxBytes) {
      count++;
    }
    List<Integer> step = blobIndexes.subList(0, count);
    blobIndexes = blobIndexes.subList(count, blobIndexes.size());
    int end = index.getOffset(step.getLast()) + index.getLength(step.getLast());
    List<ByteString> keys = findUnverifiedKeys(step, start, end);
    if (!keys.isEmpty()) {
      try (View view = store.openRowSnapshot()) {
        keys.forEach(key -> verifyRow(view, key.toByteArray()));
      }
    }
    if (!blobIndexes.isEmpty()) {
      return end;
    }
    // The scrubber keeps its checks until the end of a pass.
    bytes = new byte[0];
    index = new BlobIndexReader();
    blobIndexes = List.of();
    file.checkDirectoryEntry();
    if (damagedBlobCount > 0) {
      throw new CorruptBlobException(file.number, "has damagedBlobCount=" + damagedBlobCount);
    }
    return sizeBytes;
  }

  private List<ByteString> findUnverifiedKeys(List<Integer> step, int start, int end)
      throws IOException {
    bytes = Bytes.ensureCapacity(bytes, end - start, (end - start) / 8);
    try {
      file.readBytes(start, ByteBuffer.wrap(bytes, 0, end - start));
    } catch (CorruptBlobException unreadableRange) {
      return step.stream().map(index::copyKey).toList();
    }
    var keys = new ArrayList<ByteString>();
    for (int blobIndex : step) {
      var blob =
          ByteBuffer.wrap(bytes, index.getOffset(blobIndex) - start, index.getLength(blobIndex));
      if (!index.hasChecksum(blobIndex, BlobReference.computeChecksum(blob))) {
        keys.add(index.copyKey(blobIndex));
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
