package io.cedarleaf.tx.harness.faults;

import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Injects one fault at a time into a local cluster. */
final class FaultInjector {
  private final LocalCluster cluster;
  private final PeerProxies proxies;

  FaultInjector(LocalCluster cluster, PeerProxies proxies) {
    this.cluster = cluster;
    this.proxies = proxies;
  }

  /**
   * Injects fault at the first of nodeIds, which lists all nodes in random order, and ends it after
   * duration. Does not wait for the cluster to recover.
   */
  void injectFault(Fault fault, List<Integer> nodeIds, Duration duration)
      throws IOException, InterruptedException {
    int nodeId = nodeIds.getFirst();
    switch (fault) {
      case KILL -> {
        cluster.getNode(nodeId).kill();
        restartAfter(duration, nodeId);
      }
      case PAUSE -> {
        sendSignal("STOP", nodeId);
        Thread.sleep(duration);
        sendSignal("CONT", nodeId);
      }
      case ISOLATE -> partitionFor(duration, selectLinksOf(nodeId));
      case DROP_INBOUND -> partitionFor(duration, (_, target) -> target == nodeId);
      case DROP_OUTBOUND -> partitionFor(duration, (source, _) -> source == nodeId);
      case CUT_LINK ->
          partitionFor(duration, selectLinksOf(nodeId).and(selectLinksOf(nodeIds.get(1))));
      case NO_MAJORITY -> partitionFor(duration, (_, _) -> true);
      case WIPE -> {
        cluster.getNode(nodeId).killAndWipe();
        restartAfter(duration, nodeId);
      }
      case ROLLBACK -> rollBackNode(nodeId, duration);
      case STALE_MAJORITY -> createStaleMajority(nodeId, nodeIds.get(1), nodeIds.get(2), duration);
      case RESTART_ALL -> {
        // Without the pause, the last node to be killed would see the others fail.
        for (int id : nodeIds) {
          sendSignal("STOP", id);
        }
        cluster.kill();
        for (int id : nodeIds) {
          cluster.startNode(id);
        }
      }
    }
  }

  /** Fails if a node has exited by itself or the cluster does not recover. */
  void waitUntilHealthy() throws IOException, InterruptedException {
    cluster.waitUntil(status -> status.problems().isEmpty(), LocalCluster.START_TIMEOUT);
  }

  /** Kills the node, and returns a copy of its data directory. */
  Path copyDisk(int nodeId) throws IOException, InterruptedException {
    Path directory = cluster.getNode(nodeId).getDataDirectory();
    Path copy = directory.resolveSibling(directory.getFileName() + ".old");
    cluster.getNode(nodeId).kill();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(directory.relativize(path)));
      }
    }
    return copy;
  }

  private void rollBackNode(int nodeId, Duration duration)
      throws IOException, InterruptedException {
    Path copy = copyDisk(nodeId);
    cluster.startNode(nodeId);
    waitUntilHealthy();
    Thread.sleep(duration);
    cluster.getNode(nodeId).killAndWipe();
    Files.move(copy, cluster.getNode(nodeId).getDataDirectory());
    cluster.startNode(nodeId);
  }

  /**
   * Leaves a wiped node and a lagging one as the majority. Only the third node has the latest
   * commits, so the two lose them if they serve before it returns.
   */
  private void createStaleMajority(int wipedId, int laggingId, int currentId, Duration duration)
      throws IOException, InterruptedException {
    proxies.blockLinks(selectLinksOf(laggingId));
    Thread.sleep(duration.plusSeconds(1));
    cluster.getNode(currentId).kill();
    cluster.getNode(wipedId).killAndWipe();
    proxies.healPartition();
    cluster.startNode(wipedId);
    // Long enough for the wiped node to start and, wrongly, to vote.
    restartAfter(duration.plusSeconds(4), currentId);
  }

  private void restartAfter(Duration delay, int nodeId) throws IOException, InterruptedException {
    Thread.sleep(delay);
    cluster.startNode(nodeId);
  }

  private void partitionFor(Duration duration, BiPredicate<Integer, Integer> links)
      throws InterruptedException {
    proxies.blockLinks(links);
    Thread.sleep(duration);
    proxies.healPartition();
  }

  ProcessHandle getProcess(int nodeId) {
    return cluster
        .getNode(nodeId)
        .findProcess()
        .orElseThrow(() -> new CommandException("node " + nodeId + " exited by itself"));
  }

  void sendSignal(String signal, int nodeId) throws IOException, InterruptedException {
    // The shell's builtin, because minimal systems have no kill executable.
    runProgram("sh", "-c", "kill -%s %d".formatted(signal, getProcess(nodeId).pid()));
  }

  static void runProgram(String... command) throws IOException, InterruptedException {
    int exitCode =
        new ProcessBuilder(command)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor();
    if (exitCode != 0) {
      throw new CommandException(
          "'%s' failed with exit code %d".formatted(String.join(" ", command), exitCode));
    }
  }

  static BiPredicate<Integer, Integer> selectLinksOf(int nodeId) {
    return (source, target) -> source == nodeId || target == nodeId;
  }
}
