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
import io.cedarleaf.tx.transaction.timestamp.ExpiryDates;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** The requests of one restore, which its ID tells from others. Each is safe to repeat. */
final class Restorer {
  /** The total of one file's buffers, of which there is one for each shard. */
  private static final int BUFFER_BYTES = 16 << 20;

  private static final int LOAD_BYTES = 512 << 10;

  private final ClusterConnection connection;
  private final String backupId;
  private final PrintWriter errors;

  Restorer(ClusterConnection connection, String backupId, PrintWriter errors) {
    this.connection = connection;
    this.backupId = backupId;
    this.errors = errors;
  }

  /**
   * Verifies point, stops the service of every shard, and loads those that have not ended their
   * load. Returns the states before the first page, for {@link #sendToLoadedShards}.
   */
  List<MaintenanceState> loadPoint(RestorePoint point, Path temporaryDirectory)
      throws IOException, InterruptedException {
    // mutation restore-needs-loss-term: replace condition with `false`
    if (!connection.describeShards().stream().allMatch(MaintenanceState::hasLossTerm)) {
      throw new ClusterConnection.OutageException(
          "the cluster is at cluster version 1, which cannot notice a data loss during a load; upgrade its nodes, and run 'cedartx cluster upgrade finalize'");
    }
    point.prepareContent(temporaryDirectory, null, errors);
    long snapshot = point.computeSnapshot();
    // Shard 0 decides between concurrent commands, so that they never divide the shards.
    checkEmpty(List.of(beginShard(0, snapshot)));
    List<MaintenanceState> states =
        ClusterConnection.runTasks(
            connection.getShardCount(),
            ClusterConnection.CONTROL_PARALLELISM,
            shard -> beginShard(shard, snapshot));
    checkEmpty(states);
    states.forEach(this::checkOwnership);
    loadFiles(point, states);
    return states;
  }

  /** A shard ignores a beginning that an outage has delayed, so that is sent anew. */
  private MaintenanceState beginShard(int shard, long snapshot) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      MaintenanceRequest.Builder begin =
          createRequest(RestoreRequest.newBuilder().setBeginSnapshot(snapshot));
      MaintenanceState state = connection.executeMaintenance(shard, begin).getMaintenanceState();
      boolean isIgnored =
          !state.getWritten()
              && state.getRestoreTimestamp() < begin.getObservedTimestamp()
              && (state.getBackupId().isEmpty() || state.getBackupId().equals(backupId));
      if (!isIgnored) {
        return state;
      }
      if (connection.hasTimedOut(startNanos)) {
        throw new ClusterConnection.OutageException(
            "shard %d has received the restore's beginning too late; run the command again"
                .formatted(shard));
      }
    }
  }

  /** Resumes the service of the shards, as in sendToLoadedShards, or throws. */
  void finishRestore(
      RestoreFinish.Builder finish, ExpiryDates sourceDates, List<MaintenanceState> loadedStates)
      throws IOException, InterruptedException {
    finish.setHorizon(connection.describeShards().getFirst().getOracleTimestamp());
    MaintenanceState state = connection.describeWithHistory(0);
    if (state.hasLossTerm()) {
      // This omits inherited_jumps, which shard 0 has if it has finished already.
      sourceDates.addToFinish(
          finish, new ExpiryDates(state.getClockHistory(), state.getLifetimeTimestamp()));
    }
    if (!sendToLoadedShards(RestoreRequest.newBuilder().setFinish(finish), loadedStates).stream()
        .allMatch(this::isFinished)) {
      throw new CommandException("a shard has lost loaded data; run the command again");
    }
  }

  /**
   * Sends a request that declares a shard's load complete. It has no effect on a shard that has had
   * an accepted data loss since its element of loadedStates.
   */
  List<MaintenanceState> sendToLoadedShards(
      RestoreRequest.Builder restore, List<MaintenanceState> loadedStates)
      throws IOException, InterruptedException {
    MaintenanceRequest request = createRequest(restore).build();
    return ClusterConnection.runTasks(
        loadedStates.size(),
        ClusterConnection.CONTROL_PARALLELISM,
        shard -> {
          MaintenanceRequest.Builder conditional = request.toBuilder();
          // mutation restore-expected-loss-term: replace condition with `false`
          if (loadedStates.get(shard).hasLossTerm()) {
            conditional
                .getRestoreBuilder()
                .setExpectedLossTerm(loadedStates.get(shard).getLossTerm());
          }
          return connection.executeMaintenance(shard, conditional).getMaintenanceState();
        });
  }

  List<MaintenanceState> sendToAllShards(RestoreRequest.Builder restore)
      throws IOException, InterruptedException {
    List<MaintenanceState> states = connection.broadcast(createRequest(restore));
    states.forEach(this::checkOwnership);
    return states;
  }

  MaintenanceState sendToShard(int shard, RestoreRequest.Builder restore)
      throws InterruptedException {
    MaintenanceState state =
        connection.executeMaintenance(shard, createRequest(restore)).getMaintenanceState();
    checkOwnership(state);
    return state;
  }

  boolean isFinished(MaintenanceState state) {
    return state.getBackupId().equals(backupId) && !state.getRestoring();
  }

  /** Throws unless every shard is empty or belongs to this restore. */
  void checkEmpty(List<MaintenanceState> states) throws IOException, InterruptedException {
    for (int shard = 0; shard < states.size(); shard++) {
      MaintenanceState state = states.get(shard);
      if (state.getBackupId().equals(backupId)
          || (state.getBackupId().isEmpty() && !state.getWritten())) {
        continue;
      }
      // No load has started, because that needs every shard. An earlier run's beginning may still
      // be in transit, but a cancellation must not supersede that of another restore which runs.
      if (!state.getRestoring()
          || states.stream().anyMatch(other -> other.getBackupId().equals(backupId))) {
        connection.broadcast(createRequest(RestoreRequest.newBuilder().setCancel(true)));
      }
      throw new CommandException(
          state.getRestoring()
              ? "the cluster is being restored from another backup, or is a standby: %s; finish that restore, or create a new cluster"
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

  private void loadFiles(RestorePoint point, List<MaintenanceState> states)
      throws IOException, InterruptedException {
    try (var progress = new Progress(errors, "restore", point.getShardCount())) {
      ClusterConnection.runTasks(
          point.getShardCount(),
          connection.parallelism,
          index -> {
            var loader = new FileLoader(progress, states);
            point.readShard(index, loader);
            loader.flushBuffers();
            progress.finishShard();
            return index;
          });
    }
  }

  private MaintenanceRequest.Builder createRequest(RestoreRequest.Builder restore)
      throws InterruptedException {
    boolean isReversible = restore.hasBeginSnapshot() || restore.hasCancel() || restore.hasFollow();
    return MaintenanceRequest.newBuilder()
        .setRestore(restore.setBackupId(backupId))
        .setObservedTimestamp(isReversible ? connection.fetchObservedTimestamp() : 0);
  }

  /** Regroups one file's content by the shards of the new cluster. */
  private final class FileLoader implements PinnedSnapshot.PageConsumer {
    private final Progress progress;
    private final List<MaintenanceState> states;
    private final BackupPage.Builder[] buffers;
    private final int[] bufferBytes;

    FileLoader(Progress progress, List<MaintenanceState> states) {
      this.states = states;
      this.progress = progress;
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
      MaintenanceState state = states.get(shard);
      if (state.getRestoring() && !state.hasStandbyPosition()) {
        sendToShard(shard, RestoreRequest.newBuilder().setLoad(buffers[shard]));
      }
      buffers[shard].clear();
      bufferBytes[shard] = 0;
    }
  }
}
