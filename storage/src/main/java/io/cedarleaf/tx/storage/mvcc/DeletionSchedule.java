package io.cedarleaf.tx.storage.mvcc;

import io.cedarleaf.tx.storage.blob.CollectionPacer;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.storage.runtime.StorageEnvironment;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The turns of the garbage collectors of one loop. Together they delete rows at the loop's
 * background speed, so a horizon that jumps causes no burst. Each deleted row was once written, so
 * any speed above 1 ends a backlog.
 */
final class DeletionSchedule {
  private static final double IDLE_ROWS_PER_SECOND = 4_096;

  private final StorageEnvironment environment;
  private final CollectionPacer pacer = new CollectionPacer(IDLE_ROWS_PER_SECOND);
  private final AtomicLong writtenRowCount = new AtomicLong();
  private long endNanos;

  DeletionSchedule(StorageEnvironment environment) {
    this.environment = environment;
    endNanos = environment.getNowNanos();
  }

  /** Thread-safe. */
  void recordWrites(WriteBatch writes) {
    writtenRowCount.addAndGet(writes.countWrites(/* isDeletion= */ false));
  }

  /** Counts the deletes of one step. Returns the delay of that collector's next step. */
  long chargeDeletes(WriteBatch deletes) {
    long nowNanos = environment.getNowNanos();
    pacer.updateWriteRate(nowNanos, writtenRowCount.get());
    double speed = CollectionPacer.computeSpeedLimit(environment.getBackgroundSpeed());
    // mutation collection-yields: replace condition with `true`
    if (Double.isInfinite(speed)) {
      return 0;
    }
    long delayNanos =
        Math.max(0, endNanos - nowNanos)
            + pacer.computeDelayNanos(deletes.countWrites(/* isDeletion= */ true), speed);
    endNanos = nowNanos + delayNanos;
    return delayNanos;
  }
}
