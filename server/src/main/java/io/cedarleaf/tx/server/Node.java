package io.cedarleaf.tx.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import com.google.common.io.Closer;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.MembershipCommand;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.server.bootstrap.DataDirectory;
import io.cedarleaf.tx.server.bootstrap.LogEndWitness;
import io.cedarleaf.tx.server.bootstrap.MetadataLoader;
import io.cedarleaf.tx.server.bootstrap.NativeLibraries;
import io.cedarleaf.tx.server.bootstrap.RollbackDetector;
import io.cedarleaf.tx.server.config.ConfigurationException;
import io.cedarleaf.tx.server.config.NodeConfig;
import io.cedarleaf.tx.server.cpu.CoreReservation;
import io.cedarleaf.tx.server.grpc.AdminRelay;
import io.cedarleaf.tx.server.grpc.AdminService;
import io.cedarleaf.tx.server.loop.NodeLoop;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.server.loop.context.SupersededException;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks;
import io.cedarleaf.tx.server.membership.CommandOutcome;
import io.cedarleaf.tx.server.monitoring.NodeMonitor;
import io.cedarleaf.tx.server.monitoring.RequestMetrics;
import io.cedarleaf.tx.server.proto.NodeMetadata;
import io.cedarleaf.tx.server.runtime.LoopGroup;
import io.cedarleaf.tx.server.runtime.MapStore;
import io.cedarleaf.tx.server.runtime.RequestDispatcher;
import io.cedarleaf.tx.server.security.NodeSecurity;
import io.cedarleaf.tx.server.transport.PeerSecurity;
import io.cedarleaf.tx.server.transport.PeerServer;
import io.cedarleaf.tx.server.warmup.WarmUp;
import io.cedarleaf.tx.storage.file.DiskDirectory;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.netty.util.internal.PlatformDependent;
import java.io.Closeable;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member of a cluster: its data directory, event loops, peer port and client port. */
public final class Node implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(Node.class);
  private static final int HANDOVER_TIMEOUT_SECONDS = 3;
  private static final int DECOMMISSION_POLL_SECONDS = 2;

  private final NodeConfig config;
  private final LoopOptions loopOptions;
  private final Duration warmUpDuration;
  private final Consumer<Throwable> fatalErrorHandler;
  private final Closer resources = Closer.create();
  private final RequestMetrics metrics = new RequestMetrics();
  private final NodeMemoryBudget budget =
      NodeMemoryBudget.createForProcess(
          Runtime.getRuntime().maxMemory(), PlatformDependent.maxDirectMemory());
  private final RequestDispatcher dispatcher = new RequestDispatcher(metrics, budget);
  private final AdminService admin;
  private final CountDownLatch decommissioned = new CountDownLatch(1);
  private @Nullable LoopGroup loops;
  private @Nullable MapStore mapStore;
  private @Nullable NodeMonitor monitor;
  private @Nullable WarmUp warmUp;

  private Node(
      NodeConfig config,
      LoopOptions loopOptions,
      Duration warmUpDuration,
      Consumer<Throwable> fatalErrorHandler) {
    this.warmUpDuration = warmUpDuration;
    this.config = config;
    this.loopOptions = loopOptions;
    this.fatalErrorHandler = fatalErrorHandler;
    admin = new AdminService(config.getNodeId());
  }

  /**
   * Starts a node. With a new data directory, blocks until its peers have agreed on a cluster map.
   *
   * @param warmUpDuration the longest time for the {@link WarmUp}, which runs after this returns
   * @param fatalErrorHandler must end the process; called from any thread after a storage failure
   *     or a violated invariant
   */
  public static Node start(
      NodeConfig config, Duration warmUpDuration, Consumer<Throwable> fatalErrorHandler)
      throws IOException, InterruptedException {
    return start(new Node(config, LoopOptions.DEFAULT, warmUpDuration, fatalErrorHandler));
  }

  /** Takes from loopOptions the settings that config does not have. Runs no warm-up. */
  public static Node start(
      NodeConfig config, LoopOptions loopOptions, Consumer<Throwable> fatalErrorHandler)
      throws IOException, InterruptedException {
    return start(new Node(config, loopOptions, Duration.ZERO, fatalErrorHandler));
  }

  private static Node start(Node node) throws IOException, InterruptedException {
    try {
      node.startComponents();
      return node;
    } catch (IOException | InterruptedException | RuntimeException e) {
      node.resources.close();
      throw e;
    }
  }

  /** Logs the commits that take at least threshold from now on. */
  public void logSlowCommits(Duration threshold) {
    metrics.getStageMetrics().getSlowCommitLogger().setThreshold(threshold);
  }

  /** Starts a {@link CoreReservation}. This must be the only node of its process. */
  public void reserveCores(boolean hasDedicatedCores) {
    LoopGroup loopGroup = requireNonNull(loops);
    var reservation =
        resources.register(
            new CoreReservation(
                loopGroup.getThreads().size(),
                hasDedicatedCores,
                this::isCodeCompiled,
                loopGroup::setCoreUsage));
    requireNonNull(mapStore).addListener(map -> reservation.updateMap(map, loopGroup.getNodeId()));
    requireNonNull(monitor).registerReservationMetric(reservation::isActive);
  }

  /**
   * Until this is true, the node reserves no core, since that would leave the compiler only idle
   * time. See journal/power-cut.md.
   */
  public boolean isCodeCompiled() {
    return requireNonNull(warmUp).isCodeCompiled();
  }

  /** Blocks until this node has learned that it is decommissioned. */
  public void waitForDecommission() throws InterruptedException {
    // A blocked disk never stores that map, so the loops are asked too.
    boolean isDecommissioned = false;
    while (!isDecommissioned) {
      isDecommissioned =
          decommissioned.await(DECOMMISSION_POLL_SECONDS, SECONDS)
              || requireNonNull(loops).queryLoops(NodeLoop::isDecommissioned).join().contains(true);
    }
  }

  /** Transfers every leadership to other nodes, then stops. */
  @Override
  public void close() throws IOException {
    admin.markStopping();
    if (loops != null) {
      loops.handOverLeadership().completeOnTimeout(null, HANDOVER_TIMEOUT_SECONDS, SECONDS).join();
    }
    resources.close();
    logger.info("Node {} stopped", requireNonNull(loops).getNodeId());
  }

  /** Stops at once, without a handover or a flush, as a crash of the process would. */
  public void halt() throws IOException {
    admin.markStopping();
    resources.close();
  }

  private void startComponents() throws IOException, InterruptedException {
    Path securityDirectory = config.securityDirectory();
    NodeSecurity security =
        securityDirectory == null
            ? null
            : resources.register(new NodeSecurity(securityDirectory, config.listAdvertisedHosts()));
    PeerSecurity peerSecurity = security == null ? PeerSecurity.NONE : security;
    DataDirectory directory = resources.register(new DataDirectory(config.dataDirectory()));
    Optional<Path> supersededMark = directory.findSupersededMark();
    // mutation founding-superseded-directory: replace condition with `false`
    if (supersededMark.isPresent()) {
      throw new SupersededException(supersededMark.get().toString());
    }
    var loader = new MetadataLoader(config, directory);
    int loopCount = loader.getLoopCount();
    admin.setFoundingAdvice(loader::describeFounding);

    var peerServer = new PeerServer(loader.createDescription(), peerSecurity);
    resources.register(peerServer::close);
    if (security != null) {
      admin.setSecurityErrors(security::listErrors);
      peerServer.startHandshakeProbes();
    }
    var monitor =
        new NodeMonitor(
            metrics, budget, admin::collectStatus, config.dataDirectory(), peerServer, security);
    this.monitor = monitor;
    peerServer.serveReports(monitor::collectReport);
    // A copy of a data directory must fail here, before it makes its source an old copy.
    // mutation rollback-failed-move-target: replace `this::probeClientAddress` with `() -> {}`
    // mutation rollback-failed-sibling: replace `this::probeClientAddress` with `() -> {}`
    bindEndpoint(config.client(), this::probeClientAddress);
    // Its classes take over a second to load, which overlaps the recovery and the elections.
    CompletableFuture<ClientServer> clientServer =
        CompletableFuture.supplyAsync(
            () -> startClientServer(security, loopCount, monitor, peerServer),
            task -> Thread.ofPlatform().name("client-server-start").start(task));
    resources.register(
        () -> clientServer.thenAccept(ClientServer::close).exceptionally(_ -> null).join());
    if (!DataDirectory.holdsNode(config.dataDirectory())) {
      // A node must not enter the cluster map with an address on which it cannot listen.
      waitForStart(clientServer);
      ReplicaMarks.markUnconfirmedMap(new DiskDirectory(directory.getMarkPath()));
    }
    bindEndpoint(config.peer(), () -> peerServer.bind(config.peer().resolveBindAddress()));

    NodeMetadata metadata =
        loader.obtainMetadata(
            peerServer::describePeer,
            peerServer::requestJoin,
            peerServer::waitForCallers,
            (map, nodeId) ->
                ReplicaMarks.markNewReplicas(
                    new DiskDirectory(directory.getMarkPath()), map, nodeId));
    var rollbackDetector =
        resources.register(
            new RollbackDetector(
                config.dataDirectory(), new DiskDirectory(directory.getMarkPath()), metadata));
    rollbackDetector.markReplicasIfRolledBack();
    // mutation rollback-failed-move-target: replace condition with `false`
    if (rollbackDetector.isMoveTarget()) {
      // A target that cannot listen for clients must leave the source of the move current.
      waitForStart(clientServer);
    }
    peerServer.publishMap(metadata.getClusterMap(), metadata.getNodeId());
    NativeLibraries.loadLibraries(config.dataDirectory());
    var maps = new MapStore(directory, loader, metadata);
    maps.addListener(map -> followMap(map, metadata.getNodeId(), peerServer));
    var loopGroup =
        resources.register(
            new LoopGroup(
                metadata,
                maps,
                directory,
                config,
                loopOptions,
                peerSecurity,
                metrics.getStageMetrics(),
                budget,
                error -> handleFatalError(directory, error)));
    loopGroup.start();
    loops = loopGroup;
    mapStore = maps;
    for (int loopIndex = 0; loopIndex < metadata.getLoopCount(); loopIndex++) {
      LogEndWitness witness = rollbackDetector.getLogEndWitness(loopIndex);
      // mutation rollback-log-end-witness: delete statement
      loopGroup.getThreads().get(loopIndex).attachLogEndWitness(witness);
    }
    // No frame and no request reaches a loop before the first increment.
    rollbackDetector.startCounting(
        maps::getMap, loopIndex -> loopGroup.getThreads().get(loopIndex).getDurableLogEnd());
    // mutation rollback-participation-detector: delete statement
    loopGroup.getThreads().forEach(thread -> thread.attachRollbackDetector(rollbackDetector));
    Duration trustDelay = config.automaticTrustDelay();
    if (trustDelay != null) {
      rollbackDetector.checkCounting("--trust-disk-after");
      loopGroup.getThreads().forEach(t -> t.runOnLoop(l -> l.enableAutomaticTrust(trustDelay)));
    }
    warmUp =
        resources.register(
            new WarmUp(config.dataDirectory(), loopGroup, budget, loopOptions, warmUpDuration));
    // Resources close in reverse order. No connection may move to a loop that has stopped.
    resources.register(peerServer::close);
    peerServer.acceptFrames(loopGroup.getThreads());
    peerServer.acceptJoins((node, callback) -> addNode(maps, loopGroup, node, callback));
    dispatcher.attachLoops(loopGroup.getThreads(), ShardMap.of(metadata.getClusterMap()));
    maps.addListener(map -> dispatcher.updateShardMap(ShardMap.of(map)));
    // Peers relay the status, which must say "starting" until the client port listens.
    waitForStart(clientServer);
    admin.attachLoops(loopGroup, peerServer);
    logger.info(
        "Node {} of cluster {} started with {} loops; clients connect to {}",
        metadata.getNodeId(),
        metadata.getClusterMap().getClusterId(),
        loopCount,
        config.client().advertisedAddress());
  }

  private void handleFatalError(DataDirectory directory, Throwable error) {
    try {
      if (error.getCause() instanceof SupersededException) {
        directory.markSuperseded();
      }
    } catch (IOException e) {
      logger.error("Cannot mark --data-directory {} as superseded", config.dataDirectory(), e);
    } finally {
      fatalErrorHandler.accept(error);
    }
  }

  /** Binds the client address without listening, and releases it. */
  private void probeClientAddress() throws IOException {
    try (var socket = new Socket()) {
      socket.setReuseAddress(true);
      socket.bind(config.client().resolveBindAddress());
    }
  }

  private ClientServer startClientServer(
      @Nullable NodeSecurity security, int loopCount, NodeMonitor monitor, PeerServer peerServer) {
    var relay = new AdminRelay(admin.bindService(), peerServer);
    peerServer.serveAdminCalls(relay::executeCall);
    var server =
        new ClientServer(
            config.client().resolveBindAddress(),
            security,
            loopCount,
            dispatcher,
            admin,
            relay,
            monitor,
            () -> peerServer.getPublishedMap());
    bindEndpoint(config.client(), server::start);
    return server;
  }

  private static void waitForStart(CompletableFuture<ClientServer> clientServer) {
    try {
      clientServer.join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw e;
    }
  }

  private static void addNode(
      MapStore maps, LoopGroup loopGroup, NodeDescriptor node, Consumer<CommandOutcome> callback) {
    try {
      maps.prepareForJoin();
    } catch (IOException e) {
      callback.accept(new CommandOutcome.Refused(String.valueOf(e.getMessage())));
      return;
    }
    loopGroup.changeMembership(MembershipCommand.newBuilder().setJoin(node).build(), callback);
  }

  private void followMap(ClusterMap map, int nodeId, PeerServer peerServer) {
    peerServer.publishMap(map, nodeId);
    if (map.getNodes(nodeId).getState() == MemberState.DECOMMISSIONED) {
      decommissioned.countDown();
    }
  }

  private interface BindAction {
    void bind() throws IOException;
  }

  private static void bindEndpoint(NodeConfig.Endpoint endpoint, BindAction action) {
    try {
      action.bind();
    } catch (IOException e) {
      throw new ConfigurationException(
          "cannot listen on %s: %s".formatted(endpoint.bindAddress(), e.getMessage()), e);
    }
  }
}
