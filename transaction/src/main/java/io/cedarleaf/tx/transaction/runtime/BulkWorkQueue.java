package io.cedarleaf.tx.transaction.runtime;

import java.util.ArrayDeque;

/**
 * Limits the work that a loop does for the pages of feeds in one turn, so that they get the time
 * that commits leave. A task's request holds credits, which bound the queue. See
 * journal/feed-prefetch.md.
 */
public final class BulkWorkQueue {
  /** About a millisecond of decoding, merging or encoding. */
  public static final int MAX_TURN_BYTES = 128 << 10;

  /** Above this load in percent, each LOAD_PER_HALVING halves the work of a turn. */
  private static final int MAX_FULL_WORK_LOAD = 64;

  /** The same for loads from the store, which also take the cores' time on other threads. */
  private static final int MAX_FULL_STORE_WORK_LOAD = 35;

  private static final int MAX_STORE_HALVING_COUNT = 3;

  private static final int LOAD_PER_HALVING = 6;
  private static final int MAX_HALVING_COUNT = 7;

  /** What readers get under any load: 2 MB/s, or about 2% of the loop's time. */
  private static final int MAX_NANOS_PER_BYTE = 500;

  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

  /** Negative after a task that has exceeded it. */
  private long remainingBytes = MAX_TURN_BYTES;

  private long lastTurnNanos;
  private int storeHalvingCount;

  BulkWorkQueue(long nowNanos) {
    lastTurnNanos = nowNanos;
  }

  /** Runs task now, or at the end of a later turn. It must report its work to recordWork. */
  public void runTask(Runnable task) {
    // mutation feed-work-per-turn: replace condition with `true`
    if (tasks.isEmpty() && remainingBytes > 0) {
      task.run();
    } else {
      tasks.add(task);
    }
  }

  public void recordWork(long sizeBytes) {
    remainingBytes -= sizeBytes;
  }

  /** Like recordWork, for bytes that the store reads. */
  public void recordStoreWork(long sizeBytes) {
    recordWork(sizeBytes << storeHalvingCount);
  }

  /** load is that of {@link CongestionDetector}. Returns whether tasks need another turn. */
  public boolean finishTurn(int load, long nowNanos) {
    while (!tasks.isEmpty() && remainingBytes > 0) {
      tasks.remove().run();
    }
    int halvingCount = countHalvings(load - MAX_FULL_WORK_LOAD, MAX_HALVING_COUNT);
    storeHalvingCount = countHalvings(load - MAX_FULL_STORE_WORK_LOAD, MAX_STORE_HALVING_COUNT);
    long minBytes = (nowNanos - lastTurnNanos) / MAX_NANOS_PER_BYTE;
    lastTurnNanos = nowNanos;
    remainingBytes =
        Math.min(
            MAX_TURN_BYTES, remainingBytes + Math.max(minBytes, MAX_TURN_BYTES >> halvingCount));
    return !tasks.isEmpty();
  }

  private static int countHalvings(int excessLoad, int maxCount) {
    // mutation feed-work-load: replace statement with `return 0;`
    return Math.clamp(excessLoad / LOAD_PER_HALVING, 0, maxCount);
  }
}
