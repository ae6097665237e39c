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

  private static NodeStatus createStatus(long uptimeSeconds, long frameCount) {
    return NodeStatus.newBuilder()
        .setUptimeNanos(uptimeSeconds * 1_000_000_000)
        .putEventCounts("frame_sent", frameCount)
        .build();
  }
}
