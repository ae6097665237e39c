package io.cedarleaf.tx.client;

/**
 * Bounds the outstanding calls to a node that refuses over a quarter of them as OVERLOADED, so that
 * it spends its time on those that it accepts. Each node has its own, so that one hot or slow node
 * costs no calls to the others.
 */
final class OverloadWindow {
  private static final int MIN_WINDOW = 16;

  /** The served calls that outweigh one refusal. */
  private static final double SERVED_PER_REFUSAL = 3;

  /** The window ends when it exceeds the outstanding calls by this factor. */
  private static final int UNUSED_FACTOR = 8;

  /** The window ends this long after the last refusal, since the node has room again. */
  private static final long LIFETIME_NANOS = 1_000_000_000;

  /** The outstanding calls that count against this window since their first send. */
  int callCount;

  private double excessRefusalCount;
  private double window = Double.POSITIVE_INFINITY;
  private long refusalNanos;

  boolean shouldShed(int activeCount, long nowNanos) {
    // mutation client-overload-window-expiry: replace condition with `false`
    if (nowNanos - refusalNanos > LIFETIME_NANOS) {
      window = Double.POSITIVE_INFINITY;
    }
    return activeCount >= window;
  }

  void recordOverload(int activeCount, long nowNanos) {
    refusalNanos = nowNanos;
    if (Double.isFinite(window)) {
      window = Math.max(MIN_WINDOW, window - 1);
    } else if (++excessRefusalCount >= MIN_WINDOW) {
      window = Math.max(MIN_WINDOW, activeCount);
      excessRefusalCount = 0;
    }
  }

  void recordServed(int activeCount) {
    excessRefusalCount = Math.max(0, excessRefusalCount - 1 / SERVED_PER_REFUSAL);
    window =
        window > (double) UNUSED_FACTOR * activeCount + MIN_WINDOW
            ? Double.POSITIVE_INFINITY
            : window + 1 / SERVED_PER_REFUSAL;
  }
}
