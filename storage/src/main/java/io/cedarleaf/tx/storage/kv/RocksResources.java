package io.cedarleaf.tx.storage.kv;

import static com.google.common.base.Preconditions.checkArgument;

import org.rocksdb.Cache;
import org.rocksdb.LRUCache;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteBufferManager;

/** The memory that all RocksDB instances of a node share. Close it after them. */
public final class RocksResources implements AutoCloseable {
  private static final long MIN_MEMORY_BYTES = 16 << 20;

  final Cache cache;
  final WriteBufferManager writeBufferManager;

  /** Write buffers take up to half of memoryBytes; blocks, filters and blobs take the rest. */
  public RocksResources(long memoryBytes) {
    checkArgument(
        memoryBytes >= MIN_MEMORY_BYTES,
        "memoryBytes=%s is below the minimum of %s",
        memoryBytes,
        MIN_MEMORY_BYTES);
    RocksDB.loadLibrary();
    cache = new LRUCache(memoryBytes, 4, false, 0.5);
    writeBufferManager = new WriteBufferManager(memoryBytes / 2, cache);
  }

  @Override
  public void close() {
    writeBufferManager.close();
    cache.close();
  }
}
