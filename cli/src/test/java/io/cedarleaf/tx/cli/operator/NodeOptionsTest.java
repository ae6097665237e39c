package io.cedarleaf.tx.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class NodeOptionsTest {
  @TempDir Path directory;

  @Test
  void optionsTakePrecedenceOverConfigFile() throws IOException {
    NodeConfig config =
        loadConfig(
            """
            data-directory = "/data"
            peer-address = "127.0.0.1:2"
            peers = ["127.0.0.1:1", "127.0.0.1:2"]
            client-bind-address = "0.0.0.0:3"
            zone = "east"
            shards = 12
            insecure = true
            """,
            "--zone=west");
    assertThat(config.dataDirectory()).isEqualTo(Path.of("/data"));
    assertThat(config.getNodeId()).isEqualTo(1);
    assertThat(config.client()).isEqualTo(new NodeConfig.Endpoint("127.0.0.1:7400", "0.0.0.0:3"));
    assertThat(config.zone()).isEqualTo("west");
    assertThat(config.shardCount()).isEqualTo(12);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          zones = "east" | unknown key "zones"
          shards = "many" | invalid value for "shards"
          zone = {name = "east"} | invalid value for "zone"
          zone east | is not TOML at line 1
          shards = 0 | --shards is 0
          loops = 65 | --loops is 65
          store-memory-mib = 1 | --store-memory-mib is 1
          client-address = "localhost" | --client-address must be HOST:PORT
          client-address = "0.0.0.0:1" | pass a wildcard address as --client-bind-address
          peer-bind-address = "0.0.0.0:1" | pass --insecure
          peers = ["127.0.0.1:1"] | must include this node's --peer-address
          peers = ["127.0.0.1:7401", "127.0.0.1:7401"] | lists an address twice
          """)
  void refusesInvalidConfigByName(String content, String expectedMessage) {
    assertThatThrownBy(() -> loadConfig(content, "--data-directory=/data"))
        .hasMessageContaining(expectedMessage);
  }

  private NodeConfig loadConfig(String content, String option) throws IOException {
    Path file = Files.writeString(directory.resolve("node.toml"), content);
    var command = new NodeStartCommand();
    new CommandLine(command).parseArgs("--config=" + file, "--machine-id=m", option);
    return command.loadConfig();
  }
}
