package io.cedarleaf.tx.storage.shard;

import com.google.common.collect.ImmutableList;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.storage.key.RecordKey;

/**
 * The committed range deletions whose tombstones are not all written, oldest first. An existing key
 * in such a range is masked if its version is lower: it counts as deleted at that timestamp.
 */
public record PendingRanges(ImmutableList<DeletedRange> ranges) {
  public static final PendingRanges NONE = new PendingRanges(ImmutableList.of());

  /** A range, and the commit timestamp of its deletion. */
  public record DeletedRange(KeyRange keys, long timestamp) {}

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  /** Returns the timestamp of the oldest range that masks this version of key at snapshot, or 0. */
  public long findMaskTimestamp(EncodedKey key, long version, long snapshot) {
    for (int index = 0; index < ranges.size(); index++) {
      DeletedRange range = ranges.get(index);
      // mutation range-mask-version: replace `version < range.timestamp` with `version <=
      // range.timestamp`
      if (version < range.timestamp && range.timestamp <= snapshot && range.keys.containsKey(key)) {
        return range.timestamp;
      }
    }
    return 0;
  }

  /**
   * Returns a key's newest row at snapshot, or the row of its missing tombstone if it is masked.
   */
  public byte[] maskRow(RecordKey key, byte[] row, long snapshot) {
    long timestamp =
        (isEmpty() || key.getType(row) == RecordKey.TOMBSTONE)
            ? 0
            : findMaskTimestamp(key.toEncodedKey(), key.getTimestamp(row), snapshot);
    return timestamp == 0 ? row : key.createRow(timestamp, RecordKey.TOMBSTONE);
  }
}
