package io.cedarleaf.tx.storage.blob;

import com.google.common.primitives.Ints;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Reports each group with a row that its blob file's index does not list. A store without a
 * manifest may have given the number of a lost file to a new one.
 */
final class ReusedNumberCheck {
  /** Each takes 8 bytes of heap. More blobs take further scans of the rows. */
  private static final int MAX_SCAN_BLOB_COUNT = 2 << 20;

  private final KeyValueStore rows;
  private final Consumer<DamageException> damageListener;
  private final Int2ObjectHashMap<long[]> sortedMarksByFile = new Int2ObjectHashMap<>();
  private final Set<Integer> damagedGroups = new HashSet<>();

  ReusedNumberCheck(KeyValueStore rows, Consumer<DamageException> damageListener) {
    this.rows = rows;
    this.damageListener = damageListener;
  }

  void checkFiles(Collection<BlobFile> files) throws IOException {
    var index = new BlobIndexReader();
    int blobCount = 0;
    for (BlobFile file : files) {
      try {
        file.readIndex(index);
      } catch (CorruptBlobException damagedIndex) {
        // The collector replaces such a file at once, and reads each blob that a row refers to.
        continue;
      }
      long[] marks = new long[index.getBlobCount()];
      Arrays.setAll(marks, index::computeGarbageMark);
      Arrays.sort(marks);
      sortedMarksByFile.put(file.number, marks);
      blobCount += marks.length;
      if (blobCount >= MAX_SCAN_BLOB_COUNT) {
        scanRows();
        blobCount = 0;
      }
    }
    scanRows();
  }

  private void scanRows() {
    if (!sortedMarksByFile.isEmpty()) {
      new ReferenceScanner(this::checkRow).scanStore(rows, damageListener);
      sortedMarksByFile.clear();
    }
  }

  private void checkRow(byte[] key, BlobReference reference) {
    long[] marks = sortedMarksByFile.get(reference.fileNumber());
    if (marks == null) {
      return;
    }
    int keyChecksum = GarbageMarks.computeKeyChecksum(key, 0, key.length);
    if (Arrays.binarySearch(marks, GarbageMarks.computeMark(reference.offset(), keyChecksum)) < 0
        && damagedGroups.add(Ints.fromByteArray(key))) {
      String problem = "lacks the blob at offset=" + reference.offset();
      damageListener.accept(
          new DamageException(key, new CorruptBlobException(reference.fileNumber(), problem)));
    }
  }
}
