package io.cedarleaf.tx.server.loop.replica;

import io.cedarleaf.tx.raft.RaftOptions;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the intents of the replicas of one loop that are behind their logs. An intent is in memory
 * from its entry to its resolution. Intents that once followed each other would all exist together
 * if the groups replayed in turns. So above the limit, only the replica with the most continues.
 *
 * <p>That replica has committed entries, here or on a leader that it hears from, and ceases to
 * count once it has applied them. A leader waits only for other leaders, whose entries are local.
 */
public final class CatchUpIntentLimit {
  // Relative to the limits of one group.
  private static final int INTENT_FACTOR = 2;
  private static final int SMALL_ENTRY_DIVISOR = 16;

  private final long maxIntentBytes;
  private final int maxSmallEntryBytes;
  private final List<ReplicaDriver> replicas = new ArrayList<>();

  public CatchUpIntentLimit(RaftOptions options) {
    // mutation memory-replay-intents: replace statement with `maxIntentBytes = Long.MAX_VALUE;`
    maxIntentBytes = INTENT_FACTOR * options.maxUncommittedBytes();
    maxSmallEntryBytes = options.maxMessageBytes() / SMALL_ENTRY_DIVISOR;
  }

  void addReplica(ReplicaDriver replica) {
    replicas.add(replica);
  }

  void removeReplica(ReplicaDriver replica) {
    replicas.remove(replica);
  }

  /** A fetched entry is always permitted, since the continuing replica may need its memory. */
  boolean permitsNextEntry(ReplicaDriver replica) {
    return replica.getRaft().getNextCachedBytes() <= maxSmallEntryBytes || permitsGrowth(replica);
  }

  /** Returns whether replica may fetch entries to apply, or apply a large one from its cache. */
  boolean permitsGrowth(ReplicaDriver replica) {
    boolean isLeader = replica.getRaft().isLeader();
    long totalBytes = 0;
    long largestBytes = 0;
    ReplicaDriver largest = replica;
    for (ReplicaDriver each : replicas) {
      if (each.isRunning()
          && each.getRaft().isBehind()
          && (!isLeader || each.getRaft().isLeader())) {
        long sizeBytes = each.getIntentBytes();
        totalBytes += sizeBytes;
        if (sizeBytes > largestBytes) {
          largestBytes = sizeBytes;
          largest = each;
        }
      }
    }
    return totalBytes < maxIntentBytes || largest.equals(replica);
  }
}
