package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.append;
import static io.cedarleaf.tx.api.Steps.check;
import static io.cedarleaf.tx.api.Steps.checkRange;
import static io.cedarleaf.tx.api.Steps.delete;
import static io.cedarleaf.tx.api.Steps.key;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ABSENT;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.Versions.ofTimestamp;
import static io.cedarleaf.tx.api.proto.AbortReason.ABORT_REASON_COUNTER_OVERFLOW;
import static io.cedarleaf.tx.api.proto.AbortReason.ABORT_REASON_WRONG_KIND;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.transaction.sbe.MessageType.SETTLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Steps and conditions without concurrency, on the home shard and on a participant. */
@ParameterizedClass(name = "shard={0}")
@ValueSource(ints = {Scenario.HOME, Scenario.PARTICIPANT})
class OperationTest extends Scenario {
  private final Key key;

  OperationTest(int shard) {
    this.key = createKey(shard, "key");
  }

  @Test
  void commandsOfOneTurnSpanSeveralEntries() {
    ByteString value = ByteString.copyFrom(new byte[600 << 10]);
    TestNode gateway = cluster.addGateway(TransactionOptions.DEFAULT);
    List<Key> keys =
        IntStream.range(0, 3).mapToObj(index -> createKey(PARTICIPANT, "key" + index)).toList();
    participant.holdCommits();
    List<PendingResponse> commits =
        keys.stream()
            .map(key -> createCommit(createId(HOME), put(key, value, ANY)).build())
            .map(request -> new PendingResponse(cluster, gateway, request))
            .toList();
    cluster.runUntilIdle();
    assertThat(participant.getLeader().uncommittedEntries)
        .extracting(entry -> entry.size() / value.size())
        .containsExactly(2, 1);
    participant.releaseCommits();

    commits.forEach(PendingResponse::awaitCommit);
    participant.replaceLeader();
    assertThat(keys).allMatch(key -> read(key).getValue().equals(value));
  }

  @Test
  void versionConditionHoldsUntilNextWrite() {
    Version first = ofTimestamp(commit(HOME, put(key, OLD, ABSENT)));
    commit(HOME, check(key, first));
    Version second = ofTimestamp(commit(HOME, put(key, NEW, first)));

    for (Step stale : List.of(put(key, OLD, first), delete(key, first), check(key, first))) {
      assertThat(startCommit(HOME, stale, add(OTHER_KEY, 1)).awaitConflict().getConflictsList())
          .containsExactly(createConflict(first, second));
    }
    assertThat(read(key).getValue()).isEqualTo(NEW);
    assertThat(read(OTHER_KEY).getKind()).isEqualTo(RecordKind.ABSENT);
  }

  @Test
  void absentHoldsAgainAfterDelete() {
    Version version = ofTimestamp(commit(HOME, put(key, OLD, ABSENT)));
    startCommit(HOME, put(key, NEW, ABSENT)).awaitConflict();
    commit(HOME, delete(key, version));

    assertThat(startCommit(HOME, check(key, version)).awaitConflict().getConflictsList())
        .containsExactly(createConflict(version, ABSENT));
    commit(HOME, put(key, NEW, ABSENT));
  }

  @Test
  @DetectsMutation(
      name = "transaction-absent-since",
      rule = "The version of an absent key also excludes any write since its snapshot.")
  void absentSinceFailsAfterPutAndDelete() {
    Version absent = read(key).getVersion();
    commit(HOME, put(key, OLD, absent));
    commit(HOME, delete(key, ANY));

    startCommit(HOME, put(key, NEW, absent)).awaitConflict();
    commit(HOME, put(key, NEW, read(key).getVersion()));
  }

  @Test
  void rangeCheckFailsOnlyAfterWriteUnderItsPrefix() {
    Step range = checkRange(key.getPartition(), "k", takeSnapshot());
    commit(HOME, range, put(key(key.getPartition(), "outside"), NEW, ANY));
    commit(HOME, range, put(key, NEW, ABSENT));
    commit(HOME, delete(key, ANY));

    assertThat(startCommit(HOME, range).awaitConflict().getConflicts(0).getKey()).isEqualTo(key);
  }

