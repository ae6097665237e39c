package io.cedarleaf.tx.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.ValueEnvelope;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.raft.Generations;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.Texts;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two replicas of shard 0 have a commit, and return after the third has recovered without it. */
class ReplicaExportTest extends ScriptedTest {
  private static final String TEXT = "the \"last\"\ncopy é";
  private static final String TEXT_JSON = "\"value\":\"the \\\"last\\\"\\ncopy é\"";

  private List<SimulatedNode> listedNodes;

  @Test
  @DetectsMutation(
      name = "recovery-export-before-install",
      rule = "A replica that has missed a loss is exported before its rebuild.")
  @DetectsMutation(
      name = "recovery-export-lifetime",
      rule = "An export is deleted within the erasure limit.")
  void exportsTheDiscardedCommitAndDeletesItLater() throws IOException {
    discardCommit(ClusterConfig.create(3, 1), Duration.ofSeconds(35));

    startListedNodes();

    for (SimulatedNode node : listedNodes) {
      assertThat(readExport(node))
          .anyMatch(line -> line.startsWith("{\"log_index\"") && line.contains(TEXT_JSON))
          .anyMatch(
              line ->
                  line.startsWith("{\"type\":\"value\"")
                      && line.contains(TEXT_JSON)
                      && line.contains("\"item\":\"note\""))
          .anyMatch(line -> line.contains("\"value_base64\":\"/w==\""))
          .anyMatch(
              line -> line.startsWith("{\"type\":\"delta\"") && line.contains("\"amount\":\"-7\""));
    }
    SimulatedNode node = listedNodes.getFirst();
    node.kill();
    node.shiftClock(Duration.ofDays(30));
    node.start();
    cluster.runFor(Duration.ofMinutes(10).plus(SECOND.multipliedBy(10)));
    assertThat(listExports(node)).hasSize(1);

    node.kill();
    String name = listExports(node).getFirst();
    MemoryDirectory directory = getLogDirectory(node);
    long lastMinute = Duration.ofDays(14).toMinutes() - 1;
    directory.renameFile("age-10-" + name, "age-" + lastMinute + "-" + name);
    directory.sync();
    node.start();
    cluster.runFor(SECOND.multipliedBy(55));
    assertThat(listExports(node)).hasSize(1);
    cluster.runFor(SECOND.multipliedBy(10));
    assertThat(getLogDirectory(node).listFiles()).noneMatch(file -> file.contains("discarded-"));
  }

