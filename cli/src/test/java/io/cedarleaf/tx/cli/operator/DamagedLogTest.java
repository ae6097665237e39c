package io.cedarleaf.tx.cli.operator;

import static io.cedarleaf.tx.cli.operator.TestCluster.formatPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Damages the log of a founder whose flushed checkpoints name it as the only voter. */
@Timeout(180)
class DamagedLogTest {
  private static final String VALUE = "acknowledged-value";

  @TempDir Path directory;
  private TestCluster cluster;
  private LocalCluster processes;

  @BeforeEach
  void startFounder() throws Exception {
    cluster = new TestCluster(directory, 1, 1);
    // With one loop, the shard and the metadata group share the damaged log.
    var settings =
        new LocalCluster.Settings(
            1,
            1,
            HostAndPort.fromString(cluster.getEndpoint(0)).getPort(),
            List.of("-Xmx512m"),
            List.of("--loops=1", "--store-memory-mib=64"));
    processes = new LocalCluster(directory, settings.withNodeCount(3));
    new LocalCluster(directory, settings).start(LocalCluster.START_TIMEOUT);
  }

  @AfterEach
  void killCluster() throws Exception {
    processes.kill();
  }

  @Test
  void founderWaitsForItsPeersAfterGrowth() throws Exception {
    new NodeFiles(processes.getNode(0)).waitForFlush(0);
    processes.start(LocalCluster.START_TIMEOUT);
    waitUntil(
        status ->
            status.listMovingGroups().isEmpty()
                && status.listGroups().stream().allMatch(group -> group.nodeIds().size() == 3));
    commitAndDamageNote();

    processes.startNode(0);
    waitUntil(status -> status.getNode(0).state() != ClusterStatus.NodeState.STARTING);
    assertThat(
            cluster.send(0, "POST", "/v1/read", "{\"keys\": [{\"partition\": \"note\"}]}").status())
        .isEqualTo(503);
    TestCluster.Reply trust =
        TestCluster.runCommand(
            "node", "trust-disk", "--yes", "--endpoints=" + cluster.getEndpoint(0));
    assertThat(trust.text()).contains("--accept-data-loss");
    assertThat(trust.status()).isEqualTo(1);
    assertThat(processes.fetchStatus().shards().getFirst().recoveringNodeIds()).contains(0);

    processes.startNode(1);
    processes.startNode(2);
    waitUntil(status -> status.problems().isEmpty());
    assertThat(cluster.readRecord(0, "note").get("value").asString()).isEqualTo(VALUE);
  }

  @Test
  void onlyReplicaOfAShardRefusesToStartDuringGrowth() throws Exception {
    for (int index = 0; index < 16; index++) {
      assertThat(
              cluster
                  .commit(
                      0,
                      "large-" + index,
                      formatPut("large/" + index, "x".repeat(1_000_000), "absent"))
                  .status())
          .isEqualTo(200);
    }
    assertThat(
            TestCluster.runCommand(
                    "cluster",
                    "configure",
                    "--move-rate-mib=1",
                    "--endpoints=" + cluster.getEndpoint(0))
                .status())
        .isZero();
    // The flush truncates the log, so the shard's learner needs a throttled snapshot.
    var files = new NodeFiles(processes.getNode(0));
    files.waitForFlush(0);
    processes.startNode(1);
    waitUntil(
        status ->
            status.metadata().nodeIds().size() == 2 && status.metadata().targetNodeIds().isEmpty());
    commitAndDamageNote();
    List<Path> segments =
        files.listFiles(".wal").stream()
            .filter(file -> file.toString().contains("loop-0"))
            .toList();

    // A sole voter opens its log only after the nodes that have joined it have answered.
    processes.startNode(1);
    for (int startCount = 0; startCount < 2; startCount++) {
      processes.startNode(0);
      assertThatThrownBy(() -> processes.waitUntil(_ -> false, Duration.ofSeconds(30)))
          .isInstanceOf(RuntimeException.class);
      assertThat(processes.getNode(0).isRunning()).isFalse();
    }
    assertThat(processes.getNode(0).getLogFile())
        .content()
        .contains("group=0 has no other replica");
    assertThat(files.listFiles(".wal")).containsAll(segments);
  }

  private void commitAndDamageNote() throws Exception {
    assertThat(cluster.commit(0, "save-1", formatPut("note", VALUE, "absent")).status())
        .isEqualTo(200);
    assertThat(cluster.commit(0, "save-2", formatPut("later", "1", "absent")).status())
        .isEqualTo(200);
    processes.kill();
    new NodeFiles(processes.getNode(0)).damageText(".wal", VALUE);
  }

  private void waitUntil(Predicate<ClusterStatus> condition) throws Exception {
    processes.waitUntil(condition, LocalCluster.START_TIMEOUT);
  }
}
