package io.cedarleaf.tx.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.server.config.NodeConfig;
import io.cedarleaf.tx.server.proto.PeerDescription;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataLoaderTest {
  private static final NodeConfig CONFIG = BootstrapTest.createConfig(1);

  @TempDir private Path path;
  private int initializationCount;

  @Test
  @DetectsMutation(
      name = "founding-nonce",
      rule = "Only the data directory that took part in the founding starts with new replicas.")
  void initializesReplicasOnceAndOnlyOnTheFoundingDisk(@TempDir Path otherPath) throws Exception {
    ClusterMap.Builder firstMap = BootstrapTest.EXISTING_MAP.toBuilder();
    try (var directory = new DataDirectory(path)) {
      firstMap.setNodes(1, new MetadataLoader(CONFIG, directory).createDescription().getNode());
    }
    startNode(otherPath, firstMap.build());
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

  private ClusterMap startNode(Path dataPath, ClusterMap... peerMaps)
      throws IOException, InterruptedException {
    Iterator<ClusterMap> answers = List.of(peerMaps).iterator();
    try (var directory = new DataDirectory(dataPath)) {
      return new MetadataLoader(CONFIG, directory)
          .obtainMetadata(
              _ ->
                  CompletableFuture.completedFuture(
                      PeerDescription.newBuilder().setClusterMap(answers.next()).build()),
              (_, _) -> new CompletableFuture<>(),
              (_, _) -> initializationCount++)
          .getClusterMap();
    }
  }

  private void deleteFiles(String pattern) throws IOException {
    try (var files = Files.newDirectoryStream(path, pattern)) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }
}
