package io.cedarleaf.tx.server.loop.replica;

import io.cedarleaf.tx.raft.Memberships;
import io.cedarleaf.tx.server.proto.ReplicaReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The newest report from each other replica of one group. */
public final class PeerReports {
  public static final int REPORT_INTERVAL_TICKS = 50;

  private static final long MAX_AGE_NANOS = Duration.ofMillis(1200).toNanos();

  private record Received(
      ReplicaReport report, long receivedNanos, long acceptingSinceNanos, long previousIndex) {}

  private final Map<Integer, Received> reportsByNodeId = new HashMap<>();
  private final Map<Integer, Long> snapshotStepCountsByNodeId = new HashMap<>();
  private final Map<Integer, Long> senderDelayNanosByNodeId = new HashMap<>();
  private final long startNanos;
  private int slowNodeId = Memberships.NO_NODE;

  PeerReports(long startNanos) {
    this.startNanos = startNanos;
  }

  /** Returns the age of the last report of nodeId, or else of this replica. */
  public long getSilenceNanos(int nodeId, long nowNanos) {
    Received received = reportsByNodeId.get(nodeId);
    return nowNanos - (received == null ? startNanos : received.receivedNanos());
  }

  void addReport(int nodeId, ReplicaReport report, long nowNanos) {
    long sinceNanos = nowNanos - Math.max(0, getAcceptingNanos(nodeId, nowNanos));
    reportsByNodeId.put(nodeId, new Received(report, nowNanos, sinceNanos, getIndex(nodeId)));
    if (report.getSlow()) {
      slowNodeId = nodeId;
    } else if (nodeId == slowNodeId || !hasCurrentReport(slowNodeId, nowNanos)) {
      slowNodeId = Memberships.NO_NODE;
    }
  }

  /** Returns the last report of nodeId however old, or the default instance. */
  public ReplicaReport getReport(int nodeId) {
    Received received = reportsByNodeId.get(nodeId);
    return received == null ? ReplicaReport.getDefaultInstance() : received.report();
  }

  /** Returns the index that nodeId last reported, or 0. */
  public long getIndex(int nodeId) {
    return getReport(nodeId).getIndex();
  }

  /**
   * Returns whether the last report of nodeId has disk_blocked without only_loads_blocked, and no
   * higher index than before.
   */
  public boolean isWaitingForDisk(int nodeId) {
    Received received = reportsByNodeId.get(nodeId);
    // mutation operator-blocked-load-metric: delete `!received.report().getOnlyLoadsBlocked() &&`
    return received != null
        && received.report().getDiskBlocked()
        && !received.report().getOnlyLoadsBlocked()
        && received.report().getIndex() <= received.previousIndex();
  }

  public void recordSnapshotProgress(int nodeId) {
    snapshotStepCountsByNodeId.merge(nodeId, 1L, Long::sum);
  }

  /** Returns a number that changes while nodeId applies entries or acknowledges snapshot chunks. */
  public long getProgressCount(int nodeId) {
    return getIndex(nodeId) + snapshotStepCountsByNodeId.getOrDefault(nodeId, 0L);
  }

  public void addSenderDelay(int nodeId, long delayNanos) {
    senderDelayNanosByNodeId.merge(nodeId, delayNanos, Long::sum);
  }

  /**
   * Returns the total time for which snapshots for the learner nodeId have waited for this node: in
   * its queue, or for its verification, reads and rate limits.
   */
  public long getSenderDelayNanos(int nodeId) {
    return senderDelayNanosByNodeId.getOrDefault(nodeId, 0L);
  }

  /** Returns a replica that reports being slow, or NO_NODE. */
  int getSlowNodeId() {
    return slowNodeId;
  }

  /** Returns for how long nodeId has accepted leadership without interruption, or -1. */
  public long getAcceptingNanos(int nodeId, long nowNanos) {
    Received received = reportsByNodeId.get(nodeId);
    return received != null
            && received.report().getAcceptsLeadership()
            && hasCurrentReport(nodeId, nowNanos)
        ? nowNanos - received.acceptingSinceNanos()
        : -1;
  }

  public boolean hasCurrentReport(int nodeId, long nowNanos) {
    Received received = reportsByNodeId.get(nodeId);
    return received != null && nowNanos - received.receivedNanos() <= MAX_AGE_NANOS;
  }
}
