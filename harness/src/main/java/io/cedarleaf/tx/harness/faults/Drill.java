package io.cedarleaf.tx.harness.faults;

import static io.cedarleaf.tx.harness.faults.FaultInjector.selectLinksOf;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.MembershipCommand;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import io.cedarleaf.tx.cli.operator.NodeMaintenance;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.GroupSummary;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.NodeState;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.NodeSummary;
import io.cedarleaf.tx.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A local cluster in three zones, and the events that DrillCommand applies to it. */
final class Drill implements AutoCloseable {
  static final Duration EXTRA_ROUND_TRIP = Duration.ofMillis(80);

  private static final int ZONE_COUNT = 3;
  private static final Duration REBUILD_DELAY = Duration.ofSeconds(5);

  /** Exceeds the backoff of a slow node. The loop of the viral counter may lead little for good. */
  private static final Duration RETURN_TIMEOUT = Duration.ofSeconds(50);

  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(5);

  /** Lets process $0 run for a quarter of the time. */
  private static final String STARVATION_SCRIPT =
      "while kill -STOP $0; do sleep 0.06; kill -CONT $0; sleep 0.02; done";

  /**
   * @param times of the event's start, of its further steps, and of its fault's end if it has one
   * @param readyTime the longest time that a process of the event took to become ready, or zero
   */
  record Steps(int nodeId, List<Instant> times, Duration readyTime) {}

  private final TemporaryCluster temporary;
  private final LocalCluster cluster;
  private final PeerProxies proxies;
  private final FaultInjector injector;
  private final List<String> nodeCpus;
  private final Path slowSyncsLibrary;

  /** Node i runs on the CPUs at index i of nodeCpus, which repeats, or on all if it is empty. */
  Drill(TemporaryCluster temporary, List<String> nodeCpus) throws IOException {
    this.temporary = temporary;
    this.nodeCpus = nodeCpus;
    cluster = temporary.getCluster();
    proxies = new PeerProxies(cluster.getPeerBindAddresses());
    injector = new FaultInjector(cluster, proxies);
    slowSyncsLibrary = temporary.getDirectory().resolve("slow_syncs.so");
    cluster.setPeerAddresses(proxies.getAddresses());
    cluster.setZoneCount(ZONE_COUNT);
    cluster.setLauncher(this::createLauncher);
  }

  /** Starts the cluster. A slow disk needs a C compiler. */
  void startCluster(List<DrillEvent> events) throws IOException, InterruptedException {
    if (events.contains(DrillEvent.SLOW_DISK)) {
      Path source = temporary.getDirectory().resolve("slow_syncs.c");
      Files.write(source, Resources.toByteArray(Resources.getResource("slow_syncs.c")));
      FaultInjector.runProgram(
          "cc", "-shared", "-fPIC", "-o", slowSyncsLibrary.toString(), source.toString());
    }
    cluster.start(STEP_TIMEOUT);
  }

  /** Adds a node if event would otherwise leave fewer than one for each replica. */
  void prepareEvent(DrillEvent event) throws IOException, InterruptedException {
    if (event.removesNode() && listMembers(waitUntilHealthy()).size() <= ZONE_COUNT) {
      addNode();
    }
  }

