package io.cedarleaf.tx.transaction.gateway;

import static io.cedarleaf.tx.transaction.runtime.CongestionDetector.HIGH_LOAD;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Ints;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.transaction.rpc.ShardRpcClient;
import io.cedarleaf.tx.transaction.runtime.CommitStage;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts a client request once it has passed the {@link CreditQueue} of each shard that it names.
 * Reads and writes have separate queues, and all large requests share one. A stalled request holds
 * only the credits of the shards that do not answer. See journal/stalled-requests.md.
 */
final class Admission {
  /** Stands for a resource that no loop measures. */
  private static final int LATE_REQUEST_LOAD = 150;

  /** A shorter wait for the loop is no evidence of overload. */
  private static final long MIN_OVERLOAD_QUEUE_NANOS = 100_000_000;

  private final ProtocolContext context;
  private final ShardRpcClient rpcClient;
  private final Consumer<ClientRequest> starter;
  private final Consumer<ClientRequest> evictor;
  private final EvictionPolicy evictionPolicy;

  /** The started requests that have stalled, at most a quarter of maxRequestCount. */
  private final Set<ClientRequest> stalledRequests = new LinkedHashSet<>();

  /** The large requests, an unused element, and each shard's writes and reads. Created lazily. */
  private @Nullable CreditQueue[] queues;

  /** Includes every busy queue, so that an idle tick does not visit all. */
  private final BitSet activeQueues = new BitSet();

  private final OverloadDetector overload = new OverloadDetector();
  private int requestCount;
  private long requestBytes;
  private long periodEndNanos;
  private long lastTickNanos;
  private int finishedReadCount;
  private int finishedWriteCount;

  /**
   * Each request that is given to starter must be given to {@link #releaseRequest} later. evictor
   * ends a started request.
   */
  Admission(
      ProtocolContext context,
      ShardRpcClient rpcClient,
      Consumer<ClientRequest> starter,
      Consumer<ClientRequest> evictor) {
    this.evictor = evictor;
    this.evictionPolicy = new EvictionPolicy(context, rpcClient);
    this.context = context;
    this.rpcClient = rpcClient;
    this.starter = starter;
    queues = new CreditQueue[2 * (context.shardMap.getShardCount() + 1)];
    periodEndNanos = context.getNowNanos();
    lastTickNanos = periodEndNanos;
  }

  void addRequest(ClientRequest request) {
    TransactionOptions options = context.options;
    boolean isFull =
        requestCount >= options.maxRequestCount() || requestBytes >= options.maxRequestBytes();
    requestCount++;
    requestBytes += request.sizeBytes;
    if (isFull) {
      String message =
          "an event loop of the node is at its limit of %d requests or %d bytes"
              .formatted(options.maxRequestCount(), options.maxRequestBytes());
      refuseRequest(request, Messages.createRefusal(RefusalCode.OVERLOADED, message));
    } else if (context.hasPassed(request.deadlineNanos)) {
      refuseRequest(request, createLateRefusal(request));
    } else {
      advanceRequest(request);
    }
  }

  void stallRequest(ClientRequest request) {
    // Beyond this limit only credits bound the calls that wait at the leaders.
    // mutation stall-returns-credits: replace condition with `false`
    if (stalledRequests.size() < context.options.maxRequestCount() / 4) {
      stalledRequests.add(request);
      returnCredits(request);
    }
  }

  /** The credits of a shard that does not answer limit the backlog that its next leader gets. */
  private void returnCredits(ClientRequest request) {
    for (int index = request.creditedShards.length - 1; index >= 0; index--) {
      CreditQueue queue = getQueue(request, index);
      if (isAnswering(queue)) {
        request.creditedShards =
            Arrays.stream(request.creditedShards).filter(shard -> shard != queue.shard).toArray();
        queue.returnCredits(request.cost);
        startWaitingRequests(queue);
      }
    }
    // A loop that forwards its commits to their homes gets no other reply from a participant.
    for (int shard : request.shards) {
      rpcClient.probeIfSilent(shard, CreditQueue.PERIOD_NANOS);
    }
  }

  void releaseRequest(ClientRequest request, Response response) {
    if (request.isStalled()) {
      stalledRequests.remove(request);
    }
    requestCount--;
    requestBytes -= request.sizeBytes;
    Outcome outcome = response.getOutcome();
    boolean isAnswered =
        response.hasOutcome()
            ? outcome.getStatus() != TransactionStatus.UNKNOWN
                && outcome.getReason() != AbortReason.ABORT_REASON_UNAVAILABLE
            : response.getRefusal().getCode() != RefusalCode.UNAVAILABLE;
    finishedReadCount += isAnswered && request.type == Request.BodyCase.READ ? 1 : 0;
    finishedWriteCount += isAnswered && request.type != Request.BodyCase.READ ? 1 : 0;
    // With more concurrency, requests would miss their deadlines. A conflict is held on purpose.
    boolean isLate =
        outcome.getStatus() != TransactionStatus.ABORTED
            && context.hasPassed(request.startNanos + request.getTimeoutNanos() / 2);
    long waitedNanos = request.startNanos - request.arrivalNanos;
    for (int index = 0; index < request.creditedShards.length; index++) {
      CreditQueue queue = getQueue(request, index);
      int load = isLate ? LATE_REQUEST_LOAD : getLoad(request, queue);
      if (isAnswered && load >= HIGH_LOAD) {
        overload.recordCongestedRequest();
      }
      queue.releaseCredits(
          request.cost, isAnswered, load, isLate ? 0 : queue.getWaitShare(waitedNanos));
      startWaitingRequests(queue);
    }
  }

