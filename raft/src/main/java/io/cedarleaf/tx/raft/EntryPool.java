package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.sbe.EntryKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/** Reuses the entries of all replicas of one thread. Capacities are powers of two. */
public final class EntryPool {
  private static final int MIN_CAPACITY_BYTES = 256;
  private static final int MAX_CAPACITY_BYTES = 256 << 10;
  private static final int MAX_FREE_BYTES_PER_CAPACITY = 1 << 20;

  private final List<ArrayDeque<LogEntry>> freeLists = new ArrayList<>();
  private final boolean poisonsMemory;

  /**
   * With poisonsMemory, released bodies are overwritten, which exposes a view that outlives one.
   */
  public EntryPool(boolean poisonsMemory) {
    this.poisonsMemory = poisonsMemory;
    while (freeLists.size() <= getSizeClass(MAX_CAPACITY_BYTES)) {
      freeLists.add(new ArrayDeque<>());
    }
  }

  /** Returns an entry with a copy of body. */
  LogEntry allocateEntry(long index, long term, EntryKind kind, DirectBuffer body) {
    return takeFreeEntry(body.capacity()).setContent(index, term, kind, body);
  }

  void releaseEntry(LogEntry entry) {
    entry.clearContent();
    if (poisonsMemory) {
      entry.poisonMemory();
    }
    int capacityBytes = entry.getCapacityBytes();
    if (capacityBytes <= MAX_CAPACITY_BYTES) {
      ArrayDeque<LogEntry> freeList = freeLists.get(getSizeClass(capacityBytes));
      if (freeList.size() * capacityBytes < MAX_FREE_BYTES_PER_CAPACITY) {
        freeList.addLast(entry);
      }
    }
  }

  private LogEntry takeFreeEntry(int length) {
    if (length > MAX_CAPACITY_BYTES) {
      return new LogEntry(length);
    }
    int sizeClass = getSizeClass(length);
    // The newest is the most likely to be in the processor's cache.
    LogEntry entry = freeLists.get(sizeClass).pollLast();
    return entry != null ? entry : new LogEntry(MIN_CAPACITY_BYTES << sizeClass);
  }

  private static int getSizeClass(int length) {
    return Integer.SIZE - Integer.numberOfLeadingZeros((length - 1) / MIN_CAPACITY_BYTES);
  }
}
