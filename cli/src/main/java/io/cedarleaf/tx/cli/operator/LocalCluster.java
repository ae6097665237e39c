package io.cedarleaf.tx.cli.operator;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.security.SecurityStore;
import io.cedarleaf.tx.client.ClientOptions;
import io.cedarleaf.tx.client.Credentials;
import io.cedarleaf.tx.server.bootstrap.DataDirectory;
import io.cedarleaf.tx.server.config.NodeConfig;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import io.cedarleaf.tx.storage.file.StrictFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * A cluster of node processes on loopback, which outlive this object. Node i serves clients on
 * basePort + i. The first founderCount nodes create the cluster, and later ones join it.
 */
public final class LocalCluster {
  public static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final String SETTINGS_FILE = "cluster.json";

  private static final int MAX_NODE_COUNT = 1_000;
  private static final String CERTIFICATE_NAME = "local";
  private static final int MIN_PEER_PORT_OFFSET = 64;
  private static final long MIB = 1 << 20;

  /** jvmOptions and nodeOptions go to every node, and take precedence over the defaults. */
  public record Settings(
      int nodeCount,
      int founderCount,
      int shardCount,
      int basePort,
      List<String> jvmOptions,
      List<String> nodeOptions) {
    public Settings {
      NodeConfig.validateCount("--nodes", nodeCount, MAX_NODE_COUNT);
      NodeConfig.validateCount("--shards", shardCount, NodeConfig.MAX_SHARD_COUNT);
      int portOffset = getPeerPortOffset(founderCount);
      NodeConfig.validateCount("--nodes", nodeCount, portOffset);
      NodeConfig.validateCount("--base-port", basePort, 65_536 - portOffset - nodeCount);
    }

    /** Returns the settings of a new cluster. */
    public Settings(
        int nodeCount,
        int shardCount,
        int basePort,
        List<String> jvmOptions,
        List<String> nodeOptions) {
      this(nodeCount, nodeCount, shardCount, basePort, jvmOptions, nodeOptions);
    }

    /** Returns settings with ports that are free now. */
    public static Settings createWithFreePorts(int nodeCount, int shardCount) {
      return new Settings(nodeCount, shardCount, findFreeBasePort(nodeCount), List.of(), List.of());
    }

    /** Returns a base port whose ports are free now, also for nodes that join later. */
    public static int findFreeBasePort(int founderCount) {
      return Ports.findFreeRange(2 * getPeerPortOffset(founderCount));
    }

    public Settings withNodeCount(int count) {
      return new Settings(count, founderCount, shardCount, basePort, jvmOptions, nodeOptions);
    }

    /** Leaves room for the client ports of nodes that join. */
    private static int getPeerPortOffset(int founderCount) {
      return Math.max(MIN_PEER_PORT_OFFSET, 2 * founderCount);
    }
  }

  private final Path directory;
  private final SecurityStore security;
  private final List<NodeProcess> nodes;
  private volatile Settings settings;
  private List<String> peerAddresses;
  private int zoneCount = 1;
  private IntFunction<List<String>> launcher = _ -> List.of();

  public LocalCluster(Path dataDirectory, Settings settings) throws IOException {
    directory = Files.createDirectories(dataDirectory).toRealPath();
    this.settings = settings;
    security = new SecurityStore(directory.resolve("security"));
    nodes = new CopyOnWriteArrayList<>(mapNodes(nodeId -> new NodeProcess(directory, nodeId)));
    peerAddresses = getPeerBindAddresses();
  }

  /** Returns the settings with which the cluster in dataDirectory was last started. */
  public static Optional<Settings> readSettings(Path dataDirectory) {
    Path file = dataDirectory.resolve(SETTINGS_FILE);
    try {
      return StrictFiles.exists(file)
          ? Optional.of(new JsonMapper().readValue(file, Settings.class))
          : Optional.empty();
    } catch (JacksonException e) {
      throw new CommandException("cannot read %s: %s".formatted(file, e.getOriginalMessage()), e);
    }
  }

