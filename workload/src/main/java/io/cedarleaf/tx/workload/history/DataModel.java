package io.cedarleaf.tx.workload.history;

import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Key;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The timelines of all written keys. */
final class DataModel {

  private final Map<String, NavigableMap<String, KeyTimeline>> partitions = new HashMap<>();
  private final KeyTimeline unwrittenTimeline = new KeyTimeline();

  KeyTimeline getOrCreateTimeline(Key key) {
    return partitions
        .computeIfAbsent(key.getPartition(), _ -> new TreeMap<>(ItemRange.ITEM_ORDER))
        .computeIfAbsent(key.getItem(), _ -> new KeyTimeline());
  }

  /** Returns the timeline of key, which the caller must not change. */
  KeyTimeline getTimeline(Key key) {
    return getItems(key.getPartition()).getOrDefault(key.getItem(), unwrittenTimeline);
  }

  /** Returns the written items in range, in order. */
  Stream<Map.Entry<String, KeyTimeline>> getRange(ItemRange range) {
    return getItems(range.partition()).tailMap(range.prefix(), true).entrySet().stream()
        .takeWhile(entry -> entry.getKey().startsWith(range.prefix()))
        .filter(entry -> range.containsKey(Steps.key(range.partition(), entry.getKey())));
  }

  private NavigableMap<String, KeyTimeline> getItems(String partition) {
    return partitions.getOrDefault(partition, Collections.emptyNavigableMap());
  }
}
