package io.cedarleaf.tx.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Verify.verify;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import java.util.TreeMap;

/** The log in memory: every term and membership, and the data of the newest entries. */
final class RaftLog {
  // Both maps are keyed by the index from which the value holds.
  private final TreeMap<Long, Long> terms = new TreeMap<>();
  private final TreeMap<Long, Membership> memberships = new TreeMap<>();
  private final EntryCache cache = new EntryCache();
  private final WriteQueue writes;
  private long baseIndex;
  private long lastIndex;
  private long commitIndex;

  RaftLog(StoredState stored) {
    baseIndex = stored.baseIndex();
    lastIndex = baseIndex;
    terms.put(baseIndex, stored.baseTerm());
    SnapshotMetadata checkpoint = stored.checkpoint();
    memberships.put(checkpoint.getIndex(), checkpoint.getMembership());
    stored.outline().forEach(this::indexEntry);
    cache.reset(lastIndex + 1);
    writes = new WriteQueue(lastIndex);
    commitIndex = baseIndex;
    if (checkpoint.getIndex() >= baseIndex) {
      restoreCheckpoint(checkpoint);
    }
  }

  WriteQueue getWrites() {
    return writes;
  }

  long getBaseIndex() {
    return baseIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getDurableIndex() {
    return writes.getDurableIndex();
  }

  long getTermAt(long index) {
    checkArgument(
        baseIndex <= index && index <= lastIndex,
        "index=%s is outside baseIndex=%s to lastIndex=%s",
        index,
        baseIndex,
        lastIndex);
    return terms.floorEntry(index).getValue();
  }

  LogPosition getPosition(long index) {
    return LogPosition.newBuilder().setIndex(index).setTerm(getTermAt(index)).build();
  }

  boolean containsEntry(long index, long term) {
    return baseIndex <= index && index <= lastIndex && getTermAt(index) == term;
  }

  /** Returns a positive number if this log is more up to date than one that ends at position. */
  int compareWith(LogPosition position) {
    return comparePositions(getPosition(lastIndex), position);
  }

  static int comparePositions(LogPosition first, LogPosition second) {
    int termOrder = Long.compare(first.getTerm(), second.getTerm());
    return termOrder != 0 ? termOrder : Long.compare(first.getIndex(), second.getIndex());
  }

  /**
   * Returns the highest index that may match another log with term at index. The result is below
   * baseIndex if there is none. Skips a whole term per step.
   */
  long findMatchCandidate(long index, long term) {
    long candidate = Math.min(index, lastIndex);
    while (candidate >= baseIndex && getTermAt(candidate) > term) {
      candidate = terms.floorKey(candidate) - 1;
    }
    return candidate;
  }

  Membership getMembership() {
    return memberships.lastEntry().getValue();
  }

  Membership getMembershipAt(long index) {
    return memberships.floorEntry(index).getValue();
  }

  /** Returns the index of the entry or checkpoint that holds the membership at index. */
  long getMembershipIndexAt(long index) {
    return memberships.floorKey(index);
  }

  boolean isMembershipCommitted() {
    return memberships.lastKey() <= commitIndex;
  }

  /** Appends entry, which replaces all entries at or above its index. */
  void appendEntry(Entry entry) {
    long index = entry.getIndex();
    verify(
        commitIndex < index && index <= lastIndex + 1,
        "index=%s must be above commitIndex=%s and adjoin lastIndex=%s",
        index,
        commitIndex,
        lastIndex);
    if (index <= lastIndex) {
      terms.tailMap(index).clear();
      memberships.tailMap(index).clear();
      cache.truncateFrom(index);
      writes.truncateFrom(index);
    }
    indexEntry(entry);
    cache.addEntry(entry);
    writes.addEntry(entry);
  }

  void advanceCommitIndex(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  /** Continues the log from checkpoint, keeping the entries only if they agree with it. */
  void restoreCheckpoint(SnapshotMetadata checkpoint) {
    long index = checkpoint.getIndex();
    if (!containsEntry(index, checkpoint.getTerm())) {
      writes.addReset(checkpoint, commitIndex);
      terms.clear();
      terms.put(index, checkpoint.getTerm());
      memberships.clear();
      cache.reset(index + 1);
      baseIndex = index;
      lastIndex = index;
    }
    memberships.put(index, checkpoint.getMembership());
    advanceCommitIndex(index);
  }

  void compactThrough(long index) {
    if (index <= baseIndex) {
      return;
    }
    baseIndex = index;
    terms.headMap(terms.floorKey(index)).clear();
    Long membershipIndex = memberships.floorKey(index);
    if (membershipIndex != null) {
      memberships.headMap(membershipIndex).clear();
    }
  }

  /** Entries up to the returned index are only on the disk. */
  long getLastEvictedIndex() {
    return cache.getFirstIndex() - 1;
  }

  Entry getCachedEntry(long index) {
    return cache.getEntry(index);
  }

  long getCachedBytesAbove(long index) {
    return cache.getBytesAbove(index);
  }

  /** Evicts durable entries up to maxIndex, oldest first, until at most maxBytes are cached. */
  void evictEntries(long maxIndex, long maxBytes) {
    long limit = Math.min(maxIndex, getDurableIndex());
    while (cache.getFirstIndex() <= limit && cache.getBytesAbove(0) > maxBytes) {
      cache.evictFirst();
    }
  }

  private void indexEntry(Entry entry) {
    lastIndex = entry.getIndex();
    if (terms.lastEntry().getValue() != entry.getTerm()) {
      terms.put(lastIndex, entry.getTerm());
    }
    if (entry.hasMembership()) {
      memberships.put(lastIndex, entry.getMembership());
    }
  }
}
