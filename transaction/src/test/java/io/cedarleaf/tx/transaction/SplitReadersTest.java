package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.Change;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.FeedPage;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.PageRequest;
import io.cedarleaf.tx.api.proto.PinRequest;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Backups, feeds, watches and background work that began before a split. */
class SplitReadersTest extends SplitScenario {
  private static final String FEED_NAME = "feed";
  private static final int OLD_COUNT = TestCluster.SHARD_COUNT;
  private static final int NEW_COUNT = 2 * OLD_COUNT;

  /** Alternately on the parent and on the new shard. */
  private final List<Key> keys =
      IntStream.range(0, 20)
          .mapToObj(
              index ->
                  Steps.key(
                      DOUBLED.findPartition(index + "/", index % 2 == 0 ? PARTICIPANT : NEW_SHARD),
                      ""))
          .toList();

  @Test
  @DetectsMutation(
      name = "split-maintenance-all-owners",
      rule = "A maintenance request reaches every shard with its slots.")
  @DetectsMutation(
      name = "split-page-lowest-cursor",
      rule = "A merged page ends at the lowest cursor.")
  void backupContinuesWithItsCursor() {
    writeKeys();
    pinShard(PARTICIPANT, OLD_COUNT, 60);
    BackupPage first = readPage(PARTICIPANT, OLD_COUNT, ByteString.EMPTY);
    splitShard();

    assertThat(readKeys(PARTICIPANT, OLD_COUNT, first)).containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  @DetectsMutation(
      name = "split-pin-per-slots",
      rule = "The pin of a pending shard outlasts that of its parent.")
  @DetectsMutation(
      name = "split-page-requested-slots",
      rule = "The pages of a pending shard have only its slots.")
  void parentServesBackupOfPendingShard() {
    writeKeys();
    cluster.addPendingShards(OPTIONS);
    pinShard(PARTICIPANT, NEW_COUNT, 60);
    pinShard(NEW_SHARD, NEW_COUNT, 60);
    pinShard(PARTICIPANT, NEW_COUNT, 0);
    BackupPage first = readPage(NEW_SHARD, NEW_COUNT, ByteString.EMPTY);
    splitShard();

    assertThat(readKeys(NEW_SHARD, NEW_COUNT, first))
        .containsExactlyInAnyOrderElementsOf(
            keys.stream()
                .filter(key -> DOUBLED.getShard(key.getPartition()) == NEW_SHARD)
                .toList());
  }

  @Test
  @DetectsMutation(
      name = "split-maintenance-needs-count",
      rule = "After a split, a maintenance request must name its shard count.")
  void refusesMaintenanceWithoutShardCount() {
    splitShard();

    startMaintenance(PARTICIPANT, MaintenanceRequest.newBuilder().setDescribe(true))
        .awaitRefusal(RefusalCode.INVALID_ARGUMENT);
  }

  @Test
  @DetectsMutation(
      name = "split-feed-owned-slots",
      rule = "Each half of a split reports only its own changes.")
  void feedContinuesWithinItsSnapshot() {
    writeKeys();
    submit(
            Request.newBuilder()
                .setCreateFeed(
                    CreateFeedRequest.newBuilder().setName(FEED_NAME).setIncludeSnapshot(true)))
        .awaitResponse();
    commit(HOME, add(KEPT_KEY, 1), add(MOVED_KEY, 1));
    FeedPage.Builder merged = FeedPage.newBuilder();
    while (merged.getRecordsCount() == 0) {
      merged.mergeFrom(readFeed(merged.getPosition()));
    }
    splitShard();
    while (merged.getTransactionsCount() == 0) {
      merged.mergeFrom(readFeed(merged.getPosition()));
    }

    assertThat(merged.getRecordsList())
        .extracting(KeyRecord::getKey)
        .containsExactlyInAnyOrderElementsOf(keys);
    assertThat(merged.getTransactions(0).getChangesList())
        .extracting(Change::getKey)
        .containsExactlyInAnyOrder(KEPT_KEY, MOVED_KEY);
  }

  @Test
  void watchSeesWriteOnTheNewShard() {
    PendingResponse watch =
        submit(
            Request.newBuilder()
                .setScan(
                    ScanRequest.newBuilder()
                        .setPartition(MOVED_KEY.getPartition())
                        .setChangedSince(takeSnapshot())
                        .setWaitMillis(20_000)));
    startSplit();
    waitForActivation();
    commit(HOME, put(MOVED_KEY, NEW, ANY));

    assertThat(watch.awaitRecord().getValue()).isEqualTo(NEW);
  }

  @Test
  void valuesExpireOnBothHalves() {
    commit(
        HOME,
        put(KEPT_KEY, OLD, ANY, Duration.ofSeconds(2)),
        put(MOVED_KEY, OLD, ANY, Duration.ofSeconds(2)));
    splitShard();
    cluster.advanceMillis(6_000);

    assertThat(startRead(KEPT_KEY, MOVED_KEY).awaitRead().getRecordsList())
        .extracting(KeyRecord::getKind)
        .containsOnly(RecordKind.ABSENT);
  }

  @Test
  void newShardExpandsPendingRange() {
    commit(HOME, put(MOVED_KEY, OLD, ANY));
    participant.getLeader().holdLoads("findMaskedKeys");
    commit(HOME, Steps.deleteRange(ItemRange.ofPrefix(MOVED_KEY.getPartition(), "")));
    splitShard();

    assertThat(read(MOVED_KEY).getKind()).isEqualTo(RecordKind.ABSENT);
    assertThat(List.of(participant, getNewGroup()))
        .allMatch(group -> group.getLeader().getStatus().getPendingRangeCount() == 0);
  }

  private void writeKeys() {
    commit(HOME, keys.stream().map(key -> put(key, OLD, ANY)).toArray(Step[]::new));
  }

  private void pinShard(int shard, int shardCount, int lifetimeSeconds) {
    runMaintenance(
        shard,
        MaintenanceRequest.newBuilder()
            .setShardCount(shardCount)
            .setPin(
                PinRequest.newBuilder()
                    .setPinId(id)
                    .setSnapshot(takeSnapshot())
                    .setLifetimeSeconds(lifetimeSeconds)));
  }

  private BackupPage readPage(int shard, int shardCount, ByteString cursor) {
    Response response =
        startMaintenance(
                shard,
                MaintenanceRequest.newBuilder()
                    .setShardCount(shardCount)
                    .setReadPage(
                        PageRequest.newBuilder().setPinId(id).setCursor(cursor).setSizeBytes(300)))
            .awaitResponse();
    assertThat(response.hasBackupPage()).as("%s", response).isTrue();
    return response.getBackupPage();
  }

  /** Returns the keys of firstPage and of all later pages. */
  private List<Key> readKeys(int shard, int shardCount, BackupPage firstPage) {
    List<KeyRecord> records = new ArrayList<>(firstPage.getRecordsList());
    for (BackupPage page = firstPage; !page.getCursor().isEmpty(); ) {
      page = readPage(shard, shardCount, page.getCursor());
      records.addAll(page.getRecordsList());
    }
    return records.stream().map(KeyRecord::getKey).toList();
  }

  private FeedPage readFeed(String position) {
    Response response =
        submit(
                Request.newBuilder()
                    .setReadFeed(
                        ReadFeedRequest.newBuilder()
                            .setName(FEED_NAME)
                            .setPosition(position)
                            .setSizeBytes(400)))
            .awaitResponse();
    assertThat(response.hasFeedPage()).as("%s", response).isTrue();
    return response.getFeedPage();
  }
}
