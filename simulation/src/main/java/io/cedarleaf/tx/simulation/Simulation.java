package io.cedarleaf.tx.simulation;

import com.google.common.base.Throwables;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.ClientOptions;
import io.cedarleaf.tx.client.Scheduler;
import io.cedarleaf.tx.workload.history.CheckResult;
import io.cedarleaf.tx.workload.history.FinalPhase;
import io.cedarleaf.tx.workload.history.random.RandomWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One random run: a seed selects the cluster, the workload and the faults. The safety phase runs
 * the workload under faults. The liveness phase ends all faults and requires the cluster to recover
 * by itself. Then the history checker judges everything that the clients saw.
 */
public final class Simulation {
  private static final int MEAN_FAULT_COUNT = 12;

  /** In a run whose seed is a multiple of this, nodes also join, leave and are destroyed. */
  private static final int SEEDS_PER_MEMBERSHIP_RUN = 4;

  /** Replaces the default of ten minutes, so that abandoned transactions expire within a run. */
  private static final int STAGING_LIFETIME_SECONDS = 4;

  private final SplittableRandom random;
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;

  private Simulation(long seed) {
    random = new SplittableRandom(seed);
    ClusterConfig config = ClusterConfig.createRandom(random);
    boolean withMoves = seed % SEEDS_PER_MEMBERSHIP_RUN == 0;
    cluster =
        new SimulatedCluster(
            withMoves ? config.withRandomMoves(random) : config, random.nextLong());
    scheduler = cluster.getEvents()::schedule;
  }

  /** Runs seed on the calling thread. Runs share no state. */
  public static SimulationResult runSeed(long seed) {
    var simulation = new Simulation(seed);
    SimulatedCluster cluster = simulation.cluster;
    String failure = null;
    try {
      simulation.runPhases();
    } catch (RuntimeException | StackOverflowError error) {
      failure = Throwables.getStackTraceAsString(error);
    }
    Map<String, Long> counts = cluster.getEventCounts();
    counts.put("simulated_millis", cluster.getEvents().getNowNanos() / 1_000_000);
    return new SimulationResult(
        seed, cluster.getEvents().getTraceDigest(), counts, failure, cluster.describeRun());
  }

  private void runPhases() {
    CompletableFuture<Void> sessions = runSafetyPhase();
    cluster.waitUntilReady();
    cluster.waitFor(sessions);
    cluster.waitUntil("every intent and open record is gone", this::isDrained);
    CedartxClient client = cluster.createClient();
    commitOnEveryShard(client);
    readEverything(client);
    readFromEveryReplica(client);
    cluster.waitUntil("the replicas have converged", () -> isDrained() && isConverged());
    if (cluster.getEventCounts().getOrDefault("replica_mismatch_found", 0L) > 0) {
      throw new SimulationFailure("a comparison found replicas with different data");
    }
    CheckResult result = cluster.checkHistory();
    if (!result.isValidAndComplete()) {
      throw new SimulationFailure(result.formatReport());
    }
  }

