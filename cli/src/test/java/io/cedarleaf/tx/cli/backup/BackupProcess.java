package io.cedarleaf.tx.cli.backup;

import io.cedarleaf.tx.cli.common.JavaCommands;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A continuous backup in a process of its own. */
final class BackupProcess implements AutoCloseable {
  private final ProcessBuilder builder;
  private Process process;

  BackupProcess(LocalCluster cluster, List<String> jvmOptions, Object... arguments)
      throws IOException {
    List<String> options = new ArrayList<>(List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"));
    options.addAll(jvmOptions);
    List<String> command = JavaCommands.createJavaCommand(options);
    command.addAll(
        List.of("backup", "--continuous", "--endpoints", String.join(",", cluster.getEndpoints())));
    Arrays.stream(arguments).map(Object::toString).forEach(command::add);
    builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    process = builder.start();
  }

  /** Kills the process if it runs, and starts another. */
  void restart() throws IOException {
    close();
    process = builder.start();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
