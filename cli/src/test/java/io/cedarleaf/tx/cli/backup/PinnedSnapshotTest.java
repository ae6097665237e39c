package io.cedarleaf.tx.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.RateLimiter;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.client.ClientOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PinnedSnapshotTest {
  private static final long TIMESTAMP_AFTER_OUTAGE = 2;

  private long oracleTimestamp = 1;
  private boolean hasFirstShardAnswered;

  @Test
  void takesItsTimestampAfterTheWaitForAnUnavailableShard() throws Exception {
    ClientOptions options =
        ClientOptions.create(List.of("127.0.0.1:1"))
            .withInterceptor(
                (request, _) -> CompletableFuture.completedFuture(createResponse(request)));

    try (var connection = new ClusterConnection(options, Duration.ofMinutes(1), 1);
        var snapshot = PinnedSnapshot.open(connection, RateLimiter.create(1))) {
      assertThat(snapshot.getTimestamp()).isEqualTo(TIMESTAMP_AFTER_OUTAGE);
    }
  }

  /** Shard 1 is unavailable until shard 0 has answered. */
  private synchronized Response createResponse(Request request) {
    Response.Builder response = Response.newBuilder();
    if (request.hasGetClusterMap()) {
      response.getClusterMapBuilder().addShardsBuilder();
      response.getClusterMapBuilder().addShardsBuilder();
    } else if (request.getMaintenance().getShard() == 0) {
      hasFirstShardAnswered = true;
      response.getMaintenanceStateBuilder().setOracleTimestamp(oracleTimestamp);
    } else if (hasFirstShardAnswered) {
      oracleTimestamp = TIMESTAMP_AFTER_OUTAGE;
      response.getMaintenanceStateBuilder().setOracleTimestamp(oracleTimestamp);
    } else {
      response.getRefusalBuilder().setCode(RefusalCode.UNAVAILABLE);
    }
    return response.build();
  }
}
