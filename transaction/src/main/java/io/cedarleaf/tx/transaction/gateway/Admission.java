package io.cedarleaf.tx.transaction.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.transaction.runtime.CommitStage;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.LoopContext;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import java.util.function.Consumer;

/**
 * Starts the client requests of one loop as fast as the cluster finishes them. The others wait in a
 * bounded queue, which absorbs a burst or a failover; under sustained overload they are refused.
 */
final class Admission {
  /** A shard on which requests wait and none succeeds for this long is taken to be down. */
  private static final long STALL_NANOS = SECONDS.toNanos(1);

  /** A queue delay above this means overload, if every shard is making progress. */
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /** A shard without progress for this long may be electing a leader. */
  private static final long FAILOVER_SUSPICION_NANOS = MILLISECONDS.toNanos(300);

  /** The queue delay that is allowed during a failover, and while the new leaders warm up. */
  private static final long FAILOVER_DELAY_NANOS = SECONDS.toNanos(3);

  private static final long FAILOVER_NANOS = SECONDS.toNanos(8);

  /** The queue delay that is allowed until no request has been refused for OVERLOAD_MILLIS. */
  private static final long OVERLOADED_DELAY_NANOS = MILLISECONDS.toNanos(100);

  private static final long OVERLOAD_MILLIS = 3_000;
  private static final int MAX_STALLED_COST = 8_192;

  private final LoopContext context;
  private final Consumer<ClientRequest> starter;
  private final ConcurrencyLimit limit;
  private final AdmissionQueue queue = new AdmissionQueue();
  private final int[] requestCounts;
  private final long[] progressNanos;
  private int requestCount;
  private long requestBytes;
  private long overloadEndNanos;

  /** When a shard was last seen without progress, or with a new leader. */
  private long lastStallNanos;

  private long knownLeaderChangeCount;

  /** Each request that is given to starter must be given to {@link #releaseRequest} later. */
  Admission(LoopContext context, Consumer<ClientRequest> starter) {
    this.context = context;
    this.starter = starter;
    this.limit =
        new ConcurrencyLimit(context, Math.max(1, context.options.maxRequestCount() * 3 / 4));
    this.requestCounts = new int[context.map.getShardsCount()];
    this.progressNanos = new long[context.map.getShardsCount()];
    this.overloadEndNanos = context.getNowNanos();
    this.lastStallNanos = context.getNowNanos() - FAILOVER_NANOS;
  }

  void addRequest(ClientRequest client) {
    TransactionOptions options = context.options;
    if (requestCount >= options.maxRequestCount() || requestBytes >= options.maxRequestBytes()) {
      refuseOverloaded(
          client,
          "the node has %d requests of %d bytes on one event loop; the limits are %d and %d"
              .formatted(
                  requestCount,
                  requestBytes,
                  options.maxRequestCount(),
                  options.maxRequestBytes()));
      return;
    }
    requestCount++;
    requestBytes += client.sizeBytes;
    queue.add(client);
    startRequests();
  }

  void releaseRequest(ClientRequest client, Response response) {
    removeRequest(client);
    limit.release(client.cost);
    long nowNanos = context.getNowNanos();
    Outcome outcome = response.getOutcome();
    boolean answered =
        response.hasOutcome()
            ? outcome.getStatus() != TransactionStatus.UNKNOWN
                && outcome.getReason() != AbortReason.ABORT_REASON_UNAVAILABLE
            : !response.hasRefusal();
    for (int shard : client.shards) {
      requestCounts[shard]--;
      if (answered) {
        progressNanos[shard] = nowNanos;
      }
    }
    // A conflict may have been delayed on purpose, and a wait for an election is no sign of load.
    boolean waitedForElection =
        nowNanos - client.startNanos > FAILOVER_SUSPICION_NANOS
            && client.startNanos - lastStallNanos < 0
            && !context.hasPassed(lastStallNanos + FAILOVER_SUSPICION_NANOS);
    if (answered && outcome.getStatus() != TransactionStatus.ABORTED && !waitedForElection) {
      limit.recordLatency(nowNanos - client.startNanos, client.type == Request.BodyCase.COMMIT);
    }
    startRequests();
  }

