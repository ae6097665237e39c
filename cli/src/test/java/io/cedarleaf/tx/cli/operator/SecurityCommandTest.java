package io.cedarleaf.tx.cli.operator;

import static io.cedarleaf.tx.cli.operator.TestCluster.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.cli.operator.TestCluster.Reply;
import io.cedarleaf.tx.server.security.NodeSecurity;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SecurityCommandTest {
  @TempDir Path directory;

  @BeforeEach
  void createStore() {
    assertThat(runSecurity("init a=127.0.0.1,localhost ::1").status()).isZero();
  }

  @Test
  void onlyTheOwnerCanReadSecrets() throws IOException {
    try (var files = Files.walk(directory)) {
      for (Path file : files.filter(f -> !f.equals(directory) && !f.endsWith("lock")).toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .as("%s", file)
            .endsWith("------");
      }
    }
    assertThat(directory.resolve("nodes/a/ca.key")).doesNotExist();
  }

  @Test
  void tokenChangesReachEveryNodeDirectory() {
    runSecurity("add-token app --right=write");
    runSecurity("add-node b=127.0.0.2");
    runSecurity("revoke-token admin");
    assertThat(runSecurity("list-tokens").text().strip()).isEqualTo("write  app");
    assertThat(directory.resolve("nodes/a/tokens"))
        .hasSameTextualContentAs(directory.resolve("tokens"))
        .hasSameTextualContentAs(directory.resolve("nodes/b/tokens"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          init b | already has a certificate authority
          add-node 127.0.0.1:7400 | without a port
          add-node ../b=localhost | must match
          add-node b --days=0 | --days is 0
          add-token admin --right=read | exists
          add-token app --right=all | --right
          revoke-token app | there is no token "app"
          """)
  void refusesInvalidInputByName(String arguments, String expectedMessage) {
    Reply reply = runSecurity(arguments);
    assertThat(reply.status()).isPositive();
    assertThat(reply.text()).contains(expectedMessage);
  }

  @Test
  void nodeRefusesAWorldReadableKey() throws IOException {
    Path node = directory.resolve("nodes/a");
    Files.setPosixFilePermissions(
        node.resolve("node.pem"), PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(() -> new NodeSecurity(node)).hasMessageContaining("chmod");
  }

  @Test
  @DetectsMutation(
      name = "port-matching-key",
      rule = "A private key must belong to its certificate.")
  void nodeRefusesAKeyOfAnotherCertificate() throws IOException {
    runSecurity("add-node b=127.0.0.2");
    String keyPattern = "(?s)-----BEGIN PRIVATE KEY-----.*-----END PRIVATE KEY-----";
    Matcher otherKey =
        Pattern.compile(keyPattern)
            .matcher(Files.readString(directory.resolve("nodes/b/node.pem")));
    assertThat(otherKey.find()).isTrue();
    Path file = directory.resolve("nodes/a/node.pem");
    Files.writeString(file, Files.readString(file).replaceAll(keyPattern, otherKey.group()));

    assertThatThrownBy(() -> new NodeSecurity(directory.resolve("nodes/a")))
        .hasMessageContaining("does not belong to its certificate");
  }

  @Test
  void nodeRefusesAMalformedTokensFileWithoutQuotingIt() throws IOException {
    Path node = directory.resolve("nodes/a");
    Files.writeString(node.resolve("tokens"), "cedartx-tokens 1\napp read cedartx_secret\n");
    assertThatThrownBy(() -> new NodeSecurity(node))
        .hasMessageContaining("line 2")
        .hasMessageNotContaining("secret");
  }

  private Reply runSecurity(String arguments) {
    return runCommand(("security " + arguments + " --directory=" + directory).split(" "));
  }
}
