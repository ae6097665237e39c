package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.Feed;
import io.cedarleaf.tx.api.proto.FeedState;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.testing.DetectsMutation;
import org.junit.jupiter.api.Test;

/** A feed without a consumer, on a shard whose follower has a small disk. */
class DeadConsumerTest extends ScriptedTest {
  private static final ByteString VALUE = ByteString.copyFrom(new byte[20_000]);
  private static final long CAPACITY_BYTES = 24_000_000;

  @Test
  void feedExpiresBeforeAFollowersDiskRefusesSaves() {
    startCluster(3, 1);
    cluster.waitFor(
        client.getFeeds().create(CreateFeedRequest.newBuilder().setName("dead").build()));
    long firstTimestamp = overwriteNote();
    cluster.runFor(cluster.getConfig().options().transactions().snapshotLifetime().multipliedBy(2));
    overwriteNote();
    assertThat(readAt(firstTimestamp).hasReadResult()).isTrue();
    assertThat(getFeed().getState()).isEqualTo(FeedState.FEED_STATE_ACTIVE);

    assertThat(cluster.getNode(0).getReplicaStatuses().getFirst().getFeedLagMillis())
        .isGreaterThan(100_000);

    // The reserve is a tenth of this disk.
    FullDiskTest.setAvailablePercent(cluster.getNode(2), 18);
    cluster.runFor(SECOND.multipliedBy(5));

    overwriteNote();
    assertThat(cluster.getNode(0).getReplicaStatuses().getFirst().getExpiredFeedCount()).isOne();
    assertThat(cluster.getEventCounts().get("feed_expired")).isOne();
    assertThat(getFeed().getExpiryReason()).contains("disk");
    assertThat(readAt(firstTimestamp).getRefusal().getCode())
        .isEqualTo(RefusalCode.SNAPSHOT_EXPIRED);
    Request read =
        Request.newBuilder().setReadFeed(ReadFeedRequest.newBuilder().setName("dead")).build();
    assertThat(execute(read).getRefusal().getCode()).isEqualTo(RefusalCode.FEED_EXPIRED);
  }

  @Test
  @DetectsMutation(
      name = "retention-write-rate",
      rule = "A feed expires by the time that is left on a disk at its current write rate.")
  void feedExpiresBeforeFastWritesFillTheDisk() {
    startCluster(3, 1);
    cluster.waitFor(
        client.getFeeds().create(CreateFeedRequest.newBuilder().setName("dead").build()));
    cluster.runFor(SECOND.multipliedBy(150));
    MemoryDirectory files = cluster.getNode(2).getDisk().logs().getFirst();
    // One reserve is a tenth of this disk, and 12 s of the writes.
    files.setCapacityBytes(CAPACITY_BYTES);
    long usedBytes = CAPACITY_BYTES / 10;
    while (getFeed().getState() == FeedState.FEED_STATE_ACTIVE) {
      for (int count = 0; count < 10; count++) {
        overwriteNote();
        cluster.runFor(SECOND.dividedBy(10));
      }
      // The simulated store takes no space, and the log's own size must not count twice.
      usedBytes += 10L * VALUE.size();
      files.setForeignBytes(0);
      files.setForeignBytes(usedBytes - (CAPACITY_BYTES - files.getAvailableBytes()));
    }

    long remainingBytes = CAPACITY_BYTES - CAPACITY_BYTES / 10 - usedBytes;
    assertThat(remainingBytes / (10L * VALUE.size())).as("remaining seconds").isBetween(45L, 60L);
  }

  @Test
  @DetectsMutation(
      name = "retention-ignored-disk",
      rule = "A full disk that its shard continues without expires no feed.")
  void feedOutlivesTheOnlyFullDisk() {
    startCluster(3, 1);
    cluster.waitFor(
        client.getFeeds().create(CreateFeedRequest.newBuilder().setName("dead").build()));
    cluster.runFor(SECOND.multipliedBy(150));

    FullDiskTest.setAvailablePercent(cluster.getNode(2), 8);
    cluster.runFor(SECOND.multipliedBy(10));

    overwriteNote();
    assertThat(getFeed().getState()).isEqualTo(FeedState.FEED_STATE_ACTIVE);
  }

  private long overwriteNote() {
    Response response = execute(createCommit(0, Steps.put(getKey(0, "note"), VALUE, Versions.ANY)));
    assertCommitted(response);
    return response.getOutcome().getCommitTimestamp();
  }

  private Response readAt(long snapshot) {
    return execute(
        Request.newBuilder()
            .setRead(ReadRequest.newBuilder().addKeys(getKey(0, "note")).setSnapshot(snapshot))
            .build());
  }

  private Feed getFeed() {
    return cluster.waitFor(client.getFeeds().list()).getFirst();
  }
}
