package io.cedarleaf.tx.cli.backup;

import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.api.proto.RestoreFinish;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.api.wire.MaintenanceValidator;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.OutputOptions;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Restores a backup. The shards' replicated states tell a rerun which phase to repeat. */
@Command(
    name = "restore",
    description = "Load a backup into a new, empty cluster. If interrupted, run it again.")
public final class RestoreCommand implements Callable<Integer> {
  /** The total of one file's buffers, of which there is one for each shard. */
  private static final int BUFFER_BYTES = 16 << 20;

  private static final int LOAD_BYTES = 512 << 10;

  @Mixin private ConnectionOptions connectionOptions;
  @Mixin private OutputOptions output;

  @Mixin private TargetOptions targetOptions;
  @Mixin private RestorePointOptions pointOptions;

  @Parameters(
      paramLabel = "TARGET",
      description = "The directory or s3://BUCKET/PREFIX of the backup.")
  private String location;

  private String backupId = "";

  private record Report(String backupId, String snapshot, String time, double seconds) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Target target = targetOptions.openTarget(location);
    RestorePoint requested = RestorePoint.selectPoint(target, pointOptions.timestamp);
    try (ClusterConnection connection = connectionOptions.connect()) {
      List<MaintenanceState> states = connection.describeShards();
      try (RestorePoint point = findStartedPoint(target, requested, states)) {
        restorePoint(connection, point, states);
        printReport(point, startNanos);
      }
    }
    return 0;
  }

  /** The newest time of an archive may have advanced since an interrupted run chose it. */
  private RestorePoint findStartedPoint(
      Target target, RestorePoint requested, List<MaintenanceState> states) throws IOException {
    for (MaintenanceState state : states) {
      Long timestamp = RestorePoint.parseTimestamp(state.getBackupId());
      if (timestamp != null && pointOptions.timestamp == null && !requested.isFullBackup()) {
        return RestorePoint.selectPoint(target, timestamp);
      }
    }
    return requested;
  }

  private void printReport(RestorePoint point, long startNanos) {
    if (point.isFullBackup()) {
      point.manifest.printReport(output, "Restored", startNanos);
      return;
    }
    point.manifest.printSkippedValues(output.getErr());
    var report =
        new Report(
            backupId,
            Long.toString(point.timestamp),
            ArchiveContent.formatTime(point.timestamp),
            (System.nanoTime() - startNanos) / 1e9);
    output.printResult(
        report,
        String.format(
            Locale.ROOT,
            "Restored every commit up to %s in %.1f s",
            report.time(),
            report.seconds()));
  }

  private void restorePoint(
      ClusterConnection connection, RestorePoint point, List<MaintenanceState> states)
      throws IOException, InterruptedException {
    Manifest manifest = point.manifest;
    backupId = point.computeId();
    checkEmpty(connection, states);
    if (states.stream().allMatch(this::isFinished)) {
      throw new CommandException(
          "the cluster has already been restored from this backup, and was not changed; to restore again, create a new cluster");
    }
    // A shard finishes only after all shards are loaded.
    if (states.stream().noneMatch(this::isFinished)) {
      point.prepareContent(pointOptions.temporaryDirectory, null, output.getErr());
      var begin = RestoreRequest.newBuilder().setBeginSnapshot(point.computeSnapshot());
      checkEmpty(connection, connection.broadcast(createRequest(begin)));
      loadFiles(connection, point);
      // mutation restore-delayed-retention: insert
      // `connection.broadcast(MaintenanceRequest.newBuilder().setSetRetentionSeconds(manifest.retentionSeconds()));`
    }
    var finish =
        RestoreFinish.newBuilder()
            .setHorizon(connection.describeShards().getFirst().getOracleTimestamp())
            .setOutcomeHorizonMillis(manifest.outcomeHorizonMillis())
            .setRetentionSeconds(manifest.retentionSeconds());
    connection
        .broadcast(createRequest(RestoreRequest.newBuilder().setFinish(finish)))
        .forEach(this::checkOwnership);
  }

  private boolean isFinished(MaintenanceState state) {
    return state.getBackupId().equals(backupId) && !state.getRestoring();
  }

  /** Throws unless every shard is empty or belongs to this restore. */
  private void checkEmpty(ClusterConnection connection, List<MaintenanceState> states)
      throws IOException, InterruptedException {
    for (int shard = 0; shard < states.size(); shard++) {
      MaintenanceState state = states.get(shard);
      if (state.getBackupId().equals(backupId)
          || (state.getBackupId().isEmpty() && !state.getWritten())) {
        continue;
      }
      // No load has started, because that needs every shard.
      if (states.stream().anyMatch(other -> other.getBackupId().equals(backupId))) {
        connection.broadcast(createRequest(RestoreRequest.newBuilder().setCancel(true)));
      }
      throw new CommandException(
          state.getRestoring()
              ? "the cluster is being restored from another backup, %s; finish that restore, or create a new cluster"
                  .formatted(state.getBackupId())
              : "the cluster is not empty: shard %d has been written to; restore needs a new cluster"
                  .formatted(shard));
    }
  }

  private void checkOwnership(MaintenanceState state) {
    if (!state.getBackupId().equals(backupId)) {
      throw new CommandException("another command canceled the restore; run it again");
    }
  }

  private void loadFiles(ClusterConnection connection, RestorePoint point)
      throws IOException, InterruptedException {
    try (var progress = new Progress(output.getErr(), "restore", point.getShardCount())) {
      ClusterConnection.runTasks(
          point.getShardCount(),
          connection.parallelism,
          index -> {
            var loader = new FileLoader(connection, progress);
            point.readShard(index, loader);
            loader.flushBuffers();
            progress.finishShard();
            return index;
          });
    }
  }

  private MaintenanceRequest.Builder createRequest(RestoreRequest.Builder restore) {
    return MaintenanceRequest.newBuilder().setRestore(restore.setBackupId(backupId));
  }

  /** Regroups one file's content by the shards of the new cluster. */
  private final class FileLoader implements PinnedSnapshot.PageConsumer {
    private final Progress progress;
    private final ClusterConnection connection;
    private final BackupPage.Builder[] buffers;
    private final int[] bufferBytes;

    FileLoader(ClusterConnection connection, Progress progress) {
      this.progress = progress;
      this.connection = connection;
      this.buffers = new BackupPage.Builder[connection.getShardCount()];
      this.bufferBytes = new int[buffers.length];
      Arrays.setAll(buffers, _ -> BackupPage.newBuilder());
    }

    @Override
    public void acceptPage(BackupPage page) throws InterruptedException {
      for (KeyRecord keyRecord : page.getRecordsList()) {
        int shard = connection.getShardMap().getShard(keyRecord.getKey().getPartition());
        for (KeyRecord part : LogSplitter.splitRecord(keyRecord, LOAD_BYTES)) {
          buffers[shard].addRecords(part);
          flushIfFull(
              shard,
              part.getSerializedSize()
                  + Math.toIntExact(MaintenanceValidator.measureEntryKeyBytes(part)));
        }
      }
      for (StoredOutcome outcome : page.getOutcomesList()) {
        int shard = connection.getShardMap().getHomeShard(outcome.getId());
        buffers[shard].addOutcomes(outcome);
        flushIfFull(shard, outcome.getSerializedSize());
      }
      progress.addPage(page);
    }

    void flushBuffers() throws InterruptedException {
      for (int shard = 0; shard < buffers.length; shard++) {
        if (bufferBytes[shard] > 0) {
          flushBuffer(shard);
        }
      }
    }

    private void flushIfFull(int shard, int addedBytes) throws InterruptedException {
      bufferBytes[shard] += addedBytes;
      if (bufferBytes[shard] >= Math.min(BUFFER_BYTES / buffers.length, LOAD_BYTES)) {
        flushBuffer(shard);
      }
    }

    private void flushBuffer(int shard) throws InterruptedException {
      MaintenanceRequest.Builder load =
          createRequest(RestoreRequest.newBuilder().setLoad(buffers[shard]));
      checkOwnership(connection.executeMaintenance(shard, load).getMaintenanceState());
      buffers[shard].clear();
      bufferBytes[shard] = 0;
    }
  }
}
