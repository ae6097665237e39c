package io.cedarleaf.tx.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.Refusal;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to chosen values in the blob files and the logs. Node n leads shard n. */
class RepairTest extends ScriptedTest {
  private static final int SHARD_COUNT = 3;
  private static final int NOTE_COUNT = 40;
  private static final Duration FLUSH_TIME = Duration.ofSeconds(33);

  /**
   * The pass is due 5 s after the copy's report, and each of the groups then waits for its turn.
   */
  private static final Duration COPY_VERIFICATION_TIMEOUT = Duration.ofSeconds(8);

  @BeforeEach
  void writeNotes() {
    startCluster(3, SHARD_COUNT);
    for (int note = 0; note < NOTE_COUNT; note++) {
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        ByteString value = ByteString.copyFromUtf8(createValue(shard, note));
        assertCommitted(
            execute(
                createCommit(shard, Steps.put(getKey(shard, "n" + note), value, Versions.ANY))));
      }
    }
  }

  @Test
  void repairsOnlyTheDamagedReplicaOfEachNode() throws IOException {
    cluster.runFor(FLUSH_TIME);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      damageValue(getBlobFiles(shard), shard, 5);
    }
    waitForRepair();
    assertThat(cluster.getEventCounts())
        .containsEntry("replica_damaged", 3L)
        .containsEntry("snapshot_installed", 3L);
  }

  @Test
  @DetectsMutation(
      name = "repair-install-space",
      rule = "An install waits until its snapshot fits on the disk.")
  void repairsAShardThatExceedsTheFreeSpaceOfADiskThatIs85PercentFull() throws IOException {
    cluster.runFor(FLUSH_TIME);
    MemoryDirectory files = getBlobFiles(0);
    files.setCapacityBytes((long) ((files.getCapacityBytes() - files.getAvailableBytes()) / 0.85));
    damageValue(files, 0, 5);
    var _ = client.read(List.of(getKey(0, "n5")));
    cluster.waitUntil(
        "the repair",
        () -> {
          assertThat(files.getAvailableBytes()).isPositive();
          return cluster.getEventCounts().get("replica_repaired") == 1;
        });
    waitForRepair();
  }

  @Test
  @DetectsMutation(
      name = "repair-trust-damaged",
      rule = "A damaged replica is trusted only if the operator accepts data loss.")
  @DetectsMutation(
      name = "repair-verified-snapshot",
      rule = "Rows are erased only for a snapshot that its sender has read without damage.")
  void keepsEveryDamagedCopyAndRefusesWithTheCauseIfNoneIsIntact() throws IOException {
    cluster.runFor(FLUSH_TIME);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      damageValue(getBlobFiles(nodeId), 0, nodeId);
    }
    var _ = cluster.sendRequest(0, createNoteRead(0));
    cluster.waitUntil(
        "all damage is found",
        () -> countReplicas(0, status -> !status.getDamage().isEmpty()) == 3);
    for (SimulatedNode node : cluster.getNodes()) {
      assertThat(node.getDisk().marks().listFiles()).doesNotContain("0.erased");
    }
    restartAllNodes();
    cluster.getNodes().forEach(SimulatedNode::trustDisk);
    assertShardZeroIsRefused();
    assertNotesAreIntact(1);

    cluster.getNodes().forEach(SimulatedNode::acceptDataLoss);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.moveLeader(0, nodeId);
      assertThat(readRecord(0, "n9").getValue().toStringUtf8()).isEqualTo(createValue(0, 9));
    }
    for (int note = 0; note < 3; note++) {
      assertCommitted(
          execute(
              createCommit(
                  0,
                  Steps.put(
                      getKey(0, "n" + note),
                      ByteString.copyFromUtf8("new" + note),
                      Versions.ANY))));
    }
  }

  @ParameterizedTest(name = "trustedNodeCount={0}")
  @ValueSource(ints = {1, 3})
  void salvagesEachValueThatAnyDamagedReplicaStillHolds(int trustedNodeCount) throws IOException {
    cluster.runFor(FLUSH_TIME);
    for (int note = 0; note < NOTE_COUNT; note++) {
      damageValue(getBlobFiles(note % 3), 0, note);
      damageValue(getBlobFiles((note + 1) % 3), 0, note);
    }
    findAllDamage();
    trustNewestReplicas(trustedNodeCount);
    cluster.runFor(Duration.ofSeconds(25));
    waitForRepair();
  }

  /** The salvage takes one round trip per large value, and so lasts longer than a snapshot. */
  @Test
  @DetectsMutation(
      name = "repair-salvage-before-snapshot",
      rule = "A replica with lost values asks a peer for them before it replaces that peer's rows.")
  void salvagesAllLostValuesBeforeItReplacesTheirLastCopy() throws IOException {
    int[] notes = IntStream.range(NOTE_COUNT, NOTE_COUNT + 30).toArray();
    IntFunction<ByteString> largeValues =
        note -> ByteString.copyFromUtf8(createValue(0, note).repeat(60));
    for (int note : notes) {
      Step put = Steps.put(getKey(0, "n" + note), largeValues.apply(note), Versions.ANY);
      assertCommitted(execute(createCommit(0, put)));
    }
    cluster.runFor(FLUSH_TIME);
    damageValue(getBlobFiles(0), 0, 0);
    for (int note : notes) {
      damageValue(getBlobFiles(1), 0, note);
      damageValue(getBlobFiles(2), 0, note);
    }
    findAllDamage();
    cluster.getNode(0).kill();
    cluster.getNode(1).acceptDataLoss();
    cluster.getNode(2).acceptDataLoss();
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(execute(createNoteRead(notes[0])).getRefusal().getCode())
        .isEqualTo(RefusalCode.VALUE_LOST);
    cluster.getNode(0).start();
    cluster.runFor(Duration.ofSeconds(25));
    for (int note : notes) {
      assertThat(execute(createNoteRead(note)).hasRefusal()).isFalse();
      assertThat(readRecord(0, "n" + note).getValue()).isEqualTo(largeValues.apply(note));
    }
  }

  @Test
  @DetectsMutation(
      name = "repair-salvage-durable",
      rule = "A salvaged value is durable before a snapshot replaces the replica that supplied it.")
  void keepsASalvagedValueIfItsHoldersCrashWhileItsSourceIsReplaced() throws IOException {
    cluster.runFor(FLUSH_TIME);
    damageValue(getBlobFiles(0), 0, 0);
    damageValue(getBlobFiles(1), 0, 1);
    damageValue(getBlobFiles(2), 0, 1);
    findAllDamage();
    cluster.getNode(0).kill();
    cluster.getNode(1).acceptDataLoss();
    cluster.getNode(2).acceptDataLoss();
    cluster.runFor(Duration.ofSeconds(5));
    cluster.getNode(0).start();
    BooleanSupplier isErased =
        () -> cluster.getNode(0).getDisk().marks().listFiles().contains("0.erased");
    assertThat(cluster.runUntil(isErased, Duration.ofSeconds(20))).isTrue();
    cluster.getNode(1).kill();
    cluster.getNode(2).kill();
    cluster.runFor(FLUSH_TIME);
    cluster.getNode(1).start();
    cluster.getNode(2).start();
    cluster.runFor(Duration.ofSeconds(25));
    assertThat(execute(createNoteRead(1)).getRefusal().getMessage()).isEmpty();
    assertNotesAreIntact(0);
  }

  @Test
  void refusesOnlyAValueThatNoReplicaHoldsAlsoAfterASnapshot() throws IOException {
    cluster.runFor(FLUSH_TIME);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      damageValue(getBlobFiles(nodeId), 0, 0);
    }
    findAllDamage();
    trustNewestReplicas(1);
    cluster.waitUntilReady();
    assertThat(cluster.getEventCounts()).containsEntry("snapshot_installed", 2L);
    restartAllNodes();
    // Includes a pass of the scrubber, and a comparison of the replicas.
    cluster.runFor(Duration.ofSeconds(70));
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.moveLeader(0, nodeId);
      assertThat(execute(createNoteRead(0)).getRefusal().getCode())
          .isEqualTo(RefusalCode.VALUE_LOST);
      assertThat(readRecord(0, "n1").getValue().toStringUtf8()).isEqualTo(createValue(0, 1));
      assertThat(cluster.getNode(nodeId).getDisk().marks().listFiles()).isEmpty();
    }
    ByteString value = ByteString.copyFromUtf8(createValue(0, 0));
    assertCommitted(execute(createCommit(0, Steps.put(getKey(0, "n0"), value, Versions.ANY))));
    waitForRepair();
  }

  /** Only a replica with the newest log can be elected. */
  private void trustNewestReplicas(int count) {
    List<ReplicaStatus> statuses = cluster.getReplicaStatuses(0);
    cluster.getNodes().stream()
        .sorted(comparingLong(node -> -statuses.get(node.getId()).getLastIndex()))
        .limit(count)
        .forEach(SimulatedNode::acceptDataLoss);
  }

  private void findAllDamage() {
    var _ = cluster.sendRequest(0, createNoteRead(0));
    cluster.waitUntil(
        "all damage is found",
        () ->
            countReplicas(
                    0, status -> !status.getDamage().isEmpty() && status.getBlockedByDataLoss())
                == 3);
  }

  @Test
  void losesOnlyOneReplicaToADamagedLogByteOnEachNode() throws IOException {
    cluster.runFor(Duration.ofMillis(20));
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      damageValue(getLogFiles(shard), shard, NOTE_COUNT - 1);
    }
    restartAllNodes();
    waitForRepair();
    assertThat(cluster.getEventCounts()).containsEntry("replica_lost", 3L);
  }

  @Test
  @DetectsMutation(
      name = "repair-lost-mark-read",
      rule = "A start reads the lost marks of earlier starts.")
  @DetectsMutation(
      name = "repair-lost-mark",
      rule = "A replica that lost log entries is marked as lost on disk.")
  @DetectsMutation(
      name = "repair-trust-needs-acceptance",
      rule = "A lost replica is trusted only if the operator accepts data loss.")
  void remembersLostReplicasAcrossRestartsUntilTheLossIsAccepted() throws IOException {
    cluster.runFor(FLUSH_TIME);
    cluster.getNodes().forEach(SimulatedNode::kill);
    // The next start writes a new log, so later starts know of the loss only from the marks.
    for (int nodeId = 0; nodeId < 2; nodeId++) {
      getLogFiles(nodeId).listFiles().forEach(getLogFiles(nodeId)::deleteFile);
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SECOND);
    for (int nodeId = 0; nodeId < 2; nodeId++) {
      assertThat(cluster.getNode(nodeId).getDisk().marks().listFiles()).contains("0.lost");
    }
    restartAllNodes();
    cluster.getNodes().forEach(SimulatedNode::trustDisk);
    assertShardZeroIsRefused();
    assertThat(countReplicas(0, ReplicaStatus::getLost)).isEqualTo(2);

    cluster.getNode(0).acceptDataLoss();
    waitForRepair();
  }

  @Test
  void remembersLostReplicasWhoseMarksAreDeleted() throws IOException {
    List<SimulatedNode> wipedNodes = cluster.getNodes().subList(0, 2);
    cluster.getNodes().forEach(SimulatedNode::kill);
    wipedNodes.forEach(SimulatedNode::wipeDisk);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SECOND);
    for (SimulatedNode node : wipedNodes) {
      node.kill();
      node.getDisk().marks().listFiles().forEach(node.getDisk().marks()::deleteFile);
      node.start();
    }
    cluster.runFor(SECOND.multipliedBy(5));
    assertThat(cluster.findLeader(0)).isEmpty();
    assertThat(countReplicas(0, ReplicaStatus::getLost)).isEqualTo(2);

    cluster.getNode(0).acceptDataLoss();
    waitForRepair();
  }

  @Test
  @DetectsMutation(
      name = "repair-log-outlives-store",
      rule = "Damage to the store keeps the log and the votes.")
  void keepsTheLogsAndVotesOfTwoNodesWhoseStoresAreGone() {
    cluster.runFor(FLUSH_TIME);
    for (int nodeId = 0; nodeId < 2; nodeId++) {
      cluster.getNode(nodeId).kill();
      MemoryStore store = cluster.getNode(nodeId).getDisk().stores().getFirst();
      store.deleteRows(Ints.toByteArray(0), Ints.toByteArray(SHARD_COUNT + 1));
      store.flush();
    }
    restartAllNodes();
    assertThat(cluster.getEventCounts()).containsEntry("replica_lost", 0L);
    waitForRepair();
  }

  @Test
  void haltsWithoutServingIfTheLogOfAnOnlyReplicaIsDamaged() throws IOException {
    assertOnlyReplicaHalts(1);
  }

  @Test
  void onlyReplicaDoesNotTakeItsLastCommitForATornWrite() throws IOException {
    assertOnlyReplicaHalts(2_048);
  }

  private void assertOnlyReplicaHalts(int damagedBytes) throws IOException {
    ClusterConfig three = cluster.getConfig();
    var single =
        new SimulatedCluster(
            new ClusterConfig(
                List.of(1),
                SHARD_COUNT,
                1,
                three.options(),
                three.networkLatency(),
                three.diskLatency(),
                0,
                three.moveSettings()),
            1);
    single.waitUntilReady();
    Step put = Steps.put(getKey(0, "n0"), ByteString.copyFromUtf8(createValue(0, 0)), Versions.ANY);
    assertCommitted(single.waitFor(single.sendRequest(0, createCommit(0, put))));
    SimulatedNode node = single.getNode(0);
    node.cutPower();
    damageValue(node.getDisk().logs().getFirst(), 0, 0, damagedBytes);
    node.start();
    assertThatThrownBy(single::waitUntilReady).hasMessageContaining("group=0 has no other replica");
  }

  private void assertShardZeroIsRefused() {
    Refusal refusal = cluster.waitFor(cluster.sendRequest(1, createNoteRead(9))).getRefusal();
    assertThat(refusal.getCode()).isEqualTo(RefusalCode.UNAVAILABLE);
    assertThat(refusal.getMessage()).contains("no trustworthy replica");
  }

  private Request createNoteRead(int note) {
    return Request.newBuilder()
        .setRead(ReadRequest.newBuilder().addKeys(getKey(0, "n" + note)))
        .build();
  }

  private void restartAllNodes() {
    cluster.getNodes().forEach(SimulatedNode::cutPower);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SECOND);
  }

  /** Reads every note from every replica. */
  private void waitForRepair() {
    IntStream.range(0, SHARD_COUNT).forEach(this::assertNotesAreIntact);
    cluster.waitUntilReady();
    for (SimulatedNode node : cluster.getNodes()) {
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        cluster.moveLeader(shard, node.getId());
        assertNotesAreIntact(shard);
      }
      assertThat(node.getDisk().marks().listFiles()).allMatch(name -> name.endsWith(".copied"));
    }
    BooleanSupplier hasNoMarks =
        () ->
            cluster.getNodes().stream()
                .allMatch(node -> node.getDisk().marks().listFiles().isEmpty());
    assertThat(cluster.runUntil(hasNoMarks, COPY_VERIFICATION_TIMEOUT))
        .as("a comparison has verified each copy")
        .isTrue();
  }

  private void assertNotesAreIntact(int shard) {
    for (int note = 0; note < NOTE_COUNT; note++) {
      assertThat(readRecord(shard, "n" + note).getValue().toStringUtf8())
          .isEqualTo(createValue(shard, note));
    }
  }

  private long countReplicas(int shard, Predicate<ReplicaStatus> condition) {
    return cluster.getReplicaStatuses(shard).stream().filter(condition).count();
  }

  private MemoryDirectory getLogFiles(int nodeId) {
    return cluster.getNode(nodeId).getDisk().logs().getFirst();
  }

  private MemoryDirectory getBlobFiles(int nodeId) {
    return (MemoryDirectory)
        cluster.getNode(nodeId).getDisk().stores().getFirst().getBlobOptions().directory();
  }

  private static void damageValue(MemoryDirectory directory, int shard, int note)
      throws IOException {
    damageValue(directory, shard, note, 1);
  }

  private static void damageValue(MemoryDirectory directory, int shard, int note, int damagedBytes)
      throws IOException {
    for (String name : directory.listFiles()) {
      LogFile file = directory.openFile(name);
      byte[] content = new byte[(int) file.getSize()];
      file.read(0, ByteBuffer.wrap(content));
      int offset = new String(content, ISO_8859_1).indexOf(createValue(shard, note));
      if (offset >= 0) {
        file.write(offset + 100, ByteBuffer.allocate(damagedBytes));
        file.sync();
        return;
      }
    }
    throw new AssertionError("no file holds note=%d of shard=%d".formatted(note, shard));
  }

  private static String createValue(int shard, int note) {
    return "<shard %d note %d>".formatted(shard, note).repeat(300);
  }
}
