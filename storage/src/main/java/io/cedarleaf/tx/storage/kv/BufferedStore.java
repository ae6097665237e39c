package io.cedarleaf.tx.storage.kv;

import io.cedarleaf.tx.storage.scrub.FileCheck;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** Flushes the memtables of a base store when they are full, and after their blobs. */
public final class BufferedStore implements KeyValueStore {
  private static final int MEMTABLE_BYTES_PER_ROW = 16;

  private final KeyValueStore base;
  private final Executor backgroundExecutor;
  private final Runnable beforeDrain;
  private final FailureLatch failureLatch = new FailureLatch();
  private final BacklogSuspension drainSuspension;

  /** Held while the base store is written. Acquired before this, which guards the fields below. */
  private final Object drainLock = new Object();

  private final AtomicLong activeBytes = new AtomicLong();
  private volatile boolean flushing;

  /** Takes ownership of base. beforeDrain runs after a buffer's last write and before its drain. */
  public BufferedStore(KeyValueStore base, Executor backgroundExecutor, Runnable beforeDrain) {
    this.beforeDrain = beforeDrain;
    this.base = base;
    drainSuspension = new BacklogSuspension(base.getIoBudget());
    this.backgroundExecutor = backgroundExecutor;
  }

  /**
   * Blocks while both buffers are full. A batch with a range deletion, which must have no other
   * kind of write, is durable at once.
   */
  @Override
  public void write(WriteBatch batch) {
    if (batch.hasRangeDeletion()) {
      try (var _ = getIoBudget().suspendPacing()) {
        changeBase(
            () -> {
              beforeDrain.run();
              base.write(batch);
              base.flush();
            });
      }
      return;
    }
    base.write(batch);
    long batchBytes = batch.getSizeBytes();
    for (int next = 0; next < batch.getSizeBytes(); next = batch.getNextPosition(next)) {
      batchBytes += MEMTABLE_BYTES_PER_ROW;
    }
    long sizeBytes = activeBytes.addAndGet(batchBytes);
    long limitBytes = getWriteBufferBytes();
    drainSuspension.setBehind(flushing && sizeBytes >= limitBytes / 4 * 3);
    if (sizeBytes >= 2 * limitBytes) {
      flush();
    } else if (sizeBytes >= limitBytes && sizeBytes - batchBytes < limitBytes) {
      backgroundExecutor.execute(this::flush);
    }
  }

  @Override
  public void flush() {
    changeBase(
        () -> {
          activeBytes.set(0);
          flushing = true;
          base.flush(beforeDrain);
          flushing = false;
          drainSuspension.setBehind(false);
        });
  }

  @Override
  public List<FileCheck> listFileChecks(Runnable requestRepairFiles) {
    return base.listFileChecks(requestRepairFiles);
  }

  /** Takes no lock, so a loop may call it. */
  public boolean isAlmostFull() {
    return activeBytes.get() >= getWriteBufferBytes() / 8 * 7;
  }

  @Override
  public void repairFiles() {
    changeBase(base::repairFiles);
  }

  @Override
  public Set<Integer> getMissingGroups() {
    return base.getMissingGroups();
  }

  @Override
  public long getWriteBufferBytes() {
    return base.getWriteBufferBytes();
  }

  @Override
  public long getRecordIndexBytes() {
    return base.getRecordIndexBytes();
  }

  @Override
  public IoBudget getIoBudget() {
    return base.getIoBudget();
  }

  @Override
  public BlobOptions getBlobOptions() {
    return base.getBlobOptions();
  }

  @Override
  public View openPrefixView() {
    return base.openPrefixView();
  }

  @Override
  public View openSnapshot(byte[] endKey) {
    return base.openSnapshot(endKey);
  }

  @Override
  public void close() {
    drainSuspension.setBehind(false);
    base.close();
  }

  private void changeBase(FailureLatch.Operation<RuntimeException> change) {
    synchronized (drainLock) {
      failureLatch.runOperation(change);
    }
  }
}
