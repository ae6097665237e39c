package io.cedarleaf.tx.server.loop;

import java.time.Duration;

/**
 * Measures how much a loop gains by waiting for more input, from the number of client requests in
 * progress on its node. A rate would not do: a lone client sends its next request only after the
 * last one's response, so a wait slows it and batches nothing.
 */
final class LoadGauge {
  private static final int MAX_IDLE_REQUEST_COUNT = 2;
  private static final int FULL_LOAD_REQUEST_COUNT = 26;
  private static final int SMOOTHING_TICKS = 8;

  private double meanRequestCount;

  /** Called once per tick. */
  void addSample(int nodeRequestCount) {
    // The bound makes the mean fall soon after a burst.
    int sample = Math.min(nodeRequestCount, 2 * FULL_LOAD_REQUEST_COUNT);
    meanRequestCount += (sample - meanRequestCount) / SMOOTHING_TICKS;
  }

  boolean isBusy() {
    return meanRequestCount > MAX_IDLE_REQUEST_COUNT;
  }

  /** Returns a duration that grows with the load from 0 to maxInterval. */
  long computeIntervalNanos(Duration maxInterval) {
    double load =
        (meanRequestCount - MAX_IDLE_REQUEST_COUNT)
            / (FULL_LOAD_REQUEST_COUNT - MAX_IDLE_REQUEST_COUNT);
    return (long) (Math.clamp(load, 0, 1) * maxInterval.toNanos());
  }
}
