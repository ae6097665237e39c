package io.cedarleaf.tx.transaction.rpc;

import org.jspecify.annotations.Nullable;

/** What a {@link Router} knows of one shard's leader, and the pending calls to it, oldest first. */
final class Route {
  final int shard;
  final Messenger messenger;
  final CallBacklog backlog;
  int leaderId;

  /** The term in which leaderId leads, or 0 if leaderId is a guess. */
  long term;

  /** Cleared when leaderId refuses a call; new calls then wait for a probe. */
  boolean serving = true;

  long nextProbeNanos;

  /** When the leader last answered a call. */
  long replyNanos;

  @Nullable PendingCall oldestCall;
  private @Nullable PendingCall newestCall;

  Route(int shard, int leaderId, Messenger messenger, CallBacklog backlog, long replyNanos) {
    this.shard = shard;
    this.leaderId = leaderId;
    this.messenger = messenger;
    this.backlog = backlog;
    this.replyNanos = replyNanos;
    this.nextProbeNanos = replyNanos;
  }

  void addCall(PendingCall call) {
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
    call.route = null;
    call.previous = null;
    call.next = null;
  }
}
