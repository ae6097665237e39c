package io.cedarleaf.tx.transaction.rpc;

import static com.google.common.base.Verify.verify;
import static io.cedarleaf.tx.transaction.runtime.CongestionDetector.HIGH_LOAD;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.LeaderHint;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Empty;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Delivers calls to shard leaders, at least once. It follows redirects, probes a shard's replicas
 * while a call is overdue, and resends when the leader changes or a call stays unanswered.
 */
public final class ShardRpcClient {
  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** No follower replaces a silent leader sooner than this. */
  private static final long ELECTION_DELAY_NANOS = MILLISECONDS.toNanos(300);

  private static final long RESEND_TIMEOUT_NANOS = MILLISECONDS.toNanos(400);
  private static final int MAX_RESEND_DOUBLINGS = 3;
  private static final int MIN_RESENDS_PER_CHECK = 2;

  /** Extends the resend timeout by the time that a call takes at 10 MB/s. */
  private static final long RESEND_NANOS_PER_BYTE = 100;

  /** A live leader answers the probes of an overdue call within this time. */
  private static final long SILENCE_NANOS = 3 * PROBE_INTERVAL_NANOS;

  /** The calls that may wait for an unresponsive shard without holding one of its credits. */
  private static final int MAX_OUTAGE_CALL_COUNT = 128;

  private static final Call PROBE = Call.newBuilder().setProbe(Empty.getDefaultInstance()).build();

  /** A rare call, whose body and reply are protocol buffers. */
  private static final class ProtobufCall extends PendingCall {
    private final Supplier<Call> call;
    private final BooleanSupplier isActive;
    private final Consumer<Reply> callback;
    private final @Nullable Runnable moveCallback;
    private final Runnable stallCallback;

    ProtobufCall(
        Supplier<Call> call,
        BooleanSupplier isActive,
        Consumer<Reply> callback,
        @Nullable Runnable moveCallback,
        Runnable stallCallback) {
      this.stallCallback = stallCallback;
      this.moveCallback = moveCallback;
      this.call = call;
      this.isActive = isActive;
      this.callback = callback;
    }

    @Override
    protected boolean isActive() {
      return isActive.getAsBoolean();
    }

    @Override
    protected void send() {
      sendCall(call.get());
    }

    @Override
    protected void onReply(TransactionMessage reply) {
      callback.accept(reply.getReply());
    }

    @Override
    protected void onMoved() {
      requireNonNull(moveCallback).run();
    }

    @Override
    protected void onStalled() {
      stallCallback.run();
    }
  }

  public final Messenger messenger;

  private final ProtocolContext context;

  private final Long2ObjectHashMap<PendingCall> callsById = new Long2ObjectHashMap<>();
  private final List<Route> routes = new ArrayList<>();

  /** Includes every shard that has calls, so that an idle tick does not visit all routes. */
  private final BitSet activeShards = new BitSet();

  private final long probeCallId;
  private long tickCount;
  private boolean hasExcessCalls;

  public ShardRpcClient(ProtocolContext context, Messenger messenger) {
    this.context = context;
    this.messenger = messenger;
    this.probeCallId = context.allocateCallId();
    addRoutes(context.shardMap.getShardCount());
    forgetLostLeaders();
  }

  /** A shard that only a later map lists gets no call until a probe has found its leader. */
  private void addRoutes(int shardCount) {
    long replyNanos = context.getNowNanos() - PROBE_INTERVAL_NANOS;
    for (int shard = routes.size(); shard < shardCount; shard++) {
      int group = context.shardMap.getGroup(shard);
      List<Integer> nodeIds = listReplicaNodes(group);
      int leaderId = nodeIds.isEmpty() ? context.environment.getNodeId() : nodeIds.getFirst();
      var route = new Route(shard, group, leaderId, messenger, replyNanos);
      route.serving = !nodeIds.isEmpty();
      route.splitCount = context.shardMap.getSplitCount(shard);
      routes.add(route);
    }
  }

