package io.cedarleaf.tx.server.loop.context;

import io.cedarleaf.tx.raft.RaftOptions;
import java.time.Duration;

/**
 * The schedule of a loop's ticks. Ticks that a pause has skipped are not made up for: they would
 * expire election timeouts before the heartbeats that arrived meanwhile are read.
 */
public final class TickTimer {
  public static final long TICK_NANOS = Duration.ofMillis(RaftOptions.TICK_MILLIS).toNanos();

  private long tickNumber;
  private long nextTickNanos;
  private long lagNanos;
  private long skippedNanos;
  private long skippedTickCount;

  /** Begins the next tick, and returns the delay until the one after it. */
  public long beginTick(long nowNanos) {
    if (tickNumber == 0) {
      nextTickNanos = nowNanos;
    }
    tickNumber++;
    lagNanos = nowNanos - nextTickNanos;
    long delayNanos = Math.clamp(TICK_NANOS - lagNanos, TICK_NANOS / 2, TICK_NANOS);
    skippedNanos += lagNanos + delayNanos - TICK_NANOS;
    skippedTickCount = Math.max(0, skippedNanos / TICK_NANOS);
    skippedNanos %= TICK_NANOS;
    nextTickNanos = nowNanos + delayNanos;
    return delayNanos;
  }

  public long getTickNumber() {
    return tickNumber;
  }

  /** Returns the time by which the current tick is late. */
  public long getLagNanos() {
    return lagNanos;
  }

  /** Returns the number of ticks that were skipped just before the current one. */
  public long getSkippedTickCount() {
    return skippedTickCount;
  }
}
