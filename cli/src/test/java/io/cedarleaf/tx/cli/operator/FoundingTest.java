package io.cedarleaf.tx.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import io.cedarleaf.tx.storage.file.DiskDirectory;
import io.cedarleaf.tx.testing.Conditions;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real processes with missing, empty and old disks serve no empty or stale data. */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
class FoundingTest {
  @TempDir private Path directory;
  private final List<NodeProcess> nodes = new ArrayList<>();

  @AfterEach
  void killNodes() throws IOException, InterruptedException {
    for (NodeProcess node : nodes) {
      node.kill();
    }
  }

  @Test
  void refusesToFoundAClusterWithoutInit() throws Exception {
    TestCluster stray = createCluster("stray", 1);
    startWithoutPeers(stray, List.of());
    assertRefusesService(stray, "holds no cluster");

    String option = "--data-directory=" + stray.processes.getNode(0).getDataDirectory();
    stray.processes.getNode(0).kill();
    assertThat(TestCluster.runCommand("node", "init", option).status()).isZero();
    startWithoutPeers(stray, List.of());
    stray.processes.waitUntil(ClusterStatus::hasRecovered, LocalCluster.START_TIMEOUT);
    assertThat(TestCluster.runCommand("node", "init", option).text()).contains("already belongs");
  }

  @Test
  @DetectsMutation(
      name = "founding-foreign-join",
      rule = "A node refuses a join address of another cluster.")
  void refusesAJoinAddressOfAnotherCluster() throws Exception {
    TestCluster cluster = startCluster("cluster", 1);
    TestCluster stray = startCluster("stray", 1);
    stray.processes.kill();
    startWithoutPeers(
        stray, List.of(), "--join=" + cluster.processes.getPeerBindAddresses().getFirst());
    assertRefusesService(stray, "belongs to cluster");
  }

