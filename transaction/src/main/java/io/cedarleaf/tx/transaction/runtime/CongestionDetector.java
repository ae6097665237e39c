package io.cedarleaf.tx.transaction.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides whether an event loop has exhausted its own time or the bandwidth of its log. Neither
 * signal rises with the network's latency. See journal/flow-control.md.
 */
public final class CongestionDetector {
  /** A tick waits behind all other input, so late ticks show that the loop is saturated. */
  private static final long MAX_TICK_INTERVAL_NANOS = MILLISECONDS.toNanos(40);

  private static final int SMOOTHING_TICK_COUNT = 4;
  private static final long MAX_UNAPPLIED_BYTES = 8 << 20;

  private long lastTickNanos;
  private long meanTickIntervalNanos;
  private long unappliedBytes;
  private boolean congested;

  CongestionDetector(long nowNanos) {
    lastTickNanos = nowNanos;
  }

  public boolean isCongested() {
    return congested;
  }

  /** Counts entries that a leader of this loop has proposed. sizeBytes is negative once applied. */
  public void addUnappliedBytes(long sizeBytes) {
    unappliedBytes += sizeBytes;
  }

  public void recordTick(long nowNanos) {
    // The bound makes one long pause count for a few ticks only.
    long intervalNanos =
        Math.min(nowNanos - lastTickNanos, SMOOTHING_TICK_COUNT * MAX_TICK_INTERVAL_NANOS);
    lastTickNanos = nowNanos;
    meanTickIntervalNanos += (intervalNanos - meanTickIntervalNanos) / SMOOTHING_TICK_COUNT;
    congested =
        meanTickIntervalNanos > MAX_TICK_INTERVAL_NANOS || unappliedBytes > MAX_UNAPPLIED_BYTES;
  }
}
