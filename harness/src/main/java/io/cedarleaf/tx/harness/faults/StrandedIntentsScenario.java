package io.cedarleaf.tx.harness.faults;

import com.google.common.base.Stopwatch;
import com.google.common.math.Quantiles;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.GroupSummary;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.workload.Profile;
import io.cedarleaf.tx.workload.WorkloadOptions;
import io.cedarleaf.tx.workload.history.StrandedSaves;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Strands 50,000 intents, kills their client and their coordinator, and starts 1,000 readers. */
final class StrandedIntentsScenario {
  private static final int READER_COUNT = 1_000;
  private static final int SAVE_RATE = 1_000;
  private static final int SAVE_COUNT = 5 * SAVE_RATE;
  private static final long MAX_SETTLEMENT_MILLIS = 2_000;
  private static final long MAX_P99_MILLIS = 100;

  private final ScenarioRun run;

  StrandedIntentsScenario(ScenarioRun run) {
    this.run = run;
  }

  void runScenario() throws IOException, InterruptedException {
    // Compiles the save and read paths, and lets the leaders reach their preferred nodes.
    run.runLoad(
        new WorkloadOptions(Profile.CEDARLEAF).setRate(3_000).setDuration(Duration.ofSeconds(3)));
    ClusterStatus initial = run.cluster.fetchStatus();
    int coordinatorId = Objects.requireNonNull(initial.metadata().leaderId());
    IntPredicate isHome =
        shard -> Objects.equals(initial.shards().get(shard).leaderId(), coordinatorId);
    var saves = new StrandedSaves(ShardMap.createInitial(ScenarioRun.SHARD_COUNT), isHome);
    strandIntents(saves);
    long initialRequestCount = countSettleRequests(coordinatorId);
    // A large process can take longer to exit than an election, and the loss must end before that.
    run.injector.sendSignal("STOP", coordinatorId);
    run.proxies.dropMessages(null);

    var stopwatch = Stopwatch.createStarted();
    CompletableFuture<Void> reads = saves.readSaves(run.client, READER_COUNT);
    run.cluster.getNode(coordinatorId).kill();
    run.cluster.waitUntil(
        status -> status.serving() && countValidatedIntents(status) == 0,
        LocalCluster.START_TIMEOUT);
    long settlementMillis = stopwatch.elapsed().toMillis();
    run.addFinding(
        settlementMillis <= MAX_SETTLEMENT_MILLIS,
        "settled %d ms after the kill, the elections included (limit %d), in %d requests",
        settlementMillis,
        MAX_SETTLEMENT_MILLIS,
        countSettleRequests(coordinatorId) - initialRequestCount);
    double p99Millis = measureSaveP99(saves);
    run.addFinding(
        p99Millis <= MAX_P99_MILLIS,
        "the next %d unrelated saves had p99 %.1f ms (limit %d)",
        SAVE_COUNT,
        p99Millis,
        MAX_P99_MILLIS);
    reads.join();
  }

  private void strandIntents(StrandedSaves saves) throws InterruptedException {
    Predicate<TransactionMessage> isSettlement =
        message ->
            message.hasType(MessageType.RESOLVE)
                || message.getCall().hasDropIntents()
                || message.hasType(MessageType.SETTLE);
    try (CedartxClient client = run.connectClient()) {
      run.proxies.dropMessages(isSettlement);
      saves.sendSaves(client, Duration.ofMinutes(10), CompletableFuture::join);
      run.proxies.dropMessages(isSettlement.or(message -> message.hasType(MessageType.VALIDATED)));
      saves.startUndecidedSaves(client);
      Thread.sleep(Duration.ofSeconds(1));
    }
    ClusterStatus status = run.cluster.fetchStatus();
    long validatedCount = countValidatedIntents(status);
    long stagedCount = status.shards().stream().mapToLong(GroupSummary::stagedIntentCount).sum();
    run.addFinding(
        validatedCount > StrandedSaves.VALIDATED_INTENT_COUNT
            && stagedCount >= StrandedSaves.STAGED_INTENT_COUNT,
        "stranded %d validated and %d staged intents",
        validatedCount,
        stagedCount);
  }

  /** Open loop: latency counts from the intended send time. */
  private double measureSaveP99(StrandedSaves saves) {
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (int index = 0; index < SAVE_COUNT; index++) {
      long dueNanos = startNanos + index * 1_000_000_000L / SAVE_RATE;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      latencies.add(
          saves
              .commitUnrelatedSave(run.client, index)
              .thenApply(_ -> System.nanoTime() - dueNanos));
    }
    List<Long> nanos = latencies.stream().map(CompletableFuture::join).toList();
    return Quantiles.percentiles().index(99).compute(nanos) / 1e6;
  }

  private long countSettleRequests(int coordinatorId) {
    return IntStream.range(0, run.cluster.getEndpoints().size())
        .filter(nodeId -> nodeId != coordinatorId)
        .mapToLong(nodeId -> run.fetchEventCount(nodeId, "settle_request"))
        .sum();
  }

  private static long countValidatedIntents(ClusterStatus status) {
    return status.shards().stream().mapToLong(GroupSummary::validatedIntentCount).sum();
  }
}
