package io.cedarleaf.tx.harness.faults;

import static io.cedarleaf.tx.harness.faults.CompetingClients.OK;
import static io.cedarleaf.tx.harness.faults.CompetingClients.createRandomValue;
import static io.cedarleaf.tx.harness.faults.CompetingClients.repeatUntilServed;
import static io.cedarleaf.tx.harness.faults.CompetingClients.runClients;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.server.transport.ConnectionLimit;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Legal requests that would exhaust a node's memory, workers or descriptors, beside saves. */
final class ResourceScenario {
  /**
   * The smallest node of docs/sizing.md, which has one loop. Its heap is fixed and touched, as
   * bin/cedartx makes it: a LocalCluster's heap grows, and takes its page faults within pauses.
   */
  static final List<String> JVM_OPTIONS =
      List.of("-Xms1g", "-Xmx1g", "-XX:+AlwaysPreTouch", "-XX:ActiveProcessorCount=2");

  private static final int MIB = 1 << 20;
  private static final int STAGED_NOTE_COUNT = 800;
  private static final int TOMBSTONE_COUNT = 300_000;
  private static final int SETUP_STEP_COUNT = 200;

  /** Above the limit of a node with 1 GiB of heap. */
  private static final int MAX_CONNECTION_COUNT = 12_000;

  private final ScenarioRun run;
  private final CompetingClients clients;

  ResourceScenario(ScenarioRun run, CompetingClients clients) {
    this.run = run;
    this.clients = clients;
  }

  void runScenario() throws IOException, ExecutionException, InterruptedException {
    // Compiles the code of the nodes and of this process.
    clients.runSaves(/* rate= */ 2_000, Duration.ofSeconds(30));
    clients.checkSavesBeside("nothing", 0, _ -> OK);
    checkOpenTransactions(/* keyBytes= */ 4_000);
    checkOpenTransactions(/* keyBytes= */ 16);
    checkStagedCommits();
    checkLargeResults();
    checkTombstoneScans();
    checkIdleConnections();
  }

  private void checkOpenTransactions(int keyBytes)
      throws IOException, ExecutionException, InterruptedException {
    Queue<TransactionId> ids = new ConcurrentLinkedQueue<>();
    var keyNumber = new AtomicInteger();
    String item = "k".repeat(keyBytes);
    clients.checkSavesBeside(
        "256 clients staging keys of %d bytes".formatted(keyBytes),
        256,
        _ -> {
          Key key = Steps.key("open/" + keyNumber.incrementAndGet(), item);
          TransactionId id = clients.client.generateId(key.getPartition());
          String answer = clients.executeRequest(createStage(id, createPut(key, 10)));
          if (!answer.equals("OVERLOADED")) {
            ids.add(id);
          }
          return answer;
        });
    runClients(
        256,
        _ -> {
          for (TransactionId id = ids.poll(); id != null; id = ids.poll()) {
            Request.Builder abort = Request.newBuilder().setAbort(id);
            repeatUntilServed(_ -> clients.executeRequest(abort));
          }
          return OK;
        });
  }

  private void checkStagedCommits() throws IOException, ExecutionException, InterruptedException {
    List<Request.Builder> commits = new ArrayList<>();
    for (int index = 0; index < STAGED_NOTE_COUNT; index++) {
      Key key = Steps.key("staged/" + index, "");
      TransactionId id = clients.client.generateId(key.getPartition());
      Response response =
          clients.client.execute(createStage(id, createPut(key, MIB)).build()).join();
      var commit = CommitRequest.newBuilder().setId(id);
      commits.add(
          Request.newBuilder().setCommit(commit.addSteps(Steps.staged(response.getDigest()))));
    }
    boolean[] committed = new boolean[STAGED_NOTE_COUNT];
    clients.checkSavesBeside(
        "%d staged notes of 1 MiB committing together".formatted(STAGED_NOTE_COUNT),
        STAGED_NOTE_COUNT,
        index -> {
          if (committed[index]) {
            return CompetingClients.FINISHED;
          }
          String answer = clients.executeRequest(commits.get(index));
          committed[index] = !answer.equals("OVERLOADED");
          return answer;
        });
  }

