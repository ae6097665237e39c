package io.cedarleaf.tx.cli.backup;

import com.google.common.util.concurrent.RateLimiter;
import io.cedarleaf.tx.api.LostValues;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.transaction.timestamp.ExpiryDates;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Copies all records and outcomes at one snapshot, once. */
final class FullBackupWriter {
  /** Runs once the snapshot is pinned, before any page is read. */
  interface DirectorySelector {
    Target selectDirectory(long snapshot) throws IOException, InterruptedException;
  }

  private record ShardResult(int shard, PageFile.Summary file, MaintenanceState state) {}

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
      var claim =
          DirectoryClaim.claimDirectory(directorySelector.selectDirectory(snapshot.getTimestamp()));
      Manifest manifest;
      try {
        manifest = writeFiles(claim.guardDirectory(), snapshot, progress, startTime);
      } catch (IOException | CommandException failure) {
        try {
          deleteFiles(claim);
        } catch (IOException deletionFailure) {
          failure.addSuppressed(deletionFailure);
        }
        throw failure;
      }
      confirmFiles(claim, manifest);
      return manifest;
    }
  }

  /** Adjacent shards tend to have one leader, so those that are copied at once are far apart. */
  static List<Integer> orderShards(int shardCount, int parallelism) {
    int stride = Math.ceilDiv(shardCount, parallelism);
    return IntStream.range(0, shardCount)
        .boxed()
        .sorted(Comparator.comparingInt(shard -> shard % stride))
        .toList();
  }

  private Manifest writeFiles(
      Target directory, PinnedSnapshot snapshot, Progress progress, Instant startTime)
      throws IOException, InterruptedException {
    List<Integer> shards = orderShards(connection.getShardCount(), connection.parallelism);
    List<ShardResult> results =
        ClusterConnection.runTasks(
                shards.size(),
                connection.parallelism,
                index -> copyShard(directory, snapshot, shards.get(index), progress))
            .stream()
            .sorted(Comparator.comparingInt(ShardResult::shard))
            .toList();
    List<MaintenanceState> states = results.stream().map(ShardResult::state).toList();
    ExpiryDates dates = connection.fetchExpiryDates(shards.getLast());
    var manifest =
        new Manifest(
            dates.shiftsDates() ? Manifest.HISTORY_FORMAT_VERSION : Manifest.FORMAT_VERSION,
            connection.map.getClusterId(),
            startTime.toString(),
            Long.toString(snapshot.getTimestamp()),
            RetentionCommand.getLongestRetention(states),
            states.stream()
                .mapToLong(MaintenanceState::getOutcomeHorizonMillis)
                .max()
                .orElseThrow(),
            results.stream().map(ShardResult::file).toList(),
            skippedValues.createSummary(),
            dates.shiftsDates() ? ArchiveDates.encodeHistory(dates.getHistory()) : null);
    manifest.write(directory);
    return manifest;
  }

  /** Throws unless one listing has the claim and every file. Then releases the directory. */
  private void confirmFiles(DirectoryClaim claim, Manifest manifest) throws IOException {
    Target directory = claim.directory();
    List<String> names = directory.listFiles();
    // mutation backup-final-listing: replace condition with `false`
    if (!names.contains(Manifest.FILE_NAME)
        || !names.contains(claim.fileName())
        || !Set.copyOf(names).containsAll(listPageFiles())) {
      if (names.contains(Manifest.FILE_NAME) && Manifest.read(directory).equals(manifest)) {
        directory.deleteFile(Manifest.FILE_NAME);
      }
      throw new IOException("files of %s were deleted during the backup".formatted(directory));
    }
    try {
      claim.releaseDirectory();
    } catch (IOException exception) {
      errors.println("The backup is complete, but its claim remains: " + exception.getMessage());
    }
  }

  /**
   * Repeated attempts would fill the target. Without the claim, the files may be another backup's,
   * and with a manifest, another process may already rely on them.
   */
  private void deleteFiles(DirectoryClaim claim) throws IOException {
    if (!claim.directory().hasFile(Manifest.FILE_NAME) && claim.isHeld()) {
      for (String name : listPageFiles()) {
        claim.directory().deleteFile(name);
      }
      claim.releaseDirectory();
    }
  }

  private List<String> listPageFiles() {
    return IntStream.range(0, connection.getShardCount()).mapToObj(PageFile::formatName).toList();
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
      return new ShardResult(shard, writer.finishFile(), state);
    }
  }
}
