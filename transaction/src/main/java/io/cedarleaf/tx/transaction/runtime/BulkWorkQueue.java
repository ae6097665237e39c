package io.cedarleaf.tx.transaction.runtime;

import java.util.ArrayDeque;

/**
 * Limits the work that a loop does for the pages of feeds in one turn, so that a burst of them
 * delays no commit for long. Turns grow longer with the load, so pages then get less of the time. A
 * task's request holds credits, which bound the queue. See journal/feed-prefetch.md.
 */
public final class BulkWorkQueue {
  /** About a millisecond of decoding, merging or encoding. */
  public static final int BYTES_PER_TURN = 128 << 10;

  private final Environment environment;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

  /** The work of this turn, and the excess of earlier ones. */
  private long usedBytes;

  BulkWorkQueue(Environment environment) {
    this.environment = environment;
  }

  /** Runs task now, or at the end of a later turn. It must report its work to recordWork. */
  public void runTask(Runnable task) {
    // mutation feed-work-per-turn: replace condition with `true`
    if (tasks.isEmpty() && usedBytes < BYTES_PER_TURN) {
      task.run();
    } else {
      tasks.add(task);
    }
  }

  public void recordWork(long sizeBytes) {
    usedBytes += sizeBytes;
  }

  public void finishTurn() {
    while (!tasks.isEmpty() && usedBytes < BYTES_PER_TURN) {
      tasks.remove().run();
    }
    usedBytes = Math.max(0, usedBytes - BYTES_PER_TURN);
    if (!tasks.isEmpty()) {
      environment.requestTurn(0);
    }
  }
}
