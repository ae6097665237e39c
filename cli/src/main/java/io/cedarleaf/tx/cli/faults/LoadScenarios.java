package io.cedarleaf.tx.cli.faults;

import io.cedarleaf.tx.workload.Profile;
import io.cedarleaf.tx.workload.WorkloadOptions;
import io.cedarleaf.tx.workload.WorkloadReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/** Contention on one value, and an offered load of three times the capacity. */
final class LoadScenarios {
  /** A node exits if it needs more heap than this. */
  static final List<String> OVERLOAD_JVM_OPTIONS = List.of("-Xmx1g", "-XX:ActiveProcessorCount=2");

  private static final int CLIENT_COUNT = 500;
  private static final double MIN_CONTENDED_RATIO = 0.7;
  private static final double MIN_GOODPUT_RATIO = 0.9;
  private static final int OVERLOAD_FACTOR = 3;

  private final ScenarioRun run;

  LoadScenarios(ScenarioRun run) {
    this.run = run;
  }

  void runContention() throws IOException, InterruptedException {
    // The single client would otherwise run on code that the JVM has not compiled yet.
    run.runLoad(createOptions(Profile.CONTENDED, 0, 6).setConcurrency(8));
    WorkloadReport one =
        run.runLoad(run.recordLoad(createOptions(Profile.CONTENDED, 2, 8).setConcurrency(1)));
    WorkloadReport many =
        run.runLoad(
            run.recordLoad(createOptions(Profile.CONTENDED, 3, 12).setConcurrency(CLIENT_COUNT)));
    double ratio = many.committedPerSecond() / one.committedPerSecond();
    run.addFinding(
        ratio >= MIN_CONTENDED_RATIO,
        "1 client %.0f updates/s, %d clients %.0f/s: ratio %.2f (limit %.2f), %.2f attempts each",
        one.committedPerSecond(),
        CLIENT_COUNT,
        many.committedPerSecond(),
        ratio,
        MIN_CONTENDED_RATIO,
        many.attemptsPerCommit());
    run.addFinding(
        Objects.requireNonNull(many.minCommitsPerClient()) > 0 && many.failedSaves() == 0,
        "each client committed %d to %d updates, with p99 %.0f ms and %d failures",
        many.minCommitsPerClient(),
        Objects.requireNonNull(many.maxCommitsPerClient()),
        many.commitP99Ms(),
        many.failedSaves());
  }

  void runOverload(Optional<String> nodeCpus) throws IOException, InterruptedException {
    if (nodeCpus.isPresent()) {
      for (long pid : listProcessIds()) {
        FaultInjector.runProgram("taskset", "-a", "-p", "-c", nodeCpus.get(), Long.toString(pid));
      }
    }
    double capacity =
        Math.max(
            measureThroughput(/* warmUpSeconds= */ 15, /* concurrency= */ 1_024),
            measureThroughput(/* warmUpSeconds= */ 1, /* concurrency= */ 2_048));
    int lightRate = (int) (capacity / 4);
    double p99Before =
        run.runLoad(createOptions(Profile.UNIFORM, 1, 4).setRate(lightRate)).commitP99Ms();
    List<Long> memoryBefore = readPeakMemoryMib();
    int offeredRate = (int) (OVERLOAD_FACTOR * capacity);
    WorkloadReport overload =
        run.runLoad(createOptions(Profile.UNIFORM, 0, 15).setRate(offeredRate));
    double p99After =
        run.runLoad(run.recordLoad(createOptions(Profile.UNIFORM, 1, 4).setRate(lightRate)))
            .commitP99Ms();

    run.addFinding(
        overload.committedPerSecond() > MIN_GOODPUT_RATIO * capacity,
        "capacity %.0f/s, offered %d/s, goodput %.0f/s: ratio %.2f (limit %.2f); thousands by"
            + " second %s",
        capacity,
        offeredRate,
        overload.committedPerSecond(),
        overload.committedPerSecond() / capacity,
        MIN_GOODPUT_RATIO,
        overload.series().stream().map(second -> second.commits() / 1_000).toList());
    run.addFinding(
        overload.refusals() == overload.failedSaves(),
        "%d refused, %d unknown, %d aborted, %d not sent",
        overload.refusals(),
        overload.unknowns(),
        overload.aborts(),
        overload.dropped());
    run.injector.waitUntilHealthy();
    run.addFinding(
        true,
        "no node exceeded its 1 GiB heap; peak resident MiB %s before, %s after",
        memoryBefore,
        readPeakMemoryMib());
    run.addFinding(
        p99After <= Math.max(25, 2 * p99Before),
        "p99 at %d/s: %.1f ms before, %.1f ms after (limit: twice that, or 25)",
        lightRate,
        p99Before,
        p99After);
  }

  private double measureThroughput(int warmUpSeconds, int concurrency)
      throws IOException, InterruptedException {
    return run.runLoad(createOptions(Profile.UNIFORM, warmUpSeconds, 5).setConcurrency(concurrency))
        .committedPerSecond();
  }

  private List<Long> readPeakMemoryMib() throws IOException {
    List<Long> sizes = new ArrayList<>();
    for (long pid : listProcessIds()) {
      Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
          .filter(line -> line.startsWith("VmHWM:"))
          .forEach(line -> sizes.add(Long.parseLong(line.replaceAll("\\D", "")) / 1_024));
    }
    return sizes;
  }

  private List<Long> listProcessIds() {
    return IntStream.range(0, run.cluster.getEndpoints().size())
        .mapToObj(nodeId -> run.injector.getProcess(nodeId).pid())
        .toList();
  }

  private static WorkloadOptions createOptions(Profile profile, int warmUpSeconds, int seconds) {
    return new WorkloadOptions(profile)
        .setWarmUp(Duration.ofSeconds(warmUpSeconds))
        .setDuration(Duration.ofSeconds(seconds));
  }
}
