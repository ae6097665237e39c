package io.cedarleaf.tx.server.bootstrap;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.server.config.ConfigurationException;
import io.cedarleaf.tx.server.config.NodeConfig;
import io.cedarleaf.tx.server.membership.Placement;
import io.cedarleaf.tx.server.proto.PeerDescription;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JoinerTest {
  private static final long NONCE = 7;

  @TempDir private Path volume;
  private @Nullable String clusterId;
  private final List<String> joinedAddresses = new ArrayList<>();

  /** Node 0 has missed the decommission of node 2, at whose address an empty node starts. */
  @Test
  void joinsUnderANewIdDespiteAnOutdatedPeer() throws InterruptedException {
    ClusterMap outdatedMap = BootstrapTest.EXISTING_MAP;
    ClusterMap.Builder currentMap = outdatedMap.toBuilder().setVersion(9);
    currentMap.getNodesBuilder(2).setState(MemberState.DECOMMISSIONED);
    String outdatedAddress = outdatedMap.getNodes(0).getPeerAddress();
    NodeConfig config = createJoinConfig(BootstrapTest.createConfig(2), outdatedAddress);
    int newId = outdatedMap.getNodesCount();

    ClusterMap map =
        new Joiner(
                config,
                NONCE,
                address ->
                    completedFuture(
                        createDescription(
                            address.equals(outdatedAddress) ? outdatedMap : currentMap.build())),
                (_, node) ->
                    completedFuture(
                        createDescription(
                            currentMap.addNodes(node.toBuilder().setNodeId(newId)).build())))
            .obtainMap();

    assertThat(Joiner.findNodeId(map, config)).contains(newId);
    assertThat(map.getNodes(newId).getFoundingNonce()).isEqualTo(NONCE);
  }

  /** With three nodes, the foreign map lists the joiner's address too. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  @DetectsMutation(
      name = "founding-join-single-cluster",
      rule = "A node joins no cluster while its --join addresses answer for two.")
  void refusesAddressesOfTwoClusters(int foreignNodeCount) {
    assertThatThrownBy(
            () -> joinBesideForeignCluster(foreignNodeCount, /* isMemberRunning= */ true))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("--join", "foreign", BootstrapTest.EXISTING_MAP.getClusterId());
  }

  @Test
  @DetectsMutation(
      name = "founding-join-majority",
      rule = "An empty node enters no cluster that has at most half of its listed addresses.")
  void joinsNoForeignClusterWhileItsOwnIsDown() {
    assertThat(joinBesideForeignCluster(1, /* isMemberRunning= */ false)).isEmpty();
    assertThat(joinedAddresses).isEmpty();
  }

  @Test
  void joinsOnlyTheClusterOfItsOption() {
    clusterId = BootstrapTest.EXISTING_MAP.getClusterId();
    assertThat(joinBesideForeignCluster(2, /* isMemberRunning= */ false)).isEmpty();
    assertThat(joinBesideForeignCluster(2, /* isMemberRunning= */ true))
        .contains(BootstrapTest.EXISTING_MAP);
    assertThat(joinedAddresses).isEmpty();
  }

  /** The limit that the fault model in docs/guarantees.md states. */
  @Test
  void newMachineJoinsAForeignClusterThatHasMostAddresses() {
    assertThat(joinBesideForeignCluster(2, /* isMemberRunning= */ false))
        .map(ClusterMap::getClusterId)
        .contains("foreign");
  }

  @Test
  void usedMachineJoinsAnotherClusterOnlyByItsId() {
    new LastClusterRecord(createJoinConfig(BootstrapTest.createConfig(2), "127.0.0.1:11"))
        .writeClusterId("existing");
    assertThatThrownBy(() -> joinBesideForeignCluster(2, /* isMemberRunning= */ false))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("foreign", "was in cluster existing", "--cluster-id");
    assertThat(joinedAddresses).isEmpty();

    clusterId = "foreign";
    assertThat(joinBesideForeignCluster(2, /* isMemberRunning= */ false)).isPresent();
  }

  /** Node 2 has an empty disk, and another cluster has reused the first of its two addresses. */
  private Optional<ClusterMap> joinBesideForeignCluster(
      int foreignNodeCount, boolean isMemberRunning) {
    ClusterMap ownMap = BootstrapTest.EXISTING_MAP;
    ClusterMap foreignMap =
        Placement.createMap("foreign", ownMap.getNodesList().subList(0, foreignNodeCount), 8);
    String reusedAddress = ownMap.getNodes(0).getPeerAddress();
    return new Joiner(
            createJoinConfig(
                BootstrapTest.createConfig(2), reusedAddress, ownMap.getNodes(1).getPeerAddress()),
            NONCE,
            address -> {
              if (address.equals(reusedAddress)) {
                return completedFuture(createDescription(foreignMap));
              }
              return isMemberRunning
                  ? completedFuture(createDescription(ownMap))
                  : failedFuture(new IOException("connection refused"));
            },
            (address, node) -> {
              joinedAddresses.add(address);
              var addedNode = node.toBuilder().setNodeId(foreignNodeCount);
              return completedFuture(
                  createDescription(foreignMap.toBuilder().addNodes(addedNode).build()));
            })
        .tryJoin(0);
  }

  private static PeerDescription createDescription(ClusterMap map) {
    return PeerDescription.newBuilder().setClusterMap(map).build();
  }

  private NodeConfig createJoinConfig(NodeConfig founder, String... joinAddresses) {
    return new NodeConfig(
        volume.resolve("data"),
        founder.client(),
        founder.peer(),
        List.of(),
        List.of(joinAddresses),
        clusterId,
        founder.zone(),
        founder.machineId(),
        /* shardCount= */ null,
        /* loopCount= */ null,
        founder.storeMemoryBytes(),
        founder.maxFrameRate(),
        founder.scrub(),
        /* automaticTrustDelay= */ null,
        /* securityDirectory= */ null,
        /* insecure= */ false);
  }
}
