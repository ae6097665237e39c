package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.checkRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.runtime.Event;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Range checks and scans on a shard with thousands of stranded intents. */
class StrandedRangeTest extends Scenario {
  private static final int STRANDED_KEY_COUNT = 5_000;

  @BeforeEach
  void strandIntents() {
    home.holdCommits();
    Step[] steps =
        IntStream.range(0, STRANDED_KEY_COUNT)
            .mapToObj(index -> add(createKey(PARTICIPANT, "stranded/" + index), 1))
            .toArray(Step[]::new);
    startCommit(id, steps);
    network.hold(TestNetwork.isTo(home.getLeader()));
    cluster.advanceMillis(1_500);
  }

  @Test
  @DetectsMutation(
      name = "transaction-range-index",
      rule = "A range's search visits only its own keys.")
  void unrelatedRangeVisitsNoStrandedKey() {
    commit(OTHER, checkRange(KEY.getPartition(), "key", takeSnapshot()));
    startScan("key").awaitRead();

    assertThat(cluster.getEventCount(Event.RANGE_KEY_VISITED)).isLessThan(10);
  }

  @Test
  @DetectsMutation(
      name = "range-sort-in-steps",
      rule = "The first search of a range among many keys sorts them over several ticks.")
  void firstScanWaitsUntilKeysAreSorted() {
    PendingResponse scan = startScan("key");
    assertThat(scan.isDone()).isFalse();
    scan.awaitRead();

    assertThat(startScan("key").isDone()).isTrue();
  }

  @Test
  @DetectsMutation(
      name = "intent-claims-in-steps",
      rule =
          "A new leader claims the keys of many intents in several turns, and serves after that.")
  @DetectsMutation(
      name = "intent-settlement-after-claims",
      rule = "A new leader settles no intent before it has inherited all.")
  void newLeaderInheritsIntentsInSeveralTurns() {
    holdResolutions(PARTICIPANT);
    commit(OTHER, createLongKeyPuts("long/", 256 << 10));
    commit(OTHER, add(KEY, 1));
    participant.replicas.forEach(replica -> replica.holdLoads("computeInBackground"));
    long requestCount = cluster.getEventCount(Event.SETTLE_REQUEST);
    participant.replaceLeader();

    PendingResponse pending = startRead(KEY);
    cluster.advanceMillis(200);

    assertThat(pending.isDone()).isFalse();
    assertThat(cluster.getEventCount(Event.SETTLE_REQUEST)).isEqualTo(requestCount);
    participant.getLeader().releaseLoads();
    assertThat(pending.awaitRecord().getCounter()).isEqualTo(1);
  }

  @Test
  void waitingRangeCheckVisitsOneStrandedKeyPerTry() {
    PendingResponse write = startCommit(OTHER, checkRange(KEY.getPartition(), "", takeSnapshot()));
    cluster.advanceMillis(2_000);

    assertThat(write.isDone()).isFalse();
    assertThat(cluster.getEventCount(Event.RANGE_KEY_VISITED)).isBetween(1L, 20L);
  }

  @Test
  void rangeFindsIntentsThatArriveAfterItsFirstSearch() {
    holdResolutions(PARTICIPANT);
    for (int count = 1; count <= 3; count++) {
      long snapshot = startScan("key").awaitRead().getSnapshot();
      commit(OTHER, add(createKey(PARTICIPANT, "key" + count), 1));
      startCommit(OTHER, checkRange(KEY.getPartition(), "key", snapshot)).awaitConflict();
      commit(OTHER, add(createKey(PARTICIPANT, "key"), 1));
      assertThat(startScan("key").awaitRecord().getCounter()).isEqualTo(count);
      cluster.advanceMillis(50);
    }
  }

  private PendingResponse startScan(String prefix) {
    var scan = ScanRequest.newBuilder().setPartition(KEY.getPartition()).setPrefix(prefix);
    return submit(Request.newBuilder().setScan(scan));
  }
}
