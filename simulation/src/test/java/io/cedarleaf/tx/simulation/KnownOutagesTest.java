package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks;
import io.cedarleaf.tx.server.proto.ComparisonMessage;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.storage.scrub.ScrubOptions;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Open and fixed outages although a majority is healthy. Each test ends its fault. */
class KnownOutagesTest extends ScriptedTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final long CAPACITY_BYTES = 10L << 30;

  @Test
  void servesReadsAfterRestartBesideFollowerWithFullDisk() {
    startCluster(3, 1);
    MemoryDirectory disk = cluster.getNode(2).getDisk().logs().getFirst();
    cluster.getNode(2).kill();
    disk.setCapacityBytes(CAPACITY_BYTES);
    disk.setForeignBytes(CAPACITY_BYTES / 100 * 99);
    putValue("large", 20_000);
    cluster.getNode(2).start();
    cluster.runFor(SECOND);

    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(MINUTE);
    Response response = execute(createRead(0));

    disk.setForeignBytes(0);
    cluster.waitUntilReady();
    assertThat(response.hasReadResult()).as("%s", response).isTrue();
  }

  @Test
  void servesReadsAfterRestartBeforeTheDemotionOfAFollowerThatDropsEntries() {
    startCluster(3, 1);
    MemoryDirectory disk = cluster.getNode(2).getDisk().logs().getFirst();
    int valueBytes = 512 << 10;
    disk.setCapacityBytes(CAPACITY_BYTES);
    disk.setForeignBytes(disk.getAvailableBytes() - 2L * valueBytes);
    cluster.runFor(SECOND.multipliedBy(2));
    putValue("large", valueBytes);

    cluster.getNode(0).kill();
    cluster.getNode(0).start();
    cluster.runFor(MINUTE);
    Response response = execute(createRead(0));

    disk.setForeignBytes(0);
    cluster.waitUntilReady();
    expectRefusedRead("H1", response);
  }

  @Test
  void servesAfterRestartBesideFollowerWithBlockedDisk() {
    startCluster(3, 2);
    cluster.getNode(2).setDiskStalled(true);
    commitAdd(0); // Shard 1 stays idle.
    cluster.runFor(Duration.ofSeconds(30));

    cluster.getNode(1).kill();
    cluster.getNode(1).start();
    cluster.runFor(Duration.ofSeconds(10));
    List<Response> responses = List.of(execute(createAdd(0)), execute(createAdd(1)));

    cluster.getNode(2).setDiskStalled(false);
    cluster.waitUntilReady();
    responses.forEach(response -> assertCommitted(response));
  }

  @Test
  void servesReadsAfterPowerCutWhileOneNodeStaysDown() {
    startCluster(3, 1);
    commitAdd(0);

    cluster.getNodes().forEach(SimulatedNode::cutPower);
    cluster.getNodes().subList(0, 2).forEach(SimulatedNode::start);

    expectRefusedReadUntilStart("H17", cluster.getNode(2));
  }

  @Test
  void servesReadsAfterRestartBeforeTheDemotionOfADeadNode() {
    startCluster(3, 1);
    commitAdd(0);

    cluster.getNode(2).kill();
    cluster.runFor(SECOND.multipliedBy(5));
    cluster.getNode(1).kill();
    cluster.getNode(1).start();

    expectRefusedReadUntilStart("H850", cluster.getNode(2));
  }

  @Test
  void servesReadsIfDiskIsLostAfterTheDemotionOfADeadNode() {
    startCluster(3, 1);
    commitAdd(0);

    cluster.getNode(2).kill();
    cluster.runFor(MINUTE);
    cluster.getNode(1).kill();
    cluster.getNode(1).wipeDisk();
    cluster.getNode(1).start();

    expectRefusedReadUntilStart("H852", cluster.getNode(2));
  }

  @Test
  void servesReadsIfVoterDiesBeforeTheReadmissionOfADemotedNode() {
    startCluster(3, 1);
    commitAdd(0);

    cluster.getNode(2).kill();
    cluster.runFor(MINUTE);
    cluster.getNode(1).kill();
    cluster.getNode(2).start();

    expectRefusedReadUntilStart("H851", cluster.getNode(1));
  }

  @Test
  void servesReadsIfVoterLosesItsOutsideCounterAfterTheDemotionOfADeadNode() throws IOException {
    startCluster(3, 1);
    commitAdd(0);

    cluster.getNode(2).kill();
    cluster.runFor(MINUTE);
    SimulatedNode voter = cluster.getNode(1);
    voter.kill();
    ReplicaMarks.markUnverifiedReplicas(
        voter.getDisk().marks(), voter.getStoredMap(), voter.getId());
    voter.start();

    expectRefusedReadUntilStart("H853", cluster.getNode(2));
  }

  private void expectRefusedReadUntilStart(String bugId, SimulatedNode missingNode) {
    cluster.runFor(MINUTE);
    Response response = execute(createRead(0));

    missingNode.start();
    cluster.waitUntilReady();
    expectRefusedRead(bugId, response);
  }

  @Test
  void commitsWhileOneVoterHasFullDisk() {
    startCluster(3, 1);
    FullDiskTest.setAvailablePercent(cluster.getNode(2), 1);
    cluster.runFor(MINUTE);
    Response response = execute(createAdd(0));

    FullDiskTest.setAvailablePercent(cluster.getNode(2), 90);
    cluster.runFor(SECOND.multipliedBy(2));
    commitAdd(0);
    assertCommitted(response);
  }

  @Test
  void servesReadsIfEachReplicaHasAnotherDamagedRow() {
    startCluster(3, 1);
    var read = ReadRequest.newBuilder();
    for (int index = 0; index < 40; index++) {
      putValue("note-" + index, 10);
      read.addKeys(getKey(0, "note-" + index));
    }
    Request request = Request.newBuilder().setRead(read).build();
    cluster.runFor(LoopOptions.DEFAULT.retention().flushInterval().plus(SECOND));
    cluster.getNodes().forEach(SimulatedNode::kill);
    List<NodeDisk> intactDisks = cluster.getNodes().stream().map(SimulatedNode::copyDisk).toList();
    for (SimulatedNode node : cluster.getNodes()) {
      StoredRows.damageRow(node, /* rowIndex= */ 20 + node.getId());
      node.start();
    }

    var _ = execute(request);
    cluster.runFor(MINUTE);
    Response response = execute(request);

    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(node -> node.replaceDisk(intactDisks.get(node.getId())));
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilReady();
    expectRefusedRead("H854", response);
  }

  @Test
  @DetectsMutation(
      name = "twin-deciding-group",
      rule = "The process that its node's lowest group admits keeps running.")
  void keepsOneOfTwoProcessesWithTheSameNodeId() {
    startCluster(3, 2);
    SimulatedNode original = cluster.getNode(2);
    SimulatedNode twin = supersedeBothProcesses(original);
    long readyCount = Stream.of(original, twin).filter(SimulatedNode::isReady).count();
    assertThat(original.isRunning()).isNotEqualTo(twin.isRunning());

    cluster.removeTwin(2, /* replacesOriginal= */ twin.isRunning());
    cluster.waitUntilReady();
    assertThat(readyCount).isEqualTo(1);
  }

  @Test
  void keepsOneOfTwoProcessesWithTheSameNodeIdWhileItsLowestGroupHasNoLeader() {
    // Node 0 also leads the metadata group.
    startCluster(3, 3);
    MessageRule lowestGroupMessages =
        cluster
            .getNetwork()
            .dropMessages(Envelope.matching(RaftMessage.class, message -> message.getGroup() == 0));
    SimulatedNode original = cluster.getNode(2);
    SimulatedNode twin = supersedeBothProcesses(original);
    long runningCount = Stream.of(original, twin).filter(SimulatedNode::isRunning).count();

    lowestGroupMessages.stop();
    cluster.removeTwin(2, /* replacesOriginal= */ twin.isRunning());
    cluster.getNode(2).start();
    cluster.waitUntilReady();
    KnownBug.expectFailure(
        "H855", "runningCount", () -> assertThat(runningCount).as("runningCount").isPositive());
  }

  /** Restarts original beside a twin with a copy of its disk, and returns that a minute later. */
  private SimulatedNode supersedeBothProcesses(SimulatedNode original) {
    original.kill();
    SimulatedNode twin = cluster.addTwin(original.getId());
    twin.replaceDisk(original.copyDisk());
    cluster.runFor(SECOND.multipliedBy(3));

    // Node n leads shard n. Each process is admitted to one shard, then replaces the other process
    // in the second shard, and finally learns of its own successor in the first.
    for (int leaderId : List.of(0, 1, 0)) {
      original.setReachableHosts(hostId -> hostId == leaderId);
      twin.setReachableHosts(hostId -> hostId != leaderId);
      original.start();
      twin.start();
      cluster.runFor(Duration.ofMillis(300));
    }
    cluster.runFor(MINUTE);
    return twin;
  }

  @Test
  void servesReadsIfVoterStopsBesideOutvotedReplica() {
    Response response = readBesideOutvotedReplica(/* wrongRowIndexes= */ List.of(0));
    assertThat(response.hasReadResult()).as("%s", response).isTrue();
  }

  @Test
  void servesReadsIfOutvotedReplicaDiffersAgainAfterVoterStops() {
    expectRefusedRead("H22", readBesideOutvotedReplica(/* wrongRowIndexes= */ List.of(0, 39)));
  }

  @Test
  void servesReadsIfVoterStopsBesideReplicaWithAlteredRows() {
    writeFlushedNotes();
    // The injection restarts node 2, which counts toward a quorum only once it is readmitted.
    MessageRule comparisons =
        cluster.getNetwork().dropMessages(Envelope.matching(ComparisonMessage.class, _ -> true));
    List.of(0, 39).forEach(index -> StoredRows.alterRow(cluster.getNode(2), index, "wrong"));
    cluster.waitUntilReady();
    comparisons.stop();
    cluster.waitUntil(
        "an altered row is found",
        () ->
            cluster.getEventCounts().get("replica_damaged")
                    + cluster.getEventCounts().get("replica_mismatch_found")
                > 0);

    Response response = readWhileSecondNodeIsDown();

    assertThat(response.hasReadResult()).as("%s", response).isTrue();
  }

  private void writeFlushedNotes() {
    LoopOptions options = LoopOptions.DEFAULT.withScrub(new ScrubOptions(SECOND, 1 << 20, 1 << 10));
    startCluster(ClusterConfig.create(3, 1).withOptions(options));
    for (int index = 0; index < 40; index++) {
      putValue("note-" + index, 10);
    }
    cluster.runFor(options.retention().flushInterval().plus(SECOND));
  }

  private Response readBesideOutvotedReplica(List<Integer> wrongRowIndexes) {
    writeFlushedNotes();
    wrongRowIndexes.forEach(index -> StoredRows.overwriteRow(cluster.getNode(2), index, "wrong"));
    // Node 1 stops after node 2 has been outvoted, and before the pass ends.
    MessageRule verdicts =
        cluster
            .getNetwork()
            .copyMessages(
                Envelope.matching(
                    ComparisonMessage.class,
                    message -> message.getVerdict().getDivergedIdsCount() > 0));
    assertThat(cluster.runUntil(() -> verdicts.getMatchCount() > 0, MINUTE)).isTrue();
    verdicts.stop();
    return readWhileSecondNodeIsDown();
  }

  private Response readWhileSecondNodeIsDown() {
    cluster.getNode(1).kill();
    cluster.runFor(MINUTE);
    Response response = execute(createRead(0));

    cluster.getNode(1).start();
    cluster.runFor(MINUTE);
    return response;
  }

  @Test
  void movesLeadershipOffSlowDiskBesideWeakPeer() {
    startCluster(3, 3);
    cluster.getNode(0).setDiskDelay(Duration.ofMillis(200));
    cluster.getNode(1).setDiskDelay(Duration.ofMillis(80));
    var load = new MeteredLoad(cluster, /* readsPerSave= */ 0, /* seed= */ 1);

    load.runPhase(/* saveRate= */ 50, /* durationMillis= */ 20_000);
    int leaderId = cluster.waitForLeader(0);

    load.waitUntilIdle();
    assertThat(leaderId).isNotZero();
  }

  private void putValue(String item, int sizeBytes) {
    ByteString value = ByteString.copyFrom(new byte[sizeBytes]);
    assertCommitted(execute(createCommit(0, Steps.put(getKey(0, item), value, Versions.ANY))));
  }

  private static void expectRefusedRead(String bugId, Response response) {
    KnownBug.expectFailure(
        bugId,
        "code: UNAVAILABLE",
        () -> assertThat(response.hasReadResult()).as("%s", response).isTrue());
  }
}
