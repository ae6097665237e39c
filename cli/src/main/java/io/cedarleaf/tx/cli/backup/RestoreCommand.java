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
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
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

  @Parameters(paramLabel = "DIRECTORY", description = "The directory of the backup.")
  private Path directory;

  private String backupId = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Manifest manifest = Manifest.read(directory);
    backupId = manifest.computeId();
    try (ClusterConnection connection = connectionOptions.connect()) {
      List<MaintenanceState> states = connection.describeShards();
      checkEmpty(connection, states);
      if (states.stream().allMatch(this::isFinished)) {
        throw new CommandException(
            "the cluster has already been restored from this backup, and was not changed; to restore again, create a new cluster");
      }
      // A shard finishes only after all shards are loaded.
      if (states.stream().noneMatch(this::isFinished)) {
        manifest.verifyFiles(directory, output.getErr());
        var begin =
            RestoreRequest.newBuilder().setBeginSnapshot(Long.parseLong(manifest.snapshot()));
        checkEmpty(connection, connection.broadcast(createRequest(begin)));
        loadFiles(connection, manifest);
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
    manifest.printReport(output, "Restored", startNanos);
    return 0;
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

  private void loadFiles(ClusterConnection connection, Manifest manifest)
      throws IOException, InterruptedException {
    try (var progress = new Progress(output.getErr(), "restore", manifest.files().size())) {
      ClusterConnection.runTasks(
          manifest.files().size(),
          connection.parallelism,
          index -> {
            try (var reader = new PageFile.Reader(directory, index, manifest.files().get(index))) {
              new FileLoader(connection).loadFile(reader, progress);
            }
            progress.finishShard();
            return index;
          });
    }
  }

  private MaintenanceRequest.Builder createRequest(RestoreRequest.Builder restore) {
    return MaintenanceRequest.newBuilder().setRestore(restore.setBackupId(backupId));
  }

  /** Regroups one file's content by the shards of the new cluster. */
  private final class FileLoader {
    private final ClusterConnection connection;
    private final BackupPage.Builder[] buffers;
    private final int[] bufferBytes;

    FileLoader(ClusterConnection connection) {
      this.connection = connection;
      this.buffers = new BackupPage.Builder[connection.getShardCount()];
      this.bufferBytes = new int[buffers.length];
      Arrays.setAll(buffers, _ -> BackupPage.newBuilder());
    }

    void loadFile(PageFile.Reader reader, Progress progress)
        throws IOException, InterruptedException {
      for (BackupPage page = reader.readPage(); page != null; page = reader.readPage()) {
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
