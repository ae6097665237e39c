package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.testing.KnownBug;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Under random restarts, downtimes and wrong clocks, no value expires early in true time. */
class LifetimeSimulationTest {
  private static final int STEP_COUNT = 12;

  /** The lead of the oracle's ceiling, and the gain of its clock during one run. */
  private static final Duration TOLERANCE = Duration.ofSeconds(3);

  private static final List<Duration> DURATIONS =
      List.of(
          Duration.ofSeconds(8), Duration.ofMinutes(5), Duration.ofHours(8), Duration.ofDays(365));

  private final Map<Key, Duration> expiryTimesByKey = new LinkedHashMap<>();
  private SimulatedCluster cluster;
  private CedartxClient client;
  private Random random;
  private Duration[] clockErrors;
  private Duration downtime = Duration.ZERO;

  /** -Dlifetime.seedCount=N runs more. */
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("lifetime.seedCount", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void valuesLastTheirTtl(long seed) {
    random = new Random(seed * 7_919);
    int nodeCount = seed % 3 == 0 ? 5 : 3;
    ClusterConfig base = ClusterConfig.create(nodeCount, 1);
    var config =
        new ClusterConfig(
            base.loopCounts(),
            base.shardCount(),
            /* replicaCount= */ nodeCount,
            base.options(),
            base.networkLatency(),
            base.diskLatency(),
            base.spareNodeCount(),
            base.moveSettings());
    cluster = new SimulatedCluster(config, seed);
    clockErrors = cluster.getNodes().stream().map(_ -> Duration.ZERO).toArray(Duration[]::new);
    cluster.waitUntilReady();
    client = cluster.createClient();
    for (int step = 0; step < STEP_COUNT; step++) {
      putValue(chooseDuration());
      injectFault();
      cluster.runFor(Duration.ofMillis(random.nextInt(4_000)));
      checkValues();
    }

    cluster.getNodes().forEach(node -> setClockError(node, Duration.ZERO));
    cluster.runFor(Duration.ofSeconds(3));
    Key key = putValue(Duration.ofSeconds(1));
    cluster.runFor(Duration.ofSeconds(5));
    checkValues();
    assertThat(readKind(key)).isEqualTo(RecordKind.ABSENT);
  }

  @Test
  void clientWithARightClockDatesIdsByItWhileTimestampsAreAhead() {
    cluster = new SimulatedCluster(ClusterConfig.create(3, 1), 1);
    cluster.waitUntilReady();
    cluster.getNodes().forEach(node -> node.shiftClock(Duration.ofDays(365)));
    restartCluster();
    cluster.getNodes().forEach(node -> node.shiftClock(Duration.ofDays(-365)));
    cluster.runFor(Duration.ofSeconds(10));
    client = cluster.createClient();
    assertThat(readKind(Steps.key("note", ""))).isEqualTo(RecordKind.ABSENT);
    Duration lead =
        Duration.ofMillis(client.generateId("note").getHigh() >>> 16).minus(getTrueTime());
    assertThat(lead).isGreaterThan(TOLERANCE.negated());

    KnownBug.expectFailure(
        "P925",
        "the lead of the ID",
        () -> assertThat(lead).as("the lead of the ID").isLessThan(Duration.ofMinutes(1)));
  }

  private void injectFault() {
    SimulatedNode node = cluster.getNode(random.nextInt(clockErrors.length));
    Duration error = random.nextBoolean() ? chooseDuration() : chooseDuration().negated();
    switch (random.nextInt(6)) {
      case 0 -> setClockError(node, error);
      case 1 -> cluster.getNodes().forEach(other -> setClockError(other, Duration.ZERO));
      case 2 -> {
        node.kill();
        setClockError(node, error);
        cluster.runFor(Duration.ofSeconds(2));
        node.start();
      }
      case 3 -> {
        // The node's clock stands still during the downtime.
        Duration duration = chooseDuration();
        downtime = downtime.plus(duration);
        cluster.getNodes().forEach(other -> other.shiftClock(duration));
        cluster.getNodes().forEach(other -> setClockError(other, Duration.ZERO));
        setClockError(node, duration.negated());
        restartCluster();
      }
      case 4 -> {
        cluster.getNodes().forEach(other -> setClockError(other, error));
        restartCluster();
        putValue(chooseDuration());
        cluster.runFor(Duration.ofSeconds(3));
        cluster.getNodes().forEach(other -> setClockError(other, Duration.ZERO));
        if (random.nextBoolean()) {
          restartCluster();
        }
      }
      default -> cluster.requestLeader(cluster.getShardMap().getMetadataGroup(), node.getId());
    }
    cluster.waitUntilReady();
  }

  private void restartCluster() {
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilReady();
  }

  private void setClockError(SimulatedNode node, Duration error) {
    node.shiftClock(error.minus(clockErrors[node.getId()]));
    clockErrors[node.getId()] = error;
  }

  private Duration chooseDuration() {
    return DURATIONS.get(random.nextInt(DURATIONS.size()));
  }

  private Key putValue(Duration ttl) {
    Key key = Steps.key("value" + expiryTimesByKey.size(), "");
    expiryTimesByKey.put(key, getTrueTime().plus(ttl));
    var commit =
        CommitRequest.newBuilder()
            .setId(TransactionIds.generateId(key.getPartition(), 1, random))
            .addSteps(Steps.put(key, ByteString.EMPTY, Versions.ANY, ttl));
    Request request = Request.newBuilder().setCommit(commit).build();
    assertThat(cluster.waitFor(cluster.sendRequest(0, request)).getOutcome().getStatus())
        .isEqualTo(TransactionStatus.COMMITTED);
    return key;
  }

  private void checkValues() {
    expiryTimesByKey.forEach(
        (key, expiryTime) -> {
          if (readKind(key) == RecordKind.ABSENT) {
            assertThat(expiryTime.minus(getTrueTime()))
                .as("the remaining TTL of the deleted %s", key.getPartition())
                .isLessThan(TOLERANCE);
          }
        });
  }

  private RecordKind readKind(Key key) {
    return cluster.waitFor(client.read(List.of(key))).getRecords(0).getKind();
  }

  private Duration getTrueTime() {
    return Duration.ofNanos(cluster.getEpochMicros() * 1_000).plus(downtime);
  }
}
