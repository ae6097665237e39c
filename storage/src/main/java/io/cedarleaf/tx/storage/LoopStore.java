package io.cedarleaf.tx.storage;

import io.cedarleaf.tx.storage.kv.KeyValueStore;

/** The stores of all replicas of one event loop. Call all methods but close on that loop. */
public final class LoopStore implements AutoCloseable {
  /** Takes ownership of store: a RocksStore, or a MemoryStore in a simulation. */
  public LoopStore(KeyValueStore store, StorageEnvironment environment) {}

  /** Returns the store of group. Use one instance per group at a time. */
  public ReplicaStore openReplica(int group) {
    throw new UnsupportedOperationException();
  }

  /** Runs callback once all earlier writes of all groups are durable. Costly: call it rarely. */
  public void flush(Runnable callback) {}

  /** Returns the size of the writes that the key-value store has not yet accepted. */
  public long getBacklogBytes() {
    return 0;
  }

  /** Waits for running background tasks and closes the key-value store. Does not flush. */
  @Override
  public void close() {}
}
