package io.cedarleaf.tx.cli.damage;

import io.cedarleaf.tx.server.Node;
import io.cedarleaf.tx.server.bootstrap.DataDirectory;
import io.cedarleaf.tx.server.config.NodeConfig;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.storage.scrub.ScrubOptions;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Three real nodes in this JVM, which flush, truncate and scrub far more often than by default. */
final class InProcessCluster implements AutoCloseable {
  static final List<Integer> NODE_IDS = List.of(0, 1, 2);
  static final int PORT_COUNT = 2 * NODE_IDS.size();
  static final int SHARD_COUNT = 6;
  static final int SEGMENT_BYTES = 16 << 10;

  private static final LoopOptions OPTIONS =
      new LoopOptions(
          LoopOptions.DEFAULT.transactions(),
          LoopOptions.DEFAULT.raft(),
          new WriteAheadLog.Options(SEGMENT_BYTES),
          new LoopOptions.Retention(
              Duration.ofMillis(750),
              1 << 20,
              Duration.ofMinutes(2),
              1 << 30,
              LoopOptions.Erasure.DEFAULT),
          LoopOptions.DEFAULT.maxStoreBacklogBytes(),
          /* snapshotChunkBytes= */ 16 << 10,
          LoopOptions.DEFAULT.batching(),
          LoopOptions.DEFAULT.scrub());
  private static final ScrubOptions SCRUB_OPTIONS =
      new ScrubOptions(Duration.ofMillis(500), 16 << 20, 16 << 10);

  private final Path directory;
  private final int firstPort;
  private final int loopCount;
  private final Map<Integer, Node> nodesById = new ConcurrentHashMap<>();
  private final Set<Integer> failedNodeIds = ConcurrentHashMap.newKeySet();
  private final List<Throwable> errors = new CopyOnWriteArrayList<>();

  InProcessCluster(Path directory, int firstPort, int loopCount) throws IOException {
    this.directory = directory;
    this.firstPort = firstPort;
    this.loopCount = loopCount;
    DataDirectory.requestFounding(getDataDirectory(0));
  }

  Path getDataDirectory(int nodeId) {
    return directory.resolve("node-" + nodeId);
  }

  List<String> getEndpoints() {
    return NODE_IDS.stream().map(nodeId -> formatAddress(2 * nodeId)).toList();
  }

  int getLoopCount() {
    return loopCount;
  }

  List<Integer> listGroups(int loopIndex) {
    return IntStream.rangeClosed(0, SHARD_COUNT)
        .filter(group -> group % loopCount == loopIndex)
        .boxed()
        .toList();
  }

  /** Returns why nodes have halted or failed to start. */
  List<Throwable> getErrors() {
    return errors;
  }

  /** Starts every node that is stopped or has had a fatal error, as a service manager would. */
  void startStoppedNodes() {
    haltNodes(List.copyOf(failedNodeIds));
    runInParallel(
        NODE_IDS.stream().filter(id -> !nodesById.containsKey(id)).toList(), this::startNode);
  }

  /** Stops nodes as a crash of their processes would. */
  void haltNodes(List<Integer> nodeIds) {
    runInParallel(nodeIds, this::haltNode);
  }

  @Override
  public void close() {
    haltNodes(NODE_IDS);
  }

  private static void runInParallel(List<Integer> nodeIds, Consumer<Integer> action) {
    Executor executor = task -> Thread.ofPlatform().start(task);
    nodeIds.stream()
        .map(id -> CompletableFuture.runAsync(() -> action.accept(id), executor))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void haltNode(int nodeId) {
    Node node = nodesById.remove(nodeId);
    try {
      if (node != null) {
        node.halt();
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    failedNodeIds.remove(nodeId);
  }

  private void startNode(int nodeId) {
    Consumer<Throwable> fatalErrorHandler =
        error -> {
          errors.add(error);
          failedNodeIds.add(nodeId);
        };
    try {
      nodesById.put(nodeId, Node.start(createConfig(nodeId), OPTIONS, fatalErrorHandler));
    } catch (IOException | InterruptedException | RuntimeException error) {
      errors.add(error);
    }
  }

  private NodeConfig createConfig(int nodeId) {
    List<String> peers = NODE_IDS.stream().map(id -> formatAddress(2 * id + 1)).toList();
    String endpoint = getEndpoints().get(nodeId);
    return new NodeConfig(
        getDataDirectory(nodeId),
        new NodeConfig.Endpoint(endpoint, endpoint),
        new NodeConfig.Endpoint(peers.get(nodeId), peers.get(nodeId)),
        peers,
        List.of(),
        /* clusterId= */ null,
        "default",
        "machine-" + nodeId,
        SHARD_COUNT,
        loopCount,
        /* storeMemoryBytes= */ 16 << 20,
        NodeConfig.DEFAULT_FRAME_RATE_PER_CORE,
        SCRUB_OPTIONS,
        /* automaticTrustDelay= */ null,
        /* securityDirectory= */ null,
        /* insecure= */ false);
  }

  private String formatAddress(int portIndex) {
    return "127.0.0.1:" + (firstPort + portIndex);
  }
}
