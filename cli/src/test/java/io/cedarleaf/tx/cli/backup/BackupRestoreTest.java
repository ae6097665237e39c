package io.cedarleaf.tx.cli.backup;

import static io.cedarleaf.tx.cli.backup.BackupFixture.createCluster;
import static io.cedarleaf.tx.cli.backup.BackupFixture.runCommand;
import static io.cedarleaf.tx.cli.backup.BackupFixture.runOn;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.cli.backup.BackupFixture.Result;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import io.cedarleaf.tx.testing.Conditions;
import io.cedarleaf.tx.workload.Profile;
import io.cedarleaf.tx.workload.Workload;
import io.cedarleaf.tx.workload.WorkloadOptions;
import io.cedarleaf.tx.workload.WorkloadReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Kills a node during a backup under the cedarleaf load, and restores into another shard count. The
 * system properties backup.seconds and backup.rate make the run larger.
 */
class BackupRestoreTest {
  private static final int LOAD_SECONDS = Integer.getInteger("backup.seconds", 8);
  private static final int SAVE_RATE = Integer.getInteger("backup.rate", 400);

  @TempDir Path directory;
  private final List<LocalCluster> clusters = new ArrayList<>();

  @AfterEach
  void killClusters() throws Exception {
    for (LocalCluster cluster : clusters) {
      cluster.kill();
    }
  }

  @Test
  void restoresWholeSavesAndTheirOutcomes() throws Exception {
    LocalCluster source = startCluster("source", 3, 6);
    Path backup = directory.resolve("backup");
    JsonNode firstOutcome =
        runOn(source, "add", "before", "--delta", "5", "--id", "old-id").parseJson();
    long reportedCount = writeBackupUnderFault(source, backup);
    // The load's report omits the commits that are acknowledged after its end.
    Path finalBackup = directory.resolve("final");
    runOn(source, "backup", finalBackup).parseJson();
    long committedCount = checkWholeSaves(readBackup(finalBackup));
    assertThat(committedCount).isGreaterThanOrEqualTo(reportedCount);
    runOn(source, "add", "after", "--delta", "1", "--id", "later-id").parseJson();
    runOn(source, "restore", backup).assertFailure("is not empty");
    runOn(source, "backup", backup).assertFailure("is not empty");
    source.kill();

    BackupPage content = readBackup(backup);
    assertThat(checkWholeSaves(content)).isPositive().isLessThan(committedCount);

    LocalCluster target = startCluster("target", 1, 5);
    checkDamageIsRefused(target, backup);
    beginRestore(target, backup);
    assertThat(runOn(target, "get", "before", "--timeout", "1s").output())
        .contains("being restored");
    target.stop();
    target.start(LocalCluster.START_TIMEOUT);
    Result status = runOn(target, "status");
    assertThat(status.exitCode()).isOne();
    assertThat(status.output()).contains("run 'cedartx restore' again");
    runOn(target, "restore", backup).parseJson();
    assertThat(runOn(target, "status").parseJson().get("problems")).isEmpty();
    runOn(target, "restore", backup).assertFailure("already been restored");
    target.kill();
    target.start(LocalCluster.START_TIMEOUT);

    Path secondBackup = directory.resolve("second");
    runOn(target, "backup", secondBackup).parseJson();
    BackupPage restored = readBackup(secondBackup);
    assertThat(Set.copyOf(restored.getRecordsList()))
        .isEqualTo(Set.copyOf(content.getRecordsList()));
    assertThat(Set.copyOf(restored.getOutcomesList()))
        .isEqualTo(Set.copyOf(content.getOutcomesList()));

    assertThat(runOn(target, "add", "before", "--delta", "5", "--id", "old-id").parseJson())
        .isEqualTo(firstOutcome);
    assertThat(runOn(target, "add", "before", "--delta", "6", "--id", "old-id").output())
        .contains("ID_REUSED");
    assertThat(runOn(target, "get", "before").parseJson().at("/records/0/value").asString())
        .isEqualTo("5");
    JsonNode laterOutcome =
        runOn(target, "add", "after", "--delta", "1", "--id", "later-id").parseJson();
    assertThat(laterOutcome.get("commit_timestamp").asLong())
        .isGreaterThan(Long.parseLong(Manifest.read(new DirectoryTarget(backup)).snapshot()));
    assertThat(runOn(target, "get", "after").parseJson().at("/records/0/value").asString())
        .isEqualTo("1");
  }

  private LocalCluster startCluster(String name, int nodeCount, int shardCount) throws Exception {
    clusters.add(createCluster(directory.resolve(name), nodeCount, shardCount));
    clusters.getLast().start(LocalCluster.START_TIMEOUT);
    return clusters.getLast();
  }

