package io.cedarleaf.tx.transaction.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Empty;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.proto.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.Environment;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.LoopContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Delivers calls to shard leaders, at least once. It follows redirects, probes a shard's replicas
 * while a call is overdue, and resends when the leader changes or a call stays unanswered.
 */
public final class Router {
  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** No follower replaces a silent leader sooner than this. */
  private static final long ELECTION_DELAY_NANOS = MILLISECONDS.toNanos(300);

  private static final long RESEND_TIMEOUT_NANOS = MILLISECONDS.toNanos(400);
  private static final int MAX_RESEND_DOUBLINGS = 3;

  /** Extends the resend timeout by the time that a call takes at 10 MB/s. */
  private static final long RESEND_NANOS_PER_BYTE = 100;

  private static final int NOT_SENT = -1;
  private static final Call PROBE = Call.newBuilder().setProbe(Empty.getDefaultInstance()).build();

  /** Receives the first reply of a leader. */
  public interface Callback {
    /** inDoubt is set if another send of the call went unanswered and may still be executed. */
    void accept(Reply reply, boolean inDoubt);
  }

  private static final class PendingCall {
    final Supplier<Call> call;
    final BooleanSupplier isActive;
    final Callback callback;
    int targetNodeId = NOT_SENT;
    long sentNanos;
    int timeoutCount;
    boolean inDoubt;
    boolean isLazy;

    /** When a reply is expected at the latest. Resends do not change it. */
    long dueNanos;

    PendingCall(Supplier<Call> call, BooleanSupplier isActive, Callback callback) {
      this.call = call;
      this.isActive = isActive;
      this.callback = callback;
    }
  }

  private static final class Route {
    final int shard;
    final Map<Long, PendingCall> calls = new LinkedHashMap<>();
    final CallBacklog backlog;
    int leaderId;

    /** The term in which leaderId leads, or 0 if leaderId is a guess. */
    long term;

    /** Cleared when leaderId refuses a call; new calls then wait for a probe. */
    boolean serving = true;

    long nextProbeNanos;

    /** When the leader last answered a call. */
    long replyNanos;

    Route(int shard, int leaderId, LoopContext context) {
      long nowNanos = context.getNowNanos();
      this.backlog = new CallBacklog(context);
      this.shard = shard;
      this.leaderId = leaderId;
      this.nextProbeNanos = nowNanos;
      this.replyNanos = nowNanos - PROBE_INTERVAL_NANOS;
    }
  }

  private final LoopContext context;
  private final List<Route> routes = new ArrayList<>();

  /** Includes every shard that has calls, so that an idle tick does not visit all routes. */
  private final BitSet activeShards = new BitSet();

  private final long probeCallId;
  private long tickCount;

  public Router(LoopContext context) {
    this.context = context;
    this.probeCallId = context.allocateCallId();
    for (int shard = 0; shard < context.map.getShardsCount(); shard++) {
      int preferredLeaderId = Sharding.getReplicaNodes(context.map, shard).getFirst();
      routes.add(new Route(shard, preferredLeaderId, context));
    }
  }

  public int getLeaderId(int shard) {
    return routes.get(shard).leaderId;
  }

  /** Starts to search for the next leader of each shard that nodeId led. */
  public void reportNodeDown(int nodeId) {
    routes.forEach(route -> route.serving &= route.leaderId != nodeId);
  }

  /** Sends call until a leader replies or isActive turns false. call is evaluated for each send. */
  public void call(int shard, Supplier<Call> call, BooleanSupplier isActive, Callback callback) {
    startCall(shard, new PendingCall(call, isActive, callback), 0);
  }

  private void startCall(int shard, PendingCall pending, long lazyDelayNanos) {
    pending.dueNanos = context.getNowNanos() + getProbeIntervalNanos() + lazyDelayNanos;
    Route route = routes.get(shard);
    long callId = context.allocateCallId();
    if (route.calls.isEmpty()) {
      route.backlog.reset();
    }
    route.calls.put(callId, pending);
    activeShards.set(shard);
    if (route.serving && !route.backlog.isCongested()) {
      sendCall(route, callId, pending);
    } else {
      route.backlog.addCall(callId);
      sendBacklog(route);
    }
  }

  public void call(int shard, Call call, BooleanSupplier isActive, Consumer<Reply> callback) {
    call(shard, () -> call, isActive, (reply, _) -> callback.accept(reply));
  }

  /**
   * Makes a call that no client waits for, so its reply may be sent lazily. With isLazy, so is the
   * call.
   */
  public void callInBackground(
      int shard, Call call, boolean isLazy, BooleanSupplier isActive, Runnable callback) {
    var pending = new PendingCall(() -> call, isActive, (_, _) -> callback.run());
    pending.isLazy = isLazy;
    startCall(shard, pending, 2 * Environment.MAX_LAZY_DELAY_NANOS);
  }

  public void receiveReply(int sourceNodeId, int shard, long callId, Reply reply) {
    Route route = routes.get(shard);
    if (reply.hasNotLeader()) {
      receiveRedirect(route, sourceNodeId, callId, reply);
      return;
    }
    PendingCall pending = route.calls.remove(callId);
    if (sourceNodeId == route.leaderId) {
      route.replyNanos = context.getNowNanos();
    }
    if (reply.getTerm() > route.term
        || (callId == probeCallId && (reply.getTerm() == route.term || !route.serving))) {
      setLeader(route, sourceNodeId, reply.getTerm());
    }
    if (pending == null) {
      return;
    }

    // The reply to a repeated call may be that of any of its sends, which only overrates a leader.
    route.backlog.recordReply(pending.sentNanos);
    sendBacklog(route);
    if (pending.isActive.getAsBoolean()) {
      pending.callback.accept(reply, pending.inDoubt);
    }
  }

