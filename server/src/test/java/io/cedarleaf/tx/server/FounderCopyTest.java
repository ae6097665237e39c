package io.cedarleaf.tx.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.server.bootstrap.DataDirectory;
import io.cedarleaf.tx.server.bootstrap.MetadataLoader;
import io.cedarleaf.tx.server.config.NodeConfig;
import io.cedarleaf.tx.server.proto.NodeMetadata;
import io.cedarleaf.tx.server.proto.PeerDescription;
import io.cedarleaf.tx.server.runtime.MapStore;
import io.cedarleaf.tx.storage.scrub.ScrubOptions;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A single founder grows by node 1, which nodes 2 and 3 replace, without a restart. Then its data
 * directory is restored from before the growth.
 */
class FounderCopyTest {
  private final Map<String, PeerDescription> answersByAddress = new HashMap<>();

  @TempDir private Path volume;
  private NodeMetadata oldCopy;
  private ClusterMap currentMap;
  private Set<String> callerAddresses = Set.of();

  @BeforeEach
  void growAndRestore() throws Exception {
    DataDirectory.requestFounding(volume.resolve("data"));
    try (var directory = new DataDirectory(volume.resolve("data"))) {
      var loader = new MetadataLoader(createConfig(), directory);
      oldCopy = obtainMetadata(loader);
      var maps = new MapStore(directory, loader, oldCopy);
      ClusterMap.Builder map = oldCopy.getClusterMap().toBuilder();
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        map.addNodes(
            NodeDescriptor.newBuilder().setNodeId(nodeId).setPeerAddress(getAddress(nodeId)));
      }
      map.getShardsBuilder(0).getMoveBuilder().addAddedNodeIds(1);
      maps.storeMap(map.setVersion(2).build());
      map.getShardsBuilder(0).clear().addAllNodeIds(List.of(0, 2, 3));
      map.getMetadataBuilder().clear().addAllNodeIds(List.of(0, 2, 3));
      currentMap = map.setVersion(3).build();
      maps.storeMap(currentMap);
      directory.writeMetadata(oldCopy);
    }
  }

  @Test
  @DetectsMutation(
      name = "founding-growth-record-version",
      rule = "A founder whose map is older than its growth record never serves alone.")
  void waitsAlthoughEveryAddressAnswersWithoutAMap() throws Exception {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      answersByAddress.put(getAddress(nodeId), PeerDescription.getDefaultInstance());
    }
    assertThat(tryToStart()).isEmpty();
  }

  @Test
  void adoptsTheMapOfANodeThatJoinedLater() throws Exception {
    answersByAddress.put(
        getAddress(3), PeerDescription.newBuilder().setClusterMap(currentMap).build());
    assertThat(tryToStart()).contains(currentMap);
  }

  @Test
  void servesOnlyOnceTheOperatorHasDeletedTheVersionToo() throws Exception {
    editGrowthFile(text -> text.replaceAll("127.*\n", ""));
    assertThat(tryToStart()).isEmpty();

    editGrowthFile(text -> text.replace("map-version 3\n", ""));
    assertThat(tryToStart()).contains(oldCopy.getClusterMap());
  }

  @Test
  @DetectsMutation(
      name = "founding-callers",
      rule = "A sole voter asks the members that connect to it during its start.")
  void rolledBackMachineAdoptsTheMapOfANodeThatConnects() throws Exception {
    editGrowthFile(_ -> "end\n");
    callerAddresses = Set.of(getAddress(3));
    answersByAddress.put(
        getAddress(3), PeerDescription.newBuilder().setClusterMap(currentMap).build());
    assertThat(tryToStart()).contains(currentMap);
  }

  @Test
  void rolledBackMachineStartsAloneIfNoPeerReachesIt() throws Exception {
    editGrowthFile(_ -> "end\n");
    assertStartsWithOldMap();
  }

  @Test
  @DetectsMutation(
      name = "founding-growth-record-unconfirmed",
      rule =
          "A sole voter from before the growth record starts only once an operator has created it.")
  void directoryOfRelease020WaitsForTheOperatorToCreateTheFile() throws Exception {
    Files.delete(Path.of(oldCopy.getGrowthFiles(0)));
    try (var directory = new DataDirectory(volume.resolve("data"))) {
      directory.writeMetadata(oldCopy.toBuilder().clearGrowthFiles().build());
    }
    assertThat(tryToStart()).isEmpty();

    Files.writeString(Path.of(oldCopy.getGrowthFiles(0)), "end\n");
    assertThat(tryToStart()).contains(oldCopy.getClusterMap());
  }

  @Test
  @DetectsMutation(
      name = "founding-growth-record-rehearsal",
      rule = "A copy whose counter.path was deleted leaves its original's growth record unchanged.")
  void originalStartsAfterARehearsedGrowthOfItsCopy() throws Exception {
    Files.createFile(Files.createDirectories(volume.resolve("rehearsal/data")).resolve("counter"));
    assertThat(startAfterRehearsedGrowth()).isPresent();
  }

  /** A copy without a counter has no counter.path to delete, and so looks like a move. */
  @Test
  void originalOfRelease050StartsAfterARehearsedGrowthOfItsCopy() throws Exception {
    Optional<ClusterMap> map = startAfterRehearsedGrowth();
    KnownBug.expectFailure(
        "H67", "the original's map", () -> assertThat(map).as("the original's map").isPresent());
  }

  private Optional<ClusterMap> startAfterRehearsedGrowth() throws Exception {
    editGrowthFile(_ -> "end\n");
    assertThat(tryToStart()).isPresent();
    try (var copy = new DataDirectory(volume.resolve("rehearsal/data"))) {
      copy.writeMetadata(oldCopy);
      var loader = new MetadataLoader(createConfig(volume.resolve("rehearsal/data")), copy);
      new MapStore(copy, loader, obtainMetadata(loader)).storeMap(currentMap);
    }
    return tryToStart();
  }

  /** A limit of the fault model in docs/guarantees.md: a one-node cluster has the same files. */
  private void assertStartsWithOldMap() throws Exception {
    assertThat(tryToStart()).contains(oldCopy.getClusterMap());
  }

  private void editGrowthFile(UnaryOperator<String> editor) throws IOException {
    Path file = Path.of(oldCopy.getGrowthFiles(0));
    Files.writeString(file, editor.apply(Files.readString(file)));
  }

  /** Returns nothing if the node sleeps between two attempts. */
  private Optional<ClusterMap> tryToStart() throws Exception {
    try (var directory = new DataDirectory(volume.resolve("data"))) {
      var loader = new MetadataLoader(createConfig(), directory);
      var start = new FutureTask<>(() -> obtainMetadata(loader));
      Thread thread = Thread.ofPlatform().start(start);
      while (!start.isDone() && thread.getState() != Thread.State.TIMED_WAITING) {
        thread.join(1);
      }
      boolean isWaiting = start.cancel(/* mayInterruptIfRunning= */ true);
      thread.join();
      return isWaiting ? Optional.empty() : Optional.of(start.get().getClusterMap());
    }
  }

  private NodeMetadata obtainMetadata(MetadataLoader loader) throws Exception {
    return loader.obtainMetadata(
        address ->
            answersByAddress.containsKey(address)
                ? CompletableFuture.completedFuture(answersByAddress.get(address))
                : CompletableFuture.failedFuture(new IOException("connection refused")),
        (_, _) -> new CompletableFuture<>(),
        () -> callerAddresses,
        (_, _) -> {});
  }

  private NodeConfig createConfig() {
    return createConfig(volume.resolve("data"));
  }

  private NodeConfig createConfig(Path dataDirectory) {
    return new NodeConfig(
        dataDirectory,
        new NodeConfig.Endpoint("127.0.0.1:1", "127.0.0.1:1"),
        new NodeConfig.Endpoint(getAddress(0), getAddress(0)),
        List.of(getAddress(0)),
        List.of(),
        /* clusterId= */ null,
        "east",
        "machine-0",
        /* shardCount= */ 1,
        /* loopCount= */ null,
        64 << 20,
        NodeConfig.DEFAULT_FRAME_RATE_PER_CORE,
        ScrubOptions.DEFAULT,
        /* automaticTrustDelay= */ null,
        /* securityDirectory= */ null,
        /* insecure= */ false);
  }

  private static String getAddress(int nodeId) {
    return "127.0.0.1:" + (1000 + nodeId);
  }
}
