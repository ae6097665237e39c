package io.cedarleaf.tx.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.server.config.NodeConfig;
import io.cedarleaf.tx.server.membership.Placement;
import io.cedarleaf.tx.server.proto.NodeMetadata;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A single founder is created on firstVolume. No peer ever answers. */
class GrowthRecordTest {
  private static final List<String> PEERS = List.of("127.0.0.1:1000");

  @TempDir private Path firstVolume;
  @TempDir private Path secondVolume;
  private NodeMetadata oldCopy;

  @BeforeEach
  void foundCluster() throws Exception {
    DataDirectory.requestFounding(firstVolume.resolve("data"));
    try (var directory = new DataDirectory(firstVolume.resolve("data"))) {
      oldCopy = obtainMetadata(new MetadataLoader(createConfig(firstVolume), directory));
    }
  }

  @Test
  void movedFounderThatNeverGrewStarts() throws Exception {
    moveDataDirectory();
    assertThat(tryToStart(secondVolume)).isTrue();

    Files.delete(getGrowthFile(firstVolume));
    assertThat(tryToStart(secondVolume)).isTrue();
  }

  @Test
  void startsWithoutAJoinerThatNeverReceivedAReplica() throws Exception {
    ClusterMap joinedMap =
        oldCopy.getClusterMap().toBuilder()
            .addNodes(BootstrapTest.createConfig(1).createDescriptor())
            .build();
    try (var directory = new DataDirectory(firstVolume.resolve("data"))) {
      new MetadataLoader(createConfig(firstVolume), directory).recordGrowth(joinedMap, 0);
      directory.writeMetadata(oldCopy.toBuilder().setClusterMap(joinedMap).build());
    }
    assertThat(tryToStart(firstVolume)).isTrue();
  }

  @Test
  @DetectsMutation(
      name = "founding-growth-record-moves",
      rule = "A founder records a node as soon as a move adds it.")
  void oldCopyWaitsOnAnotherVolume() throws Exception {
    growCluster(firstVolume);

    restoreCopy(secondVolume, oldCopy);
    assertThat(tryToStart(secondVolume)).isFalse();
  }

  @Test
  @DetectsMutation(
      name = "founding-growth-record-earlier-files",
      rule = "A moved founder keeps updating its earlier growth files.")
  void oldCopyWaitsOnTheVolumeThatTheFounderLeftBeforeItGrew() throws Exception {
    moveDataDirectory();
    assertThat(tryToStart(secondVolume)).isTrue();
    growCluster(secondVolume);

    restoreCopy(firstVolume, oldCopy);
    assertThat(tryToStart(firstVolume)).isFalse();
  }

  /** The stat of a symbolic link to itself fails with ELOOP. */
  @Test
  void refusesToStartIfAnEarlierFileCannotBeExamined() throws Exception {
    moveDataDirectory();
    Files.writeString(getGrowthFile(secondVolume), "end\n");
    Path earlierFile = getGrowthFile(firstVolume);
    Files.delete(earlierFile);
    Files.createSymbolicLink(earlierFile, earlierFile);

    assertThatThrownBy(() -> tryToStart(secondVolume))
        .hasMessageContainingAll(earlierFile.toString(), "unmount");
  }

  @Test
  @DetectsMutation(
      name = "founding-growth-record",
      rule = "A sole voter first asks the nodes that are recorded outside its data directory.")
  void waitsForARecordedPeerIfTheFileHasNoMapVersion() throws Exception {
    Files.writeString(getGrowthFile(firstVolume), "127.0.0.1:1001\nend\n");

    assertThat(tryToStart(firstVolume)).isFalse();
  }

  @Test
  @DetectsMutation(
      name = "founding-growth-record-lost",
      rule = "A sole voter waits while its growth record is missing or truncated.")
  void waitsWhileTheFileIsMissingOrTruncated() throws Exception {
    Files.delete(getGrowthFile(firstVolume));
    assertThat(tryToStart(firstVolume)).isFalse();

    Files.createFile(getGrowthFile(firstVolume));
    assertThat(tryToStart(firstVolume)).isFalse();

    Files.writeString(getGrowthFile(firstVolume), "end\n");
    assertThat(tryToStart(firstVolume)).isTrue();
  }

  @Test
  void directoryOfAnEarlierReleaseNeedsTheFileAtEachStart() throws Exception {
    Files.delete(getGrowthFile(firstVolume));
    restoreCopy(firstVolume, oldCopy.toBuilder().clearGrowthFiles().build());
    assertThat(tryToStart(firstVolume)).isFalse();
    Files.writeString(getGrowthFile(firstVolume), "end\n");
    assertThat(tryToStart(firstVolume)).isTrue();

    Files.delete(getGrowthFile(firstVolume));
    assertThat(tryToStart(firstVolume)).isFalse();
  }

  @Test
  void copyOfAnEarlierReleaseWaitsWhereTheGrownFounderHasRun() throws Exception {
    growCluster(firstVolume);
    moveDataDirectory();
    assertThat(tryToStart(secondVolume)).isTrue();

    restoreCopy(secondVolume, oldCopy.toBuilder().clearGrowthFiles().build());
    assertThat(tryToStart(secondVolume)).isFalse();
  }

  @Test
  void refusesToStartIfTheFileCannotBeWritten() throws Exception {
    moveDataDirectory();
    Files.createDirectory(Path.of(getGrowthFile(secondVolume) + ".tmp"));

    assertThatThrownBy(() -> tryToStart(secondVolume))
        .hasMessageContaining("set CEDARTX_GROWTH_DIRECTORY");
  }

