package io.cedarleaf.tx.workload;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.*;
import io.cedarleaf.tx.client.*;
import io.cedarleaf.tx.server.bootstrap.DataDirectory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.IntStream;

/** The cedarleaf profile on node processes, with a delay proxy on every peer and client link. */
final class ProcessRun {
  private static final int RATE = 200;
  private static final int WARM_UP_SECONDS = 10;
  private static final int STEADY_SECONDS = 10;
  private static final int LEADER_SECONDS = 4;
  private static final int MAJORITY_SECONDS = 4;

  /** Offsets from the base port. Each proxy's target is BIND_OFFSET above it. */
  private static final int PEER_OFFSET = Samples.CLUSTER_SIZE;

  private static final int BIND_OFFSET = 2 * Samples.CLUSTER_SIZE;

  private final Path directory;
  private final int basePort;
  private final Map<Integer, Process> processes = new ConcurrentHashMap<>();
  private final Samples samples = new Samples(System::nanoTime);

  private ProcessRun(Path directory, int basePort) {
    this.directory = directory;
    this.basePort = basePort;
  }

  /** The arguments are the home (note or counter), the seed, an empty directory and a base port. */
  public static void main(String[] arguments) throws Exception {
    var run = new ProcessRun(Path.of(arguments[2]), Integer.parseInt(arguments[3]));
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> run.processes.keySet().forEach(run::killNode)));
    run.runPhases(arguments[0].equals("counter"), Long.parseLong(arguments[1]));
    System.exit(0);
  }

  private void runPhases(boolean homeOnCounter, long seed) throws Exception {
    for (int offset = 0; offset < BIND_OFFSET; offset++) {
      DelayProxy.startProxy(basePort + offset, basePort + offset + BIND_OFFSET);
    }
    DataDirectory.requestFounding(directory.resolve("node-0"));
    for (int nodeId = 0; nodeId < Samples.CLUSTER_SIZE; nodeId++) {
      startNode(nodeId);
    }
    ClientOptions clientOptions = ClientOptions.create(getAddresses(0)).withInterceptor(samples);
    CedartxClient client = CedartxClient.connect(clientOptions);
    Samples.FaultPlan plan = Samples.planFaults(waitForLeaders(client));
    int loadSeconds = STEADY_SECONDS + LEADER_SECONDS + MAJORITY_SECONDS + 2;
    WorkloadOptions options =
        new WorkloadOptions(Profile.CEDARLEAF)
            .setRate(RATE)
            .setSeed(seed)
            .setRunId(Samples.HOT_KEY.getItem())
            .setHomeOnCounter(homeOnCounter)
            .setWarmUp(Duration.ofSeconds(WARM_UP_SECONDS))
            .setDuration(Duration.ofSeconds(loadSeconds));
    var load = new FutureTask<>(() -> Workload.runWorkload(clientOptions, options, _ -> {}));
    Thread.ofPlatform().daemon().start(load);
    ScheduledExecutorService timer =
        Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
    timer.scheduleAtFixedRate(
        () -> client.execute(Samples.createStaleRead()), 0, 50, TimeUnit.MILLISECONDS);

    Thread.sleep(Duration.ofSeconds(WARM_UP_SECONDS));
    List<NodeStatus> before = fetchStatuses(client);
    long steadyNanos = System.nanoTime();
    long[] roundTrips = DelayProxy.measureRoundTrips(basePort + 2 * BIND_OFFSET, 200);
    TimeUnit.NANOSECONDS.sleep(steadyNanos + STEADY_SECONDS * 1_000_000_000L - System.nanoTime());
    List<NodeStatus> after = fetchStatuses(client);
    long steadyEndNanos = System.nanoTime();
    double loadAverage = ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage();
    Thread.sleep(200);
    long killNanos = System.nanoTime();
    killNode(plan.firstNodeId());
    Thread.sleep(Duration.ofSeconds(LEADER_SECONDS));
    long secondKillNanos = System.nanoTime();
    killNode(plan.secondNodeId());
    Thread.sleep(Duration.ofSeconds(MAJORITY_SECONDS));
    long restartNanos = System.nanoTime();
    startNode(plan.firstNodeId());
    startNode(plan.secondNodeId());
    WorkloadReport report = load.get();

    System.out.printf(
        "plan %s load_average=%.0f round_trip_p50_ms=%s round_trip_p99_ms=%s%n",
        plan,
        loadAverage,
        Samples.formatPercentile(roundTrips, 0.5),
        Samples.formatPercentile(roundTrips, 0.99));
    samples.printWindow("steady", steadyNanos, steadyEndNanos, Set.of());
    printCosts(before, after, samples.countCommits(steadyNanos, steadyEndNanos));
    samples.printWindow("leader", killNanos, secondKillNanos - 200_000_000, Set.of());
    samples.printWindow("majority", secondKillNanos, restartNanos, plan.lostShards());
    System.out.println("result verified=" + report.verified() + " " + report.violations());
  }

  private static void printCosts(List<NodeStatus> before, List<NodeStatus> after, long saveCount) {
    LongSummaryStatistics cpuNanos =
        IntStream.range(0, Samples.CLUSTER_SIZE)
            .mapToLong(id -> after.get(id).getCpuTimeNanos() - before.get(id).getCpuTimeNanos())
            .summaryStatistics();
    System.out.printf(
        "steady cost entries_per_save=%.2f cpu_us_per_save=%.0f busiest_node_percent=%.1f%n",
        (double) (countEntries(after) - countEntries(before)) / saveCount,
        cpuNanos.getSum() / 1e3 / saveCount,
        100.0 * cpuNanos.getMax() / cpuNanos.getSum());
  }

  private static long countEntries(List<NodeStatus> nodes) {
    return Samples.countEntries(
        nodes.stream().flatMap(node -> node.getReplicasList().stream()).toList());
  }

  private List<NodeStatus> fetchStatuses(CedartxClient client) {
    return getAddresses(0).stream().map(client::getNodeStatus).toList().stream()
        .map(CompletableFuture::join)
        .toList();
  }

  /** Returns the cluster map once every group is served by its preferred leader. */
  private ClusterMap waitForLeaders(CedartxClient client) throws InterruptedException {
    CompletionException lastFailure = null;
    for (int attemptCount = 0; attemptCount < 120; attemptCount++) {
      Thread.sleep(500);
      try {
        ClusterMap map = client.getClusterMap().join();
        if (fetchStatuses(client).stream()
                .flatMap(node -> node.getReplicasList().stream())
                .filter(ReplicaStatus::getServing)
                .filter(r -> r.getLeaderId() == Sharding.getReplicaNodes(map, r.getGroup()).get(0))
                .count()
            > Samples.SHARD_COUNT) {
          return map;
        }
      } catch (CompletionException exception) {
        lastFailure = exception;
      }
    }
    throw new IllegalStateException("timeout while waiting for the leaders", lastFailure);
  }

  private void startNode(int nodeId) throws IOException {
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
            "-XX:ActiveProcessorCount=4",
            "-XX:+UseZGC",
            // In so short a run the optimizing compiler would use more CPU time than the load.
            "-XX:TieredStopAtLevel=1",
            "-Xmx2g",
            "-cp",
            System.getProperty("java.class.path"),
            "io.cedarleaf.tx.cli.Main",
            "node",
            "start",
            "--data-directory=" + directory.resolve("node-" + nodeId),
            "--client-address=" + getAddresses(0).get(nodeId),
            "--client-bind-address=" + getAddresses(BIND_OFFSET).get(nodeId),
            "--peer-address=" + getAddresses(PEER_OFFSET).get(nodeId),
            "--peer-bind-address=" + getAddresses(PEER_OFFSET + BIND_OFFSET).get(nodeId),
            "--peers=" + String.join(",", getAddresses(PEER_OFFSET)),
            "--machine-id=local-" + nodeId,
            "--shards=" + Samples.SHARD_COUNT,
            "--loops=1",
            "--store-memory-mib=512");
    builder.redirectErrorStream(true);
    builder.redirectOutput(
        ProcessBuilder.Redirect.appendTo(directory.resolve("node-" + nodeId + ".log").toFile()));
    processes.put(nodeId, builder.start());
  }

  private void killNode(int nodeId) {
    processes.get(nodeId).destroyForcibly().onExit().join();
  }

  private List<String> getAddresses(int offset) {
    return IntStream.range(0, Samples.CLUSTER_SIZE)
        .mapToObj(nodeId -> "127.0.0.1:" + (basePort + offset + nodeId))
        .toList();
  }
}
