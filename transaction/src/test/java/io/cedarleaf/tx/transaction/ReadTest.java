package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.append;
import static io.cedarleaf.tx.api.Steps.delete;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ABSENT;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.Versions.ofAbsentSince;
import static io.cedarleaf.tx.api.proto.RefusalCode.INVALID_ARGUMENT;
import static io.cedarleaf.tx.api.proto.RefusalCode.SNAPSHOT_EXPIRED;
import static io.cedarleaf.tx.api.proto.RefusalCode.UNAVAILABLE;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.transaction.TestNetwork.isFrom;
import static io.cedarleaf.tx.transaction.sbe.MessageType.GET_TIMESTAMP;
import static io.cedarleaf.tx.transaction.sbe.MessageType.VALIDATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Snapshots, and reads that meet intents or deposed leaders. */
class ReadTest extends Scenario {
  @Test
  void readsSeveralShardsAtOneSnapshotInRequestOrder() {
    long first = commit(HOME, add(HOME_KEY, 1), add(KEY, 2), add(OTHER_KEY, 3));
    commit(HOME, add(HOME_KEY, 10), add(KEY, 10), add(OTHER_KEY, 10));

    assertThat(submit(createRead(first, OTHER_KEY, HOME_KEY, KEY)).awaitRead().getRecordsList())
        .extracting(KeyRecord::getCounter)
        .containsExactly(3L, 1L, 2L);
    assertThat(readAt(first - 1, KEY).getVersion()).isEqualTo(ofAbsentSince(first - 1));
  }

  @Test
  @DetectsMutation(
      name = "budget-partial-results",
      rule = "The parts of a result are charged while they wait for each other.")
  void chargesPartialResultToGatewayUntilItsResponse() {
    ByteString value = ByteString.copyFrom(new byte[1 << 20]);
    commit(HOME, put(HOME_KEY, value, ANY), put(KEY, value, ANY));
    TestNode gateway = cluster.addGateway(TransactionOptions.DEFAULT);
    NodeMemoryBudget budget = gateway.getMemoryBudget();

    assertThat(submit(gateway, createRead(0, HOME_KEY, KEY)).awaitRead().getRecordsList())
        .hasSize(2);
    // Leaves room for the first part and its headroom, but not for the second.
    budget.forceCharge(Use.RESPONSES, budget.getLimitBytes() - (50 << 20));
    submit(gateway, createRead(0, HOME_KEY, KEY)).awaitRefusal(RefusalCode.OVERLOADED);
    assertThat(budget.getUsedBytes(Use.LOADS)).isZero();
  }

  @Test
  @DetectsMutation(name = "budget-loads", rule = "A result is charged while the store reads it.")
  void refusesLargeResultAtLeaderThatIsShortOfMemory() {
    commit(PARTICIPANT, put(KEY, ByteString.copyFrom(new byte[1 << 20]), ANY));
    for (TestNode node : cluster.getNodes()) {
      NodeMemoryBudget budget = node.getMemoryBudget();
      budget.forceCharge(Use.RESPONSES, budget.getLimitBytes() - (8 << 20));
    }

    submit(createRead(0, KEY)).awaitRefusal(RefusalCode.OVERLOADED);
  }

  @Test
  void mergesCountersInMemoryWithStoredRecordsInRequestOrder() {
    Key before = createKey(PARTICIPANT, "before");
    Key after = createKey(PARTICIPANT, "after");
    commit(PARTICIPANT, put(before, OLD, ABSENT), put(after, NEW, ABSENT), add(KEY, 7));

    var records = submit(createRead(0, before, KEY, after, KEY)).awaitRead().getRecordsList();
    assertThat(records).extracting(KeyRecord::getKey).containsExactly(before, KEY, after, KEY);
    assertThat(records).extracting(KeyRecord::getCounter).containsExactly(0L, 7L, 0L, 7L);
    assertThat(records.get(2).getValue()).isEqualTo(NEW);
  }

  @Test
  void recordsFromMemoryEqualThoseFromStore() {
    Key large = createKey(PARTICIPANT, "large");
    Key value = createKey(PARTICIPANT, "");
    Key deleted = createKey(PARTICIPANT, "deleted");
    Key log = createKey(PARTICIPANT, "lög".repeat(40));
    commit(PARTICIPANT, put(large, ByteString.copyFrom(new byte[100_000]), ANY), append(log, OLD));
    long snapshot =
        commit(
            PARTICIPANT,
            put(value, NEW, ANY),
            add(KEY, -300),
            append(log, NEW),
            delete(deleted, ANY));
    Request.Builder read = createRead(snapshot, value, KEY, log, deleted);
    read.getReadBuilder().setEntryLimit(1);
    ReadResult fromMemory = submit(read).awaitRead();
    assertThat(cluster.getEventCount(Event.READ_FROM_STORE)).isZero();
    read.getReadBuilder().addKeys(large);
    ReadResult fromStore = submit(read).awaitRead();

    assertThat(cluster.getEventCount(Event.READ_FROM_STORE)).isOne();
    // The two cursors name different positions between the same entries.
    ByteString cursor = fromMemory.getRecords(2).getCursor();
    ReadResult.Builder expected = fromStore.toBuilder().removeRecords(4);
    expected.getRecordsBuilder(2).setCursor(cursor);
    assertThat(fromMemory).isEqualTo(expected.build());
    read.getReadBuilder().clearKeys().addKeys(log).setCursor(cursor);
    assertThat(submit(read).awaitRecord().getEntries(0).getValue()).isEqualTo(OLD);
  }

