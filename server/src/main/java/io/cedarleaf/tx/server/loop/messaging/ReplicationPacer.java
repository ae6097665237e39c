package io.cedarleaf.tx.server.loop.messaging;

import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;

/**
 * Limits how often the leaders of one loop replicate. A round costs packets, wake-ups and a log
 * sync on three machines whatever it carries, so a loop at its frame rate makes fewer, larger ones.
 */
public final class ReplicationPacer {

  /** A loop has few replication links, and every commit waits for them twice. */
  private static final int ROUNDS_PER_LINK_INTERVAL = 4;

  private final LoopContext context;
  private final FrameBudget budget;
  private long nextRoundNanos;

  private boolean turnScheduled;

  public ReplicationPacer(LoopContext context, FrameBudget budget) {
    this.context = context;
    this.budget = budget;
    this.nextRoundNanos = context.getNowNanos();
  }

  /** Returns whether a round may start now. If not, there is a turn when it may. */
  public boolean tryStartRound() {
    long nowNanos = context.getTaskStartNanos();
    long intervalNanos =
        Math.max(
            budget.getDelayNanos() / ROUNDS_PER_LINK_INTERVAL, budget.getDetourIntervalNanos());
    long waitNanos = nextRoundNanos - nowNanos;
    if (waitNanos <= 0) {
      // Turns are discrete, so a late round shortens the wait for the next.
      long creditNanos = Math.min(-waitNanos, intervalNanos);
      nextRoundNanos = nowNanos - creditNanos + intervalNanos;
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
