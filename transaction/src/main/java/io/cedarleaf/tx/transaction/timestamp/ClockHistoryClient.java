package io.cedarleaf.tx.transaction.timestamp;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cedarleaf.tx.api.ClusterVersionNumbers;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClockHistory;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.ClockReport;
import io.cedarleaf.tx.transaction.proto.Empty;
import io.cedarleaf.tx.transaction.rpc.Messenger;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.util.List;

/**
 * A loop's copy of the oracle's {@link ClockHistory}. Any replica or relay may answer, because an
 * old report only delays the end of lifetimes.
 */
final class ClockHistoryClient {
  private static final long INTERVAL_MILLIS = 1_000;

  /**
   * A report is extrapolated for this long. Timestamps can fall behind the monotonic clock, so a
   * longer estimate could pass the jump that ends their lag.
   */
  private static final long MAX_AGE_MILLIS = 2 * INTERVAL_MILLIS;

  private static final long RETRY_INTERVAL_MILLIS = 100;
  private static final long MAX_REPORT_LAG = 2 * Timestamps.toInterval(Timestamps.MAX_ORACLE_LEAD);
  private static final Call CALL =
      Call.newBuilder().setGetClockReport(Empty.getDefaultInstance()).build();

  private final ProtocolContext context;
  private final Messenger messenger;
  private ClockReport report = ClockReport.getDefaultInstance();
  private long reportNanos;
  private long refreshNanos;
  private long retryNanos;
  private int replicaIndex;
  private boolean isAnswered = true;
  private boolean isInUse;

  ClockHistoryClient(ProtocolContext context, Messenger messenger) {
    this.context = context;
    this.messenger = messenger;
    refreshNanos = context.getNowNanos();
    retryNanos = refreshNanos;
    replicaIndex = context.environment.getNodeId();
  }

  ClockHistory getHistory() {
    return report.getHistory();
  }

  /** Returns the part of newestTimestamp that can include no jump which getHistory lacks. */
  long limitTimestamp(long newestTimestamp) {
    isInUse = true;
    if (!hasHistory()) {
      return newestTimestamp;
    }
    // mutation lifetime-unknown-jump: replace statement with `return newestTimestamp;`
    return Math.min(newestTimestamp, estimateReportTimestamp());
  }

  /** Returns the report for a loop that gets its timestamps from this one. */
  ClockReport relayReport() {
    isInUse = true;
    return report.toBuilder().setTimestamp(estimateReportTimestamp()).build();
  }

  /** sourceNodeId has sent newestTimestamp. Asking it needs no further connection. */
  void tick(long newestTimestamp, int sourceNodeId) {
    if (!isInUse || newestTimestamp == 0 || !hasHistory() || !context.hasPassed(retryNanos)) {
      return;
    }
    boolean isOutdated = newestTimestamp - limitTimestamp(newestTimestamp) > MAX_REPORT_LAG;
    if (!isOutdated && !context.hasPassed(refreshNanos)) {
      return;
    }
    int group = context.shardMap.getMetadataGroup();
    int nodeId = sourceNodeId;
    if (!isAnswered || (isOutdated && report.getTimestamp() != 0)) {
      List<Integer> nodeIds = Sharding.getReplicaNodes(context.map, group);
      nodeId = nodeIds.get(Math.floorMod(replicaIndex++, nodeIds.size()));
    }
    isAnswered = false;
    isInUse = false;
    refreshNanos = context.getDeadlineNanos(INTERVAL_MILLIS * context.getIntervalFactor());
    retryNanos = context.getDeadlineNanos(RETRY_INTERVAL_MILLIS * context.getIntervalFactor());
    messenger.sendCall(nodeId, group, context.allocateCallId(), CALL);
  }

  void receiveReport(ClockReport received) {
    // A replica that is cut off repeats its last ceiling, and counts as silent.
    if (received.getTimestamp() > report.getTimestamp()) {
      report = received;
      reportNanos = context.getNowNanos();
      isAnswered = true;
    }
  }

  private long estimateReportTimestamp() {
    long maxAgeNanos = MILLISECONDS.toNanos(MAX_AGE_MILLIS * context.getIntervalFactor());
    // mutation lifetime-stale-report: replace `maxAgeNanos` with `Long.MAX_VALUE`
    long ageNanos = Math.min(context.getNowNanos() - reportNanos, maxAgeNanos);
    return report.getTimestamp() == 0 ? 0 : report.getTimestamp() + Timestamps.toInterval(ageNanos);
  }

  private boolean hasHistory() {
    return context.map.getVersions().getActive() >= ClusterVersionNumbers.VERSION_2;
  }
}
