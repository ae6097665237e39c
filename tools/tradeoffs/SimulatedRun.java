package io.cedarleaf.tx.workload;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.*;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.simulation.*;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.*;

/** Load shaped like the cedarleaf profile, on a simulated cluster with one-way delays of 1 ms. */
final class SimulatedRun {
  private static final int RATE = 4_000;

  private final SimulatedCluster cluster;
  private final EventQueue events;
  private final Samples samples;
  private final CedartxClient client;
  private final SplittableRandom random;
  private final String home;
  private int userCount;
  private boolean stopped;

  private SimulatedRun(String home, long seed) {
    this.home = home;
    random = new SplittableRandom(seed);
    ClusterConfig defaults = ClusterConfig.create(Samples.CLUSTER_SIZE, Samples.SHARD_COUNT);
    var config =
        new ClusterConfig(
            Collections.nCopies(Samples.CLUSTER_SIZE, 1),
            Samples.SHARD_COUNT,
            3,
            LoopOptions.DEFAULT,
            Duration.ofMillis(1),
            Duration.ofNanos(200_000),
            defaults.spareNodeCount(),
            defaults.moveSettings());
    cluster = new SimulatedCluster(config, seed);
    cluster.getNetwork().disableJitter();
    events = cluster.getEvents();
    samples = new Samples(events::getNowNanos);
    client =
        cluster.createClient(
            options ->
                options.withInterceptor(
                    (request, next) ->
                        samples.intercept(request, r -> options.interceptor().intercept(r, next))));
  }

  /** The arguments are the home (note, counter or hint) and the seed. */
  public static void main(String[] arguments) {
    new SimulatedRun(arguments[0], Long.parseLong(arguments[1])).runPhases();
  }

  private void runPhases() {
    cluster.waitUntilReady();
    cluster.runFor(Duration.ofSeconds(5));
    Samples.FaultPlan plan = Samples.planFaults(cluster.getMap());
    generateLoad();
    long steadyNanos = runForSeconds(2);
    long entryCount = -countEntries();
    Map<String, Long> countsBefore = cluster.getEventCounts();
    long cpuNanos = -ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long killNanos = runForSeconds(2);
    cpuNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    Map<String, Long> countsAfter = cluster.getEventCounts();
    entryCount += countEntries();
    cluster.getNode(plan.firstNodeId()).kill();
    long secondKillNanos = runForSeconds(2);
    cluster.getNode(plan.secondNodeId()).kill();
    long restartNanos = runForSeconds(3);
    stopped = true;
    cluster.getNode(plan.firstNodeId()).start();
    cluster.getNode(plan.secondNodeId()).start();
    runForSeconds(15);
    stopped = false;
    generateLoad();
    long hotKillNanos = runForSeconds(1);
    cluster.getNode(cluster.findLeader(Samples.HOT_SHARD).orElseThrow()).kill();
    long endNanos = runForSeconds(2);
    stopped = true;
    runForSeconds(15);
    System.out.println("plan " + plan);
    samples.printWindow("steady", steadyNanos, killNanos - 50_000_000, Set.of());
    double saveCount = samples.countCommits(steadyNanos, killNanos);
    System.out.printf(
        "steady cost entries_per_save=%.2f frames_per_save=%.2f simulator_cpu_us_per_save=%.0f%n",
        entryCount / saveCount,
        (countsAfter.get("frame_sent") - countsBefore.get("frame_sent")) / saveCount,
        cpuNanos / 1e3 / saveCount);
    samples.printWindow("leader", killNanos, secondKillNanos - 50_000_000, Set.of());
    samples.printWindow("majority", secondKillNanos, restartNanos, plan.lostShards());
    samples.printWindow("hot_leader", hotKillNanos, endNanos, Set.of());
    System.out.println("result verified=" + cluster.checkHistory().isValid());
  }

  private long runForSeconds(int seconds) {
    cluster.runFor(Duration.ofSeconds(seconds));
    return events.getNowNanos();
  }

  private long countEntries() {
    return Samples.countEntries(
        cluster.getNodes().stream().flatMap(node -> node.getReplicaStatuses().stream()).toList());
  }

  /** Each save is a new user's first. */
  private void generateLoad() {
    if (stopped) {
      return;
    }
    events.schedule(1_000_000_000L / RATE, this::generateLoad);
    saveNote(userCount);
    if (random.nextDouble() < Profile.CEDARLEAF.getRacedFraction()) {
      saveNote(userCount);
    }
    userCount++;
    for (int count = 0; count < Profile.CEDARLEAF.getReadsPerSave(); count++) {
      double choice = random.nextDouble();
      int recentUser = userCount - 1 - random.nextInt(Math.min(userCount, 1_024));
      List<Key> keys =
          choice < 0.7
              ? List.of(getKey("note/", random.nextInt(2_000_000)))
              : choice < 0.85
                  ? List.of(Samples.HOT_KEY)
                  : List.of(
                      getKey("note/", recentUser),
                      getKey("progress/", recentUser),
                      Samples.HOT_KEY);
      client.execute(
          Request.newBuilder()
              .setRead(ReadRequest.newBuilder().addAllKeys(keys).setEntryLimit(1))
              .build());
    }
    if (userCount % (RATE / 20) == 0) {
      client.execute(Samples.createStaleRead());
    }
  }

  private void saveNote(int user) {
    Profile profile = Profile.CEDARLEAF;
    Step put =
        Steps.put(
            getKey("note/", user), createValue(profile.sampleNoteBytes(random)), Versions.ABSENT);
    Step add = Steps.add(getKey("citation/", profile.sampleCounterIndex(random)), 1);
    Step append = Steps.append(getKey("progress/", user), createValue(100));
    TransactionId id =
        client.generateId(
            home.equals("hint") ? List.of(put, add) : List.of(home.equals("note") ? put : add));
    if (random.nextDouble() >= profile.getStagedFraction()) {
      sendCommit(id, List.of(put, add, append));
      return;
    }
    long stallNanos = random.nextLong(100_000_000, 1_000_000_000);
    client
        .execute(
            Request.newBuilder().setStage(StageRequest.newBuilder().setId(id).setStep(put)).build())
        .thenAccept(
            response -> {
              if (response.hasDigest()) {
                Step staged = Steps.staged(response.getDigest());
                events.schedule(stallNanos, () -> sendCommit(id, List.of(staged, add, append)));
              }
            });
  }

  private void sendCommit(TransactionId id, List<Step> steps) {
    Request request =
        Request.newBuilder()
            .setCommit(CommitRequest.newBuilder().setId(id).addAllSteps(steps))
            .build();
    client.execute(request);
    if (random.nextDouble() < Profile.CEDARLEAF.getDuplicatedFraction()) {
      events.schedule(random.nextLong(20_000_000), () -> client.execute(request));
    }
  }

  private ByteString createValue(int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private static Key getKey(String prefix, int index) {
    return Steps.key(prefix + index, Samples.HOT_KEY.getItem());
  }
}
