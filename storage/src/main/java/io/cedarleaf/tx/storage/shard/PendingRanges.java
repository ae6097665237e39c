package io.cedarleaf.tx.storage.shard;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.IntervalTree;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.storage.key.RecordKey;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The committed range deletions whose tombstones are not all written, oldest first. An existing key
 * in such a range is masked if its version is lower: it counts as deleted at that timestamp.
 */
public final class PendingRanges {
  public static final PendingRanges NONE = new PendingRanges(ImmutableList.of());

  /** A range, and the commit timestamp of its deletion. */
  public record DeletedRange(KeyRange keys, long timestamp) {}

  private final ImmutableList<DeletedRange> ranges;
  private final Supplier<IntervalTree<DeletedRange>> tree = Suppliers.memoize(this::createTree);

  public PendingRanges(ImmutableList<DeletedRange> ranges) {
    this.ranges = ranges;
  }

  public ImmutableList<DeletedRange> ranges() {
    return ranges;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PendingRanges pending && ranges.equals(pending.ranges);
  }

  @Override
  public int hashCode() {
    return ranges.hashCode();
  }

  private IntervalTree<DeletedRange> createTree() {
    var created = new IntervalTree<DeletedRange>();
    ranges.forEach(range -> created.addRange(range.keys, range));
    return created;
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  /** Returns whether a range that overlaps keys was deleted above timestamp. */
  public boolean hasDeletionSince(KeyRange keys, long timestamp) {
    return ranges.stream()
        .anyMatch(range -> range.timestamp > timestamp && range.keys.overlapsRange(keys));
  }

  /** Returns the timestamp of the oldest range that masks this version of key at snapshot, or 0. */
  public long findMaskTimestamp(EncodedKey key, long version, long snapshot) {
    if (ranges.isEmpty()) {
      return 0;
    }
    long oldest = 0;
    for (DeletedRange range : tree.get().findValues(key)) {
      // mutation range-mask-version: replace `version < range.timestamp` with `version <=
      // range.timestamp`
      if (version < range.timestamp && range.timestamp <= snapshot) {
        oldest = oldest == 0 ? range.timestamp : Math.min(oldest, range.timestamp);
      }
    }
    return oldest;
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
