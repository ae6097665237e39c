package io.cedarleaf.tx.server.loop.lifecycle;

import io.cedarleaf.tx.api.proto.VersionStatus;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.replica.ReplicaDriver;
import io.cedarleaf.tx.server.membership.Upgrades;
import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
import java.io.IOException;
import java.util.Collection;

/** Makes the files and replicas of one loop follow the versions of the stored map. */
public final class UpgradeComponent implements LoopComponent {
  /** Spreads the elections that raise the groups' versions over one second. */
  private static final int ELECTION_INTERVAL_TICKS = 100;

  private static final int STATUS_INTERVAL_TICKS = 10;

  private final LoopContext context;
  private final LogDirectory markDirectory;
  private final Collection<ReplicaDriver> replicas;
  private final BackgroundTasks backgroundTasks;
  private boolean converting;

  /** Must precede every other use of the loop's files. Blocks while it converts them. */
  public UpgradeComponent(
      LoopContext context, LogDirectory markDirectory, Collection<ReplicaDriver> replicas)
      throws IOException {
    this.context = context;
    this.markDirectory = markDirectory;
    this.replicas = replicas;
    backgroundTasks = new BackgroundTasks(context);
    Upgrades.checkCompatibility(context.getRelease().getSupportedVersions(), context.getMap());
    // An earlier process may have ended between the store of its map and the conversion.
    // mutation upgrade-resume-conversion: delete statement
    convertFiles(context.getFileVersion());
  }

  @Override
  public void start() {
    publishStatus();
  }

  @Override
  public void tick(long tickNumber) {
    // mutation upgrade-file-gate: replace `Upgrades.getPreparedVersion(context.getMap())` with
    // `context.getRelease().getSupportedVersions().getMaxVersion()`
    int version = Upgrades.getPreparedVersion(context.getMap());
    if (context.getFileVersion() < version && !converting) {
      converting = true;
      backgroundTasks.submitTask(
          () -> {
            convertFiles(version);
            context.execute(() -> finishConversion(version));
          });
    }
    for (ReplicaDriver replica : replicas) {
      if ((tickNumber + replica.getGroup()) % ELECTION_INTERVAL_TICKS == 0) {
        replica.endOutdatedTerm();
      }
    }
    if (tickNumber % STATUS_INTERVAL_TICKS == 0) {
      publishStatus();
    }
  }

  @Override
  public void close() {
    backgroundTasks.close();
  }

  private void convertFiles(int version) throws IOException {
    context.getRelease().convertFiles(version, context.getIdentity(), markDirectory);
  }

  private void finishConversion(int version) {
    converting = false;
    context.setFileVersion(version);
  }

  private void publishStatus() {
    int oldestVersion = context.getFileVersion();
    for (ReplicaDriver replica : replicas) {
      oldestVersion = Math.min(oldestVersion, replica.getVersion().getOldestVersion());
    }
    VersionStatus status =
        VersionStatus.newBuilder()
            .setSupported(context.getRelease().getSupportedVersions())
            .setStored(context.getMap().getVersions())
            .setFileVersion(context.getFileVersion())
            .setOldestVersion(oldestVersion)
            .build();
    context.getNodeResources().versions().putStatus(context.getIdentity(), status);
  }
}
