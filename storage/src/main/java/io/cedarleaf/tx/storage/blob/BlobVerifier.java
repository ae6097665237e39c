package io.cedarleaf.tx.storage.blob;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.file.FileCheck;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reads one sealed file sequentially, and reports the group of each damaged blob that a row refers
 * to. Rows are looked up only for blobs that match no checksum in the file's index.
 */
final class BlobVerifier implements FileCheck.Verifier {
  private final BlobStore store;
  private final BlobFile file;
  private final long sizeBytes;
  private final BlobIndexReader index;

  /** Each blob's offset above its number in index, in file order. Empty until the first step. */
  private long[] sortedBlobs = {};

  private int verifiedCount;
  private int damagedBlobCount;

  /** Verifiers that run one after the other may share index. */
  BlobVerifier(BlobStore store, BlobFile file, BlobIndexReader index) {
    this.store = store;
    this.file = file;
    this.index = index;
    sizeBytes = file.getSizeBytes();
  }

  @Override
  public long verifyBytes(long offset, ByteBuffer buffer) throws IOException {
    if (sortedBlobs.length == 0) {
      file.readIndex(index);
      sortedBlobs = new long[index.getBlobCount()];
      Arrays.setAll(sortedBlobs, blob -> ((long) index.getOffset(blob) << Integer.SIZE) | blob);
      Arrays.sort(sortedBlobs);
      verifiedCount = 0;
    }
    int first = verifiedCount;
    int start = index.getOffset((int) sortedBlobs[first]);
    do {
      verifiedCount++;
    } while (verifiedCount < sortedBlobs.length
        && getEnd(verifiedCount) - start <= buffer.capacity());
    int end = getEnd(verifiedCount - 1);
    List<ByteString> keys =
        findUnverifiedKeys(first, start, FileCheck.reserveBytes(buffer, end - start));
    if (!keys.isEmpty()) {
      try (View view = store.openRowSnapshot()) {
        keys.forEach(key -> verifyRow(view, key.toByteArray()));
      }
    }
    if (verifiedCount < sortedBlobs.length) {
      return end;
    }
    // The scrubber keeps its checks until the end of a pass.
    sortedBlobs = new long[0];
    // mutation scrub-unlinked-blob: delete statement
    file.checkDirectoryEntry();
    if (damagedBlobCount > 0) {
      throw new CorruptBlobException(file.number, "has damagedBlobCount=" + damagedBlobCount);
    }
    return sizeBytes;
  }

  private int getEnd(int rank) {
    return index.getOffset((int) sortedBlobs[rank]) + index.getLength((int) sortedBlobs[rank]);
  }

  /** Reads the blobs from firstRank up to verifiedCount, which begin at start, into bytes. */
  private List<ByteString> findUnverifiedKeys(int firstRank, int start, ByteBuffer bytes)
      throws IOException {
    boolean isReadable = true;
    try {
      file.readBytes(start, bytes);
    } catch (CorruptBlobException unreadableRange) {
      isReadable = false;
    }
    var keys = new ArrayList<ByteString>();
    for (int rank = firstRank; rank < verifiedCount; rank++) {
      int blob = (int) sortedBlobs[rank];
      bytes.limit(getEnd(rank) - start).position(index.getOffset(blob) - start);
      if (!isReadable || !index.hasChecksum(blob, BlobReference.computeChecksum(bytes))) {
        keys.add(index.copyKey(blob));
      }
    }
    return keys;
  }

  private void verifyRow(View view, byte[] key) {
    try {
      BlobReference reference = BlobReference.decodeRow(key, view.getValue(Table.DATA, key));
      if (reference != null && reference.fileNumber() == file.number) {
        store.readBlob(key, reference);
      }
    } catch (DamageException damage) {
      damagedBlobCount++;
      store.reportDamage(damage);
    }
  }
}
