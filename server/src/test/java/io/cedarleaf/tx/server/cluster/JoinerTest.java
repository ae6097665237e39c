package io.cedarleaf.tx.server.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.server.proto.PeerDescription;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class JoinerTest {
  private static final long NONCE = 7;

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

  private static PeerDescription createDescription(ClusterMap map) {
    return PeerDescription.newBuilder().setClusterMap(map).build();
  }

  private static NodeConfig createJoinConfig(NodeConfig founder, String joinAddress) {
    return new NodeConfig(
        Path.of("unused"),
        founder.client(),
        founder.peer(),
        List.of(),
        List.of(joinAddress),
        founder.zone(),
        founder.machineId(),
        /* shardCount= */ null,
        /* loopCount= */ null,
        founder.storeMemoryBytes(),
        founder.maxFrameRate(),
        founder.scrub(),
        /* securityDirectory= */ null,
        /* insecure= */ false);
  }
}
