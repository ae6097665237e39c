package io.cedarleaf.tx.storage.mvcc;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.storage.mvcc.UnreadableSectorScenarios.Scenario;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs each scenario in a process whose reads can fail with EIO, and whose errors are German. */
@EnabledOnOs(OS.LINUX)
class UnreadableSectorTest {
  private static final int TIMEOUT_SECONDS = 60;

  @TempDir static Path libraryDirectory;

  @BeforeAll
  static void compileLibrary() throws Exception {
    Path source = Path.of(UnreadableSectorTest.class.getResource("/unreadable_sectors.c").toURI());
    runProcess(new ProcessBuilder("cc", "-shared", "-fPIC", "-o", getLibrary(), source.toString()));
  }

  @ParameterizedTest
  @EnumSource
  @DetectsMutation(
      name = "repair-missing-group-blobs",
      rule = "A retired blob file stays while one of its groups is missing.")
  @DetectsMutation(
      name = "repair-repeated-table-read",
      rule = "A repair is repeated after a failed read of the new instance.")
  @DetectsMutation(
      name = "repair-transient-table-read",
      rule = "A failed read of a table file counts as damage even if it does not recur.")
  @DetectsMutation(
      name = "storage-compaction-no-space",
      rule = "A compaction that fails with ENOSPC fails the store.")
  void treatsTheErrorAsDamage(Scenario scenario, @TempDir Path directory) throws Exception {
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "--enable-native-access=ALL-UNNAMED",
            "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
            "--class-path=" + System.getProperty("java.class.path"),
            UnreadableSectorScenarios.class.getName(),
            scenario.name(),
            directory.toString());
    builder.environment().put("TRIGGER_DIRECTORY", directory.toString());
    builder.environment().put("LD_PRELOAD", getLibrary());
    runProcess(builder);
  }

  private static String getLibrary() {
    return libraryDirectory.resolve("unreadable_sectors.so").toString();
  }

  private static void runProcess(ProcessBuilder builder) throws Exception {
    Path log = libraryDirectory.resolve("process.log");
    Process process = builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      assertThat(process.waitFor(TIMEOUT_SECONDS, SECONDS)).as("process has exited").isTrue();
      assertThat(process.exitValue()).as("%s", Files.readString(log)).isZero();
      assertThat(log).content().doesNotContain("Illegal value provided");
    } finally {
      process.destroyForcibly();
    }
  }
}
