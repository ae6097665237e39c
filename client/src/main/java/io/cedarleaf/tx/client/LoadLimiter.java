package io.cedarleaf.tx.client;

import com.google.protobuf.ByteString;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds a client's outstanding calls and its resends. See journal/stalled-requests.md. */
final class LoadLimiter {
  private static final int MAX_RESEND_CREDIT = 1_000;

  /**
   * Each speculative resend, and each retry after OVERLOADED, is paid for by this many completed
   * calls.
   */
  private static final int RESEND_COST = 10;

  /** A call is overtaken once one that started this much later has been answered. */
  private static final long OVERTAKE_NANOS = 1_000_000_000;

  /** For this long after a refusal, overtaken calls leave 1/RESERVE_DIVISOR of each bound free. */
  private static final long CONTENTION_NANOS = 60_000_000_000L;

  private static final int RESERVE_DIVISOR = 8;

  private final ClientOptions options;
  private final AtomicBoolean hasRefused = new AtomicBoolean();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final AtomicLong sizeBytes = new AtomicLong();
  private int resendCredit = MAX_RESEND_CREDIT;
  private long contentionEndNanos;
  private long newestAnsweredStartNanos;

  /** Slow answers show a backlog that moves, whose oldest calls are the next to succeed. */
  private long backlogEndNanos;

  LoadLimiter(ClientOptions options) {
    this.options = options;
  }

  /** Reserves capacity for request within the configured bounds. Thread-safe. */
  boolean tryAcquire(ByteString request) {
    int newCount = requestCount.incrementAndGet();
    long newBytes = sizeBytes.addAndGet(request.size());
    if (newCount > options.maxOutstandingRequests() || newBytes > options.maxOutstandingBytes()) {
      release(request);
      hasRefused.set(true);
      return false;
    }
    return true;
  }

  /** Thread-safe. */
  void release(ByteString request) {
    requestCount.decrementAndGet();
    sizeBytes.addAndGet(-request.size());
  }

  /** Returns whether the bounds are nearly reached, and no backlog explains that. */
  boolean needsEviction(long nowNanos) {
    if (hasRefused.getAndSet(false)) {
      contentionEndNanos = nowNanos + CONTENTION_NANOS;
    }
    int maxCount = options.maxOutstandingRequests();
    long maxBytes = options.maxOutstandingBytes();
    // mutation client-moving-backlog: delete `&& nowNanos >= backlogEndNanos`
    return nowNanos < contentionEndNanos
        && nowNanos >= backlogEndNanos
        && (requestCount.get() >= maxCount - maxCount / RESERVE_DIVISOR
            || sizeBytes.get() >= maxBytes - maxBytes / RESERVE_DIVISOR);
  }

  /** call must not be a watch. */
  boolean isOvertaken(Call call) {
    return call.waitEndNanos + OVERTAKE_NANOS <= newestAnsweredStartNanos;
  }

  void recordCompletion(Call call, long nowNanos) {
    if (!call.isWatch()) {
      newestAnsweredStartNanos = Math.max(newestAnsweredStartNanos, call.waitEndNanos);
      if (nowNanos - call.waitEndNanos >= OVERTAKE_NANOS) {
        backlogEndNanos = nowNanos + OVERTAKE_NANOS;
      }
    }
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
