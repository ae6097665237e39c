package io.cedarleaf.tx.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.NodeState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The slow-commit logs of three real nodes name the one that has a fault. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SlowCommitLogTest {
  private static final int NODE_COUNT = 3;
  private static final String SECRET = "private-note";

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static PeerProxies proxies;
  private static CedartxClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    Path source = directory.resolve("slow_syncs.c");
    Path library = directory.resolve("slow_syncs.so");
    Files.write(source, Resources.toByteArray(Resources.getResource("slow_syncs.c")));
    FaultInjector.runProgram("cc", "-shared", "-fPIC", "-o", library.toString(), source.toString());
    cluster =
        new LocalCluster(
            directory,
            new LocalCluster.Settings(
                NODE_COUNT,
                /* shardCount= */ 6,
                LocalCluster.Settings.findFreeBasePort(NODE_COUNT),
                List.of("-Xmx512m", "-XX:TieredStopAtLevel=1"),
                List.of("--loops=1", "--store-memory-mib=64", "--slow-commit-threshold=150ms")));
    cluster.setLauncher(
        id -> List.of("env", "LD_PRELOAD=" + library, "SLOW_SYNCS_TRIGGER=" + getTrigger(id)));
    proxies = new PeerProxies(cluster.getPeerBindAddresses());
    cluster.setPeerAddresses(proxies.getAddresses());
    cluster.start(LocalCluster.START_TIMEOUT);
    client =
        CedartxClient.connect(cluster.createClientOptions().withTimeout(Duration.ofSeconds(60)));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    cluster.kill();
    proxies.close();
  }

  /** The other two replicas would form a majority without the slow one. */
  @Test
  @Order(Integer.MAX_VALUE)
  void namesTheNodeWithASlowDiskWhileAnotherIsStopped() throws Exception {
    waitUntil(
        status -> status.nodes().stream().noneMatch(node -> node.state() == NodeState.RECOVERING));
    cluster.getNode(2).requestStop();
    cluster.getNode(2).waitForStop();
    commitOnAllShards(0);
    Files.createFile(getTrigger(1));

    assertLogNamesSlowest("(validation|replication) node=\\d shard=\\d replica=1");
  }

  @Test
  void namesTheNodeBehindADelayedLink() throws Exception {
    for (int count = 0; count < 20; count++) {
      commitOnAllShards(count);
    }
    waitUntil(status -> status.getNode(2).leaderCount() >= 2);
    proxies.delayLinks(FaultInjector.selectLinksOf(2), Duration.ofMillis(100));
    try {
      assertLogNamesSlowest("\\w+ node=2");
    } finally {
      proxies.delayLinks((_, _) -> false, Duration.ZERO);
    }
  }

  /** A busy machine adds slow commits with other causes, so not every line must match. */
  private static void assertLogNamesSlowest(String stagePattern) throws Exception {
    List<String> patterns = new ArrayList<>();
    // The lines are written in the background, so a later round may find that of an earlier commit.
    for (int count = 0; count < 30 && !containsMatch(patterns); count++) {
      patterns.add(
          ".*id=%s status=COMMITTED .*; slowest: %s .*"
              .formatted(commitOnAllShards(count), stagePattern));
      Thread.sleep(50);
    }

    assertThat(containsMatch(patterns)).as("%s in %s", stagePattern, readLines()).isTrue();
    assertThat(readLines()).noneMatch(line -> line.contains(SECRET));
  }

  private static boolean containsMatch(List<String> patterns) throws IOException {
    return readLines().stream().anyMatch(line -> patterns.stream().anyMatch(line::matches));
  }

  /** Returns the ID of a commit whose home is the shard of the partition with homeIndex. */
  private static String commitOnAllShards(int homeIndex) {
    List<Step> steps =
        IntStream.range(0, 40)
            .mapToObj(
                index ->
                    Steps.append(Steps.key(SECRET + index, ""), ByteString.copyFromUtf8(SECRET)))
            .toList();
    TransactionId id = client.generateId(SECRET + homeIndex);
    Outcome outcome = client.commitWithTrace(id, steps).join();
    assertThat(outcome.getTraceList()).isNotEmpty();
    return TransactionIds.formatId(id);
  }

  private static List<String> readLines() throws IOException {
    List<String> lines = new ArrayList<>();
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      lines.addAll(Files.readAllLines(cluster.getNode(nodeId).getLogFile()));
    }
    return lines;
  }

  private static void waitUntil(Predicate<ClusterStatus> condition) throws Exception {
    cluster.waitUntil(condition, Duration.ofMinutes(2));
  }

  private static Path getTrigger(int nodeId) {
    return directory.resolve("node-" + nodeId + ".slow");
  }
}
