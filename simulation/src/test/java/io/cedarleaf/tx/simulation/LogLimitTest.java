package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.server.proto.SnapshotMessage;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** The size of node 0's log while a replica cannot catch up, or cannot release its entries. */
class LogLimitTest extends ScriptedTest {
  private static final int SEGMENT_BYTES = 32 << 10;
  private static final int MAX_LOG_BYTES = 32 * SEGMENT_BYTES;
  private static final ByteString VALUE = ByteString.copyFromUtf8("note".repeat(1_000));

  private long peakLogBytes;

  @Test
  void keepsTheLimitWithSixtyShardsWhileANodeIsDown() throws IOException {
    startWithLogLimit(60, MAX_LOG_BYTES);
    cluster.getNode(2).kill();
    overwriteValues(1_500, index -> index % 60);

    assertThat(peakLogBytes).isBetween((long) MAX_LOG_BYTES, MAX_LOG_BYTES * 5L / 4);
    assertThat(cluster.getEventCounts()).containsEntry("log_rewritten", 0L);
    cluster.getNode(2).start();
    cluster.waitUntilReady();
    assertThat(cluster.getEventCounts().get("snapshot_installed")).isGreaterThanOrEqualTo(60);
  }

  @Test
  @DetectsMutation(
      name = "log-limit-available-space",
      rule = "The log's limit follows the available space.")
  void staysWithinTheAvailableSpaceWhileANodeIsDown() throws IOException {
    startWithLogLimit(3, Long.MAX_VALUE);
    getLogFiles().setCapacityBytes(3 * MAX_LOG_BYTES);
    cluster.getNode(2).kill();
    overwriteValues(1_000, index -> index % 3);

    assertThat(peakLogBytes).isLessThan(MAX_LOG_BYTES * 5L / 4);
  }

  @Test
  @DetectsMutation(
      name = "log-limit-snapshot-hold",
      rule = "Entries that follow a snapshot in transit do not fill the disk.")
  void staysWithinTheAvailableSpaceWhileASnapshotIsSlow() throws IOException {
    startWithLogLimit(3, MAX_LOG_BYTES);
    getLogFiles().setCapacityBytes(3 * MAX_LOG_BYTES);
    for (int item = 0; item < 30; item++) {
      assertCommitted(
          execute(createCommit(0, Steps.put(getKey(0, "n" + item), VALUE, Versions.ANY))));
    }
    cluster.runFor(LoopOptions.DEFAULT.retention().flushInterval().plusSeconds(2));
    cluster.getNode(2).kill();
    cluster.getNode(2).wipeDisk();
    int[] chunkCount = {0};
    MessageRule rule =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(
                    SnapshotMessage.class,
                    message ->
                        message.getGroup() == 0 && message.hasChunk() && ++chunkCount[0] % 5 != 0));
    cluster.getNode(2).start();
    overwriteValues(1_000, _ -> 0);

    assertThat(peakLogBytes).isBetween(MAX_LOG_BYTES * 5L / 4, 2L * MAX_LOG_BYTES);
    rule.stop();
    cluster.waitUntilReady();
  }

  @Test
  @DetectsMutation(
      name = "log-limit-damaged-replica",
      rule = "A damaged replica does not keep all later segments.")
  void keepsTheLimitWhileAReplicaWithADamagedEntryWaitsForItsRepair() throws IOException {
    startWithLogLimit(3, MAX_LOG_BYTES);
    MessageRule rule =
        cluster.getNetwork().dropMessages(Envelope.matching(SnapshotMessage.class, _ -> true));
    overwriteValues(1, _ -> 0);
    cluster.runFor(Duration.ofMillis(100));
    String name =
        getLogFiles().listFiles().stream().filter(LogLimitTest::isSegment).toList().getFirst();
    byte[] content = new byte[(int) getLogFiles().openFile(name).getSize()];
    getLogFiles().openFile(name).read(0, ByteBuffer.wrap(content));
    int valuePosition = Bytes.indexOf(content, VALUE.toByteArray());
    getLogFiles().openFile(name).write(valuePosition + 2_000, ByteBuffer.allocate(1));
    // Unlike a read, a scan bypasses the value cache.
    var scan = ScanRequest.newBuilder().setPartition(getKey(0, "").getPartition()).build();
    assertThat(cluster.waitFor(client.scan(scan)).getRecords(0).getValue()).isEqualTo(VALUE);
    assertThat(cluster.getEventCounts()).containsEntry("replica_damaged", 1L);
    overwriteValues(1_000, _ -> 1);

    assertThat(peakLogBytes).isLessThan(MAX_LOG_BYTES * 3L / 2);
    rule.stop();
    cluster.waitUntil("the repair", () -> cluster.getEventCounts().get("replica_repaired") == 1);
  }

  private void startWithLogLimit(int shardCount, long maxLogBytes) {
    LoopOptions defaults = LoopOptions.DEFAULT;
    LoopOptions.Retention retention = defaults.retention();
    startCluster(
        ClusterConfig.create(3, shardCount)
            .withOptions(
                new LoopOptions(
                    defaults.transactions(),
                    defaults.raft(),
                    new WriteAheadLog.Options(SEGMENT_BYTES),
                    new LoopOptions.Retention(
                        retention.flushInterval(),
                        retention.flushBytes(),
                        retention.maxAge(),
                        maxLogBytes,
                        retention.erasure()),
                    defaults.maxStoreBacklogBytes(),
                    1 << 10,
                    defaults.batching(),
                    defaults.scrub())));
  }

  private void overwriteValues(int count, IntUnaryOperator shardByIndex) throws IOException {
    for (int index = 0; index < count; index++) {
      int shard = shardByIndex.applyAsInt(index);
      assertCommitted(
          execute(createCommit(shard, Steps.put(getKey(shard, "note"), VALUE, Versions.ANY))));
      cluster.runFor(Duration.ofMillis(10));
      long logBytes = 0;
      for (String name : getLogFiles().listFiles()) {
        logBytes += isSegment(name) ? getLogFiles().openFile(name).getSize() : 0;
      }
      peakLogBytes = Math.max(peakLogBytes, logBytes);
    }
  }

  private static boolean isSegment(String name) {
    return name.endsWith(".wal");
  }

  private MemoryDirectory getLogFiles() {
    return cluster.getNode(0).getDisk().logs().getFirst();
  }
}
