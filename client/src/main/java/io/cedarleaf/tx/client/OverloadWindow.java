package io.cedarleaf.tx.client;

/**
 * Bounds the outstanding calls to one node while it answers OVERLOADED. Each node has its own, so
 * that one hot or slow node costs no calls to the others.
 */
final class OverloadWindow {
  private static final int MIN_WINDOW = 16;
  private static final long DECREASE_INTERVAL_NANOS = 100_000_000;
  private static final long RECOVERY_NANOS = 2_000_000_000;

  private int window;
  private long lastDecreaseNanos = -RECOVERY_NANOS;
  private long limitEndNanos;

  boolean shouldShed(int activeCount, long nowNanos) {
    if (!isLimiting(nowNanos) || activeCount < window) {
      return false;
    }
    // Lifting a window that is in use would send the whole excess to the node again.
    limitEndNanos = nowNanos + RECOVERY_NANOS;
    return true;
  }

  /** The refusal of a send from before the last decrease says nothing about the current window. */
  void recordOverload(int activeCount, long sentNanos, long nowNanos) {
    if (sentNanos >= lastDecreaseNanos && nowNanos - lastDecreaseNanos >= DECREASE_INTERVAL_NANOS) {
      int current = isLimiting(nowNanos) ? Math.min(window, activeCount) : activeCount;
      window = Math.max(MIN_WINDOW, current - current / 5);
      lastDecreaseNanos = nowNanos;
      limitEndNanos = nowNanos + RECOVERY_NANOS;
    }
  }

  /** Raises the window by about 2%, to at most maxWindow. Called on every tick while limiting. */
  void growWindow(int maxWindow) {
    window = (int) Math.min(maxWindow, window + window / 50 + 1L);
  }

  boolean isLimiting(long nowNanos) {
    return nowNanos < limitEndNanos;
  }
}
