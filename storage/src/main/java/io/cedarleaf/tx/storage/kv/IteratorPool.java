package io.cedarleaf.tx.storage.kv;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksIterator;

/**
 * Reuses RocksDB iterators between writes, which come in rare drains. Creating and closing an
 * iterator costs about as much as a seek. Thread-safe.
 */
final class IteratorPool {
  private static final int MAX_IDLE_COUNT = 16;

  /** An iterator keeps reading, and retaining, the files that a compaction has replaced. */
  private static final long MAX_AGE_NANOS = 1_000_000_000;

  /** An iterator that sees the writes before invalidation number generation. */
  record Lease(RocksIterator iterator, IteratorBounds bounds, long generation, long createdNanos) {}

  private final Function<ReadOptions, RocksIterator> factory;
  private final Deque<Lease> idleLeases = new ArrayDeque<>();

  /** Those of closed leases, since only a garbage collection frees a direct buffer. */
  private final Deque<ByteBuffer> freeBuffers = new ArrayDeque<>();

  private long generation;

  IteratorPool(Function<ReadOptions, RocksIterator> factory) {
    this.factory = factory;
  }

  Lease acquireIterator() {
    long startGeneration;
    ByteBuffer buffer;
    synchronized (this) {
      if (!idleLeases.isEmpty()) {
        return idleLeases.pop();
      }
      startGeneration = generation;
      buffer = freeBuffers.poll();
    }
    var bounds =
        new IteratorBounds(
            buffer == null ? ByteBuffer.allocateDirect(IteratorBounds.BUFFER_BYTES) : buffer);
    return new Lease(
        factory.apply(bounds.getOptions()), bounds, startGeneration, System.nanoTime());
  }

  void releaseIterator(Lease lease) {
    synchronized (this) {
      if (lease.generation() == generation
          && idleLeases.size() < MAX_IDLE_COUNT
          && System.nanoTime() - lease.createdNanos() < MAX_AGE_NANOS) {
        idleLeases.push(lease);
        return;
      }
    }
    closeLease(lease);
  }

  /** Call it after each write, and before the database is closed. */
  void invalidateIterators() {
    List<Lease> leases;
    synchronized (this) {
      generation++;
      leases = List.copyOf(idleLeases);
      idleLeases.clear();
    }
    leases.forEach(this::closeLease);
  }

  private void closeLease(Lease lease) {
    lease.iterator().close();
    lease.bounds().close();
    synchronized (this) {
      freeBuffers.push(lease.bounds().getBuffer());
    }
  }
}
