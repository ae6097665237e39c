package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.delete;
import static io.cedarleaf.tx.api.Steps.deleteRange;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RestoreFinish;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.storage.shard.ShardStore.Expiry;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** put with ttl_seconds. */
class ExpiryTest extends Scenario {
  private static final Duration TTL = Duration.ofSeconds(5);
  private static final Key LATER_KEY = createKey(PARTICIPANT, "later");

  @Test
  @DetectsMutation(name = "expiry-due", rule = "A batch deletes only the values that are due.")
  @DetectsMutation(
      name = "expiry-lower-bound",
      rule = "A new value lowers the time of the next search.")
  void deletesValueOnlyAfterItsTtl() {
    cluster.advanceMillis(100);
    long timestamp =
        commit(HOME, put(KEY, OLD, ANY, TTL), put(LATER_KEY, OLD, ANY, TTL.multipliedBy(3)));
    cluster.advanceMillis(4_900);
    assertThat(read(KEY).getExpiresAt()).isEqualTo(timestamp + Timestamps.toInterval(TTL));
    long snapshot = takeSnapshot();

    cluster.advanceMillis(2_200);
    assertThat(read(KEY).getKind()).isEqualTo(RecordKind.ABSENT);
    assertThat(readAt(snapshot, KEY).getValue()).isEqualTo(OLD);
    assertThat(read(LATER_KEY).getValue()).isEqualTo(OLD);
  }

  @Test
  @DetectsMutation(
      name = "expiry-condition",
      rule = "An expiry deletes only the version that it has found.")
  void keepsValueThatIsReplacedDuringSearch() {
    commit(PARTICIPANT, put(KEY, OLD, ANY, TTL), put(LATER_KEY, OLD, ANY, TTL));
    cluster.advanceMillis(100);
    participant.getLeader().holdLoads("loadExpiries");
    cluster.advanceMillis(7_000);
    commit(PARTICIPANT, put(KEY, NEW, ANY));
    participant.getLeader().releaseLoads();
    cluster.advanceMillis(2_000);

    assertThat(read(KEY).getValue()).isEqualTo(NEW);
    assertThat(read(LATER_KEY).getKind()).isEqualTo(RecordKind.ABSENT);
  }

  @Test
  @DetectsMutation(
      name = "expiry-replacement",
      rule = "A write removes the index row of the value that it replaces.")
  void indexHasOnlyNewestVersion() {
    commit(HOME, put(KEY, OLD, ANY, TTL), put(LATER_KEY, OLD, ANY, TTL));
    participant.replaceLeader();
    long version = commit(PARTICIPANT, put(KEY, NEW, ANY, TTL), delete(LATER_KEY, ANY));

    assertThat(loadIndex()).map(Expiry::version).containsExactly(version);
  }

  @Test
  @DetectsMutation(
      name = "expiry-range-deletion",
      rule = "An expansion removes the index rows of its keys.")
  void rangeDeletionEmptiesIndex() {
    commit(PARTICIPANT, put(KEY, OLD, ANY, TTL));
    commit(PARTICIPANT, deleteRange(ItemRange.ofPrefix(KEY.getPartition(), "")));
    cluster.advanceMillis(100);

    assertThat(loadIndex()).isEmpty();
  }

  @Test
  void newLeaderDeletesBacklogInBatches() {
    commit(
        PARTICIPANT,
        IntStream.range(0, 2_500)
            .mapToObj(index -> put(Steps.key(KEY.getPartition(), "" + index), OLD, ANY, TTL))
            .toArray(Step[]::new));
    participant.replaceLeader();
    cluster.advanceMillis(7_500);

    assertThat(loadIndex()).isEmpty();
    assertThat(cluster.getEventCount(Event.EXPIRY_COMMITTED)).isEqualTo(3);
  }

  @Test
  void restoredValueExpires() {
    long snapshot = takeSnapshot() - Timestamps.toInterval(TTL) - Timestamps.ORACLE_SPACING;
    var record =
        KeyRecord.newBuilder()
            .setKey(KEY)
            .setKind(RecordKind.VALUE)
            .setVersion(Versions.ofTimestamp(snapshot - 2))
            .setExpiresAt(snapshot);
    restore(RestoreRequest.newBuilder().setBeginSnapshot(snapshot));
    restore(RestoreRequest.newBuilder().setLoad(BackupPage.newBuilder().addRecords(record)));
    cluster.advanceMillis(3_000);
    assertThat(loadIndex()).hasSize(1);

    restore(
        RestoreRequest.newBuilder()
            .setFinish(RestoreFinish.newBuilder().setHorizon(takeSnapshot())));
    cluster.advanceMillis(2_000);
    assertThat(read(KEY).getKind()).isEqualTo(RecordKind.ABSENT);
  }

  private void restore(RestoreRequest.Builder request) {
    runMaintenance(
        PARTICIPANT, MaintenanceRequest.newBuilder().setRestore(request.setBackupId("backup")));
  }

  private List<Expiry> loadIndex() {
    List<Expiry> expiries = new ArrayList<>();
    participant.getLeader().store.loadExpiries(10, expiries::addAll);
    cluster.runUntilIdle();
    return expiries;
  }
}
