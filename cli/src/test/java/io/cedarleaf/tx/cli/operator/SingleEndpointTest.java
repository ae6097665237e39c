package io.cedarleaf.tx.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.api.Headers;
import io.cedarleaf.tx.api.proto.CedartxAdminGrpc;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.NodeStatusRequest;
import io.cedarleaf.tx.cli.common.JavaCommands;
import io.cedarleaf.tx.cli.operator.TestCluster.Reply;
import io.cedarleaf.tx.client.Credentials;
import io.cedarleaf.tx.server.bootstrap.DataDirectory;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the operator commands through one load balancer, with TLS and tokens. Nothing listens on the
 * nodes' advertised client addresses, so neither a command nor a node can use them.
 */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SingleEndpointTest {
  private static final int NODE_COUNT = 4;
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final List<NodeProcess> nodes = new ArrayList<>();

  @TempDir static Path directory;
  private static int basePort;
  private static LoadBalancer balancer;

  @BeforeAll
  static void startCluster() throws IOException {
    basePort = Ports.findFreeRange(2 * NODE_COUNT);
    balancer = new LoadBalancer();
    String store = "--directory=" + directory.resolve("security");
    TestCluster.runCommand("security", "init", store, "local=127.0.0.1,127.0.0.3");
    TestCluster.runCommand("security", "add-token", store, "reader", "--right=read");
    IntStream.range(0, NODE_COUNT).forEach(nodeId -> nodes.add(new NodeProcess(directory, nodeId)));
    DataDirectory.requestFounding(nodes.getFirst().getDataDirectory());
  }

  @BeforeEach
  void waitUntilHealthy() throws Exception {
    forwardTo(0, 1, 2, 3);
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      if (!nodes.get(nodeId).isRunning()) {
        startNode(nodeId);
      }
    }
    waitForStatus("No problems found");
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      // Throws if the status has counted a node whose client port does not listen yet.
      new Socket(InetAddress.ofLiteral(Ports.HOST), basePort + nodeId).close();
    }
  }

  @AfterAll
  static void killCluster() throws Exception {
    killNodes();
    balancer.close();
  }

  @ParameterizedTest
  @CsvSource({
    "status --measure-load=100ms, 4 of 4 serving",
    "node safe-to-stop --node=2, Node 2 is safe to stop",
    "cluster configure --max-moves=7 --json, 7",
    "put note/1 --value=text --expected-version=any, ''",
    "retention, ''",
    "backup DIRECTORY/backup, ''",
    "export DIRECTORY/export.jsonl, ''",
  })
  void runsCommand(String command, String expectedText) {
    Reply reply = runCommand(command.replace("DIRECTORY", directory.toString()));
    assertThat(reply.text()).contains(expectedText);
    assertThat(reply.status()).as(reply.text()).isZero();
  }

  @Test
  @DetectsMutation(
      name = "command-relay-routes",
      rule = "A command reaches each node through any one endpoint.")
  void drainsOnlyTheNamedNode() {
    assertThat(runCommand("node drain --node=2").text()).contains("Node 2 leads no group");
    assertThat(listDrainingIds()).containsExactly(2);
    assertThat(runCommand("node drain --node=2 --cancel").status()).isZero();
    assertThat(listDrainingIds()).isEmpty();
  }

  @Test
  void importsRecords() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("import.jsonl"),
            "{\"partition\": \"imported\", \"value\": \"text\"}");

    assertThat(runCommand("import " + file).text()).contains("1 written");
    assertThat(runCommand("get imported").text()).contains("value=\"text\"");
  }

  @Test
  void relayedCallNeedsTheRightOfItsMethod() {
    assertThat(runCommandAs("reader", "status").status()).isZero();
    Reply reply = runCommandAs("reader", "node drain --node=1 --force");
    assertThat(reply.text()).contains("PERMISSION_DENIED");
    assertThat(listDrainingIds()).isEmpty();
  }

  @Test
  void relaysThroughThirdNode() {
    forwardTo(0);
    assertThat(fetchStatus("2", "1").getNodeId()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "4, 0, node 4 is not a member",
    "0, -1, node -1 is not a member",
    "127.0.0.1:1, 0, cedartx-node-id must be a node ID",
    "0, x, cedartx-via-node-id must be a node ID",
  })
  void relaysOnlyToMembers(String nodeId, String viaNodeId, String expectedMessage) {
    assertThatThrownBy(() -> fetchStatus(nodeId, viaNodeId)).hasMessageContaining(expectedMessage);
  }

  @Test
  void printsNoStackTraceForUnresolvedName() throws Exception {
    Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost\n");
    List<String> command =
        JavaCommands.createJavaCommand(List.of("-Djdk.net.hosts.file=" + hostsFile));
    String clusterId = runCommand("status --json").getField("/cluster_id");
    command.addAll(
        createArguments(
            "admin", "status --endpoints=unknown.invalid:7400 --cluster-id=" + clusterId));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("4 of 4 serving")
        .doesNotContain("Exception");
  }

  @Test
  void callsNodeDownOnlyIfItsPortIsClosed() throws Exception {
    forwardTo(0);
    signalOtherNodes("STOP");
    try {
      assertThat(waitForStatus("Most replicas are unreachable"))
          .contains("is stopped, or cut off")
          .doesNotContain(" down ", "decommission");
    } finally {
      signalOtherNodes("CONT");
    }

    nodes.get(3).kill();
    forwardTo(0, 1, 2, 3);
    assertThat(waitForStatus("4 of 4 serving")).containsOnlyOnce(" down ").contains("--node 3");
  }

  @Test
  void trustsDisksWithoutTheMetadataGroup() throws Exception {
    killNodes();
    for (int nodeId = 1; nodeId < NODE_COUNT; nodeId++) {
      startNode(nodeId);
    }
    for (int nodeId = 1; nodeId < NODE_COUNT; nodeId++) {
      waitForStatus(":%d) is recovering".formatted(basePort + nodeId));
    }

    assertThat(runCommand("cluster recover --dry-run --lost-nodes=0").text())
        .contains("The timestamp oracle: can be recovered");
    Reply reply = runCommand("cluster trust-disks --yes");
    assertThat(reply.status()).as(reply.text()).isZero();
    assertThat(waitForStatus("4 of 4 serving")).contains("Oracle   node");
  }

  @Test
  void trustsNoDiskThatTheLoadBalancerPicks() {
    assertThat(runCommand("node trust-disk --yes").text()).contains("choose one with --node");
    assertThat(runCommand("node trust-disk --yes --node=2").status()).isZero();
  }

  @Test
  void namesTheCauseIfTheLoadBalancerClosesTheConnection() {
    balancer.setTargetPorts(List.of(Ports.findFreeRange(1)));
    assertThat(runCommand("node trust-disk --yes").text())
        .contains("the request to localhost:")
        .doesNotContain("null");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void decommissionsTheOnlyNodeThatItReaches() {
    forwardTo(3);
    assertThat(runCommand("node decommission --node=3").text())
        .contains("Node 3 is decommissioned");
  }

  private static void killNodes() throws Exception {
    for (NodeProcess node : nodes) {
      node.kill();
    }
  }

  private static void signalOtherNodes(String signal) throws Exception {
    for (NodeProcess node : nodes.subList(1, NODE_COUNT)) {
      String command = "kill -%s %d".formatted(signal, node.findProcess().orElseThrow().pid());
      assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
    }
  }

  private static List<Integer> listDrainingIds() {
    return IntStream.range(0, NODE_COUNT)
        .filter(id -> fetchStatus(Integer.toString(id), Integer.toString(id)).getDraining())
        .boxed()
        .toList();
  }

  private static NodeStatus fetchStatus(String nodeId, String viaNodeId) {
    var headers = new Metadata();
    headers.put(Metadata.Key.of(Headers.NODE_ID, Metadata.ASCII_STRING_MARSHALLER), nodeId);
    headers.put(Metadata.Key.of(Headers.VIA_NODE_ID, Metadata.ASCII_STRING_MARSHALLER), viaNodeId);
    ManagedChannel channel =
        Credentials.load(directory.resolve("security/clients/admin"))
            .createChannelBuilder("localhost:" + balancer.getPort())
            .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
            .build();
    try {
      return CedartxAdminGrpc.newBlockingStub(channel)
          .getNodeStatus(NodeStatusRequest.getDefaultInstance());
    } finally {
      channel.shutdownNow();
    }
  }

  private static String waitForStatus(String expectedText) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      String text = runCommand("status").text();
      if (text.contains(expectedText) || System.nanoTime() - deadlineNanos > 0) {
        assertThat(text).contains(expectedText);
        return text;
      }
      Thread.sleep(200);
    }
  }

  private static Reply runCommand(String command) {
    return runCommandAs("admin", command);
  }

  private static Reply runCommandAs(String tokenName, String command) {
    return TestCluster.runCommand(createArguments(tokenName, command).toArray(String[]::new));
  }

  private static List<String> createArguments(String tokenName, String command) {
    List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
    arguments.add("--endpoints=localhost:" + balancer.getPort());
    arguments.add("--credentials=" + directory.resolve("security/clients/" + tokenName));
    return arguments;
  }

  private static void forwardTo(int... nodeIds) {
    balancer.setTargetPorts(IntStream.of(nodeIds).mapToObj(id -> basePort + id).toList());
  }

  private static void startNode(int nodeId) throws IOException {
    String peers =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(SingleEndpointTest::getPeerAddress)
            .collect(Collectors.joining(","));
    nodes
        .get(nodeId)
        .start(
            List.of("-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"),
            List.of(
                "--client-address=127.0.0.3:" + (basePort + nodeId),
                "--client-bind-address=127.0.0.1:" + (basePort + nodeId),
                "--peer-address=" + getPeerAddress(nodeId),
                "--peers=" + peers,
                "--machine-id=local-" + nodeId,
                "--security-directory=" + directory.resolve("security/nodes/local"),
                "--shards=4",
                "--loops=1",
                "--store-memory-mib=64"));
  }

  private static String getPeerAddress(int nodeId) {
    return "127.0.0.1:" + (basePort + NODE_COUNT + nodeId);
  }
}
