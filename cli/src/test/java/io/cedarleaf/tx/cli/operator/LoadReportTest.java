package io.cedarleaf.tx.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.NodeStatus;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LoadReportTest {
  @Test
  void computesRatesOfTheNodesThatAnsweredTwiceWithoutARestart() {
    NodeStatus first = createStatus(1, 100);
    NodeStatus restarted = createStatus(2, 5).toBuilder().setStartTimeMillis(7).build();
    LoadReport report =
        LoadReport.create(
            Map.of(0, first, 1, first, 2, first, 3, first, 4, first),
            Map.of(
                0,
                createStatus(3, 120),
                1,
                createStatus(5, 500),
                2,
                createStatus(3, 140),
                3,
                restarted,
                5,
                first),
            /* oracleId= */ 0);

    assertThat(report.nodeCount()).isEqualTo(3);
    assertThat(report.rows()).contains(new LoadReport.Row("frames sent/s", 20, 100, 1, 10.0, 130));
  }

  @Test
  void measuresFormationFromTheFirstStart() {
    Map<Integer, NodeStatus> statuses =
        Map.of(0, createStartedStatus(1_000, 5_000), 1, createStartedStatus(3_000, 7_500));
    LoadReport report = LoadReport.create(statuses, statuses, null);
    assertThat(report.startSpreadSeconds()).isEqualTo(2);
    assertThat(report.formationSeconds()).isEqualTo(6.5);

    statuses = Map.of(0, createStartedStatus(1_000, 5_000), 1, createStartedStatus(3_000, 0));
    assertThat(LoadReport.create(statuses, statuses, null).formationSeconds()).isNull();
  }

  private static NodeStatus createStartedStatus(long startTimeMillis, long readyTimeMillis) {
    return NodeStatus.newBuilder()
        .setStartTimeMillis(startTimeMillis)
        .setReadyTimeMillis(readyTimeMillis)
        .build();
  }

  private static NodeStatus createStatus(long uptimeSeconds, long frameCount) {
    return NodeStatus.newBuilder()
        .setUptimeNanos(uptimeSeconds * 1_000_000_000)
        .putEventCounts("frame_sent", frameCount)
        .build();
  }
}
