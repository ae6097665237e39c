package io.cedarleaf.tx.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.server.Node;
import io.cedarleaf.tx.server.bootstrap.DataDirectory;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** A real node whose data directory has moved, and whose start there fails. */
@Timeout(120)
class FailedDirectoryMoveTest {
  private final int clientPort = Ports.findFreeRange(2);
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

  /** A witness that is ahead of a directory makes that directory an old copy. */
  @ParameterizedTest
  @ValueSource(strings = {"other-volume/data", "sibling"})
  @DetectsMutation(
      name = "rollback-failed-move-target",
      rule =
          "The target of a move checks its client address before it advances the witness file of its source.")
  @DetectsMutation(
      name = "rollback-failed-sibling",
      rule =
          "A copy that shares the witness file of its source checks its client address before it advances that file.")
  void keepsTheWitnessOfTheSourceIfTheClientPortIsInUse(String targetName, @TempDir Path volume)
      throws Exception {
    Path source = volume.resolve("data");
    DataDirectory.requestFounding(source);
    runNode(source);
    Path witnessFile = Path.of(Files.readString(source.resolve("counter.path")));
    byte[] expectedWitness = Files.readAllBytes(witnessFile);
    Files.createDirectory(volume.resolve("other-volume"));
    Path target = Files.move(source, volume.resolve(targetName));

    try (var _ = new ServerSocket(clientPort, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      assertThatThrownBy(() -> runNode(target))
          .hasMessageContaining("cannot listen on 127.0.0.1:" + clientPort);
    }

    assertThat(Files.readAllBytes(witnessFile)).isEqualTo(expectedWitness);
    runNode(target);
    assertThat(Files.readAllBytes(witnessFile)).isNotEqualTo(expectedWitness);
    assertThat(fatalErrors).isEmpty();
  }

  private void runNode(Path dataDirectory) throws IOException, InterruptedException {
    var command = new NodeStartCommand();
    new CommandLine(command)
        .parseArgs(
            "--data-directory=" + dataDirectory,
            "--client-address=127.0.0.1:" + clientPort,
            "--peer-address=127.0.0.1:" + (clientPort + 1),
            "--shards=1",
            "--loops=1",
            "--store-memory-mib=64");
    Node.start(command.loadConfig(), Duration.ZERO, fatalErrors::add).close();
  }
}
