package io.cedarleaf.tx.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.workload.proto.GeneratorResult;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The phases of a run against a cluster: preload, load, and verification. */
final class Generator {
  static final int RESULT_FORMAT_VERSION = 2;

  /** Time to build the load's state before its first request is due. */
  private static final Duration SETUP_TIME = Duration.ofMillis(200);

  private static final int CONNECT_CONCURRENCY = 64;

  private Generator() {}

  /**
   * Runs one generator, with one client for each of its threads, and verifies everything but the
   * counters.
   */
  static GeneratorResult runGenerator(
      List<CedartxClient> clients,
      WorkloadOptions options,
      OutputStream timelineStream,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    ClusterMap map = clients.getFirst().asBlocking().getClusterMap();
    var dataSet = new DataSet(options);
    List<Requester> requesters =
        clients.stream().map(client -> new Requester(client, options.verificationTimeout)).toList();
    var context =
        new RunContext(
            options,
            requesters.getFirst(),
            dataSet,
            new SaveTable(dataSet.getUserCount()),
            new Violations(),
            ShardMap.of(map));
    try {
      if (options.preload) {
        var _ =
            new Preloader(dataSet, requesters, context.shardMap())
                .writeNotes(Versions.ABSENT, context.saveTable()::recordPreload, progress);
      }
      clients.forEach(client -> openConnections(client, context.shardMap()));
      return runLoad(context, requesters, selectNodes(map, options), timelineStream, progress);
    } finally {
      requesters.forEach(Requester::close);
    }
  }

  private static GeneratorResult runLoad(
      RunContext context,
      List<Requester> requesters,
      List<NodeDescriptor> sampledNodes,
      OutputStream timelineStream,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    WorkloadOptions options = context.options();
    GeneratorResult.Builder result =
        GeneratorResult.newBuilder()
            .setFormatVersion(RESULT_FORMAT_VERSION)
            .setProfile(options.profile.toString())
            .setRunId(options.runId)
            .setGeneratorIndex(options.generatorIndex)
            .setGeneratorCount(options.generatorCount);
    Instant startTime = chooseStartTime(context, progress);
    WallClock clock = WallClock.createFromSystem();
    long startNanos = clock.toNanoTime(startTime);
    TimeUnit.NANOSECONDS.sleep(startNanos - SETUP_TIME.toNanos() - System.nanoTime());
    var timeline =
        new TimelineRecorder(
            timelineStream, options, context.shardMap().getShardCount(), clock, startNanos);
    var statistics =
        new Statistics(
            System::nanoTime,
            startNanos + options.warmUp.toNanos(),
            options.getMeasuredDuration(),
            context.shardMap().getShardCount(),
            timeline);
    Load load =
        options.profile == Profile.CONTENDED
            ? new ContendedLoad(context, statistics)
            : new SaveLoad(
                context, statistics, requesters, new RealTimeEvidence(clock, startNanos));
    List<CedartxClient> clients = Lists.transform(requesters, Requester::getClient);
    try (var monitor = new Monitor(clients, sampledNodes, statistics, options, progress)) {
      TimeUnit.NANOSECONDS.sleep(startNanos - System.nanoTime());
      load.generateLoad(startNanos);
      timeline.finishTimeline(statistics.getEndNanos());
      result.setCpuUsage(monitor.getCpuUsage());
    }
    progress.accept("Waiting for the last outcomes, then verifying");
    try {
      load.verifyRun(result);
    } catch (IllegalStateException exception) {
      addIncompleteVerification(context.violations(), exception);
    }
    result.setMeasurements(statistics.finishMeasurements());
    return addViolations(result, context.violations());
  }

  /** Reads from every shard, so that the first saves do not all go through the endpoints. */
  private static void openConnections(CedartxClient client, ShardMap shardMap) {
    Batches.runBatches(
        shardMap.getShardCount(),
        1,
        CONNECT_CONCURRENCY,
        (shard, _) -> {
          Key key = Steps.key(shardMap.findPartition("connect/", shard), "");
          var read = ReadRequest.newBuilder().addKeys(key);
          client.execute(Request.newBuilder().setRead(read).build()).join();
        });
  }

  /** Returns this generator's share of the nodes, whose CPU time it reports. */
  private static List<NodeDescriptor> selectNodes(ClusterMap map, WorkloadOptions options) {
    return map.getNodesList().stream()
        .filter(node -> node.getState() != MemberState.DECOMMISSIONED)
        .filter(node -> node.getNodeId() % options.generatorCount == options.generatorIndex)
        .toList();
  }

  /** Verifies the counters with the results of all generators of a run, and merges the results. */
  static WorkloadReport completeRun(
      CedartxClient client,
      List<GeneratorResult> results,
      Duration timeout,
      Duration clockTolerance) {
    checkSameRun(results);
    GeneratorResult first = results.getFirst();
    GeneratorResult.Builder completed = first.toBuilder();
    var violations = new Violations();
    RealTimeEvidence.verifyOrder(results, clockTolerance, violations);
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
    return "run ID %s, profile %s, %d generators"
        .formatted(result.getRunId(), result.getProfile(), result.getGeneratorCount());
  }

  private static Instant chooseStartTime(RunContext context, Consumer<String> progress)
      throws InterruptedException {
    WorkloadOptions options = context.options();
    Instant startTime = options.startTime;
    if (startTime != null) {
      checkArgument(
          startTime.isAfter(Instant.now()),
          "start time %s passed before this generator was ready",
          startTime);
    } else if (options.generatorCount > 1) {
      progress.accept("Waiting for the other generators");
      startTime = StartBarrier.agreeOnStartTime(options, context.requester());
    } else {
      return Instant.now().plus(SETUP_TIME);
    }
    progress.accept(
        "The warm-up begins at %s (Unix time %d)".formatted(startTime, startTime.getEpochSecond()));
    return startTime;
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
