package io.cedarleaf.tx.transaction.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cedarleaf.tx.transaction.runtime.LoopContext;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * The calls to one shard that wait to be sent or resent. They leave at a low fixed rate, and faster
 * while the leader answers promptly. Sent at once by every node, the backlog of a hot shard would
 * keep its new leader busy past the election timeout, and then the next one.
 */
final class CallBacklog {
  /** What all nodes together send in a tick to a leader that answers nothing promptly. */
  private static final int CLUSTER_CALLS_PER_TICK = 60;

  private static final long PROMPT_LATENCY_NANOS = MILLISECONDS.toNanos(150);
  private static final long CONGESTION_DELAY_NANOS = MILLISECONDS.toNanos(400);

  /** Above 1, so that the rate grows with each round trip. */
  private static final int CALLS_PER_PROMPT_REPLY = 2;

  private final LoopContext context;
  private final LinkedHashSet<Long> callIds = new LinkedHashSet<>();
  private int credit;
  private long promptNanos;

  CallBacklog(LoopContext context) {
    this.context = context;
  }

  /** Must be called when a shard that has no call gets one. */
  void reset() {
    callIds.clear();
    promptNanos = context.getNowNanos();
    refillCredit();
  }

  /** Returns whether the shard has had calls but no prompt reply for some time. */
  boolean isCongested() {
    return context.hasPassed(promptNanos + CONGESTION_DELAY_NANOS);
  }

  /** Returns false if the call is waiting already. */
  boolean addCall(long callId) {
    return callIds.add(callId);
  }

  void retainCalls(Set<Long> activeCallIds) {
    callIds.retainAll(activeCallIds);
  }

  void recordReply(long sentNanos) {
    if (!context.hasPassed(sentNanos + PROMPT_LATENCY_NANOS)) {
      promptNanos = context.getNowNanos();
      credit += CALLS_PER_PROMPT_REPLY;
    }
  }

  /** Must be called on every tick. Unused credit does not accumulate. */
  void refillCredit() {
    credit = Math.ceilDiv(CLUSTER_CALLS_PER_TICK, Math.max(1, context.map.getNodesCount()));
  }

  /**
   * Passes calls to sender, which returns whether it has sent one. The newest go first: in arrival
   * order, a long backlog would deliver only calls that are about to time out.
   */
  void sendCalls(LongPredicate sender) {
    while (credit > 0 && !callIds.isEmpty()) {
      if (sender.test(callIds.removeLast())) {
        credit--;
      }
    }
  }
}