  public List<String> getEndpoints() {
    return mapNodes(nodeId -> formatAddress(settings.basePort() + nodeId));
  }

  /** Makes the nodes require TLS and tokens from now on. They share one certificate. */
  public void enableSecurity() throws IOException {
    if (!security.exists()) {
      if (nodes.stream().anyMatch(NodeProcess::isRunning)) {
        throw new CommandException("nodes are running without TLS; run 'cluster stop' first");
      }
      security.initialize();
    }
    security.issueCertificate(
        new SecurityStore.NodeHosts(CERTIFICATE_NAME, List.of(Ports.HOST, "localhost")),
        Duration.ofDays(SecurityStore.DEFAULT_VALIDITY_DAYS));
  }

  /** Returns the directory with the admin token, if the cluster requires one. */
  public Optional<Path> findCredentialsDirectory() {
    return security.exists()
        ? Optional.of(security.getClientDirectory(SecurityStore.ADMIN_TOKEN_NAME))
        : Optional.empty();
  }

  public ClientOptions createClientOptions() {
    return ClientOptions.create(getEndpoints())
        .withCredentials(
            findCredentialsDirectory().map(Credentials::load).orElse(Credentials.NONE));
  }

  public AdminClient createAdminClient() {
    return new AdminClient(createClientOptions().credentials());
  }

  public ClusterStatus fetchStatus() {
    return createAdminClient().fetchClusterStatus(getEndpoints());
  }

  /** Returns the addresses on which the nodes listen for each other. */
  public List<String> getPeerBindAddresses() {
    return mapNodes(nodeId -> formatAddress(getPeerPort(nodeId)));
  }

  /** Makes the nodes reach each other through proxies. Call this before the first start. */
  public void setPeerAddresses(List<String> proxyAddresses) {
    peerAddresses = List.copyOf(proxyAddresses);
  }

  /** Assigns the nodes to count zones in turn. Call this before the first start. */
  public void setZoneCount(int count) {
    zoneCount = count;
  }

  /** Sets, for each node ID, the words of a program that executes its JVM, such as taskset. */
  public void setLauncher(IntFunction<List<String>> newLauncher) {
    launcher = newLauncher;
  }

  /** Adds a node, which joins at the next start. Its peer address must be set before that. */
  public void addNode() {
    nodes.add(new NodeProcess(directory, nodes.size()));
    settings = settings.withNodeCount(nodes.size());
  }

  public NodeProcess getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  /** Starts the nodes that are down, waits for recovery and readiness, and returns their IDs. */
  public List<Integer> start(Duration timeout) throws IOException, InterruptedException {
    List<Integer> downNodeIds;
    // Concurrent starts would otherwise overwrite each other's process ID files.
    try (var lockFile = FileChannel.open(directory.resolve("cluster.lock"), CREATE, WRITE);
        var _ = lockFile.lock()) {
      // mutation operator-concurrent-start: delete statement
      checkStoredSettings();
      downNodeIds = listNodeIds().filter(id -> !getNode(id).isRunning()).boxed().toList();
      for (int nodeId : downNodeIds) {
        Ports.checkFree(settings.basePort() + nodeId);
        Ports.checkFree(getPeerPort(nodeId));
      }
      requestFoundingIfNew();
      Path temporaryFile = directory.resolve(SETTINGS_FILE + ".tmp");
      new JsonMapper().writerWithDefaultPrettyPrinter().writeValue(temporaryFile, settings);
      Files.move(temporaryFile, directory.resolve(SETTINGS_FILE), StandardCopyOption.ATOMIC_MOVE);
      for (int nodeId : downNodeIds) {
        if (!needsJoin(nodeId)) {
          startNode(nodeId);
        }
      }
      for (int nodeId : downNodeIds) {
        if (needsJoin(nodeId)) {
          joinNode(nodeId, timeout);
        }
      }
    }
    ClusterStatus status =
        waitUntil(
            current -> current.hasRecovered() && !awaitsReadiness(current, downNodeIds), timeout);
    for (int nodeId : downNodeIds) {
      // A founder without data asks only other founders for the map, and all may have left.
      if (isDecommissioned(status, nodeId) && !hasData(nodeId)) {
        getNode(nodeId).kill();
      }
    }
    return downNodeIds.stream().filter(nodeId -> !isDecommissioned(status, nodeId)).toList();
  }

