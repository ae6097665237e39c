package io.cedarleaf.tx.transaction.timestamp;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.transaction.rpc.Messenger;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.transaction.sbe.TimestampCallEncoder;
import io.cedarleaf.tx.transaction.timestamp.TimestampQuorum.QuorumClock;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.IntArrayList;

/**
 * Sends timestamp requests along this loop's {@link TimestampRoute}. It moves to the next target
 * after a timeout, and returns to a preferred relay as soon as that answers again.
 */
final class TimestampSender {
  private static final long PROBE_INTERVAL_MILLIS = 1_000;

  private final ProtocolContext context;
  private final Messenger messenger;
  private final int group;
  private final TimestampCallEncoder encoder = new TimestampCallEncoder();
  private TimestampRoute route;

  /** The first target that has not timed out. The index after route.relayIds is the oracle. */
  private int targetIndex;

  /** For each of route.relayIds, the requests that this loop has sent since its last reply. */
  private long[] unansweredCounts;

  private long nextProbeNanos;

  /** The oracle's replicas that confirmed the last timestamp, which are asked first. */
  private final IntArrayList responsiveIds = new IntArrayList();

  private long usedTimestamp;
  private long readCeiling;
  private QuorumClock quorumClock = QuorumClock.NONE;

  TimestampSender(ProtocolContext context, Messenger messenger) {
    this.context = context;
    this.messenger = messenger;
    this.group = context.shardMap.getMetadataGroup();
    this.route = createRoute();
    this.unansweredCounts = new long[route.relayIds().size()];
    selectAllReplicas();
    this.nextProbeNanos = context.getNowNanos();
  }

  TimestampRoute getRoute() {
    return route;
  }

  /** Must be called when the map has changed. */
  void updateRoute() {
    TimestampRoute newRoute = createRoute();
    if (!newRoute.relayIds().equals(route.relayIds())) {
      targetIndex = 0;
      unansweredCounts = new long[newRoute.relayIds().size()];
    }
    route = newRoute;
    // The responsive replicas may no longer include a majority.
    selectAllReplicas();
  }

  void sendRequest(long callId) {
    int selectedIndex = selectTargetIndex();
    if (context.hasPassed(nextProbeNanos)) {
      nextProbeNanos = context.getDeadlineNanos(PROBE_INTERVAL_MILLIS);
      for (int index = 0; index < Math.max(targetIndex, route.nearRelayCount()); index++) {
        if (index < targetIndex || unansweredCounts[index] > unansweredCounts[selectedIndex]) {
          sendToTarget(index, callId);
        }
      }
    }
    sendToTarget(selectedIndex, callId);
  }

  /**
   * Selects the near relay with the fewest unanswered requests. A reply also ends the earlier
   * requests, so a slow relay delays the callers of a busy loop by only one interval.
   */
  private int selectTargetIndex() {
    int selectedIndex = targetIndex;
    for (int index = targetIndex + 1; index < route.nearRelayCount(); index++) {
      if (unansweredCounts[index] < unansweredCounts[selectedIndex]) {
        selectedIndex = index;
      }
    }
    return selectedIndex;
  }

  /**
   * Repeats a request that timed out. While the oracle has no leader all requests do, so going
   * through every relay before the oracle keeps that load away from its replicas.
   */
  void resendRequest(long callId, QuorumClock repliedClock) {
    quorumClock = repliedClock.term() == 0 ? quorumClock : repliedClock;
    int targetCount = route.relayIds().size() + (route.includesOracle() ? 1 : 0);
    if (targetCount > 1) {
      context.countEvent(Event.TIMESTAMP_RELAY_TIMED_OUT);
    }
    targetIndex = (targetIndex + 1) % targetCount;
    nextProbeNanos = context.getDeadlineNanos(PROBE_INTERVAL_MILLIS);
    selectAllReplicas();
    sendToTarget(targetIndex, callId);
  }

  void recordRelayReply(int relayId) {
    int index = route.relayIds().indexOf(relayId);
    if (index >= 0) {
      targetIndex = Math.min(targetIndex, index);
      unansweredCounts[index] = 0;
    }
  }

  void recordConfirmation(IntArrayList confirmingIds) {
    responsiveIds.clear();
    responsiveIds.addAll(confirmingIds);
  }

  /** Raises the timestamps that every later request names to at least these. */
  void raiseBounds(long minUsedTimestamp, long minReadCeiling) {
    usedTimestamp = Math.max(usedTimestamp, minUsedTimestamp);
    readCeiling = Math.max(readCeiling, minReadCeiling);
  }

  /** Sends later requests to all of the oracle's replicas, until a quorum is recorded. */
  void selectAllReplicas() {
    responsiveIds.clear();
    responsiveIds.addAll(Sharding.getReplicaNodes(context.map, group));
  }

  private void sendToTarget(int targetNumber, long callId) {
    if (targetNumber < route.relayIds().size()) {
      unansweredCounts[targetNumber]++;
      sendCall(route.relayIds().get(targetNumber), MessageType.RELAY_TIMESTAMP, callId);
      return;
    }
    for (int index = 0; index < responsiveIds.size(); index++) {
      sendCall(responsiveIds.getInt(index), MessageType.GET_TIMESTAMP, callId);
    }
  }

  private void sendCall(int nodeId, MessageType type, long callId) {
    MutableDirectBuffer buffer =
        messenger.reserveCall(
            nodeId, group, callId, type, TimestampCallEncoder.BLOCK_LENGTH, /* isLazy= */ false);
    encoder
        .wrap(buffer, TransactionMessage.BODY_OFFSET)
        .usedTimestamp(usedTimestamp)
        .readCeiling(readCeiling)
        .quorumClockMicros(quorumClock.micros())
        .quorumClockTerm(quorumClock.term());
  }

  private TimestampRoute createRoute() {
    int nodeId = context.environment.getNodeId();
    return context.environment.ownsGroup(group)
        ? TimestampRoute.createNodeRoute(
            context.map, nodeId, context.options.maxDirectTimestampNodeCount())
        : TimestampRoute.createSiblingRoute(nodeId);
  }
}
