package io.cedarleaf.tx.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.cli.Main;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;

class LocalPathsTest {
  private final StringWriter errorOutput = new StringWriter();
  private final CommandLine commandLine =
      Main.createCommandLine().setErr(new PrintWriter(errorOutput));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "backup s3://bucket/nightly",
        "backup backups@archive:/nightly",
        "backup backups@archive:nightly",
        "backup 10.0.0.12:2027-01-09",
        "backup s3:bucket/nightly",
        "restore gs://bucket/nightly",
        "export file:///tmp/notes.jsonl",
        "import https://archive/notes.jsonl",
        "get note --output-file s3://bucket/note",
        "put note --value-file s3://bucket/note",
        "status --credentials vault://app",
        "node init --data-directory nfs://storage/node"
      })
  void refusesUrlAsWrongUsage(String arguments) {
    assertThat(commandLine.execute(arguments.split(" "))).isEqualTo(CommandLine.ExitCode.USAGE);
    assertThat(errorOutput.toString()).contains("is a URL or a remote path");
  }

  @Test
  void refusesUrlInConfigurationFile(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path file =
        Files.writeString(
            directory.resolve("node.toml"), "security-directory = \"s3://bucket/node\"");
    var command = JavaCommands.createJavaCommand(List.of());
    command.addAll(List.of("node", "start", "--config", file.toString()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(process.inputReader().readAllAsString())
        .contains("invalid value for \"security-directory\"");
    assertThat(process.waitFor()).isNotZero();
  }

  @Test
  @DetectsMutation(
      name = "command-remote-path",
      rule = "No command takes a URL or a remote path for a local one.")
  void refusesRemotePath() {
    assertThatThrownBy(() -> LocalPaths.parsePath("archive:nightly"))
        .hasMessageContainingAll("archive:nightly", "./");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "nightly",
        "nightly-12:00",
        "/backups/s3:/a",
        "./s3:/a",
        "2027-01-09T12:00:00/a",
        "-"
      })
  void acceptsLocalPath(String argument) {
    assertThat(LocalPaths.parsePath(argument)).isEqualTo(Path.of(argument));
  }

  /** Only arguments of type Path pass through the converter. */
  @Test
  void declaresEveryFileArgumentAsPath() {
    assertThat(listArguments(commandLine))
        .filteredOn(argument -> argument.paramLabel().matches(".*(FILE|DIRECTORY)"))
        .isNotEmpty()
        .allSatisfy(argument -> assertThat(argument.auxiliaryTypes()).containsExactly(Path.class));
  }

  private static Stream<ArgSpec> listArguments(CommandLine command) {
    return Stream.concat(
        command.getCommandSpec().args().stream(),
        command.getSubcommands().values().stream().flatMap(LocalPathsTest::listArguments));
  }
}
