package io.cedarleaf.tx.server.loop.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cedarleaf.tx.server.loop.replica.ReplicaDriver;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits how many of one loop's groups a round of balancing gives to a node. A process that has not
 * compiled a leader's code is several times slower than its reported load suggests, so it gets only
 * a few more than it has ever led. See journal/drill.md.
 */
final class SlowStart {
  private static final int GROWTH_DIVISOR = 4;

  private final Multiset<Integer> leaderIds = HashMultiset.create();
  private final Map<Integer, Integer> peakCountsByNodeId = new HashMap<>();

  /** Must be called before each round. A node that has been silent may be a new process. */
  void countLeaders(Collection<ReplicaDriver> replicas, long nowNanos) {
    leaderIds.clear();
    replicas.forEach(replica -> leaderIds.add(replica.getLeaderId()));
    leaderIds.forEachEntry((nodeId, count) -> peakCountsByNodeId.merge(nodeId, count, Math::max));
    peakCountsByNodeId
        .keySet()
        .removeIf(
            nodeId ->
                replicas.stream()
                    .noneMatch(each -> each.getPeerReports().hasCurrentReport(nodeId, nowNanos)));
  }

  /** If isUrgent, the number of leaders may double in one round. */
  boolean permitsTransfer(int nodeId, boolean isUrgent) {
    int peakCount = peakCountsByNodeId.getOrDefault(nodeId, 0);
    int growthCount = Math.max(1, isUrgent ? peakCount : peakCount / GROWTH_DIVISOR);
    return leaderIds.count(nodeId) < peakCount + growthCount;
  }

  void recordTransfer(int nodeId) {
    leaderIds.add(nodeId);
  }
}
