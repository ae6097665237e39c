package io.cedarleaf.tx.simulation;

import io.cedarleaf.tx.api.proto.ReplicaStatus;
import java.time.Duration;

/** Ends a run once a group that lost more data than it tolerates refuses service, and says so. */
final class RefusalMonitor {
  /** Thrown by the cluster's run and wait methods. */
  static final class ServiceRefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int MIN_POLL_COUNT = 12;

  private final SimulatedCluster cluster;
  private final int group;
  private int refusingPollCount;

  RefusalMonitor(SimulatedCluster cluster, int group) {
    this.cluster = cluster;
    this.group = group;
  }

  void pollGroup() {
    refusingPollCount = isRefusing() ? refusingPollCount + 1 : 0;
    if (refusingPollCount == MIN_POLL_COUNT) {
      throw new ServiceRefusedException();
    }
    cluster.getEvents().schedule(POLL_INTERVAL, this::pollGroup);
  }

  private boolean isRefusing() {
    return cluster.getReplicaNodes(group).stream().anyMatch(SimulatedNode::hasRefusedStart)
        || (cluster.findLeader(group).isEmpty()
            && cluster.getReplicaStatuses(group).stream()
                .anyMatch(ReplicaStatus::getBlockedByDataLoss));
  }
}
