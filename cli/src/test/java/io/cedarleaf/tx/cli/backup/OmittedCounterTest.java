package io.cedarleaf.tx.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two backups that release 0.1.0 wrote of the same data: two values of one page each, and a
 * counter. journal/bugs/L-c-counter-missing-from-old-backup.md has the steps.
 */
class OmittedCounterTest {
  private static final int VALUE_COUNT = 2;
  private static final int ADD_COUNT = 300;

  @TempDir Path directory;

  @BeforeEach
  void extractBackups() throws IOException {
    try (var archive = new ZipInputStream(getClass().getResourceAsStream("/omitted-counter.zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        Path path = directory.resolve(entry.getName());
        if (entry.isDirectory()) {
          Files.createDirectories(path);
        } else {
          Files.copy(archive, path);
        }
      }
    }
  }

  @Test
  void backupFromAfterAFoldIsAcceptedAndHasTheCounter() throws Exception {
    Path backup = directory.resolve("after-fold");

    assertThat(BackupFixture.runCommand("backup", "--verify", backup).exitCode()).isZero();
    assertThat(readCounter(backup)).isEqualTo(ADD_COUNT);
  }

  @Test
  void backupFromDuringAFoldIsRefusedOrHasTheCounter() throws Exception {
    Path backup = directory.resolve("during-fold");

    boolean isAccepted = BackupFixture.runCommand("backup", "--verify", backup).exitCode() == 0;
    boolean losesAdds = isAccepted && readCounter(backup) != ADD_COUNT;

    KnownBug.expectFailure(
        "L-c", "losesAdds", () -> assertThat(losesAdds).as("losesAdds").isFalse());
  }

  /** Returns 0 if backup lacks the counter. Its outcomes must show that each add has committed. */
  private long readCounter(Path backup) throws Exception {
    BackupPage content = BackupFixture.readContent(backup, /* timestamp= */ null, directory);
    assertThat(content.getOutcomesList())
        .hasSize(VALUE_COUNT + ADD_COUNT)
        .allMatch(outcome -> outcome.getCommitTimestamp() > 0);
    return content.getRecordsList().stream().mapToLong(KeyRecord::getCounter).sum();
  }
}
