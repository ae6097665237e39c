package io.cedarleaf.tx.workload;

import static com.google.common.base.Preconditions.checkArgument;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.workload.proto.GeneratorResult;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The phases of a run against a cluster: preload, load, and verification. */
final class Generator {
  static final int RESULT_FORMAT_VERSION = 1;

  /** Time to build the load's state before its first request is due. */
  private static final Duration SETUP_TIME = Duration.ofMillis(200);

  private Generator() {}

  /**
   * Runs one generator, with one client for each of its threads, and verifies everything but the
   * counters.
   */
  static GeneratorResult runGenerator(
      List<CedartxClient> clients, WorkloadOptions options, Consumer<String> progress)
      throws InterruptedException {
    CedartxClient client = clients.getFirst();
    ClusterMap map = client.asBlocking().getClusterMap();
    var dataSet = new DataSet(options);
    var violations = new Violations();
    GeneratorResult.Builder result =
        GeneratorResult.newBuilder()
            .setFormatVersion(RESULT_FORMAT_VERSION)
            .setProfile(options.profile.toString())
            .setRunId(options.runId)
            .setGeneratorIndex(options.generatorIndex)
            .setGeneratorCount(options.generatorCount);
    try (var requester = new Requester(client, options.verificationTimeout)) {
      var context =
          new RunContext(
              options,
              client,
              requester,
              dataSet,
              new SaveTable(dataSet.getUserCount()),
              violations,
              map.getShardsCount());
      if (options.preload) {
        Preloader.preloadNotes(context, progress);
      }
      waitForStartTime(options, progress);
      long startNanos = System.nanoTime() + SETUP_TIME.toNanos();
      var statistics =
          new Statistics(
              System::nanoTime,
              startNanos + options.warmUp.toNanos(),
              options.duration,
              map.getShardsCount());
      Load load =
          options.profile == Profile.CONTENDED
              ? new ContendedLoad(context, statistics)
              : new SaveLoad(context, statistics, clients);
      try (var monitor =
          new Monitor(
              client,
              map.getNodesList().stream()
                  .filter(node -> node.getState() != MemberState.DECOMMISSIONED)
                  .toList(),
              statistics,
              progress)) {
        TimeUnit.NANOSECONDS.sleep(startNanos - System.nanoTime());
        load.generateLoad(startNanos);
        result.setCpuUsage(monitor.getCpuUsage());
      }
      progress.accept("Waiting for the last outcomes, then verifying");
      try {
        load.verifyRun(result);
      } catch (IllegalStateException exception) {
        addIncompleteVerification(violations, exception);
      }
      result.setMeasurements(statistics.finishMeasurements());
    }
    return addViolations(result, violations);
  }

  /** Verifies the counters with the results of all generators of a run, and merges the results. */
  static WorkloadReport completeRun(
      CedartxClient client, List<GeneratorResult> results, Duration timeout) {
    checkSameRun(results);
    GeneratorResult first = results.getFirst();
    GeneratorResult.Builder completed = first.toBuilder();
    var violations = new Violations();
    // A generator that lacks an outcome has no evidence, and has reported that as a violation.
    if (results.stream().allMatch(GeneratorResult::hasCounterEvidence)) {
      var verifier =
          new CounterVerifier(
              first.getRunId(),
              results.stream().map(GeneratorResult::getCounterEvidence).toList(),
              violations);
      try (var requester = new Requester(client, timeout)) {
        completed
            .setCheckedRecordCount(first.getCheckedRecordCount() + verifier.verifyTotals(requester))
            .setCheckedReadCount(first.getCheckedReadCount() + verifier.verifyHotCounterReads());
      } catch (IllegalStateException exception) {
        addIncompleteVerification(violations, exception);
      }
    }
    var merged = new ArrayList<>(results);
    merged.set(0, addViolations(completed, violations));
    return new Reports(merged).createReport();
  }

  private static void checkSameRun(List<GeneratorResult> results) {
    GeneratorResult first = results.getFirst();
    for (GeneratorResult result : results) {
      checkArgument(
          describeRun(result).equals(describeRun(first)),
          "the results are of different runs: (%s) and (%s)",
          describeRun(first),
          describeRun(result));
    }
    List<Integer> indexes =
        results.stream().map(GeneratorResult::getGeneratorIndex).sorted().toList();
    checkArgument(
        indexes.equals(IntStream.range(0, first.getGeneratorCount()).boxed().toList()),
        "the results are of generators %s; expected each of 0 to %s once",
        indexes,
        first.getGeneratorCount() - 1);
  }

  private static String describeRun(GeneratorResult result) {
    return "run ID %s, profile %s, %d generators, duration %s"
        .formatted(
            result.getRunId(),
            result.getProfile(),
            result.getGeneratorCount(),
            Duration.ofNanos(result.getMeasurements().getDurationNanos()));
  }

  private static void waitForStartTime(WorkloadOptions options, Consumer<String> progress)
      throws InterruptedException {
    if (options.startTime != null) {
      Duration delay = Duration.between(Instant.now(), options.startTime);
      checkArgument(
          !delay.isNegative(),
          "start time %s passed before this generator was ready",
          options.startTime);
      progress.accept("Waiting until " + options.startTime);
      Thread.sleep(delay);
    }
  }

  private static void addIncompleteVerification(Violations violations, Exception cause) {
    violations.addViolation("verification is incomplete: %s", String.valueOf(cause.getMessage()));
  }

  private static GeneratorResult addViolations(
      GeneratorResult.Builder result, Violations violations) {
    return result
        .setViolationCount(result.getViolationCount() + violations.getCount())
        .addAllViolationExamples(violations.getExamples())
        .build();
  }
}