  private Route getRoute(int shard) {
    if (shard >= routes.size()) {
      addRoutes(shard + 1);
    }
    return routes.get(shard);
  }

  private List<Integer> listReplicaNodes(int group) {
    return context.shardMap.hasGroup(group)
        ? Sharding.getReplicaNodes(context.map, group)
        : List.of();
  }

  /** Routes later calls by the fact that shard has reached splitCount. */
  public void learnSplit(int shard, int splitCount) {
    ShardMap shardMap = context.shardMap.withSplit(shard, splitCount);
    if (!shardMap.equals(context.shardMap)) {
      context.shardMap = shardMap;
      context.deferTask(this::followSplits);
    }
  }

  /** Adjusts the pending calls to the splits in the loop's ShardMap. */
  public void followSplits() {
    addRoutes(context.shardMap.getShardCount());
    for (int shard = 0; shard < context.shardMap.getShardCount(); shard++) {
      Route route = routes.get(shard);
      if (route.splitCount < context.shardMap.getSplitCount(shard)) {
        route.splitCount = context.shardMap.getSplitCount(shard);
        List<PendingCall> calls = new ArrayList<>();
        for (PendingCall call = route.oldestCall; call != null; call = call.next) {
          calls.add(call);
        }
        calls.forEach(call -> followSplit(route, call));
      }
    }
  }

  /** A split ends all work of the shard's leader without a reply, like a change of leader. */
  private void followSplit(Route route, PendingCall pending) {
    if (!route.equals(pending.route) || !pending.isActive()) {
      return;
    }
    if (pending.followsSlots && pending.splitCount < route.splitCount) {
      cancelCall(pending);
      context.countEvent(Event.CALL_MOVED);
      pending.onMoved();
    } else if (!pending.followsSlots && route.serving) {
      sendCall(route, pending);
    }
  }

  /** Searches for the leader of each shard whose known one precedes a data loss in the map. */
  public void forgetLostLeaders() {
    for (Route route : routes) {
      if (route.term < context.getLossTerm(route.group)) {
        route.term = context.getLossTerm(route.group) - 1;
        route.serving = false;
      }
    }
  }

  public int getLeaderId(int shard) {
    return getRoute(shard).leaderId;
  }

  /** Returns the load in percent that the leader of shard has reported last. */
  public int getLoad(int shard) {
    return getRoute(shard).load;
  }

  /** Returns whether the leader of shard has answered a call within the last durationNanos. */
  public boolean hasReplied(int shard, long durationNanos) {
    return !context.hasPassed(getRoute(shard).replyNanos + durationNanos);
  }

  /** Returns whether calls to shard have waited longer than a failover takes, without any reply. */
  public boolean isUnresponsive(int shard) {
    return getRoute(shard).isUnresponsive();
  }

  /** Returns whether calls wait for shard, whose leader has not even answered a probe. */
  public boolean isSilent(int shard) {
    return getRoute(shard).getSilenceNanos() >= SILENCE_NANOS;
  }

  /** Returns the memory of the holders that wait for shard. */
  public long sumHeldBytes(int shard) {
    long heldBytes = 0;
    for (PendingCall call = getRoute(shard).oldestCall; call != null; call = call.next) {
      heldBytes += call.getHeldBytes();
    }
    return heldBytes;
  }

  /** Returns whether shard is unresponsive, and too many calls wait for it. */
  public boolean hasExcessCalls(int shard) {
    return getRoute(shard).callCount > MAX_OUTAGE_CALL_COUNT && isUnresponsive(shard);
  }

  /** Returns whether any shard had excess calls at the last tick. */
  public boolean hasExcessCalls() {
    return hasExcessCalls;
  }

  /** Requests a reply from the leader of shard, unless one is recent or a call is pending. */
  public void probeIfSilent(int shard, long durationNanos) {
    if (getRoute(shard).oldestCall == null && !hasReplied(shard, durationNanos)) {
      long deadlineNanos = context.getNowNanos() + durationNanos;
      call(shard, PROBE, () -> !context.hasPassed(deadlineNanos), _ -> {});
    }
  }

