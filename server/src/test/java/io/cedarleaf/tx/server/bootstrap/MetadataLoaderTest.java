package io.cedarleaf.tx.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterators;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.server.config.NodeConfig;
import io.cedarleaf.tx.server.membership.UnsupportedVersionException;
import io.cedarleaf.tx.server.membership.Upgrades;
import io.cedarleaf.tx.server.proto.NodeMetadata;
import io.cedarleaf.tx.server.proto.PeerDescription;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataLoaderTest {
  private Path path;
  private @Nullable String clusterId;
  private int initializationCount;

  @BeforeEach
  void chooseDataDirectory(@TempDir Path volume) {
    path = volume.resolve("data");
  }

  @Test
  @DetectsMutation(
      name = "founding-last-cluster",
      rule = "A used machine enters another cluster only with --cluster-id.")
  void replacedDiskEntersAnotherClusterOnlyByItsId() throws Exception {
    ClusterMap otherMap = BootstrapTest.EXISTING_MAP.toBuilder().setClusterId("other").build();
    startNode(path, BootstrapTest.EXISTING_MAP);
    assertThatThrownBy(() -> startNode(path.resolveSibling("second"), otherMap))
        .hasMessageContaining("was in cluster existing");

    clusterId = "other";
    assertThatThrownBy(() -> startNode(path, otherMap))
        .hasMessageContaining("--cluster-id is other");
    startNode(path.resolveSibling("second"), otherMap);
    clusterId = null;
    assertThat(startNode(path.resolveSibling("third"), otherMap)).isEqualTo(otherMap);
  }

  @Test
  @DetectsMutation(
      name = "founding-nonce",
      rule = "Only the data directory that took part in the founding starts with new replicas.")
  void initializesReplicasOnceAndOnlyOnTheFoundingDisk() throws Exception {
    ClusterMap.Builder firstMap = BootstrapTest.EXISTING_MAP.toBuilder();
    try (var directory = new DataDirectory(path)) {
      firstMap.setNodes(
          1, new MetadataLoader(createConfig(path), directory).createDescription().getNode());
    }
    startNode(path.resolveSibling("other"), firstMap.build());
    assertThat(initializationCount).isZero();

    startNode(path, firstMap.build());
    assertThat(initializationCount).isEqualTo(1);

    deleteFiles("{node.meta,identity}*");
    startNode(path, firstMap.build());
    assertThat(initializationCount).isEqualTo(1);
  }

  @Test
  @DetectsMutation(
      name = "founding-recovered-map",
      rule = "A lost cluster map is not replaced with an older one.")
  void replacesALostMapOnlyWithOneAsNewFromTheSameCluster() throws Exception {
    ClusterMap newMap = BootstrapTest.EXISTING_MAP.toBuilder().setVersion(5).build();
    startNode(path, newMap);
    deleteFiles("node.meta*");

    assertThatThrownBy(() -> startNode(path, newMap.toBuilder().setClusterId("other").build()))
        .hasMessageContaining("belongs to cluster other");
    assertThat(startNode(path, BootstrapTest.EXISTING_MAP, newMap)).isEqualTo(newMap);
  }

  @Test
  @DetectsMutation(
      name = "upgrade-obtained-map",
      rule = "An empty disk stores no map whose version its release does not support.")
  void emptyDiskRefusesAClusterOfALaterVersion() {
    assertThatThrownBy(() -> startNode(path, createMapOfNextVersion()))
        .isInstanceOf(UnsupportedVersionException.class);

    assertThat(DataDirectory.holdsNode(path)).isFalse();
  }

  @Test
  @DetectsMutation(
      name = "upgrade-directory-unchanged",
      rule = "A release refuses a directory of a later version before it changes a file.")
  void refusesADirectoryOfALaterVersionUnchanged() throws Exception {
    try (var directory = new DataDirectory(path)) {
      directory.writeMetadata(
          NodeMetadata.newBuilder()
              .setNodeId(1)
              .setLoopCount(1)
              .setClusterMap(createMapOfNextVersion())
              .build());
    }
    deleteFiles("node.meta.copy");

    assertThatThrownBy(() -> startNode(path, BootstrapTest.EXISTING_MAP))
        .hasMessageContaining("start the node with the newer release");
    assertThat(path.resolve("node.meta.copy")).doesNotExist();
  }

  private static ClusterMap createMapOfNextVersion() {
    ClusterMap.Builder map = BootstrapTest.EXISTING_MAP.toBuilder();
    map.getVersionsBuilder().setPrepared(Upgrades.SUPPORTED_VERSIONS.getMaxVersion() + 1);
    return map.build();
  }

  private ClusterMap startNode(Path dataPath, ClusterMap... peerMaps)
      throws IOException, InterruptedException {
    Iterator<ClusterMap> answers = Iterators.cycle(peerMaps);
    try (var directory = new DataDirectory(dataPath)) {
      return new MetadataLoader(createConfig(dataPath), directory)
          .obtainMetadata(
              _ ->
                  CompletableFuture.completedFuture(
                      PeerDescription.newBuilder().setClusterMap(answers.next()).build()),
              (_, _) -> new CompletableFuture<>(),
              (_, _) -> initializationCount++)
          .getClusterMap();
    }
  }

  private NodeConfig createConfig(Path dataPath) {
    return BootstrapTest.createConfig(dataPath, BootstrapTest.PEERS, 1, clusterId);
  }

  private void deleteFiles(String pattern) throws IOException {
    try (var files = Files.newDirectoryStream(path, pattern)) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }
}
