package io.cedarleaf.tx.storage.blob;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.zip.CRC32C;
import org.agrona.collections.LongArrayList;

/**
 * Blobs whose rows were deleted. It forgets freely, but each mark spares the collector a lookup in
 * every sorted run. Thread-safe.
 */
final class GarbageMarks {
  private static final int MAX_MARK_COUNT = 4 << 20;

  private final NavigableMap<Integer, LongArrayList> marksByFile = new TreeMap<>();
  private int markCount;

  /**
   * A mark includes the row key's checksum, because a deletion may name a location from before a
   * restart, after which a file number can be in use again.
   */
  static long computeMark(int offset, byte[] bytes, int keyOffset, int keyLength) {
    var checksum = new CRC32C();
    checksum.update(bytes, keyOffset, keyLength);
    return ((long) offset << Integer.SIZE) | checksum.getValue();
  }

  synchronized void addMark(int fileNumber, long mark) {
    marksByFile.computeIfAbsent(fileNumber, _ -> new LongArrayList()).addLong(mark);
    if (++markCount > MAX_MARK_COUNT) {
      markCount -= marksByFile.pollFirstEntry().getValue().size();
    }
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
