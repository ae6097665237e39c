package io.cedarleaf.tx.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.server.proto.NodeReport;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.gateway.ClientResponse;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestMetricsTest {
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          COMMIT, outcome { status: UNKNOWN }, 1
          GET_STATUS, outcome { status: UNKNOWN }, 1
          COMMIT, outcome { status: ABORTED reason: ABORT_REASON_UNAVAILABLE }, 1
          GET_STATUS, outcome { status: ABORTED reason: ABORT_REASON_UNAVAILABLE }, 0
          COMMIT, outcome { status: ABORTED reason: ABORT_REASON_CONFLICT }, 0
          COMMIT, outcome { status: COMMITTED }, 0
          STAGE, refusal { code: OVERLOADED }, 1
          READ, refusal { code: UNAVAILABLE }, 1
          READ, refusal { code: INVALID_ARGUMENT }, 0
          """)
  @DetectsMutation(
      name = "status-unknown-failure",
      rule = "The status page counts an unknown outcome as a failed request.")
  void countsOnlyFailuresThatTheClusterCauses(
      Request.BodyCase type, String responseText, long expectedFailureCount)
      throws TextFormat.ParseException {
    var metrics = new RequestMetrics();
    Response response = TextFormat.parse(responseText, Response.class);
    metrics.recordResponse(new ClientResponse().reset(1, type).setMessage(response), 1_000);

    NodeReport.Builder report = NodeReport.newBuilder();
    metrics.fillReport(report);
    assertThat(report.getResponseCount()).isEqualTo(1);
    assertThat(report.getFailedResponseCount()).isEqualTo(expectedFailureCount);
  }
}