  /** Runs event, whose fault lasts for duration, and waits until the cluster has recovered. */
  Steps runEvent(DrillEvent event, DrillEvent.Target target, Duration duration)
      throws IOException, InterruptedException {
    ClusterStatus status = waitUntilHealthy();
    GroupSummary group =
        target == DrillEvent.Target.ORACLE
            ? status.metadata()
            : status
                .shards()
                .get(Workload.getViralShard(ShardMap.createInitial(status.shards().size())));
    int nodeId = requireNonNull(group.leaderId());
    Instant startTime = Instant.now();
    List<Instant> times = new ArrayList<>(List.of(startTime));
    switch (event) {
      case NONE -> Thread.sleep(duration);
      case KILL -> {
        proxies.stopListening(nodeId);
        cluster.getNode(nodeId).kill();
        Thread.sleep(duration);
      }
      case POWER_LOSS -> cutPower(List.of(nodeId), duration);
      case PAUSE -> injector.injectFault(Fault.PAUSE, List.of(nodeId), duration);
      case STARVED_CPU -> starveNode(nodeId, duration);
      case SLOW_DISK -> {
        Files.createFile(getSlowSyncsTrigger(nodeId));
        Thread.sleep(duration);
        Files.delete(getSlowSyncsTrigger(nodeId));
      }
      case CUT_LINK -> {
        int peerId = group.nodeIds().stream().filter(id -> id != nodeId).findFirst().orElseThrow();
        injector.injectFault(Fault.CUT_LINK, List.of(nodeId, peerId), duration);
      }
      case DELAY -> {
        proxies.delayLinks(selectLinksOf(nodeId), EXTRA_ROUND_TRIP.dividedBy(2));
        Thread.sleep(duration);
        proxies.delayLinks(selectLinksOf(nodeId), Duration.ZERO);
      }
      case LOST_ZONE ->
          cutPower(
              listMembers(status).stream()
                  .filter(node -> node.zone().equals(status.getNode(nodeId).zone()))
                  .map(NodeSummary::nodeId)
                  .toList(),
              duration);
      case RESTART -> times.addAll(restartNodesInTurn(status, nodeId));
      case POWER_CUT ->
          cutPower(listMembers(status).stream().map(NodeSummary::nodeId).toList(), duration);
      case WIPE -> {
        proxies.stopListening(nodeId);
        cluster.getNode(nodeId).killAndWipe();
        Thread.sleep(duration);
      }
      case GROW -> addNode();
      case DECOMMISSION -> decommissionNode(nodeId);
      case REBUILD -> destroyNode(nodeId);
    }
    if (event != DrillEvent.GROW && !event.removesNode()) {
      times.add(Instant.now());
    }
    startStoppedNodes();
    return new Steps(
        event == DrillEvent.GROW ? status.nodes().size() : nodeId,
        times,
        measureReadyTime(waitUntilHealthy(), startTime));
  }

  private Duration measureReadyTime(ClusterStatus status, Instant eventStartTime) {
    return Duration.ofMillis(
        listMembers(status).stream()
            .map(node -> cluster.createAdminClient().fetchNodeStatus(node.address()))
            .filter(node -> node.getStartTimeMillis() >= eventStartTime.toEpochMilli())
            .mapToLong(node -> node.getReadyTimeMillis() - node.getStartTimeMillis())
            .max()
            .orElse(0));
  }