  /**
   * Returns whether one of nodeIds has not been ready yet, as before its map is confirmed. Returns
   * false during a move or a problem, which can keep a node unready indefinitely.
   */
  private boolean awaitsReadiness(ClusterStatus status, List<Integer> nodeIds) {
    return status.problems().isEmpty()
        && status.listMovingGroups().isEmpty()
        && status.nodes().stream()
            .filter(
                node ->
                    nodeIds.contains(node.nodeId()) && node.state() == ClusterStatus.NodeState.UP)
            .map(node -> createAdminClient().fetchNodeStatus(node.address()))
            .anyMatch(nodeStatus -> nodeStatus.getReadyTimeMillis() == 0);
  }

  /** Starts the process of a node that is down, and does not wait for it. */
  public void startNode(int nodeId) throws IOException {
    long memoryBytes = NodeOptions.getMachineMemoryBytes() / settings.nodeCount();
    int coreCount = Math.max(2, Runtime.getRuntime().availableProcessors() / settings.nodeCount());
    List<String> jvmOptions = new ArrayList<>();
    // The node derives its default loop count, and the JVM its thread counts, from this.
    jvmOptions.add("-XX:ActiveProcessorCount=" + coreCount);
    // The nodes share the machine, so each heap grows only on demand.
    jvmOptions.add("-Xmx" + Math.clamp(memoryBytes / 4, 512 * MIB, 4096 * MIB) / MIB + "m");
    jvmOptions.addAll(NodeJvmOptions.mergeWithDefaults(settings.jvmOptions()));

    List<String> options = new ArrayList<>();
    options.add("--client-address=" + getEndpoints().get(nodeId));
    options.add("--peer-address=" + peerAddresses.get(nodeId));
    options.add("--peer-bind-address=" + getPeerBindAddresses().get(nodeId));
    if (usesJoin(nodeId)) {
      // A node that has yet to join would count against the cluster's majority of the addresses,
      // and a sole voter would wait for it.
      List<String> addresses =
          listNodeIds()
              .filter(
                  id ->
                      id != nodeId && (hasData(id) || (nodeId > 0 && id < settings.founderCount())))
              .mapToObj(peerAddresses::get)
              .toList();
      options.add("--join=" + String.join(",", addresses));
    } else {
      options.add("--peers=" + String.join(",", peerAddresses.subList(0, settings.founderCount())));
    }
    options.add("--machine-id=local-" + nodeId);
    if (zoneCount > 1) {
      options.add("--zone=zone-" + nodeId % zoneCount);
    }
    options.add("--shards=" + settings.shardCount());
    if (settings.nodeOptions().stream().noneMatch(o -> o.startsWith("--store-memory-mib"))) {
      options.add("--store-memory-mib=" + Math.clamp(memoryBytes / 8 / MIB, 64, 2048));
    }
    if (security.exists()) {
      options.add("--security-directory=" + security.getNodeDirectory(CERTIFICATE_NAME));
    }
    options.addAll(settings.nodeOptions());
    getNode(nodeId).start(launcher.apply(nodeId), jvmOptions, options);
  }