  private int getLoad(ClientRequest request, CreditQueue queue) {
    int load = context.congestion.getLoad();
    if (queue.shard != CreditQueue.ALL_SHARDS) {
      return Math.max(load, rpcClient.getLoad(queue.shard));
    }
    for (int shard : request.shards) {
      load = Math.max(load, rpcClient.getLoad(shard));
    }
    return load;
  }

  void tick() {
    boolean periodEnded = context.hasPassed(periodEndNanos);
    long tickIntervalNanos = context.getNowNanos() - lastTickNanos;
    lastTickNanos = context.getNowNanos();
    int waitingCount = 0;
    for (int index = activeQueues.nextSetBit(0);
        index >= 0;
        index = activeQueues.nextSetBit(index + 1)) {
      CreditQueue queue = getQueue(index);
      queue.updateMaxLength(overload.getExcess(), tickIntervalNanos);
      refuseExcessRequests(queue);
      waitingCount += queue.waitingRequests.size();
      if (periodEnded) {
        finishPeriod(queue, (index % 2 == 1 ? finishedReadCount : finishedWriteCount) > 0);
      }
      activeQueues.set(index, queue.isBusy());
    }
    if (evictionPolicy.isMemoryLow(requestCount, requestBytes)) {
      // mutation stall-eviction: delete statement
      evictRequests();
    }
    if (periodEnded) {
      stalledRequests.stream()
          .filter(request -> request.creditedShards.length > 0)
          .toList()
          .forEach(this::returnCredits);
      overload.finishPeriod(finishedReadCount + finishedWriteCount, waitingCount);
      periodEndNanos = context.getNowNanos() + CreditQueue.PERIOD_NANOS;
      finishedReadCount = 0;
      finishedWriteCount = 0;
    }
  }

  private void evictRequests() {
    List<CreditQueue> stalledQueues =
        activeQueues.stream()
            .mapToObj(this::getQueue)
            .filter(
                queue ->
                    queue.shard != CreditQueue.ALL_SHARDS && rpcClient.isUnresponsive(queue.shard))
            .toList();
    List<ClientRequest> candidates = new ArrayList<>(stalledRequests);
    stalledQueues.forEach(queue -> candidates.addAll(queue.waitingRequests));
    Set<ClientRequest> victims = evictionPolicy.selectVictims(candidates);
    if (victims.isEmpty()) {
      return;
    }
    for (CreditQueue queue : stalledQueues) {
      List<ClientRequest> refused =
          queue.waitingRequests.stream().filter(victims::contains).toList();
      queue.waitingRequests.removeIf(victims::contains);
      refused.forEach(request -> refuseRequest(request, createRefusal(queue)));
    }
    victims.stream().filter(ClientRequest::isActive).forEach(evictor);
  }

  private void finishPeriod(CreditQueue queue, boolean isFinishing) {
    if (queue.shard == CreditQueue.ALL_SHARDS) {
      queue.extendCredits(isFinishing);
    } else {
      // A loop that forwards its commits to their homes gets no other reply from a participant.
      rpcClient.probeIfSilent(queue.shard, CreditQueue.PERIOD_NANOS);
      if (isAnswering(queue) && rpcClient.getLoad(queue.shard) < HIGH_LOAD) {
        queue.extendCredits(isFinishing);
      }
    }
    startWaitingRequests(queue);
  }

  private boolean isAnswering(CreditQueue queue) {
    return queue.shard == CreditQueue.ALL_SHARDS
        || rpcClient.hasReplied(queue.shard, 2 * CreditQueue.PERIOD_NANOS);
  }

  /**
   * A waiting request holds no credit, so a stalled shard delays only the requests that name it.
   */
  private void advanceRequest(ClientRequest request) {
    if (request.isLarge) {
      // mutation stall-large-requests: delete statement
      addSilentShards(request);
    }
    int shardCount = request.creditedShards.length;
    // Any number of requests can pass the last credit of a dead shard, and wait in a later queue.
    for (int passedCount = 0; passedCount < request.passedQueueCount - 1; passedCount++) {
      CreditQueue queue = getQueue(request, shardCount - 1 - passedCount);
      // mutation admission-silent-shard: replace condition with `false`
      if (!queue.hasCredit() && !isAnswering(queue)) {
        request.passedQueueCount = passedCount;
      }
    }
    while (request.passedQueueCount < shardCount) {
      int index = shardCount - ++request.passedQueueCount;
      CreditQueue queue = getQueue(request, index);
      if (!queue.hasCredit() || !queue.waitingRequests.isEmpty()) {
        activeQueues.set(getQueueIndex(request, index));
        enqueueRequest(request, queue);
        return;
      }
    }
    request.startNanos = context.getNowNanos();
    if (request.type == Request.BodyCase.COMMIT) {
      context.environment.recordStage(
          CommitStage.ADMISSION, request.startNanos - request.arrivalNanos);
    }
    for (int index = 0; index < request.creditedShards.length; index++) {
      getQueue(request, index).acquireCredits(request.cost);
    }
    starter.accept(request);
  }

