package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.append;
import static io.cedarleaf.tx.api.Steps.checkRange;
import static io.cedarleaf.tx.api.Steps.deleteRange;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.CounterBounds;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.PageRequest;
import io.cedarleaf.tx.api.proto.PinRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.runtime.Event;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The step delete_range. Unless a test releases the searches, a committed range stays pending. */
class RangeDeletionTest extends Scenario {
  private static final String PARTITION = KEY.getPartition();
  private static final Key VALUE = createKey(PARTICIPANT, "b1");
  private static final Key COUNTER = createKey(PARTICIPANT, "b2");
  private static final Key LOG = createKey(PARTICIPANT, "b3");
  private static final Key UNWRITTEN = createKey(PARTICIPANT, "b4");
  private static final Step DELETION = deleteRange(ItemRange.ofPrefix(PARTITION, "b"));

  private long snapshot;

  @BeforeEach
  void writeRecords() {
    commit(
        PARTICIPANT, put(VALUE, OLD, ANY), add(COUNTER, 5), append(LOG, OLD), put(KEY, OLD, ANY));
    snapshot = takeSnapshot();
    participant.getLeader().holdLoads("findMaskedKeys");
  }

  @Test
  @DetectsMutation(name = "range-mask-read", rule = "A read treats a masked key as absent.")
  @DetectsMutation(
      name = "range-mask-cached-row",
      rule = "The record index answers no read of a masked key.")
  @DetectsMutation(name = "range-mask-scan", rule = "A scan treats a masked key as absent.")
  void hidesRangeBeforeAndAfterExpansion() {
    commit(HOME, DELETION);

    assertDeleted();
    finishExpansion();
    assertDeleted();
  }

  @Test
  @DetectsMutation(
      name = "range-mask-counter",
      rule = "A leader's recent totals answer no read of a masked counter.")
  @DetectsMutation(
      name = "range-expansion-cached-key",
      rule = "An expansion updates the leader's state of its keys.")
  void hidesCounterThatLeaderHoldsInMemory() {
    // This commit retains the counter until its participant answers.
    Filter replies = holdValidatedReplies(OTHER);
    PendingResponse write = startCommit(PARTICIPANT, add(COUNTER, 1), add(OTHER_KEY, 1));
    commit(PARTICIPANT, DELETION);
    assertThat(read(COUNTER).getKind()).isEqualTo(RecordKind.ABSENT);
    finishExpansion();
    assertThat(read(COUNTER).getKind()).isEqualTo(RecordKind.ABSENT);

    replies.release();
    write.awaitCommit();
    assertThat(read(COUNTER).getCounter()).isEqualTo(1);
  }

  @Test
  @DetectsMutation(name = "range-mask-backup", rule = "A backup page omits masked keys.")
  void backupOmitsPendingRange() {
    commit(PARTICIPANT, DELETION);
    runMaintenance(
        PARTICIPANT,
        MaintenanceRequest.newBuilder()
            .setPin(
                PinRequest.newBuilder()
                    .setPinId(id)
                    .setSnapshot(takeSnapshot())
                    .setLifetimeSeconds(60)));

    var page =
        MaintenanceRequest.newBuilder()
            .setReadPage(PageRequest.newBuilder().setPinId(id).setSizeBytes(1 << 20));
    assertThat(startMaintenance(PARTICIPANT, page).awaitResponse().getBackupPage().getRecordsList())
        .map(KeyRecord::getKey)
        .containsExactly(KEY);
  }

  @Test
  void watchListsPendingRangeAsDeletions() {
    PendingResponse watch =
        submit(
            Request.newBuilder()
                .setScan(createScan().setChangedSince(snapshot).setWaitMillis(30_000)));
    cluster.advanceMillis(100);
    commit(HOME, DELETION);

    assertThat(watch.awaitRead().getRecordsList())
        .allMatch(record -> record.getKind() == RecordKind.ABSENT)
        .map(KeyRecord::getKey)
        .containsExactly(VALUE, COUNTER, LOG);
  }

  @Test
  @DetectsMutation(
      name = "range-expansion-before-validation",
      rule = "A validation expands its masked keys first.")
  @DetectsMutation(
      name = "range-expansion-during-search",
      rule = "A batch omits the keys that were expanded during its search.")
  void laterWritesStartFromAbsentKeysAndSurviveExpansion() {
    commit(PARTICIPANT, DELETION);
    cluster.advanceMillis(100);
    startCommit(PARTICIPANT, put(VALUE, NEW, Versions.ABSENT), add(COUNTER, 1), append(LOG, NEW))
        .awaitCommit();
    finishExpansion();

    assertThat(read(VALUE).getValue()).isEqualTo(NEW);
    assertThat(read(COUNTER).getCounter()).isEqualTo(1);
    assertThat(read(LOG).getEntriesList()).map(LogEntry::getValue).containsExactly(NEW);
  }

  @Test
  @DetectsMutation(
      name = "range-named-keys",
      rule = "A range deletion is a step on each key that its transaction names.")
  @DetectsMutation(
      name = "range-mask-version",
      rule = "A range does not mask the writes of its own transaction.")
  void appliesInOrderWithOtherSteps() {
    commit(HOME, put(UNWRITTEN, NEW, ANY), DELETION, add(COUNTER, 1), put(LOG, NEW, ANY));

    assertThat(scanKeys()).containsExactly(COUNTER, LOG, KEY);
    assertThat(read(COUNTER).getCounter()).isEqualTo(1);
  }

