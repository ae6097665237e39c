package io.cedarleaf.tx.simulation;

import com.google.common.base.Preconditions;
import com.google.protobuf.Message;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.ClientClock;
import io.cedarleaf.tx.client.ClientEnvironment;
import io.cedarleaf.tx.client.ClientOptions;
import io.cedarleaf.tx.server.frame.FrameCopy;
import io.cedarleaf.tx.server.proto.ReplicaReport;
import io.cedarleaf.tx.workload.history.CheckResult;
import io.cedarleaf.tx.workload.history.History;
import io.cedarleaf.tx.workload.history.HistoryChecker;
import io.cedarleaf.tx.workload.history.HistoryRecorder;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of production event loops and clients on one thread, over simulated time, network and
 * disks. The same seed and the same calls give the same run. Time passes only inside the methods
 * that run or wait; they throw {@link SimulationFailure} if a node has an unexpected error.
 */
public final class SimulatedCluster {
  private static final long START_EPOCH_MICROS =
      Instant.parse("2030-01-01T00:00:00Z").toEpochMilli() * 1_000;
  static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_SNAPSHOT_SECONDS = 300;
  private static final Duration REPORT_EXPIRY = Duration.ofMillis(1_300);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** The request_id of a duplicate. It matches no call, so its response is ignored. */
  private static final long DUPLICATE_REQUEST_ID = -1;

  private final ClusterConfig config;
  private final UpgradePath upgradePath;
  private final TreeMap<Long, ClusterMap> mapsByVersion = new TreeMap<>();
  private final SplittableRandom random;
  private final EventQueue events = new EventQueue();
  private final SimulatedNetwork network;
  private final HistoryRecorder history = HistoryRecorder.createInMemory(events::getNowNanos);
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<SimulatedTransport> transports = new ArrayList<>();
  private final Map<Long, CompletableFuture<Response>> directCalls = new HashMap<>();
  private final Map<String, Long> eventCounts = new TreeMap<>();
  private final List<String> eventLog = new ArrayList<>();
  private final Map<Integer, SimulatedNode> twinsByNodeId = new TreeMap<>();
  private int startCount;
  private long lastDirectCallId;
  private boolean jitterEnabled = true;
  private @Nullable SimulationFailure failure;

  /** Starts every founding node on an empty disk. */
  public SimulatedCluster(ClusterConfig config, long seed) {
    this(config, config.createMap(), seed);
  }

  /** firstMap replaces the placement that config describes. */
  SimulatedCluster(ClusterConfig config, ClusterMap firstMap, long seed) {
    this(config, firstMap, UpgradePath.TO_TEST_RELEASE, seed);
  }

  SimulatedCluster(ClusterConfig config, ClusterMap firstMap, UpgradePath upgradePath, long seed) {
    this.config = config;
    this.upgradePath = upgradePath;
    mapsByVersion.put(firstMap.getVersion(), upgradePath.initializeVersions(firstMap));
    random = new SplittableRandom(seed);
    network =
        new SimulatedNetwork(
            events, random.split(), config.networkLatency(), config.getNodeCount(), new Hosts());
    for (int nodeId = 0; nodeId < config.getNodeCount(); nodeId++) {
      nodes.add(new SimulatedNode(this, nodeId, random.split()));
    }
    nodes.forEach(SimulatedNode::start);
  }

  public ClusterConfig getConfig() {
    return config;
  }

  UpgradePath getUpgradePath() {
    return upgradePath;
  }

  /** Returns the newest map that any node has stored. */
  public ClusterMap getMap() {
    return mapsByVersion.lastEntry().getValue();
  }

  /** Returns that of {@link #getMap}. */
  public ShardMap getShardMap() {
    return ShardMap.of(getMap());
  }

