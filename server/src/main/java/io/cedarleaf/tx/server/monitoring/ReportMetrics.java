package io.cedarleaf.tx.server.monitoring;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Slowness;
import io.cedarleaf.tx.api.proto.Slowness.Resource;
import io.cedarleaf.tx.server.proto.DiskUsage;
import io.cedarleaf.tx.server.proto.NodeReport;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Converts one report to Prometheus metrics, so that a removed replica leaves no series behind. */
final class ReportMetrics {
  private static final String ABORT_PREFIX = "aborted_";

  private record ReplicaGauge(String name, String help, ToDoubleFunction<ReplicaStatus> accessor) {}

  private static final List<ReplicaGauge> REPLICA_GAUGES =
      List.of(
          new ReplicaGauge(
              "serving",
              "1 if the replica leads and accepts requests",
              r -> toBit(r.getServing() && !r.getDiskBlocked() && !needsBlockedFollower(r))),
          new ReplicaGauge(
              "recovering", "1 if the replica may not vote yet", r -> toBit(r.getRecovering())),
          new ReplicaGauge(
              "has_leader", "1 if the replica knows a leader", r -> toBit(r.getLeaderId() >= 0)),
          new ReplicaGauge(
              "damaged",
              "1 if the replica's data waits for a repair",
              r -> toBit(!r.getDamage().isEmpty())),
          new ReplicaGauge(
              "lost", "1 if the replica has lost log entries or votes", r -> toBit(r.getLost())),
          new ReplicaGauge(
              "blocked_by_data_loss",
              "1 if the group has no trustworthy copy",
              r -> toBit(r.getBlockedByDataLoss())),
          new ReplicaGauge(
              "inconsistent",
              "1 if no majority of the group has the same data",
              r -> toBit(r.getInconsistent())),
          new ReplicaGauge(
              "comparison_age_seconds",
              "Time since the end of the last comparison pass",
              r -> r.getComparisonAgeMillis() / 1e3),
          new ReplicaGauge("term", "Raft term", ReplicaStatus::getTerm),
          new ReplicaGauge(
              "commit_index", "Highest committed log index", ReplicaStatus::getCommitIndex),
          new ReplicaGauge(
              "applied_index", "Highest applied log index", ReplicaStatus::getAppliedIndex),
          new ReplicaGauge(
              "validated_intents",
              "Unresolved validated intents",
              ReplicaStatus::getValidatedIntentCount),
          new ReplicaGauge(
              "oldest_intent_age_seconds",
              "For how long this leader has held its oldest validated intent",
              r -> r.getOldestIntentAgeMillis() / 1e3),
          new ReplicaGauge(
              "pending_ranges",
              "Deleted ranges whose keys do not all have tombstones yet",
              ReplicaStatus::getPendingRangeCount),
          new ReplicaGauge(
              "clock_lag_seconds",
              "How far the timestamps of this oracle leader trail its wall clock",
              r -> r.getClockLagMillis() / 1e3),
          new ReplicaGauge(
              "unconfirmed_jump_seconds",
              "How far the timestamps of this oracle leader have jumped in the last hour",
              r -> r.getUnconfirmedJumpMillis() / 1e3),
          new ReplicaGauge(
              "feed_lag_seconds",
              "Age of the oldest acknowledged position of a change feed",
              r -> r.getFeedLagMillis() / 1e3),
          new ReplicaGauge(
              "standby_lag_seconds",
              "Age of the newest time up to which a standby has every commit",
              r -> r.getStandbyLagMillis() / 1e3),
          new ReplicaGauge(
              "expired_feeds",
              "Change feeds that have expired and are not deleted",
              ReplicaStatus::getExpiredFeedCount),
          new ReplicaGauge("staged_intents", "Staged intents", ReplicaStatus::getStagedIntentCount),
          new ReplicaGauge(
              "open_transactions",
              "Open transaction records",
              ReplicaStatus::getOpenTransactionCount));

  private final PrometheusRegistry registry = new PrometheusRegistry();

  private ReportMetrics() {}

  static PrometheusRegistry createRegistry(
      NodeReport report, ClusterMap map, @Nullable Instant certificateExpiry) {
    var metrics = new ReportMetrics();
    metrics.addEvents(report.getStatus().getEventCountsMap());
    metrics.addReplicas(report.getStatus().getReplicasList());
    metrics.addDisk(report.getDisk());
    metrics
        .createGauge("disk_full", "1 below the disk reserve, 2 below half of it")
        .set(report.getStatus().getDiskSpaceValue());
    metrics.addScrubProgress(report.getStatus());
    metrics.addSlowness(report.getStatus().getSlowness());
    Gauge connections =
        metrics.createGauge("peer_connections", "Open connections that carry frames", "direction");
    connections.labelValues("inbound").set(report.getStatus().getInboundConnectionCount());
    connections.labelValues("outbound").set(report.getStatus().getOutboundConnectionCount());
    metrics
        .createGauge("cut_links", "Peers that only a third node connects to")
        .set(report.getStatus().getCutLinkNodeIdsCount());
    metrics.createGauge("shards", "Shards in the cluster").set(map.getShardsCount());
    if (certificateExpiry != null) {
      metrics
          .createGauge("certificate_expiry_seconds", "Unix time at which the certificate expires")
          .set((double) certificateExpiry.getEpochSecond());
    }
    return metrics.registry;
  }

