package io.cedarleaf.tx.cli.backup;

import static io.cedarleaf.tx.cli.backup.BackupFixture.createCluster;
import static io.cedarleaf.tx.cli.backup.BackupFixture.runOn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends the requests that a failed command can have left in transit, after the next command. */
class LateChangeTest {
  private static final String BACKUP_ID = "backup";

  @TempDir Path directory;

  @Test
  void commandsSupersedeTheRequestsInTransit() throws Exception {
    LocalCluster cluster = createCluster(directory, 1, 2);
    try {
      cluster.start(LocalCluster.START_TIMEOUT);
      try (var connection =
          new ClusterConnection(cluster.createClientOptions(), Duration.ofSeconds(60), 1)) {
        checkFence(cluster, connection);
        checkRetention(cluster, connection);
        checkRefusedRestore(connection);
      }
    } finally {
      cluster.kill();
    }
  }

  /** The highest epoch that a shard has is even in the first round, and odd in the second. */
  private static void checkFence(LocalCluster cluster, ClusterConnection connection)
      throws Exception {
    for (long seenEpoch : List.of(0L, 11L)) {
      if (seenEpoch > 0) {
        connection.broadcast(MaintenanceRequest.newBuilder().setRaiseFenceEpoch(seenEpoch));
      }
      runOn(cluster, "standby", "unfence").parseJson();

      for (long lateEpoch = seenEpoch + 1; lateEpoch <= seenEpoch + 2; lateEpoch++) {
        assertThat(
                connection.broadcast(MaintenanceRequest.newBuilder().setRaiseFenceEpoch(lateEpoch)))
            .allMatch(state -> state.getFenceEpoch() % 2 == 0);
      }
    }
  }

  /** Shard 0 is empty, and no shard has received the beginning when the rerun is refused. */
  private static void checkRefusedRestore(ClusterConnection connection) throws Exception {
    MaintenanceRequest.Builder lateRequest =
        MaintenanceRequest.newBuilder()
            .setRestore(
                RestoreRequest.newBuilder()
                    .setBackupId(BACKUP_ID)
                    .setBeginSnapshot(connection.fetchTimestamp()))
            .setObservedTimestamp(connection.fetchObservedTimestamp());
    List<MaintenanceState> states = connection.describeShards();
    var restorer = new Restorer(connection, BACKUP_ID, new PrintWriter(Writer.nullWriter()));
    List<MaintenanceState> writtenStates =
        List.of(states.getFirst(), states.getLast().toBuilder().setWritten(true).build());
    assertThatThrownBy(() -> restorer.checkEmpty(writtenStates)).hasMessageContaining("not empty");

    connection.executeMaintenance(0, lateRequest);

    assertThat(connection.describeShards()).noneMatch(MaintenanceState::getRestoring);
  }

  private static void checkRetention(LocalCluster cluster, ClusterConnection connection)
      throws Exception {
    MaintenanceRequest lateRequest =
        MaintenanceRequest.newBuilder()
            .setSetRetentionSeconds(60)
            .setObservedTimestamp(connection.fetchObservedTimestamp())
            .build();
    runOn(cluster, "retention", "--off").parseJson();

    assertThat(connection.execute(connection.createRequest(0, lateRequest)).hasRefusal()).isTrue();
    assertThat(connection.describeShards()).allMatch(state -> state.getRetentionSeconds() == 0);
  }
}
