package io.cedarleaf.tx.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.FeedState;
import io.cedarleaf.tx.api.proto.ListFeedsRequest;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.PageRequest;
import io.cedarleaf.tx.api.proto.PinRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which history a shard gives up when a disk is short of space. Snapshots last 20 s. */
class RetentionLimitTest extends Scenario {
  private static final TransactionId PIN_ID = TransactionIds.createId(1, 1);

  @Test
  @DetectsMutation(
      name = "retention-oldest-first",
      rule = "A disk that is short of space retains as much more history as it has time left.")
  void expiresOnlyTheFeedWhoseLagExceedsTheRemainingTime() {
    createFeeds(/* firstLagMillis= */ 70_000, /* secondLagMillis= */ 30_000);

    setRemainingDiskSeconds(55);
    assertThat(listActiveFeeds()).containsExactly("first", "second");

    setRemainingDiskSeconds(30);
    cluster.advanceMillis(5_000);
    assertThat(listActiveFeeds()).containsExactly("second");
  }

  @Test
  @DetectsMutation(
      name = "retention-awaits-collection",
      rule = "No feed expires while older history that was released is still being collected.")
  void sparesTheNextFeedUntilTheCollectionReachesIt() {
    createFeeds(/* firstLagMillis= */ 150_000, /* secondLagMillis= */ 90_000);
    participant.getLeader().isCollectionPaused = true;

    setRemainingDiskSeconds(30);
    cluster.advanceMillis(5_000);
    assertThat(listActiveFeeds()).containsExactly("second");

    participant.getLeader().isCollectionPaused = false;
    cluster.advanceMillis(5_000);
    assertThat(listActiveFeeds()).isEmpty();
  }

  @Test
  void expiresEveryLaggingFeedWhenLittleTimeRemains() {
    createFeeds(/* firstLagMillis= */ 150_000, /* secondLagMillis= */ 90_000);
    participant.getLeader().isCollectionPaused = true;

    setRemainingDiskSeconds(10);

    assertThat(listActiveFeeds()).isEmpty();
  }

  @Test
  @DetectsMutation(
      name = "pin-disk-space",
      rule = "A backup's pin that holds the horizon on a nearly full disk expires.")
  void releasesAPinWhoseAgeExceedsTheRemainingTime() {
    long snapshot = takeSnapshot();
    var pin = PinRequest.newBuilder().setPinId(PIN_ID).setSnapshot(snapshot);
    startMaintenance(MaintenanceRequest.newBuilder().setPin(pin.setLifetimeSeconds(120)))
        .awaitResponse();
    participant.getLeader().writtenReservesPerSecond = 1.0 / 60;
    setRemainingDiskSeconds(30);
    cluster.advanceMillis(40_000);
    assertThat(startPage().awaitResponse().hasBackupPage()).isTrue();

    cluster.advanceMillis(12_000);

    startPage().awaitRefusal(RefusalCode.SNAPSHOT_EXPIRED);
    submit(createRead(snapshot, KEY)).awaitRefusal(RefusalCode.SNAPSHOT_EXPIRED);
    startMaintenance(MaintenanceRequest.newBuilder().setPin(pin))
        .awaitRefusal(RefusalCode.SNAPSHOT_EXPIRED);
  }

  @Test
  @DetectsMutation(
      name = "pin-idle-disk",
      rule = "A cluster with a full disk and few writes can be backed up.")
  void keepsAPinThatRetainsLittle() {
    var pin = PinRequest.newBuilder().setPinId(PIN_ID).setSnapshot(takeSnapshot());
    startMaintenance(MaintenanceRequest.newBuilder().setPin(pin.setLifetimeSeconds(120)))
        .awaitResponse();
    participant.getLeader().writtenReservesPerSecond = 0.001;
    setRemainingDiskSeconds(0);
    cluster.advanceMillis(100_000);

    assertThat(startPage().awaitResponse().hasBackupPage()).isTrue();
  }

  @Test
  void keepsAnOldPinThroughASmallBurst() {
    var pin = PinRequest.newBuilder().setPinId(PIN_ID).setSnapshot(takeSnapshot());
    startMaintenance(MaintenanceRequest.newBuilder().setPin(pin.setLifetimeSeconds(120)))
        .awaitResponse();
    setRemainingDiskSeconds(30);
    cluster.advanceMillis(100_000);
    participant.getLeader().writtenReservesPerSecond = 0.004;
    cluster.advanceMillis(5_000);

    assertThat(startPage().awaitResponse().hasBackupPage()).isTrue();
  }

  @Test
  @DetectsMutation(
      name = "retention-feed-grace",
      rule = "A consumer on a low disk has time to catch up after an outage.")
  void keepsAFeedForAWhileAfterAnOutage() {
    createFeed("first");
    cluster.advanceMillis(150_000);
    participant.replaceLeader();

    setRemainingDiskSeconds(10);
    cluster.advanceMillis(20_000);
    assertThat(listActiveFeeds()).containsExactly("first");

    cluster.advanceMillis(15_000);
    assertThat(listActiveFeeds()).isEmpty();
  }

  @Test
  void expiresAFeedSoonAfterAnOutageIfWritesFillTheDisk() {
    createFeed("first");
    cluster.advanceMillis(150_000);
    participant.replaceLeader();

    participant.getLeader().writtenReservesPerSecond = 0.1;
    setRemainingDiskSeconds(10);
    cluster.advanceMillis(5_000);

    assertThat(listActiveFeeds()).isEmpty();
  }

  private void createFeeds(int firstLagMillis, int secondLagMillis) {
    createFeed("first");
    cluster.advanceMillis(firstLagMillis - secondLagMillis);
    createFeed("second");
    cluster.advanceMillis(secondLagMillis);
  }

  private void createFeed(String name) {
    submit(Request.newBuilder().setCreateFeed(CreateFeedRequest.newBuilder().setName(name)))
        .awaitResponse();
  }

  private void setRemainingDiskSeconds(int seconds) {
    participant.getLeader().remainingDiskSeconds = seconds;
    cluster.advanceMillis(2_000);
  }

  private List<String> listActiveFeeds() {
    return submit(Request.newBuilder().setListFeeds(ListFeedsRequest.getDefaultInstance()))
        .awaitResponse()
        .getFeedList()
        .getFeedsList()
        .stream()
        .filter(feed -> feed.getState() == FeedState.FEED_STATE_ACTIVE)
        .map(feed -> feed.getOptions().getName())
        .toList();
  }

  private PendingResponse startPage() {
    return startMaintenance(
        MaintenanceRequest.newBuilder()
            .setReadPage(PageRequest.newBuilder().setPinId(PIN_ID).setSizeBytes(200)));
  }

  private PendingResponse startMaintenance(MaintenanceRequest.Builder request) {
    return startMaintenance(PARTICIPANT, request);
  }
}