  private void addEvents(Map<String, Long> counts) {
    Counter events = createCounter("events", "Protocol events", "event");
    Counter aborts = createCounter("aborts", "Transactions that this node aborted", "reason");
    Map<String, Counter> ownCounters =
        Map.of(
            "committed",
            createCounter("commits", "Transactions that this node committed"),
            "byte_scrubbed",
            createCounter("scrubbed_bytes", "Bytes of files that the scrubber verified"),
            "byte_relocated",
            createCounter("relocated_bytes", "Bytes of values that the blob collector copied"),
            "frame_sent",
            createCounter("sent_frames", "Frames sent to other nodes"),
            "byte_sent",
            createCounter("sent_bytes", "Bytes of frames sent to other nodes"),
            "frame_received",
            createCounter("received_frames", "Frames received from other nodes"),
            "byte_received",
            createCounter("received_bytes", "Bytes of frames received from other nodes"));
    counts.forEach(
        (name, count) -> {
          Counter ownCounter = ownCounters.get(name);
          if (ownCounter != null) {
            ownCounter.inc(count);
          } else if (name.startsWith(ABORT_PREFIX)) {
            aborts.labelValues(name.substring(ABORT_PREFIX.length())).inc(count);
          } else {
            events.labelValues(name).inc(count);
          }
        });
  }

  private void addReplicas(List<ReplicaStatus> replicas) {
    for (ReplicaGauge type : REPLICA_GAUGES) {
      Gauge gauge = createGauge("replica_" + type.name(), type.help(), "group");
      for (ReplicaStatus replica : replicas) {
        gauge
            .labelValues(Integer.toString(replica.getGroup()))
            .set(type.accessor().applyAsDouble(replica));
      }
    }
  }

  private void addSlowness(Slowness slowness) {
    Gauge gauge =
        createGauge(
            "node_slow", "1 if the resource is far slower than on the node's peers", "resource");
    for (Resource resource : List.of(Resource.CPU, Resource.DISK, Resource.NETWORK)) {
      gauge
          .labelValues(resource.name().toLowerCase(Locale.ROOT))
          .set(toBit(slowness.getResource() == resource));
    }
  }

  private void addScrubProgress(NodeStatus status) {
    createGauge("scrub_progress_ratio", "Verified fraction of the files in the current pass")
        .set(status.getScrubProgress());
    createGauge("scrub_age_seconds", "Time since the end of the last pass over the files")
        .set(status.getScrubAgeMillis() / 1e3);
  }

  private void addDisk(DiskUsage disk) {
    createGauge("log_bytes", "Size of the write-ahead logs").set((double) disk.getLogBytes());
    createGauge("store_bytes", "Size of the RocksDB and blob files")
        .set((double) disk.getStoreBytes());
    createGauge("disk_available_bytes", "Usable space on the data directory's file system")
        .set((double) disk.getAvailableBytes());
    createGauge("disk_size_bytes", "Size of the data directory's file system")
        .set((double) disk.getTotalBytes());
  }

  private Gauge createGauge(String name, String help, String... labelNames) {
    return Gauge.builder()
        .name("cedartx_" + name)
        .help(help)
        .labelNames(labelNames)
        .register(registry);
  }

  private Counter createCounter(String name, String help, String... labelNames) {
    return Counter.builder()
        .name("cedartx_" + name)
        .help(help)
        .labelNames(labelNames)
        .register(registry);
  }

  private static boolean needsBlockedFollower(ReplicaStatus leader) {
    long availableCount =
        leader.getVoterIdsList().stream()
            .filter(id -> !leader.getBlockedDiskIdsList().contains(id))
            .filter(id -> !leader.getSilentIdsList().contains(id))
            .count();
    // mutation operator-blocked-disk-metric: replace `leader.getBlockedDiskIdsCount() > 0` with
    // `leader.getBlockedDiskIdsCount() < 0`
    return leader.getBlockedDiskIdsCount() > 0 && availableCount <= leader.getVoterIdsCount() / 2;
  }

  private static int toBit(boolean value) {
    return value ? 1 : 0;
  }
}
