package io.cedarleaf.tx.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.server.config.ConfigurationException;
import io.cedarleaf.tx.server.config.NodeConfig;
import io.cedarleaf.tx.server.membership.Placement;
import io.cedarleaf.tx.server.proto.PeerDescription;
import io.cedarleaf.tx.storage.scrub.ScrubOptions;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.net.ConnectException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BootstrapTest {
  private static final long WIPED_NONCE = 7;
  static final List<String> PEERS = List.of("127.0.0.1:11", "127.0.0.1:12", "127.0.0.1:13");
  static final ClusterMap EXISTING_MAP =
      Placement.createMap(
          "existing",
          IntStream.range(0, 3).mapToObj(id -> createConfig(id).createDescriptor()).toList(),
          8);

  private final Map<Integer, PeerDescription.Builder> runningPeers = new HashMap<>();
  private boolean isFoundingRequested = true;
  @TempDir private Path volume;

  @Test
  @DetectsMutation(name = "founding-request", rule = "Node 0 creates a cluster only on request.")
  void createsMapOnlyFromAnswersAfterTheRequest() {
    isFoundingRequested = false;
    Bootstrap bootstrap = createBootstrap(0);
    startPeer(1);
    startPeer(2);
    for (int round = 0; round < 5; round++) {
      assertThat(bootstrap.runRound()).isEmpty();
    }
    startPeer(2).getNodeBuilder().setFoundingNonce(7);
    isFoundingRequested = true;
    assertThat(bootstrap.runRound().orElseThrow().getNodes(2).getFoundingNonce()).isEqualTo(7);
  }

  @Test
  void wipedFirstNodeAdoptsMapWithoutARequest() throws InterruptedException {
    isFoundingRequested = false;
    startPeer(2).setClusterMap(EXISTING_MAP);
    assertThat(createWipedBootstrap(0, null).obtainMap()).isEqualTo(EXISTING_MAP);
  }

  @Test
  void wipedNodeAdoptsNoMapOfAForeignCluster() {
    startPeer(0).setClusterMap(EXISTING_MAP.toBuilder().setClusterId("foreign"));
    startPeer(2).setClusterMap(EXISTING_MAP);

    assertThatThrownBy(createWipedBootstrap(1, null)::runRound)
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("--peers", "foreign", "existing", "--cluster-id");
    assertThat(createWipedBootstrap(1, "existing").runRound()).contains(EXISTING_MAP);
  }

  /** A retired cluster had the same --peers, so its map lists the silent ones. */
  @Test
  void wipedNodeAdoptsNoForeignMapWhileItsOwnClusterIsDown() {
    new LastClusterRecord(createWipedConfig(1, null)).writeClusterId("existing");
    startPeer(0).setClusterMap(EXISTING_MAP.toBuilder().setClusterId("foreign"));

    assertThatThrownBy(createWipedBootstrap(1, null)::runRound)
        .hasMessageContainingAll("foreign", "was in cluster existing", "--cluster-id");
    assertThat(createWipedBootstrap(1, "existing").runRound()).isEmpty();
    startPeer(0).setClusterMap(EXISTING_MAP);
    assertThat(createWipedBootstrap(1, null).runRound()).contains(EXISTING_MAP);
  }

  @Test
  void usedMachineFoundsANewCluster() {
    new LastClusterRecord(createWipedConfig(1, null)).writeClusterId("retired");
    ClusterMap.Builder map = EXISTING_MAP.toBuilder();
    map.getNodesBuilder(1).setFoundingNonce(WIPED_NONCE);
    startPeer(0).setClusterMap(map);
    assertThat(createWipedBootstrap(1, null).runRound()).contains(map.build());
  }

  @Test
  void createsNoClusterUnderAClusterId() {
    startPeer(1);
    startPeer(2);
    assertThatThrownBy(createWipedBootstrap(0, "existing")::runRound)
        .hasMessageContainingAll("--cluster-id", "node init");
  }

  @Test
  void firstNodeCreatesMapOnlyAfterAllAnswered() {
    Bootstrap bootstrap = createBootstrap(0);
    startPeer(1);
    assertThat(bootstrap.runRound()).isEmpty();
    startPeer(2);
    ClusterMap map = bootstrap.runRound().orElseThrow();
    assertThat(map.getNodesList()).isEqualTo(EXISTING_MAP.getNodesList());
    assertThat(map.getShardsCount()).isEqualTo(8);
  }

  @Test
  void firstNodeCreatesNoMapWithABlankZone() {
    startPeer(1);
    startPeer(2).getNodeBuilder().setZone("");
    assertThatThrownBy(createBootstrap(0)::runRound)
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll(PEERS.get(2), "--zone");
  }

  @Test
  void otherNodesNeverCreateMap() {
    Bootstrap bootstrap = createBootstrap(1);
    startPeer(0);
    startPeer(2);
    for (int round = 0; round < 5; round++) {
      assertThat(bootstrap.runRound()).isEmpty();
    }
  }

  @Test
  void wipedFirstNodeWaitsForTheOnlyPeerWithMap() {
    Bootstrap bootstrap = createWipedBootstrap(0, null);
    startPeer(1);
    assertThat(bootstrap.runRound()).isEmpty();
    startPeer(2).setClusterMap(EXISTING_MAP);
    assertThat(bootstrap.runRound()).contains(EXISTING_MAP);
  }

  @Test
  void wipedNodeRejoinsWhileFirstNodeIsDown() throws InterruptedException {
    startPeer(1).setClusterMap(EXISTING_MAP);
    assertThat(createWipedBootstrap(2, null).obtainMap()).isEqualTo(EXISTING_MAP);
  }

  /** The nodes start in random order over 30 s, and a round stands for 100 ms. */
  @Test
  void formsAThousandNodesWithBoundedLoadOnEach() {
    int nodeCount = 1_000;
    List<String> peers =
        IntStream.range(0, nodeCount).mapToObj(id -> "127.0.0.1:" + (2_000 + id)).toList();
    int[] startRounds = new Random(1).ints(nodeCount, 0, 300).toArray();
    int[] requestCounts = new int[nodeCount];
    Map<Integer, Bootstrap> waitingNodes = new TreeMap<>();
    int roundCount = 450;
    for (int round = 0; round < roundCount; round++) {
      for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
        if (startRounds[nodeId] == round) {
          NodeConfig config = createConfig(peers, nodeId);
          runningPeers.put(nodeId, Bootstrap.createDescription(config, 0).toBuilder());
          waitingNodes.put(
              nodeId,
              new Bootstrap(
                  config,
                  0,
                  () -> true,
                  id -> {
                    requestCounts[id]++;
                    return describePeer(id);
                  }));
        }
        Bootstrap bootstrap = waitingNodes.get(nodeId);
        Optional<ClusterMap> map = bootstrap == null ? Optional.empty() : bootstrap.runRound();
        if (map.isPresent()) {
          runningPeers.get(nodeId).setClusterMap(map.get());
          waitingNodes.remove(nodeId);
        }
      }
    }
    assertThat(waitingNodes).isEmpty();
    assertThat(
            runningPeers.values().stream()
                .map(peer -> peer.getClusterMap().getClusterId())
                .distinct())
        .hasSize(1);
    assertThat(IntStream.of(requestCounts).max().orElseThrow()).isLessThan(roundCount);
  }

  @Test
  void refusesDifferentPeerList() {
    runningPeers.put(
        1, Bootstrap.createDescription(createConfig(PEERS.reversed(), 1), 0).toBuilder());
    assertThatThrownBy(createBootstrap(0)::runRound).hasMessageContaining("--peers is");
  }

  @Test
  void namesOptionThatContradictsMap() {
    ClusterMap.Builder map = EXISTING_MAP.toBuilder();
    createConfig(1).checkAgainst(map.build(), 1);
    map.removeShards(0);
    assertThatThrownBy(() -> createConfig(1).checkAgainst(map.build(), 1))
        .hasMessageContaining("--shards is 8, but it was fixed as 7");
    map.getNodesBuilder(1).setZone("west");
    assertThatThrownBy(() -> createConfig(1).checkAgainst(map.build(), 1))
        .hasMessageContaining("--zone is east, but it was fixed as west");
  }

  private PeerDescription.Builder startPeer(int nodeId) {
    var description = Bootstrap.createDescription(createConfig(nodeId), 0).toBuilder();
    runningPeers.put(nodeId, description);
    return description;
  }

  private Bootstrap createBootstrap(int nodeId) {
    return new Bootstrap(createConfig(nodeId), 0, () -> isFoundingRequested, this::describePeer);
  }

  private Bootstrap createWipedBootstrap(int nodeId, @Nullable String clusterId) {
    return new Bootstrap(
        createWipedConfig(nodeId, clusterId),
        WIPED_NONCE,
        () -> isFoundingRequested,
        this::describePeer);
  }

  private NodeConfig createWipedConfig(int nodeId, @Nullable String clusterId) {
    return createConfig(volume.resolve("data"), PEERS, nodeId, clusterId);
  }

  private CompletableFuture<PeerDescription> describePeer(int nodeId) {
    return runningPeers.containsKey(nodeId)
        ? CompletableFuture.completedFuture(runningPeers.get(nodeId).build())
        : CompletableFuture.failedFuture(new ConnectException());
  }

  static NodeConfig createConfig(int nodeId) {
    return createConfig(PEERS, nodeId);
  }

  private static NodeConfig createConfig(List<String> peers, int nodeId) {
    return createConfig(Path.of("unused"), peers, nodeId);
  }

  static NodeConfig createConfig(Path dataDirectory, List<String> peers, int nodeId) {
    return createConfig(dataDirectory, peers, nodeId, /* clusterId= */ null);
  }

  static NodeConfig createConfig(
      Path dataDirectory, List<String> peers, int nodeId, @Nullable String clusterId) {
    String client = "127.0.0.1:" + (nodeId + 1);
    return new NodeConfig(
        dataDirectory,
        new NodeConfig.Endpoint(client, client),
        new NodeConfig.Endpoint(peers.get(nodeId), peers.get(nodeId)),
        peers,
        List.of(),
        clusterId,
        "east",
        "machine-" + nodeId,
        8,
        null,
        64 << 20,
        NodeConfig.DEFAULT_FRAME_RATE_PER_CORE,
        ScrubOptions.DEFAULT,
        /* automaticTrustDelay= */ null,
        /* securityDirectory= */ null,
        /* insecure= */ false);
  }
}