  @Test
  void scanSettlesIntentsAndKeepsItsSnapshotAcrossPages() {
    Key secondKey = createKey(PARTICIPANT, "key2");
    holdResolutions(PARTICIPANT);
    commit(HOME, put(KEY, OLD, ABSENT), put(secondKey, OLD, ABSENT));
    var scan = ScanRequest.newBuilder().setPartition(KEY.getPartition()).setLimit(1);
    ReadResult firstPage = submit(Request.newBuilder().setScan(scan)).awaitRead();
    commit(HOME, put(secondKey, NEW, ANY));
    scan.setCursor(firstPage.getCursor());
    KeyRecord second = submit(Request.newBuilder().setScan(scan)).awaitRecord();

    assertThat(firstPage.getRecordsList()).extracting(KeyRecord::getKey).containsExactly(KEY);
    assertThat(second.getKey()).isEqualTo(secondKey);
    assertThat(second.getValue()).isEqualTo(OLD);
  }

  @Test
  @DetectsMutation(
      name = "transaction-future-snapshot",
      rule = "A read above the newest oracle timestamp is refused.")
  void futureSnapshotIsRefused() {
    long future = takeSnapshot() + Timestamps.toInterval(Duration.ofSeconds(1));

    submit(createRead(future, KEY)).awaitRefusal(INVALID_ARGUMENT);
  }

  @Test
  @DetectsMutation(
      name = "transaction-read-confirmation-order",
      rule = "The confirmation must follow the oracle timestamp of the read.")
  @DetectsMutation(
      name = "transaction-read-confirmation",
      rule = "A read needs a confirmation of leadership.")
  void deposedLeaderServesNoRead() {
    read(KEY);
    participant.deposeLeader();
    commit(PARTICIPANT, add(KEY, 1));

    assertThat(submit(cluster.addStaleGateway(), createRead(0, KEY)).awaitRecord().getCounter())
        .isEqualTo(1);
  }

  @Test
  void confirmedSnapshotNeedsNoFurtherConfirmation() {
    long snapshot = startRead(KEY).awaitRead().getSnapshot();
    participant.holdConfirmations();
    PendingResponse fresh = startRead(KEY);

    assertThat(submit(createRead(snapshot, KEY)).isDone()).isTrue();
    assertThat(fresh.isDone()).isFalse();
    participant.releaseConfirmations();
    assertThat(fresh.isDone()).isTrue();
  }

  @Test
  @DetectsMutation(
      name = "transaction-new-leader-serving",
      rule = "A new shard leader refuses calls until it serves.")
  void newLeaderServesNothingBeforeItsFirstTimestamp() {
    holdResolutions(PARTICIPANT);
    commit(HOME, add(KEY, 1));
    Filter oracleTimestamp =
        network.hold(isCall(GET_TIMESTAMP, ORACLE).and(isFrom(participant.replicas.get(1))));
    participant.replaceLeader();
    PendingResponse read = startRead(KEY, OTHER_KEY);
    oracleTimestamp.release();

    assertThat(read.awaitRecord().getCounter()).isEqualTo(1);
  }

  @Test
  @DetectsMutation(
      name = "transaction-read-proposed-intent",
      rule = "A validation reply names the floor at the time of the reply.")
  void proposedIntentCommitsAboveRead() {
    assertReadIsRepeatable(participant, KEY);
  }

  @Test
  @DetectsMutation(
      name = "transaction-read-inherited-intent",
      rule = "The reply for an inherited intent names the new leader's floor.")
  void inheritedIntentCommitsAboveReadThatPassedIt() {
    participant.holdCommits();
    PendingResponse write = startCommit(id, add(KEY, 1));
    ReadResult first = startRead(KEY).awaitRead();
    participant.replaceLeaderKeepingEntries();

    assertThat(write.awaitCommit()).isGreaterThan(first.getSnapshot());
  }

  @Test
  @DetectsMutation(
      name = "transaction-read-first-report",
      rule = "Only the first validation reply bounds the reads that an intent blocks.")
  void repeatedValidationReplyHidesNoCommit() {
    Filter validations = network.duplicate(isCall(VALIDATE, PARTICIPANT));
    holdResolutions(PARTICIPANT);
    long timestamp = commit(HOME, add(KEY, 1));
    read(createKey(PARTICIPANT, "other"));
    validations.release();

    assertThat(readAt(timestamp, KEY).getCounter()).isEqualTo(1);
  }

