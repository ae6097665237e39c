package io.cedarleaf.tx.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.server.Node;
import io.cedarleaf.tx.server.bootstrap.DataDirectory;
import io.cedarleaf.tx.testing.Conditions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A real node beside its warm-up. */
@Timeout(120)
class WarmUpTest {

  /** The hottest counter of the synthetic load. */
  private static final Key COUNTER = Steps.key("source-0", "uses");

  @TempDir Path directory;
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private String endpoint;
  private Node node;
  private CedartxClient client;

  @AfterEach
  void stopNode() throws IOException {
    client.close();
    node.close();
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void becomesReadyAfterWarmUpAndKeepsNoSyntheticData() throws Exception {
    Path leftover = directory.resolve("warm-up/node-0/leftover");
    Files.createDirectories(leftover);
    startNode(Duration.ofSeconds(2));

    Conditions.waitUntil("the node is ready", Duration.ofMinutes(2), () -> isReady());

    assertThat(directory.resolve("warm-up")).doesNotExist();
    // Shorter than the time that follows a warm-up which real load has ended.
    Conditions.waitUntil(
        "the node may reserve cores", Duration.ofSeconds(30), node::isCodeCompiled);
    assertThat(client.read(List.of(COUNTER)).join().getRecords(0).getKind())
        .isEqualTo(RecordKind.ABSENT);
  }

  @Test
  void leaderServesDuringWarmUpAndEndsItUnderLoad() throws Exception {
    startNode(Duration.ofHours(1));
    Conditions.waitUntil(
        "the warm-up has started its last node",
        Duration.ofMinutes(2),
        () -> Files.exists(directory.resolve("warm-up/node-2")));
    addToCounter().join();
    assertThat(isReady()).isFalse();

    long addCount = 1;
    // The status query is asynchronous, since the warm-up ends only under a load without gaps.
    CompletableFuture<NodeStatus> status = client.getNodeStatus(endpoint);
    for (boolean ready = false; !ready; addCount += 2_000) {
      if (status.isDone()) {
        ready = status.join().getReadyTimeMillis() > 0;
        status = client.getNodeStatus(endpoint);
      }
      Stream.generate(this::addToCounter).limit(2_000).toList().forEach(CompletableFuture::join);
    }

    assertThat(node.isCodeCompiled()).as("the node may reserve cores").isFalse();
    assertThat(client.read(List.of(COUNTER)).join().getRecords(0).getCounter()).isEqualTo(addCount);
  }

  private CompletableFuture<?> addToCounter() {
    List<Step> steps = List.of(Steps.add(COUNTER, 1));
    return client.commit(client.generateId(steps), steps);
  }

  private boolean isReady() {
    return client.getNodeStatus(endpoint).join().getReadyTimeMillis() > 0;
  }

  private void startNode(Duration warmUpDuration) throws IOException, InterruptedException {
    int port = Ports.findFreeRange(2);
    endpoint = "127.0.0.1:" + port;
    var command = new NodeStartCommand();
    new CommandLine(command)
        .parseArgs(
            "--data-directory=" + directory,
            "--client-address=" + endpoint,
            "--peer-address=127.0.0.1:" + (port + 1),
            "--shards=4",
            "--loops=1",
            "--store-memory-mib=64");
    DataDirectory.requestFounding(directory);
    node = Node.start(command.loadConfig(), warmUpDuration, fatalErrors::add);
    client = CedartxClient.connect(endpoint);
  }
}
