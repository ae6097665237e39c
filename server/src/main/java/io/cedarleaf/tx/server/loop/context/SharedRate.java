package io.cedarleaf.tx.server.loop.context;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Paces work over all loops of a node, so that one loop can use the whole rate. Thread-safe. */
public final class SharedRate {
  /** Work resumes only at ticks, which may be late, so this much unused time carries over. */
  private static final long MAX_CREDIT_NANOS = 4 * TickTimer.TICK_NANOS;

  private boolean started;
  private long endNanos;

  /** Counts sizeBytes of work that began at startNanos. Returns when the caller may begin more. */
  public synchronized long addWork(long sizeBytes, long bytesPerSecond, long startNanos) {
    long earliestNanos = startNanos - MAX_CREDIT_NANOS;
    if (!started || endNanos - earliestNanos < 0) {
      started = true;
      endNanos = earliestNanos;
    }
    endNanos += SECONDS.toNanos(sizeBytes) / Math.max(1, bytesPerSecond);
    return endNanos;
  }
}
