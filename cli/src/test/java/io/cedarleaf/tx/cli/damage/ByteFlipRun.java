package io.cedarleaf.tx.cli.damage;

import static io.cedarleaf.tx.cli.damage.InProcessCluster.NODE_IDS;
import static io.cedarleaf.tx.cli.damage.InProcessCluster.SHARD_COUNT;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.cli.damage.ByteFlip.FileKind;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.ClientOptions;
import io.cedarleaf.tx.storage.blob.BlobStore;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.RepairableStore;
import io.cedarleaf.tx.storage.kv.RocksResources;
import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.rocksdb.RocksDBException;
import org.slf4j.LoggerFactory;

/** One seed: fills a new cluster, damages its files, and verifies its answers and its repair. */
final class ByteFlipRun implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration READ_TIMEOUT = Duration.ofMillis(500);
  private static final Duration MIN_OBSERVATION_TIME = Duration.ofSeconds(4);
  private static final List<Integer> SHARDS = IntStream.range(0, SHARD_COUNT).boxed().toList();

  /** The state of the nodes while their files are damaged. */
  private enum Mode {
    RUNNING,
    /** All nodes crash up to a second later, possibly during a repair. */
    RUNNING_THEN_CRASHED,
    DAMAGED_NODES_STOPPED,
    ALL_NODES_STOPPED
  }

  private final SplittableRandom random;
  private final Path directory;
  private final Mode mode;
  private final List<Integer> damagedNodeIds = new ArrayList<>(NODE_IDS);
  private final InProcessCluster cluster;
  private final CedartxClient writer;
  private final CedartxClient reader;
  private final ExpectedData data;
  private final List<ByteFlip> flips = new ArrayList<>();
  private final SetMultimap<Integer, Integer> affectedNodeIdsByGroup = TreeMultimap.create();

  ByteFlipRun(int seed, Path directory, int firstPort) throws IOException {
    this.directory = directory;
    random = new SplittableRandom(seed);
    mode = Mode.values()[seed % Mode.values().length];
    Collections.shuffle(damagedNodeIds, random);
    damagedNodeIds.subList(0, NODE_IDS.size() - getDamagedNodeCount(seed)).clear();
    cluster = new InProcessCluster(directory, firstPort, /* loopCount= */ random.nextInt(1, 4));
    var options = ClientOptions.create(cluster.getEndpoints());
    writer = CedartxClient.connect(options.withTimeout(TIMEOUT));
    reader = CedartxClient.connect(options.withTimeout(READ_TIMEOUT));
    data = new ExpectedData(writer.asBlocking(), random.split());
  }

  static int getDamagedNodeCount(int seed) {
    return NODE_IDS.size() - seed % NODE_IDS.size();
  }

  /** Returns whether every group kept two intact replicas, so that all had to be repaired. */
  boolean runScenario() throws Exception {
    cluster.startStoppedNodes();
    waitUntil("the cluster is ready", this::reportsNoProblem);
    SHARDS.forEach(data::stageAndAbort);
    data.commitWrites(SHARDS, 100);
    data.commitWrites(SHARDS, 20);
    flushEarlierEntries();
    waitUntil("all intents are resolved", this::reportsNoProblem);
    // These are likely to be in the logs alone.
    SHARDS.forEach(shard -> data.commitWrites(List.of(shard), 10));

    damageNodes();

    if (!affectedNodeIdsByGroup.keySet().stream().allMatch(this::hasTwoIntactReplicas)) {
      long endNanos = System.nanoTime() + MIN_OBSERVATION_TIME.toNanos();
      waitUntil("the intact shards answer", () -> verifyShards() && System.nanoTime() > endNanos);
      return false;
    }
    // Otherwise only the scrubber can find damage that no start reveals.
    if (random.nextBoolean()) {
      waitUntil("all shards answer", this::verifyShards);
    }
    waitForRepair();
    waitUntil("all shards answer after the repair", this::verifyShards);
    verifyStoredReplicas();
    return true;
  }

  @Override
  public void close() {
    writer.close();
    reader.close();
    cluster.close();
  }

  @Override
  public String toString() {
    return "mode=%s loopCount=%d flips=%s affectedNodeIdsByGroup=%s errors=%s%nstatuses=%s"
        .formatted(
            mode,
            cluster.getLoopCount(),
            flips,
            affectedNodeIdsByGroup,
            cluster.getErrors().stream().map(Throwable::toString).distinct().toList(),
            fetchStatuses().stream()
                .map(NodeStatus::getReplicasList)
                .toList()
                .toString()
                .replace('\n', ' '));
  }

  private void damageNodes() throws Exception {
    cluster.haltNodes(
        switch (mode) {
          case ALL_NODES_STOPPED -> NODE_IDS;
          case DAMAGED_NODES_STOPPED -> damagedNodeIds;
          case RUNNING, RUNNING_THEN_CRASHED -> List.of();
        });
    var kinds = new ArrayList<>(List.of(FileKind.values()));
    Collections.nCopies(2, List.of(FileKind.LOG, FileKind.TABLE, FileKind.BLOB))
        .forEach(kinds::addAll);
    for (int nodeId : damagedNodeIds) {
      Collections.shuffle(kinds, random);
      for (FileKind kind : new TreeSet<>(kinds.subList(0, random.nextInt(4) == 0 ? 2 : 1))) {
        flipBytes(nodeId, kind);
      }
    }
    if (mode == Mode.RUNNING_THEN_CRASHED) {
      Thread.sleep(random.nextInt(1_000));
      cluster.haltNodes(NODE_IDS);
    }
  }

  private void flipBytes(int nodeId, FileKind kind) throws IOException {
    ByteFlip flip =
        ByteFlip.flipRandomBytes(cluster.getDataDirectory(nodeId), kind, random.split());
    flips.add(flip);
    for (int loopIndex = 0; loopIndex < cluster.getLoopCount(); loopIndex++) {
      if (flip.file().startsWith(getLoopDirectory(nodeId, loopIndex))) {
        AffectedGroups.findGroups(
                flip, cluster.listGroups(loopIndex), directory.resolve("copy.sst"))
            .forEach(group -> affectedNodeIdsByGroup.put(group, nodeId));
      }
    }
  }

  private boolean hasTwoIntactReplicas(int group) {
    return affectedNodeIdsByGroup.get(group).size() <= 1;
  }

  /** Fails on a wrong answer. Returns false if a shard that has no reason to refuse does so. */
  private boolean verifyShards() {
    List<BooleanSupplier> results =
        SHARDS.stream().map(shard -> data.startVerification(reader, shard)).toList();
    List<Integer> refusingShards =
        SHARDS.stream().filter(shard -> !results.get(shard).getAsBoolean()).toList();
    return !hasTwoIntactReplicas(SHARD_COUNT)
        || refusingShards.stream().noneMatch(this::hasTwoIntactReplicas);
  }

  /** The nodes' reports only end the waits here; verifyStoredReplicas decides. */
  private void waitForRepair() throws Exception {
    // The first pass to end may have read a file before its flip.
    for (int passIndex = 0; passIndex < 2; passIndex++) {
      long startNanos = System.nanoTime();
      waitUntil(
          "a scrub pass has ended",
          () -> {
            long elapsedMillis = NANOSECONDS.toMillis(System.nanoTime() - startNanos);
            return holdsOnAllNodes(status -> status.getScrubAgeMillis() < elapsedMillis);
          });
    }
    for (ByteFlip flip : flips) {
      if (Set.of(FileKind.TABLE, FileKind.MANIFEST, FileKind.NODE_METADATA).contains(flip.kind())) {
        waitUntil("the file is replaced: " + flip, () -> !flip.isPresent());
      }
    }
    waitUntil("no node reports a problem", this::reportsNoProblem);
    data.commitWrites(SHARDS, 1);
  }

  /** Stops the nodes, and reads every replica from its files. No earlier log segment is left. */
  private void verifyStoredReplicas() throws Exception {
    waitUntil("all intents are resolved", this::reportsNoProblem);
    flushEarlierEntries();
    cluster.haltNodes(NODE_IDS);
    try (var resources = new RocksResources(16 << 20)) {
      for (int nodeId : NODE_IDS) {
        for (int loopIndex = 0; loopIndex < cluster.getLoopCount(); loopIndex++) {
          verifyStore(
              getLoopDirectory(nodeId, loopIndex).resolve("store"),
              resources,
              cluster.listGroups(loopIndex));
        }
      }
    }
  }

  @SuppressWarnings("NullAway") // Reads start no background task.
  private void verifyStore(Path path, RocksResources resources, List<Integer> groups)
      throws IOException {
    try (var store =
        new BlobStore(new RepairableStore(path, resources, groups), new BackgroundTasks(null))) {
      for (int group : groups) {
        try (View rows = store.openSnapshot(Ints.toByteArray(group + 1))) {
          data.verifyReplica(rows, group);
        }
      }
    }
  }

  /** Fills the current log segments, and waits for their retirement, which follows a flush. */
  private void flushEarlierEntries() throws Exception {
    var segments = new ArrayList<Path>();
    for (int nodeId : NODE_IDS) {
      for (int loopIndex = 0; loopIndex < cluster.getLoopCount(); loopIndex++) {
        try (var files =
            Files.newDirectoryStream(getLoopDirectory(nodeId, loopIndex).resolve("log"), "*.wal")) {
          files.forEach(segments::add);
        }
      }
    }
    ByteString filler = ByteString.copyFrom(new byte[InProcessCluster.SEGMENT_BYTES / 8]);
    waitUntil(
        "the log segments are retired",
        () -> {
          for (int shard = 0; shard < cluster.getLoopCount(); shard++) {
            Key key =
                Steps.key(ShardMap.createInitial(SHARD_COUNT).findPartition("filler", shard), "");
            var _ =
                writer.commit(
                    writer.generateId(key.getPartition()),
                    List.of(Steps.put(key, filler, Versions.ANY)));
          }
          return segments.stream().noneMatch(Files::exists);
        });
  }

  private boolean reportsNoProblem() {
    return holdsOnAllNodes(
        status ->
            status.getReplicasList().stream()
                .allMatch(
                    replica ->
                        replica.getLeaderId() >= 0
                            && !replica.getRecovering()
                            && !replica.getLost()
                            && !replica.getInconsistent()
                            && replica.getDamage().isEmpty()
                            && replica.getValidatedIntentCount() == 0));
  }

  private boolean holdsOnAllNodes(Predicate<NodeStatus> condition) {
    List<NodeStatus> statuses = fetchStatuses();
    assertThat(statuses)
        .as("checksums must find damage before replicas differ")
        .allMatch(status -> status.getEventCountsOrDefault("replica_mismatch_found", 0) == 0);
    return statuses.stream()
            .filter(status -> status.getReplicasCount() > SHARD_COUNT)
            .filter(condition)
            .count()
        == NODE_IDS.size();
  }

  private List<NodeStatus> fetchStatuses() {
    return cluster.getEndpoints().stream()
        .map(
            endpoint ->
                reader
                    .getNodeStatus(endpoint)
                    .exceptionally(_ -> NodeStatus.getDefaultInstance())
                    .join())
        .toList();
  }

  private Path getLoopDirectory(int nodeId, int loopIndex) {
    return cluster.getDataDirectory(nodeId).resolve("loop-" + loopIndex);
  }

  private void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    LoggerFactory.getLogger(getClass()).info("Waiting until {}", description);
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    cluster.startStoppedNodes();
    while (!condition.call()) {
      assertThat(System.nanoTime() < deadlineNanos).as("timeout until " + description).isTrue();
      Thread.sleep(100);
      cluster.startStoppedNodes();
    }
    assertThat(cluster.getErrors())
        .as("a node may halt for I/O, but not for a violated invariant")
        .map(Throwables::getRootCause)
        .allMatch(cause -> cause instanceof IOException || cause instanceof RocksDBException);
  }
}
