package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.Entry;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a log in order for one consumer: from the cache, or else by fetching from the disk. */
final class LogReader {
  private final RaftLog log;
  private final int consumerId;
  private final ArrayDeque<LogEntry> fetchedEntries = new ArrayDeque<>();
  private long fetchedBytes;
  private boolean fetching;

  LogReader(RaftLog log, int consumerId) {
    this.log = log;
    this.consumerId = consumerId;
  }

  /** Returns the entry at index, which the log contains, or null if it must be fetched. */
  @Nullable LogEntry peekEntry(long index) {
    while (!fetchedEntries.isEmpty()) {
      LogEntry entry = fetchedEntries.getFirst();
      // The log may have been truncated since the fetch. Index and term identify an entry.
      if (entry.getIndex() == index && log.containsEntry(index, entry.getTerm())) {
        return entry;
      }
      removeFirstEntry();
    }
    return index > log.getLastEvictedIndex() ? log.getCachedEntry(index) : null;
  }

  /** Releases the fetched entry at index, which the consumer has used. */
  void releaseEntry(long index) {
    if (!fetchedEntries.isEmpty() && fetchedEntries.getFirst().getIndex() == index) {
      removeFirstEntry();
    }
  }

  /** Fetches index to at most maxIndex, unless index is in memory or a fetch is in progress. */
  void fetchIfMissing(RaftEffects effects, long index, long maxIndex, int maxBytes) {
    if (!fetching && peekEntry(index) == null) {
      fetching = true;
      long lastIndex = Math.min(maxIndex, log.getLastEvictedIndex());
      effects.fetchEntries(new EntryFetch(consumerId, index, lastIndex, maxBytes));
    }
  }

  /** See {@link RaftReplica#confirmFetch}. */
  boolean confirmFetch(EntryFetch fetch) {
    // mutation memory-obsolete-fetch: delete `fetch.firstIndex() > log.getBaseIndex() &&`
    fetching &=
        fetch.firstIndex() > log.getBaseIndex() && fetch.lastIndex() <= log.getLastEvictedIndex();
    return fetching;
  }

  void reportFetched(List<Entry> entries) {
    fetching = false;
    discardFetchedEntries();
    for (Entry entry : entries) {
      fetchedEntries.add(LogEntry.fromProto(entry));
      fetchedBytes += fetchedEntries.getLast().getSizeBytes();
    }
  }

  /** Returns the size of the fetched entries that the consumer has not used yet. */
  long getFetchedBytes() {
    return fetchedBytes;
  }

  void discardFetchedEntries() {
    while (!fetchedEntries.isEmpty()) {
      removeFirstEntry();
    }
  }

  private void removeFirstEntry() {
    fetchedBytes -= fetchedEntries.removeFirst().getSizeBytes();
  }
}
