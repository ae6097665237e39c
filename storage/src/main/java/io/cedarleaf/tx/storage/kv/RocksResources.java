package io.cedarleaf.tx.storage.kv;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;
import org.rocksdb.RocksDB;

/** The memory that all RocksDB instances of a node share. Close it after them. */
public final class RocksResources implements AutoCloseable {
  private static final long MIN_MEMORY_BYTES = 16 << 20;
  private static final long MAX_WRITE_BUFFER_BYTES = 64 << 20;

  /** A store has an active buffer, a frozen one, and the memtables that the latter drains to. */
  private static final int BUFFERS_PER_STORE = 3;

  final Cache cache;
  final Set<RocksStore> stores = ConcurrentHashMap.newKeySet();
  private final long memoryBytes;

  /** Write buffers take up to half of memoryBytes, and the block cache takes the other half. */
  public RocksResources(long memoryBytes) {
    checkArgument(
        memoryBytes >= MIN_MEMORY_BYTES,
        "memoryBytes=%s is below the minimum of %s",
        memoryBytes,
        MIN_MEMORY_BYTES);
    RocksDB.loadLibrary();
    cache = new LRUCache(memoryBytes / 2, 4, false, 0.5);
    this.memoryBytes = memoryBytes;
  }

  long getWriteBufferBytes() {
    long bufferCount = (long) BUFFERS_PER_STORE * Math.max(1, stores.size());
    // Two of the three are on the heap, of which they take up to a quarter.
    long totalBytes = Math.min(memoryBytes / 2, Runtime.getRuntime().maxMemory() / 8 * 3);
    return Math.min(MAX_WRITE_BUFFER_BYTES, totalBytes / bufferCount);
  }

  @Override
  public void close() {
    cache.close();
  }
}
