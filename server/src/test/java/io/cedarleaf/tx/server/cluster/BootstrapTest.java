package io.cedarleaf.tx.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.server.proto.PeerDescription;
import java.net.ConnectException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BootstrapTest {
  private static final List<String> PEERS = List.of("127.0.0.1:11", "127.0.0.1:12", "127.0.0.1:13");
  private static final ClusterMap EXISTING_MAP =
      Placement.createMap(
          "existing",
          IntStream.range(0, 3).mapToObj(id -> createConfig(id).createDescriptor()).toList(),
          8);

  private final Map<Integer, PeerDescription.Builder> runningPeers = new HashMap<>();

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
    Bootstrap bootstrap = createBootstrap(0);
    startPeer(1);
    assertThat(bootstrap.runRound()).isEmpty();
    startPeer(2).setClusterMap(EXISTING_MAP);
    assertThat(bootstrap.runRound()).contains(EXISTING_MAP);
  }

  @Test
  void wipedNodeRejoinsWhileFirstNodeIsDown() throws InterruptedException {
    startPeer(1).setClusterMap(EXISTING_MAP);
    assertThat(createBootstrap(2).obtainMap()).isEqualTo(EXISTING_MAP);
  }

  @Test
  void refusesDifferentPeerList() {
    startPeer(1).clearPeerAddresses().addAllPeerAddresses(PEERS.reversed());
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
    var description =
        PeerDescription.newBuilder()
            .setNode(createConfig(nodeId).createDescriptor())
            .addAllPeerAddresses(PEERS);
    runningPeers.put(nodeId, description);
    return description;
  }

  private Bootstrap createBootstrap(int nodeId) {
    return new Bootstrap(
        createConfig(nodeId),
        id ->
            runningPeers.containsKey(id)
                ? CompletableFuture.completedFuture(runningPeers.get(id).build())
                : CompletableFuture.failedFuture(new ConnectException()));
  }

  private static NodeConfig createConfig(int nodeId) {
    String client = "127.0.0.1:" + (nodeId + 1);
    return new NodeConfig(
        Path.of("unused"),
        new NodeConfig.Endpoint(client, client),
        new NodeConfig.Endpoint(PEERS.get(nodeId), PEERS.get(nodeId)),
        PEERS,
        List.of(),
        "east",
        "machine-" + nodeId,
        8,
        null,
        64 << 20,
        /* securityDirectory= */ null,
        /* insecure= */ false);
  }
}
