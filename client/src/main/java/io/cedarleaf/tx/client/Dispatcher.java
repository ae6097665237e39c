package io.cedarleaf.tx.client;

import static io.cedarleaf.tx.client.Call.SEND_COUNT_BITS;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.MessageValues;
import io.cedarleaf.tx.api.ValueEnvelope;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.api.wire.RequestValidator;
import io.cedarleaf.tx.api.wire.RequestView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Sends calls and resends them until they have an answer or reach their deadline.
 *
 * <p>A call moves when the {@link EndpointHealth} of its node says so, or its {@link Route} has a
 * newer leader. One periodic tick, which stops when idle, serves all timeouts. It checks only the
 * calls that are due, unless a connection is suspected. Everything but submit and close runs on the
 * scheduler.
 */
final class Dispatcher {
  private static final long TICK_NANOS = 25_000_000;
  private static final long MAX_REPLY_MARGIN_NANOS = 250_000_000;
  private static final long INITIAL_BACKOFF_NANOS = 25_000_000;

  /**
   * With this many calls outstanding, a new one waits the batch delay for others to share a write.
   */
  private static final int MIN_BATCHING_CALL_COUNT = 16;

  private static final int MAX_OVERLOAD_RETRY_COUNT = 2;
  private static final int MAX_CALLS_PER_TASK = 1_024;
  private static final int MAX_EVICTIONS_PER_TICK = 4_096;

  final HotSlots hotSlots;
  final IdClock idClock;

  private final ClientOptions options;
  private final ClientEnvironment environment;
  private final long startNanos;
  private final Router router;
  private final ClusterBinding binding;
  private final LoadLimiter limiter;
  private final Queue<Call> submissions = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private final CallTimers timers = new CallTimers();
  private final Outbox outbox;
  private final FailureDetector detector;
  private final Set<Connection> brokenConnections = new HashSet<>();
  private volatile long batchDelayNanos;
  private long lastSequenceNumber;
  private long nowNanos;
  private long lastTickNanos;
  private boolean tickScheduled;
  private boolean idleRefreshStarted;
  private boolean closed;

  Dispatcher(ClientOptions options, ClientEnvironment environment) {
    this.options = options;
    this.environment = environment;
    startNanos = environment.clock().getNanoTime();
    router = new Router(options.endpoints(), this::checkNode, environment.random());
    hotSlots = new HotSlots(environment.clock());
    idClock = new IdClock(environment.clock());
    limiter = new LoadLimiter(options);
    binding = new ClusterBinding(options);
    outbox = new Outbox(environment, () -> requireNonNull(getClusterId()));
    detector = new FailureDetector(router, binding, outbox, this::scheduleResends);
    outbox.startTransports(ConnectionListener::new);
  }

  /** Returns null until a node has answered. Thread-safe. */
  @Nullable String getClusterId() {
    return binding.getClusterId();
  }

  CompletableFuture<Response> submit(Request request) {
    ByteString serializedRequest;
    try {
      RequestView view =
          RequestValidator.serializeRequest(
              environment.transport().acceptsEnvelopes()
                  ? MessageValues.encodeRequest(request, ValueEnvelope::compressValue)
                  : request);
      RequestValidator.validateRequest(view);
      serializedRequest = UnsafeByteOperations.unsafeWrap(view.getBytes().getArray());
      // The remainder is for request_id, timeout_millis and the framing of the batch.
      Limits.checkLimit(
          "request size in bytes", request.getSerializedSize(), Limits.MAX_MESSAGE_BYTES - 64);
    } catch (InvalidRequestException exception) {
      return CompletableFuture.completedFuture(
          Response.newBuilder().setRefusal(exception.toRefusal()).build());
    }
    if (!limiter.tryAcquire(serializedRequest)) {
      return CompletableFuture.completedFuture(
          Responses.createRefusal(
              RefusalCode.OVERLOADED,
              "the client is at maxOutstandingRequests="
                  + options.maxOutstandingRequests()
                  + " or maxOutstandingBytes="
                  + options.maxOutstandingBytes()));
    }
    long timeoutNanos =
        request.getTimeoutMillis() == 0
            ? options.timeout().toNanos()
            : Integer.toUnsignedLong(request.getTimeoutMillis()) * 1_000_000;
    var call = new Call(request, serializedRequest, readClock(), timeoutNanos);
    submissions.add(call);
    scheduleDrain();
    return call.future;
  }

