package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.checkRange;
import static io.cedarleaf.tx.api.Steps.delete;
import static io.cedarleaf.tx.api.Steps.deleteRange;
import static io.cedarleaf.tx.api.Steps.key;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.runtime.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The cost of deleted keys, replaced versions and unchanged keys. */
class SkippedRowsTest extends Scenario {
  /** Above the snapshot lifetime and the time for a garbage collection. */
  private static final long COLLECTION_MILLIS = 40_000;

  private static final int VERSION_COUNT = 500;

  private final MemoryStore rows = participant.getLeader().rows;

  @Test
  @DetectsMutation(
      name = "summary-of-deletions",
      rule = "Many deleted keys are summarized before a range check meets them.")
  void rangeCheckSkipsNoKeysThatStoppedFeedRetains() {
    int keyCount = 3_000;
    var creation = CreateFeedRequest.newBuilder().setName("stopped");
    assertThat(submit(Request.newBuilder().setCreateFeed(creation)).awaitResponse().hasFeedList())
        .isTrue();
    commitForEachKey(keyCount, job -> put(job, OLD, ANY));
    commitForEachKey(keyCount, job -> delete(job, ANY));
    cluster.advanceMillis(COLLECTION_MILLIS);
    long snapshot = takeSnapshot();
    long initialMoveCount = rows.getCursorMoveCount();

    commit(PARTICIPANT, checkRange(KEY.getPartition(), "", snapshot));

    long moveCount = rows.getCursorMoveCount() - initialMoveCount;
    assertThat(moveCount).as("cursor moves").isLessThan(keyCount / 2);
  }

  @Test
  @DetectsMutation(
      name = "collection-newest-covering-row",
      rule = "A collection searches a key's covered rows once for each list.")
  void collectsRenewalsOfTtlAsCheaplyAsOtherVersions() {
    long plainMoveCount = countCollectionMoves(put(KEY, OLD, ANY));

    long moveCount = countCollectionMoves(put(KEY, OLD, ANY, Duration.ofHours(1)));

    assertThat(moveCount).as("cursor moves").isLessThan(plainMoveCount + 4 * VERSION_COUNT);
  }

  @Test
  @DetectsMutation(
      name = "watch-partial-page",
      rule = "A watch whose first read times out returns its last page, with the cursor.")
  void watchIsAnsweredIfItsPagesTakeLongerThanOneTimeout() {
    commitForEachKey(5_000, job -> put(job, OLD, ANY));
    long since = takeSnapshot();
    commit(PARTICIPANT, put(KEY, NEW, ANY));
    // A page ends after 1,000 unchanged keys.
    participant.getLeader().delayLoads("scanRecords", Limits.DEFAULT_TIMEOUT_MILLIS / 3);
    var scan =
        ScanRequest.newBuilder()
            .setPartition(KEY.getPartition())
            .setChangedSince(since)
            .setWaitMillis(Limits.MAX_WAIT_MILLIS);

    PendingResponse watch = submit(Request.newBuilder().setScan(scan));
    cluster.advanceMillis(2 * Limits.DEFAULT_TIMEOUT_MILLIS);

    Response response = watch.awaitResponse();
    assertThat(response.hasReadResult()).as("%s", response).isTrue();
    var page = response.getReadResult();
    while (page.getRecordsCount() == 0) {
      assertThat(page.getCursor().isEmpty()).isFalse();
      page = submit(Request.newBuilder().setScan(scan.setCursor(page.getCursor()))).awaitRead();
    }
    assertThat(page.getRecords(0).getKey()).isEqualTo(KEY);
  }

  @Test
  @DetectsMutation(
      name = "range-repeated-deletions",
      rule = "Overlapping range deletions visit a named key once.")
  void overlappingDeletionsVisitEachNamedKeyOnce() {
    int keyCount = 500;
    List<Step> steps = new ArrayList<>();
    IntStream.range(0, keyCount)
        .forEach(index -> steps.add(add(createKey(PARTICIPANT, "job/" + index), 1)));
    steps.addAll(
        Collections.nCopies(100, deleteRange(ItemRange.ofPrefix(KEY.getPartition(), "job/"))));

    commit(PARTICIPANT, steps.toArray(Step[]::new));

    assertThat(cluster.getEventCount(Event.RANGE_KEY_VISITED)).isLessThan(3L * keyCount);
    assertThat(read(createKey(PARTICIPANT, "job/7")).getCounter()).isZero();
  }

  @Test
  @DetectsMutation(
      name = "range-deletion-after-step",
      rule = "A range deletion covers a key that was written since the previous one.")
  void secondDeletionCoversKeyWrittenAfterFirst() {
    Step deletion = deleteRange(ItemRange.ofPrefix(KEY.getPartition(), ""));

    commit(PARTICIPANT, add(KEY, 1), deletion, add(KEY, 2), deletion, add(KEY, 4));

    assertThat(read(KEY).getCounter()).isEqualTo(4);
  }

  @Test
  void abortNamesRangeSearchThatOutlastsTimeout() {
    long snapshot = takeSnapshot();
    participant.getLeader().holdLoads("findWriteSince");

    PendingResponse pending =
        startCommit(PARTICIPANT, checkRange(KEY.getPartition(), "", snapshot));

    assertThat(pending.awaitResponse().getOutcome().getMessage()).contains("range search");
  }

  /** Commits write VERSION_COUNT times, and returns the cursor moves of collecting its versions. */
  private long countCollectionMoves(Step write) {
    for (int count = 0; count < VERSION_COUNT; count++) {
      commit(PARTICIPANT, write);
    }
    long initialMoveCount = rows.getCursorMoveCount();
    cluster.advanceMillis(COLLECTION_MILLIS);
    return rows.getCursorMoveCount() - initialMoveCount;
  }

  /** The keys precede KEY in its partition. */
  private void commitForEachKey(int keyCount, Function<Key, Step> stepFactory) {
    commit(
        PARTICIPANT,
        IntStream.range(0, keyCount)
            .mapToObj(index -> stepFactory.apply(key(KEY.getPartition(), "job/" + index)))
            .toArray(Step[]::new));
  }
}
