package io.cedarleaf.tx.simulation;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Applies the wait timeout to each of a sequence of moves. It expires if one move runs for that
 * long, or if no group gets a new set of voters for that long. A set that the group has had before
 * is no progress, so moves in a cycle expire too.
 */
final class MoveDeadline {
  private record Voters(int group, Set<Integer> nodeIds) {}

  private final SimulatedCluster cluster;
  private final Set<Voters> observedVoters = new HashSet<>();
  private final Map<Integer, Long> moveStartNanosByGroup = new HashMap<>();
  private long progressNanos;

  MoveDeadline(SimulatedCluster cluster) {
    this.cluster = cluster;
    recordPlacements();
  }

  /** Must be polled, since it sees only the current map. */
  boolean isExpired() {
    recordPlacements();
    long startNanos = Math.min(progressNanos, Collections.min(moveStartNanosByGroup.values()));
    return cluster.getEvents().getNowNanos() - startNanos > SimulatedCluster.WAIT_TIMEOUT.toNanos();
  }

  private void recordPlacements() {
    long nowNanos = cluster.getEvents().getNowNanos();
    for (int group : cluster.getShardMap().listGroups().toArray()) {
      GroupPlacement placement = Sharding.getPlacement(cluster.getMap(), group);
      boolean isNew = observedVoters.add(new Voters(group, Set.copyOf(placement.getNodeIdsList())));
      if (isNew) {
        progressNanos = nowNanos;
      }
      if (isNew || !placement.hasMove()) {
        moveStartNanosByGroup.put(group, nowNanos);
      }
    }
  }
}
