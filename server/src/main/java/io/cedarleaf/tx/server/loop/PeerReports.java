package io.cedarleaf.tx.server.loop;

import io.cedarleaf.tx.server.proto.ReplicaReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The newest report from each other replica of one group. */
final class PeerReports {
  static final int REPORT_INTERVAL_TICKS = 50;

  private static final long MAX_AGE_NANOS = Duration.ofMillis(1200).toNanos();

  private record Received(ReplicaReport report, long receivedNanos, long acceptingSinceNanos) {}

  private final Map<Integer, Received> reportsByNodeId = new HashMap<>();

  void addReport(int nodeId, ReplicaReport report, long nowNanos) {
    long sinceNanos = nowNanos - Math.max(0, getAcceptingNanos(nodeId, nowNanos));
    reportsByNodeId.put(nodeId, new Received(report, nowNanos, sinceNanos));
  }

  /** Returns the index that nodeId last reported, or 0. */
  long getIndex(int nodeId) {
    Received received = reportsByNodeId.get(nodeId);
    return received == null ? 0 : received.report().getIndex();
  }

  /** Returns for how long nodeId has accepted leadership without interruption, or -1. */
  long getAcceptingNanos(int nodeId, long nowNanos) {
    Received received = reportsByNodeId.get(nodeId);
    return received == null
            || !received.report().getAcceptsLeadership()
            || nowNanos - received.receivedNanos() > MAX_AGE_NANOS
        ? -1
        : nowNanos - received.acceptingSinceNanos();
  }
}