  /** Adopts an announced leader, unless a later one is known. */
  public void updateLeader(int shard, int leaderId, long term) {
    Route route = getRoute(shard);
    if (term > route.term) {
      setLeader(route, leaderId, term);
    }
  }

  /** Returns the known leaders that are not the preferred ones. */
  public List<LeaderHint> listMovedLeaders() {
    return routes.stream()
        .limit(context.shardMap.getShardCount())
        .filter(route -> route.leaderId != context.map.getShards(route.shard).getNodeIds(0))
        .filter(route -> route.term > 0 && route.serving)
        .map(
            route ->
                LeaderHint.newBuilder()
                    .setShard(route.shard)
                    .setNodeId(route.leaderId)
                    .setTerm(route.term)
                    .build())
        .toList();
  }

  /** Starts to search for the next leader of each shard that nodeId led. */
  public void reportNodeDown(int nodeId) {
    routes.forEach(route -> route.serving &= route.leaderId != nodeId);
  }

  /** Sends call until a leader replies or isActive turns false. */
  public void call(int shard, Call call, BooleanSupplier isActive, Consumer<Reply> callback) {
    startCall(
        shard,
        new ProtobufCall(() -> call, isActive, callback, /* moveCallback= */ null, () -> {}));
  }

  /**
   * Like call, for a shard that shardMap has chosen. call is evaluated for each send. moveCallback
   * is {@link PendingCall#onMoved}, and stallCallback is {@link PendingCall#onStalled}.
   */
  public void callSlots(
      ShardMap shardMap,
      int shard,
      Supplier<Call> call,
      BooleanSupplier isActive,
      Consumer<Reply> callback,
      Runnable moveCallback,
      Runnable stallCallback) {
    startCall(
        shardMap, shard, new ProtobufCall(call, isActive, callback, moveCallback, stallCallback));
  }

  /** Sends pending, which must not be pending already, until a leader replies. */
  public void startCall(int shard, PendingCall pending) {
    pending.followsSlots = false;
    addCall(shard, pending);
  }

  /** Like the other startCall, for a shard that shardMap has chosen for the slots of the call. */
  public void startCall(ShardMap shardMap, int shard, PendingCall pending) {
    pending.followsSlots = true;
    pending.splitCount = shardMap.getSplitCount(shard);
    addCall(shard, pending);
  }

  private void addCall(int shard, PendingCall pending) {
    verify(pending.route == null, "the call to shard=%s is pending already", shard);
    Route route = getRoute(shard);
    pending.dueNanos = context.getNowNanos() + getProbeIntervalNanos();
    pending.timeoutCount = 0;
    pending.inDoubt = false;
    pending.isStalled = false;
    assignCallId(pending);
    route.addCall(pending);
    activeShards.set(shard);
    if (pending.followsSlots && pending.splitCount < route.splitCount) {
      context.deferTask(() -> followSplit(route, pending));
    } else if (route.serving) {
      sendCall(route, pending);
    }
    // After an idle period, the silence of earlier calls says nothing about the shard.
    if (route.callCount > 1 && route.isStalled()) {
      markStalled(pending);
    }
  }

  private void markStalled(PendingCall pending) {
    if (!pending.isStalled) {
      pending.isStalled = true;
      context.deferTask(
          () -> {
            if (pending.isStalled && pending.isPending() && pending.isActive()) {
              pending.onStalled();
            }
          });
    }
  }

  /** Ensures that pending is not sent again and gets no reply. It need not be pending. */
  public void cancelCall(PendingCall pending) {
    if (pending.route != null) {
      pending.route.removeCall(pending);
      callsById.remove(pending.callId);
    }
  }

