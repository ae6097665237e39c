package io.cedarleaf.tx.cli.operator;

import static io.cedarleaf.tx.cli.operator.LocalCluster.START_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.cedarleaf.tx.cli.operator.TestCluster.Reply;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.NodeState;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Recovers three real nodes from the only one that lacks the last commit. */
@Timeout(240)
class LostMajorityTest {
  private static final int NOTE_COUNT = 12;

  @TempDir private Path directory;
  private TestCluster cluster;

  @AfterEach
  void killNodes() throws Exception {
    cluster.processes.kill();
  }

  @Test
  void discardsCommitsOnlyOfNamedNodesAndTakesThoseBack() throws Exception {
    cluster = new TestCluster(directory, /* nodeCount= */ 3, /* shardCount= */ 3);
    cluster.start();
    LocalCluster processes = cluster.processes;
    cluster.commitNotes(0, NOTE_COUNT, "kept");
    processes.waitUntil(
        status ->
            status.getNode(0).maxLag() == 0
                && status.shards().stream().allMatch(shard -> shard.validatedIntentCount() == 0),
        START_TIMEOUT);
    processes.getNode(0).requestStop();
    processes.getNode(0).waitForStop();
    processes.waitUntil(ClusterStatus::serving, START_TIMEOUT);
    cluster.commitNotes(1, NOTE_COUNT, "lost");
    processes.kill();
    processes.startNode(0);
    processes.waitUntil(status -> status.getNode(0).state() == NodeState.RECOVERING, START_TIMEOUT);

    assertCommand("cluster trust-disks --yes", 1, "cluster recover --accept-data-loss");
    assertCommand("cluster recover --accept-data-loss --yes", 1, "because nodes [1, 2]");
    assertCommand(
        "cluster recover --accept-data-loss --lost-nodes=1 --yes", 1, "because nodes [2]");
    assertCommand("cluster recover --dry-run --lost-nodes=1,2", 0, "COMMITS MAY BE LOST");
    assertThat(processes.fetchStatus().listGroups()).allMatch(group -> group.leaderId() == null);
    assertCommand(
        "cluster recover --accept-data-loss --lost-nodes=1,2 --yes",
        0,
        "Shards [0, 1, 2]: recovered from the log of node 0, and COMMITS MAY BE LOST");
    cluster.assertNotes(0, NOTE_COUNT, "kept");
    cluster.commitNotes(0, NOTE_COUNT, "new");

    cluster.start();
    processes.waitUntil(status -> status.findUnsafeStopReason(0).isEmpty(), START_TIMEOUT);
    processes.getNode(0).kill();
    processes.waitUntil(ClusterStatus::serving, START_TIMEOUT);
    cluster.assertNotes(1, NOTE_COUNT, "new");
    assertThat(readExports(1))
        .filteredOn(line -> line.contains("\"value\":\"lost\""))
        .hasSizeGreaterThanOrEqualTo(NOTE_COUNT);
  }

  private List<String> readExports(int nodeId) throws IOException {
    List<String> lines = new ArrayList<>();
    Path dataDirectory = cluster.processes.getNode(nodeId).getDataDirectory();
    for (Path loop : listFiles(dataDirectory, "loop-*")) {
      for (Path file : listFiles(loop.resolve("log"), "discarded-*.jsonl")) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    return lines;
  }

  private static List<Path> listFiles(Path parent, String glob) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(parent, glob)) {
      return ImmutableList.copyOf(files);
    }
  }

  private void assertCommand(String command, int expectedExitCode, String expectedText) {
    Reply reply =
        TestCluster.runCommand((command + " --endpoints=" + cluster.getEndpoint(0)).split(" "));
    assertThat(reply.text()).contains(expectedText);
    assertThat(reply.status()).as(reply.text()).isEqualTo(expectedExitCode);
  }
}
