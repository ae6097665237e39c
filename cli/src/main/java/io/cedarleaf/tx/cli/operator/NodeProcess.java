package io.cedarleaf.tx.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.JavaCommands;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The process of one node of a LocalCluster, found through its process ID file. */
public final class NodeProcess {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final int nodeId;
  private final Path dataDirectory;
  private final Path pidFile;
  private final Path logFile;

  /** Set if this object started the process and has not ended it. */
  private @Nullable Process child;

  private long logStartOffset;

  NodeProcess(Path clusterDirectory, int nodeId) {
    this.nodeId = nodeId;
    dataDirectory = clusterDirectory.resolve("node-" + nodeId);
    pidFile = clusterDirectory.resolve("node-" + nodeId + ".pid");
    logFile = clusterDirectory.resolve("node-" + nodeId + ".log");
  }

  public Path getDataDirectory() {
    return dataDirectory;
  }

  public Path getLogFile() {
    return logFile;
  }

  public boolean isRunning() {
    return findProcess().isPresent();
  }

  /** Returns the node's process. A process that merely reuses the stored ID does not count. */
  public Optional<ProcessHandle> findProcess() {
    if (child != null && child.isAlive()) {
      return Optional.of(child.toHandle());
    }
    try {
      return Optional.ofNullable(Longs.tryParse(Files.readString(pidFile).strip()))
          .filter(pid -> pid > 0)
          .flatMap(ProcessHandle::of)
          .filter(this::isThisNode);
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Ends the node with SIGKILL, and deletes its data directory. */
  public void killAndWipe() throws IOException, InterruptedException {
    kill();
    MoreFiles.deleteRecursively(getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Ends the node with SIGKILL, and waits until it is gone. */
  public void kill() throws IOException, InterruptedException {
    Optional<ProcessHandle> process = findProcess();
    if (process.isPresent()) {
      process.get().destroyForcibly();
      if (!waitForExit(process.get())) {
        throw new CommandException(
            "node %d (process %d) survived SIGKILL".formatted(nodeId, process.get().pid()));
      }
    }
    child = null;
    Files.deleteIfExists(pidFile);
  }

  /** Sends SIGTERM. */
  public void requestStop() {
    findProcess().ifPresent(ProcessHandle::destroy);
  }

  /** Waits for the exit after requestStop, and kills a node that takes too long. */
  public void waitForStop() throws IOException, InterruptedException {
    Optional<ProcessHandle> process = findProcess();
    if (process.isPresent()) {
      waitForExit(process.get());
    }
    kill();
  }

  void start(List<String> jvmOptions, List<String> nodeOptions) throws IOException {
    start(/* launcher= */ List.of(), jvmOptions, nodeOptions);
  }

  void start(List<String> launcher, List<String> jvmOptions, List<String> nodeOptions)
      throws IOException {
    List<String> allJvmOptions = new ArrayList<>(List.of(getMarkerArgument()));
    allJvmOptions.addAll(jvmOptions);
    List<String> command = JavaCommands.createJavaCommand(allJvmOptions);
    command.addAll(0, launcher);
    command.addAll(List.of("node", "start", "--data-directory=" + dataDirectory));
    if (nodeOptions.stream().noneMatch(option -> option.startsWith("--warm-up"))) {
      // A local cluster should start at once, and its nodes would compete for the same cores.
      command.add("--warm-up=0s");
    }
    command.addAll(nodeOptions);
    logStartOffset = Files.exists(logFile) ? Files.size(logFile) : 0;
    child =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start();
    child.getOutputStream().close();
    Files.writeString(pidFile, child.pid() + "\n");
  }

  /** Throws, quoting the log, if the process that this object started has exited by itself. */
  void checkNotFailed() throws IOException {
    if (child == null
        || child.isAlive()
        || child.exitValue() == NodeStartCommand.DECOMMISSIONED_EXIT_CODE) {
      return;
    }
    try (var log = Files.newInputStream(logFile)) {
      log.skipNBytes(logStartOffset);
      List<String> lines = new String(log.readAllBytes(), UTF_8).lines().toList();
      String cause =
          lines.reversed().stream()
              .filter(line -> line.matches("(error:|\\S+ ERROR|Terminating due to) .*"))
              .findFirst()
              .orElse(String.join(" ", lines.subList(0, Math.min(1, lines.size()))));
      throw new CommandException(
          "node %d exited with code %d (see %s): %s"
              .formatted(nodeId, child.exitValue(), logFile, cause));
    }
  }

  /** Comes first on the command line, because the JDK reads only its first page on Linux. */
  private String getMarkerArgument() {
    return "-Dcedartx.node=" + dataDirectory;
  }

  private boolean isThisNode(ProcessHandle process) {
    return process.info().commandLine().orElse("").contains(" " + getMarkerArgument() + " ");
  }

  private boolean waitForExit(ProcessHandle process) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    while (process.isAlive() && !isZombie(process)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  /** In a container without an init process, an orphan that has exited is never reaped. */
  private static boolean isZombie(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      return status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    } catch (IOException e) {
      return false;
    }
  }
}
