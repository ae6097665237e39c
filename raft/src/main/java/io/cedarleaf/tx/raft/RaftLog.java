package io.cedarleaf.tx.raft;

import static com.google.common.base.Preconditions.checkState;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.raft.sbe.EntryKind;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The log in memory: every term and membership, and the data of the newest entries. */
final class RaftLog {
  private final RunList<Long> terms = new RunList<>();
  private final RunList<Membership> memberships = new RunList<>();
  private final EntryPool pool;
  private final EntryCache cache;
  private final WriteQueue writes;
  private long baseIndex;
  private long lastIndex;
  private long commitIndex;
  private boolean hasDroppedEntry;

  RaftLog(StoredState stored, EntryPool pool) {
    this.pool = pool;
    cache = new EntryCache(pool);
    baseIndex = stored.baseIndex();
    lastIndex = baseIndex;
    terms.putRun(baseIndex, stored.baseTerm());
    SnapshotMetadata checkpoint = stored.checkpoint();
    memberships.putRun(checkpoint.getIndex(), checkpoint.getMembership());
    for (Entry entry : stored.outline()) {
      indexEntry(
          entry.getIndex(), entry.getTerm(), entry.hasMembership() ? entry.getMembership() : null);
    }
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
    if (index < baseIndex || index > lastIndex) {
      throw new IllegalArgumentException(
          "index=%d is outside baseIndex=%d to lastIndex=%d"
              .formatted(index, baseIndex, lastIndex));
    }
    return terms.getRunAt(index).value();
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
      candidate = terms.getRunAt(candidate).firstIndex() - 1;
    }
    return candidate;
  }

  Membership getMembership() {
    return memberships.getLastRun().value();
  }

  Membership getMembershipAt(long index) {
    return memberships.getRunAt(index).value();
  }

  /** Returns the index of the entry or checkpoint that holds the membership at index. */
  long getMembershipIndexAt(long index) {
    return memberships.getRunAt(index).firstIndex();
  }

  boolean isMembershipCommitted() {
    return memberships.getLastRun().firstIndex() <= commitIndex;
  }

  /** Appends an entry with a copy of body, which replaces all entries at or above index. */
  void appendEntry(long index, long term, EntryKind kind, int checksum, DirectBuffer body) {
    appendEntry(pool.allocateEntry(index, term, kind, checksum, body));
  }

  /** Like appendEntry, but changes nothing and returns false if the copy fails checksum. */
  boolean appendReceivedEntry(
      long index, long term, EntryKind kind, int checksum, DirectBuffer body) {
    LogEntry entry = pool.allocateEntry(index, term, kind, checksum, body);
    // mutation raft-entry-checksum-received: replace condition with `false`
    if (!isIntact(entry)) {
      pool.releaseEntry(entry);
      hasDroppedEntry = true;
      return false;
    }
    appendEntry(entry);
    return true;
  }

  boolean pollDroppedEntry() {
    boolean result = hasDroppedEntry;
    hasDroppedEntry = false;
    return result;
  }

  private void appendEntry(LogEntry entry) {
    long index = entry.getIndex();
    if (index <= commitIndex || index > lastIndex + 1) {
      throw new IllegalStateException(
          "index=%d must be above commitIndex=%d and adjoin lastIndex=%d"
              .formatted(index, commitIndex, lastIndex));
    }
    if (index <= lastIndex) {
      terms.removeRunsFrom(index);
      memberships.removeRunsFrom(index);
      writes.truncateFrom(index);
      cache.truncateFrom(index);
    }
    cache.addEntry(entry);
    indexEntry(index, entry.getTerm(), entry.hasMembership() ? entry.parseMembership() : null);
    writes.addEntry(entry);
  }

  int computeChecksum(long index, long term, EntryKind kind, DirectBuffer body) {
    return pool.entryChecksum.computeChecksum(index, term, kind, body);
  }

  /** Throws IllegalStateException if a memory error has altered entry since its checksum. */
  void verifyEntry(LogEntry entry) {
    checkState(
        isIntact(entry),
        "the log entry with index=%s and term=%s fails its checksum; check this machine's memory",
        entry.getIndex(),
        entry.getTerm());
  }

  private boolean isIntact(LogEntry entry) {
    return entry.getChecksum()
        == computeChecksum(entry.getIndex(), entry.getTerm(), entry.getKind(), entry.getBody());
  }

  void advanceCommitIndex(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  /** Forgets which entries are committed, because a later generation may have discarded them. */
  void clearCommitIndex() {
    commitIndex = 0;
  }

  /** Returns whether a log with term at index certainly lacks an entry of this one. */
  boolean conflictsWith(long index, long term) {
    return index < baseIndex
        ? term > getTermAt(baseIndex)
        : index <= lastIndex && term != getTermAt(index);
  }

  /** Continues the log from checkpoint, keeping the entries only if they agree with it. */
  void restoreCheckpoint(SnapshotMetadata checkpoint) {
    long index = checkpoint.getIndex();
    if (!containsEntry(index, checkpoint.getTerm())) {
      writes.addReset(checkpoint, commitIndex);
      terms.clear();
      terms.putRun(index, checkpoint.getTerm());
      memberships.clear();
      cache.reset(index + 1);
      baseIndex = index;
      lastIndex = index;
    }
    memberships.putRun(index, checkpoint.getMembership());
    advanceCommitIndex(index);
  }

  void compactThrough(long index) {
    if (index <= baseIndex) {
      return;
    }
    baseIndex = index;
    terms.removeRunsBelow(index);
    memberships.removeRunsBelow(index);
  }

  /** Entries up to the returned index are only on the disk. */
  long getLastEvictedIndex() {
    return cache.getFirstIndex() - 1;
  }

  LogEntry getCachedEntry(long index) {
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

  private void indexEntry(long index, long term, @Nullable Membership membership) {
    lastIndex = index;
    if (terms.getLastRun().value() != term) {
      terms.putRun(index, term);
    }
    if (membership != null) {
      memberships.putRun(index, membership);
    }
  }
}