  private void assignCallId(PendingCall pending) {
    pending.targetNodeId = PendingCall.NOT_SENT;
    pending.callId = context.allocateCallId();
    callsById.put(pending.callId, pending);
  }

  /**
   * Sends a call once, to the presumed leader. Returns the buffer as PendingCall.reserveCall does.
   */
  public MutableDirectBuffer reserveOneWayCall(
      int shard, MessageType type, int bodyLength, boolean isLazy) {
    return messenger.reserveCall(
        getLeaderId(shard),
        context.shardMap.getGroup(shard),
        context.allocateCallId(),
        type,
        bodyLength,
        isLazy);
  }

  public void receiveReply(int sourceNodeId, TransactionMessage reply) {
    Route route = getRoute(context.shardMap.getShardOfGroup(reply.getGroup()));
    long callId = reply.getCallId();
    if (reply.getReply().hasNotLeader()) {
      receiveRedirect(route, sourceNodeId, reply);
      return;
    }
    // mutation loss-drop-reply: replace condition with `false`
    if (reply.getTerm() < context.getLossTerm(route.group)) {
      return;
    }
    if (reply.getReply().hasSplitCount()) {
      learnSplit(route.shard, reply.getReply().getSplitCount());
      return;
    }
    if (reply.getReply().hasStalled()) {
      PendingCall stalledCall = callsById.get(callId);
      if (stalledCall != null) {
        markStalled(stalledCall);
      }
      return;
    }
    PendingCall pending = callsById.remove(callId);
    if (pending != null) {
      route.removeCall(pending);
      if (pending.timeoutCount > 0
          && !context.hasPassed(pending.sentNanos + RESEND_TIMEOUT_NANOS)) {
        route.recoveredCallCount++;
      }
    }
    if (sourceNodeId == route.leaderId) {
      route.replyNanos = context.getNowNanos();
      route.load = reply.getLoad();
    }
    // If a group has started from old disks, a silent leader may have had a higher term.
    if (reply.getTerm() > route.term
        || (callId == probeCallId
            && (reply.getTerm() == route.term || !route.serving || route.isUnresponsive()))) {
      setLeader(route, sourceNodeId, reply.getTerm());
    }
    if (pending != null && pending.isActive()) {
      pending.onReply(reply);
    }
  }

  private void receiveRedirect(Route route, int sourceNodeId, TransactionMessage reply) {
    PendingCall pending = callsById.get(reply.getCallId());
    boolean refused = pending != null && pending.targetNodeId == sourceNodeId;
    if (pending != null && refused) {
      // Under the same ID, a duplicate of this redirect would count as the next send's answer.
      // mutation transaction-redirect-id: replace statement with `pending.targetNodeId =
      // PendingCall.NOT_SENT;`
      callsById.remove(pending.callId);
      // mutation transaction-redirect-id: delete statement
      assignCallId(pending);
    }
    int leaderId = reply.getReply().getNotLeader();
    if (leaderId >= 0 && reply.getTerm() > route.term) {
      setLeader(route, leaderId, reply.getTerm());
    } else if (pending != null && refused) {
      // A send for an earlier term says nothing about the leader of the present one.
      if (sourceNodeId == route.leaderId && pending.sentTerm == route.term) {
        route.serving = false;
      } else if (route.serving && pending.isActive()) {
        sendCall(route, pending);
      }
    }
  }

  /** Sends the calls that no leader has, and after a change of leader all others too. */
  private void setLeader(Route route, int leaderId, long term) {
    boolean changed = leaderId != route.leaderId || (term != route.term && route.term != 0);
    if (changed) {
      route.leaderNanos = context.getNowNanos();
    }
    route.leaderId = leaderId;
    route.term = term;
    route.serving = true;
    for (PendingCall pending = route.oldestCall; pending != null; pending = pending.next) {
      if ((changed || pending.targetNodeId == PendingCall.NOT_SENT) && pending.isActive()) {
        // The backoff was for the previous leader.
        pending.timeoutCount = 0;
        sendCall(route, pending);
      }
    }
  }