  /** Polls the status until condition holds. Fails early if a node that it started has exited. */
  public ClusterStatus waitUntil(Predicate<ClusterStatus> condition, Duration timeout)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      for (NodeProcess node : nodes) {
        node.checkNotFailed();
      }
      String problems;
      try {
        ClusterStatus status = fetchStatus();
        if (condition.test(status)) {
          return status;
        }
        problems = String.join(" ", status.problems());
      } catch (CommandException e) {
        problems = e.getMessage();
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new CommandException(
            "the cluster is not ready after %d s; the logs are in %s. %s"
                .formatted(timeout.toSeconds(), directory, problems));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Stops all nodes, and returns the IDs of those that were running. */
  public List<Integer> stop() throws IOException, InterruptedException {
    List<Integer> runningNodeIds =
        listNodeIds().filter(id -> getNode(id).isRunning()).boxed().toList();
    nodes.forEach(NodeProcess::requestStop);
    for (NodeProcess node : nodes) {
      node.waitForStop();
    }
    return runningNodeIds;
  }

  /** Sends SIGKILL to all nodes, and does not wait. */
  public void requestKill() {
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
  }

  /** Ends all nodes with SIGKILL. */
  public void kill() throws IOException, InterruptedException {
    for (NodeProcess node : nodes) {
      node.kill();
    }
  }

  /** Refuses settings that were derived before a concurrent start stored other ones. */
  private void checkStoredSettings() {
    Settings stored = readSettings(directory).orElse(settings);
    if (stored.nodeCount() > settings.nodeCount()
        || stored.founderCount() != settings.founderCount()
        || stored.shardCount() != settings.shardCount()
        || stored.basePort() != settings.basePort()) {
      throw new CommandException(
          ("another 'cluster start' has just stored --nodes %d, --shards %d and --base-port %d in"
                  + " %s; run this command again")
              .formatted(stored.nodeCount(), stored.shardCount(), stored.basePort(), directory));
    }
  }

  /** The request precedes the first SETTINGS_FILE, and node 0 deletes it when it has founded. */
  private void requestFoundingIfNew() throws IOException {
    Path founderDirectory = getNode(0).getDataDirectory();
    if (DataDirectory.hasFoundingRequest(founderDirectory)
        || listNodeIds().anyMatch(this::hasData)) {
      return;
    }
    // mutation operator-founding-once: replace condition with `true`
    if (!StrictFiles.exists(directory.resolve(SETTINGS_FILE))) {
      DataDirectory.requestFounding(founderDirectory);
    } else {
      throw new CommandException(
          ("%s has held a cluster, but the data directories of all its nodes are missing or empty;"
                  + " put them back, or delete %s to create a new, empty cluster")
              .formatted(directory, directory.resolve(SETTINGS_FILE)));
    }
  }

  private boolean hasData(int nodeId) {
    return DataDirectory.holdsNode(getNode(nodeId).getDataDirectory());
  }

  /** A single founder has no other address in --peers from which to fetch a lost map. */
  private boolean usesJoin(int nodeId) {
    return nodeId >= settings.founderCount()
        || (settings.founderCount() == 1 && listNodeIds().skip(1).anyMatch(this::hasData));
  }

  private boolean needsJoin(int nodeId) {
    return usesJoin(nodeId) && !hasData(nodeId);
  }

  /** Nodes join one at a time, so that the ID of each equals its index. */
  private void joinNode(int nodeId, Duration timeout) throws IOException, InterruptedException {
    if (!isDecommissioned(waitUntil(_ -> true, timeout), nodeId)) {
      startNode(nodeId);
      waitUntil(status -> status.nodes().size() > nodeId, timeout);
    }
  }

  private static boolean isDecommissioned(ClusterStatus status, int nodeId) {
    return nodeId < status.nodes().size()
        && status.getNode(nodeId).state() == ClusterStatus.NodeState.DECOMMISSIONED;
  }

  private int getPeerPort(int nodeId) {
    return settings.basePort() + Settings.getPeerPortOffset(settings.founderCount()) + nodeId;
  }

  private IntStream listNodeIds() {
    return IntStream.range(0, settings.nodeCount());
  }

  private <T> List<T> mapNodes(IntFunction<T> function) {
    return listNodeIds().mapToObj(function).toList();
  }

  private static String formatAddress(int port) {
    return Ports.HOST + ":" + port;
  }
}
