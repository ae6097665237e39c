package io.cedarleaf.tx.transaction.maintenance;

import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.Change;
import io.cedarleaf.tx.api.proto.ChangeBatch;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts a primary's transactions between two timestamps into the batches of a standby's shards.
 * Once all are added, any number of threads may create batches.
 */
public final class ChangeWindow {
  /** A batch takes transactions until it has reached this size, by measureTransaction. */
  static final int BATCH_BYTES = 1 << 20;

  private static final int OBJECT_OVERHEAD_BYTES = 384;

  private final ShardMap shardMap;
  private final EntryPosition start;
  private final long maxBytes;

  /** For each shard, its part of each transaction. */
  private final List<NavigableMap<EntryPosition, FeedTransaction>> shardParts;

  private long endTimestamp;
  private long sizeBytes;

  /** Lowers endTimestamp as far as maxBytes requires, but keeps the oldest transaction. */
  public ChangeWindow(ShardMap shardMap, long startTimestamp, long endTimestamp, long maxBytes) {
    this.shardMap = shardMap;
    this.start = FeedPosition.createBoundAbove(startTimestamp);
    this.endTimestamp = endTimestamp;
    this.maxBytes = maxBytes;
    shardParts =
        Stream.<NavigableMap<EntryPosition, FeedTransaction>>generate(
                () -> new TreeMap<>(EntryPositions.ORDER))
            .limit(shardMap.getShardCount())
            .toList();
  }

  /** Returns the lowest timestamp above which none of the shards has applied a transaction. */
  public static long findHighestTimestamp(List<MaintenanceState> states) {
    EntryPosition position =
        states.stream()
            .map(MaintenanceState::getStandbyPosition)
            .reduce(EntryPositions.START, EntryPositions::selectLater);
    long timestamp = position.getCommitTimestamp();
    return position.equals(FeedPosition.createBoundAbove(timestamp - 1))
        ? timestamp - 1
        : timestamp;
  }

  /** Returns the approximate memory of transaction. */
  static long measureTransaction(FeedTransaction transaction) {
    return transaction.getSerializedSize()
        + OBJECT_OVERHEAD_BYTES * (1L + transaction.getChangesCount());
  }

  public long getEndTimestamp() {
    return endTimestamp;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Drops the transactions above timestamp. */
  public void limitEnd(long timestamp) {
    endTimestamp = Math.min(endTimestamp, timestamp);
    for (var parts : shardParts) {
      var later = parts.tailMap(FeedPosition.createBoundAbove(endTimestamp), true);
      later.values().forEach(part -> sizeBytes -= measureTransaction(part));
      later.clear();
    }
  }

  /**
   * Takes the transactions of a feed's parts in any order, and ignores those outside the window.
   */
  public void addTransaction(FeedTransaction transaction) {
    long timestamp = transaction.getCommitTimestamp();
    if (timestamp < start.getCommitTimestamp() || timestamp > endTimestamp) {
      return;
    }
    var partsByShard = new TreeMap<Integer, FeedTransaction.Builder>();
    for (Change change : transaction.getChangesList()) {
      partsByShard
          .computeIfAbsent(
              shardMap.getShard(change.getKey().getPartition()), _ -> FeedTransaction.newBuilder())
          .addChanges(change);
    }
    if (transaction.hasOutcome()) {
      partsByShard
          .computeIfAbsent(
              shardMap.getHomeShard(transaction.getId()), _ -> FeedTransaction.newBuilder())
          .setOutcome(transaction.getOutcome());
    }
    partsByShard.forEach(
        (shard, part) ->
            addPart(shard, part.setId(transaction.getId()).setCommitTimestamp(timestamp)));
    if (sizeBytes > maxBytes) {
      dropNewestTransactions();
    }
  }

  /** Returns the batch that follows position, or null if position is outside the window. */
  public @Nullable ChangeBatch createBatch(int shard, EntryPosition position) {
    if (EntryPositions.ORDER.compare(position, start) < 0
        || position.getCommitTimestamp() > endTimestamp) {
      return null;
    }
    var batch =
        ChangeBatch.newBuilder()
            .setStart(position)
            .setEnd(FeedPosition.createBoundAbove(endTimestamp));
    long batchBytes = 0;
    for (FeedTransaction part : shardParts.get(shard).tailMap(position, true).values()) {
      if (batchBytes >= BATCH_BYTES) {
        return batch.setEnd(FeedPosition.createBoundAt(part)).build();
      }
      batch.addTransactions(part);
      batchBytes += measureTransaction(part);
    }
    return batch.build();
  }

  private void addPart(int shard, FeedTransaction.Builder part) {
    EntryPosition position = FeedPosition.createBoundAt(part);
    FeedTransaction other = shardParts.get(shard).get(position);
    // Another part of the feed has other partitions, so the order of the two does not matter.
    if (other != null) {
      sizeBytes -= measureTransaction(other);
      part.mergeFrom(other);
    }
    FeedTransaction merged = part.build();
    shardParts.get(shard).put(position, merged);
    sizeBytes += measureTransaction(merged);
  }

  /** Drops the newest quarter of the occupied timestamps, until the rest fits or has only one. */
  private void dropNewestTransactions() {
    while (sizeBytes > maxBytes) {
      var timestamps =
          shardParts.stream()
              .filter(parts -> !parts.isEmpty())
              .flatMap(parts -> Stream.of(parts.firstKey(), parts.lastKey()))
              .mapToLong(EntryPosition::getCommitTimestamp)
              .summaryStatistics();
      long span = timestamps.getMax() - timestamps.getMin();
      if (span == 0) {
        return;
      }
      limitEnd(timestamps.getMax() - Math.ceilDiv(span, 4));
    }
  }
}
