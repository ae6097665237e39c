package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FullDiskBacklogTest extends ScriptedTest {
  private static final long CAPACITY_BYTES = 1L << 30;
  private static final int BACKLOG_BYTES = 512 << 10;
  private static final long AVAILABLE_BYTES = 16 << 20;

  @Test
  @DetectsMutation(
      name = "disk-full-small-backlog",
      rule = "An exhausted follower stores a small backlog, and so stays a voter.")
  void followerWithSmallBacklogStaysAVoter() {
    startCluster(3, 1);
    MessageRule appends =
        cluster
            .getNetwork()
            .holdMessages(
                Envelope.matching(
                    RaftMessage.class,
                    message ->
                        message.getTargetId() == 2 && message.getBuffer().capacity() > 8_000));
    ByteString value = ByteString.copyFrom(new byte[8_000]);
    assertCommitted(execute(createCommit(0, Steps.put(getKey(0, "note"), value, Versions.ANY))));
    FullDiskTest.setAvailablePercent(cluster.getNode(2), 1);
    cluster.runFor(SECOND.multipliedBy(2));
    appends.stop();
    cluster.runFor(Duration.ofSeconds(35));

    cluster.getNode(1).kill();
    cluster.runFor(SECOND.multipliedBy(5));
    Response response = execute(createRead(0));

    cluster.getNode(1).start();
    FullDiskTest.setAvailablePercent(cluster.getNode(2), 90);
    cluster.waitUntilReady();
    assertThat(response.hasReadResult()).as("%s", response).isTrue();
  }

  @Test
  void answersStatusQueriesAfterManyExpiriesOnExhaustedDisks() {
    startCluster(3, 1);
    Step step = Steps.add(getKey(0, "counter"), 1);
    IntStream.range(0, 300)
        .mapToObj(
            _ ->
                Steps.createStageRequest(0, List.of(step))
                    .setId(createAdd(0).getCommit().getId())
                    .setLifetimeSeconds(5))
        .map(stage -> client.execute(Request.newBuilder().setStage(stage).build()))
        .toList()
        .forEach(response -> assertThat(cluster.waitFor(response).hasDigest()).isTrue());
    cluster.getNodes().forEach(node -> FullDiskTest.setAvailablePercent(node, 1));
    cluster.runFor(SECOND.multipliedBy(10));

    Response response =
        execute(Request.newBuilder().setGetStatus(createAdd(0).getCommit().getId()).build());

    cluster.getNodes().forEach(node -> FullDiskTest.setAvailablePercent(node, 90));
    cluster.waitUntilReady();
    assertThat(response.getOutcome().getStatus()).isEqualTo(TransactionStatus.ABORTED);
  }

  @Test
  @DetectsMutation(
      name = "raft-full-disk-early-demotion",
      rule = "A voter without room for its backlog is demoted at once.")
  void servesReadsAfterRestartBesideFollowerWithoutRoomForItsBacklog() {
    startCluster(3, 1);
    MemoryDirectory disk = cluster.getNode(2).getDisk().logs().getFirst();
    cluster.getNode(2).kill();
    disk.setCapacityBytes(CAPACITY_BYTES);
    disk.setForeignBytes(disk.getAvailableBytes() - 2 * BACKLOG_BYTES);
    ByteString value = ByteString.copyFrom(new byte[BACKLOG_BYTES]);
    assertCommitted(execute(createCommit(0, Steps.put(getKey(0, "large"), value, Versions.ANY))));
    cluster.getNode(2).start();
    cluster.runFor(SECOND);

    cluster.getNode(0).kill();
    cluster.getNode(0).start();
    cluster.runFor(Duration.ofMinutes(1));
    Response response = execute(createRead(0));

    disk.setForeignBytes(0);
    cluster.waitUntilReady();
    assertThat(response.hasReadResult()).as("%s", response).isTrue();
  }

  @Test
  @DetectsMutation(
      name = "disk-full-backlog-sum",
      rule = "The allowance of an exhausted follower limits the sum of its entries.")
  void boundsTheSumOfBacklogEntriesThatEachFit() {
    long storedBytes = measureCatchUpBytes(1);

    assertThat(storedBytes).isBetween((long) BACKLOG_BYTES, AVAILABLE_BYTES / 4);
  }

  @Test
  @DetectsMutation(
      name = "disk-full-backlog-restart",
      rule = "A restart does not renew the allowance of an exhausted follower.")
  void boundsTheStoredBacklogAcrossRestarts() {
    long storedBytes = measureCatchUpBytes(3);

    assertThat(storedBytes).as("stored bytes").isLessThanOrEqualTo(AVAILABLE_BYTES / 4);
  }

  /** Returns the size of the values that an exhausted follower stores in startCount starts. */
  private long measureCatchUpBytes(int startCount) {
    startCluster(3, 1);
    SimulatedNode follower = cluster.getNode(2);
    MemoryDirectory disk = follower.getDisk().logs().getFirst();
    follower.kill();
    disk.setCapacityBytes(CAPACITY_BYTES);
    disk.setForeignBytes(disk.getAvailableBytes() - AVAILABLE_BYTES);
    ByteString value = ByteString.copyFrom(new byte[BACKLOG_BYTES]);
    long[] commitIndexes = new long[20];
    for (int index = 0; index < commitIndexes.length; index++) {
      assertCommitted(
          execute(createCommit(0, Steps.put(getKey(0, "item" + index), value, Versions.ANY))));
      commitIndexes[index] = cluster.getNode(0).getReplicaStatuses().getFirst().getCommitIndex();
    }
    for (int count = 0; count < startCount; count++) {
      if (count > 0) {
        follower.kill();
      }
      follower.start();
      cluster.runFor(SECOND.multipliedBy(3));
    }
    long lastIndex = follower.getReplicaStatuses().getFirst().getLastIndex();
    disk.setForeignBytes(0);
    cluster.waitUntilReady();
    return Arrays.stream(commitIndexes).filter(index -> index <= lastIndex).count() * BACKLOG_BYTES;
  }
}