  @Test
  @DetectsMutation(
      name = "founding-growth-record-node-id",
      rule = "Sole voters on one machine have separate growth files.")
  void joinerThatIsASoleVoterDoesNotWriteTheFileOfTheFounder() throws Exception {
    var joinerConfig = BootstrapTest.createConfig(firstVolume.resolve("joiner"), PEERS, 0);
    ClusterMap.Builder map =
        oldCopy.getClusterMap().toBuilder()
            .addNodes(BootstrapTest.createConfig(1).createDescriptor());
    map.getMetadataBuilder().setNodeIds(0, 1);
    try (var directory = new DataDirectory(joinerConfig.dataDirectory())) {
      new MetadataLoader(joinerConfig, directory).recordGrowth(map.build(), 1);
    }

    assertThat(getGrowthFile(firstVolume)).hasContent("end");
    assertThat(firstVolume.resolve("cedartx-" + map.getClusterId() + "-1.peers"))
        .hasContent(PEERS.getFirst() + "\nend");
  }

  @Test
  @DetectsMutation(
      name = "founding-growth-record-shared-file",
      rule = "An upgraded joiner waits for the peers in the growth file that it shared.")
  void upgradedJoinerReadsOnlyTheAddressesOfTheSharedFile() throws Exception {
    String content = "127.0.0.1:1002\nmap-version 9\nend\n";
    Path sharedFile = Files.writeString(getGrowthFile(firstVolume), content);
    String clusterId = oldCopy.getClusterMap().getClusterId();
    var growth =
        new GrowthRecord(
            secondVolume.resolve("joiner"),
            clusterId,
            1,
            List.of(sharedFile.toString()),
            /* isRehearsal= */ false);
    assertThat(growth.isLost()).isFalse();
    assertThat(growth.readAddresses()).containsExactly("127.0.0.1:1002");
    assertThat(growth.readMapVersion()).isZero();

    growth.writeAddresses(PEERS, 0);

    assertThat(sharedFile).hasContent(content);
    for (Path volume : List.of(firstVolume, secondVolume)) {
      assertThat(volume.resolve("cedartx-" + clusterId + "-1.peers"))
          .hasContent(PEERS.getFirst() + "\nend");
    }
  }

  @Test
  @DetectsMutation(
      name = "founding-growth-record-unrecorded-file",
      rule = "A joiner's old copy that names no growth file reads the shared one.")
  void joinerWithoutARecordedFileReadsTheSharedFileUntilItHasItsOwn() throws Exception {
    Files.writeString(getGrowthFile(firstVolume), "127.0.0.1:1002\nend\n");
    String clusterId = oldCopy.getClusterMap().getClusterId();
    var growth =
        new GrowthRecord(
            firstVolume.resolve("joiner"), clusterId, 1, List.of(), /* isRehearsal= */ false);
    assertThat(growth.readAddresses()).containsExactly("127.0.0.1:1002");

    growth.writeAddresses(PEERS, 0);
    assertThat(growth.readAddresses()).containsExactlyElementsOf(PEERS);
  }

  /** Records a move to a joiner, and stores a map in which every group has both nodes. */
  private void growCluster(Path volume) throws IOException {
    ClusterMap firstMap = oldCopy.getClusterMap();
    var joiner = BootstrapTest.createConfig(1).createDescriptor();
    try (var directory = new DataDirectory(volume.resolve("data"))) {
      ClusterMap.Builder movingMap = firstMap.toBuilder().addNodes(joiner);
      movingMap.getMetadataBuilder().getMoveBuilder().addAddedNodeIds(1);
      new MetadataLoader(createConfig(volume), directory).recordGrowth(movingMap.build(), 0);
      ClusterMap grownMap =
          Placement.createMap(firstMap.getClusterId(), List.of(firstMap.getNodes(0), joiner), 8);
      directory.writeMetadata(
          directory.readMetadata().orElseThrow().toBuilder().setClusterMap(grownMap).build());
    }
  }

  private void moveDataDirectory() throws IOException {
    Files.move(firstVolume.resolve("data"), secondVolume.resolve("data"));
  }

  private static void restoreCopy(Path volume, NodeMetadata copy) throws IOException {
    try (var directory = new DataDirectory(volume.resolve("data"))) {
      directory.writeMetadata(copy);
    }
  }

  /** Returns false if the node sleeps between two attempts. */
  private static boolean tryToStart(Path volume) throws Exception {
    try (var directory = new DataDirectory(volume.resolve("data"))) {
      var loader = new MetadataLoader(createConfig(volume), directory);
      var start = new FutureTask<>(() -> obtainMetadata(loader));
      Thread thread = Thread.ofPlatform().start(start);
      while (!start.isDone() && thread.getState() != Thread.State.TIMED_WAITING) {
        thread.join(1);
      }
      boolean isWaiting = start.cancel(/* mayInterruptIfRunning= */ true);
      thread.join();
      return !isWaiting && start.get().hasClusterMap();
    }
  }

  private static NodeMetadata obtainMetadata(MetadataLoader loader) throws Exception {
    return loader.obtainMetadata(
        _ -> CompletableFuture.failedFuture(new IOException("connection refused")),
        (_, _) -> new CompletableFuture<>(),
        (_, _) -> {});
  }

  private Path getGrowthFile(Path volume) {
    return volume.resolve("cedartx-" + oldCopy.getClusterMap().getClusterId() + ".peers");
  }

  private static NodeConfig createConfig(Path volume) {
    return BootstrapTest.createConfig(volume.resolve("data"), PEERS, 0);
  }
}
