package io.cedarleaf.tx.transaction.rpc;

import io.cedarleaf.tx.transaction.runtime.CongestionDetector;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link ShardRpcClient} knows of one shard's leader, and the pending calls to it, oldest
 * first.
 */
final class Route {
  /** Longer than a failover. */
  private static final long MIN_OUTAGE_NANOS = 2_000_000_000;

  private static final long MIN_STALL_NANOS = 500_000_000;

  final int shard;
  final int group;
  final Messenger messenger;
  int leaderId;

  /** The term in which leaderId leads, or 0 if leaderId is a guess. */
  long term;

  /** Cleared when leaderId refuses a call; new calls then wait for a probe. */
  boolean serving = true;

  /** The split count to which the pending calls have been adjusted. */
  int splitCount;

  long nextProbeNanos;

  /** The calls that were answered soon after a resend, since the last check for timeouts. */
  int recoveredCallCount;

  /** When the leader last answered a call. */
  long replyNanos;

  /** The load in percent that came with that answer. */
  int load;

  /** When this loop learned of the leader. */
  long leaderNanos;

  /** The first and the last tick with a pending call, since the last reply or idle period. */
  private long waitStartNanos;

  private long waitEndNanos;

  @Nullable PendingCall oldestCall;
  private @Nullable PendingCall newestCall;
  int callCount;

  Route(int shard, int group, int leaderId, Messenger messenger, long replyNanos) {
    this.shard = shard;
    this.group = group;
    this.leaderId = leaderId;
    this.messenger = messenger;
    this.leaderNanos = replyNanos;
    this.replyNanos = replyNanos;
    this.nextProbeNanos = replyNanos;
    this.waitStartNanos = replyNanos;
    this.waitEndNanos = replyNanos;
  }

  /** Must be called in each tick with a pending call. */
  void recordWait(long nowNanos) {
    if (hasRepliedDuringWait() || nowNanos - waitEndNanos >= MIN_OUTAGE_NANOS) {
      waitStartNanos = nowNanos;
    }
    waitEndNanos = nowNanos;
  }

  boolean isUnresponsive() {
    return getSilenceNanos() >= MIN_OUTAGE_NANOS;
  }

  /** A congested leader may be silent for longer without having failed. */
  boolean isStalled() {
    return getSilenceNanos()
        >= (load < CongestionDetector.HIGH_LOAD ? MIN_STALL_NANOS : MIN_OUTAGE_NANOS);
  }

  /** Returns for how long calls have been pending without any reply. */
  long getSilenceNanos() {
    return hasRepliedDuringWait() ? 0 : waitEndNanos - waitStartNanos;
  }

  private boolean hasRepliedDuringWait() {
    return replyNanos - waitStartNanos >= 0 || leaderNanos - waitStartNanos >= 0;
  }

  void addCall(PendingCall call) {
    callCount++;
    call.route = this;
    call.previous = newestCall;
    if (newestCall == null) {
      oldestCall = call;
    } else {
      newestCall.next = call;
    }
    newestCall = call;
  }

  void removeCall(PendingCall call) {
    if (call.previous == null) {
      oldestCall = call.next;
    } else {
      call.previous.next = call.next;
    }
    if (call.next == null) {
      newestCall = call.previous;
    } else {
      call.next.previous = call.previous;
    }
    callCount--;
    call.route = null;
    call.previous = null;
    call.next = null;
  }
}
