package io.cedarleaf.tx.workload.history.random;

import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** The keys of a run, and what any session last saw of them. Thread-safe. */
final class KeySpace {
  /** The last two sort differently in UTF-8 and UTF-16. */
  private static final List<String> ITEMS = List.of("", "a", "ab", "\uFF5E", "\uD83C\uDF32");

  private static final List<String> PREFIXES = List.of("", "", "a", "ab", "c");
  private static final int PERMANENT_KEY_COUNT = 3;

  private final String runId;
  private final int partitionCount;
  private final List<String> extraPartitions;
  private final Map<Key, KeyRecord> lastRecords = new HashMap<>();
  private final long[] recentTimestamps = new long[1_024];
  private long timestampCount;

  KeySpace(String runId, int partitionCount, List<String> extraPartitions) {
    this.extraPartitions = extraPartitions;
    this.runId = runId;
    this.partitionCount = partitionCount;
  }

  String getPartition(String name) {
    return runId + "/" + name;
  }

  /** Returns a key that takes every kind of step. */
  Key drawKey(RandomGenerator random) {
    return Steps.key(drawPartition(random), ITEMS.get(random.nextInt(ITEMS.size())));
  }

  ItemRange drawRange(RandomGenerator random) {
    return drawRange(drawPartition(random), random);
  }

  ItemRange drawRange(String partition, RandomGenerator random) {
    int startIndex = random.nextInt(3) == 0 ? random.nextInt(ITEMS.size()) : 0;
    String end = random.nextInt(3) == 0 ? ITEMS.get(random.nextInt(startIndex, ITEMS.size())) : "";
    return new ItemRange(
        partition, PREFIXES.get(random.nextInt(PREFIXES.size())), ITEMS.get(startIndex), end);
  }

  /** Returns a counter that stays near the bounds of its adds. */
  Key getQuota() {
    return Steps.key(getPartition("quota"), "");
  }

  /** Returns a counter that is never deleted, so that a wrong add stays visible. */
  Key drawPermanentCounter(RandomGenerator random) {
    return Steps.key(getPartition("counter" + random.nextInt(PERMANENT_KEY_COUNT)), "");
  }

  Key drawPermanentLog(RandomGenerator random) {
    return Steps.key(getPartition("log" + random.nextInt(PERMANENT_KEY_COUNT)), "");
  }

  /** Returns a key that gets only blind writes, some with a TTL, and point reads. */
  Key drawExpiringKey(RandomGenerator random) {
    return Steps.key(
        getPartition("expiring" + random.nextInt(2)), Integer.toString(random.nextInt(16)));
  }

  /** Returns a log that gets only appends and trims. */
  Key getTrimmedLog() {
    return Steps.key(getPartition("trimmed-log"), "");
  }

  synchronized void observeRead(ReadResult result) {
    observeTimestamp(result.getSnapshot());
    result.getRecordsList().forEach(record -> lastRecords.put(record.getKey(), record));
  }

  synchronized void observeTimestamp(long timestamp) {
    if (timestamp != 0) {
      recentTimestamps[(int) (timestampCount++ % recentTimestamps.length)] = timestamp;
    }
  }

  /** Returns the last record read for key, or one without a version. */
  synchronized KeyRecord getLastRecord(Key key) {
    return lastRecords.getOrDefault(key, KeyRecord.getDefaultInstance());
  }

  /** Returns one of the last maxAge snapshots and commit timestamps, or 0 if there is none. */
  synchronized long drawTimestamp(RandomGenerator random, int maxAge) {
    long age = random.nextLong(Math.clamp(timestampCount, 1, maxAge));
    return recentTimestamps[Math.floorMod(timestampCount - 1 - age, recentTimestamps.length)];
  }

  private String drawPartition(RandomGenerator random) {
    if (!extraPartitions.isEmpty() && random.nextBoolean()) {
      return extraPartitions.get(random.nextInt(extraPartitions.size()));
    }
    return getPartition("p" + random.nextInt(partitionCount));
  }
}