  /** Returns the number of saves that were acknowledged before the load was stopped. */
  private static long writeBackupUnderFault(LocalCluster cluster, Path backup) throws Exception {
    Path stopFile = backup.resolveSibling("stop");
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      WorkloadOptions options =
          new WorkloadOptions(Profile.CEDARLEAF)
              .setUserCount(2_000)
              .setWarmUp(Duration.ZERO)
              .setThreadCount(1)
              .setRunId("run")
              .setRate(SAVE_RATE)
              .setStopFile(stopFile)
              .setDuration(Duration.ofSeconds(LOAD_SECONDS).plusMinutes(5));
      long loadEndNanos = System.nanoTime() + Duration.ofSeconds(LOAD_SECONDS).toNanos();
      Future<WorkloadReport> load =
          executor.submit(
              () -> Workload.runWorkload(cluster.createClientOptions(), options, _ -> {}));
      while (!load.isDone() && readCounter(cluster) < SAVE_RATE * LOAD_SECONDS / 20) {
        Thread.sleep(100);
      }
      // At this rate the copy takes at least a third as long as the load.
      double mibPerSecond = SAVE_RATE / 1_000.0;
      Future<Result> copy =
          executor.submit(
              () ->
                  runOn(
                      cluster,
                      "backup",
                      backup,
                      "--parallelism=1",
                      "--max-mib-per-second=" + mibPerSecond));
      while (!copy.isDone() && !Files.exists(backup.resolve("shard-00001.pages"))) {
        Thread.sleep(5);
      }
      try {
        // The backup must outlast only the signal, and not the wait for the process's exit.
        cluster.getNode(0).findProcess().orElseThrow().destroyForcibly();
        assertThat(backup.resolve("manifest.json")).doesNotExist();
        cluster.getNode(0).kill();
        copy.get().parseJson();
        long totalAfterSnapshot = readCounter(cluster);
        Conditions.waitUntil(
            "the load has run for LOAD_SECONDS, and a save has followed the backup's snapshot",
            Duration.ofSeconds(LOAD_SECONDS).plusMinutes(1),
            () ->
                System.nanoTime() - loadEndNanos > 0 && readCounter(cluster) > totalAfterSnapshot);
      } finally {
        Files.createFile(stopFile);
      }
      assertThat(load.get().verified()).isTrue();
      return load.get().committed();
    }
  }

  /** Returns the total of the viral counter, which takes an eighth of the saves. */
  private static long readCounter(LocalCluster cluster) {
    return runOn(cluster, "get", "citation/0", "run").parseJson().at("/records/0/value").asLong(0);
  }

  private BackupPage readBackup(Path backup) throws Exception {
    return BackupFixture.readContent(backup, null, directory);
  }

  /** A save is one note version, one add, one log entry and one outcome. Returns their number. */
  private static long checkWholeSaves(BackupPage content) {
    Map<String, Long> noteVersions = new HashMap<>();
    Map<String, Long> logVersions = new HashMap<>();
    Map<TransactionId, Long> saves = new HashMap<>();
    long citationTotal = 0;
    for (KeyRecord keyRecord : content.getRecordsList()) {
      String partition = keyRecord.getKey().getPartition();
      long version = keyRecord.getVersion().getTimestamp();
      if (partition.startsWith("note/")) {
        noteVersions.put(partition.substring("note/".length()), version);
      } else if (partition.startsWith("progress/")) {
        logVersions.put(partition.substring("progress/".length()), version);
        keyRecord
            .getEntriesList()
            .forEach(entry -> saves.put(entry.getTransactionId(), entry.getCommitTimestamp()));
      } else if (partition.startsWith("citation/")) {
        citationTotal += keyRecord.getCounter();
      }
    }
    Map<TransactionId, Long> commits =
        content.getOutcomesList().stream()
            .filter(
                outcome ->
                    !outcome.hasAbort()
                        && !outcome.getId().equals(TransactionIds.parseId("old-id")))
            .collect(Collectors.toMap(StoredOutcome::getId, StoredOutcome::getCommitTimestamp));
    assertThat(noteVersions).isEqualTo(logVersions);
    assertThat(saves).isEqualTo(commits);
    assertThat(citationTotal).isEqualTo(saves.size());
    return citationTotal;
  }

  private static void checkDamageIsRefused(LocalCluster cluster, Path backup) throws IOException {
    for (String name : List.of("shard-00005.pages", "manifest.json")) {
      Path file = backup.resolve(name);
      byte[] original = Files.readAllBytes(file);
      byte[] flipped = original.clone();
      flipped[flipped.length / 2] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(original, original.length - 9))) {
        Files.write(file, damaged);
        runCommand("backup", "--verify", backup).assertFailure(name + " is damaged");
        runOn(cluster, "restore", backup).assertFailure(name + " is damaged");
      }
      Files.write(file, original);
    }
    runCommand("backup", "--verify", "--json", backup).parseJson();
    runOn(cluster, "get", "before").parseJson();
  }

  /** Leaves the cluster as a restore does that dies before its first load. */
  private static void beginRestore(LocalCluster cluster, Path backup) throws Exception {
    Manifest manifest = Manifest.read(new DirectoryTarget(backup));
    var begin =
        RestoreRequest.newBuilder()
            .setBackupId(manifest.computeId())
            .setBeginSnapshot(Long.parseLong(manifest.snapshot()));
    try (var connection =
        new ClusterConnection(cluster.createClientOptions(), Duration.ofMinutes(1), 1)) {
      connection.broadcast(MaintenanceRequest.newBuilder().setRestore(begin));
    }
  }
}