  public EventQueue getEvents() {
    return events;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Returns all nodes, also those that have not joined yet or have left. */
  public List<SimulatedNode> getNodes() {
    return List.copyOf(nodes);
  }

  public List<SimulatedNode> getMembers() {
    return nodes.stream().filter(SimulatedNode::isMember).toList();
  }

  public SimulatedNode getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  /** Returns the number of nodes and clients. The first client ID belongs to sendRequest. */
  public int getHostCount() {
    return nodes.size() + 1 + transports.size();
  }

  /** Creates a production client whose calls are recorded in the history. */
  public CedartxClient createClient() {
    return createClient(UnaryOperator.identity());
  }

  public CedartxClient createClient(UnaryOperator<ClientOptions> customizer) {
    Preconditions.checkState(
        getHostCount() - nodes.size() < SimulatedNetwork.MAX_CLIENT_COUNT,
        "the cluster has its limit of %s clients",
        SimulatedNetwork.MAX_CLIENT_COUNT);
    var transport = new SimulatedTransport(this, getHostCount());
    transports.add(transport);
    ClientOptions options =
        ClientOptions.create(transport.getEndpoints()).withInterceptor(this::recordCall);
    if (nodes.size() > getMap().getNodesCount()) {
      // An endpoint that has yet to join is silent and in no map, which requires the cluster ID.
      options = options.withClusterId(getMap().getClusterId());
    }
    return new CedartxClient(
        customizer.apply(options),
        new ClientEnvironment(transport, events::schedule, new Clock(), random.split()));
  }

  /**
   * Sends request to nodeId once and records it. The future never completes if a message is lost.
   */
  public CompletableFuture<Response> sendRequest(int nodeId, Request request) {
    return recordCall(
        request,
        _ -> {
          var future = new CompletableFuture<Response>();
          directCalls.put(++lastDirectCallId, future);
          network.sendPacket(
              nodes.size(), nodeId, request.toBuilder().setRequestId(lastDirectCallId).build());
          return future;
        });
  }

  /** Makes every later packet take networkLatency, and every storage task diskLatency. */
  public void disableJitter() {
    jitterEnabled = false;
    network.disableJitter();
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Tests condition before each task. Returns false if it did not hold within timeout. */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    boolean reached = events.runUntil(() -> failure != null || condition.getAsBoolean(), timeout);
    if (failure != null) {
      throw failure;
    }
    return reached;
  }

  /** Tests condition every 20 ms, and fails if it does not hold within two minutes. */
  public void waitUntil(String description, BooleanSupplier condition) {
    if (!pollCondition(condition, WAIT_TIMEOUT)) {
      throw new SimulationFailure("timeout while waiting until " + description);
    }
  }

  boolean pollCondition(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = events.getNowNanos() + timeout.toNanos();
    return pollCondition(condition, () -> events.getNowNanos() > deadlineNanos);
  }

  boolean pollCondition(BooleanSupplier condition, BooleanSupplier isExpired) {
    while (!condition.getAsBoolean()) {
      if (isExpired.getAsBoolean()) {
        return false;
      }
      runFor(POLL_INTERVAL);
    }
    return true;
  }

  /**
   * Waits for condition while a snapshot advances in every second. With chunks of 256 bytes on a
   * slow disk, a snapshot of a few megabytes takes minutes.
   */
  private boolean waitForSnapshots(BooleanSupplier condition) {
    for (int second = 0; second < MAX_SNAPSHOT_SECONDS; second++) {
      long chunkCount = getSnapshotChunkCount();
      if (pollCondition(condition, Duration.ofSeconds(1))) {
        return true;
      }
      if (getSnapshotChunkCount() == chunkCount) {
        return second > 0 && pollCondition(condition, WAIT_TIMEOUT);
      }
    }
    return false;
  }

  private long getSnapshotChunkCount() {
    return getEventCounts().getOrDefault("snapshot_chunk_read", 0L);
  }

  /** Runs until future is done, and returns its result or throws CompletionException. */
  public <T> T waitFor(CompletableFuture<T> future) {
    if (!runUntil(future::isDone, WAIT_TIMEOUT)) {
      throw new SimulationFailure("timeout while waiting for a future");
    }
    return future.join();
  }

  /** Runs until every node is ready and every group has a serving leader. */
  public void waitUntilReady() {
    BooleanSupplier isReady = () -> getMembers().stream().allMatch(SimulatedNode::isReady);
    if (!pollCondition(isReady, WAIT_TIMEOUT) && !waitForSnapshots(isReady)) {
      throw new SimulationFailure("timeout while waiting until every node is ready");
    }
    for (int group = 0; group < getShardMap().getGroupCount(); group++) {
      waitForLeader(group);
    }
  }

  /** Returns the node that serves group in the highest term. It may be paused or cut off. */
  public OptionalInt findLeader(int group) {
    return getReplicaStatuses(group).stream()
        .filter(ReplicaStatus::getServing)
        .max(Comparator.comparingLong(ReplicaStatus::getTerm))
        .map(status -> OptionalInt.of(status.getLeaderId()))
        .orElse(OptionalInt.empty());
  }

  public int waitForLeader(int group) {
    waitUntil("group " + group + " has a leader", () -> findLeader(group).isPresent());
    return findLeader(group).orElseThrow();
  }

  /**
   * Runs until nodeId serves group. The leader balancer later moves leadership back to the
   * preferred leader, unless it is disabled.
   */
  public void moveLeader(int group, int nodeId) {
    waitUntil(
        "node %d leads group %d".formatted(nodeId, group), () -> requestLeader(group, nodeId));
  }

  /** Keeps leaders where they are, by losing the replica reports, until the rule is stopped. */
  public MessageRule disableLeaderBalancing() {
    MessageRule rule = network.dropMessages(Envelope.matching(ReplicaReport.class, _ -> true));
    runFor(REPORT_EXPIRY);
    return rule;
  }

  /** Returns whether nodeId serves group, and otherwise tries to start a transfer to it. */
  public boolean requestLeader(int group, int nodeId) {
    OptionalInt leaderId = findLeader(group);
    if (leaderId.isPresent() && leaderId.getAsInt() != nodeId) {
      getNode(leaderId.getAsInt()).transferLeadership(group, nodeId);
    }
    return leaderId.equals(OptionalInt.of(nodeId));
  }

  /** Returns the statuses of the running replicas of group. */
  public List<ReplicaStatus> getReplicaStatuses(int group) {
    return getReplicaNodes(group).stream()
        .flatMap(node -> node.getReplicaStatuses().stream())
        .filter(status -> status.getGroup() == group)
        .toList();
  }

  /** Returns a partition that lies on shard and starts with prefix. */
  public String findPartition(String prefix, int shard) {
    return getShardMap().findPartition(prefix, shard);
  }

  public History getHistory() {
    return history;
  }

  /** Checks every call so far, and fails on a violation. */
  public CheckResult checkHistory() {
    CheckResult result = HistoryChecker.checkHistory(history);
    if (!result.isValid()) {
      throw new SimulationFailure(result.formatReport());
    }
    return result;
  }

  /** Returns the counts of faults and of protocol events on all nodes. */
  public Map<String, Long> getEventCounts() {
    var counts = new TreeMap<>(eventCounts);
    nodes.forEach(node -> node.addEventCounts(counts));
    return counts;
  }

  /** Returns the configuration, the starts, stops and faults so far, and each replica's status. */
  public String describeRun() {
    var text = new StringBuilder(config + "\n");
    eventLog.forEach(line -> text.append(line).append('\n'));
    for (SimulatedNode node : nodes) {
      node.findVersionStatus()
          .filter(status -> status.getSupported().getMaxVersion() == upgradePath.targetVersion())
          .ifPresent(
              status ->
                  text.append("node %d: %s\n".formatted(node.getId(), formatMessage(status))));
      for (ReplicaStatus status : node.getReplicaStatuses()) {
        text.append("node %d: %s\n".formatted(node.getId(), formatMessage(status)));
      }
    }
    return text.append("map: ").append(formatMessage(getMap())).append('\n').toString();
  }

  /** Returns the shards and the metadata group. */
  IntStream getGroups() {
    return getShardMap().listGroups();
  }

  List<SimulatedNode> getReplicaNodes(int group) {
    return Sharding.getReplicaNodes(getMap(), group).stream().map(this::getNode).toList();
  }

  /** Returns all nodes and their twins. */
  List<SimulatedNode> getMachines() {
    return Stream.concat(nodes.stream(), twinsByNodeId.values().stream()).toList();
  }

  /** Adds a second machine with nodeId, not yet started. A packet for nodeId reaches either. */
  SimulatedNode addTwin(int nodeId) {
    var twin = new SimulatedNode(this, nodeId, random.split());
    twinsByNodeId.put(nodeId, twin);
    getNode(nodeId).reportTwin();
    return twin;
  }

  boolean hasTwin(int nodeId) {
    return twinsByNodeId.containsKey(nodeId);
  }

  /** Destroys the twin of nodeId, or the original if replacesOriginal. */
  void removeTwin(int nodeId, boolean replacesOriginal) {
    SimulatedNode twin = Objects.requireNonNull(twinsByNodeId.remove(nodeId));
    logEvent("node %d keeps its %s".formatted(nodeId, replacesOriginal ? "twin" : "original"));
    SimulatedNode removed = replacesOriginal ? nodes.set(nodeId, twin) : twin;
    removed.destroy();
    removed.addEventCounts(eventCounts);
    getNode(nodeId).setReachableHosts(_ -> true);
  }

  int getStartCount() {
    return startCount;
  }

  int countStart() {
    return ++startCount;
  }

  /** Adds a read that no client sent to the history. Returns the callback for its result. */
  Consumer<ReadResult> recordRead(ReadRequest read) {
    Consumer<Response> recorder = history.recordRequest(Request.newBuilder().setRead(read).build());
    return result -> recorder.accept(Response.newBuilder().setReadResult(result).build());
  }

  boolean isJitterEnabled() {
    return jitterEnabled;
  }

  long getEpochMicros() {
    return START_EPOCH_MICROS + events.getNowNanos() / 1_000;
  }

  void recordMap(ClusterMap map) {
    ClusterMap previous = mapsByVersion.putIfAbsent(map.getVersion(), map);
    if (previous == null) {
      countEvent("map_changed");
    } else if (!previous.equals(map)) {
      reportFailure(new SimulationFailure("two maps have version=" + map.getVersion()));
    }
  }

  void countEvent(String name) {
    eventCounts.merge(name, 1L, Long::sum);
  }

  void logEvent(String description) {
    eventLog.add(events.getNowNanos() / 1_000_000 + " ms: " + description);
  }

  void reportFailure(SimulationFailure newFailure) {
    if (failure == null) {
      failure = newFailure;
    }
  }

  /** Some clients learn at once that a process has ended; the others only notice its silence. */
  void disconnectClients(int nodeId) {
    for (SimulatedTransport transport : transports) {
      if (random.nextBoolean()) {
        events.schedule(config.networkLatency(), () -> transport.resetConnection(nodeId));
      }
    }
  }

  private static String formatMessage(Message message) {
    return message.toString().replaceAll("\\s+", " ");
  }

  private CompletableFuture<Response> recordCall(
      Request request, Function<Request, CompletableFuture<Response>> next) {
    Consumer<Response> recorder = history.recordRequest(request);
    return next.apply(request)
        .thenApply(
            response -> {
              events.addToTrace(Arrays.hashCode(response.toByteArray()));
              recorder.accept(response);
              return response;
            });
  }

  private final class Hosts implements SimulatedNetwork.Hosts {
    @Override
    public void deliverPacket(int sourceId, int targetId, Object packet) {
      switch (packet) {
        case FrameCopy frame -> chooseReceiver(sourceId, targetId).receiveFrame(frame);
        case Request request ->
            deliverRequest(sourceId, chooseReceiver(sourceId, targetId), request);
        default -> deliverResponse(sourceId, targetId, (Response) packet);
      }
    }

    @Override
    public Request duplicateRequest(Request request) {
      var _ = history.recordRequest(request);
      return request.toBuilder().setRequestId(DUPLICATE_REQUEST_ID).build();
    }

    private SimulatedNode chooseReceiver(int sourceId, int nodeId) {
      SimulatedNode node = getNode(nodeId);
      SimulatedNode twin = twinsByNodeId.get(nodeId);
      return twin != null
              && twin.reachesHost(sourceId)
              && (!node.reachesHost(sourceId) || random.nextBoolean())
          ? twin
          : node;
    }

    private void deliverRequest(int clientId, SimulatedNode node, Request request) {
      if (node.isRunning()) {
        node.chargeClientMessage(clientId, /* isRequest= */ true);
        node.submitRequest(
            request,
            response -> {
              node.chargeClientMessage(clientId, /* isRequest= */ false);
              node.sendPacket(clientId, response);
            });
      } else if (clientId > nodes.size() && random.nextBoolean()) {
        getTransport(clientId).resetConnection(node.getId());
      }
    }

    private void deliverResponse(int nodeId, int clientId, Response response) {
      if (clientId > nodes.size()) {
        getTransport(clientId).receiveResponse(nodeId, response);
        return;
      }
      CompletableFuture<Response> future = directCalls.remove(response.getRequestId());
      if (future != null) {
        future.complete(response);
      }
    }

    private SimulatedTransport getTransport(int clientId) {
      return transports.get(clientId - nodes.size() - 1);
    }
  }

  private final class Clock implements ClientClock {
    @Override
    public long getNanoTime() {
      return events.getNowNanos();
    }

    @Override
    public long getEpochMillis() {
      return getEpochMicros() / 1_000;
    }
  }
}
