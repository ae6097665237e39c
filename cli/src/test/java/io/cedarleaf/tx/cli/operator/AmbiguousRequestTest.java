package io.cedarleaf.tx.cli.operator;

import static io.cedarleaf.tx.cli.operator.TestCluster.formatCommit;
import static io.cedarleaf.tx.cli.operator.TestCluster.formatPut;
import static io.cedarleaf.tx.cli.operator.TestCluster.runCommand;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Headers;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CedartxGrpc;
import io.cedarleaf.tx.api.proto.ClusterMapRequest;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.RequestBatch;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.cli.operator.TestCluster.Reply;
import io.cedarleaf.tx.client.BlockingClient;
import io.cedarleaf.tx.client.BlockingTransaction;
import io.cedarleaf.tx.client.ClusterIdHeader;
import io.cedarleaf.tx.client.Credentials;
import io.cedarleaf.tx.client.SnapshotExpiredException;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.grpc.Channel;
import io.grpc.ManagedChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Staging retries (W25) and foreign snapshots (W33), against two clusters of one process each. */
class AmbiguousRequestTest {
  private static final Request MAP_REQUEST =
      Request.newBuilder().setGetClusterMap(ClusterMapRequest.getDefaultInstance()).build();
  private static final Step APPEND = Steps.append(Steps.key("progress", ""), ByteString.EMPTY);

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static TestCluster foreignCluster;
  private static BlockingClient client;
  private static ManagedChannel channel;
  private static String clusterId;

  @BeforeAll
  static void startClusters() throws Exception {
    cluster = new TestCluster(directory.resolve("intended"), 1, 2);
    cluster.start();
    foreignCluster = new TestCluster(directory.resolve("foreign"), 1, 2);
    foreignCluster.start();
    client = BlockingClient.connect(cluster.getEndpoint(0));
    channel = Credentials.NONE.createChannelBuilder(cluster.getEndpoint(0)).build();
    clusterId = client.getClusterMap().getClusterId();
  }

  @AfterAll
  static void killClusters() throws Exception {
    cluster.processes.kill();
    foreignCluster.processes.kill();
    client.close();
    channel.shutdownNow();
  }

  /** A handler stages an add. Its retry has an append and the add, and sends the add first. */
  @Test
  @DetectsMutation(
      name = "request-single-step-stream",
      rule = "A stream of a client before 0.3.0 stages no single step above index 0.")
  void longerRetryOfAnOldJavaClientAddsNothing() throws Exception {
    Key counter = Steps.key("citation/grpc", "");
    TransactionId id = stageAppendAndAdd(counter);

    Response retry =
        executeOnStream(channel, MAP_REQUEST, createStage(id, 2, Steps.add(counter, 1)));
    client.resume(id).commit();

    assertThat(readCounter(counter)).isOne();
    assertInvalid(retry, "steps[2]", "upgrade the client");
  }

  @Test
  void longerRetryOfAnOldTypeScriptClientAddsNothing() throws Exception {
    String path = "/v1/transactions/retry";
    String add = "{\"op\": \"add\", \"partition\": \"citation/http\", \"delta\": 1}";
    String digest = cluster.send(0, "PUT", path + "/steps/0", add).getField("/digest");

    Reply retry = cluster.send(0, "PUT", path + "/steps/1", add);

    assertThat(retry.status()).isEqualTo(400);
    assertThat(retry.getField("/message")).contains("steps[1]", "/stage", "first_index");
    assertThat(cluster.commit(0, "retry", "{\"staged\": \"" + digest + "\"}").status())
        .isEqualTo(200);
    assertThat(readCounter(Steps.key("citation/http", ""))).isOne();
  }

  @Test
  void stagesSingleStepsOfOtherCallersInAnyOrder() throws Exception {
    Key counter = Steps.key("citation/unordered", "");
    Step add = Steps.add(counter, 1);
    TransactionId id = stageAppendAndAdd(counter);
    Request.Builder withBoundary = createStage(id, 2, add).toBuilder();
    withBoundary.getStageBuilder().addBoundaryIndexes(2);

    executeUnary(channel, createStage(id, 4, add));
    executeOnStream(ClusterIdHeader.attachHeader(channel, clusterId), createStage(id, 3, add));
    executeOnStream(channel, withBoundary.build());
    client.resume(id).commit();

    assertThat(readCounter(counter)).isEqualTo(4);
  }

  @Test
  void tokenOfAnotherClusterPassesNoCondition() throws Exception {
    String token = readVersion(foreignCluster, "note/foreign");
    String put = formatPut("note/foreign", "text", token);

    for (Reply reply :
        List.of(
            cluster.commit(0, "foreign", put),
            commitWithHeader("foreign", put),
            cluster.send(0, "PUT", "/v1/transactions/foreign/steps/0", put))) {
      assertThat(reply.getField("/error")).isEqualTo("SNAPSHOT_EXPIRED");
      assertThat(reply.getField("/message")).contains("expected_version was read in", clusterId);
    }
    assertThat(runPut("note/foreign", token).text()).contains("--expected-version was read in");

    String ownPut = formatPut("note/foreign", "text", readVersion(cluster, "note/foreign"));
    assertThat(cluster.commit(0, "foreign", ownPut).status()).isEqualTo(200);
  }