  /** Makes a large request wait for a silent shard in that shard's queue. */
  private void addSilentShards(ClientRequest request) {
    for (int shard : request.shards) {
      if (rpcClient.isSilent(shard) && !Ints.contains(request.creditedShards, shard)) {
        request.creditedShards = Ints.concat(request.creditedShards, new int[] {shard});
        request.passedQueueCount = 0;
      }
    }
  }

  private void enqueueRequest(ClientRequest request, CreditQueue queue) {
    // The last quarter of each limit is reserved for the requests that need not wait.
    TransactionOptions options = context.options;
    if (queue.isFull()
        || requestCount > options.maxRequestCount() - options.maxRequestCount() / 4
        || requestBytes - request.sizeBytes > options.maxRequestBytes() / 4 * 3) {
      refuseWaitingRequest(request, queue);
    } else {
      queue.waitingRequests.add(request);
      recordWait(request, queue);
    }
  }

  private void startWaitingRequests(CreditQueue queue) {
    while (!queue.waitingRequests.isEmpty() && queue.hasCredit()) {
      ClientRequest request = queue.waitingRequests.remove();
      recordWait(request, queue);
      advanceRequest(request);
    }
  }

  private void refuseExcessRequests(CreditQueue queue) {
    while (!queue.waitingRequests.isEmpty()
        && (queue.exceedsMaxLength()
            || context.hasPassed(queue.waitingRequests.element().getLatestStartNanos()))) {
      refuseWaitingRequest(queue.waitingRequests.remove(), queue);
    }
  }

  private void refuseWaitingRequest(ClientRequest request, CreditQueue queue) {
    recordWait(request, queue);
    if (queue.wasCongested()) {
      overload.recordRefusal();
    }
    refuseRequest(request, createRefusal(queue));
  }

  /** The wait for a shard that is down is no sign of overload. */
  private void recordWait(ClientRequest request, CreditQueue queue) {
    if (queue.wasCongested()) {
      overload.recordWait(
          context.getNowNanos() - request.arrivalNanos,
          request.getLatestStartNanos() - request.arrivalNanos);
    }
  }

  /** In an outage, a client's last resend has a timeout that even an idle loop can miss. */
  private Response createLateRefusal(ClientRequest request) {
    long queuedNanos = request.sink.getQueuedNanos();
    return queuedNanos < MIN_OVERLOAD_QUEUE_NANOS || rpcClient.isUnresponsive(request.shards[0])
        ? Messages.createRefusal(
            RefusalCode.UNAVAILABLE,
            "the request timed out %d ms after it reached the node, before it could start"
                .formatted(NANOSECONDS.toMillis(queuedNanos)))
        : Messages.createRefusal(
            RefusalCode.OVERLOADED,
            "the request timed out before an event loop of the node had time for it");
  }

  private Response createRefusal(CreditQueue queue) {
    return isAnswering(queue)
        ? queue.overloadRefusal
        : Messages.createRefusal(
            RefusalCode.UNAVAILABLE,
            "shard " + queue.shard + " is not answering" + context.describeDataLoss());
  }

  private void refuseRequest(ClientRequest request, Response refusal) {
    requestCount--;
    requestBytes -= request.sizeBytes;
    if (refusal.getRefusal().getCode() == RefusalCode.OVERLOADED) {
      context.countEvent(Event.OVERLOADED);
    }
    request.refuse(refusal);
  }

  private int getQueueIndex(ClientRequest request, int index) {
    int shard = request.creditedShards[index];
    return shard == CreditQueue.ALL_SHARDS
        ? 0
        : 2 * (shard + 1) + (request.type == Request.BodyCase.READ ? 1 : 0);
  }

  private CreditQueue getQueue(ClientRequest request, int index) {
    return getQueue(getQueueIndex(request, index));
  }

  private CreditQueue getQueue(int queueIndex) {
    if (queueIndex >= queues.length) {
      queues = Arrays.copyOf(queues, 2 * queueIndex);
    }
    CreditQueue queue = queues[queueIndex];
    if (queue == null) {
      int shard = queueIndex == 0 ? CreditQueue.ALL_SHARDS : queueIndex / 2 - 1;
      queue = new CreditQueue(context, shard);
      queues[queueIndex] = queue;
    }
    return queue;
  }
}
