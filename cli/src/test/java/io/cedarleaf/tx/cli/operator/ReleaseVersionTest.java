package io.cedarleaf.tx.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReleaseVersionTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CHANGELOG.md                    | ^## (.+)
          pom.xml                         | <version>(.+?)<
          clients/typescript/package.json | "version": "(.+?)"
          docs/openapi.yaml               | ^  version: (.+)
          docs/deployment.md              | cedartx-([0-9.]+)[.]tar
          """)
  void commandPrintsTheFirstVersionInFile(String fileName, String pattern) throws IOException {
    Matcher version =
        Pattern.compile(pattern, Pattern.MULTILINE)
            .matcher(Files.readString(Path.of("..", fileName)));

    assertThat(version.find()).isTrue();
    assertThat(TestCluster.runCommand("--version").text().strip())
        .isEqualTo("cedartx " + version.group(1));
  }
}