  void close() {
    environment
        .scheduler()
        .schedule(
            0,
            () -> {
              closed = true;
              List.copyOf(calls.values()).forEach(this::failClosed);
              outbox.close();
              environment.scheduler().close();
            });
  }

  /** Receives the events of one transport. */
  private final class ConnectionListener implements Transport.Listener {
    private final Connection.Kind kind;

    ConnectionListener(Connection.Kind kind) {
      this.kind = kind;
    }

    @Override
    public void onResponses(String endpoint, List<Response> responses) {
      handleResponses(beginEvent(endpoint), responses);
    }

    @Override
    public boolean isCallCompleted(long callNumber) {
      return callNumber != 0 && !calls.containsKey(callNumber);
    }

    @Override
    public void onProgress(String endpoint) {
      beginEvent(endpoint).recordProgress(nowNanos);
    }

    @Override
    public void onDisconnected(String endpoint, String cause) {
      detector.recordDisconnect(beginEvent(endpoint), cause, nowNanos);
    }

    /** A new token reaches the nodes one at a time, so calls fail early only if all refuse. */
    @Override
    public void onAccessDenied(String endpoint, String cause) {
      onDisconnected(endpoint, cause);
      router.getNode(endpoint).accessDenied = true;
      if (router.isAccessDeniedEverywhere()) {
        failCalls(Responses.createRefusal(RefusalCode.UNAUTHENTICATED, detector.getLastFailure()));
      }
    }

    /** Updates nowNanos, and returns this transport's connection to endpoint. */
    private Connection beginEvent(String endpoint) {
      nowNanos = readClock();
      return router.getNode(endpoint).getConnection(kind);
    }
  }

  private void handleResponses(Connection connection, List<Response> responses) {
    Node node = connection.node;
    boolean wasServing = node.isServing();
    detector.recordResponses(connection, responses, nowNanos);
    String clusterError = binding.findError(router.getEndpointCount());
    if (clusterError != null) {
      // mutation client-delayed-batch-mix: delete statement
      outbox.clear();
      failCalls(Responses.createRefusal(RefusalCode.WRONG_CLUSTER, clusterError));
      return;
    }
    boolean wasSearching = !wasServing && node.isAvailable() && router.resetSearch();
    for (Response response : responses) {
      idClock.recordResponse(response, nowNanos);
      if (response.hasHotSlot()) {
        hotSlots.addSlot(response.getHotSlot());
      }
      if (response.hasLeaderHint() && !router.applyHint(response.getLeaderHint(), nowNanos)) {
        detector.fetchMap(node, nowNanos);
      }
      Call call = calls.get(response.getRequestId() >>> SEND_COUNT_BITS);
      if (call != null) {
        router.recordEntryResponse(call, node, response, nowNanos);
        router.recordBatchDelay(node, response.getBatchDelayMicros(), nowNanos);
        handleResponse(call, response, node);
        detector.refreshMap(node, nowNanos);
      }
    }
    if (wasSearching || !binding.isBound()) {
      checkCalls(calls.values());
    }
    outbox.flush();
  }

  /** One pass over the calls serves all connections that broke together. */
  private void scheduleResends(Connection brokenConnection) {
    if (brokenConnection.hasCalls) {
      brokenConnection.hasCalls = false;
      if (brokenConnections.isEmpty()) {
        environment.scheduler().schedule(0, this::resendDisconnectedCalls);
      }
      brokenConnections.add(brokenConnection);
    }
  }

  private void resendDisconnectedCalls() {
    nowNanos = readClock();
    for (Call call : calls.values()) {
      if (call.connection != null && brokenConnections.contains(call.connection)) {
        call.abandonSend();
        // No probe precedes a transfer connection, so only a backoff spaces its attempts.
        if (!call.connection.isMain()) {
          startBackoff(call);
        }
      }
    }
    brokenConnections.clear();
    checkCalls(calls.values());
    outbox.flush();
  }

  private void failCalls(Response refusal) {
    for (Call call : List.copyOf(calls.values())) {
      call.abandonSend();
      completeCall(call, refusal);
    }
  }

