package io.cedarleaf.tx.harness;

import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import io.cedarleaf.tx.harness.faults.TemporaryCluster;
import io.cedarleaf.tx.server.config.NodeConfig;
import io.cedarleaf.tx.workload.Profile;
import io.cedarleaf.tx.workload.Workload;
import io.cedarleaf.tx.workload.WorkloadOptions;
import io.cedarleaf.tx.workload.WorkloadReport;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows the main job on a temporary cluster, with one node failing on the way. */
@Command(
    name = "demo",
    description =
        "Start a temporary cluster, save notes with a viral counter, kill and restart a node,"
            + " verify every record, and clean up.")
public final class DemoCommand implements Callable<Integer> {
  private static final int CLUSTER_SIZE = 3;
  private static final int USER_COUNT = 20_000;
  private static final Duration WARM_UP = Duration.ofSeconds(5);

  @Option(names = "--rate", paramLabel = "SAVES", description = "Saves per second.")
  private int rate = Math.clamp(250L * Runtime.getRuntime().availableProcessors(), 250, 2_000);

  @Option(names = "--seconds", paramLabel = "SECONDS", description = "Length of the load.")
  private int durationSeconds = 15;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, ExecutionException, InterruptedException {
    NodeConfig.validateCount("--seconds", durationSeconds, 3_600);
    WorkloadOptions options =
        new WorkloadOptions(Profile.CEDARLEAF)
            .setRate(rate)
            .setUserCount(USER_COUNT)
            .setPreload(false)
            .setWarmUp(WARM_UP)
            .setDuration(Duration.ofSeconds(durationSeconds));

    try {
      WorkloadReport report = runInTemporaryCluster(options);
      output.printResult(report, "\n" + report.formatText());
      return report.verified() ? 0 : 1;
    } catch (InterruptedException e) {
      throw new CommandException("the demo was interrupted", e);
    }
  }

  private WorkloadReport runInTemporaryCluster(WorkloadOptions options)
      throws IOException, ExecutionException, InterruptedException {
    var settings =
        LocalCluster.Settings.createWithFreePorts(CLUSTER_SIZE, NodeConfig.DEFAULT_SHARD_COUNT);
    try (var temporary = new TemporaryCluster("demo", settings)) {
      temporary.deleteDirectoryOnClose();
      printProgress("Starting 3 nodes with 60 shards x 3 replicas in " + temporary.getDirectory());
      temporary.getCluster().start(LocalCluster.START_TIMEOUT);
      return runLoadWithFault(temporary.getCluster(), options);
    }
  }

  private WorkloadReport runLoadWithFault(LocalCluster cluster, WorkloadOptions options)
      throws IOException, ExecutionException, InterruptedException {
    printProgress("Saving %,d notes a second; each save spans three shards".formatted(rate));
    var load =
        new FutureTask<>(
            () ->
                Workload.runWorkload(cluster.createClientOptions(), options, this::printProgress));
    Thread loadThread = Thread.ofPlatform().daemon().name("demo-load").start(load);
    Duration phase = Duration.ofSeconds(durationSeconds).dividedBy(3);
    if (!loadThread.join(WARM_UP.plus(phase))) {
      Integer oracleId = cluster.fetchStatus().metadata().leaderId();
      int killedNodeId = oracleId == null ? 0 : oracleId;
      printProgress(">>> Killing node %d with SIGKILL".formatted(killedNodeId));
      cluster.getNode(killedNodeId).kill();
      Thread.sleep(phase);
      printProgress(">>> Restarting node " + killedNodeId);
      cluster.start(LocalCluster.START_TIMEOUT);
      printProgress(">>> Node %d has caught up".formatted(killedNodeId));
    }
    return load.get();
  }

  private void printProgress(String line) {
    output.getErr().println(line);
  }
}