  private void sendCall(Route route, PendingCall pending) {
    if (pending.targetNodeId != PendingCall.NOT_SENT) {
      pending.inDoubt = true;
      context.countEvent(Event.CALL_RESENT);
    }
    pending.targetNodeId = route.leaderId;
    pending.sentTerm = route.term;
    pending.sentNanos = context.getNowNanos();
    pending.send();
  }

  private long getProbeIntervalNanos() {
    return PROBE_INTERVAL_NANOS * context.getIntervalFactor();
  }

  public void tick() {
    boolean leaderSearchDue = ++tickCount % context.getIntervalFactor() == 0;
    hasExcessCalls = false;
    for (int shard = activeShards.nextSetBit(0);
        shard >= 0;
        shard = activeShards.nextSetBit(shard + 1)) {
      Route route = getRoute(shard);
      if (route.oldestCall == null) {
        activeShards.clear(shard);
        continue;
      }
      route.recordWait(context.getNowNanos());
      hasExcessCalls |= hasExcessCalls(shard);
      long overdueNanos = context.hasPassed(route.nextProbeNanos) ? checkCalls(route) : -1;
      // The first probe corrects a stale route. Until an election can have happened, more would
      // only add to the load that makes a leader slow.
      long silenceNanos =
          Math.min(
              overdueNanos, context.getNowNanos() - route.replyNanos - getProbeIntervalNanos());
      boolean firstProbe = silenceNanos >= 0 && silenceNanos < getProbeIntervalNanos();
      if (firstProbe
          || silenceNanos >= ELECTION_DELAY_NANOS
          || (!route.serving && leaderSearchDue)) {
        for (int nodeId : listReplicaNodes(route.group)) {
          messenger.sendCall(
              nodeId,
              route.group,
              probeCallId,
              /* term= */ 0,
              /* sendNumber= */ (short) 0,
              route.splitCount,
              PROBE);
        }
      }
    }
  }

  /**
   * Of the overdue calls, drops the inactive ones and resends those that timed out. Returns the
   * longest time by which a call is overdue, or -1.
   */
  private long checkCalls(Route route) {
    long nowNanos = context.getNowNanos();
    route.nextProbeNanos = nowNanos + getProbeIntervalNanos();
    // A late call is rarely lost, and a slow leader must not get all of them twice.
    int resendCredit = MIN_RESENDS_PER_CHECK + 2 * route.recoveredCallCount;
    route.recoveredCallCount = 0;
    // A congested or local leader is more likely to be working on a call than to have lost it.
    boolean isLossUnlikely =
        route.load >= HIGH_LOAD
            || route.leaderId == context.environment.getNodeId()
            || context.environment.isTransferring(route.leaderId);
    long overdueNanos = -1;
    PendingCall next = route.oldestCall;
    while (next != null && nowNanos - next.dueNanos >= 0) {
      PendingCall pending = next;
      next = pending.next;
      if (!pending.isActive()) {
        cancelCall(pending);
        continue;
      }
      if (route.isStalled()) {
        markStalled(pending);
      }
      long waitNanos = nowNanos - pending.sentNanos;
      overdueNanos = Math.max(overdueNanos, nowNanos - pending.dueNanos);
      int doublingCount = pending.timeoutCount + (isLossUnlikely ? MAX_RESEND_DOUBLINGS : 0);
      long timeoutNanos = RESEND_TIMEOUT_NANOS << Math.min(doublingCount, MAX_RESEND_DOUBLINGS);
      if (route.serving
          && resendCredit > 0
          && pending.targetNodeId != PendingCall.NOT_SENT
          && waitNanos >= timeoutNanos
          && waitNanos - timeoutNanos >= pending.sentBytes * RESEND_NANOS_PER_BYTE) {
        resendCredit--;
        pending.timeoutCount++;
        sendCall(route, pending);
      }
    }
    return overdueNanos;
  }
}