  private long readClock() {
    return environment.clock().getNanoTime() - startNanos;
  }

  private void scheduleDrain() {
    if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
      environment.scheduler().schedule(batchDelayNanos, this::drainSubmissions);
    }
  }

  private void drainSubmissions() {
    drainScheduled.set(false);
    nowNanos = readClock();
    for (int count = 0; count < MAX_CALLS_PER_TASK && !submissions.isEmpty(); count++) {
      Call call = submissions.remove();
      if (closed) {
        failClosed(call);
      } else {
        startCall(call);
      }
    }
    batchDelayNanos =
        submissions.isEmpty() && calls.size() >= MIN_BATCHING_CALL_COUNT
            ? options.batchDelay().toNanos()
            : 0;
    if (!submissions.isEmpty()) {
      scheduleDrain();
    }
    outbox.flush();
    scheduleTick();
    if (!idleRefreshStarted) {
      idleRefreshStarted = true;
      scheduleIdleRefresh();
    }
  }

  private void scheduleIdleRefresh() {
    environment
        .scheduler()
        .schedule(FailureDetector.IDLE_REFRESH_INTERVAL_NANOS, this::runIdleRefresh);
  }

  private void runIdleRefresh() {
    if (closed) {
      return;
    }
    if (calls.isEmpty()) {
      nowNanos = readClock();
      detector.refreshIdleMap(nowNanos);
      outbox.flush();
    }
    scheduleIdleRefresh();
  }

  private void startCall(Call call) {
    String clusterError = binding.getMixedEndpointsError();
    if (clusterError != null) {
      completeCall(call, Responses.createRefusal(RefusalCode.WRONG_CLUSTER, clusterError));
      return;
    }
    Node node = router.chooseFirstNode(call, hotSlots, nowNanos);
    if (node != null && node.getWindow(call).shouldShed(node.getWindow(call).callCount, nowNanos)) {
      completeCall(
          call,
          Responses.createRefusal(
              RefusalCode.OVERLOADED,
              "the client sheds load because " + node.endpoint + " answered OVERLOADED"));
      return;
    }
    call.sequenceNumber = ++lastSequenceNumber;
    calls.put(call.sequenceNumber, call);
    timers.addCall(call);
    sendCall(call, node);
  }

  private void scheduleTick() {
    if (!tickScheduled && !calls.isEmpty()) {
      tickScheduled = true;
      lastTickNanos = nowNanos;
      environment.scheduler().schedule(TICK_NANOS, this::runTick);
    }
  }

  private void runTick() {
    tickScheduled = false;
    nowNanos = readClock();
    // After a pause of this process, responses may be waiting unread: silence then proves nothing.
    if (nowNanos - lastTickNanos < EndpointHealth.PROBE_INTERVAL_NANOS) {
      detector.checkBusyConnections(nowNanos);
    }
    if (!binding.isBound()) {
      detector.sendBindingProbes(nowNanos);
    }
    router.resetSearch();
    checkCalls(
        detector.hasCallsOnSuspectedConnection() ? calls.values() : timers.findDueCalls(nowNanos));
    // mutation client-eviction: delete statement
    evictCalls();
    outbox.flush();
    scheduleTick();
  }

  /** Ends the oldest calls that wait for an outage, so that they leave room for other requests. */
  private void evictCalls() {
    if (!limiter.needsEviction(nowNanos)) {
      return;
    }
    Iterator<Call> oldestCalls =
        calls.values().stream()
            .filter(call -> !call.isWatch())
            .takeWhile(limiter::isOvertaken)
            .limit(MAX_EVICTIONS_PER_TICK)
            .toList()
            .iterator();
    while (oldestCalls.hasNext() && limiter.needsEviction(nowNanos)) {
      Call call = oldestCalls.next();
      call.abandonSend();
      completeCall(
          call,
          Responses.createRefusal(
              RefusalCode.UNAVAILABLE,
              "no answer within %d ms, and later requests needed the room within maxOutstandingRequests or maxOutstandingBytes"
                  .formatted((nowNanos - call.waitEndNanos) / 1_000_000)));
    }
  }

  /** Ends those of checkedCalls that are at their deadline, and sends those that are due. */
  private void checkCalls(Collection<Call> checkedCalls) {
    var expiredCalls = new ArrayList<Call>();
    for (Call call : checkedCalls) {
      if (nowNanos >= call.deadlineNanos) {
        // mutation feed-slow-download: delete statement
        call.extendDeadline();
      }
      if (nowNanos >= call.deadlineNanos) {
        expiredCalls.add(call);
      } else if (call.inFlight) {
        checkSend(call, requireNonNull(call.connection));
      } else if (nowNanos >= call.retryNanos) {
        sendCall(call);
      }
      timers.setDueNanos(call, Math.min(call.deadlineNanos, getNextSendNanos(call)));
    }
    for (Call call : expiredCalls) {
      call.abandonSend();
      completeCall(call, call.lastRefusal != null ? call.lastRefusal : createTimeoutRefusal(call));
    }
  }

  /**
   * Returns the earliest time for another send of call, unless it gets a response or its connection
   * is suspected.
   */
  private long getNextSendNanos(Call call) {
    if (!call.inFlight) {
      return call.retryNanos;
    }
    Route route = router.getRoute(call);
    long moveNanos =
        route == null ? nowNanos + Route.STALL_NANOS : route.getEarliestMoveNanos(call, nowNanos);
    long remainingNanos = call.getLossTimeoutNanos() - call.getWaitedNanos(nowNanos);
    // An overdue call has found no resend credit, as will the rest of its backlog in each tick.
    return remainingNanos > 0 ? Math.min(moveNanos, nowNanos + remainingNanos) : moveNanos;
  }

  private Response createTimeoutRefusal(Call call) {
    String clusterError = binding.describeForeignEndpoint();
    if (clusterError != null && !router.hasAvailableNode()) {
      return Responses.createRefusal(RefusalCode.WRONG_CLUSTER, clusterError);
    }
    String bindingError = binding.describeBlockingEndpoint();
    if (bindingError != null) {
      return Responses.createRefusal(RefusalCode.UNAVAILABLE, bindingError);
    }
    return Responses.createRefusal(
        RefusalCode.UNAVAILABLE,
        "no answer within "
            + call.timeoutNanos / 1_000_000
            + " ms; last connection failure: "
            + detector.getLastFailure());
  }

  /** Resends call, whose latest send is unanswered, if that is likely to get an earlier answer. */
  private void checkSend(Call call, Connection connection) {
    Node node = connection.node;
    long waitedNanos = call.getWaitedNanos(nowNanos);
    if (connection.isSuspected() && (waitedNanos >= 0 || call.isWatch())) {
      Node target = router.chooseNode(call, node);
      if (target != null && node.main.health.shouldMoveCallsTo(target.main.health)) {
        sendCall(call, target);
        return;
      }
      if (target != null) {
        checkNode(target);
      }
    }
    Route route = router.getRoute(call);
    if ((route != null && route.hasNewerLeader(call, nowNanos))
        || (waitedNanos >= call.getLossTimeoutNanos()
            && node.isAvailable()
            && limiter.tryAcquireResend())) {
      sendCall(call);
    }
  }

  /** Sends call if a node is available, preferably not to the node that failed to serve it. */
  private void sendCall(Call call) {
    // Another node would only forward the request to the overloaded leader.
    boolean overloaded =
        call.lastRefusal != null
            && call.lastRefusal.getRefusal().getCode() == RefusalCode.OVERLOADED;
    Node previous = call.getNode();
    Node node = router.chooseNode(call, overloaded && !call.inFlight ? null : previous);
    if (previous != null && (node == null ? previous.isAvailable() : isWorse(node, previous))) {
      node = previous;
    }
    sendCall(call, node);
  }

  private static boolean isWorse(Node node, Node other) {
    return !node.isServing() && other.isServing();
  }

  private void sendCall(Call call, @Nullable Node node) {
    long remainingNanos = call.deadlineNanos - nowNanos - call.getRemainingWaitNanos(nowNanos);
    // mutation client-endpoint-agreement: delete `|| !binding.tryBind(call, nowNanos)`
    if (node == null || remainingNanos <= 0 || !binding.tryBind(call, nowNanos)) {
      return;
    }
    if (call.firstNode == null) {
      call.firstNode = node;
      node.getWindow(call).callCount++;
    }
    Connection connection = outbox.chooseConnection(node, call);
    call.startSend(connection, nowNanos);
    if (connection.inFlightCount == 1) {
      detector.addBusyConnection(connection);
    }
    long timeoutMillis =
        (remainingNanos - Math.min(MAX_REPLY_MARGIN_NANOS, remainingNanos / 5)) / 1_000_000;
    Request sendFields =
        call.addWait(Request.newBuilder(), nowNanos)
            .setRequestId(call.requestId)
            .setTimeoutMillis((int) Math.max(1, Math.min(Limits.MAX_TIMEOUT_MILLIS, timeoutMillis)))
            .build();
    // A parser merges concatenated messages, and the later value of a field wins.
    outbox.addRequest(
        connection, call.serializedRequest.concat(sendFields.toByteString()), call.sequenceNumber);
  }

  private void handleResponse(Call call, Response response, Node node) {
    boolean unknown =
        response.hasOutcome() && response.getOutcome().getStatus() == TransactionStatus.UNKNOWN;
    if (!unknown && !response.hasRefusal() && !response.getResultWithheld()) {
      router.recordServed(call, node, response.hasLeaderHint());
      limiter.recordCompletion(call, nowNanos);
      OverloadWindow window = requireNonNull(call.firstNode).getWindow(call);
      window.recordServed(window.callCount - 1);
      completeCall(call, response);
      return;
    }
    if (!call.inFlight || response.getRequestId() != call.requestId) {
      return; // A failure of an earlier send says nothing about the latest.
    }
    call.endSend();
    timers.setDueNanos(call, CallTimers.IMMEDIATELY);
    if (response.getResultWithheld()) {
      call.connectionKind = Connection.Kind.DOWNLOAD;
      sendCall(call, node);
      return;
    }
    call.inDoubt |= unknown;
    call.lastRefusal =
        unknown
            ? Responses.createRefusal(RefusalCode.UNAVAILABLE, response.getOutcome().getMessage())
            : response;
    RefusalCode code = call.lastRefusal.getRefusal().getCode();
    // A staging has no UNKNOWN outcome, so a node reports one in doubt as UNAVAILABLE.
    // mutation client-staging-unavailable: delete statement
    call.inDoubt |= (call.stagesSteps || call.changesFeed) && code == RefusalCode.UNAVAILABLE;
    boolean retryable = code == RefusalCode.UNAVAILABLE;
    if (call.lastRefusal.getRefusal().hasContendedKey()) {
      // The node has capacity, and the same steps would only conflict again.
      retryable = call.hasUnknownOutcome();
    } else if (code == RefusalCode.OVERLOADED) {
      OverloadWindow window = requireNonNull(call.firstNode).getWindow(call);
      window.recordOverload(window.callCount, nowNanos);
      // Without the budget, a node that refuses its backlog would receive it twice more.
      retryable =
          call.hasUnknownOutcome()
              || (call.overloadCount++ < MAX_OVERLOAD_RETRY_COUNT && limiter.tryAcquireResend());
    }
    startBackoff(call);
    // A send that has no time to be answered would only turn a refusal into an unknown outcome.
    long marginNanos = Math.min(MAX_REPLY_MARGIN_NANOS, call.timeoutNanos / 5);
    if (!retryable || call.retryNanos + marginNanos >= call.deadlineNanos) {
      completeCall(call, call.lastRefusal);
    }
  }

  private void startBackoff(Call call) {
    call.retryNanos =
        nowNanos
            + Backoff.drawDelayNanos(
                environment.random(), INITIAL_BACKOFF_NANOS, call.sendCount - 1);
  }

  private void checkNode(Node node) {
    detector.checkNode(node, nowNanos);
  }

  private void failClosed(Call call) {
    call.abandonSend();
    completeCall(call, Responses.createRefusal(RefusalCode.UNAVAILABLE, "the client is closed"));
  }

  private void completeCall(Call call, Response response) {
    call.endSend();
    if (calls.remove(call.sequenceNumber) != null) {
      timers.removeCall(call);
    }
    if (call.firstNode != null) {
      call.firstNode.getWindow(call).callCount--;
    }
    limiter.release(call.serializedRequest);
    call.future.complete(call.adjustResponse(response));
  }
}