  @Test
  @DetectsMutation(
      name = "range-claim-blocks-read",
      rule = "A read settles the range deletions that include its keys.")
  void readSettlesUnresolvedDeletion() {
    holdResolutions(PARTICIPANT);
    commit(HOME, DELETION);

    assertThat(read(COUNTER).getKind()).isEqualTo(RecordKind.ABSENT);
  }

  @Test
  @DetectsMutation(
      name = "range-claim-blocks-key",
      rule = "A validation settles the range deletions that include its keys.")
  @DetectsMutation(
      name = "range-pending-bounds",
      rule = "An add does not fail early while its counter may be deleted.")
  void addSettlesUnresolvedDeletion() {
    holdResolutions(PARTICIPANT);
    commit(HOME, DELETION);
    commit(PARTICIPANT, add(COUNTER, 1, new CounterBounds(0, 1)));

    assertThat(read(COUNTER).getCounter()).isEqualTo(1);
  }

  @Test
  @DetectsMutation(
      name = "range-waits-for-keys",
      rule = "A range deletion settles the intents on its keys.")
  void deletionWaitsForIntentInRange() {
    assertDeletionWaitsFor(add(UNWRITTEN, 1));
  }

  @Test
  @DetectsMutation(
      name = "range-waits-for-checks",
      rule = "A range deletion settles the overlapping range checks.")
  void deletionWaitsForRangeCheck() {
    assertDeletionWaitsFor(checkRange(PARTITION, "b2", snapshot));
  }

  @Test
  @DetectsMutation(
      name = "range-claim-blocks-range",
      rule = "A range check settles the overlapping range deletions.")
  @DetectsMutation(
      name = "range-running-check",
      rule = "A range check searches again after an overlapping range deletion.")
  @DetectsMutation(
      name = "range-mask-check",
      rule = "A masked key counts as a write in a range check.")
  void rangeCheckConflictsWithUnresolvedDeletion() {
    holdResolutions(PARTICIPANT);
    commit(HOME, DELETION);

    Outcome outcome =
        startCommit(PARTICIPANT, checkRange(PARTITION, "b2", snapshot))
            .awaitResponse()
            .getOutcome();
    assertThat(outcome.getConflictsList()).map(Conflict::getKey).containsExactly(COUNTER);
  }

  @Test
  void rangeCheckIgnoresDeletionOfAbsentKeys() {
    commit(HOME, DELETION);

    assertThat(commit(PARTICIPANT, checkRange(PARTITION, "b4", snapshot))).isPositive();
  }

  @Test
  void newLeaderFinishesLargeRange() {
    commit(
        PARTICIPANT,
        IntStream.range(0, 2_500)
            .mapToObj(index -> add(Steps.key(PARTITION, "b-" + index), 1))
            .toArray(Step[]::new));
    commit(PARTICIPANT, DELETION);
    participant.replaceLeader();

    assertDrained();
    assertThat(cluster.getEventCount(Event.RANGE_BATCH_EXPANDED)).isEqualTo(3);
    assertThat(read(Steps.key(PARTITION, "b-2499")).getKind()).isEqualTo(RecordKind.ABSENT);
  }

  @Test
  void boundsNumberOfRanges() {
    startCommit(HOME, createDeletions(Limits.MAX_DELETED_RANGE_COUNT + 1))
        .awaitRefusal(RefusalCode.LIMIT_EXCEEDED);
    Step[] deletions = createDeletions(Limits.MAX_DELETED_RANGE_COUNT);
    commit(PARTICIPANT, deletions);
    commit(PARTICIPANT, deletions);
    startCommit(PARTICIPANT, deletions).awaitRefusal(RefusalCode.OVERLOADED);

    finishExpansion();
    assertThat(commit(PARTICIPANT, deletions)).isPositive();
  }

  private static Step[] createDeletions(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> deleteRange(ItemRange.ofPrefix(PARTITION, index + "/a")))
        .toArray(Step[]::new);
  }

  private void assertDeletionWaitsFor(Step step) {
    Filter replies = holdValidatedReplies(PARTICIPANT);
    PendingResponse older = startCommit(id, step);
    cluster.advanceMillis(1);
    PendingResponse deletion = startCommit(PARTICIPANT, DELETION);
    cluster.advanceMillis(5);
    assertThat(deletion.isDone()).isFalse();

    replies.release();
    assertThat(deletion.awaitCommit()).isGreaterThan(older.awaitCommit());
    assertThat(scanKeys()).containsExactly(KEY);
  }

  private void finishExpansion() {
    participant.getLeader().releaseLoads();
    cluster.advanceMillis(30);
    assertThat(participant.getLeader().getStatus().getPendingRangeCount()).isZero();
  }

  private void assertDeleted() {
    for (Key key : List.of(VALUE, COUNTER, LOG)) {
      assertThat(read(key).getKind()).isEqualTo(RecordKind.ABSENT);
      assertThat(readAt(snapshot, key).getKind()).isNotEqualTo(RecordKind.ABSENT);
    }
    assertThat(scanKeys()).containsExactly(KEY);
  }

  private List<Key> scanKeys() {
    return submit(Request.newBuilder().setScan(createScan())).awaitRead().getRecordsList().stream()
        .map(KeyRecord::getKey)
        .toList();
  }

  private static ScanRequest.Builder createScan() {
    return ScanRequest.newBuilder().setPartition(PARTITION);
  }
}
