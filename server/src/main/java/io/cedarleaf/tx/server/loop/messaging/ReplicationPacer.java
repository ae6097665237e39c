package io.cedarleaf.tx.server.loop.messaging;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;

/**
 * Limits how often the leaders of one loop replicate. A round costs packets, wake-ups and a log
 * sync on three machines whatever it carries, so a loop at its frame rate makes fewer, larger ones.
 *
 * <p>Likewise, an entry has a fixed cost on each replica, and a short turn finds only one command
 * for each shard. So a busy loop limits its rate of entries, which makes their cost independent of
 * the number of shards. See journal/group-cost.md.
 */
public final class ReplicationPacer {
  /** A loop has few replication links, and every commit waits for them twice. */
  private static final int ROUNDS_PER_LINK_INTERVAL = 4;

  private static final long NANOS_PER_ENTRY = MICROSECONDS.toNanos(200);

  /** The longest wait of a command for the rate of entries. */
  private static final long MAX_ENTRY_DELAY_NANOS = MICROSECONDS.toNanos(2_000);

  /** The unused time that a loop may keep, so that no command waits while the rate is lower. */
  private static final long MAX_ENTRY_CREDIT_NANOS = 50 * NANOS_PER_ENTRY;

  private final LoopContext context;
  private final FrameBudget budget;
  private final LoadGauge load;
  private long nextRoundNanos;
  private long nextEntryNanos;
  private boolean turnScheduled;

  public ReplicationPacer(LoopContext context, FrameBudget budget, LoadGauge load) {
    this.context = context;
    this.budget = budget;
    this.load = load;
    nextRoundNanos = context.getNowNanos();
    nextEntryNanos = nextRoundNanos - MAX_ENTRY_CREDIT_NANOS;
  }

  /**
   * Returns whether a round of leaderCount leaders may start now. If not, there is a turn when it
   * may.
   */
  public boolean tryStartRound(int leaderCount) {
    long nowNanos = context.getTaskStartNanos();
    // The wait would only slow a lone client.
    long entryWaitNanos = load.isBusy() ? nextEntryNanos - nowNanos : 0;
    long waitNanos = Math.max(nextRoundNanos - nowNanos, entryWaitNanos);
    if (waitNanos <= 0) {
      // Turns are discrete, so a late round shortens the wait for the next.
      long intervalNanos = budget.getDelayNanos() / ROUNDS_PER_LINK_INTERVAL;
      long creditNanos = Math.min(nowNanos - nextRoundNanos, intervalNanos);
      nextRoundNanos = nowNanos - creditNanos + intervalNanos;
      long delayNanos =
          Math.max(nextEntryNanos - nowNanos, -MAX_ENTRY_CREDIT_NANOS)
              + leaderCount * NANOS_PER_ENTRY;
      nextEntryNanos = nowNanos + Math.min(delayNanos, MAX_ENTRY_DELAY_NANOS);
      return true;
    }
    if (!turnScheduled) {
      turnScheduled = true;
      context.countEvent(LoopEvent.REPLICATION_DELAYED);
      context.schedule(waitNanos, () -> turnScheduled = false);
    }
    return false;
  }
}