  @Test
  void conflictListsAtMostSixteenKeys() {
    Step[] steps =
        IntStream.range(0, 20)
            .mapToObj(index -> put(key(key.getPartition(), "item" + index), NEW, ABSENT))
            .toArray(Step[]::new);
    commit(HOME, steps);

    assertThat(startCommit(HOME, steps).awaitConflict().getConflictsCount()).isEqualTo(16);
  }

  @Test
  void stepsOnOneKeyApplyInOrder() {
    commit(HOME, put(key, OLD, ABSENT), put(key, NEW, ABSENT), check(key, ABSENT));
    assertThat(read(key).getValue()).isEqualTo(NEW);

    commit(HOME, delete(key, ANY), add(key, 2), add(key, 3));
    assertThat(read(key).getCounter()).isEqualTo(5);

    long reset = commit(HOME, add(key, 100), delete(key, ANY), add(key, -1));
    assertThat(read(key).getCounter()).isEqualTo(-1);
    assertThat(readAt(reset - 1, key).getCounter()).isEqualTo(5);

    commit(HOME, delete(key, ANY), append(key, OLD), append(key, NEW));
    commit(HOME, append(key, OLD));
    assertThat(read(key).getEntriesList())
        .extracting(LogEntry::getValue)
        .containsExactly(OLD, NEW, OLD);

    commit(HOME, append(key, NEW), delete(key, ANY));
    assertThat(read(key).getKind()).isEqualTo(RecordKind.ABSENT);
  }

  @Test
  void keyKeepsItsKindUntilDeleted() {
    List<Step> writes = List.of(put(key, NEW, ANY), add(key, 1), append(key, NEW));
    for (Step first : writes) {
      commit(HOME, delete(key, ANY), first);
      for (Step second : writes) {
        if (!second.equals(first)) {
          assertThat(startCommit(HOME, second).awaitAbort(ABORT_REASON_WRONG_KIND).getMessage())
              .contains(key.getPartition());
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE, Long.MIN_VALUE})
  void counterDoesNotOverflow(long limit) {
    long sign = Long.signum(limit);
    startCommit(HOME, add(key, limit), add(key, sign)).awaitAbort(ABORT_REASON_COUNTER_OVERFLOW);
    commit(HOME, add(key, limit));
    startCommit(HOME, add(key, sign)).awaitAbort(ABORT_REASON_COUNTER_OVERFLOW);
    commit(HOME, add(key, -sign));

    assertThat(read(key).getCounter()).isEqualTo(limit - sign);
  }

  @Test
  void foldingKeepsEverySnapshotExactAroundLateAdd() {
    Filter settlement = network.hold(isCall(SETTLE, OTHER));
    List<Long> timestamps = new ArrayList<>();
    for (int count = 0; count < 60; count++) {
      if (count == 30) {
        Filter resolution =
            network.hold(envelope -> envelope.message().hasType(MessageType.RESOLVE));
        timestamps.add(commit(OTHER, add(key, 1)));
        resolution.remove();
      }
      timestamps.add(commit(HOME, add(key, 1)));
      cluster.advanceMillis(10);
      startRead(key, OTHER_KEY);
    }
    settlement.release();
    assertThat(cluster.getEventCount(Event.COUNTER_FOLDED)).isPositive();

    for (int leaderCount = 0; leaderCount < 2; leaderCount++) {
      for (int index = 0; index < timestamps.size(); index++) {
        assertThat(readAt(timestamps.get(index), key).getCounter()).isEqualTo(index + 1);
      }
      home.replaceLeader();
      participant.replaceLeader();
    }
    cluster.advanceMillis(30_000);
    assertThat(read(key).getCounter()).isEqualTo(timestamps.size());
  }

  private Conflict createConflict(Version expected, Version current) {
    return Conflict.newBuilder()
        .setKey(key)
        .setExpectedVersion(expected)
        .setCurrentVersion(current)
        .build();
  }
}