  private void checkLargeResults() throws IOException, ExecutionException, InterruptedException {
    Key largest = Steps.key("largest", "");
    Key large = Steps.key("large", "");
    repeatUntilServed(
        _ -> clients.commitSteps(List.of(createPut(largest, Limits.MAX_VALUE_BYTES))));
    repeatUntilServed(_ -> clients.commitSteps(List.of(createPut(large, MIB))));
    commitItems("notes", 1_000, key -> createPut(key, 30_000));

    clients.checkSavesBeside(
        "99 slow HTTP clients reading 8 MiB", 99, index -> readSlowly(index, largest));
    var scan = ScanRequest.newBuilder().setPartition("notes").setLimit(1_000).build();
    clients.checkSavesBeside(
        "48 clients scanning 1,000 notes of 30 kB",
        48,
        _ -> clients.executeRequest(Request.newBuilder().setScan(scan)));
    var read = ReadRequest.newBuilder().addKeys(large).build();
    clients.checkSavesBeside(
        "5,000 outstanding reads of 1 MiB",
        5_000,
        _ -> clients.executeRequest(Request.newBuilder().setRead(read)));
  }

  /** Reads the status line, and then nothing for two seconds. */
  private String readSlowly(int clientIndex, Key key) throws IOException, InterruptedException {
    String body = "{\"keys\":[{\"partition\":\"%s\",\"item\":\"\"}]}".formatted(key.getPartition());
    String request =
        ("POST /v1/read HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
                + "Content-Length: %d\r\n\r\n%s")
            .formatted(body.length(), body);
    try (Socket socket = connectSocket(clientIndex % run.cluster.getEndpoints().size())) {
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      String status = new String(socket.getInputStream().readNBytes(12), US_ASCII);
      Thread.sleep(Duration.ofSeconds(2));
      return status.endsWith("200") ? OK : status.endsWith("429") ? "OVERLOADED" : status;
    }
  }

  private void checkTombstoneScans() throws IOException, ExecutionException, InterruptedException {
    commitItems("deleted", TOMBSTONE_COUNT, key -> createPut(key, 10));
    commitItems("deleted", TOMBSTONE_COUNT, key -> Steps.delete(key, Versions.ANY));
    ByteString[] cursors = new ByteString[64];
    clients.checkSavesBeside(
        "64 clients scanning %d tombstones".formatted(TOMBSTONE_COUNT),
        cursors.length,
        index -> {
          var scan = ScanRequest.newBuilder().setPartition("deleted").setLimit(1);
          scan.setCursor(cursors[index] == null ? ByteString.EMPTY : cursors[index]);
          Response page = clients.client.execute(Request.newBuilder().setScan(scan).build()).join();
          cursors[index] = page.getReadResult().getCursor();
          return page.hasRefusal() ? page.getRefusal().getCode().name() : OK;
        });
  }

  private void checkIdleConnections() throws IOException, ExecutionException, InterruptedException {
    int connectionCount =
        Math.min(MAX_CONNECTION_COUNT, ConnectionLimit.getDescriptorLimit() / 4 * 3);
    List<Socket> sockets = new ArrayList<>();
    try {
      clients.checkSavesBeside(
          "%d idle connections to one node".formatted(connectionCount),
          1,
          _ -> {
            if (sockets.size() == connectionCount) {
              return CompetingClients.FINISHED;
            }
            sockets.add(connectSocket(0));
            return OK;
          });
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private void commitItems(String partition, int itemCount, Function<Key, Step> stepFactory)
      throws IOException, InterruptedException {
    for (int first = 0; first < itemCount; first += SETUP_STEP_COUNT) {
      List<Step> steps =
          IntStream.range(first, first + SETUP_STEP_COUNT)
              .mapToObj(index -> stepFactory.apply(Steps.key(partition, "item-" + index)))
              .toList();
      repeatUntilServed(_ -> clients.commitSteps(steps));
    }
  }

  private Socket connectSocket(int nodeId) throws IOException {
    HostAndPort address = HostAndPort.fromString(run.cluster.getEndpoints().get(nodeId));
    return new Socket(address.getHost(), address.getPort());
  }

  private static Step createPut(Key key, int valueBytes) {
    return Steps.put(key, createRandomValue(valueBytes), Versions.ANY);
  }

  private static Request.Builder createStage(TransactionId id, Step step) {
    return Request.newBuilder().setStage(Steps.createStageRequest(0, List.of(step)).setId(id));
  }
}
