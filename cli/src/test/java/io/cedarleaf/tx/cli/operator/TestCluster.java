package io.cedarleaf.tx.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.cli.Main;
import io.cedarleaf.tx.testing.Conditions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Real node processes with a small footprint, and access to them as a user has it. */
final class TestCluster {
  record Reply(int status, String text) {
    JsonNode parseJson() {
      return new JsonMapper().readTree(text);
    }

    String getField(String pointer) {
      return parseJson().at(pointer).asString();
    }
  }

  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  final LocalCluster processes;

  TestCluster(Path directory, int nodeCount, int shardCount, String... nodeOptions)
      throws IOException {
    processes =
        new LocalCluster(
            directory,
            new LocalCluster.Settings(
                nodeCount,
                shardCount,
                LocalCluster.Settings.findFreeBasePort(nodeCount),
                List.of("-Xmx512m", "-XX:TieredStopAtLevel=1"),
                Stream.concat(
                        Stream.of("--loops=2", "--store-memory-mib=64"), Stream.of(nodeOptions))
                    .toList()));
  }

  void start() throws IOException, InterruptedException {
    processes.start(LocalCluster.START_TIMEOUT);
  }

  String getEndpoint(int nodeId) {
    return processes.getEndpoints().get(nodeId);
  }

  Reply send(int nodeId, String method, String path, String body)
      throws IOException, InterruptedException {
    return sendRequest(getEndpoint(nodeId), method, path, body);
  }

  /** Requires readiness at once, unless a busy machine has made the node slow since its start. */
  static void assertReadyUnlessSlow(Callable<Reply> readiness, Callable<Reply> metrics)
      throws Exception {
    Reply reply = readiness.call();
    if (reply.status() != 200) {
      assertThat(metrics.call().text())
          .as("/readyz: %s", reply)
          .containsPattern("event=\"slowness_detected\"} [1-9]");
      Conditions.waitUntil(() -> readiness.call().status() == 200);
    }
  }

  static Reply sendRequest(String endpoint, String method, String path, String body)
      throws IOException, InterruptedException {
    return sendRequest(endpoint, method, path, body, Map.of());
  }

  static Reply sendRequest(
      String endpoint, String method, String path, String body, Map<String, String> headers)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://" + endpoint + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .timeout(Duration.ofSeconds(60));
    headers.forEach(request::header);
    HttpResponse<String> response =
        HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
    return new Reply(response.statusCode(), response.body());
  }

  Reply commit(int nodeId, String id, String... steps) throws IOException, InterruptedException {
    return send(nodeId, "POST", "/v1/transactions/" + id + "/commit", formatCommit(steps));
  }

  static String formatCommit(String... steps) {
    return "{\"steps\": [" + String.join(",", steps) + "]}";
  }

  JsonNode readRecord(int nodeId, String partition) throws IOException, InterruptedException {
    String body = "{\"keys\": [{\"partition\": \"" + partition + "\"}]}";
    return send(nodeId, "POST", "/v1/read", body).parseJson().requiredAt("/records/0");
  }

  /** Writes value to noteCount notes, in one transaction whose ID is value. */
  void commitNotes(int nodeId, int noteCount, String value) throws Exception {
    String[] puts =
        IntStream.range(0, noteCount)
            .mapToObj(index -> formatPut("note/" + index, value, "any"))
            .toArray(String[]::new);
    Reply reply = commit(nodeId, value, puts);
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
  }

  void assertNotes(int nodeId, int noteCount, String expectedValue) throws Exception {
    for (int index = 0; index < noteCount; index++) {
      assertThat(readRecord(nodeId, "note/" + index).path("value").asString())
          .isEqualTo(expectedValue);
    }
  }

  static String formatPut(String partition, String value, String expectedVersion) {
    return """
        {"op": "put", "partition": "%s", "value": "%s", "expected_version": "%s"}"""
        .formatted(partition, value, expectedVersion);
  }

  /** Runs cedartx in this process. Returns the exit code and everything that it printed. */
  static Reply runCommand(String... arguments) {
    var text = new StringWriter();
    var writer = new PrintWriter(text);
    int exitCode = Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
    return new Reply(exitCode, text.toString());
  }
}
