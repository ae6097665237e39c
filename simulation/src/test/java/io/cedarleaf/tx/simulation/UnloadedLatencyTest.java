package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import java.time.Duration;
import java.util.Collections;
import java.util.LongSummaryStatistics;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the round trips and fsyncs of single requests, in simulated time without jitter. */
final class UnloadedLatencyTest extends ScriptedTest {
  private static final int SHARD_COUNT = 6;
  private static final long ROUND_TRIP_MICROS = 20_000;

  /** Covers the simulated scheduling delays of one request. */
  private static final long TOLERANCE_MICROS = ROUND_TRIP_MICROS / 10;

  @ParameterizedTest(name = "nodeCount={0} fsyncMicros={1}")
  @CsvSource({"3, 1", "3, 3500", "6, 1", "6, 3500"})
  void savesInFourRoundTripsAndTwoFsyncs(int nodeCount, long fsyncMicros) {
    startWithoutJitter(nodeCount, ROUND_TRIP_MICROS, fsyncMicros);

    LongSummaryStatistics latencyMicros = measureLatencyMicros(this::createSave);

    long expectedMicros = 4 * ROUND_TRIP_MICROS + 2 * fsyncMicros;
    assertThat(Math.round(latencyMicros.getAverage()))
        .isLessThan(expectedMicros + TOLERANCE_MICROS);
    assertThat(latencyMicros.getMax()).isLessThan(expectedMicros * 5 / 4);
  }

  @ParameterizedTest(name = "nodeCount={0}")
  @ValueSource(ints = {3, 6})
  void readsOneShardInThreeRoundTrips(int nodeCount) {
    startWithoutJitter(nodeCount, ROUND_TRIP_MICROS, 1);
    IntStream.range(0, SHARD_COUNT).forEach(this::commitAdd);

    LongSummaryStatistics latencyMicros = measureLatencyMicros(this::createRead);

    assertThat(latencyMicros.getMax()).isLessThan(3 * ROUND_TRIP_MICROS + TOLERANCE_MICROS);
  }

  @Test
  void answersConsecutiveReadsAsFastAsIsolatedOnes() {
    startWithoutJitter(3, /* roundTripMicros= */ 50, 1);
    IntStream.range(0, SHARD_COUNT).forEach(this::commitAdd);
    double isolatedMicros = measureLatencyMicros(this::createRead).getAverage();

    int readCount = 1_000;
    long startNanos = getNowNanos();
    for (int index = 0; index < readCount; index++) {
      assertThat(execute(createRead(0)).hasReadResult()).isTrue();
    }

    assertThat((getNowNanos() - startNanos) / 1e3 / readCount).isLessThan(1.2 * isolatedMicros);
  }

  private void startWithoutJitter(int nodeCount, long roundTripMicros, long fsyncMicros) {
    startCluster(
        new ClusterConfig(
            Collections.nCopies(nodeCount, 1),
            SHARD_COUNT,
            3,
            LoopOptions.DEFAULT,
            Duration.ofNanos(roundTripMicros * 1_000 / 2),
            Duration.ofNanos(fsyncMicros * 1_000),
            0,
            MoveSettings.getDefaultInstance()));
    cluster.disableJitter();
  }

  /** Returns a save on three shards that have different leaders. */
  private Request createSave(int shard) {
    var value = ByteString.copyFromUtf8("text");
    return createCommit(
        shard,
        Steps.put(getKey(shard, "note"), value, Versions.ANY),
        Steps.add(getKey((shard + 1) % SHARD_COUNT, "counter"), 1),
        Steps.append(getKey((shard + 2) % SHARD_COUNT, "log"), value));
  }

  /** Sends each shard's request several times, after one pass that connects the client. */
  private LongSummaryStatistics measureLatencyMicros(IntFunction<Request> createRequest) {
    var latencyMicros = new LongSummaryStatistics();
    for (int index = 0; index < 6 * SHARD_COUNT; index++) {
      cluster.runFor(Duration.ofMillis(317));
      long startNanos = getNowNanos();
      var response = execute(createRequest.apply(index % SHARD_COUNT));
      if (!response.hasReadResult()) {
        assertCommitted(response);
      }
      if (index >= SHARD_COUNT) {
        latencyMicros.accept((getNowNanos() - startNanos) / 1_000);
      }
    }
    return latencyMicros;
  }
}
