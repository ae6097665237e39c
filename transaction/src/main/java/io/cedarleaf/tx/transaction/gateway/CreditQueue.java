package io.cedarleaf.tx.transaction.gateway;

import static io.cedarleaf.tx.transaction.runtime.CongestionDetector.FULL_LOAD;
import static io.cedarleaf.tx.transaction.runtime.CongestionDetector.HIGH_LOAD;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * One loop's credits for one class of requests, and the requests that wait for them. A running
 * request holds as many credits as its cost. See docs/flow-control.md.
 */
final class CreditQueue {
  /** The shard of the queue for large requests. */
  static final int ALL_SHARDS = -1;

  /** For this long, a load or a leader's reply describes the present. */
  static final long PERIOD_NANOS = MILLISECONDS.toNanos(250);

  /** For this long after congestion, credits grow only as requests end. */
  private static final long CONGESTION_MEMORY_NANOS = 4 * PERIOD_NANOS;

  /** At twice the capacity, a queue that sheds load shrinks by a factor of e in this time. */
  private static final long SHRINK_NANOS = 8 * PERIOD_NANOS;

  /** The wait from which the target load is highest. See journal/late-shedding.md. */
  private static final long LONG_WAIT_NANOS = MILLISECONDS.toNanos(1_300);

  /** The minimum credits of all nodes together, which an unprepared leader may get at once. */
  private static final int CLUSTER_MIN_CREDITS = 1_024;

  private static final int MIN_CREDITS_IN_LARGE_CLUSTER = 4;
  private static final int MIN_CREDITS_IN_SMALL_CLUSTER = 32;
  private static final int MIN_LARGE_REQUEST_CREDITS = 128;

  /** Credits above this multiple of the used ones decay. */
  private static final int HEADROOM_FACTOR = 4;

  /** The part of a request's credits that ends with it if it has no answer, or they are unused. */
  private static final double DECAY = 0.25;

  final int shard;

  /**
   * The first is the next to expire. In the order of arrival, a request that has passed another
   * shard's queue would wait again behind newer ones, and the oldest of a backlog would fail.
   */
  final Queue<ClientRequest> waitingRequests =
      new PriorityQueue<>(
          (first, second) ->
              Long.signum(first.getLatestStartNanos() - second.getLatestStartNanos()));

  final Response overloadRefusal;

  private final ProtocolContext context;
  private final int minCredits;
  private final int maxCredits;
  private double credits;
  private int usedCredits;
  private long congestedNanos;

  /** Finite while the queue sheds load. */
  private double maxLength = Double.POSITIVE_INFINITY;

  CreditQueue(ProtocolContext context, int shard) {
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
    congestedNanos = context.getNowNanos() - CONGESTION_MEMORY_NANOS;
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

  /** Returns whether the queue differs from a new one. */
  boolean isBusy() {
    return credits > minCredits || !waitingRequests.isEmpty() || Double.isFinite(maxLength);
  }

  void acquireCredits(int cost) {
    usedCredits += cost;
  }

  /**
   * In each round trip, credits double at the load of an idle loop, stay at the target load, and
   * fall above it. That is FULL_LOAD, or twice that at a waitShare of 1: after a long wait, longer
   * turns add little latency, and larger batches cost less per request. It also gives the loops
   * with the oldest requests the largest share of a leader. A request without an answer says
   * nothing about the load.
   */
  void releaseCredits(int cost, boolean isAnswered, int load, double waitShare) {
    if (isAnswered && load >= HIGH_LOAD) {
      congestedNanos = context.getNowNanos();
    }
    // mutation flow-credits-of-backlog: replace `1 + waitShare` with `1`
    double targetLoad = FULL_LOAD * (1 + waitShare);
    double change = Math.min(1, (targetLoad - load) / (2.0 * Math.clamp(load, 1, targetLoad)));
    if (!isAnswered || usedCredits * HEADROOM_FACTOR < credits) {
      change = Math.min(change, -DECAY);
    }
    addCredits(change * cost);
    usedCredits -= cost;
  }

  /** Like releaseCredits, for a stalled request, which says nothing about the capacity. */
  void returnCredits(int cost) {
    usedCredits -= cost;
  }

  /** Returns 0 to 1. A queue that sheds load is short only for that reason, and counts as long. */
  double getWaitShare(long waitedNanos) {
    return Double.isFinite(maxLength) ? 1 : Math.min(1, (double) waitedNanos / LONG_WAIT_NANOS);
  }

  /**
   * Keeps requests that wait, but are not known to be stalled, from holding all credits. Unless
   * isFinishing, the whole cluster may be stalled, and would get all started requests at once.
   */
  void extendCredits(boolean isFinishing) {
    if (!hasCredit() && !wasCongested() && context.congestion.getLoad() < HIGH_LOAD) {
      addCredits(isFinishing ? credits : minCredits);
    }
  }

  /** Returns whether the queue sheds load and has no room. */
  boolean isFull() {
    return waitingRequests.size() >= maxLength;
  }

  /**
   * Under overload, the queue of a congested shard stops growing, and shrinks to the credits at a
   * speed in proportion to excess. So a slight overload fails few requests.
   */
  void updateMaxLength(double excess, long intervalNanos) {
    if (excess == 0) {
      maxLength = Double.POSITIVE_INFINITY;
    } else if (wasCongested()) {
      double length = Math.min(maxLength, waitingRequests.size());
      maxLength = Math.max(credits, length / (1 + excess * intervalNanos / SHRINK_NANOS));
    }
  }

  /** Allows for the request that has entered a queue whose maxLength is not a whole number. */
  boolean exceedsMaxLength() {
    return waitingRequests.size() > maxLength + 1;
  }

  boolean wasCongested() {
    return !context.hasPassed(congestedNanos + CONGESTION_MEMORY_NANOS);
  }

  private void addCredits(double amount) {
    credits = Math.clamp(credits + amount, minCredits, maxCredits);
  }
}