  /** Waits until each node leads a third of the average, or for RETURN_TIMEOUT. */
  void waitForReturnOfLeaders() throws InterruptedException {
    Instant deadline = Instant.now().plus(RETURN_TIMEOUT);
    while (Instant.now().isBefore(deadline) && !hasEvenLeaders(cluster.fetchStatus())) {
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  private static boolean hasEvenLeaders(ClusterStatus status) {
    var counts =
        listMembers(status).stream().mapToInt(NodeSummary::leaderCount).summaryStatistics();
    return 3 * counts.getMin() >= counts.getAverage();
  }

  @Override
  public void close() throws IOException {
    proxies.close();
  }

  private ClusterStatus waitUntilHealthy() throws IOException, InterruptedException {
    return cluster.waitUntil(
        status ->
            status.problems().isEmpty()
                && status.listMovingGroups().isEmpty()
                && listMembers(status).stream().allMatch(this::hasBeenReady),
        STEP_TIMEOUT);
  }

  private boolean hasBeenReady(NodeSummary node) {
    return cluster.createAdminClient().fetchNodeStatus(node.address()).getReadyTimeMillis() > 0;
  }

  private List<String> createLauncher(int nodeId) {
    List<String> words = new ArrayList<>();
    if (!nodeCpus.isEmpty()) {
      words.addAll(List.of("taskset", "-c", nodeCpus.get(nodeId % nodeCpus.size())));
    }
    if (Files.exists(slowSyncsLibrary)) {
      words.add("env");
      words.add("LD_PRELOAD=" + slowSyncsLibrary);
      words.add("SLOW_SYNCS_TRIGGER=" + getSlowSyncsTrigger(nodeId));
    }
    return words;
  }

  private Path getSlowSyncsTrigger(int nodeId) {
    return temporary.getDirectory().resolve("node-" + nodeId + ".slow");
  }

  /** A stopped process closes no connection, so its peers learn nothing until it restarts. */
  private void cutPower(List<Integer> nodeIds, Duration duration)
      throws IOException, InterruptedException {
    for (int nodeId : nodeIds) {
      injector.sendSignal("STOP", nodeId);
    }
    Thread.sleep(duration);
    for (int nodeId : nodeIds) {
      cluster.getNode(nodeId).kill();
    }
  }

  private void starveNode(int nodeId, Duration duration) throws IOException, InterruptedException {
    String pid = Long.toString(injector.getProcess(nodeId).pid());
    Process starver = new ProcessBuilder("sh", "-c", STARVATION_SCRIPT, pid).start();
    try {
      Thread.sleep(duration);
    } finally {
      starver.destroyForcibly().waitFor();
    }
    injector.sendSignal("CONT", nodeId);
  }

  /**
   * Begins with firstId. Each next drain starts as soon as the previous node is ready. Returns the
   * times at which the drains started and the nodes stopped.
   */
  private List<Instant> restartNodesInTurn(ClusterStatus status, int firstId)
      throws IOException, InterruptedException {
    List<Integer> nodeIds =
        new ArrayList<>(listMembers(status).stream().map(NodeSummary::nodeId).toList());
    Collections.rotate(nodeIds, -nodeIds.indexOf(firstId));
    List<Instant> times = new ArrayList<>();
    for (int nodeId : nodeIds) {
      startStoppedNodes();
      times.add(Instant.now());
      drainAndStopNode(nodeId);
      times.add(Instant.now());
    }
    return times;
  }

  private void startStoppedNodes() throws IOException, InterruptedException {
    proxies.resumeListening();
    cluster.start(STEP_TIMEOUT);
  }

  private void drainAndStopNode(int nodeId) throws IOException, InterruptedException {
    cluster.waitUntil(status -> status.findUnsafeStopReason(nodeId).isEmpty(), STEP_TIMEOUT);
    createMaintenance(nodeId).drainNode(false, STEP_TIMEOUT);
    proxies.stopListening(nodeId);
    cluster.getNode(nodeId).requestStop();
    cluster.getNode(nodeId).waitForStop();
  }

  private void addNode() throws IOException, InterruptedException {
    cluster.addNode();
    proxies.addTarget(cluster.getPeerBindAddresses().getLast());
    cluster.setPeerAddresses(proxies.getAddresses());
    cluster.start(STEP_TIMEOUT);
    cluster.waitUntil(
        status -> status.listMovingGroups().isEmpty() && isBalancedInEachZone(status),
        STEP_TIMEOUT);
  }

  private void decommissionNode(int nodeId) throws IOException, InterruptedException {
    NodeMaintenance maintenance = createMaintenance(nodeId);
    maintenance.startDecommission();
    maintenance.waitUntilDecommissioned(STEP_TIMEOUT);
  }

  private void destroyNode(int nodeId) throws IOException, InterruptedException {
    cluster
        .createAdminClient()
        .changeMembership(
            cluster.getEndpoints(),
            MembershipCommand.newBuilder()
                .setMoveSettings(
                    MoveSettings.newBuilder().setRebuildDelayMillis(REBUILD_DELAY.toMillis())));
    cluster.getNode(nodeId).killAndWipe();
    cluster.waitUntil(status -> status.getNode(nodeId).replicaCount() == 0, STEP_TIMEOUT);
    decommissionNode(nodeId);
  }

  private NodeMaintenance createMaintenance(int nodeId) {
    return new NodeMaintenance(
        cluster.createAdminClient(), cluster.getEndpoints(), nodeId, _ -> {});
  }

  private static List<NodeSummary> listMembers(ClusterStatus status) {
    return status.nodes().stream()
        .filter(node -> node.state() != NodeState.DECOMMISSIONED)
        .toList();
  }

  /** The replica counts include the metadata group, which is not balanced. */
  private static boolean isBalancedInEachZone(ClusterStatus status) {
    List<NodeSummary> members = listMembers(status);
    return members.stream()
        .allMatch(
            node ->
                members.stream()
                    .filter(other -> other.zone().equals(node.zone()))
                    .allMatch(other -> other.replicaCount() - node.replicaCount() <= 2));
  }
}
