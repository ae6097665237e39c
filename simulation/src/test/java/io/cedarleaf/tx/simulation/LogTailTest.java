package io.cedarleaf.tx.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of the log's last bytes, which hold an acknowledged commit. */
class LogTailTest extends ScriptedTest {
  private static final String VALUE = "acknowledged value";
  private static final String FRAME_MAGIC = new String(Ints.toByteArray(0xF7A3E001), ISO_8859_1);

  /** The last bytes of a segment, which include VALUE. */
  private record Tail(MemoryDirectory directory, String name, int offset, int length) {
    ByteBuffer replaceBytes(ByteBuffer replacement) throws IOException {
      var original = ByteBuffer.allocate(length);
      LogFile file = directory.openFile(name);
      file.read(offset, original);
      file.write(offset, replacement);
      file.sync();
      return original.flip();
    }
  }

  @Test
  @DetectsMutation(
      name = "repair-only-log",
      rule = "A node whose damaged log is the only copy of a group does not start.")
  void onlyReplicaRefusesAZeroedTail() throws IOException {
    startSingleNode();
    commitValueAndCutPower();
    Tail tail = findTail(0);
    ByteBuffer original = tail.replaceBytes(ByteBuffer.allocate(tail.length()));

    assertStartIsRefused();

    tail.replaceBytes(original);
    assertValueIsServed();
  }

  @Test
  void onlyReplicaServesEverythingAfterATransientReadError() throws IOException {
    startSingleNode();
    commitValueAndCutPower();
    Tail tail = findTail(0);
    tail.directory().failReads(tail.name(), tail.offset(), tail.offset() + tail.length());

    assertStartIsRefused();

    tail.directory().clearReadFaults();
    assertValueIsServed();
  }

