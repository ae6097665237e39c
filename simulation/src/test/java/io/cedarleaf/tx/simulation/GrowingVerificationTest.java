package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A snapshot's sender verifies a shard that grows faster than the verification reads. */
class GrowingVerificationTest extends ScriptedTest {
  private static final int CHUNK_BYTES = 256;
  private static final int RETURNING_ID = 2;

  @Test
  void finishesVerificationWhileAFeedGrowsAheadOfItsCursor() {
    startCluster(ClusterConfig.create(3, 1).withOptions(createOptionsWithSmallChunks()));
    // The node flushes this row, so it accepts only verified snapshots.
    commitAdd(0);
    cluster.runFor(Duration.ofSeconds(35));
    cluster.getNode(RETURNING_ID).cutPower();
    commitAdd(0);
    // The logs are truncated.
    cluster.runFor(Duration.ofMinutes(3));
    // A feed's change rows are ordered by timestamp.
    cluster.waitFor(
        client.getFeeds().create(CreateFeedRequest.newBuilder().setName("feed").build()));
    cluster.getNodes().forEach(node -> node.setDiskDelay(Duration.ofMillis(20)));
    writeUntil(() -> false, Duration.ofSeconds(2));

    cluster.getNode(RETURNING_ID).start();
    // Most of this time is for the transfer, whose chunks are as small as the verification's steps.
    writeUntil(cluster.getNode(RETURNING_ID)::isReady, Duration.ofMinutes(15));

    assertThat(cluster.getNode(RETURNING_ID).isReady()).isTrue();
  }

  private void writeUntil(BooleanSupplier condition, Duration timeout) {
    long endNanos = getNowNanos() + timeout.toNanos();
    while (!condition.getAsBoolean() && getNowNanos() < endNanos) {
      IntStream.range(0, 8)
          .mapToObj(index -> getKey(0, "item".repeat(16) + index))
          .map(key -> createCommit(0, Steps.put(key, ByteString.EMPTY, Versions.ANY)))
          .map(client::execute)
          .toList()
          .forEach(response -> assertCommitted(cluster.waitFor(response)));
    }
  }

  private static LoopOptions createOptionsWithSmallChunks() {
    LoopOptions defaults = LoopOptions.DEFAULT;
    return new LoopOptions(
        defaults.transactions(),
        defaults.raft(),
        defaults.log(),
        defaults.retention(),
        defaults.maxStoreBacklogBytes(),
        CHUNK_BYTES,
        defaults.batching(),
        defaults.scrub());
  }
}
