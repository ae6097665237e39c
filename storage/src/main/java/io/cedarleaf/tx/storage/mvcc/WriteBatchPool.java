package io.cedarleaf.tx.storage.mvcc;

import io.cedarleaf.tx.storage.kv.WriteBatch;
import java.util.ArrayDeque;
import java.util.Deque;

/** Empty batches that have already grown. The newest is reused first. Thread-safe. */
final class WriteBatchPool {
  static final int MAX_POOL_BYTES = 4 << 20;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final Deque<WriteBatch> batches = new ArrayDeque<>();
  private int sizeBytes;

  synchronized WriteBatch acquireBatch() {
    if (batches.isEmpty()) {
      return WriteBatch.createChecksummedBatch();
    }
    sizeBytes -= batches.getFirst().getCapacityBytes();
    return batches.pop();
  }

  synchronized void releaseBatch(WriteBatch batch) {
    if (batch.getCapacityBytes() <= Math.min(MAX_BATCH_BYTES, MAX_POOL_BYTES - sizeBytes)) {
      batch.clear();
      sizeBytes += batch.getCapacityBytes();
      batches.push(batch);
    }
  }
}
