package io.cedarleaf.tx.cli.backup;

import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.api.proto.RestoreFinish;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.OutputOptions;
import java.io.IOException;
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
  @Mixin private ConnectionOptions connectionOptions;
  @Mixin private OutputOptions output;

  @Mixin private TargetOptions targetOptions;
  @Mixin private RestorePointOptions pointOptions;

  @Parameters(
      paramLabel = "TARGET",
      description = "The directory or s3://BUCKET/PREFIX of the backup.")
  private String location;

  private record Report(String backupId, String snapshot, String time, double seconds) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Target target = targetOptions.openTarget(location);
    RestorePoint requested = pointOptions.selectPoint(target);
    try (ClusterConnection connection = connectionOptions.connect()) {
      List<MaintenanceState> states = connection.describeShards();
      try (RestorePoint point = findStartedPoint(target, requested, states)) {
        restorePoint(connection, point, states);
        printReport(point, startNanos);
      }
    }
    return 0;
  }

  /**
   * An archive may have got newer times and full backups since an interrupted run chose its own.
   */
  private RestorePoint findStartedPoint(
      Target target, RestorePoint requested, List<MaintenanceState> states) throws IOException {
    for (MaintenanceState state : states) {
      Long timestamp = RestorePoint.parseTimestamp(state.getBackupId());
      if (timestamp != null
          && !requested.isFullBackup()
          && (pointOptions.time == null || timestamp == requested.timestamp)) {
        return RestorePoint.selectStartedPoint(Archive.openArchive(target), state.getBackupId());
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
            point.computeId(),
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
    var restorer = new Restorer(connection, point.computeId(), output.getErr());
    restorer.checkEmpty(states);
    if (states.stream().allMatch(restorer::isFinished)) {
      throw new CommandException(
          "the cluster has already been restored from this backup, and was not changed; to restore again, create a new cluster");
    }
    // That another shard has finished proves nothing, since this one may have lost pages.
    List<MaintenanceState> loadedStates =
        restorer.loadPoint(point, pointOptions.temporary.directory);
    // mutation restore-delayed-retention: insert
    // `connection.broadcast(io.cedarleaf.tx.api.proto.MaintenanceRequest.newBuilder().setSetRetentionSeconds(manifest.retentionSeconds()));`
    restorer.finishRestore(
        RestoreFinish.newBuilder()
            .setOutcomeHorizonMillis(manifest.outcomeHorizonMillis())
            .setRetentionSeconds(manifest.retentionSeconds()),
        point.readExpiryDates(),
        loadedStates);
  }
}