  @Test
  @DetectsMutation(
      name = "client-foreign-version",
      rule = "A Java client sends no condition with another cluster's version of an absent key.")
  void javaVersionOfAnotherClusterPassesNoCondition() throws Exception {
    Key key = Steps.key("note/java", "");
    try (var foreignClient = BlockingClient.connect(foreignCluster.getEndpoint(0));
        var newClient = BlockingClient.connect(cluster.getEndpoint(0))) {
      // With a snapshot that this cluster has issued, only the cluster ID can cause a refusal.
      Version version =
          foreignClient.read(List.of(key)).getRecords(0).getVersion().toBuilder()
              .setAbsentSince(takeSnapshot())
              .build();
      Version parsed = Versions.parseVersion("version", Versions.formatVersion(version));
      Step put = Steps.put(key, ByteString.EMPTY, parsed);
      TransactionId id = client.generateId("note/java");

      for (ThrowingCallable call :
          List.<ThrowingCallable>of(
              () -> newClient.commit(id, List.of(APPEND, put)),
              () -> client.commit(id, List.of(APPEND, put)),
              () -> client.stage(id, 1, put),
              () -> client.stage(id, 0, List.of(APPEND, put), Duration.ZERO))) {
        assertThatThrownBy(call)
            .isInstanceOf(SnapshotExpiredException.class)
            .hasMessageContainingAll("steps[1].expected_version was read in", clusterId);
      }
      assertThat(client.inspect(id, false).getStatus()).isEqualTo(TransactionStatus.NOT_FOUND);
    }
  }

  @Test
  void javaVersionPassesInAnotherClientOfItsCluster() throws Exception {
    Key key = Steps.key("note/shared", "");
    Version version = client.read(List.of(key)).getRecords(0).getVersion();
    List<Step> steps = List.of(Steps.put(key, ByteString.EMPTY, version));
    TransactionId id = client.generateId(steps);
    try (var newClient = BlockingClient.connect(cluster.getEndpoint(0))) {
      Outcome outcome = newClient.commit(id, steps);

      // After a restore, the outcome is in a cluster with another ID than the version's.
      Step resent = Steps.put(key, ByteString.EMPTY, Versions.addClusterId(version, "source"));
      assertThat(client.commit(id, List.of(resent)).getCommitTimestamp())
          .isEqualTo(outcome.getCommitTimestamp());
    }
  }

  /** The limit that the fault model in docs/guarantees.md states. */
  @Test
  void plainSnapshotOfAnotherClusterPassesIfItHasTheResidue() {
    Key key = Steps.key("range/limit", "item");
    client.commit(
        client.generateId("range/limit"), List.of(Steps.put(key, ByteString.EMPTY, Versions.ANY)));
    long firstSnapshot = takeSnapshot();
    long lastSnapshot = firstSnapshot + (Timestamps.RESIDUE_COUNT - 1) * Timestamps.ORACLE_SPACING;
    assertThat(takeSnapshot()).isGreaterThan(lastSnapshot);

    // A foreign scan, which does not show key, can return any of these snapshots.
    List<TransactionStatus> statuses =
        LongStream.iterate(
                firstSnapshot,
                snapshot -> snapshot <= lastSnapshot,
                snapshot -> snapshot + Timestamps.ORACLE_SPACING)
            .mapToObj(snapshot -> Steps.checkRange(key.getPartition(), "", snapshot))
            .map(
                check ->
                    executeUnary(
                            ClusterIdHeader.attachHeader(channel, clusterId), createCommit(check))
                        .getOutcome()
                        .getStatus())
            .toList();

    assertThat(statuses).hasSize(16).containsOnlyOnce(TransactionStatus.COMMITTED);
  }

  /** After a restore, the outcome is in a cluster with another ID than the token's. */
  @Test
  void resentCommitWithAForeignTokenGetsItsOutcome() throws Exception {
    String token = readVersion(cluster, "note/resent");
    Reply committed = cluster.commit(0, "resent", formatPut("note/resent", "text", token));
    String sourceToken = token.replace(clusterId, "source");

    assertThat(committed.status()).isEqualTo(200);
    assertThat(cluster.commit(0, "resent", formatPut("note/resent", "text", sourceToken)))
        .isEqualTo(committed);
    assertThat(cluster.commit(0, "resent", formatPut("note/resent", "other", sourceToken)).text())
        .contains("ID_REUSED");
  }

  @Test
  @DetectsMutation(
      name = "request-json-snapshot",
      rule = "An HTTP condition passes only with a snapshot that names this cluster.")
  void httpSnapshotWithoutAClusterNeedsTheHeader() throws Exception {
    long snapshot = takeSnapshot();
    String put = formatPut("note/bare", "text", "absent@" + snapshot);
    String check = formatRangeCheck(snapshot);

    assertThat(cluster.commit(0, "bare", put).text())
        .contains("INVALID_ARGUMENT", "steps[0].expected_version", "cedartx-cluster-id");
    assertThat(cluster.commit(0, "bare", formatPut("note/bare", "text", "any"), check).text())
        .contains("INVALID_ARGUMENT", "steps[1].snapshot", "cedartx-cluster-id");
    assertThat(commitWithHeader("bare", put, check).status()).isEqualTo(200);
  }

