package io.cedarleaf.tx.workload.history;

import io.cedarleaf.tx.api.proto.Key;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The timelines of all written keys. */
final class DataModel {
  /** Code point order, which is the order of UTF-8 bytes. */
  static final Comparator<String> ITEM_ORDER =
      (left, right) ->
          left.equals(right)
              ? 0
              : Arrays.compare(left.codePoints().toArray(), right.codePoints().toArray());

  private final Map<String, NavigableMap<String, KeyTimeline>> partitions = new HashMap<>();
  private final KeyTimeline unwrittenTimeline = new KeyTimeline();

  KeyTimeline getOrCreateTimeline(Key key) {
    return partitions
        .computeIfAbsent(key.getPartition(), _ -> new TreeMap<>(ITEM_ORDER))
        .computeIfAbsent(key.getItem(), _ -> new KeyTimeline());
  }

  /** Returns the timeline of key, which the caller must not change. */
  KeyTimeline getTimeline(Key key) {
    return getItems(key.getPartition()).getOrDefault(key.getItem(), unwrittenTimeline);
  }

  /** Returns the written items of partition that start with prefix, in order. */
  Stream<Map.Entry<String, KeyTimeline>> getRange(String partition, String prefix) {
    return getItems(partition).tailMap(prefix, true).entrySet().stream()
        .takeWhile(entry -> entry.getKey().startsWith(prefix));
  }

  private NavigableMap<String, KeyTimeline> getItems(String partition) {
    return partitions.getOrDefault(partition, Collections.emptyNavigableMap());
  }
}
