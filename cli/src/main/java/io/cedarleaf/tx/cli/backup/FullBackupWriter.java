package io.cedarleaf.tx.cli.backup;

import com.google.common.util.concurrent.RateLimiter;
import io.cedarleaf.tx.api.LostValues;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.cli.common.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;

/** Copies all records and outcomes at one snapshot, once. */
final class FullBackupWriter {
  /** Runs once the snapshot is pinned, before any page is read. */
  interface DirectorySelector {
    Target selectDirectory(long snapshot) throws IOException, InterruptedException;
  }

  private record ShardResult(PageFile.Summary file, MaintenanceState state) {}

  private final ClusterConnection connection;
  private final RateLimiter limiter;
  private final boolean skipsLostValues;
  private final PrintWriter errors;
  private final SkippedValues skippedValues = new SkippedValues();

  FullBackupWriter(
      ClusterConnection connection,
      RateLimiter limiter,
      boolean skipsLostValues,
      PrintWriter errors) {
    this.connection = connection;
    this.limiter = limiter;
    this.skipsLostValues = skipsLostValues;
    this.errors = errors;
  }

  Manifest writeBackup(DirectorySelector directorySelector)
      throws IOException, InterruptedException {
    Instant startTime = Instant.now();
    try (PinnedSnapshot snapshot = PinnedSnapshot.open(connection, limiter);
        var progress = new Progress(errors, "backup", connection.getShardCount())) {
      Target directory = directorySelector.selectDirectory(snapshot.getTimestamp());
      List<ShardResult> results = copyShards(directory, snapshot, progress);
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

  /** Leaves no file after a failure, since repeated attempts would fill the target. */
  private List<ShardResult> copyShards(Target directory, PinnedSnapshot snapshot, Progress progress)
      throws IOException, InterruptedException {
    try {
      return ClusterConnection.runTasks(
          connection.getShardCount(),
          connection.parallelism,
          shard -> copyShard(directory, snapshot, shard, progress));
    } catch (IOException | CommandException failure) {
      try {
        for (int shard = 0; shard < connection.getShardCount(); shard++) {
          directory.deleteFile(PageFile.formatName(shard));
        }
      } catch (IOException deletionFailure) {
        failure.addSuppressed(deletionFailure);
      }
      throw failure;
    }
  }

  private ShardResult copyShard(
      Target directory, PinnedSnapshot snapshot, int shard, Progress progress)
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
              errors.println("Skipped a lost value of " + LostValues.formatKey(key));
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
}
