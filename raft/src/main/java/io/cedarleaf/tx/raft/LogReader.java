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
      fetchedEntries.removeFirst();
    }
    return index > log.getLastEvictedIndex() ? log.getCachedEntry(index) : null;
  }

  /** Releases the fetched entry at index, which the consumer has used. */
  void releaseEntry(long index) {
    if (!fetchedEntries.isEmpty() && fetchedEntries.getFirst().getIndex() == index) {
      fetchedEntries.removeFirst();
    }
  }

  /** Fetches from index on, unless that entry is in memory or a fetch is in progress. */
  void fetchIfMissing(RaftEffects effects, long index, int maxBytes) {
    if (!fetching && peekEntry(index) == null) {
      fetching = true;
      effects.fetchEntries(new EntryFetch(consumerId, index, log.getLastEvictedIndex(), maxBytes));
    }
  }

  void reportFetched(List<Entry> entries) {
    fetching = false;
    fetchedEntries.clear();
    entries.forEach(entry -> fetchedEntries.add(LogEntry.fromProto(entry)));
  }
}
