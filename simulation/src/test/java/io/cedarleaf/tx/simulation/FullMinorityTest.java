package io.cedarleaf.tx.simulation;

import static io.cedarleaf.tx.simulation.FullDiskTest.setAvailablePercent;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of three disks is full, and the others have room. Node 0 leads the only shard. */
class FullMinorityTest extends ScriptedTest {
  private static final int AVAILABLE_BYTES = 256 << 10;
  private static final int LARGE_VALUE_BYTES = 100 << 10;

  @BeforeEach
  void startNodes() {
    startCluster(3, 1);
  }

  @ParameterizedTest(name = "nodeId={0}, availablePercent={1}")
  @CsvSource({"0, 8", "0, 1", "2, 8", "2, 1"})
  @DetectsMutation(
      name = "disk-full-minority",
      rule = "A shard accepts new data while a majority of its voters has spare space.")
  @DetectsMutation(name = "disk-full-leader", rule = "Leadership leaves the only full disk.")
  void commitsOnTheOtherDisks(int nodeId, int availablePercent) {
    setAvailablePercent(cluster.getNode(nodeId), availablePercent);
    cluster.runFor(SECOND.multipliedBy(2));

    for (int second = 0; second < 10; second++) {
      assertCommitted(putValue("note", LARGE_VALUE_BYTES));
      assertThat(cluster.waitForLeader(0)).isNotEqualTo(nodeId);
      cluster.runFor(SECOND);
    }
  }

  @Test
  void refusesNewDataWhileTheFullDiskIsNeededForAMajority() {
    setAvailablePercent(cluster.getNode(2), 8);
    cluster.getNode(1).kill();
    cluster.runFor(SECOND.multipliedBy(3));

    assertThat(putValue("note", 10).getRefusal().getCode()).isEqualTo(RefusalCode.DISK_FULL);
    assertThat(execute(createRead(0)).hasReadResult()).isTrue();
  }

  @Test
  @DetectsMutation(
      name = "disk-full-small-entries",
      rule = "Small entries do not fill the disk of a follower that the shard does not wait for.")
  void smallEntriesLeaveSpaceOnTheFullDisk() {
    MemoryDirectory disk = exhaustFollowerDisk();

    for (int index = 0; index < 300; index++) {
      assertCommitted(putValue("note-" + index, 1_000));
    }

    assertThat(disk.getAvailableBytes()).isGreaterThan(AVAILABLE_BYTES / 2);
    assertFollowerReplacesLeader(disk, "note-299", 1_000);
  }

  @Test
  @DetectsMutation(
      name = "raft-full-disk-retry",
      rule = "Entries that a full follower drops are not resent with each heartbeat.")
  void resendsDroppedEntriesRarely() {
    exhaustFollowerDisk();
    MessageRule appends =
        cluster
            .getNetwork()
            .copyMessages(
                Envelope.matching(
                    RaftMessage.class,
                    message ->
                        message.getTargetId() == 2 && message.getBuffer().capacity() > 20_000));
    assertCommitted(putValue("note", 30_000));
    assertCommitted(putValue("note", 30_000));
    assertCommitted(putValue("note", 30_000));
    cluster.runFor(SECOND.multipliedBy(20));

    assertThat(appends.getMatchCount()).isBetween(5, 20);
  }

  @Test
  @DetectsMutation(
      name = "raft-full-disk-log",
      rule = "A follower without room for its backlog retains the log no longer than a dead one.")
  void replacesTheBacklogOfALongShortageWithASnapshot() {
    MemoryDirectory disk = exhaustFollowerDisk();
    assertCommitted(putValue("note", LARGE_VALUE_BYTES));
    cluster.runFor(Duration.ofMinutes(4));
    assertThat(cluster.getEventCounts().get("snapshot_send_failed")).isEqualTo(1);

    assertFollowerReplacesLeader(disk, "note", LARGE_VALUE_BYTES);
  }

  private MemoryDirectory exhaustFollowerDisk() {
    MemoryDirectory disk = cluster.getNode(2).getDisk().logs().getFirst();
    disk.setCapacityBytes(1L << 30);
    disk.setForeignBytes(disk.getAvailableBytes() - AVAILABLE_BYTES);
    cluster.runFor(SECOND.multipliedBy(2));
    return disk;
  }

  private void assertFollowerReplacesLeader(MemoryDirectory disk, String item, int sizeBytes) {
    disk.setForeignBytes(0);
    cluster.runFor(SECOND.multipliedBy(5));
    cluster.getNode(0).kill();
    cluster.runFor(SECOND.multipliedBy(3));
    assertThat(readRecord(0, item).getValue().size()).isEqualTo(sizeBytes);
    assertCommitted(putValue("later", LARGE_VALUE_BYTES));
    cluster.getNode(0).start();
    cluster.waitUntilReady();
  }

  private Response putValue(String item, int sizeBytes) {
    ByteString value = ByteString.copyFrom(new byte[sizeBytes]);
    return execute(createCommit(0, Steps.put(getKey(0, item), value, Versions.ANY)));
  }
}
