package io.cedarleaf.tx.transaction.participant;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.transaction.intent.ClaimTable;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the validated intents of the leaders of one loop. An intent stays in memory until its home
 * has decided, and any number of homes may be slow.
 *
 * <p>An intent without room is refused. If it waited, two transactions could each hold the room on
 * one loop that the other needs.
 */
public final class LeaderIntentLimit {
  private static final int MAX_UNCHECKED_BYTES = 16 << 10;

  /** All shards of a transaction may be on one loop, so this cannot shrink with the heap. */
  private static final long MAX_BYTES = 2L * Limits.MAX_TRANSACTION_BYTES;

  /** As in the memory budget, a large intent must leave room for smaller ones. */
  private static final long HEADROOM_FACTOR = 16;

  private static final long MAX_HEADROOM_BYTES = MAX_BYTES / 4;

  /** The home of an intent of this age is presumed to be unavailable. */
  private static final long STALLED_AGE_NANOS = 2_000_000_000;

  /** Up to this size, the stalled intents of other homes do not count toward MAX_BYTES. */
  // mutation memory-intent-quota-stalled: replace `MAX_BYTES` with `0`
  private static final long MAX_STALLED_BYTES = MAX_BYTES;

  private final List<ClaimTable> tables = new ArrayList<>();

  /** Counts the intents in table until {@link #removeTable}. */
  public void addTable(ClaimTable table) {
    tables.add(table);
  }

  public void removeTable(ClaimTable table) {
    tables.remove(table);
  }

  boolean hasRoom(int sizeBytes, int homeShard) {
    if (sizeBytes <= MAX_UNCHECKED_BYTES) {
      return true;
    }
    long usedBytes = tables.stream().mapToLong(ClaimTable::getIntentBytes).sum();
    long headroomBytes = Math.min(HEADROOM_FACTOR * sizeBytes, MAX_HEADROOM_BYTES);
    long excessBytes = usedBytes + sizeBytes + headroomBytes - MAX_BYTES;
    return excessBytes <= 0
        || (excessBytes <= MAX_STALLED_BYTES && excessBytes <= sumStalledBytes(homeShard));
  }

  /** Omits the intents of homeShard, so that one home never holds more than MAX_BYTES. */
  private long sumStalledBytes(int homeShard) {
    // mutation memory-intent-quota-same-home: replace `homeShard` with `-1`
    return tables.stream()
        .mapToLong(table -> table.sumOldIntentBytesOfOtherHomes(STALLED_AGE_NANOS, homeShard))
        .sum();
  }
}
