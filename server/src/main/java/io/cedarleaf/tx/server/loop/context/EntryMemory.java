package io.cedarleaf.tx.server.loop.context;

import io.cedarleaf.tx.raft.RaftOptions;
import io.cedarleaf.tx.raft.RaftReplica;
import io.cedarleaf.tx.storage.runtime.MemoryReservation;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;

/**
 * Bounds the log entries in memory over all replicas of one loop, since Raft's own limits are per
 * group. See "Log entries" in docs/flow-control.md.
 *
 * <p>All limits shrink alike while this loop's part of the node's memory budget is below their sum.
 *
 * <p>These limits wait for no peer and no quorum. A fetch for a peer waits only for other reads,
 * and its result is evictable. A fetch for the store also waits until earlier results are applied,
 * and those are committed.
 */
public final class EntryMemory {
  // Multiples of the limits of one group.
  private static final int EVICTABLE_FACTOR = 2;
  private static final int FETCH_FACTOR = 4;
  private static final int LOG_BACKLOG_FACTOR = 16;
  private static final int INTENT_FACTOR = 2;

  /** Heartbeats, votes and acknowledgments are smaller. */
  private static final int MAX_SMALL_RECORD_BYTES = 4 << 10;

  private final long maxEvictableBytes;
  private final long maxLogBacklogBytes;
  private final long maxIntentBytes;
  private final long sumOfLimits;
  private final MemoryReservation reservation;
  private final int loopCount;
  private final FetchQueue applyFetches;
  private final FetchQueue sendFetches;
  private double scale = 1;
  private int accountCount;
  private long totalEvictableBytes;
  private long totalApplyFetchBytes;

  EntryMemory(RaftOptions options, NodeMemoryBudget budget, int loopCount) {
    this.loopCount = loopCount;
    reservation = new MemoryReservation(budget, Use.REPLICATION);
    maxIntentBytes = INTENT_FACTOR * options.maxUncommittedBytes();
    maxEvictableBytes = EVICTABLE_FACTOR * options.maxUncommittedBytes();
    maxLogBacklogBytes = LOG_BACKLOG_FACTOR * options.maxInflightBytes();
    // mutation memory-replay-fetches: replace `FETCH_FACTOR * options.maxInflightBytes()` with
    // `Long.MAX_VALUE`
    applyFetches = new FetchQueue(FETCH_FACTOR * options.maxInflightBytes());
    // mutation memory-catch-up-fetches: replace `FETCH_FACTOR * options.maxInflightBytes()` with
    // `Long.MAX_VALUE`
    sendFetches = new FetchQueue(FETCH_FACTOR * options.maxInflightBytes());
    sumOfLimits =
        maxEvictableBytes
            + maxLogBacklogBytes
            + maxIntentBytes
            + 2 * FETCH_FACTOR * options.maxInflightBytes();
  }

  /** Charges this loop's entries and intents to the node's budget. Call it in each tick. */
  public void updateReservation(long logBacklogBytes, long intentBytes) {
    reservation.forceResize(
        totalEvictableBytes
            + totalApplyFetchBytes
            + getReadingBytes()
            + logBacklogBytes
            + intentBytes);
    // mutation budget-replication: replace statement with `scale = 1;`
    scale = Math.min(1, (double) reservation.getAvailableBytes() / loopCount / sumOfLimits);
  }

  public long getMaxIntentBytes() {
    return (long) (scale * maxIntentBytes);
  }

  public Account openAccount(RaftReplica raft) {
    accountCount++;
    return new Account(raft);
  }

  public FetchQueue getFetchQueue(boolean isApplyFetch) {
    return isApplyFetch ? applyFetches : sendFetches;
  }

  /** Call it after the flushes of a turn, which have accounted for the fetches that ended in it. */
  public void startFetches() {
    // mutation memory-replay-results: replace `totalApplyFetchBytes` with `0`
    applyFetches.startFetches(totalApplyFetchBytes, scale);
    sendFetches.startFetches(/* heldBytes= */ 0, scale);
  }

  public long getReadingBytes() {
    return applyFetches.getReadingBytes() + sendFetches.getReadingBytes();
  }

  /**
   * Returns false if a received record must be dropped, because entries cannot be evicted before
   * they are durable. Its sender repeats it.
   */
  public boolean acceptsRecord(int sizeBytes, long logBacklogBytes) {
    // mutation memory-log-backlog: replace `maxLogBacklogBytes` with `Long.MAX_VALUE`
    return sizeBytes <= MAX_SMALL_RECORD_BYTES || logBacklogBytes < scale * maxLogBacklogBytes;
  }

  /** What one replica adds to the totals. */
  public final class Account {
    private final RaftReplica raft;
    private long evictableBytes;
    private long applyFetchBytes;

    private Account(RaftReplica raft) {
      this.raft = raft;
    }

    /**
     * Evicts the loop's excess from this replica, which may always keep an equal share. Returns
     * whether it evicted an entry. Call it after each flush.
     */
    public boolean enforceLimit() {
      long otherBytes = totalEvictableBytes - evictableBytes;
      long loopBytes = (long) (scale * maxEvictableBytes);
      long maxBytes = Math.max(loopBytes - otherBytes, loopBytes / accountCount);
      // mutation memory-entry-eviction: replace `raft.getEvictableBytes() > maxBytes` with `false`
      boolean exceedsLimit = raft.getEvictableBytes() > maxBytes;
      if (exceedsLimit) {
        raft.evictEntries(maxBytes);
      }
      setBytes(raft.getEvictableBytes(), raft.getApplyFetchBytes());
      return exceedsLimit;
    }

    public void close() {
      setBytes(0, 0);
      accountCount--;
    }

    private void setBytes(long newEvictableBytes, long newApplyFetchBytes) {
      totalEvictableBytes += newEvictableBytes - evictableBytes;
      totalApplyFetchBytes += newApplyFetchBytes - applyFetchBytes;
      evictableBytes = newEvictableBytes;
      applyFetchBytes = newApplyFetchBytes;
    }
  }
}
