package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.checkRange;
import static io.cedarleaf.tx.api.Steps.deleteRange;
import static io.cedarleaf.tx.api.Steps.key;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.ClusterMap;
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
  @DetectsMutation(name = "stall-watch-slot", rule = "A stalled read of a watch frees its slot.")
  @DetectsMutation(
      name = "stall-blocked-reads",
      rule = "A leader reports the reads that a stalled intent blocks.")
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

    assertThat(watch.isDone()).as("the watch is answered").isTrue();
  }

  @Test
  void strandedRangeCheckDelaysNoExpiryInAnotherPartition() {
    Key freeKey = createKeysInOtherPartitions(1).getFirst();
    Duration ttl = Duration.ofSeconds(5);
    commit(PARTICIPANT, put(KEY, OLD, ANY, ttl), put(freeKey, OLD, ANY, ttl));
    strandIntents(checkRange(KEY.getPartition(), "", takeSnapshot()));

    cluster.advanceMillis(35_000);

    assertThat(read(freeKey).getKind()).isEqualTo(RecordKind.ABSENT);
  }

  @Test
  void blockedValuesDelayNoExpiryBehindThem() {
    Key freeKey = createKeysInOtherPartitions(1).getFirst();
    for (int batch = 0; batch < 3; batch++) {
      String prefix = batch + "/";
      commit(
          PARTICIPANT,
          IntStream.range(0, OPTIONS.batchKeyCount())
              .mapToObj(
                  index ->
                      put(key(KEY.getPartition(), prefix + index), OLD, ANY, Duration.ofSeconds(3)))
              .toArray(Step[]::new));
    }
    commit(PARTICIPANT, put(freeKey, OLD, ANY, Duration.ofSeconds(5)));
    strandIntents(deleteRange(ItemRange.ofPrefix(KEY.getPartition(), "")));

    cluster.advanceMillis(6_000);

    assertThat(read(freeKey).getKind()).isEqualTo(RecordKind.ABSENT);
  }

  @Test
  @DetectsMutation(
      name = "stall-blocked-validations",
      rule = "A leader reports the validations that a stalled intent blocks.")
  void batchThatMeetsANewIntentDelaysNoExpiry() {
    Key freeKey = createKeysInOtherPartitions(1).getFirst();
    commit(
        PARTICIPANT,
        put(KEY, OLD, ANY, Duration.ofSeconds(5)),
        put(freeKey, OLD, ANY, Duration.ofSeconds(5)));
    cluster.advanceMillis(4_900);
    strandIntents(checkRange(KEY.getPartition(), "", takeSnapshot()));

    cluster.advanceMillis(2_000);

    assertThat(read(freeKey).getKind()).isEqualTo(RecordKind.ABSENT);
  }

  @Test
  @DetectsMutation(name = "stall-returns-credits", rule = "A stalled request returns its credits.")
  void blockedScansDelayNoOtherScan() {
    assertThat(startScanAfterBlockedScans(200).isDone()).isTrue();
  }

  /** That limit is a quarter of maxRequestCount. */
  @Test
  void blockedScansBeyondTheLimitOfStalledRequestsDelayNoOtherScan() {
    PendingResponse scan = startScanAfterBlockedScans(400);

    KnownBug.expectFailure("H318", "isDone", () -> assertThat(scan.isDone()).as("isDone").isTrue());
  }

  private PendingResponse startScanAfterBlockedScans(int blockedCount) {
    strandIntents(add(KEY, 1));
    for (int count = 0; count < blockedCount; count++) {
      startScan(createScan(KEY));
    }
    return startScan(createScan(OTHER_KEY));
  }

  @Test
  @DetectsMutation(name = "stall-notice-gate", rule = "No stall notice precedes cluster version 2.")
  void sendsNoStallNoticeAtClusterVersion1() {
    ClusterMap.Builder map = cluster.getMap().toBuilder();
    map.getVersionsBuilder().setActive(1);
    cluster.publishMap(map);
    strandIntents(add(KEY, 1));

    long stallCount = cluster.getEventCount(Event.REQUEST_STALLED);

    startScan(createScan(KEY));
    cluster.advanceMillis(1_000);

    assertThat(cluster.getEventCount(Event.REQUEST_STALLED)).isEqualTo(stallCount);
  }

  @Test
  @DetectsMutation(
      name = "stall-eviction",
      rule = "The requests that wait for an unresponsive shard leave half of a loop's limit free.")
  void requestsForDeadShardLeaveRoomForABurst() {
    network.hold(TestNetwork.isTo(home.getLeader()));
    for (int count = 0; count < 1_000; count++) {
      submit(gateway, createRead(0, HOME_KEY).setTimeoutMillis(60_000));
    }
    cluster.advanceMillis(3_000);

    List<PendingResponse> reads =
        IntStream.range(0, 200)
            .mapToObj(_ -> new PendingResponse(cluster, gateway, createRead(0, KEY).build()))
            .toList();

    reads.forEach(PendingResponse::awaitRead);
  }

  @Test
  @DetectsMutation(
      name = "stall-large-requests",
      rule = "A large request waits for a silent shard in that shard's queue.")
  void scansOfDeadShardDelayNoScanOfHealthyShard() {
    network.hold(TestNetwork.isTo(home.getLeader()));
    startScan(createScan(HOME_KEY));
    cluster.advanceMillis(200);
    assertHealthyShardServesScanAfterBurst();
  }

  @Test
  void scansAtStartOfOutageDelayNoScanOfHealthyShard() {
    network.hold(TestNetwork.isTo(home.getLeader()));
    assertHealthyShardServesScanAfterBurst();
  }

  private void assertHealthyShardServesScanAfterBurst() {
    for (int count = 0; count < 500; count++) {
      var scan = Request.newBuilder().setScan(createScan(HOME_KEY));
      submit(gateway, scan.setTimeoutMillis(60_000));
    }
    cluster.advanceMillis(3_000);
    submit(gateway, createRead(0, KEY)).awaitRead();

    Response response = startScan(createScan(KEY)).awaitResponse();

    assertThat(response.hasReadResult()).as("%s", response).isTrue();
  }

  @Test
  @DetectsMutation(
      name = "stall-cheap-resume",
      rule = "A large validation does not start over while its intent stays.")
  void largeBlockedCommitDoesNotStartOver() {
    strandIntents(put(KEY, OLD, ANY));
    Step[] steps =
        IntStream.range(0, 100)
            .mapToObj(
                index -> put(index == 0 ? KEY : key(KEY.getPartition(), "other" + index), NEW, ANY))
            .toArray(Step[]::new);
    startCommit(PARTICIPANT, steps);
    long blockedCount = cluster.getEventCount(Event.VALIDATION_BLOCKED);

    cluster.advanceMillis(3_000);

    assertThat(cluster.getEventCount(Event.VALIDATION_BLOCKED)).isEqualTo(blockedCount);
  }

  @Test
  @DetectsMutation(
      name = "queue-parked-writer",
      rule = "A commit that waits for a stranded intent is no writer of its other keys.")
  void blockedCommitsMakeNoOtherKeyRefuseItsWriters() {
    strandIntents(put(KEY, OLD, ANY));
    Key title = key(KEY.getPartition(), "title");
    for (int round = 0; round < 8; round++) {
      for (int count = 0; count < 10; count++) {
        startCommit(PARTICIPANT, put(KEY, NEW, ANY), put(title, NEW, ANY));
      }
      participant.holdCommits();
      List<PendingResponse> writes =
          List.of(
              startCommit(PARTICIPANT, put(title, OLD, ANY)),
              startCommit(PARTICIPANT, put(title, OLD, ANY)));
      cluster.advanceMillis(20);
      participant.releaseCommits();
      cluster.advanceMillis(400);

      writes.forEach(PendingResponse::awaitCommit);
    }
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
