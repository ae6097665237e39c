package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.checkRange;
import static io.cedarleaf.tx.api.Steps.key;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Requests that wait for the dead shard HOME must not delay those of the healthy PARTICIPANT. */
class DeadShardIsolationTest extends Scenario {
  /** Its large requests have at most 256 credits, a quarter of maxRequestCount. */
  private final TestNode gateway =
      cluster.addGateway(
          new TransactionOptions(
              OPTIONS.snapshotLifetime(),
              /* maxRequestCount= */ 1_024,
              OPTIONS.maxRequestBytes(),
              OPTIONS.foldDeltaCount(),
              OPTIONS.maxDirectTimestampNodeCount()));

  @Test
  @DetectsMutation(
      name = "scan-visited-keys",
      rule = "The keys in use that a scan visits are bounded by its limit.")
  void scanWithSmallLimitVisitsFewStrandedIntents() {
    int intentCount = 5_000;
    strandIntents(
        IntStream.range(0, intentCount)
            .mapToObj(index -> add(key(KEY.getPartition(), "stranded/" + index), 1))
            .toArray(Step[]::new));

    startScan(createScan(KEY).setLimit(20));
    cluster.advanceMillis(100);

    long visitCount = cluster.getEventCount(Event.RANGE_KEY_VISITED);
    assertThat(visitCount).as("visited keys").isLessThan(intentCount / 5);
  }

  @Test
  void blockedWatchesDelayNoWatchOfAnotherPartition() {
    List<Key> blockedKeys = createKeysInOtherPartitions(32);
    long since = takeSnapshot();
    commit(PARTICIPANT, put(KEY, NEW, ANY));
    strandIntents(blockedKeys.stream().map(blocked -> add(blocked, 1)).toArray(Step[]::new));
    assertThat(startScan(createWatch(KEY, since)).awaitRecord().getKey()).isEqualTo(KEY);
    blockedKeys.forEach(blocked -> startScan(createWatch(blocked, since)));
    cluster.advanceMillis(100);

    PendingResponse watch = startScan(createWatch(KEY, since));
    cluster.advanceMillis(1_000);

    KnownBug.expectFailure(
        "H305",
        "the watch is answered",
        () -> assertThat(watch.isDone()).as("the watch is answered").isTrue());
  }

  @Test
  void strandedRangeCheckDelaysNoExpiryInAnotherPartition() {
    Key freeKey = createKeysInOtherPartitions(1).getFirst();
    Duration ttl = Duration.ofSeconds(5);
    commit(PARTICIPANT, put(KEY, OLD, ANY, ttl), put(freeKey, OLD, ANY, ttl));
    strandIntents(checkRange(KEY.getPartition(), "", takeSnapshot()));

    cluster.advanceMillis(35_000);

    RecordKind kind = read(freeKey).getKind();
    KnownBug.expectFailure("H306", "VALUE", () -> assertThat(kind).isEqualTo(RecordKind.ABSENT));
  }

  @Test
  void scansOfDeadShardDelayNoScanOfHealthyShard() {
    network.hold(TestNetwork.isTo(home.getLeader()));
    for (int count = 0; count < 500; count++) {
      var scan = Request.newBuilder().setScan(createScan(HOME_KEY));
      submit(gateway, scan.setTimeoutMillis(60_000));
    }
    cluster.advanceMillis(3_000);
    submit(gateway, createRead(0, KEY)).awaitRead();

    Response response = startScan(createScan(KEY)).awaitResponse();

    KnownBug.expectFailure(
        "H318",
        "large requests arrive faster",
        () -> assertThat(response.hasReadResult()).as("%s", response).isTrue());
  }

  private void strandIntents(Step... steps) {
    home.holdCommits();
    startCommit(id, steps);
    network.hold(TestNetwork.isTo(home.getLeader()));
    cluster.advanceMillis(1_500);
  }

  /** Returns keys of the shard PARTICIPANT, each in a partition of its own. */
  private static List<Key> createKeysInOtherPartitions(int keyCount) {
    var shardMap = ShardMap.createInitial(TestCluster.SHARD_COUNT);
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> key("other" + index, "key"))
        .filter(other -> shardMap.getShard(other.getPartition()) == PARTICIPANT)
        .limit(keyCount)
        .toList();
  }

  private static ScanRequest.Builder createScan(Key key) {
    return ScanRequest.newBuilder().setPartition(key.getPartition());
  }

  private static ScanRequest.Builder createWatch(Key key, long since) {
    return createScan(key).setChangedSince(since).setWaitMillis(Limits.MAX_WAIT_MILLIS);
  }

  private PendingResponse startScan(ScanRequest.Builder scan) {
    return submit(gateway, Request.newBuilder().setScan(scan));
  }
}
