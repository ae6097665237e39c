package io.cedarleaf.tx.transaction.timestamp;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Empty;
import io.cedarleaf.tx.transaction.rpc.Messenger;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.LoopContext;
import java.util.List;

/**
 * Sends tick requests along this loop's {@link TickRoute}. It moves to the next target after a
 * timeout, and returns to a preferred relay as soon as that answers again.
 */
final class TickSender {
  private static final long PROBE_INTERVAL_MILLIS = 1_000;

  private final LoopContext context;
  private final Messenger messenger;
  private final int group;
  private TickRoute route;

  /** The current target in route.relayIds. The index after the last stands for the oracle. */
  private int targetIndex;

  private long nextProbeNanos;

  /** The oracle's replicas that confirmed the last tick, which are asked first. */
  private List<Integer> responsiveIds;

  TickSender(LoopContext context, Messenger messenger) {
    this.context = context;
    this.messenger = messenger;
    this.group = Sharding.getMetadataGroup(context.map);
    this.route = createRoute();
    this.responsiveIds = Sharding.getReplicaNodes(context.map, group);
    this.nextProbeNanos = context.getNowNanos();
  }

  TickRoute getRoute() {
    return route;
  }

  /** Must be called when the map has changed. */
  void updateRoute() {
    TickRoute newRoute = createRoute();
    if (!newRoute.relayIds().equals(route.relayIds())) {
      targetIndex = 0;
    }
    route = newRoute;
    // The responsive replicas may no longer include a majority.
    responsiveIds = Sharding.getReplicaNodes(context.map, group);
  }

  void sendRequest(long callId, Call bounds) {
    if (targetIndex > 0 && context.hasPassed(nextProbeNanos)) {
      nextProbeNanos = context.getDeadlineNanos(PROBE_INTERVAL_MILLIS);
      for (int index = 0; index < targetIndex; index++) {
        sendToTarget(index, callId, bounds);
      }
    }
    sendToTarget(targetIndex, callId, bounds);
  }

  /**
   * Repeats a request that timed out. While the oracle has no leader all requests do, so going
   * through every relay before the oracle keeps that load away from its replicas.
   */
  void resendRequest(long callId, Call bounds) {
    int targetCount = route.relayIds().size() + (route.includesOracle() ? 1 : 0);
    if (targetCount > 1) {
      context.countEvent(Event.TICK_RELAY_TIMED_OUT);
    }
    targetIndex = (targetIndex + 1) % targetCount;
    nextProbeNanos = context.getDeadlineNanos(PROBE_INTERVAL_MILLIS);
    responsiveIds = Sharding.getReplicaNodes(context.map, group);
    sendToTarget(targetIndex, callId, bounds);
  }

  void recordRelayReply(int relayId) {
    int index = route.relayIds().indexOf(relayId);
    if (index >= 0 && index < targetIndex) {
      targetIndex = index;
    }
  }

  void recordConfirmation(List<Integer> confirmingIds) {
    responsiveIds = confirmingIds;
  }

  private void sendToTarget(int index, long callId, Call bounds) {
    Call.Builder builder = bounds.toBuilder();
    if (index < route.relayIds().size()) {
      Call call = builder.setRelayTick(Empty.getDefaultInstance()).build();
      messenger.sendCall(route.relayIds().get(index), group, callId, call);
      return;
    }
    Call call = builder.setGetTick(Empty.getDefaultInstance()).build();
    for (int nodeId : responsiveIds) {
      messenger.sendCall(nodeId, group, callId, call);
    }
  }

  private TickRoute createRoute() {
    int nodeId = context.environment.getNodeId();
    return context.environment.ownsGroup(group)
        ? TickRoute.createNodeRoute(context.map, nodeId, context.options.maxDirectTickNodeCount())
        : TickRoute.createSiblingRoute(nodeId);
  }
}