  @Test
  void waitsWhileAllDisksAreMissing() throws Exception {
    TestCluster cluster = startCluster("cluster", 3);
    for (NodeProcess node : nodes) {
      node.killAndWipe();
    }
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.processes.startNode(nodeId);
    }
    assertRefusesService(cluster, "If disks are missing, mount them");
    for (int nodeId = 0; nodeId < 2; nodeId++) {
      String text = "";
      while (!text.contains("the node is starting")) {
        text = TestCluster.runCommand("status", "--endpoints", cluster.getEndpoint(nodeId)).text();
      }
      assertThat(text)
          .contains("holds no cluster")
          .contains(
              nodeId == 0
                  ? "'cedartx node init --data-directory " + nodes.getFirst().getDataDirectory()
                  : "'cedartx node init' on the first of --peers");
    }
    assertThatThrownBy(cluster::start).hasMessageContaining("has held a cluster");
  }

  @Test
  void twoWipedNodesDoNotElectALaggingThird() throws Exception {
    TestCluster cluster = startCluster("cluster", 3);
    nodes.getFirst().kill();
    putNote(cluster, 1, "second");
    nodes.get(1).killAndWipe();
    nodes.get(2).killAndWipe();
    for (int nodeId : List.of(1, 2, 0)) {
      cluster.processes.startNode(nodeId);
    }
    ClusterStatus status =
        cluster.processes.waitUntil(
            current ->
                current.hasRecovered() || current.problems().toString().contains("trustworthy"),
            LocalCluster.START_TIMEOUT);
    assertThat(status.hasRecovered()).isFalse();
  }

  @Test
  void keepsItsDataWhenBothMetadataFilesAreMissing() throws Exception {
    TestCluster cluster = startCluster("cluster", 3);
    nodes.getFirst().kill();
    putNote(cluster, 1, "second");
    cluster.processes.kill();
    for (NodeProcess node : nodes.subList(1, 3)) {
      Files.delete(node.getDataDirectory().resolve("node.meta"));
      Files.deleteIfExists(node.getDataDirectory().resolve("node.meta.copy"));
    }
    cluster.start();
    assertThat(cluster.readRecord(0, "note/1").get("value").asString()).isEqualTo("second");
  }

  @Test
  void oldCopyOfASingleFounderWaitsForThePeers() throws Exception {
    TestCluster cluster = startCluster("cluster", 1);
    Path dataDirectory = nodes.getFirst().getDataDirectory();
    Path oldCopy = directory.resolve("old-copy");
    cluster.processes.kill();
    Process copy = new ProcessBuilder("cp", "-a", dataDirectory + "", oldCopy + "").start();
    assertThat(copy.waitFor()).isZero();
    Path clusterDirectory = dataDirectory.getParent();
    var grown =
        new LocalCluster(
            clusterDirectory,
            LocalCluster.readSettings(clusterDirectory).orElseThrow().withNodeCount(2));
    nodes.add(grown.getNode(1));
    grown.start(LocalCluster.START_TIMEOUT);
    grown.waitUntil(
        status -> status.getNode(1).replicaCount() == 2 && status.listMovingGroups().isEmpty(),
        LocalCluster.START_TIMEOUT);
    putNote(cluster, 0, "second");
    grown.kill();
    grown.getNode(0).killAndWipe();
    Files.move(oldCopy, dataDirectory);

    startWithoutPeers(cluster, List.of());
    assertRefusesService(cluster, "may be an old copy");
    grown.start(LocalCluster.START_TIMEOUT);
    assertThat(cluster.readRecord(0, "note/1").get("value").asString()).isEqualTo("second");
  }

  @Test
  void oldCopyOfAnOnlyNodeServesOnlyOnceDataLossIsAccepted() throws Exception {
    TestCluster cluster = startCluster("cluster", 1);
    Path dataDirectory = nodes.getFirst().getDataDirectory();
    Path oldCopy = directory.resolve("old-copy");
    cluster.processes.kill();
    Process copy = new ProcessBuilder("cp", "-a", dataDirectory + "", oldCopy + "").start();
    assertThat(copy.waitFor()).isZero();
    cluster.start();
    putNote(cluster, 0, "second");
    cluster.processes.getNode(0).killAndWipe();
    Files.move(oldCopy, dataDirectory);

    cluster.processes.startNode(0);
    String endpoints = "--endpoints=" + cluster.getEndpoint(0);
    String put = TestCluster.formatPut("note/1", "third", "any");
    assertRefusesService(cluster, "is an old copy");
    while (!TestCluster.runCommand("status", endpoints).text().contains("lost")) {
      assertThat(isReady(cluster)).isFalse();
    }
    assertThat(cluster.commit(0, "third", put).status()).isNotEqualTo(200);
    TestCluster.Reply trust =
        TestCluster.runCommand("node", "trust-disk", "--yes", "--accept-data-loss", endpoints);
    assertThat(trust.status()).as(trust.text()).isZero();
    cluster.processes.waitUntil(ClusterStatus::hasRecovered, LocalCluster.START_TIMEOUT);
    assertThat(cluster.readRecord(0, "note/1").get("value").asString()).isEqualTo("first");
  }

  @Test
  void oldLogOfAnOnlyNodeDoesNotServeBesideCurrentCounters() throws Exception {
    TestCluster cluster = startCluster("cluster", 1);
    Path logDirectory = nodes.getFirst().getDataDirectory().resolve("loop-0/log");
    Path oldCopy = directory.resolve("old-copy");
    cluster.processes.kill();
    Process copy = new ProcessBuilder("cp", "-a", logDirectory + "", oldCopy + "").start();
    assertThat(copy.waitFor()).isZero();
    cluster.start();
    putNote(cluster, 0, "second");
    cluster.processes.kill();
    Files.move(logDirectory, directory.resolve("current-log"));
    Files.move(oldCopy, logDirectory);

    cluster.processes.startNode(0);

    assertRefusesService(cluster, "loop-0/log is an old copy");
    String endpoints = "--endpoints=" + cluster.getEndpoint(0);
    while (!TestCluster.runCommand("status", endpoints).text().contains("lost")) {
      assertThat(isReady(cluster)).isFalse();
    }

    cluster.processes.kill();
    Files.move(logDirectory, oldCopy);
    Files.move(directory.resolve("current-log"), logDirectory);
    cluster.start();
    assertThat(cluster.readRecord(0, "note/1").get("value").asString()).isEqualTo("second");
  }

  /** A named pipe stalls the next increment, so the copy and the kill are in the same interval. */
  @Test
  @DetectsMutation(
      name = "rollback-log-end-witness",
      rule = "A node stores the end of its log outside the data directory before it confirms.")
  void logFromAfterTheLastIncrementDoesNotServe() throws Exception {
    TestCluster cluster = startCluster("cluster", 1);
    Path logDirectory = nodes.getFirst().getDataDirectory().resolve("loop-0/log");
    Path counterFile = logDirectory.resolveSibling("counter");
    Path savedCounter = Files.createLink(directory.resolve("saved-counter"), counterFile);
    replaceWithPipe(counterFile);
    Path oldCopy = Files.createDirectory(directory.resolve("old-copy"));
    for (String name : new DiskDirectory(logDirectory).listFiles()) {
      try {
        Files.copy(logDirectory.resolve(name), oldCopy.resolve(name));
      } catch (NoSuchFileException e) {
        // The node has removed a spare file meanwhile.
        assertThat(name).doesNotEndWith(".id");
      }
    }
    putNote(cluster, 0, "second");
    cluster.processes.kill();
    Files.move(savedCounter, counterFile, StandardCopyOption.ATOMIC_MOVE);
    Files.move(logDirectory, directory.resolve("current-log"));
    Files.move(oldCopy, logDirectory);

    cluster.processes.startNode(0);

    assertRefusesService(cluster, "loop-0/log is an old copy");
  }

  /** A named pipe stalls the increment for which the lost replicas wait. */
  @Test
  @DetectsMutation(
      name = "rollback-participation-detector",
      rule = "A lost replica waits for an increment before its first vote, with a timeout.")
  void oldLogRecoversAfterTheTimeoutOfAStalledIncrement() throws Exception {
    TestCluster cluster = startCluster("cluster", 1);
    Path logDirectory = nodes.getFirst().getDataDirectory().resolve("loop-0/log");
    cluster.processes.kill();
    for (String name : new DiskDirectory(logDirectory).listFiles()) {
      if (name.endsWith(".id")) {
        Files.delete(logDirectory.resolve(name));
      }
    }
    cluster.processes.startNode(0);
    assertRefusesService(cluster, "loop-0/log is an old copy");
    String endpoints = "--endpoints=" + cluster.getEndpoint(0);
    while (!TestCluster.runCommand("status", endpoints).text().contains("lost")) {
      assertThat(isReady(cluster)).isFalse();
    }
    replaceWithPipe(logDirectory.resolveSibling("counter"));

    TestCluster.Reply trust =
        TestCluster.runCommand("node", "trust-disk", "--yes", "--accept-data-loss", endpoints);

    assertThat(trust.status()).as(trust.text()).isZero();
    cluster.processes.waitUntil(ClusterStatus::hasRecovered, LocalCluster.START_TIMEOUT);
    assertThat(nodes.getFirst().getLogFile()).content().contains("group=0 continues before");
  }

  /** A start without an outside counter does not read the log ends. */
  @Test
  void commitsWhileTheWriteOfTheLogEndStalls() throws Exception {
    TestCluster cluster = startCluster("cluster", 1);
    cluster.processes.kill();
    String counterPath =
        Files.readString(nodes.getFirst().getDataDirectory().resolve("counter.path"));
    Files.delete(Path.of(counterPath));
    replaceWithPipe(Path.of(counterPath.replaceFirst("counter$", "log-ends")));

    cluster.start();
    putNote(cluster, 0, "second");
    putNote(cluster, 0, "third");

    assertThat(nodes.getFirst().getLogFile()).content().contains("log-ends is stalled");
  }

  @Test
  void unitRestartsANodeWhoseHeapIsExhausted() throws Exception {
    String key = "RestartPreventExitStatus=";
    List<String> finalCodes =
        Files.readAllLines(Path.of("../packaging/cedartx.service")).stream()
            .filter(line -> line.startsWith(key))
            .flatMap(line -> Splitter.on(' ').splitToStream(line.substring(key.length())))
            .toList();
    assertThat(finalCodes).contains(String.valueOf(NodeStartCommand.DECOMMISSIONED_EXIT_CODE));

    TestCluster cluster = startCluster("cluster", 1);
    cluster.processes.kill();
    startWithoutPeers(cluster, List.of("-Xmx6m", "-XX:+ExitOnOutOfMemoryError"));
    NodeProcess node = nodes.getFirst();
    node.findProcess().ifPresent(process -> process.onExit().join());
    assertThat(node.getLogFile()).content().contains("OutOfMemoryError");
    assertThatThrownBy(() -> cluster.processes.waitUntil(_ -> false, Duration.ofSeconds(5)))
        .isInstanceOf(CommandException.class)
        .hasMessageMatching(
            "node 0 exited with code (?!(" + String.join("|", finalCodes) + ") ).*");
  }

  @Test
  @DetectsMutation(
      name = "halt-startup-error",
      rule = "An Error during the start ends the process.")
  void exitsIfANativeLibraryCannotBeLoaded() throws Exception {
    TestCluster cluster = startCluster("cluster", 1);
    cluster.processes.kill();

    startWithoutPeers(cluster, List.of("-Dos.arch=i386"));

    NodeProcess node = nodes.getFirst();
    node.findProcess()
        .ifPresent(process -> assertThat(process.onExit()).succeedsWithin(Duration.ofMinutes(1)));
    assertThat(node.getLogFile()).content().contains("Halting the node", "UnsatisfiedLinkError");
    assertThatThrownBy(() -> cluster.processes.waitUntil(_ -> false, Duration.ofSeconds(5)))
        .hasMessageStartingWith("node 0 exited with code 70 ");
  }

  private TestCluster createCluster(String name, int nodeCount) throws IOException {
    var cluster = new TestCluster(directory.resolve(name), nodeCount, 1);
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      nodes.add(cluster.processes.getNode(nodeId));
    }
    return cluster;
  }

  private TestCluster startCluster(String name, int nodeCount)
      throws IOException, InterruptedException {
    TestCluster cluster = createCluster(name, nodeCount);
    cluster.start();
    putNote(cluster, 0, "first");
    return cluster;
  }

  /** An open of a named pipe blocks until its other end is opened. */
  private void replaceWithPipe(Path file) throws IOException, InterruptedException {
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Files.move(pipe, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static void putNote(TestCluster cluster, int nodeId, String value)
      throws IOException, InterruptedException {
    assertThat(
            cluster.commit(nodeId, value, TestCluster.formatPut("note/1", value, "any")).status())
        .isEqualTo(200);
  }

  private static void startWithoutPeers(
      TestCluster cluster, List<String> jvmOptions, String... extraOptions) throws IOException {
    List<String> options = new ArrayList<>(List.of(extraOptions));
    options.add("--client-address=" + cluster.getEndpoint(0));
    options.add("--peer-address=" + cluster.processes.getPeerBindAddresses().getFirst());
    options.addAll(List.of("--machine-id=local-0", "--shards=1", "--store-memory-mib=64"));
    cluster.processes.getNode(0).start(jvmOptions, options);
  }

  /** Fails if node 0 becomes ready before it logs expectedMessage. */
  private static void assertRefusesService(TestCluster cluster, String expectedMessage)
      throws Exception {
    Conditions.waitUntil(
        "node 0 has logged " + expectedMessage,
        Duration.ofMinutes(2),
        () -> {
          assertThat(isReady(cluster)).as("node 0 is ready").isFalse();
          return Files.readString(cluster.processes.getNode(0).getLogFile())
              .contains(expectedMessage);
        });
  }

  private static boolean isReady(TestCluster cluster) throws InterruptedException {
    try {
      return cluster.send(0, "GET", "/readyz", "").status() == 200;
    } catch (IOException e) {
      return false;
    }
  }
}
