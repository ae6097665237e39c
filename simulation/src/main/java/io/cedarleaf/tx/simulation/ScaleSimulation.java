package io.cedarleaf.tx.simulation;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.server.membership.Placement;
import io.cedarleaf.tx.simulation.SaveGenerator.Sample;
import io.cedarleaf.tx.simulation.ScaleReport.Phase;
import io.cedarleaf.tx.simulation.ScaleReport.Requests;
import io.cedarleaf.tx.simulation.ScaleReport.Traffic;
import io.cedarleaf.tx.workload.history.CheckResult;
import io.cedarleaf.tx.workload.history.FinalPhase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures a large cluster with the production placement and options: its formation, its traffic
 * when idle and under load, and the loss of nodes. Without a packet cost no CPU time is simulated,
 * and the result has counts of frames and the latencies of an unsaturated cluster.
 */
public final class ScaleSimulation {
  private static final int ZONE_COUNT = 3;
  private static final int LOST_NODE_PERCENT = 5;
  private static final Duration DISK_LATENCY = Duration.ofNanos(400_000);

  /** Lets leadership reach the preferred leaders. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(2);

  /** Covers one period of each periodic task. */
  private static final Duration IDLE_TIME = Duration.ofSeconds(3);

  /** Lets the credits for a hot shard grow. */
  private static final Duration WARM_UP_TIME = Duration.ofMillis(400);

  /** Also lets nodes and clients find their delays, and work off the backlog of that time. */
  private static final Duration METERED_WARM_UP_TIME = Duration.ofSeconds(2);

  /** Replaces the default of five minutes. */
  private static final Duration REBUILD_DELAY = Duration.ofSeconds(5);

  private final ScaleOptions options;
  private final Consumer<String> progress;
  private final ClusterMap map;
  private final SimulatedCluster cluster;
  private final List<CedartxClient> clients;
  private final SaveGenerator generator;

  private ScaleSimulation(ScaleOptions options, Consumer<String> progress) {
    this.options = options;
    this.progress = progress;
    ClusterMap.Builder builder =
        Placement.createMap(
            "simulation",
            IntStream.range(0, options.nodeCount()).mapToObj(this::describeNode).toList(),
            options.shardCount())
            .toBuilder();
    builder.getMoveSettingsBuilder().setRebuildDelayMillis(REBUILD_DELAY.toMillis());
    map = builder.build();
    var config =
        new ClusterConfig(
            Collections.nCopies(options.nodeCount(), options.loopCount()),
            options.shardCount(),
            map.getMetadata().getNodeIdsCount(),
            LoopOptions.DEFAULT,
            options.roundTripTime().dividedBy(2),
            DISK_LATENCY,
            0,
            map.getMoveSettings());
    var random = new SplittableRandom(options.seed());
    cluster = new SimulatedCluster(config, map, random.nextLong());
    cluster.disableJitter();
    clients = Stream.generate(cluster::createClient).limit(options.clientCount()).toList();
    generator = new SaveGenerator(cluster.getEvents(), clients, options.readsPerSave(), random);
  }

  /**
   * Runs on the calling thread, and passes the name of each phase to progress. Throws {@link
   * SimulationFailure} if a node fails or the history violates a guarantee.
   */
  public static ScaleReport runSimulation(ScaleOptions options, Consumer<String> progress) {
    return new ScaleSimulation(options, progress).runPhases();
  }

  private ScaleReport runPhases() {
    progress.accept("formation");
    cluster.waitUntilReady();
    long formationMillis = cluster.getEvents().getNowNanos() / 1_000_000;
    cluster.runFor(SETTLING_TIME);
    if (options.packetCost().isPositive()) {
      for (SimulatedNode node : cluster.getNodes()) {
        node.setCpuCostFactor(1);
        node.setPacketCost(options.packetCost());
      }
    }
    List<Phase> phases = new ArrayList<>();
    phases.add(runIdlePhase("idle", () -> cluster.runFor(IDLE_TIME)));
    phases.add(runLoadPhase("load", () -> {}));
    if (options.withFaults()) {
      List<SimulatedNode> machineNodes = listOracleMachineNodes();
      phases.add(runLoadPhase("machine-loss", () -> machineNodes.forEach(SimulatedNode::cutPower)));
      machineNodes.forEach(SimulatedNode::start);
      cluster.waitUntilReady();
      cluster.runFor(SETTLING_TIME);
      List<SimulatedNode> zoneNodes = listOracleZoneNodes();
      phases.add(runLoadPhase("zone-loss", () -> zoneNodes.forEach(SimulatedNode::destroy)));
      phases.add(runLoadPhase("after-loss", () -> {}));
      phases.add(runIdlePhase("rebuild", this::waitUntilRebuilt));
    }
    progress.accept("verification");
    return new ScaleReport(options.nodeCount(), formationMillis, phases, verifyHistory());
  }

