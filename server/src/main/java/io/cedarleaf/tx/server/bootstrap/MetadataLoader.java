package io.cedarleaf.tx.server.bootstrap;

import static java.util.Objects.requireNonNullElseGet;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.server.config.NodeConfig;
import io.cedarleaf.tx.server.loop.context.Release;
import io.cedarleaf.tx.server.membership.Upgrades;
import io.cedarleaf.tx.server.proto.NodeMetadata;
import io.cedarleaf.tx.server.proto.PeerDescription;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides with which node ID and cluster map a node starts, from its disk, options and peers. */
public final class MetadataLoader {
  /** Prepares the replicas of the data directory with which a node has founded or joined. */
  public interface FounderInitializer {
    void initializeReplicas(ClusterMap map, int nodeId) throws IOException;
  }

  private static final Logger logger = LoggerFactory.getLogger(MetadataLoader.class);

  private final NodeConfig config;
  private final DataDirectory directory;
  private final Optional<NodeMetadata> stored;
  private final Optional<NodeIdentity> identity;
  private final long foundingNonce;
  private final boolean isRehearsal;

  /** Throws if config contradicts the stored metadata. */
  public MetadataLoader(NodeConfig config, DataDirectory directory) throws IOException {
    this.config = config;
    this.directory = directory;
    stored = directory.readMetadata();
    if (stored.isPresent()) {
      checkMetadata(stored.get());
      UpgradeCheck.checkLogs(config.dataDirectory(), stored.get());
    }
    isRehearsal = RollbackDetector.isRehearsalCopy(config.dataDirectory());
    identity = directory.readIdentity();
    foundingNonce = identity.isEmpty() ? directory.obtainFoundingNonce() : 0;
  }

  /**
   * Must succeed before a sole voter accepts a join, and before it uses map. Does nothing on any
   * other node.
   */
  public void recordGrowth(ClusterMap map, int nodeId) throws IOException {
    if (StoredMapCheck.isSoleVoter(map, nodeId)) {
      writeGrowthRecord(map, nodeId);
    }
  }

  /**
   * Call it once map is durable, and before it is used. Keeps a single founder's record current
   * after the growth too, since the first joiners may leave. Does nothing on any other node.
   */
  public void recordStoredMap(ClusterMap map, int nodeId) throws IOException {
    GrowthRecord growth = openGrowthRecord(map, nodeId);
    List<String> addresses = StoredMapCheck.listPeerAddresses(map, nodeId);
    if (!mayBeSingleFounder(nodeId) || addresses.isEmpty()) {
      return;
    }
    try {
      if (map.getVersion() >= growth.readMapVersion()) {
        growth.writeAddresses(addresses, map.getVersion());
      }
    } catch (IOException e) {
      if (StoredMapCheck.isSoleVoter(map, nodeId)) {
        throw e;
      }
      logger.warn(e.getMessage());
    }
  }

  /** Returns whether this process is the first of its node to use a map. */
  public boolean isFirstStart(NodeMetadata metadata) {
    NodeDescriptor node = metadata.getClusterMap().getNodes(metadata.getNodeId());
    // mutation founding-nonce: replace `node.getFoundingNonce() == foundingNonce` with
    // `node.getFoundingNonce() != 0`
    return identity.isEmpty() && node.getFoundingNonce() == foundingNonce;
  }

  public int getLoopCount() {
    return identity.map(NodeIdentity::loopCount).orElseGet(this::chooseLoopCount);
  }

  /** Returns what the node first answers its peers. One that has a map must never deny that. */
  public PeerDescription createDescription() {
    var description = Bootstrap.createDescription(config, foundingNonce).toBuilder();
    stored.ifPresent(
        known ->
            description
                .setNode(known.getClusterMap().getNodes(known.getNodeId()))
                .setClusterMap(known.getClusterMap()));
    return description.build();
  }

  /** Returns what {@link Bootstrap} waits for, or the empty string if it does not. Thread-safe. */
  public String describeFounding() {
    if (!config.joinAddresses().isEmpty() || DataDirectory.holdsNode(config.dataDirectory())) {
      return "";
    }
    String problem =
        "--data-directory %s holds no cluster. If its disk is missing, mount it. "
            .formatted(config.dataDirectory());
    if (config.getNodeId() != 0) {
      return problem
          + ("To create a new cluster, run 'cedartx node init' on the first of --peers, %s, with"
                  + " that node's --data-directory; it has no effect on any other node")
              .formatted(config.peers().getFirst());
    }
    return directory.isFoundingRequested()
        ? "it creates the cluster once all of --peers have answered; its log names the others"
        : problem
            + "To create a new cluster, run 'cedartx node init --data-directory %s' on its machine"
                .formatted(config.dataDirectory());
  }

