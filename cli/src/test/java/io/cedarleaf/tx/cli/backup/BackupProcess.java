package io.cedarleaf.tx.cli.backup;

import io.cedarleaf.tx.cli.common.JavaCommands;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A continuous backup, or a command that reads one, in a process of its own. */
final class BackupProcess implements AutoCloseable {
  private final ProcessBuilder builder;
  private Process process;

  BackupProcess(LocalCluster cluster, List<String> jvmOptions, Object... arguments)
      throws IOException {
    this(List.of("backup", "--continuous"), cluster, jvmOptions, arguments);
  }

  BackupProcess(
      List<String> subcommand, LocalCluster cluster, List<String> jvmOptions, Object... arguments)
      throws IOException {
    List<String> options = new ArrayList<>(List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"));
    options.addAll(jvmOptions);
    List<String> command = JavaCommands.createJavaCommand(options);
    command.addAll(subcommand);
    command.addAll(List.of("--endpoints", String.join(",", cluster.getEndpoints())));
    Arrays.stream(arguments).map(Object::toString).forEach(command::add);
    builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    process = builder.start();
  }

  /** Kills the process if it runs, and starts another. */
  void restart() throws IOException {
    close();
    process = builder.start();
  }

  boolean isRunning() {
    return process.isAlive();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
