package io.cedarleaf.tx.storage.blob;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.LongArrayList;

/**
 * Blobs whose rows were deleted. It forgets freely, but each mark spares the collector a lookup in
 * every sorted run. Thread-safe.
 */
final class GarbageMarks {
  private static final int MEMORY_DIVISOR = 4;

  private final NavigableMap<Integer, LongArrayList> marksByFile = new TreeMap<>();
  private final LongSupplier collectorMemoryBytes;
  private int markCount;

  /** The marks take at most a quarter of collectorMemoryBytes. */
  GarbageMarks(LongSupplier collectorMemoryBytes) {
    this.collectorMemoryBytes = collectorMemoryBytes;
  }

  /**
   * A mark includes the row key's checksum, so that a deletion that names a wrong location cannot
   * cost another row its blob.
   */
  static long computeMark(int offset, int keyChecksum) {
    // mutation storage-segment-garbage-mark: replace statement with `return ((long) offset <<
    // Integer.SIZE);`
    return ((long) offset << Integer.SIZE) | Integer.toUnsignedLong(keyChecksum);
  }

  static int computeKeyChecksum(byte[] bytes, int keyOffset, int keyLength) {
    var checksum = new CRC32C();
    checksum.update(bytes, keyOffset, keyLength);
    return (int) checksum.getValue();
  }

  synchronized void addMark(int fileNumber, long mark) {
    marksByFile.computeIfAbsent(fileNumber, _ -> new LongArrayList()).addLong(mark);
    if (++markCount > collectorMemoryBytes.getAsLong() / MEMORY_DIVISOR / Long.BYTES) {
      markCount -= marksByFile.pollFirstEntry().getValue().size();
    }
  }

  /** Ignores the row keys, so use the result only for estimates. */
  IntHashSet copyOffsets(int fileNumber) {
    long[] marks;
    synchronized (this) {
      LongArrayList list = marksByFile.get(fileNumber);
      marks = list == null ? new long[0] : list.toLongArray();
    }
    var offsets = new IntHashSet(2 * marks.length);
    for (long mark : marks) {
      offsets.add((int) (mark >>> Integer.SIZE));
    }
    return offsets;
  }

  /** Forgets the marks of a file, and returns a test for them. */
  LongPredicate removeMarks(int fileNumber) {
    long[] marks;
    synchronized (this) {
      LongArrayList removed = marksByFile.remove(fileNumber);
      marks = removed == null ? new long[0] : removed.toLongArray();
      markCount -= marks.length;
    }
    Arrays.sort(marks);
    return mark -> Arrays.binarySearch(marks, mark) >= 0;
  }
}