  @ParameterizedTest(name = "includesFrameHeader={0}")
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "repair-log-end-file",
      rule = "A log that stops before the end of its acknowledged frames has a gap.")
  void twoZeroedTailsOfThreeBlockTheGroup(boolean includesFrameHeader) throws IOException {
    startCluster(3, 1);
    cluster.getNode(2).kill();
    commitValueAndCutPower();
    NodeDisk intactDisk = cluster.getNode(0).copyDisk();
    for (int nodeId = 0; nodeId < 2; nodeId++) {
      Tail tail = findTail(nodeId, includesFrameHeader ? FRAME_MAGIC : VALUE);
      tail.replaceBytes(ByteBuffer.allocate(tail.length()));
    }

    assertShardIsRefused();

    cluster.getNodes().forEach(SimulatedNode::cutPower);
    cluster.getNode(0).replaceDisk(intactDisk);
    assertValueIsServed();
  }

  @ParameterizedTest(name = "isWholeSegment={0}")
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "repair-log-deferred-loss",
      rule = "A log keeps its unreadable blocks until the group changes.")
  void threeReplicasServeEverythingAfterTransientReadErrors(boolean isWholeSegment)
      throws IOException {
    startCluster(3, 1);
    cluster.getNode(2).kill();
    commitValueAndCutPower();
    List<Tail> tails = List.of(findTail(0), findTail(1));
    for (Tail tail : tails) {
      tail.directory().failReads(tail.name(), isWholeSegment ? 0 : tail.offset(), Long.MAX_VALUE);
    }
    for (int startCount = 0; startCount < 2; startCount++) {
      assertShardIsRefused();
      cluster.runFor(Duration.ofSeconds(130));
      cluster.getNodes().forEach(SimulatedNode::cutPower);
    }

    tails.forEach(tail -> tail.directory().clearReadFaults());
    assertValueIsServed();
  }

  @ParameterizedTest(name = "unreadablePrefix={0}")
  @ValueSource(strings = {"", "log.end"})
  void threeReplicasServeEverythingAfterUnreadableFiles(String unreadablePrefix) {
    startCluster(3, 1);
    cluster.getNode(2).kill();
    commitValueAndCutPower();
    failLogReads(0, unreadablePrefix);
    failLogReads(1, unreadablePrefix);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(130));
    cluster.getNodes().forEach(SimulatedNode::cutPower);

    for (SimulatedNode node : cluster.getNodes()) {
      node.getDisk().logs().forEach(MemoryDirectory::clearReadFaults);
    }
    assertValueIsServed();
  }

  @Test
  void repairsALogWithAnUnreadableEndFileFromThePeers() {
    startCluster(3, 1);
    commitValueAndCutPower();
    failLogReads(0, "log.end");

    assertValueIsServed();

    cluster.runFor(Duration.ofSeconds(130));
    cluster.getNodes().forEach(SimulatedNode::cutPower);
    assertValueIsServed();
    assertThat(cluster.getNode(0).getDisk().logs())
        .flatMap(MemoryDirectory::listFiles)
        .noneMatch(name -> name.endsWith(".saved-end"));
  }

  @Test
  void repairsOneUnreadableLogFromThePeers() throws IOException {
    startCluster(3, 1);
    commitValueAndCutPower();
    Tail tail = findTail(0);
    tail.directory().failReads(tail.name(), tail.offset(), Long.MAX_VALUE);

    assertValueIsServed();

    cluster.runFor(Duration.ofSeconds(130));
    assertThat(cluster.getNode(0).getDisk().marks().listFiles()).isEmpty();
    assertThat(tail.directory().listFiles()).doesNotContain(tail.name());
  }

  private void failLogReads(int nodeId, String namePrefix) {
    cluster.getNode(nodeId).reportLogDamage();
    for (MemoryDirectory directory : cluster.getNode(nodeId).getDisk().logs()) {
      directory.listFiles().stream()
          .filter(name -> name.startsWith(namePrefix))
          .forEach(name -> directory.failReads(name, 0, Long.MAX_VALUE));
    }
  }

  private void commitValueAndCutPower() {
    ByteString value = ByteString.copyFromUtf8(VALUE);
    assertCommitted(execute(createCommit(0, Steps.put(getKey(0, "note"), value, Versions.ANY))));
    cluster.getNodes().forEach(SimulatedNode::cutPower);
  }

  private Tail findTail(int nodeId) throws IOException {
    return findTail(nodeId, VALUE);
  }

  /** Returns the tail from the last occurrence of prefix that does not follow VALUE. */
  private Tail findTail(int nodeId, String prefix) throws IOException {
    for (MemoryDirectory directory : cluster.getNode(nodeId).getDisk().logs()) {
      for (String name : directory.listFiles()) {
        LogFile file = directory.openFile(name);
        byte[] content = new byte[(int) file.getSize()];
        file.read(0, ByteBuffer.wrap(content));
        var text = new String(content, ISO_8859_1);
        int offset = text.lastIndexOf(prefix, text.indexOf(VALUE));
        if (offset >= 0) {
          return new Tail(directory, name, offset, content.length - offset);
        }
      }
    }
    throw new AssertionError("no log of nodeId=%d holds the value".formatted(nodeId));
  }

  private void assertStartIsRefused() {
    SimulatedNode node = cluster.getNode(0);
    node.reportLogDamage();
    node.start();
    cluster.runFor(SECOND);
    assertThat(node.hasRefusedStart()).isTrue();
    assertThat(node.isRunning()).isFalse();
  }

  private void assertShardIsRefused() {
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SECOND.multipliedBy(5));
    var read = Request.newBuilder().setRead(ReadRequest.newBuilder().addKeys(getKey(0, "note")));
    assertThat(cluster.waitFor(cluster.sendRequest(0, read.build())).hasRefusal()).isTrue();
    assertThat(cluster.getReplicaStatuses(0)).anyMatch(status -> status.getBlockedByDataLoss());
  }

  private void assertValueIsServed() {
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SECOND.multipliedBy(5));
    assertThat(cluster.getNodes()).allMatch(SimulatedNode::isRunning);
    assertThat(cluster.getReplicaStatuses(0)).noneMatch(status -> status.getLost());
    assertThat(readRecord(0, "note").getValue().toStringUtf8()).isEqualTo(VALUE);
  }
}
