package io.cedarleaf.tx.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.server.proto.NodeReport;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServingMetricTest {
  @Test
  @DetectsMutation(
      name = "operator-blocked-disk-metric",
      rule = "The serving metric is 0 if every majority needs a blocked follower.")
  void isZeroOnlyIfEveryMajorityNeedsABlockedFollower() {
    assertThat(scrapeServing(createLeader().addBlockedDiskIds(1))).isOne();
    assertThat(scrapeServing(createLeader().addBlockedDiskIds(1).addSilentIds(1))).isOne();
    assertThat(scrapeServing(createLeader().addBlockedDiskIds(1).addSilentIds(2))).isZero();
    assertThat(scrapeServing(createLeader().addBlockedDiskIds(1).addBlockedDiskIds(2))).isZero();
  }

  private static ReplicaStatus.Builder createLeader() {
    return ReplicaStatus.newBuilder().setServing(true).addAllVoterIds(List.of(0, 1, 2));
  }

  private static double scrapeServing(ReplicaStatus.Builder leader) {
    NodeReport report =
        NodeReport.newBuilder().setStatus(NodeStatus.newBuilder().addReplicas(leader)).build();
    var gauge =
        (GaugeSnapshot)
            ReportMetrics.createRegistry(report, ClusterMap.getDefaultInstance(), null)
                .scrape("cedartx_replica_serving"::equals)
                .get(0);
    return gauge.getDataPoints().getFirst().getValue();
  }
}
