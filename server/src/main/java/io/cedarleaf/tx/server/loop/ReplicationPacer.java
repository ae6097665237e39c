package io.cedarleaf.tx.server.loop;

/**
 * Limits how often the leaders of one loop replicate. A round costs packets, wake-ups and a log
 * sync on three machines whatever it carries, so a busy loop makes fewer, larger ones. The limit is
 * a token bucket, which never delays the few rounds of a lone transaction.
 */
final class ReplicationPacer {
  private static final int BURST_ROUND_COUNT = 4;

  /** A loop has few replication links, and every commit waits for them twice. */
  private static final int ROUNDS_PER_LINK_INTERVAL = 4;

  /** The loop counts as busy for this many intervals after a round had to wait. */
  private static final int BUSY_INTERVAL_COUNT = 50;

  private final LoopContext context;
  private final FrameBudget budget;
  private long nextRoundNanos;
  private long busyEndNanos;
  private boolean turnScheduled;

  ReplicationPacer(LoopContext context, FrameBudget budget) {
    this.context = context;
    this.budget = budget;
    this.busyEndNanos = context.getNowNanos();
    this.nextRoundNanos = busyEndNanos;
  }

  /** Returns whether a round may start now. If not, there is a turn when it may. */
  boolean tryStartRound() {
    long nowNanos = context.getNowNanos();
    long intervalNanos =
        Math.max(
            context.getOptions().batching().replicationInterval().toNanos(),
            budget.getIntervalNanos() / ROUNDS_PER_LINK_INTERVAL);
    long waitNanos = nextRoundNanos - nowNanos;
    if (waitNanos <= 0) {
      long creditNanos = Math.min(-waitNanos, (BURST_ROUND_COUNT - 1) * intervalNanos);
      nextRoundNanos = nowNanos - creditNanos + intervalNanos;
      return true;
    }
    if (!turnScheduled) {
      turnScheduled = true;
      busyEndNanos = nowNanos + BUSY_INTERVAL_COUNT * intervalNanos;
      context.countEvent(LoopEvent.REPLICATION_DELAYED);
      context.schedule(waitNanos, () -> turnScheduled = false);
    }
    return false;
  }

  boolean isBusy() {
    return context.getNowNanos() - busyEndNanos < 0;
  }
}
