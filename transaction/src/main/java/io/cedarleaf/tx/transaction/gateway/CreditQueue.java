package io.cedarleaf.tx.transaction.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.transaction.runtime.LoopContext;
import io.cedarleaf.tx.transaction.runtime.Messages;
import java.util.ArrayDeque;

/**
 * One loop's credits for one class of requests, and the requests that wait for them. A running
 * request holds as many credits as its cost. See docs/flow-control.md.
 */
final class CreditQueue {
  /** The shard of the queue for large requests. */
  static final int ALL_SHARDS = -1;

  /** For this long, a congestion mark or a leader's reply describes the present. */
  static final long PERIOD_NANOS = MILLISECONDS.toNanos(250);

  /** The queueing delay that congestion may cause before the queue stops growing. */
  private static final long MAX_CONGESTION_DELAY_NANOS = 2 * PERIOD_NANOS;

  private static final long SHEDDING_NANOS = 4 * PERIOD_NANOS;

  /** The minimum credits of all nodes together, which an unprepared leader may get at once. */
  private static final int CLUSTER_MIN_CREDITS = 1_024;

  private static final int MIN_CREDITS_IN_LARGE_CLUSTER = 4;
  private static final int MIN_CREDITS_IN_SMALL_CLUSTER = 32;
  private static final int MIN_LARGE_REQUEST_CREDITS = 128;

  /** Credits above this multiple of the used ones decay. */
  private static final int HEADROOM_FACTOR = 4;

  // What a finished request changes, per credit that it held.
  private static final double DECREASE = 0.25;
  private static final double INCREASE_AFTER_CONGESTION = 0.125;
  private static final double INCREASE = 1;

  final int shard;
  final ArrayDeque<ClientRequest> waitingRequests = new ArrayDeque<>();
  final Response overloadRefusal;

  private final LoopContext context;
  private final int minCredits;
  private final int maxCredits;
  private double credits;
  private int usedCredits;
  private long congestedNanos;
  private long refusedNanos;

  /** The part of the oldest request's wait that is due to a stall, latency or a new leader. */
  private long toleratedDelayNanos;

  /** Finite while the queue sheds load. */
  private double maxLength = Double.POSITIVE_INFINITY;

  CreditQueue(LoopContext context, int shard) {
    this.context = context;
    this.shard = shard;
    maxCredits = Math.max(1, context.options.maxRequestCount() / 4);
    int nodeCount = Math.max(1, context.map.getNodesCount());
    int shareOfCluster =
        Math.clamp(
            CLUSTER_MIN_CREDITS / nodeCount,
            MIN_CREDITS_IN_LARGE_CLUSTER,
            MIN_CREDITS_IN_SMALL_CLUSTER);
    minCredits =
        Math.min(maxCredits, shard == ALL_SHARDS ? MIN_LARGE_REQUEST_CREDITS : shareOfCluster);
    credits = minCredits;
    congestedNanos = context.getNowNanos() - SHEDDING_NANOS;
    overloadRefusal =
        Messages.createRefusal(
            RefusalCode.OVERLOADED,
            shard == ALL_SHARDS
                ? "large requests arrive faster than the cluster finishes them"
                : "requests arrive faster than the leader of shard " + shard + " finishes them");
  }

  boolean hasCredit() {
    return usedCredits < credits;
  }

  /** Returns whether the credits exceed the minimum, or limit a request. */
  boolean isBusy() {
    return credits > minCredits || !waitingRequests.isEmpty();
  }

  void acquireCredits(int cost) {
    usedCredits += cost;
    maxLength = Math.max(credits, maxLength - 0.5);
  }

  /** A request without an answer says nothing about the load. */
  void releaseCredits(int cost, boolean isAnswered, boolean isCongested) {
    if (isAnswered && isCongested) {
      congestedNanos = context.getNowNanos();
    }
    if (!isAnswered || isCongested || usedCredits * HEADROOM_FACTOR < credits) {
      addCredits(-DECREASE * cost);
    } else {
      addCredits((wasCongested(PERIOD_NANOS) ? INCREASE_AFTER_CONGESTION : INCREASE) * cost);
    }
    usedCredits -= cost;
  }

  /**
   * Keeps requests that wait for another shard or for an intent from holding all credits. Unless
   * isFinishing, the whole cluster may be stalled, and would get all started requests at once.
   */
  void extendCredits(boolean isFinishing) {
    if (!hasCredit() && !wasCongested(SHEDDING_NANOS)) {
      addCredits(isFinishing ? credits : minCredits);
    }
  }

  /** Returns false if the queue sheds load and is full. */
  boolean offerRequest(ClientRequest request) {
    if (waitingRequests.size() >= maxLength) {
      refusedNanos = context.getNowNanos();
      return false;
    }
    request.enqueuedNanos = context.getNowNanos();
    waitingRequests.add(request);
    return true;
  }

  /** Starts or stops shedding. Called on each tick while requests wait or the queue sheds. */
  void updateShedding(long elapsedNanos, boolean hasNewLeader) {
    long nowNanos = context.getNowNanos();
    long delayNanos =
        waitingRequests.isEmpty() ? 0 : nowNanos - waitingRequests.element().enqueuedNanos;
    if (hasNewLeader || !wasCongested(PERIOD_NANOS)) {
      toleratedDelayNanos += elapsedNanos;
    }
    toleratedDelayNanos = Math.min(toleratedDelayNanos, delayNanos);
    if (delayNanos - toleratedDelayNanos > MAX_CONGESTION_DELAY_NANOS) {
      maxLength = Math.min(maxLength, waitingRequests.size());
      refusedNanos = nowNanos;
    } else if (context.hasPassed(refusedNanos + SHEDDING_NANOS)) {
      maxLength = Double.POSITIVE_INFINITY;
    }
  }

  private boolean wasCongested(long durationNanos) {
    return !context.hasPassed(congestedNanos + durationNanos);
  }

  private void addCredits(double amount) {
    credits = Math.clamp(credits + amount, minCredits, maxCredits);
  }
}
