package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.memory.BufferPool;
import io.cedarleaf.tx.raft.sbe.EntryKind;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Reuses the entries of all replicas of one thread. Their bodies come from a buffer pool. */
public final class EntryPool {
  static final int MAX_FREE_ENTRY_COUNT = 1_024;

  final EntryChecksum entryChecksum = new EntryChecksum();
  private final BufferPool buffers;
  private final ArrayDeque<LogEntry> freeEntries = new ArrayDeque<>();

  public EntryPool(BufferPool buffers) {
    this.buffers = buffers;
  }

  /** Returns an entry with a copy of body. */
  LogEntry allocateEntry(long index, long term, EntryKind kind, int checksum, DirectBuffer body) {
    UnsafeBuffer copy = buffers.acquireBuffer(body.capacity());
    body.getBytes(0, copy.byteArray(), 0, body.capacity());
    LogEntry entry = freeEntries.isEmpty() ? new LogEntry() : freeEntries.removeLast();
    return entry.setContent(index, term, kind, checksum, copy);
  }

  void releaseEntry(LogEntry entry) {
    buffers.releaseBuffer(entry.takeBody());
    if (freeEntries.size() < MAX_FREE_ENTRY_COUNT) {
      freeEntries.addLast(entry);
    }
  }
}
