package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The operator accepts a loss while the intact blob files of all nodes are unreadable. */
class UnreadableValueTest extends ScriptedTest {
  /** Fills most of its log segment, or the collector would move it before the read errors. */
  private static final ByteString VALUE = ByteString.copyFromUtf8("value".repeat(2_000));

  /** Includes a pass of the scrubber, which has the collector empty the files, and flushes. */
  private static final Duration COLLECTION_TIME = Duration.ofSeconds(130);

  private List<String> unreadableNames;

  @BeforeEach
  void acceptLoss() {
    startCluster(3, 1);
    putNote();
    cluster.runFor(Duration.ofSeconds(33));
    restartAllNodes();
    unreadableNames = listBlobFiles(cluster.getNode(0));
    for (SimulatedNode node : cluster.getNodes()) {
      listBlobFiles(node).forEach(name -> getBlobFiles(node).failReads(name, 0, Long.MAX_VALUE));
    }
    var _ = cluster.sendRequest(0, createNoteRead());
    cluster.waitUntil(
        "all replicas are damaged",
        () ->
            cluster.getReplicaStatuses(0).stream()
                .allMatch(
                    status -> !status.getDamage().isEmpty() && status.getBlockedByDataLoss()));
    cluster.getNodes().forEach(SimulatedNode::acceptDataLoss);
    cluster.runFor(COLLECTION_TIME);
    restartAllNodes();
    cluster.runFor(COLLECTION_TIME);
    assertThat(execute(createNoteRead()).getRefusal().getCode()).isEqualTo(RefusalCode.VALUE_LOST);
  }

  @Test
  @DetectsMutation(
      name = "repair-unreadable-blob-file",
      rule = "The collector keeps the file of an unreadable value.")
  @DetectsMutation(
      name = "repair-unreadable-blob-reference",
      rule = "A value that is given up after a read error keeps its location.")
  void restoresTheValueOnAllNodesOnceOneCanReadIt() {
    getBlobFiles(cluster.getNode(1)).clearReadFaults();
    cluster.runFor(Duration.ofSeconds(25));

    assertThat(cluster.getReplicaStatuses(0))
        .extracting(ReplicaStatus::getLostKeysCount)
        .containsOnly(0);
    assertThat(readRecord(0, "note").getValue()).isEqualTo(VALUE);
  }

  @Test
  void deletesTheFilesOnceTheValueIsOverwritten() {
    assertThat(listBlobFiles(cluster.getNode(0))).isNotEmpty().containsAll(unreadableNames);

    putNote();
    cluster.runFor(COLLECTION_TIME.multipliedBy(2));

    assertThat(listBlobFiles(cluster.getNode(0))).doesNotContainAnyElementsOf(unreadableNames);
  }

  private void putNote() {
    assertCommitted(execute(createCommit(0, Steps.put(getKey(0, "note"), VALUE, Versions.ANY))));
  }

  private Request createNoteRead() {
    return Request.newBuilder()
        .setRead(ReadRequest.newBuilder().addKeys(getKey(0, "note")))
        .build();
  }

  private void restartAllNodes() {
    cluster.getNodes().forEach(SimulatedNode::cutPower);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilReady();
  }

  private static List<String> listBlobFiles(SimulatedNode node) {
    return getBlobFiles(node).listFiles().stream()
        .filter(name -> name.endsWith(".values"))
        .toList();
  }

  private static MemoryDirectory getBlobFiles(SimulatedNode node) {
    return (MemoryDirectory) node.getDisk().getStore(0).getBlobOptions().directory();
  }
}