  private void receiveRedirect(Route route, int sourceNodeId, long callId, Reply reply) {
    PendingCall pending = route.calls.get(callId);
    boolean refused = pending != null && pending.targetNodeId == sourceNodeId;
    long nextCallId = callId;
    if (pending != null && refused) {
      pending.targetNodeId = NOT_SENT;
      // Under the same ID, a duplicate of this redirect would count as the next send's answer.
      nextCallId = context.allocateCallId();
      route.calls.remove(callId);
      route.calls.put(nextCallId, pending);
    }
    if (reply.getNotLeader() >= 0 && reply.getTerm() > route.term) {
      setLeader(route, reply.getNotLeader(), reply.getTerm());
    } else if (pending != null && refused) {
      if (sourceNodeId == route.leaderId) {
        route.serving = false;
      } else {
        route.backlog.addCall(nextCallId);
        sendBacklog(route);
      }
    }
  }

  /** Queues the calls that no leader has, and after a change of leader all others too. */
  private void setLeader(Route route, int leaderId, long term) {
    boolean changed = leaderId != route.leaderId || (term != route.term && route.term != 0);
    route.leaderId = leaderId;
    route.term = term;
    route.serving = true;
    route.calls.forEach(
        (callId, pending) -> {
          if ((changed || pending.targetNodeId == NOT_SENT) && pending.isActive.getAsBoolean()) {
            // The backoff was for the previous leader.
            pending.timeoutCount = 0;
            route.backlog.addCall(callId);
          }
        });
    sendBacklog(route);
  }

  private void sendBacklog(Route route) {
    if (route.serving) {
      route.backlog.sendCalls(callId -> sendIfActive(route, callId));
    }
  }

  private boolean sendIfActive(Route route, long callId) {
    PendingCall pending = route.calls.get(callId);
    if (pending == null || !pending.isActive.getAsBoolean()) {
      return false;
    }
    sendCall(route, callId, pending);
    return true;
  }

  private void sendCall(Route route, long callId, PendingCall pending) {
    if (pending.targetNodeId != NOT_SENT) {
      pending.inDoubt = true;
      context.countEvent(Event.CALL_RESENT);
    }
    pending.targetNodeId = route.leaderId;
    pending.sentNanos = context.getNowNanos();
    TransactionMessage message = context.createMessage(route.shard, callId, pending.call.get());
    if (pending.isLazy) {
      context.environment.sendLazily(route.leaderId, message);
    } else {
      context.environment.send(route.leaderId, message);
    }
  }

  private long getProbeIntervalNanos() {
    return PROBE_INTERVAL_NANOS * context.getIntervalFactor();
  }

  public void tick() {
    boolean leaderSearchDue = ++tickCount % context.getIntervalFactor() == 0;
    for (int shard = activeShards.nextSetBit(0);
        shard >= 0;
        shard = activeShards.nextSetBit(shard + 1)) {
      Route route = routes.get(shard);
      if (route.calls.isEmpty()) {
        activeShards.clear(shard);
        continue;
      }
      long overdueNanos = context.hasPassed(route.nextProbeNanos) ? checkCalls(route) : -1;
      route.backlog.refillCredit();
      sendBacklog(route);
      // The first probe corrects a stale route. Until an election can have happened, more would
      // only add to the load that makes a leader slow.
      long silenceNanos =
          Math.min(
              overdueNanos, context.getNowNanos() - route.replyNanos - getProbeIntervalNanos());
      boolean firstProbe = silenceNanos >= 0 && silenceNanos < getProbeIntervalNanos();
      if (firstProbe
          || silenceNanos >= ELECTION_DELAY_NANOS
          || (!route.serving && leaderSearchDue)) {
        for (int nodeId : Sharding.getReplicaNodes(context.map, route.shard)) {
          context.sendCall(nodeId, route.shard, probeCallId, PROBE);
        }
      }
    }
  }

  /**
   * Drops inactive calls, and queues those that timed out. Returns the longest time by which a call
   * is overdue, or -1.
   */
  private long checkCalls(Route route) {
    long nowNanos = context.getNowNanos();
    route.nextProbeNanos = nowNanos + getProbeIntervalNanos();
    route.calls.values().removeIf(pending -> !pending.isActive.getAsBoolean());
    route.backlog.retainCalls(route.calls.keySet());
    long overdueNanos = -1;
    for (Map.Entry<Long, PendingCall> entry : route.calls.entrySet()) {
      PendingCall pending = entry.getValue();
      long waitNanos = nowNanos - pending.sentNanos;
      overdueNanos = Math.max(overdueNanos, nowNanos - pending.dueNanos);
      long timeoutNanos =
          RESEND_TIMEOUT_NANOS << Math.min(pending.timeoutCount, MAX_RESEND_DOUBLINGS);
      if (route.serving
          && pending.targetNodeId != NOT_SENT
          && waitNanos >= timeoutNanos
          && waitNanos - timeoutNanos
              >= pending.call.get().getSerializedSize() * RESEND_NANOS_PER_BYTE) {
        pending.timeoutCount += route.backlog.addCall(entry.getKey()) ? 1 : 0;
      }
    }
    return overdueNanos;
  }
}