  void tick(long leaderChangeCount) {
    // An election can be over before its shard is suspected.
    if (leaderChangeCount != knownLeaderChangeCount) {
      knownLeaderChangeCount = leaderChangeCount;
      lastStallNanos = context.getNowNanos();
    }
    limit.tick();
    for (int shard = 0; shard < requestCounts.length && limit.getCost() > 0; shard++) {
      if (hasNoProgress(shard, FAILOVER_SUSPICION_NANOS)) {
        lastStallNanos = context.getNowNanos();
      }
    }
    startRequests();
    queue.removeOldest(this::hasWaitedTooLong, this::refuseDelayed);
  }

  private void startRequests() {
    while (!queue.isEmpty() && limit.hasCapacity()) {
      ClientRequest client = queue.remove();
      if (hasWaitedTooLong(client)) {
        refuseDelayed(client);
      } else if (!refuseIfStalled(client)) {
        startRequest(client);
      }
    }
  }

  private void startRequest(ClientRequest client) {
    client.startNanos = context.getNowNanos();
    if (client.type == Request.BodyCase.COMMIT) {
      context.environment.recordStage(
          CommitStage.ADMISSION, client.startNanos - client.arrivalNanos);
    }
    limit.acquire(client.cost);
    for (int shard : client.shards) {
      if (requestCounts[shard]++ == 0) {
        progressNanos[shard] = client.startNanos;
      }
    }
    starter.accept(client);
  }

  private boolean hasWaitedTooLong(ClientRequest client) {
    long delayNanos = context.getNowNanos() - client.arrivalNanos;
    return delayNanos > getMaxDelayNanos()
        || delayNanos > (client.deadlineNanos - client.arrivalNanos) / 2;
  }

  private long getMaxDelayNanos() {
    if (!context.hasPassed(overloadEndNanos)) {
      return OVERLOADED_DELAY_NANOS;
    }
    return context.hasPassed(lastStallNanos + FAILOVER_NANOS)
        ? MAX_DELAY_NANOS
        : FAILOVER_DELAY_NANOS;
  }

  private void refuseDelayed(ClientRequest client) {
    // A request with a short timeout of its own is no sign of overload.
    if (context.hasPassed(client.arrivalNanos + getMaxDelayNanos())) {
      overloadEndNanos = context.getDeadlineNanos(OVERLOAD_MILLIS);
    }
    removeRequest(client);
    refuseOverloaded(client, "requests arrive faster than the cluster finishes them");
  }

  private void refuseOverloaded(ClientRequest client, String message) {
    context.countEvent(Event.OVERLOADED);
    client.refuse(Messages.createRefusal(RefusalCode.OVERLOADED, message));
  }

  /** Requests for shards that are down may fill at most half of the capacity. */
  private boolean refuseIfStalled(ClientRequest client) {
    if (limit.getCost() < Math.min(MAX_STALLED_COST, context.options.maxRequestCount() / 2)) {
      return false;
    }
    for (int shard : client.shards) {
      if (hasNoProgress(shard, STALL_NANOS)) {
        removeRequest(client);
        client.refuse(
            Messages.createRefusal(
                RefusalCode.UNAVAILABLE,
                "shard %d is not answering%s".formatted(shard, context.describeDataLoss())));
        return true;
      }
    }
    return false;
  }

  private boolean hasNoProgress(int shard, long durationNanos) {
    return requestCounts[shard] > 0 && context.hasPassed(progressNanos[shard] + durationNanos);
  }

  private void removeRequest(ClientRequest client) {
    requestCount--;
    requestBytes -= client.sizeBytes;
  }
}
