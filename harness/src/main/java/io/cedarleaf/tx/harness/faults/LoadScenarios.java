package io.cedarleaf.tx.harness.faults;

import com.google.common.math.Quantiles;
import io.cedarleaf.tx.workload.Profile;
import io.cedarleaf.tx.workload.WorkloadOptions;
import io.cedarleaf.tx.workload.WorkloadReport;
import io.cedarleaf.tx.workload.WorkloadReport.Second;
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
  private static final double MIN_GOODPUT_RATIO = 0.95;

  /** Above this, the capacity was underestimated, and the run proves little. */
  private static final double MAX_GOODPUT_RATIO = 1.1;

  private static final int PHASE_SECONDS = 10;
  private static final int RECOVERY_SECONDS = 2;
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
    // The warm-up outlasts the time for which a new leader queues requests instead of refusing.
    double capacity =
        Math.max(
            measureThroughput(/* warmUpSeconds= */ 40, /* concurrency= */ 2_048),
            measureThroughput(/* warmUpSeconds= */ 2, /* concurrency= */ 8_192));
    int lightRate = (int) (capacity / 4);
    int offeredRate = (int) (OVERLOAD_FACTOR * capacity);
    List<Long> memoryBefore = readPeakMemoryMib();
    WorkloadReport overload =
        run.runLoad(
            createOptions(Profile.UNIFORM, 2, PHASE_SECONDS)
                .setRates(List.of(lightRate, offeredRate, offeredRate, lightRate))
                .setTimelineFile(run.resolveFile("overload.timeline")));
    run.runLoad(run.recordLoad(createOptions(Profile.UNIFORM, 1, 4).setRate(lightRate)));

    List<Second> during = overload.series().subList(PHASE_SECONDS, 3 * PHASE_SECONDS);
    double goodput = during.stream().mapToLong(Second::commits).average().orElseThrow();
    run.addFinding(
        goodput >= MIN_GOODPUT_RATIO * capacity && goodput <= MAX_GOODPUT_RATIO * capacity,
        "capacity %.0f/s, offered %d/s, goodput %.0f/s: ratio %.2f (limit %.2f, invalid above %.2f); thousands by second %s",
        capacity,
        offeredRate,
        goodput,
        goodput / capacity,
        MIN_GOODPUT_RATIO,
        MAX_GOODPUT_RATIO,
        during.stream().map(second -> second.commits() / 1_000).toList());
    run.addFinding(
        overload.refusals() == overload.failedSaves(),
        "%d refused, %d unknown, %d aborted, %d not sent",
        overload.refusals(),
        overload.unknowns(),
        overload.aborts(),
        overload.dropped());
    checkRecovery(overload.series());
    run.injector.waitUntilHealthy();
    run.printMeasurement(
        "peak resident MiB with 1 GiB of heap: %s before, %s after"
            .formatted(memoryBefore, readPeakMemoryMib()));
  }

  private void checkRecovery(List<Second> series) {
    double p99Before =
        Quantiles.median()
            .compute(series.stream().limit(PHASE_SECONDS).map(Second::commitP99Ms).toList());
    List<Second> after = series.subList(3 * PHASE_SECONDS + RECOVERY_SECONDS, series.size());
    double p99After =
        Math.max(
            after.getFirst().commitP99Ms(),
            Quantiles.median().compute(after.stream().map(Second::commitP99Ms).toList()));
    long failedCount = after.stream().mapToLong(Second::failed).sum();
    run.addFinding(
        p99After <= Math.max(25, 2 * p99Before) && failedCount == 0,
        "p99 %.1f ms before, %.1f ms from %d s after (limit: twice that, or 25), and then %d failures",
        p99Before,
        p99After,
        RECOVERY_SECONDS,
        failedCount);
  }

  private double measureThroughput(int warmUpSeconds, int concurrency)
      throws IOException, InterruptedException {
    return run.runLoad(
            createOptions(Profile.UNIFORM, warmUpSeconds, PHASE_SECONDS)
                .setConcurrency(concurrency))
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
