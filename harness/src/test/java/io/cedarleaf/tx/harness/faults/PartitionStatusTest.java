package io.cedarleaf.tx.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.MembershipCommand;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.NodeState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The status of real nodes whose peer links are cut, while their client ports answer. */
class PartitionStatusTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir private Path directory;
  private LocalCluster cluster;
  private PeerProxies proxies;

  @AfterEach
  void killNodes() throws IOException, InterruptedException {
    cluster.kill();
    proxies.close();
  }

  @Test
  void namesPartitionedNodeAndIgnoresItsStaleMap() throws Exception {
    startCluster(4);
    proxies.blockLinks(FaultInjector.selectLinksOf(0));
    ClusterStatus status =
        waitUntil(current -> current.serving() && isOnlyPartitionedNode(current, 0));
    assertThat(status.problems()).anyMatch(line -> line.matches("Node 0 .* peer address.*"));

    List<String> connectedEndpoints = cluster.getEndpoints().subList(1, 4);
    long newVersion =
        cluster
            .createAdminClient()
            .changeMembership(
                connectedEndpoints, MembershipCommand.newBuilder().setDecommissionNodeId(0))
            .getVersion();

    assertThat(newVersion).isGreaterThan(status.mapVersion());
    // The first endpoint is that of node 0.
    waitUntil(current -> current.mapVersion() >= newVersion);
  }

  @Test
  void refusesToStopTheRelayOfCutLink() throws Exception {
    startCluster(3);
    proxies.blockLinks((sourceId, targetId) -> sourceId + targetId == 3);
    ClusterStatus status =
        waitUntil(
            current ->
                current.problems().toString().contains("Cut links between nodes: 1 and 2")
                    && current.findUnsafeStopReason(1).isEmpty());
    assertThat(status.findUnsafeStopReason(0)).isPresent();

    proxies.healPartition();
    waitUntil(current -> current.problems().isEmpty() && current.findUnsafeStopReason(0).isEmpty());
  }

  @Test
  void namesNodeOfAnotherClusterAtMembersAddress() throws Exception {
    startCluster(3);
    cluster.getNode(2).kill();
    int port = LocalCluster.readSettings(directory).orElseThrow().basePort() + 2;
    // The proxy of node 2 would lead to the other cluster's peer port, which refuses the traffic.
    var other = new LocalCluster(directory.resolve("other"), createSettings(1, port));
    try {
      other.start(LocalCluster.START_TIMEOUT);
      assertThat(cluster.fetchStatus().problems())
          .anyMatch(line -> line.matches("Node 2 .* a node of another cluster answers.*"));
    } finally {
      other.kill();
    }
  }

  private static boolean isOnlyPartitionedNode(ClusterStatus status, int nodeId) {
    return status.nodes().stream()
        .allMatch(
            node ->
                node.state() == (node.nodeId() == nodeId ? NodeState.PARTITIONED : NodeState.UP));
  }

  private ClusterStatus waitUntil(Predicate<ClusterStatus> condition)
      throws IOException, InterruptedException {
    return cluster.waitUntil(condition, TIMEOUT);
  }

  private void startCluster(int nodeCount) throws IOException, InterruptedException {
    int basePort = LocalCluster.Settings.findFreeBasePort(nodeCount);
    cluster = new LocalCluster(directory, createSettings(nodeCount, basePort));
    proxies = new PeerProxies(cluster.getPeerBindAddresses());
    cluster.setPeerAddresses(proxies.getAddresses());
    cluster.start(LocalCluster.START_TIMEOUT);
  }

  private static LocalCluster.Settings createSettings(int nodeCount, int basePort) {
    return new LocalCluster.Settings(
        nodeCount,
        /* shardCount= */ 4,
        basePort,
        List.of("-Xmx512m", "-XX:TieredStopAtLevel=1"),
        List.of("--loops=1", "--store-memory-mib=64"));
  }
}
