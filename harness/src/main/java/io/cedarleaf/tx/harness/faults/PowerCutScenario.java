package io.cedarleaf.tx.harness.faults;

import com.google.common.base.Stopwatch;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import io.cedarleaf.tx.workload.Profile;
import io.cedarleaf.tx.workload.WorkloadOptions;
import io.cedarleaf.tx.workload.WorkloadReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Kills all nodes under load, and starts them without each zone in turn. */
final class PowerCutScenario {
  static final int ZONE_COUNT = 3;
  private static final Duration TRUST_DELAY = Duration.ofSeconds(5);
  static final List<String> NODE_OPTIONS =
      List.of("--trust-disk-after=%ds".formatted(TRUST_DELAY.toSeconds()));

  private static final Duration RECOVERY_TIMEOUT = TRUST_DELAY.plusSeconds(30);
  private static final Duration CUT_DELAY = Duration.ofSeconds(8);
  private static final int SAVE_RATE = 1_000;

  private final ScenarioRun run;
  private final LocalCluster cluster;

  PowerCutScenario(ScenarioRun run) {
    this.run = run;
    cluster = run.cluster;
  }

  void runScenario() throws IOException, ExecutionException, InterruptedException {
    for (int zone = 0; zone < ZONE_COUNT; zone++) {
      WorkloadOptions options =
          run.recordLoad(new WorkloadOptions(Profile.UNIFORM))
              .setRate(SAVE_RATE)
              .setWarmUp(Duration.ZERO)
              .setDuration(CUT_DELAY.plus(RECOVERY_TIMEOUT));
      Future<WorkloadReport> load = FaultsCommand.startTask(() -> run.runLoad(options));
      Thread.sleep(CUT_DELAY);
      restartWithoutZone(zone);
      run.printMeasurement("%.0f saves/s".formatted(load.get().committedPerSecond()));
      cluster.start(LocalCluster.START_TIMEOUT);
      run.injector.waitUntilHealthy();
    }
  }

  private void restartWithoutZone(int zone) throws IOException, InterruptedException {
    cluster.kill();
    var stopwatch = Stopwatch.createStarted();
    int[] nodeIds =
        IntStream.range(0, cluster.getEndpoints().size())
            .filter(nodeId -> nodeId % ZONE_COUNT != zone)
            .toArray();
    for (int nodeId : nodeIds) {
      cluster.startNode(nodeId);
    }
    cluster.waitUntil(ClusterStatus::serving, LocalCluster.START_TIMEOUT);
    run.commitAndReadCounters();
    run.addFinding(
        stopwatch.elapsed().compareTo(RECOVERY_TIMEOUT) < 0,
        "without zone %d, every shard committed %d ms after the start; the limit is %d",
        zone,
        stopwatch.elapsed().toMillis(),
        RECOVERY_TIMEOUT.toMillis());
  }
}