  @Test
  @DetectsMutation(
      name = "request-grpc-snapshot",
      rule = "A gRPC call passes a snapshot only if it knows its cluster.")
  void grpcSnapshotNeedsTheHeaderOrTheMapOfItsStream() throws Exception {
    long snapshot = takeSnapshot();
    for (Step check :
        List.of(
            Steps.checkRange("empty", "", snapshot),
            Steps.check(Steps.key("empty", ""), Versions.ofAbsentSince(snapshot)))) {
      TransactionId id = client.generateId("empty");
      for (Request request :
          List.of(
              createCommit(APPEND, check),
              createStage(id, 0, APPEND, check),
              createStage(id, 1, check, APPEND))) {
        assertInvalid(executeUnary(channel, request), "steps[1]", "cedartx-cluster-id");
        assertInvalid(executeOnStream(channel, request), "steps[1]", "cedartx-cluster-id");
      }
      assertThat(
              List.of(
                  executeUnary(
                      ClusterIdHeader.attachHeader(channel, clusterId), createCommit(check)),
                  executeOnStream(channel, MAP_REQUEST, createCommit(check))))
          .extracting(response -> response.getOutcome().getStatus())
          .containsOnly(TransactionStatus.COMMITTED);
    }
  }

  @Test
  void commandsPassATokenOnAndNeedTheClusterIdForOtherSnapshots() throws Exception {
    String endpoints = "--endpoints=" + cluster.getEndpoint(0);
    String token =
        runCommand("get", "note/command", "--json", endpoints).getField("/records/0/version");
    assertThat(runCommand("get", "note/command", endpoints).text()).contains(":" + clusterId);
    assertThat(runPut("note/command", token).status()).isZero();

    Path file = directory.resolve("commit.json");
    Files.writeString(file, formatCommit(formatRangeCheck(takeSnapshot())));
    assertThat(runCommand("txn", "--commit=" + file, endpoints).text())
        .contains("INVALID_ARGUMENT", "steps[0].snapshot", "--cluster-id");
    assertThat(
            runCommand("txn", "--commit=" + file, endpoints, "--cluster-id=" + clusterId).status())
        .isZero();
  }

  private static TransactionId stageAppendAndAdd(Key counter) {
    BlockingTransaction transaction = client.begin();
    transaction.append(APPEND.getKey(), APPEND.getValue());
    transaction.stage();
    transaction.add(counter, 1);
    return transaction.stage();
  }

  private static long readCounter(Key counter) {
    return client.read(List.of(counter)).getRecords(0).getCounter();
  }

  private static long takeSnapshot() {
    return client.read(List.of(Steps.key("empty", ""))).getSnapshot();
  }

  private static String readVersion(TestCluster source, String partition) throws Exception {
    return source.readRecord(0, partition).get("version").asString();
  }

  private static String formatRangeCheck(long snapshot) {
    return "{\"op\": \"check_range\", \"partition\": \"empty\", \"snapshot\": \""
        + snapshot
        + "\"}";
  }

  private static Reply commitWithHeader(String id, String... steps) throws Exception {
    return TestCluster.sendRequest(
        cluster.getEndpoint(0),
        "POST",
        "/v1/transactions/" + id + "/commit",
        formatCommit(steps),
        Map.of(Headers.CLUSTER_ID, clusterId));
  }

  private static Reply runPut(String partition, String version) {
    return runCommand(
        "put",
        partition,
        "--value=text",
        "--expected-version=" + version,
        "--endpoints=" + cluster.getEndpoint(0));
  }

  private static Request createStage(TransactionId id, int firstIndex, Step... steps) {
    return Request.newBuilder()
        .setStage(Steps.createStageRequest(firstIndex, List.of(steps)).setId(id))
        .build();
  }

  private static Request createCommit(Step... steps) {
    var commit = CommitRequest.newBuilder().setId(client.generateId("empty"));
    return Request.newBuilder().setCommit(commit.addAllSteps(List.of(steps))).build();
  }

  private static Response executeUnary(Channel target, Request request) {
    return CedartxGrpc.newBlockingStub(target).execute(request);
  }

  /** Sends each request after the previous response, on a new stream. Returns the last response. */
  private static Response executeOnStream(Channel target, Request... requests) throws Exception {
    var stream = CedartxGrpc.newBlockingV2Stub(target).executeStream();
    Response response = Response.getDefaultInstance();
    for (Request request : requests) {
      stream.write(RequestBatch.newBuilder().addRequests(request).build());
      response = requireNonNull(stream.read()).getResponses(0);
    }
    stream.halfClose();
    return response;
  }

  private static void assertInvalid(Response response, String... expectedTexts) {
    assertThat(response.getRefusal().getCode())
        .as("%s", response)
        .isEqualTo(RefusalCode.INVALID_ARGUMENT);
    assertThat(response.getRefusal().getMessage()).contains(expectedTexts);
  }
}
