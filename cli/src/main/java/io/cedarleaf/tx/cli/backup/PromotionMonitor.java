package io.cedarleaf.tx.cli.backup;

import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.cli.common.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;

/** The part of a continuous backup that fences its cluster once a standby has taken over. */
record PromotionMonitor(
    ClusterConnection connection, Archive archive, Duration interval, PrintWriter errors) {
  void runUntilInterrupted() throws InterruptedException {
    while (true) {
      try {
        fenceIfReplaced();
      } catch (IOException | CommandException exception) {
        Progress.printTimedMessage(
            errors, "Cannot check for a promoted standby: " + exception.getMessage());
      }
      Thread.sleep(interval);
    }
  }

  void fenceIfReplaced() throws IOException, InterruptedException {
    List<String> standbyIds = new PromotionMarks(archive).listTakeovers();
    if (standbyIds.isEmpty()) {
      return;
    }
    // One thread for each shard, so that no shard that is down delays the fence of another.
    int shardCount = connection.getShardCount();
    if (ClusterConnection.runTasks(shardCount, shardCount, this::fenceShard).contains(true)) {
      Progress.printTimedMessage(
          errors,
          "Fenced this cluster, because the standby %s has been promoted"
              .formatted(String.join(", ", standbyIds)));
    }
  }

  /** Returns whether it has changed the shard. */
  private boolean fenceShard(int shard) throws IOException, InterruptedException {
    long epoch =
        connection
            .executeMaintenance(shard, MaintenanceRequest.newBuilder().setDescribe(true))
            .getMaintenanceState()
            .getFenceEpoch();
    // 'unfence --force' removes the marks before it raises the epoch. So either this listing lacks
    // them, or that command supersedes this request.
    // mutation standby-dismissed-takeover: replace condition with `epoch % 2 == 1`
    if (epoch % 2 == 1 || new PromotionMarks(archive).listTakeovers().isEmpty()) {
      return false;
    }
    connection.executeMaintenance(
        shard, StandbyCommand.createFenceRequest(connection, epoch + 1, archive));
    return true;
  }
}
