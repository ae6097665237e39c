package io.cedarleaf.tx.harness.faults;

import com.google.common.base.Stopwatch;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import io.cedarleaf.tx.workload.Profile;
import io.cedarleaf.tx.workload.WorkloadOptions;
import io.cedarleaf.tx.workload.WorkloadReport;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Nodes that return with an old or empty disk, or not at all. */
final class DiskScenarios {
  private static final int NODE_A = 0;
  private static final int NODE_B = 1;
  private static final int NODE_C = 2;

  /** The leaders must have flushed and truncated their logs, which they do every 30 s. */
  private static final Duration WIPE_DELAY = Duration.ofSeconds(35);

  private static final Duration REJOIN_TIMEOUT = Duration.ofSeconds(15);
  private static final int SAVE_RATE = 8_000;

  private final ScenarioRun run;
  private final LocalCluster cluster;

  DiskScenarios(ScenarioRun run) {
    this.run = run;
    cluster = run.cluster;
  }

  void runOldDisks() throws IOException, InterruptedException {
    run.executeOnShards(run::createAdd);
    Path copy = run.injector.copyDisk(NODE_B);
    cluster.startNode(NODE_B);
    run.injector.waitUntilHealthy();
    startWithStaleMajority(copy);
    startWithStaleMajority(null);
    trustDiskAfterLoss();
  }

  /** B returns with oldDisk, or with an empty disk if that is null. */
  private void startWithStaleMajority(@Nullable Path oldDisk)
      throws IOException, InterruptedException {
    run.proxies.blockLinks(FaultInjector.selectLinksOf(NODE_C));
    List<KeyRecord> expected = run.commitAndReadCounters();
    cluster.getNode(NODE_A).kill();
    run.cluster.getNode(NODE_B).killAndWipe();
    if (oldDisk != null) {
      Files.move(oldDisk, cluster.getNode(NODE_B).getDataDirectory());
    }
    run.proxies.healPartition();
    run.startNodeWhileDown(NODE_B, NODE_A);
    run.checkRefusesService("B " + (oldDisk == null ? "wiped" : "rolled back") + ", A down");
    cluster.startNode(NODE_A);
    run.injector.waitUntilHealthy();
    run.addFinding(
        run.readCounters().equals(expected), "after A returned, every commit is present");
  }

  private void trustDiskAfterLoss() throws IOException, InterruptedException {
    List<KeyRecord> expected = run.commitAndReadCounters();
    cluster.getNode(NODE_A).kill();
    cluster.getNode(NODE_B).kill();
    run.startNodeWhileDown(NODE_B, NODE_A);
    run.checkRefusesService("A gone, B restarted");
    String endpoint = cluster.getEndpoints().get(NODE_B);
    var text = new StringWriter();
    int exitCode = ScenarioRun.runCommand(text, "status", "--endpoints", endpoint);
    run.addFinding(
        exitCode == 1 && text.toString().contains("node trust-disk --node " + NODE_B),
        "status says: %s",
        text.toString().lines().toList().getLast());
    var stopwatch = Stopwatch.createStarted();
    ScenarioRun.runCommand(text, "node", "trust-disk", "--yes", "--endpoints", endpoint);
    cluster.waitUntil(ClusterStatus::serving, LocalCluster.START_TIMEOUT);
    run.addFinding(
        run.readCounters().equals(expected),
        "%d ms after trust-disk, every commit is readable",
        stopwatch.elapsed().toMillis());
    run.commitAndReadCounters();
  }

  void runWipedNode() throws IOException, ExecutionException, InterruptedException {
    WorkloadOptions options =
        run.recordLoad(new WorkloadOptions(Profile.UNIFORM))
            .setRate(SAVE_RATE)
            .setDuration(WIPE_DELAY.plus(REJOIN_TIMEOUT).minusSeconds(5))
            .setWarmUp(Duration.ofSeconds(5));
    Future<WorkloadReport> load = FaultsCommand.startTask(() -> run.runLoad(options));
    Thread.sleep(WIPE_DELAY);
    run.cluster.getNode(NODE_B).killAndWipe();
    var stopwatch = Stopwatch.createStarted();
    cluster.startNode(NODE_B);
    run.injector.waitUntilHealthy();
    Duration rejoinTime = stopwatch.elapsed();
    long snapshotCount = run.fetchEventCount(NODE_B, "snapshot_installed");
    run.addFinding(
        snapshotCount > 0 && rejoinTime.compareTo(REJOIN_TIMEOUT) < 0,
        "the wiped node rejoined under load in %d ms, with %d snapshots",
        rejoinTime.toMillis(),
        snapshotCount);
    WorkloadReport report = load.get();
    run.addFinding(
        report.failedSaves() == 0,
        "%.0f saves/s with %d failures; longest gap on a shard %.0f ms",
        report.committedPerSecond(),
        report.failedSaves(),
        report.longestShardGapMs());
  }
}
