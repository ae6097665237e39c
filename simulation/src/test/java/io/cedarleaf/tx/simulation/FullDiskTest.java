package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Disks that fill together: none has the space to continue without another. Shard 0 is on the nodes
 * 0 to 2 and led by node 0. Shard 1 is on the nodes 1 to 3.
 */
class FullDiskTest extends ScriptedTest {
  private static final ByteString VALUE = ByteString.copyFrom(new byte[20_000]);
  private static final long CAPACITY_BYTES = 10L << 30;
  private static final int LOW_PERCENT = 8;
  private static final int NO_SPARE_PERCENT = 15;
  private static final int EXHAUSTED_PERCENT = 1;
  private static final int AMPLE_PERCENT = 90;

  @BeforeEach
  void writeNotes() {
    startCluster(4, 2);
    assertCommitted(execute(createCommit(0, createPut(0, "note-0"), createPut(1, "note-0"))));
    cluster.getNodes().forEach(node -> setAvailablePercent(node, NO_SPARE_PERCENT));
  }

  @ParameterizedTest(name = "nodeId={0}")
  @ValueSource(ints = {0, 2})
  @DetectsMutation(
      name = "disk-full-follower",
      rule = "A shard refuses new data while a follower's disk is nearly full.")
  void acceptsOnlyReadsAndDeletesUntilSpaceReturns(int nodeId) {
    setAvailablePercent(nodeId, LOW_PERCENT);

    assertRefused(createCommit(0, createPut(0, "new")), nodeId);
    assertRefused(createCommit(0, Steps.append(getKey(0, "log"), VALUE)), nodeId);
    assertRefused(createAdd(0), nodeId);
    assertRefused(createStage(0, createPut(0, "new")), nodeId);
    assertThat(readRecord(0, "note-0").getValue()).isEqualTo(VALUE);
    assertCommitted(execute(createCommit(0, createDelete(0), Steps.add(getKey(0, "count"), -1))));
    assertThat(readRecord(0, "note-0").getKind()).isEqualTo(RecordKind.ABSENT);

    setAvailablePercent(nodeId, AMPLE_PERCENT);
    assertCommitted(execute(createCommit(0, createPut(0, "new"))));
  }

  @Test
  @DetectsMutation(
      name = "disk-full-participant",
      rule = "A participant refuses new data while its disk is nearly full.")
  void participantRefusesNewDataAndLeavesTransactionOpen() {
    setAvailablePercent(3, LOW_PERCENT);
    Request commit = createCommit(0, createPut(0, "new"), createPut(1, "new"));

    assertRefused(commit, 3);
    assertRefused(createStage(0, createPut(1, "new")), 3);
    assertThat(readRecord(0, "new").getKind()).isEqualTo(RecordKind.ABSENT);
    assertCommitted(execute(createCommit(0, createPut(0, "other"), createDelete(1))));

    setAvailablePercent(3, AMPLE_PERCENT);
    assertCommitted(execute(commit));
  }

  @Test
  void acceptsWritesOnceFullNodeIsStopped() {
    setAvailablePercent(2, EXHAUSTED_PERCENT);
    assertRefused(createCommit(0, createDelete(0)), 2);

    cluster.getNode(2).kill();
    cluster.runFor(SECOND.multipliedBy(3));

    assertCommitted(execute(createCommit(0, createPut(0, "new"))));
  }

  @Test
  @DetectsMutation(
      name = "disk-full-backlog-limit",
      rule = "An exhausted follower stores at most a quarter of its available space.")
  @DetectsMutation(
      name = "disk-full-catch-up",
      rule = "A node without disk space stores no large entry.")
  void exhaustedFollowerCatchesUpOnlyOnceSpaceReturns() {
    setAvailablePercent(2, EXHAUSTED_PERCENT);
    cluster.getNode(2).kill();
    cluster.runFor(SECOND.multipliedBy(3));
    // The follower would store a backlog of up to a quarter of its available space.
    for (MemoryDirectory files : cluster.getNode(2).getDisk().logs()) {
      files.setForeignBytes(0);
      files.setForeignBytes(files.getAvailableBytes() - 3L * VALUE.size());
    }
    assertCommitted(execute(createCommit(0, createPut(0, "new"))));
    long commitIndex = cluster.getNode(0).getReplicaStatuses().getFirst().getCommitIndex();

    cluster.getNode(2).start();
    cluster.runFor(SECOND.multipliedBy(3));
    assertThat(cluster.getNode(2).getReplicaStatuses().getFirst().getLastIndex())
        .isLessThan(commitIndex);

    setAvailablePercent(2, AMPLE_PERCENT);
    cluster.waitUntilReady();
    assertCommitted(execute(createCommit(0, createPut(0, "later"))));
  }

  private void setAvailablePercent(int nodeId, int percent) {
    setAvailablePercent(cluster.getNode(nodeId), percent);
    cluster.runFor(SECOND.multipliedBy(2));
  }

  static void setAvailablePercent(SimulatedNode node, int percent) {
    for (MemoryDirectory files : node.getDisk().logs()) {
      files.setCapacityBytes(CAPACITY_BYTES);
      files.setForeignBytes(CAPACITY_BYTES / 100 * (100 - percent));
    }
  }

  private void assertRefused(Request request, int nodeId) {
    var refusal = execute(request).getRefusal();
    assertThat(refusal.getCode()).isEqualTo(RefusalCode.DISK_FULL);
    assertThat(refusal.getMessage()).contains("the disk of node " + nodeId);
  }

  private Request createStage(int homeShard, Step step) {
    var stage = Steps.createStageRequest(0, List.of(step));
    stage.setId(createCommit(homeShard, step).getCommit().getId());
    return Request.newBuilder().setStage(stage).build();
  }

  private Step createPut(int shard, String item) {
    return Steps.put(getKey(shard, item), VALUE, Versions.ANY);
  }

  private Step createDelete(int shard) {
    return Steps.delete(getKey(shard, "note-0"), Versions.ANY);
  }
}