  /** Blocks until the metadata is durable. The functions are those of {@link Joiner}. */
  public NodeMetadata obtainMetadata(
      Function<String, CompletableFuture<PeerDescription>> describePeer,
      BiFunction<String, NodeDescriptor, CompletableFuture<PeerDescription>> requestJoin,
      FounderInitializer founderInitializer)
      throws IOException, InterruptedException {
    return obtainMetadata(describePeer, requestJoin, Set::of, founderInitializer);
  }

  /** Before a sole voter starts, it also asks the nodes at callerAddresses, which may block. */
  public NodeMetadata obtainMetadata(
      Function<String, CompletableFuture<PeerDescription>> describePeer,
      BiFunction<String, NodeDescriptor, CompletableFuture<PeerDescription>> requestJoin,
      Supplier<Set<String>> callerAddresses,
      FounderInitializer founderInitializer)
      throws IOException, InterruptedException {
    ClusterMap map;
    int nodeId;
    if (identity.isPresent()) {
      var check = new StoredMapCheck(config, identity.get(), describePeer);
      ClusterMap storedMap = stored.map(NodeMetadata::getClusterMap).orElse(null);
      map =
          storedMap == null
              ? check.recoverMap()
              : check.verifyMap(
                  storedMap, openGrowthRecord(storedMap, identity.get().nodeId()), callerAddresses);
      nodeId = identity.get().nodeId();
    } else if (config.joinAddresses().isEmpty()) {
      map =
          new Bootstrap(
                  config,
                  foundingNonce,
                  directory::isFoundingRequested,
                  id -> describePeer.apply(config.peers().get(id)))
              .obtainMap();
      nodeId = config.getNodeId();
    } else {
      map = new Joiner(config, foundingNonce, describePeer, requestJoin).obtainMap();
      nodeId = Joiner.findNodeId(map, config).orElseThrow();
    }
    NodeMetadata metadata =
        NodeMetadata.newBuilder()
            .setNodeId(nodeId)
            .setLoopCount(getLoopCount())
            .setClusterMap(map)
            .build();
    checkMetadata(metadata);
    if (isFirstStart(metadata)) {
      founderInitializer.initializeReplicas(map, nodeId);
    }
    metadata = metadata.toBuilder().addAllGrowthFiles(refreshGrowthRecord(map, nodeId)).build();
    directory.writeMetadata(metadata);
    new LastClusterRecord(config).writeClusterId(map.getClusterId());
    recordStoredMap(map, nodeId);
    directory.finishFounding();
    return metadata;
  }

  /** Returns the files of the growth record, or none if this node was never a single founder. */
  private List<String> refreshGrowthRecord(ClusterMap map, int nodeId) throws IOException {
    if (StoredMapCheck.isSoleVoter(map, nodeId)) {
      writeGrowthRecord(map, nodeId);
    } else if (mayBeSingleFounder(nodeId)) {
      // A copy in format version 1 names no file, and finds only the one at the current location.
      try {
        writeGrowthRecord(map, nodeId);
      } catch (IOException e) {
        logger.warn(e.getMessage());
      }
    } else {
      return List.of();
    }
    return openGrowthRecord(map, nodeId).listOwnFiles().stream().map(Path::toString).toList();
  }

  private void writeGrowthRecord(ClusterMap map, int nodeId) throws IOException {
    GrowthRecord growth = openGrowthRecord(map, nodeId);
    long recordedVersion = growth.readMapVersion();
    growth.writeAddresses(
        map.getVersion() < recordedVersion
            ? growth.readAddresses()
            : StoredMapCheck.listPeerAddresses(map, nodeId),
        recordedVersion);
  }

  private boolean mayBeSingleFounder(int nodeId) {
    return nodeId == 0 && config.peers().size() <= 1;
  }

  private GrowthRecord openGrowthRecord(ClusterMap map, int nodeId) {
    List<String> files =
        stored.<List<String>>map(NodeMetadata::getGrowthFilesList).orElse(List.of());
    return new GrowthRecord(config.dataDirectory(), map.getClusterId(), nodeId, files, isRehearsal);
  }

  private void checkMetadata(NodeMetadata metadata) {
    NodeConfig.checkOption("--loops", config.loopCount(), metadata.getLoopCount());
    ClusterMap map = metadata.getClusterMap();
    // mutation upgrade-obtained-map: delete statement
    Upgrades.checkCompatibility(Release.CURRENT.getSupportedVersions(), map);
    config.checkAgainst(map, metadata.getNodeId());
    if (map.getNodes(metadata.getNodeId()).getState() == MemberState.DECOMMISSIONED) {
      throw new DecommissionedException();
    }
  }

  private int chooseLoopCount() {
    return requireNonNullElseGet(
        config.loopCount(),
        () -> config.computeDefaultLoopCount(Runtime.getRuntime().availableProcessors()));
  }
}
