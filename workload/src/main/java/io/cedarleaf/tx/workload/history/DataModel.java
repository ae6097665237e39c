package io.cedarleaf.tx.workload.history;

import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.StepType;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Step;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The timelines of all written keys. */
final class DataModel {

  private final Map<String, NavigableMap<String, KeyTimeline>> partitions = new HashMap<>();

  /** The timestamps above which unresolved transactions may have deleted ranges. */
  private final Map<ItemRange, Long> boundsByRange = new HashMap<>();

  private final KeyTimeline unwrittenTimeline = new KeyTimeline();

  KeyTimeline getOrCreateTimeline(Key key) {
    return partitions
        .computeIfAbsent(key.getPartition(), _ -> new TreeMap<>(ItemRange.ITEM_ORDER))
        .computeIfAbsent(key.getItem(), _ -> createTimeline(key));
  }

  /** Returns the timelines of the keys that write can change. */
  List<KeyTimeline> getWrittenTimelines(Step write) {
    return StepType.of(write).hasRange()
        ? getRange(ItemRange.of(write)).map(Map.Entry::getValue).toList()
        : List.of(getOrCreateTimeline(write.getKey()));
  }

  /** Records that write may have committed at any timestamp above bound. */
  void markUncertainAbove(Step write, long bound) {
    getWrittenTimelines(write).forEach(timeline -> timeline.markUncertainAbove(bound));
    if (StepType.of(write).hasRange()) {
      boundsByRange.merge(ItemRange.of(write), bound, Math::min);
    }
  }

  private KeyTimeline createTimeline(Key key) {
    var timeline = new KeyTimeline();
    boundsByRange.forEach(
        (range, bound) ->
            timeline.markUncertainAbove(range.containsKey(key) ? bound : Long.MAX_VALUE));
    return timeline;
  }

  /** Returns the timeline of key, which the caller must not change. */
  KeyTimeline getTimeline(Key key) {
    return getItems(key.getPartition()).getOrDefault(key.getItem(), unwrittenTimeline);
  }

  boolean hasPartition(String partition) {
    return partitions.containsKey(partition);
  }

  /** Returns the written keys. */
  Stream<Key> streamKeys() {
    return partitions.entrySet().stream()
        .flatMap(
            entry ->
                entry.getValue().keySet().stream().map(item -> Steps.key(entry.getKey(), item)));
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
