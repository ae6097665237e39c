package io.cedarleaf.tx.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Grows, drains, repairs and shrinks a cluster of real processes through the commands. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class MembershipCommandTest {
  @TempDir private Path directory;
  private TestCluster cluster;

  @AfterEach
  void killNodes() throws IOException, InterruptedException {
    openCluster().kill();
  }

  @Test
  void replacesNodesWithoutLosingData() throws IOException, InterruptedException {
    cluster = new TestCluster(directory, 3, 4);
    cluster.start();
    assertThat(
            cluster.commit(0, "first", TestCluster.formatPut("note/1", "kept", "absent")).status())
        .isEqualTo(200);
    assertOutput(runOnNode("decommission", 0), 1, "refused: without node 0, 2 machines");
    assertOutput(runOnNode("decommission", 9), 1, "there is no node 9");

    assertOutput(runOnNode("drain", 0), 0, "Node 0 leads no group");
    assertOutput(runOnNode("safe-to-stop", 1), 1, "no majority of healthy replicas");
    assertOutput(runOnNode("drain", 1), 1, "refused: without node 1");
    assertOutput(runOnNode("drain", 0, "--cancel"), 0, "accepts leadership again");

    assertOutput(startCluster("--nodes=5"), 0, "Started 2 of 5 nodes");
    LocalCluster grown = openCluster();
    grown.waitUntil(
        status -> status.getNode(4).replicaCount() == 3 && status.listMovingGroups().isEmpty(),
        LocalCluster.START_TIMEOUT);
    assertOutput(runOnNode("decommission", 0), 0, "Node 0 is decommissioned");
    assertOutput(runOnNode("drain", 0), 1, "refused: node 0 is decommissioned");

    assertOutput(
        TestCluster.runCommand("cluster", "configure", "--rebuild-delay=2s", formatEndpoints()),
        0,
        "Rebuild delay 2000 ms");
    grown.getNode(1).kill();
    grown.waitUntil(status -> status.getNode(1).replicaCount() == 0, LocalCluster.START_TIMEOUT);
    assertOutput(runOnNode("decommission", 1), 0, "Node 1 is decommissioned");

    // Node 1 has never heard of its decommission, and node 4 returns with an empty disk.
    grown.getNode(4).kill();
    MoreFiles.deleteRecursively(
        grown.getNode(4).getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    assertOutput(startCluster(), 0, "Started 1 of 5 nodes");
    grown.waitUntil(
        _ -> !grown.getNode(0).isRunning() && !grown.getNode(1).isRunning(),
        LocalCluster.START_TIMEOUT);
    assertThat(grown.getNode(1).getLogFile()).content().contains("This node is decommissioned");
    assertThat(grown.fetchStatus().nodes()).hasSize(5);
    assertThat(cluster.readRecord(2, "note/1").get("value").asString()).isEqualTo("kept");
  }

  @Test
  void startLeavesNoProcessOfDeletedFounders() throws IOException, InterruptedException {
    cluster = new TestCluster(directory, 3, 1);
    cluster.start();
    assertOutput(startCluster("--nodes=6"), 0, "Started 3 of 6 nodes");
    LocalCluster grown = openCluster();
    List<String> decommission =
        List.of("node", "decommission", "--endpoints=" + grown.getEndpoints().getLast());
    List<Integer> founderIds = List.of(0, 1, 2);
    for (int nodeId : founderIds) {
      assertOutput(runCommand(decommission, "--node=" + nodeId), 0, "is decommissioned");
    }
    for (int nodeId : founderIds) {
      grown.getNode(nodeId).killAndWipe();
    }

    assertOutput(startCluster(), 0, "Started 0 of 6 nodes");

    assertThat(founderIds).noneMatch(nodeId -> grown.getNode(nodeId).isRunning());
  }

  private LocalCluster openCluster() throws IOException {
    return new LocalCluster(directory, LocalCluster.readSettings(directory).orElseThrow());
  }

  private TestCluster.Reply startCluster(String... options) {
    return runCommand(List.of("cluster", "start", "--data-directory=" + directory), options);
  }

  private TestCluster.Reply runOnNode(String command, int nodeId, String... options) {
    return runCommand(List.of("node", command, "--node=" + nodeId, formatEndpoints()), options);
  }

  private String formatEndpoints() {
    return "--endpoints=" + String.join(",", cluster.processes.getEndpoints());
  }

  private static TestCluster.Reply runCommand(List<String> arguments, String... options) {
    return TestCluster.runCommand(
        Stream.concat(arguments.stream(), Stream.of(options)).toArray(String[]::new));
  }

  private static void assertOutput(TestCluster.Reply reply, int exitCode, String text) {
    assertThat(reply.text()).contains(text);
    assertThat(reply.status()).isEqualTo(exitCode);
  }
}
