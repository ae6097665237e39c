package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.proto.Request;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds outstanding calls, and lowers that bound while nodes answer OVERLOADED. */
final class LoadLimiter {
  private static final int MIN_WINDOW = 16;
  private static final long DECREASE_INTERVAL_NANOS = 100_000_000;
  private static final long RECOVERY_NANOS = 2_000_000_000;
  private static final int MAX_RESEND_CREDIT = 1_000;

  /**
   * Each speculative resend, and each retry after OVERLOADED, is paid for by this many completed
   * calls.
   */
  private static final int RESEND_COST = 10;

  private final ClientOptions options;
  private final AtomicInteger requestCount = new AtomicInteger();
  private final AtomicLong sizeBytes = new AtomicLong();
  private int window;
  private long lastDecreaseNanos = -RECOVERY_NANOS;
  private long limitEndNanos;
  private int resendCredit = MAX_RESEND_CREDIT;

  LoadLimiter(ClientOptions options) {
    this.options = options;
  }

  /** Reserves capacity for request within the configured bounds. Thread-safe. */
  boolean tryAcquire(Request request) {
    int newCount = requestCount.incrementAndGet();
    long newBytes = sizeBytes.addAndGet(request.getSerializedSize());
    if (newCount > options.maxOutstandingRequests() || newBytes > options.maxOutstandingBytes()) {
      release(request);
      return false;
    }
    return true;
  }

  /** Thread-safe. */
  void release(Request request) {
    requestCount.decrementAndGet();
    sizeBytes.addAndGet(-request.getSerializedSize());
  }

  boolean shouldShed(int activeCount, long nowNanos) {
    if (!isLimiting(nowNanos) || activeCount < window) {
      return false;
    }
    // Lifting a window that is in use would send the whole excess to the nodes again.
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

  /** Raises the window by about 2%. Called on every tick. */
  void growWindow() {
    window = (int) Math.min(options.maxOutstandingRequests(), window + window / 50 + 1L);
  }

  void recordCompletion() {
    resendCredit = Math.min(MAX_RESEND_CREDIT, resendCredit + 1);
  }

  /** Returns whether a call may be resent although its node is alive. */
  boolean tryAcquireResend() {
    if (resendCredit < RESEND_COST) {
      return false;
    }
    resendCredit -= RESEND_COST;
    return true;
  }

  private boolean isLimiting(long nowNanos) {
    return nowNanos < limitEndNanos;
  }
}