  /** Returns the end of the sessions, which are finishing their last operations. */
  private CompletableFuture<Void> runSafetyPhase() {
    // A short run is dense in both transactions and faults; a long run reaches the timeouts.
    boolean withMoves = cluster.getConfig().hasMoves();
    List<Integer> gapsMillis = withMoves ? List.of(400, 1_000, 2_000) : List.of(100, 400, 1_000);
    Duration faultGap = Duration.ofMillis(gapsMillis.get(random.nextInt(3)));
    boolean contended = faultGap.toMillis() == 100 && random.nextBoolean();
    int sessionCount = contended ? random.nextInt(16, 41) : random.nextInt(2, 17);
    Duration maxThinkTime =
        contended ? Duration.ofMillis(20) : faultGap.multipliedBy(sessionCount).dividedBy(40);
    List<CedartxClient> clients = new ArrayList<>();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      clients.add(cluster.createClient(this::customizeClient));
    }
    var workload =
        new RandomWorkload(
            clients,
            scheduler,
            new RandomWorkload.Options(
                "run",
                random.nextLong(),
                sessionCount,
                random.nextInt(1, 6),
                maxThinkTime,
                Duration.ofSeconds(2)));
    var faults = new FaultInjector(cluster, random.split(), faultGap);
    if (random.nextInt(8) != 0) {
      cluster.waitUntilReady();
    }
    faults.start();
    var membershipFaults = new MembershipFaults(cluster, faults, random.split());
    if (withMoves) {
      membershipFaults.start();
    }
    CompletableFuture<Void> sessions = workload.start();
    cluster.runFor(faultGap.multipliedBy(MEAN_FAULT_COUNT));
    faults.repairAll();
    if (withMoves) {
      membershipFaults.finishFaults(workload::stop);
    }
    cluster.waitUntilReady();
    cluster.runFor(faultGap);
    workload.stop();
    return sessions;
  }

  private ClientOptions customizeClient(ClientOptions options) {
    return options
        .withTimeout(Duration.ofMillis(List.of(300, 1_000, 4_000).get(random.nextInt(3))))
        .withRunTimeout(Duration.ofSeconds(2))
        .withInterceptor(
            (request, next) -> options.interceptor().intercept(shortenLifetime(request), next));
  }

  private static Request shortenLifetime(Request request) {
    if (!request.hasStage() || request.getStage().getLifetimeSeconds() != 0) {
      return request;
    }
    return request.toBuilder()
        .setStage(request.getStage().toBuilder().setLifetimeSeconds(STAGING_LIFETIME_SECONDS))
        .build();
  }

  private void commitOnEveryShard(CedartxClient client) {
    List<Step> steps =
        IntStream.range(0, cluster.getConfig().shardCount())
            .mapToObj(shard -> Steps.add(Steps.key(cluster.findPartition("live", shard), ""), 1))
            .toList();
    for (Step step : steps) {
      cluster.waitFor(client.commit(client.generateId(step.getKey().getPartition()), steps));
    }
  }

  /** Only leaders serve reads, so each replica leads in turn while all data is read again. */
  private void readFromEveryReplica(CedartxClient client) {
    cluster.disableLeaderBalancing();
    for (int position = 1; position < cluster.getConfig().replicaCount(); position++) {
      int replicaIndex = position;
      cluster.waitUntil(
          "replica " + replicaIndex + " of every group leads",
          () -> getGroups().filter(group -> !requestLeader(group, replicaIndex)).count() == 0);
      readEverything(client);
    }
  }

  /** Gets the status of every transaction and reads every key, without overloading a node. */
  private void readEverything(CedartxClient client) {
    int concurrency = Math.min(64, cluster.getConfig().options().transactions().maxRequestCount());
    cluster.waitFor(
        FinalPhase.completeHistory(cluster.getHistory(), client, scheduler, concurrency));
  }

  private boolean requestLeader(int group, int replicaIndex) {
    return cluster.requestLeader(
        group, Sharding.getReplicaNodes(cluster.getMap(), group).get(replicaIndex));
  }

  private boolean isDrained() {
    return getAllStatuses()
        .allMatch(
            status ->
                status.getValidatedIntentCount() == 0
                    && status.getStagedIntentCount() == 0
                    && status.getOpenTransactionCount() == 0);
  }

  private boolean isConverged() {
    return getGroups()
        .allMatch(
            group ->
                cluster.getReplicaStatuses(group).stream()
                        .flatMap(
                            status -> Stream.of(status.getAppliedIndex(), status.getLastIndex()))
                        .distinct()
                        .count()
                    == 1);
  }

  private Stream<ReplicaStatus> getAllStatuses() {
    return cluster.getNodes().stream().flatMap(node -> node.getReplicaStatuses().stream());
  }

  private IntStream getGroups() {
    return IntStream.rangeClosed(0, cluster.getConfig().shardCount());
  }
}