  @Test
  @DetectsMutation(
      name = "recovery-export-before-deletion",
      rule = "A replica that has missed a loss is exported before its deletion.")
  void exportsAReplicaThatHasMovedAway() throws IOException {
    SimulatedNode node = discardCommitAndMoveShard();

    node.start();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getEventCounts().get("replica_deleted")).isPositive();
    assertThat(readExport(node)).anyMatch(line -> line.contains(TEXT_JSON));
    listedNodes.getLast().start();
  }

  @Test
  @DetectsMutation(
      name = "recovery-export-after-restart",
      rule = "A start repeats the export that must precede a deletion.")
  @DetectsMutation(
      name = "recovery-export-unique-name",
      rule = "A repeated export has its own file.")
  void repeatsAnExportThatARestartHasInterrupted() throws IOException {
    SimulatedNode node = discardCommitAndMoveShard();
    node.start();
    cluster.runUntil(() -> !listExports(node).isEmpty(), Duration.ofSeconds(10));
    node.kill();
    String partialName = listExports(node).getFirst();
    assertThat(partialName).endsWith(".partial");
    // The second export begins in the same second as the first.
    node.shiftClock(Duration.ofNanos(-(getNowNanos() % SECOND.toNanos())));

    node.start();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getEventCounts().get("replica_deleted")).isPositive();
    assertThat(listExports(node)).hasSize(2).contains(partialName);
    getLogDirectory(node).deleteFile(partialName);
    assertThat(readExport(node))
        .doesNotHaveDuplicates()
        .anyMatch(line -> line.startsWith("{\"log_index\"") && line.contains(TEXT_JSON));
    listedNodes.getLast().start();
  }

  /** W313: the count of lossless recoveries in a term has 4 bits. */
  @Test
  @DetectsMutation(
      name = "recovery-export-only-after-loss",
      rule = "A replica is exported only if its leader's membership records a loss.")
  void exportsNothingAfterSixteenLosslessRecoveries() {
    startCluster(ClusterConfig.create(3, 1));
    commitAdd(0);
    SimulatedNode absentNode = cluster.getNode(2);
    absentNode.kill();
    List<SimulatedNode> runningNodes = cluster.getNodes().subList(0, 2);
    runningNodes.forEach(node -> node.enableAutomaticTrust(SECOND));
    for (int recoveryCount = 0; recoveryCount < 16; recoveryCount++) {
      runningNodes.forEach(SimulatedNode::kill);
      runningNodes.forEach(SimulatedNode::start);
      cluster.waitForLeader(0);
      commitAdd(0);
    }
    assertThat(
            Generations.getLossOrdinal(
                runningNodes.getFirst().getReplicaStatuses().getFirst().getTerm()))
        .isEqualTo(1);
    // Outlasts the retention of the log.
    cluster.runFor(Duration.ofMinutes(4));

    absentNode.start();
    cluster.waitUntilReady();

    assertThat(cluster.getEventCounts().get("snapshot_installed")).isPositive();
    assertThat(listExports(absentNode)).isEmpty();
  }

  /** L541. The follower keeps running, since a restarted one counts its whole log as applied. */
  @Test
  @DetectsMutation(
      name = "recovery-export-before-truncation",
      rule = "A replica that has missed a loss is exported before its log is truncated.")
  void exportsACommitThatTheReplicaHasNotApplied() throws IOException {
    startCluster(ClusterConfig.create(3, 1));
    SimulatedNode leader = cluster.getNode(0);
    SimulatedNode follower = cluster.getNode(1);
    SimulatedNode survivor = cluster.getNode(2);
    cluster.disableLeaderBalancing();
    cluster.moveLeader(0, leader.getId());
    cluster.moveLeader(/* group= */ 1, leader.getId());
    commitAdd(0);
    cluster.runFor(Duration.ofMillis(300));
    cluster
        .getNetwork()
        .partition(List.of(leader.getId(), follower.getId()), List.of(survivor.getId()));
    // The follower stores the entry, and does not learn that it has committed.
    var isEntrySent = new AtomicBoolean();
    MessageRule laterAppends =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(
                    RaftMessage.class,
                    message ->
                        message.hasAppendRequest()
                            && (isEntrySent.get()
                                || isEntrySent.getAndSet(containsText(message)))));
    var response = new CompletableFuture<Response>();
    leader.submitRequest(
        createCommit(0, Steps.put(getKey(0, "note"), ByteString.copyFromUtf8(TEXT), Versions.ANY)),
        response::complete);
    assertCommitted(cluster.waitFor(response));
    leader.kill();
    laterAppends.stop();
    cluster.runFor(SECOND);
    survivor.acceptDataLoss(leader.getId(), follower.getId());
    cluster.waitUntil(
        "the survivor leads", () -> cluster.findLeader(0).orElse(-1) == survivor.getId());

    cluster.getNetwork().unblockAllLinks();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(readExport(follower))
        .filteredOn(line -> line.contains(TEXT_JSON))
        .singleElement()
        .asString()
        .startsWith("{\"log_index\"");
    leader.start();
    cluster.waitUntilReady();
    assertThat(readRecord(0, "note").getValue()).isEmpty();
  }

  @Test
  @DetectsMutation(name = "recovery-export-intents", rule = "An export has a checkpoint's intents.")
  void exportsAnIntentThatIsInACheckpoint() throws IOException {
    startCluster(ClusterConfig.create(3, 2));
    MessageRule settlements =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(
                    TransactionMessage.class,
                    message ->
                        message.hasType(MessageType.RESOLVE)
                            || message.hasType(MessageType.SETTLE)));
    discardCommit(
        Duration.ofSeconds(35),
        /* homeShard= */ 1,
        Steps.put(getKey(0, "note"), ByteString.copyFromUtf8(TEXT), Versions.ANY));
    settlements.stop();

    listedNodes.forEach(SimulatedNode::start);
    cluster.waitUntilReady();

    SimulatedNode node = listedNodes.getFirst();
    getLogDirectory(node)
        .deleteFile(
            listExports(node).stream()
                .filter(name -> name.startsWith("discarded-1-"))
                .findFirst()
                .orElseThrow());
    assertThat(readExport(node))
        .anyMatch(line -> line.startsWith("{\"transaction_id\"") && line.contains(TEXT_JSON));
  }

  @Test
  void keepsAnExportOnALowDisk() {
    discardCommit(ClusterConfig.create(3, 1), Duration.ofSeconds(35));
    startListedNodes();
    MemoryDirectory directory = getLogDirectory(listedNodes.getFirst());

    directory.setCapacityBytes(10L << 30);
    directory.setForeignBytes(9_700L << 20);
    cluster.runFor(Duration.ofSeconds(10));
    directory.setForeignBytes(0);

    assertThat(listExports(listedNodes.getFirst())).hasSize(1);
  }

  @Test
  void exportsACompressedValueAsText() throws IOException {
    String text = Texts.createText(/* seed= */ 1, 2_000);
    ByteString envelope = ValueEnvelope.compressValue(ByteString.copyFromUtf8(text));
    startCluster(ClusterConfig.create(3, 1));
    discardCommit(Duration.ofSeconds(35), Steps.put(getKey(0, "note"), envelope, Versions.ANY));

    startListedNodes();

    assertThat(readExport(listedNodes.getFirst()))
        .filteredOn(line -> line.contains(text))
        .hasSize(2);
  }

  @Test
  void exportsExpiryTimes() throws IOException {
    startCluster(ClusterConfig.create(3, 1));
    long timestamp =
        discardCommit(
            Duration.ofSeconds(35),
            Steps.put(
                getKey(0, "note"),
                ByteString.copyFromUtf8(TEXT),
                Versions.ANY,
                Duration.ofDays(1)));

    startListedNodes();

    assertThat(readExport(listedNodes.getFirst()))
        .filteredOn(line -> line.contains(TEXT_JSON))
        .hasSize(2)
        .allMatch(
            line ->
                line.contains(
                    "\"expires_at\":\""
                        + (timestamp + Timestamps.toInterval(Duration.ofDays(1)))
                        + "\""));
  }

  @Test
  void exportsALoggedRangeDeletion() throws IOException {
    startCluster(ClusterConfig.create(3, 1));
    long timestamp = discardCommit(SECOND, createRangeDeletion());

    startListedNodes();

    assertThat(readExport(listedNodes.getFirst()))
        .anyMatch(
            line ->
                line.startsWith("{\"log_index\"") && line.endsWith(formatRangeFields(timestamp)));
  }

  /** The leader writes one tombstone per tick, so the range is still pending at the checkpoint. */
  @Test
  void exportsAPendingRangeDeletion() throws IOException {
    LoopOptions defaults = LoopOptions.DEFAULT;
    TransactionOptions limits = defaults.transactions();
    var slowExpansion =
        new TransactionOptions(
            limits.snapshotLifetime(),
            limits.maxRequestCount(),
            limits.maxRequestBytes(),
            limits.foldDeltaCount(),
            limits.maxDirectTimestampNodeCount(),
            /* batchKeyCount= */ 1);
    startCluster(
        ClusterConfig.create(3, 1)
            .withOptions(
                new LoopOptions(
                    slowExpansion,
                    defaults.raft(),
                    defaults.log(),
                    defaults.retention(),
                    defaults.maxStoreBacklogBytes(),
                    defaults.snapshotChunkBytes(),
                    defaults.batching(),
                    defaults.scrub())));
    Step[] puts =
        IntStream.range(0, 4_000)
            .mapToObj(index -> Steps.put(getKey(0, "a" + index), ByteString.EMPTY, Versions.ANY))
            .toArray(Step[]::new);
    assertCommitted(execute(createCommit(0, puts)));
    long timestamp = discardCommit(Duration.ofSeconds(35), createRangeDeletion());

    startListedNodes();

    assertThat(readExport(listedNodes.getFirst())).contains("{" + formatRangeFields(timestamp));
  }

  private static boolean containsText(RaftMessage message) {
    byte[] bytes = new byte[message.getBuffer().capacity()];
    message.getBuffer().getBytes(0, bytes);
    return new String(bytes, UTF_8).contains(TEXT);
  }

  private Step createRangeDeletion() {
    return Steps.deleteRange(ItemRange.ofPrefix(getKey(0, "").getPartition(), "a"));
  }

  private String formatRangeFields(long timestamp) {
    return "\"type\":\"delete_range\",\"commit_timestamp\":\"%d\",\"partition\":\"%s\",\"start\":\"a\",\"end\":\"b\"}"
        .formatted(timestamp, getKey(0, "").getPartition());
  }

  /** Returns a listed node, which is down and which the map no longer gives the shard. */
  private SimulatedNode discardCommitAndMoveShard() {
    MoveSettings settings =
        MoveSettings.newBuilder()
            .setRebuildDelayMillis(10_000)
            .setMaxMoveCount(4)
            .setBytesPerSecond(32 << 20)
            .build();
    discardCommit(ClusterConfig.create(7, 1).withMoves(0, settings), SECOND);
    SimulatedNode node = listedNodes.getFirst();
    cluster.waitUntil(
        "the shard has left the listed node",
        () -> !cluster.getMap().getShards(0).getNodeIdsList().contains(node.getId()));
    return node;
  }

  @Test
  @DetectsMutation(
      name = "recovery-export-reserve",
      rule = "An export leaves twice the disk's reserve available.")
  void rebuildsWithoutAnExportOnANearlyFullDisk() {
    discardCommit(ClusterConfig.create(3, 1), Duration.ofSeconds(35));
    SimulatedNode node = listedNodes.getFirst();
    getLogDirectory(node).setCapacityBytes(10L << 30);
    getLogDirectory(node).setForeignBytes(8_500L << 20);

    startListedNodes();

    assertThat(listExports(node)).isEmpty();
    assertThat(listExports(listedNodes.getLast())).hasSize(1);
  }

  private void discardCommit(ClusterConfig config, Duration idleTime) {
    startCluster(config);
    discardCommit(
        idleTime,
        Steps.put(getKey(0, "note"), ByteString.copyFromUtf8(TEXT), Versions.ANY),
        Steps.append(getKey(0, "log"), ByteString.fromHex("ff")),
        Steps.add(getKey(0, "counter"), -7));
  }

  /** Returns the commit timestamp. After an idleTime of 35 s, a checkpoint covers the commit. */
  private long discardCommit(Duration idleTime, Step... steps) {
    return discardCommit(idleTime, /* homeShard= */ 0, steps);
  }

  private long discardCommit(Duration idleTime, int homeShard, Step... steps) {
    List<SimulatedNode> replicas =
        cluster.getMap().getShards(0).getNodeIdsList().stream().map(cluster::getNode).toList();
    listedNodes = replicas.subList(0, 2);
    SimulatedNode survivor = replicas.getLast();
    survivor.kill();
    cluster.runFor(SECOND);
    // The history's check permits no lost commit.
    var response = new CompletableFuture<Response>();
    listedNodes.getFirst().submitRequest(createCommit(homeShard, steps), response::complete);
    assertCommitted(cluster.waitFor(response));
    cluster.runFor(idleTime);
    listedNodes.forEach(SimulatedNode::kill);
    survivor.start();
    cluster.runFor(SECOND);
    cluster
        .getNodes()
        .forEach(
            node ->
                node.acceptDataLoss(listedNodes.getFirst().getId(), listedNodes.getLast().getId()));
    cluster.waitForLeader(0);
    return response.join().getOutcome().getCommitTimestamp();
  }

  private void startListedNodes() {
    listedNodes.forEach(SimulatedNode::start);
    cluster.waitUntilReady();
    assertThat(readRecord(0, "note").getValue()).isEmpty();
  }

  private static MemoryDirectory getLogDirectory(SimulatedNode node) {
    return node.getDisk().logs().getFirst();
  }

  private static List<String> listExports(SimulatedNode node) {
    return getLogDirectory(node).listFiles().stream()
        .filter(name -> name.startsWith("discarded-"))
        .toList();
  }

  private static List<String> readExport(SimulatedNode node) throws IOException {
    assertThat(listExports(node)).singleElement().asString().matches("discarded-0-\\d+\\.jsonl");
    try (LogFile file = getLogDirectory(node).openFile(listExports(node).getFirst())) {
      byte[] bytes = new byte[(int) file.getSize()];
      file.read(0, ByteBuffer.wrap(bytes));
      return new String(bytes, UTF_8).lines().toList();
    }
  }
}
