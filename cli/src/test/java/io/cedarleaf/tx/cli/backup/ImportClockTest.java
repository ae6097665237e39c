package io.cedarleaf.tx.cli.backup;

import static io.cedarleaf.tx.cli.backup.BackupFixture.createCluster;
import static io.cedarleaf.tx.cli.backup.BackupFixture.runOn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.RestoreFinish;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import io.cedarleaf.tx.client.RequestInterceptor;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** import on a real node whose timestamps are ahead of its clock. */
class ImportClockTest {
  @TempDir Path directory;

  @Test
  @DetectsMutation(
      name = "import-timestamp-lead",
      rule = "An import compares a time of expiry with the cluster's date, not its timestamp.")
  void importsValueThatExpiresInAnHour() throws Exception {
    LocalCluster cluster = createCluster(directory.resolve("cluster"), 1, 1);
    try {
      cluster.start(LocalCluster.START_TIMEOUT);
      long expiresAt;
      try (var connection =
          new ClusterConnection(cluster.createClientOptions(), Duration.ofSeconds(60), 1)) {
        long timestamp = connection.describeShards().getFirst().getOracleTimestamp();
        expiresAt = timestamp + Timestamps.toInterval(Duration.ofHours(1));
        restoreEmptyBackup(connection, timestamp + Timestamps.toInterval(Duration.ofHours(8)));
      }
      Path file =
          Files.writeString(
              directory.resolve("import.jsonl"),
              "{\"partition\":\"session\",\"value\":\"x\",\"expires_at\":%d}".formatted(expiresAt));

      assertThat(runOn(cluster, "import", file).parseJson().get("written_count").asLong()).isOne();
      assertThat(runOn(cluster, "import", file).parseJson().get("unchanged_count").asLong())
          .isOne();
    } finally {
      cluster.kill();
    }
  }

  /** The replies show a forward step of the clocks, which the timestamps have not followed. */
  @Test
  @DetectsMutation(
      name = "import-timestamp-lag",
      rule = "An import dates no value while the cluster's timestamps lag its clocks.")
  void refusesTimeOfExpiryWhileTimestampsLag() throws Exception {
    LocalCluster cluster = createCluster(directory.resolve("cluster"), 1, 1);
    RequestInterceptor interceptor =
        (request, next) -> next.apply(request).thenApply(ImportClockTest::addLag);
    try {
      cluster.start(LocalCluster.START_TIMEOUT);
      try (var connection =
          new ClusterConnection(
              cluster.createClientOptions().withInterceptor(interceptor),
              LocalCluster.START_TIMEOUT,
              1)) {
        assertThatThrownBy(() -> new ImportClock(connection).estimateDate(Steps.key("p", "")))
            .hasMessageContaining("behind its clocks");
      }
    } finally {
      cluster.kill();
    }
  }

  private static Response addLag(Response response) {
    if (!response.hasMaintenanceState()) {
      return response;
    }
    Response.Builder result = response.toBuilder();
    result
        .getMaintenanceStateBuilder()
        .getClockHistoryBuilder()
        .addCorrectionsBuilder()
        .setTimestamp(
            response.getMaintenanceState().getOracleTimestamp()
                - Timestamps.toInterval(Duration.ofHours(1)))
        .setLeadInterval(-Timestamps.toInterval(Duration.ofHours(8)));
    return result.build();
  }

  private static void restoreEmptyBackup(ClusterConnection connection, long snapshot)
      throws Exception {
    var restore = RestoreRequest.newBuilder().setBackupId("backup").setBeginSnapshot(snapshot);
    connection.broadcast(MaintenanceRequest.newBuilder().setRestore(restore));
    long horizon = connection.describeShards().getFirst().getOracleTimestamp();
    restore.setFinish(RestoreFinish.newBuilder().setHorizon(horizon));
    connection.broadcast(MaintenanceRequest.newBuilder().setRestore(restore));
  }
}
