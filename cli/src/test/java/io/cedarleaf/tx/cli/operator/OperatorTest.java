package io.cedarleaf.tx.cli.operator;

import static io.cedarleaf.tx.cli.operator.LocalCluster.START_TIMEOUT;
import static io.cedarleaf.tx.cli.operator.TestCluster.formatPut;
import static io.cedarleaf.tx.cli.operator.TestCluster.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.cedarleaf.tx.cli.Main;
import io.cedarleaf.tx.cli.operator.TestCluster.Reply;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.NodeState;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The operator's procedures, on real node processes. */
class OperatorTest {
  @TempDir Path directory;
  private TestCluster cluster;

  @AfterEach
  void killCluster() throws Exception {
    if (cluster != null) {
      cluster.processes.kill();
    }
  }

  @Test
  void rebuildsDamagedNodesAndEndsStallWithTrustDisk() throws Exception {
    startClusterWithNote(3);
    LocalCluster processes = cluster.processes;

    NodeProcess wiped = processes.getNode(0);
    wiped.kill();
    MoreFiles.deleteRecursively(wiped.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    cluster.start();

    NodeProcess corrupted = processes.getNode(1);
    corrupted.requestStop();
    corrupted.waitForStop();
    assertThat(corrupted.getLogFile()).content().contains("Node 1 stopped");
    corruptStore(corrupted);
    corruptLog(corrupted, 1);
    cluster.start();
    processes.waitUntil(status -> status.problems().isEmpty(), START_TIMEOUT);
    assertThat(corrupted.getLogFile())
        .content()
        .contains("group 0 is damaged", "group 1 has lost data");
    processes.waitUntil(
        _ -> corrupted.getDataDirectory().resolve("marks").toFile().list().length == 0,
        START_TIMEOUT);

    // Only the two rebuilt replicas remain, and one of them restarts.
    processes.getNode(2).kill();
    processes.getNode(1).kill();
    processes.startNode(1);
    processes.waitUntil(
        status ->
            status.nodes().get(1).state() == NodeState.RECOVERING
                && status.shards().stream().allMatch(shard -> shard.leaderId() == null),
        START_TIMEOUT);
    Reply stalled = runCommand("status", "--endpoints", cluster.getEndpoint(0));
    assertThat(stalled.status()).isOne();
    assertThat(stalled.text()).contains("cedartx node trust-disk --node 1");
    assertThat(cluster.send(1, "GET", "/readyz", "").status()).isEqualTo(503);

    Reply trusted =
        runCommand("node", "trust-disk", "--yes", "--endpoints", cluster.getEndpoint(1));
    assertThat(trusted.status()).isZero();
    assertThat(trusted.text()).contains("lost for good");
    processes.waitUntil(ClusterStatus::serving, START_TIMEOUT);
    assertThat(cluster.readRecord(1, "note").get("value").asString()).isEqualTo("saved");
    Reply degraded = runCommand("status", "--json", "--endpoints", cluster.getEndpoint(0));
    assertThat(degraded.status()).as(degraded.text()).isZero();
    assertThat(degraded.getField("/nodes/2/state")).isEqualTo("DOWN");
  }

  @Test
  void endsTheStallAfterAPowerCutWithOneCommand() throws Exception {
    startClusterWithNote(3);
    LocalCluster processes = cluster.processes;
    processes.kill();
    processes.startNode(0);
    processes.startNode(1);
    processes.waitUntil(
        status -> status.listGroups().stream().allMatch(g -> g.recoveringNodeIds().size() == 2),
        START_TIMEOUT);
    String endpoint = cluster.getEndpoint(0);
    assertThat(runCommand("status", "--endpoints", endpoint).text())
        .contains("cedartx cluster trust-disks");

    Reply unconfirmed = runCommand("cluster", "trust-disks", "--endpoints", endpoint);
    assertThat(unconfirmed.status()).isNotZero();
    assertThat(unconfirmed.text())
        .contains(
            "Nodes [0, 1]",
            "not answer: [2]",
            "of the replicas to trust are empty",
            "lost for good");
    assertThat(processes.fetchStatus().serving()).isFalse();

    assertThat(runCommand("cluster", "trust-disks", "--yes", "--endpoints", endpoint).status())
        .isZero();
    processes.waitUntil(ClusterStatus::serving, START_TIMEOUT);
    assertThat(cluster.readRecord(1, "note").get("value").asString()).isEqualTo("saved");
  }

  @Test
  void statusFailsIfItsOutputCannotBeWritten() throws Exception {
    startClusterWithNote(1);
    var closedOutput = new PrintWriter(new StringWriter());
    closedOutput.close();

    int exitCode =
        Main.createCommandLine()
            .setOut(closedOutput)
            .execute("status", "--endpoints", cluster.getEndpoint(0));

    assertThat(exitCode).isOne();
    assertThat(runCommand("status", "--endpoints", cluster.getEndpoint(0)).status()).isZero();
  }

  @Test
  void singleNodeKeepsItsSettingsAndNeverDiscardsItsOnlyCopy() throws Exception {
    startClusterWithNote(1);
    String option = "--data-directory=" + directory;
    assertThat(runCommand("cluster", "start", option).text()).startsWith("Started 0 of 1 nodes");
    assertThat(runCommand("cluster", "start", option, "--shards=5").text())
        .startsWith("error: --shards is 5, but it was fixed as 6");
    cluster.processes.kill();
    assertThat(runCommand("cluster", "start", option).text()).startsWith("Started 1 of 1 nodes");
    assertThat(cluster.readRecord(0, "note").get("value").asString()).isEqualTo("saved");
    assertThat(runCommand("cluster", "stop", option).text()).startsWith("Stopped 1 nodes");

    NodeProcess node = cluster.processes.getNode(0);
    corruptStore(node);
    cluster.processes.startNode(0);
    cluster.processes.waitUntil(
        status -> status.problems().toString().contains("no trustworthy replica"), START_TIMEOUT);
    Reply read = cluster.send(0, "POST", "/v1/read", "{\"keys\": [{\"partition\": \"note\"}]}");
    assertThat(read.status()).isEqualTo(503);
    assertThat(read.text()).contains("no trustworthy replica");
    node.kill();
    assertThat(node.getDataDirectory().resolve("loop-0/store"))
        .isDirectoryContaining("glob:**MANIFEST*");

    corruptLog(node, 1);
    assertThatThrownBy(cluster::start).hasMessageContainingAll("loop-1", "has no other replica");
  }

  @Test
  void doesNotStopProcessThatReusesProcessId() throws Exception {
    Process unrelated = new ProcessBuilder("sleep", "600").start();
    try {
      Files.writeString(directory.resolve("node-0.pid"), unrelated.pid() + "\n");
      assertThat(new TestCluster(directory, 1, 1).processes.stop()).isEmpty();
      assertThat(unrelated.isAlive()).isTrue();
    } finally {
      unrelated.destroy();
    }
  }

  @Test
  void namesBusyPortInOneLine() throws Exception {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      int port = socket.getLocalPort();
      Reply reply =
          runCommand("cluster", "start", "--data-directory=" + directory, "--base-port=" + port);
      assertThat(reply.status()).isOne();
      assertThat(reply.text()).startsWith("error: port " + port + " is in use").hasLineCount(1);
    }
  }

  private void startClusterWithNote(int nodeCount) throws Exception {
    cluster = new TestCluster(directory, nodeCount, 6);
    cluster.start();
    assertThat(cluster.commit(0, "save", formatPut("note", "saved", "absent")).status())
        .isEqualTo(200);
  }

  private static void corruptLog(NodeProcess node, int loopIndex) throws Exception {
    try (var segments = Files.list(node.getDataDirectory().resolve("loop-" + loopIndex + "/log"))) {
      Path lastSegment =
          segments.filter(file -> file.toString().endsWith(".wal")).sorted().toList().getLast();
      Files.write(lastSegment, new byte[512], StandardOpenOption.WRITE);
    }
  }

  private static void corruptStore(NodeProcess node) throws Exception {
    Files.writeString(node.getDataDirectory().resolve("loop-0/store/CURRENT"), "garbage");
  }
}
