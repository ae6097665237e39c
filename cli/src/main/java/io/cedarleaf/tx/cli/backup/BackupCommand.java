package io.cedarleaf.tx.cli.backup;

import com.google.common.util.concurrent.RateLimiter;
import io.cedarleaf.tx.api.LostValues;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.storage.file.StrictFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Writes or verifies a backup. */
@Command(
    name = "backup",
    description =
        "Copy all records and outcomes at one snapshot to a directory, while the cluster serves.")
public final class BackupCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connectionOptions;
  @Mixin private PacingOptions pacing;
  @Mixin private OutputOptions output;

  @Parameters(paramLabel = "DIRECTORY", description = "A new or empty directory.")
  private Path directory;

  @Option(
      names = "--verify",
      description = "Check the existing backup in DIRECTORY instead. Needs no cluster.")
  private boolean verifies;

  @Option(
      names = "--skip-lost-values",
      description = "Omit and list the values that were damaged beyond repair, instead of failing.")
  private boolean skipsLostValues;

  private final SkippedValues skippedValues = new SkippedValues();

  private record ShardResult(PageFile.Summary file, MaintenanceState state) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    if (verifies) {
      Manifest manifest = Manifest.read(directory);
      manifest.verifyFiles(directory, output.getErr());
      manifest.printReport(output, "Verified", startNanos);
    } else {
      writeBackup().printReport(output, "Wrote", startNanos);
    }
    return 0;
  }

  private Manifest writeBackup() throws IOException, InterruptedException {
    RateLimiter limiter = pacing.createLimiter();
    checkDirectory();
    Instant startTime = Instant.now();
    try (ClusterConnection connection = connectionOptions.connect();
        PinnedSnapshot snapshot = PinnedSnapshot.open(connection, limiter);
        var progress = new Progress(output.getErr(), "backup", connection.getShardCount())) {
      Files.createDirectories(directory);
      List<ShardResult> results =
          ClusterConnection.runTasks(
              connection.getShardCount(),
              connection.parallelism,
              shard -> copyShard(connection, snapshot, shard, progress));
      List<MaintenanceState> states = results.stream().map(ShardResult::state).toList();
      SkippedValues.Summary skipped = skippedValues.createSummary();
      var manifest =
          new Manifest(
              Manifest.FORMAT_VERSION,
              connection.map.getClusterId(),
              startTime.toString(),
              Long.toString(snapshot.getTimestamp()),
              RetentionCommand.getLongestRetention(states),
              states.stream()
                  .mapToLong(MaintenanceState::getOutcomeHorizonMillis)
                  .max()
                  .orElseThrow(),
              results.stream().map(ShardResult::file).toList(),
              skipped);
      manifest.write(directory);
      return manifest;
    }
  }

  private ShardResult copyShard(
      ClusterConnection connection, PinnedSnapshot snapshot, int shard, Progress progress)
      throws IOException, InterruptedException {
    try (var writer = new PageFile.Writer(directory, shard)) {
      PinnedSnapshot.PageConsumer consumer =
          page -> {
            writer.writePage(page);
            progress.addPage(page);
          };
      if (skipsLostValues) {
        snapshot.readRemainingRecords(
            shard,
            consumer,
            key -> {
              skippedValues.addKey(key);
              output.getErr().println("Skipped a lost value of " + LostValues.formatKey(key));
            });
      } else {
        snapshot.readRecords(shard, consumer);
      }
      snapshot.readOutcomes(shard, consumer);
      snapshot.releaseShard(shard).join();
      // Read last, so that the horizon covers every outcome that was purged during the copy.
      MaintenanceState state =
          connection
              .executeMaintenance(shard, MaintenanceRequest.newBuilder().setDescribe(true))
              .getMaintenanceState();
      progress.finishShard();
      return new ShardResult(writer.finishFile(), state);
    }
  }

  private void checkDirectory() throws IOException {
    if (!StrictFiles.exists(directory)) {
      return;
    }
    if (!Files.isDirectory(directory)) {
      throw new CommandException(directory + " is not a directory");
    }
    try (Stream<Path> entries = Files.list(directory)) {
      if (entries.findAny().isPresent()) {
        throw new CommandException(
            directory + " is not empty; each backup needs its own directory");
      }
    }
  }
}
