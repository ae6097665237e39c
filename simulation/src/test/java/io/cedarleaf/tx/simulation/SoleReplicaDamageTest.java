package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SoleReplicaDamageTest extends ScriptedTest {
  /** Fills most of its log segment, or the collector would move it before the read errors. */
  private static final ByteString VALUE = ByteString.copyFromUtf8("value".repeat(2_000));

  @Test
  @DetectsMutation(
      name = "repair-only-replica-verification",
      rule = "A start removes the mark of a damaged only replica whose rows are intact.")
  void staysDamagedOnlyUntilAStartCanReadAllRows() {
    startSingleNode();
    assertCommitted(execute(createCommit(0, Steps.put(getKey(0, "note"), VALUE, Versions.ANY))));
    cluster.runFor(Duration.ofSeconds(33));
    SimulatedNode node = cluster.getNode(0);
    var files = (MemoryDirectory) node.getDisk().getStore(0).getBlobOptions().directory();
    files.listFiles().stream()
        .filter(name -> name.endsWith(".values"))
        .forEach(name -> files.failReads(name, /* start= */ 0, Long.MAX_VALUE));
    // The scrubber finds the errors.
    cluster.runFor(Duration.ofSeconds(40));

    restartNode(node);
    assertThat(cluster.getReplicaStatuses(0).getFirst().getDamage()).contains("is unreadable");

    files.clearReadFaults();
    restartNode(node);
    assertThat(node.getDisk().marks().listFiles()).isEmpty();
    assertThat(readRecord(0, "note").getValue()).isEqualTo(VALUE);
  }

  /** One of the delays ends the flush between the last poll for damage and a truncation. */
  @ParameterizedTest(name = "delayMillis={0}")
  @MethodSource("generateFlushDelays")
  @DetectsMutation(
      name = "repair-missing-group-log",
      rule = "The log of a missing group is not truncated.")
  void keepsTheLogOfAGroupThatAFlushHasLost(int delayMillis) {
    startSingleNode();
    assertCommitted(execute(createCommit(0, Steps.put(getKey(0, "note"), VALUE, Versions.ANY))));
    SimulatedNode node = cluster.getNode(0);
    MemoryStore store = node.getDisk().getStore(0);
    store.loseGroupsInNextFlush(Set.of(0, 1));
    node.setDiskStalled(true);
    cluster.runFor(Duration.ofSeconds(31).plusMillis(delayMillis));
    node.setDiskStalled(false);
    // The first erasure pass syncs the log, which would make a truncation durable.
    cluster.runFor(Duration.ofSeconds(35));
    assertThat(store.getMissingGroups()).isNotEmpty();

    restartNode(node);

    assertThat(cluster.getReplicaStatuses(0)).noneMatch(status -> status.getBlockedByDataLoss());
    assertThat(node.getDisk().marks().listFiles()).isEmpty();
    assertThat(readRecord(0, "note").getValue()).isEqualTo(VALUE);
  }

  static IntStream generateFlushDelays() {
    return IntStream.range(0, 50).map(index -> 5 * index);
  }

  private void restartNode(SimulatedNode node) {
    node.kill();
    node.start();
    cluster.runFor(SECOND);
  }
}
