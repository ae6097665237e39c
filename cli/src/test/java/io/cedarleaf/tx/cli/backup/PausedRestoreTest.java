package io.cedarleaf.tx.cli.backup;

import static io.cedarleaf.tx.cli.backup.BackupFixture.createCluster;
import static io.cedarleaf.tx.cli.backup.BackupFixture.runOn;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.cli.operator.LocalCluster;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class PausedRestoreTest {
  @TempDir Path directory;

  @Test
  @DetectsMutation(
      name = "restore-delayed-retention",
      rule = "A restore sets the retention period only while it runs.")
  void keepsRetentionThatWasChangedAfterAnotherRestoreFinished() throws Exception {
    Path backup = directory.resolve("backup");
    LocalCluster source = createCluster(directory.resolve("source"), 1, 1);
    try {
      source.start(LocalCluster.START_TIMEOUT);
      runOn(source, "retention", "--set=60s", "--yes").parseJson();
      runOn(source, "backup", backup).parseJson();
    } finally {
      source.kill();
    }

    LocalCluster target = createCluster(directory.resolve("target"), 1, 1);
    try {
      target.start(LocalCluster.START_TIMEOUT);
      runPausedRestore(
          target,
          backup,
          () -> {
            runOn(target, "restore", backup).parseJson();
            assertThat(readRetentionSeconds(target)).isEqualTo(60);
            runOn(target, "retention", "--off").parseJson();
          });

      assertThat(readRetentionSeconds(target)).isZero();
    } finally {
      target.kill();
    }
  }

  /** Runs action between the command's first check of the shards and its first change. */
  private static void runPausedRestore(LocalCluster cluster, Path backup, Runnable action) {
    var hasPaused = new AtomicBoolean();
    var command =
        new CommandLine(new RestoreCommand()) {
          // The command first calls this for the progress of the backup's verification.
          @Override
          public PrintWriter getErr() {
            if (!hasPaused.getAndSet(true)) {
              action.run();
            }
            return super.getErr();
          }
        };
    command.setOut(new PrintWriter(Writer.nullWriter()));
    assertThat(command.execute(backup.toString(), "--endpoints", cluster.getEndpoints().getFirst()))
        .isZero();
    assertThat(hasPaused).isTrue();
  }

  private static long readRetentionSeconds(LocalCluster cluster) {
    return runOn(cluster, "retention").parseJson().get("retention_seconds").asLong();
  }
}