  @Test
  @DetectsMutation(
      name = "transaction-read-proposed-flip",
      rule = "A read waits for flips that are proposed but not applied.")
  void readWaitsForProposedCommitRecord() {
    assertReadIsRepeatable(home, HOME_KEY);
  }

  @Test
  void readOfContendedKeyAsksHomeOnlyWhenResolutionIsOverdue() {
    commitContendedAdds(2);
    PendingResponse read = startRead(KEY);
    assertThat(cluster.getEventCount(Event.SETTLE_REQUEST)).isZero();
    cluster.advanceMillis(10);

    assertThat(read.isDone()).isTrue();
    assertThat(read.awaitRecord().getCounter()).isEqualTo(2);
  }

  @Test
  void readWaitsLongerWhileResolutionsAreSlow() {
    Filter resolutions = commitContendedAdds(50);
    cluster.advanceMillis(30);
    resolutions.release();
    commitContendedAdds(2);
    PendingResponse read = startRead(KEY);
    cluster.advanceMillis(50);
    assertThat(cluster.getEventCount(Event.SETTLE_REQUEST)).isZero();
    cluster.advanceMillis(10);

    assertThat(read.isDone()).isTrue();
  }

  @Test
  @DetectsMutation(
      name = "transaction-read-later-intents",
      rule =
          "Once the collected intents of a hot key are gone, later reads wait for the newer ones.")
  void laterReadOfHotKeyWaitsForIntentsThatEarlierReadDidNotMeet() {
    commitContendedAdds(20);
    PendingResponse earlier = startRead(KEY);
    commitContendedAdds(20);
    PendingResponse later = startRead(KEY);
    assertThat(earlier.isDone()).isFalse();

    assertThat(earlier.awaitRecord().getCounter()).isEqualTo(20);
    assertThat(later.awaitRecord().getCounter()).isEqualTo(40);
  }

  @Test
  void resentReadJoinsTheLoadOfItsFirstSend() {
    commit(PARTICIPANT, put(KEY, OLD, ABSENT));
    participant.getLeader().store.invalidateHeads();
    participant.getLeader().holdLoads("readRecords");
    long loadCount = cluster.getEventCount(Event.READ_FROM_STORE);
    PendingResponse slowRead = startRead(KEY);
    cluster.advanceMillis(2_000);
    participant.getLeader().releaseLoads();

    assertThat(slowRead.awaitRecord().getValue()).isEqualTo(OLD);
    assertThat(cluster.getEventCount(Event.CALL_RESENT)).isPositive();
    assertThat(cluster.getEventCount(Event.READ_FROM_STORE)).isEqualTo(loadCount + 1);
  }

  @Test
  @DetectsMutation(
      name = "transaction-read-horizon",
      rule = "A read whose snapshot is by then below the horizon is refused.")
  void readOvertakenByHorizonExpires() {
    long snapshot = commit(PARTICIPANT, put(KEY, OLD, ABSENT));
    commit(PARTICIPANT, put(KEY, NEW, ANY));
    cluster.advanceMillis(19_000);
    assertThat(readAt(snapshot, KEY).getValue()).isEqualTo(OLD);
    participant.getLeader().store.invalidateHeads();
    participant.getLeader().holdLoads("readRecords");
    PendingResponse slowRead = submit(createRead(snapshot, KEY));
    cluster.advanceMillis(4_000);
    participant.getLeader().releaseLoads();

    slowRead.awaitRefusal(SNAPSHOT_EXPIRED);
    submit(createRead(snapshot, KEY)).awaitRefusal(SNAPSHOT_EXPIRED);
    assertThat(read(KEY).getValue()).isEqualTo(NEW);
  }

  @Test
  void onlyStaleReadPassesIntentOfUnreachableHome() {
    commit(PARTICIPANT, add(KEY, 1), add(OTHER_KEY, 1));
    home.holdCommits();
    startCommit(id, add(KEY, 10));
    commit(OTHER, add(KEY, 100), add(OTHER_KEY, 100));
    Request.Builder staleRead = createRead(0, KEY, OTHER_KEY);
    staleRead.getReadBuilder().setAllowStale(true);

    assertThat(submit(staleRead).awaitRead().getRecordsList())
        .extracting(KeyRecord::getCounter)
        .containsExactly(1L, 1L);
    startRead(KEY).awaitRefusal(UNAVAILABLE);
  }

  /** Returns the filter that holds their resolutions. */
  private Filter commitContendedAdds(int addCount) {
    participant.holdCommits();
    for (int count = 0; count < addCount; count++) {
      startCommit(HOME, add(KEY, 1));
    }
    Filter resolutions = holdResolutions(PARTICIPANT);
    participant.releaseCommits();
    return resolutions;
  }

  private void assertReadIsRepeatable(TestGroup group, Key key) {
    group.holdCommits();
    PendingResponse write = startCommit(id, add(key, 1));
    PendingResponse read = startRead(key);
    group.releaseCommits();
    write.awaitCommit();
    ReadResult first = read.awaitRead();
    assertDrained();

    assertThat(readAt(first.getSnapshot(), key)).isEqualTo(first.getRecords(0));
  }
}
