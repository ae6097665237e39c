package io.cedarleaf.tx.cli.operator;

import static io.cedarleaf.tx.cli.operator.TestCluster.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.cli.operator.TestCluster.Reply;
import io.cedarleaf.tx.client.BlockingClient;
import io.cedarleaf.tx.client.BlockingTransaction;
import io.cedarleaf.tx.client.WrongClusterException;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The Java client and the commands with default options, against two clusters of one process each.
 */
class ClientDefaultsTest {
  @TempDir static Path directory;
  private static TestCluster cluster;
  private static TestCluster foreignCluster;
  private static BlockingClient client;

  @BeforeAll
  static void startClusters() throws Exception {
    cluster = new TestCluster(directory.resolve("intended"), 1, 2);
    cluster.start();
    foreignCluster = new TestCluster(directory.resolve("foreign"), 1, 2);
    foreignCluster.start();
    client = BlockingClient.connect(cluster.getEndpoint(0));
  }

  @AfterAll
  static void killClusters() throws Exception {
    cluster.processes.kill();
    foreignCluster.processes.kill();
    client.close();
  }

  @Test
  void appliesARepeatedResumeAndStageOnce() {
    Key counter = Steps.key("citation/1", "");
    BlockingTransaction transaction = client.begin();
    transaction.append(Steps.key("progress/1", ""), ByteString.EMPTY);
    TransactionId id = transaction.stage();
    Runnable handler =
        () -> {
          BlockingTransaction resumed = client.resume(id);
          resumed.add(counter, 1);
          resumed.stage();
        };
    handler.run();
    assertThatThrownBy(handler::run).hasMessageContainingAll("earlier resume", "stepCount");
    client.resume(id).commit();
    assertThat(client.read(List.of(counter)).getRecords(0).getCounter()).isEqualTo(1);
  }

  @Test
  void rewritesALogOfSeveralPagesWithoutLoss() {
    Key log = Steps.key("progress/2", "");
    appendEntries(log, 1_202, 1);
    client.run(
        transaction -> {
          List<LogEntry> entries = transaction.read(log).getEntriesList();
          transaction.delete(log);
          entries.stream().skip(1).forEach(entry -> transaction.append(log, entry.getValue()));
          return null;
        });
    assertThat(client.begin().read(log).getEntriesCount()).isEqualTo(1_201);
  }

  @Test
  void readsALogAboveTheSizeLimitOfAResponse() {
    Key log = Steps.key("progress/3", "");
    for (int count = 0; count < 9; count++) {
      appendEntries(log, 4, 1 << 20);
    }
    assertThat(client.begin().read(log).getEntriesCount()).isEqualTo(36);
    assertThat(client.begin().scan(log.getPartition(), "").getFirst().getEntriesCount())
        .isEqualTo(36);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "add mixed --delta=1",
        "status",
        "cluster configure --max-moves=1",
        "retention --off",
        "backup DIRECTORY"
      })
  void refusesEndpointsOfTwoClusters(String command) throws Exception {
    String arguments =
        "%s --endpoints=%s,%s"
            .formatted(
                command.replace("DIRECTORY", directory.resolve("backup").toString()),
                foreignCluster.getEndpoint(0),
                cluster.getEndpoint(0));
    Reply reply = runCommand(arguments.split(" ", -1));
    assertThat(reply.status()).isEqualTo(1);
    for (TestCluster listed : List.of(cluster, foreignCluster)) {
      assertThat(reply.text()).contains(listed.getEndpoint(0), fetchClusterId(listed));
      assertThat(listed.readRecord(0, "mixed").get("kind").asString()).isEqualTo("absent");
    }
  }

  @Test
  @DetectsMutation(
      name = "client-cluster-id-header",
      rule = "A node refuses a call that names another cluster.")
  void refusesAnOperatorRequestToAnotherCluster() throws Exception {
    String clusterId = client.getClusterMap().getClusterId();
    assertThatThrownBy(() -> client.getNodeStatus(foreignCluster.getEndpoint(0)))
        .isInstanceOf(WrongClusterException.class)
        .hasMessageContainingAll(clusterId, fetchClusterId(foreignCluster));
    Reply status =
        runCommand(
            "status",
            "--cluster-id=" + clusterId,
            "--endpoints=" + foreignCluster.getEndpoint(0) + "," + cluster.getEndpoint(0));
    assertThat(status.status()).isZero();
    assertThat(status.text()).contains(clusterId);
  }

  @Test
  void setsARetentionPeriodOnlyAfterConfirmation() {
    String endpoints = "--endpoints=" + cluster.getEndpoint(0);
    Reply refusal = runCommand("retention", "--set=60s", endpoints);
    assertThat(runCommand("retention", endpoints).text()).contains("forever");
    assertThat(refusal.status()).isEqualTo(1);
    assertThat(refusal.text()).contains("purges", "created before", "--yes");
  }

  private static void appendEntries(Key log, int entryCount, int sizeBytes) {
    var steps =
        Collections.nCopies(
            entryCount, Steps.append(log, ByteString.copyFrom(new byte[sizeBytes])));
    client.commit(client.generateId(steps), steps);
  }

  private static String fetchClusterId(TestCluster source) throws Exception {
    return source.send(0, "GET", "/v1/cluster", "").getField("/cluster_id");
  }
}
