package io.cedarleaf.tx.server.membership;

import io.cedarleaf.tx.server.proto.MembershipMessage;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Limits the rate of the unsolicited messages of the metadata group's leader. Connecting to every
 * node of a large cluster at once would stall the oracle, and could cost it its leadership. Changes
 * that accumulate for one node travel in one message.
 */
final class MapAnnouncer {
  /** The base version of an announcement that only names the leader and its version. */
  static final long NO_CHANGE = Long.MAX_VALUE;

  /** After a burst of this size, one message is sent per tick. */
  private static final int MAX_BURST_COUNT = 64;

  private final MapAgent agent;
  private final SequencedMap<Integer, Long> baseVersionsByNodeId = new LinkedHashMap<>();
  private int availableCount = MAX_BURST_COUNT;

  MapAnnouncer(MapAgent agent) {
    this.agent = agent;
  }

  /** Queues the changes after baseVersion for nodeId; 0 selects the whole map. */
  void queueChanges(int nodeId, long baseVersion) {
    baseVersionsByNodeId.merge(nodeId, baseVersion, Math::min);
  }

  /** Moves nodeId to the front of the queue, if it is queued. */
  void prioritizeNode(int nodeId) {
    Long baseVersion = baseVersionsByNodeId.get(nodeId);
    if (baseVersion != null) {
      baseVersionsByNodeId.putFirst(nodeId, baseVersion);
    }
  }

  void removeNode(int nodeId) {
    baseVersionsByNodeId.remove(nodeId);
  }

  void tick() {
    availableCount = Math.min(availableCount + 1, MAX_BURST_COUNT);
    sendQueuedChanges();
  }

  void sendQueuedChanges() {
    for (; availableCount > 0 && !baseVersionsByNodeId.isEmpty(); availableCount--) {
      Map.Entry<Integer, Long> entry = baseVersionsByNodeId.pollFirstEntry();
      agent.sendChanges(entry.getKey(), entry.getValue(), MembershipMessage.newBuilder());
    }
  }
}
