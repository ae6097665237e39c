package io.cedarleaf.tx.client;

import com.google.protobuf.ByteString;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds a client's outstanding calls and its resends. */
final class LoadLimiter {
  private static final int MAX_RESEND_CREDIT = 1_000;

  /**
   * Each speculative resend, and each retry after OVERLOADED, is paid for by this many completed
   * calls.
   */
  private static final int RESEND_COST = 10;

  private final ClientOptions options;
  private final AtomicInteger requestCount = new AtomicInteger();
  private final AtomicLong sizeBytes = new AtomicLong();
  private int resendCredit = MAX_RESEND_CREDIT;

  LoadLimiter(ClientOptions options) {
    this.options = options;
  }

  /** Reserves capacity for request within the configured bounds. Thread-safe. */
  boolean tryAcquire(ByteString request) {
    int newCount = requestCount.incrementAndGet();
    long newBytes = sizeBytes.addAndGet(request.size());
    if (newCount > options.maxOutstandingRequests() || newBytes > options.maxOutstandingBytes()) {
      release(request);
      return false;
    }
    return true;
  }

  /** Thread-safe. */
  void release(ByteString request) {
    requestCount.decrementAndGet();
    sizeBytes.addAndGet(-request.size());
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
}
