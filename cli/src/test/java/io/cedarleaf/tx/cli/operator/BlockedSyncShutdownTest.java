package io.cedarleaf.tx.cli.operator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.cli.Main;
import io.cedarleaf.tx.server.Node;
import io.cedarleaf.tx.server.bootstrap.DataDirectory;
import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Stops a real node in a child process, by SIGTERM or by the body of its shutdown hook. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BlockedSyncShutdownTest {
  private static final String SHUTDOWN_MESSAGE = "calling stopNode";
  private static final String TRIGGER_FILE = "block-syncs";
  private static final String FULL_DISK_FILE = "full-disk";
  private static final String FAILED_SYNC_LINK = "failed-sync";

  private final List<Process> processes = new ArrayList<>();
  private int clientPort;

  @AfterEach
  void killProcesses() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void exitsIfNoLogTaskBlocks(@TempDir Path volume) throws Exception {
    assertThat(startShutdown(volume, /* blocksLogTask= */ false).waitFor()).isZero();
  }

  @Test
  @DetectsMutation(name = "halt-sigterm-deadline", rule = "SIGTERM ends a node whose syncs block.")
  void exitsIfALogTaskBlocks(@TempDir Path volume) throws Exception {
    Process process = startShutdown(volume, /* blocksLogTask= */ true);

    assertThat(process.waitFor(10, SECONDS)).as("hasExited").isTrue();
    assertThat(process.exitValue()).isZero();
  }

  @Test
  @DetectsMutation(
      name = "halt-sigterm-exit-handlers",
      rule = "A stop by SIGTERM runs no exit handler of a native library.")
  void exitsWithZeroOnSigtermAlthoughAnExitHandlerBlocks(@TempDir Path volume) throws Exception {
    assertSigtermExit(startPreloadedNode(volume));
  }

  @Test
  void failsReadinessAndExitsWithZeroOnSigtermIfSyncsBlock(@TempDir Path volume) throws Exception {
    Process process = startPreloadedNode(volume);

    Files.createFile(volume.resolve(TRIGGER_FILE));
    waitForReadinessCode(process, 503);

    assertSigtermExit(process);
  }

  @Test
  @DetectsMutation(
      name = "halt-idle-probe-sync",
      rule = "A failed sync of the idle probe halts the node.")
  void haltsIfTheSyncOfTheIdleProbeFails(@TempDir Path volume) throws Exception {
    Process process = startPreloadedNode(volume);
    Path loopDirectory = volume.resolve("data/loop-0");

    Files.createSymbolicLink(volume.resolve(FAILED_SYNC_LINK), loopDirectory);

    assertThat(process.waitFor(30, SECONDS)).as("hasExited").isTrue();
    assertThat(process.exitValue()).isEqualTo(70);
    assertThat(volume.resolve("node.log")).content().contains("cannot sync " + loopDirectory);
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @DetectsMutation(
      name = "halt-full-disk-restart",
      rule = "A node resumes by itself after a write has failed for lack of space.")
  void resumesAfterAWriteWithoutSpace(@TempDir Path volume) throws Exception {
    Process process = startPreloadedNode(volume);

    // An idle node also writes its log, to advance the horizon.
    Files.createFile(volume.resolve(FULL_DISK_FILE));
    waitForReadinessCode(process, 0);
    Files.delete(volume.resolve(FULL_DISK_FILE));
    waitForReadinessCode(process, 200);

    assertThat(volume.resolve("node.log")).content().contains("The disk has no space left");
    assertSigtermExit(process);
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void exitsAfterItsDecommissionIfSyncsBlock(@TempDir Path volume) throws Exception {
    var founders = new TestCluster(Files.createDirectory(volume.resolve("founders")), 3, 1);
    try {
      founders.start();
      Process process =
          startPreloadedNode(
              volume, "--join=" + String.join(",", founders.processes.getPeerBindAddresses()));
      Files.createFile(volume.resolve(TRIGGER_FILE));

      TestCluster.Reply reply =
          TestCluster.runCommand(
              "node", "decommission", "--node=3", "--endpoints=" + founders.getEndpoint(0));

      assertThat(reply.text()).contains("Node 3 is decommissioned");
      assertThat(process.waitFor(60, SECONDS)).as("hasExited").isTrue();
      assertThat(process.exitValue()).isEqualTo(81);
    } finally {
      founders.processes.kill();
    }
  }

  private static void assertSigtermExit(Process process) throws InterruptedException {
    process.toHandle().destroy();
    assertThat(process.waitFor(20, SECONDS)).as("hasExited").isTrue();
    assertThat(process.exitValue()).isZero();
  }

  private Process startPreloadedNode(Path volume) throws Exception {
    DataDirectory.requestFounding(volume.resolve("data"));
    return startPreloadedNode(volume, "--shards=1");
  }

  /** Runs `node start` with blocked_syncs.c, and returns when the node is ready. */
  private Process startPreloadedNode(Path volume, String clusterOption) throws Exception {
    String source = Path.of(getClass().getResource("/blocked_syncs.c").toURI()).toString();
    String library = volume.resolve("blocked_syncs.so").toString();
    var compiler = new ProcessBuilder("cc", "-shared", "-fPIC", "-o", library, source);
    assertThat(compiler.start().waitFor()).as("exit code of cc").isZero();
    ProcessBuilder builder =
        createNodeBuilder(
            volume, Main.class.getName(), "node", "start", "--warm-up=0s", clusterOption);
    builder.environment().put("LD_PRELOAD", library);
    builder.environment().put("BLOCKED_SYNCS_TRIGGER", volume.resolve(TRIGGER_FILE).toString());
    builder.environment().put("FAILED_SYNC_LINK", volume.resolve(FAILED_SYNC_LINK).toString());
    builder.environment().put("FULL_DISK_TRIGGER", volume.resolve(FULL_DISK_FILE).toString());
    Process process = builder.redirectOutput(volume.resolve("node.log").toFile()).start();
    processes.add(process);
    waitForReadinessCode(process, 200);
    return process;
  }

  private void waitForReadinessCode(Process process, int expectedCode) throws InterruptedException {
    while (getReadinessCode() != expectedCode) {
      assertThat(process.waitFor(100, MILLISECONDS)).as("hasExited").isFalse();
    }
  }

  /** Returns 0 if the node does not respond. */
  private int getReadinessCode() {
    try {
      var uri = URI.create("http://127.0.0.1:" + clientPort + "/readyz");
      return ((HttpURLConnection) uri.toURL().openConnection()).getResponseCode();
    } catch (IOException e) {
      return 0;
    }
  }

  private ProcessBuilder createNodeBuilder(Path volume, String... launchArguments)
      throws IOException {
    Path dataDirectory = volume.resolve("data");
    clientPort = Ports.findFreeRange(2);
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.startsWith("--"))
        .forEach(command::add);
    command.addAll(List.of("-Xmx1g", "--class-path=" + System.getProperty("java.class.path")));
    command.addAll(List.of(launchArguments));
    command.addAll(
        List.of(
            "--data-directory=" + dataDirectory,
            "--client-address=127.0.0.1:" + clientPort,
            "--peer-address=127.0.0.1:" + (clientPort + 1),
            "--loops=1",
            "--store-memory-mib=64"));
    return new ProcessBuilder(command).redirectErrorStream(true);
  }

  /** Starts a NodeProcess, and returns when its shutdown begins. */
  private Process startShutdown(Path volume, boolean blocksLogTask) throws IOException {
    DataDirectory.requestFounding(volume.resolve("data"));
    Process process =
        createNodeBuilder(
                volume,
                "-DblocksLogTask=" + blocksLogTask,
                NodeProcess.class.getName(),
                "--shards=1")
            .start();
    processes.add(process);
    var output = new StringBuilder();
    while (output.indexOf(SHUTDOWN_MESSAGE) < 0) {
      String line = process.inputReader().readLine();
      assertThat(line).as("the child process exited before stopNode: %s", output).isNotNull();
      output.append(line).append('\n');
    }
    return process;
  }

  static final class NodeProcess {
    private NodeProcess() {}

    public static void main(String[] arguments) throws Exception {
      Thread.currentThread().setUncaughtExceptionHandler((_, error) -> haltProcess(error));
      var command = new NodeStartCommand();
      new CommandLine(command).parseArgs(arguments);
      Node node = Node.start(command.loadConfig(), Duration.ZERO, NodeProcess::haltProcess);
      if (Boolean.getBoolean("blocksLogTask")) {
        blockLogTask(node);
      }
      Method stopMethod = NodeStartCommand.class.getDeclaredMethod("stopNode", Node.class);
      stopMethod.setAccessible(true);
      System.out.println(SHUTDOWN_MESSAGE);
      stopMethod.invoke(null, node);
    }

    /** Simulates a sync that never returns. Node has no parameter for a faulty disk. */
    private static void blockLogTask(Node node) throws Exception {
      var loopThreads = (List<?>) readNestedField(node, "loops", "threads");
      var logTasks =
          (BackgroundTasks)
              readNestedField(loopThreads.getFirst(), "loop", "disk", "log", "backgroundTasks");
      var taskStarted = new CountDownLatch(1);
      logTasks.submitTask(
          () -> {
            taskStarted.countDown();
            new Semaphore(0).acquireUninterruptibly();
          });
      taskStarted.await();
    }

    private static Object readNestedField(Object root, String... fieldNames)
        throws ReflectiveOperationException {
      Object value = root;
      for (String fieldName : fieldNames) {
        Field field = value.getClass().getDeclaredField(fieldName);
        field.setAccessible(true);
        value = field.get(value);
      }
      return value;
    }

    private static void haltProcess(Throwable error) {
      System.err.println(error);
      Runtime.getRuntime().halt(1);
    }
  }
}