  private Phase runIdlePhase(String name, Runnable advanceTime) {
    progress.accept(name);
    Requests none = new Sample().createReport();
    return new Phase(name, none, none, measureTraffic(advanceTime));
  }

  /** Runs injectFault after the warm-up, and returns when all requests have ended. */
  private Phase runLoadPhase(String name, Runnable injectFault) {
    progress.accept(name);
    generator.setSamples(new Sample(), new Sample());
    Duration warmUpTime = options.packetCost().isZero() ? WARM_UP_TIME : METERED_WARM_UP_TIME;
    generator.generateUntil(
        cluster.getEvents().getNowNanos() + warmUpTime.plus(options.duration()).toNanos(),
        options.saveRate());
    cluster.runFor(warmUpTime);
    var saves = new Sample();
    var reads = new Sample();
    generator.setSamples(saves, reads);
    injectFault.run();
    Traffic traffic = measureTraffic(() -> cluster.runFor(options.duration()));
    cluster.waitUntil("every request has ended", () -> !generator.hasPendingRequests());
    return new Phase(name, saves.createReport(), reads.createReport(), traffic);
  }

  private Traffic measureTraffic(Runnable advanceTime) {
    var meter = new TrafficMeter(options.nodeCount());
    long startNanos = cluster.getEvents().getNowNanos();
    cluster.getNetwork().setFrameObserver(meter);
    advanceTime.run();
    cluster.getNetwork().setFrameObserver((_, _) -> {});
    return meter.createReport(
        Duration.ofNanos(cluster.getEvents().getNowNanos() - startNanos),
        cluster.getMap().getMetadata().getNodeIdsList());
  }

  private void waitUntilRebuilt() {
    // A long load phase may leave nothing to wait for, and rates need a positive duration.
    cluster.runFor(Duration.ofMillis(1));
    cluster.waitUntil(
        "no group has a replica on a destroyed node",
        () ->
            IntStream.rangeClosed(0, options.shardCount())
                .mapToObj(group -> Sharding.getReplicaNodes(cluster.getMap(), group))
                .flatMap(List::stream)
                .noneMatch(nodeId -> cluster.getNode(nodeId).isDestroyed()));
  }

  /** Returns the number of committed saves. */
  private long verifyHistory() {
    cluster.waitFor(
        FinalPhase.completeHistory(
            cluster.getHistory(),
            clients.getFirst(),
            cluster.getEvents()::schedule,
            /* concurrency= */ 2_048));
    CheckResult result = cluster.checkHistory();
    if (!result.isValidAndComplete()) {
      throw new SimulationFailure(result.formatReport());
    }
    return result.committedCount();
  }

  private List<SimulatedNode> listOracleMachineNodes() {
    String machineId = findOracleLeader().getMachineId();
    return map.getNodesList().stream()
        .filter(node -> node.getMachineId().equals(machineId))
        .map(node -> cluster.getNode(node.getNodeId()))
        .toList();
  }

  /** Returns the oracle's leader and the first other nodes of its zone. */
  private List<SimulatedNode> listOracleZoneNodes() {
    NodeDescriptor leader = findOracleLeader();
    return map.getNodesList().stream()
        .filter(node -> node.getZone().equals(leader.getZone()))
        .sorted(Comparator.comparing(node -> !node.equals(leader)))
        .limit(Math.ceilDiv(options.nodeCount() * LOST_NODE_PERCENT, 100))
        .map(node -> cluster.getNode(node.getNodeId()))
        .toList();
  }

  private NodeDescriptor findOracleLeader() {
    return map.getNodes(cluster.waitForLeader(ShardMap.of(map).getMetadataGroup()));
  }

  private NodeDescriptor describeNode(int nodeId) {
    int machineIndex = nodeId / options.nodesPerMachine();
    return ClusterConfig.describeNode(nodeId).toBuilder()
        .setMachineId("machine" + machineIndex)
        .setZone("zone" + machineIndex % ZONE_COUNT)
        .build();
  }
}
