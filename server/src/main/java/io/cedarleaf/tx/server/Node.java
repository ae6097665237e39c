package io.cedarleaf.tx.server;

import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.io.Closer;
import io.cedarleaf.tx.server.cluster.Bootstrap;
import io.cedarleaf.tx.server.cluster.ConfigurationException;
import io.cedarleaf.tx.server.cluster.DataDirectory;
import io.cedarleaf.tx.server.cluster.NodeConfig;
import io.cedarleaf.tx.server.proto.NodeMetadata;
import io.cedarleaf.tx.server.proto.PeerDescription;
import io.cedarleaf.tx.server.security.NodeSecurity;
import io.cedarleaf.tx.server.transport.PeerSecurity;
import io.cedarleaf.tx.server.transport.PeerServer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.NativeLibraryLoader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member of a cluster: its data directory, event loops, peer port and client port. */
public final class Node implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(Node.class);
  private static final int HANDOVER_TIMEOUT_SECONDS = 3;

  private final NodeConfig config;
  private final Consumer<Throwable> fatalErrorHandler;
  private final Closer resources = Closer.create();
  private final NodeMetrics metrics = new NodeMetrics();
  private final RequestDispatcher dispatcher = new RequestDispatcher(metrics);
  private final AdminService admin;
  private @Nullable LoopGroup loops;

  private Node(NodeConfig config, Consumer<Throwable> fatalErrorHandler) {
    this.config = config;
    this.fatalErrorHandler = fatalErrorHandler;
    admin = new AdminService(config.getNodeId());
  }

  /**
   * Starts a node. With a new data directory, blocks until its peers have agreed on a cluster map.
   *
   * @param fatalErrorHandler must end the process; called from any thread after a storage failure
   *     or a violated invariant
   */
  public static Node start(NodeConfig config, Consumer<Throwable> fatalErrorHandler)
      throws IOException, InterruptedException {
    var node = new Node(config, fatalErrorHandler);
    try {
      node.startComponents();
      return node;
    } catch (IOException | InterruptedException | RuntimeException e) {
      node.resources.close();
      throw e;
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
    logger.info("Node {} stopped", config.getNodeId());
  }

  private void startComponents() throws IOException, InterruptedException {
    Path securityDirectory = config.securityDirectory();
    NodeSecurity security =
        securityDirectory == null ? null : resources.register(new NodeSecurity(securityDirectory));
    PeerSecurity peerSecurity = security == null ? PeerSecurity.NONE : security;
    DataDirectory directory = resources.register(new DataDirectory(config.dataDirectory()));
    Optional<NodeMetadata> stored = directory.readMetadata();
    stored.ifPresent(this::checkMetadata);
    int loopCount = stored.map(NodeMetadata::getLoopCount).orElseGet(this::chooseLoopCount);

    var description =
        PeerDescription.newBuilder()
            .setNode(config.createDescriptor())
            .addAllPeerAddresses(config.peers());
    // A node that has a map must never answer that it has none.
    stored.ifPresent(metadata -> description.setClusterMap(metadata.getClusterMap()));
    var peerServer = new PeerServer(description.build(), peerSecurity);
    resources.register(peerServer::close);
    var clientServer =
        new ClientServer(
            config.client().resolveBindAddress(), security, loopCount, dispatcher, admin, metrics);
    resources.register(clientServer::close);
    listen(config.client(), clientServer::start);
    listen(config.peer(), () -> peerServer.bind(config.peer().resolveBindAddress()));

    NodeMetadata metadata =
        stored.isPresent() ? stored.get() : joinCluster(peerServer, directory, loopCount);
    // RocksDB would otherwise leave a copy of its library in /tmp after every crash.
    NativeLibraryLoader.getInstance()
        .loadLibrary(config.dataDirectory().toAbsolutePath().toString());
    var loopGroup =
        resources.register(
            new LoopGroup(
                metadata, directory, config.storeMemoryBytes(), peerSecurity, fatalErrorHandler));
    loopGroup.start();
    loops = loopGroup;
    // Resources close in reverse order. No connection may move to a loop that has stopped.
    resources.register(peerServer::close);
    peerServer.acceptFrames(loopGroup.getThreads());
    dispatcher.attachLoops(loopGroup.getThreads(), metadata.getClusterMap().getShardsCount());
    admin.attachLoops(loopGroup);
    logger.info(
        "Node {} of cluster {} started with {} loops; clients connect to {}",
        config.getNodeId(),
        metadata.getClusterMap().getClusterId(),
        loopCount,
        config.client().advertisedAddress());
  }

  private NodeMetadata joinCluster(PeerServer peerServer, DataDirectory directory, int loopCount)
      throws IOException, InterruptedException {
    var bootstrap = new Bootstrap(config, id -> peerServer.describePeer(config.peers().get(id)));
    NodeMetadata metadata =
        NodeMetadata.newBuilder()
            .setNodeId(config.getNodeId())
            .setLoopCount(loopCount)
            .setClusterMap(bootstrap.obtainMap())
            .build();
    checkMetadata(metadata);
    directory.writeMetadata(metadata);
    peerServer.publishMap(metadata.getClusterMap());
    return metadata;
  }

  private void checkMetadata(NodeMetadata metadata) {
    NodeConfig.checkOption(
        "--peer-address",
        config.peer().advertisedAddress(),
        metadata.getClusterMap().getNodes(metadata.getNodeId()).getPeerAddress());
    NodeConfig.checkOption("--loops", config.loopCount(), metadata.getLoopCount());
    config.checkAgainst(metadata.getClusterMap());
  }

  private int chooseLoopCount() {
    return requireNonNullElseGet(
        config.loopCount(),
        () -> NodeConfig.computeDefaultLoopCount(Runtime.getRuntime().availableProcessors()));
  }

  private interface BindAction {
    void bind() throws IOException;
  }

  private static void listen(NodeConfig.Endpoint endpoint, BindAction action) {
    try {
      action.bind();
    } catch (IOException e) {
      throw new ConfigurationException(
          "cannot listen on %s: %s".formatted(endpoint.bindAddress(), e.getMessage()), e);
    }
  }
}
