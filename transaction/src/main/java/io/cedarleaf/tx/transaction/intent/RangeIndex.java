package io.cedarleaf.tx.transaction.intent;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.KeyRange;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.function.BiConsumer;

/** Maps the keys of one transaction's ranges to values, as disjoint intervals. */
public final class RangeIndex<V> {
  private final RangeMap<EncodedKey, V> intervals = TreeRangeMap.create();

  /** Like putRange, but merges range with the overlapping ones that have the same value. */
  public void mergeRange(KeyRange range, V value) {
    intervals.putCoalescing(Range.closedOpen(range.start(), range.end()), value);
  }

  /** Replaces the value of every key in range. */
  public void putRange(KeyRange range, V value) {
    intervals.put(Range.closedOpen(range.start(), range.end()), value);
  }

  public boolean containsKey(EncodedKey key) {
    return intervals.get(key) != null;
  }

  boolean overlapsRange(KeyRange range) {
    return !intervals
        .subRangeMap(Range.closedOpen(range.start(), range.end()))
        .asMapOfRanges()
        .isEmpty();
  }

  /** Returns the disjoint intervals, in order. */
  public List<KeyRange> listRanges() {
    return intervals.asMapOfRanges().keySet().stream()
        .map(interval -> new KeyRange(interval.lowerEndpoint(), interval.upperEndpoint()))
        .toList();
  }

  /** Returns a lazy view of the values in sortedMap whose keys are in a range. */
  <T> Iterable<T> selectValues(NavigableMap<EncodedKey, T> sortedMap) {
    return Iterables.concat(
        Iterables.transform(
            intervals.asMapOfRanges().keySet(),
            interval -> Maps.subMap(sortedMap, interval).values()));
  }

  /** Returns the values that later ranges have not replaced everywhere, each once. */
  public List<V> listValues() {
    return List.copyOf(new LinkedHashSet<>(intervals.asMapOfRanges().values()));
  }

  /**
   * Visits at least one of keys in each interval that has any. It makes one search for each key or
   * for each interval, whichever are fewer.
   */
  public void visitMatches(NavigableSet<EncodedKey> keys, BiConsumer<EncodedKey, V> visitor) {
    Map<Range<EncodedKey>, V> valuesByInterval = intervals.asMapOfRanges();
    if (keys.size() <= valuesByInterval.size()) {
      for (EncodedKey key : keys) {
        V value = intervals.get(key);
        if (value != null) {
          visitor.accept(key, value);
        }
      }
      return;
    }
    valuesByInterval.forEach(
        (interval, value) -> {
          EncodedKey key = keys.ceiling(interval.lowerEndpoint());
          if (key != null && interval.contains(key)) {
            visitor.accept(key, value);
          }
        });
  }
}
