package io.cedarleaf.tx.storage.mvcc;

import static java.util.Objects.requireNonNullElse;

import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Key ranges of one group and table, each of which had no row when it was added. */
final class EmptyKeyRanges {
  private final NavigableMap<byte[], byte[]> endsByStart = new TreeMap<>(Arrays::compareUnsigned);
  private final byte[] groupEnd;

  EmptyKeyRanges(GroupKeys keys) {
    groupEnd = keys.createEnd();
  }

  void addRange(byte[] start, byte[] end) {
    endsByStart.put(start, end);
  }

  /**
   * Seeks to exponentially growing distances from key, one for each zero bit of its first
   * prefixBytes after the group, and adds the range from each to the next row. If rows are appended
   * after key, one of those ranges starts beyond the newest.
   */
  void probeRanges(Cursor cursor, byte[] key, int prefixBytes) {
    for (int index = prefixBytes - 1; index >= Integer.BYTES; index--) {
      for (int bit = 1; bit < 1 << Byte.SIZE; bit <<= 1) {
        if ((key[index] & bit) == 0) {
          byte[] start = Arrays.copyOf(key, index + 1);
          start[index] = (byte) ((key[index] | bit) & -bit);
          if (findEnd(start) == null) {
            addRange(start, requireNonNullElse(cursor.seek(start), groupEnd));
          }
        }
      }
    }
  }

  /** Returns the exclusive end of a range that contains key, or null. */
  byte @Nullable [] findEnd(byte[] key) {
    Map.Entry<byte[], byte[]> range = endsByStart.floorEntry(key);
    return range != null && Arrays.compareUnsigned(key, range.getValue()) < 0
        ? range.getValue()
        : null;
  }

  void removeRangesBefore(byte[] key) {
    endsByStart.headMap(key).clear();
  }
}
