package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.client.FeedClient.FeedReader;
import io.cedarleaf.tx.testing.KnownBug;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The lag of a feed's readers on nodes that about 1,000 saves a second saturate. */
class FeedLagTest extends ScriptedTest {
  private static final String NAME = "feed";
  private static final int SHARD_COUNT = 6;
  private static final double COST_FACTOR = 80;

  /** What a standby may lack. */
  private static final Duration MAX_LAG = Duration.ofSeconds(5);

  private final Map<Integer, Long> resolvedTimestampsByPart = new HashMap<>();
  private MeteredLoad load;
  private double capacity;
  private boolean isStopped;

  @BeforeEach
  void measureCapacity() {
    startCluster(3, SHARD_COUNT);
    load = new MeteredLoad(cluster, /* readsPerSave= */ 0, /* seed= */ 1);
    load.setCpuCostFactor(COST_FACTOR);
    cluster.runFor(Duration.ofSeconds(40));
    capacity = load.measureCapacity(512, 1);
    cluster.runFor(Duration.ofSeconds(10));
  }

  /** Like a continuous backup, the feed has one part for each shard. */
  @Test
  void readersKeepUpWithTheCommitsOfAnOverloadedCluster() {
    startReaders();
    load.runPhase((int) (0.5 * capacity), 2_000);
    assertThat(getLag()).isLessThan(MAX_LAG);

    load.runPhase((int) (1.5 * capacity), 20_000);

    Duration lag = getLag();
    stopReaders();
    KnownBug.expectFailure("H196", "lag", () -> assertThat(lag).as("lag").isLessThan(MAX_LAG));
  }

  private void startReaders() {
    var feed = CreateFeedRequest.newBuilder().setName(NAME).setPartCount(SHARD_COUNT);
    cluster.waitFor(client.getFeeds().create(feed.build()));
    for (int part = 0; part < SHARD_COUNT; part++) {
      var request = ReadFeedRequest.newBuilder().setName(NAME).setPart(part);
      resolvedTimestampsByPart.put(part, 0L);
      readPages(part, client.getFeeds().openReader(request.build(), /* acknowledges= */ true));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed read is repeated.
  private void readPages(int part, FeedReader reader) {
    reader
        .readPage()
        .whenComplete(
            (page, _) -> {
              if (page != null) {
                resolvedTimestampsByPart.put(part, page.getResolvedTimestamp());
              }
              if (!isStopped) {
                cluster.getEvents().schedule(0, () -> readPages(part, reader));
              }
            });
  }

  /** Returns the age of the timestamp up to which all parts have been read. */
  private Duration getLag() {
    long timestamp = Collections.min(resolvedTimestampsByPart.values());
    assertThat(timestamp).as("the lowest resolved timestamp").isPositive();
    return Duration.ofMillis(
        (cluster.getEpochMicros() - Timestamps.toEpochMicros(timestamp)) / 1_000);
  }

  private void stopReaders() {
    isStopped = true;
    load.setCpuCostFactor(0);
    load.waitUntilIdle();
    cluster.runFor(Duration.ofSeconds(10));
  }
}
