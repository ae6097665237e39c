package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.check;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ABSENT;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.Versions.ofTimestamp;
import static io.cedarleaf.tx.api.proto.AbortReason.ABORT_REASON_UNAVAILABLE;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.transaction.TestNetwork.isTo;
import static io.cedarleaf.tx.transaction.sbe.MessageType.GET_TIMESTAMP;
import static io.cedarleaf.tx.transaction.sbe.MessageType.VALIDATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The oracle, and the floors that order commits after what a shard has already served. */
class TimestampTest extends Scenario {
  @Test
  @DetectsMutation(
      name = "transaction-oracle-start",
      rule = "A new oracle leader starts above the replicated ceiling.")
  void newOracleStartsAboveCeilingWhenWallClockStepsBack() {
    long snapshot = takeSnapshot();
    cluster.stepWallClock(Duration.ofHours(-1));
    oracle.replaceLeader();

    assertThat(commit(HOME, add(HOME_KEY, 1))).isGreaterThan(snapshot);
  }

  @Test
  void oracleThatLostItsCeilingPassesStoredVersions() {
    long version = commit(HOME, put(HOME_KEY, OLD, ABSENT));
    rollBackOracleBefore(version);
    home.replaceLeader();

    assertThat(read(HOME_KEY).getVersion()).isEqualTo(ofTimestamp(version));
    assertThat(commit(HOME, put(HOME_KEY, NEW, ANY))).isGreaterThan(version);
  }

  @Test
  @DetectsMutation(
      name = "transaction-oracle-ceiling",
      rule = "The oracle issues no timestamp above the replicated ceiling.")
  void oracleIssuesNoTimestampAboveReplicatedCeiling() {
    oracle.holdCommits();
    cluster.advanceMillis(5_000);
    PendingResponse read = startRead(OTHER_KEY);
    // The next leader can then continue only from the ceiling.
    cluster.stepWallClock(Duration.ofHours(-1));
    oracle.replicas.get(1).restartStateMachine();
    oracle.replaceLeader();
    long snapshot = read.awaitRead().getSnapshot();

    assertThat(commit(HOME, add(HOME_KEY, 1))).isGreaterThan(snapshot);
  }

  @ParameterizedTest
  @CsvSource({"0, 999, 1001", "24, 1009, 1011", "-24, 899, 901"})
  void timestampsStayNearRateOfMonotonicClock(int stepHours, int minMillis, int maxMillis) {
    long beforeStep = takeSnapshot();
    cluster.stepWallClock(Duration.ofHours(stepHours));
    // The leader reads the host clocks once a second.
    cluster.advanceMillis(2_000);
    long first = takeSnapshot();
    cluster.advanceMillis(1_000);

    assertThat((first - beforeStep) / Timestamps.toInterval(Duration.ofMillis(1)))
        .isBetween(2L * Math.min(minMillis, 999), 2L * Math.max(maxMillis, 1_001));
    assertThat((takeSnapshot() - first) / Timestamps.toInterval(Duration.ofMillis(1)))
        .isBetween((long) minMillis, (long) maxMillis);
  }

  @Test
  @DetectsMutation(
      name = "oracle-clock-voters",
      rule = "Only the clocks of the processes that the oracle's membership names count.")
  void clockOfUnnamedProcessDoesNotCount() {
    oracle.replicas.get(1).node.clockOffsetMicros = -3_600_000_000L;
    oracle.replicas.get(2).node.clockOffsetMicros = -3_600_000_000L;
    oracle.replicas.get(2).recovering = true;
    long first = takeSnapshot();
    cluster.advanceMillis(10_000);

    assertThat(takeSnapshot() - first)
        .isGreaterThan(Timestamps.toInterval(Duration.ofMillis(9_990)));
  }

  @Test
  @DetectsMutation(
      name = "oracle-late-clock",
      rule = "The oracle adds a downtime as soon as a quorum's clocks confirm it.")
  void correctionOfSlowClocksRemovesLagAtOnce() {
    cluster.stepWallClock(Duration.ofSeconds(-100));
    cluster.advanceMillis(100_000);
    long first = takeSnapshot();
    cluster.stepWallClock(Duration.ofSeconds(100));
    cluster.advanceMillis(2_000);

    assertThat(takeSnapshot() - first).isGreaterThan(Timestamps.toInterval(Duration.ofSeconds(11)));
  }

  @Test
  void twoProcessesOfOneNodeAreNoQuorumOfClocks() {
    // Afterward, only the next leader's host clock is ahead of the timestamps, by 10 s.
    cluster.stepWallClock(Duration.ofHours(-1));
    cluster.advanceMillis(100_000);
    TestReplica nextLeader = oracle.replicas.get(1);
    nextLeader.node.clockOffsetMicros = 3_600_000_000L;
    long first = takeSnapshot();
    Filter others = network.hold(isTo(oracle.replicas.get(0)).or(isTo(oracle.replicas.get(2))));
    oracle.replaceLeader();
    // It answers one request under two nonces.
    nextLeader.recovering = true;
    PendingResponse read = startRead(HOME_KEY, KEY);
    nextLeader.recovering = false;
    cluster.advanceMillis(100);
    others.release();
    read.awaitRead();

    assertThat(takeSnapshot() - first).isLessThan(Timestamps.toInterval(Duration.ofSeconds(3)));
  }

  @ParameterizedTest
  @CsvSource({"0", "24"})
  void oracleFailoversKeepTimestampsWithinMargin(int wallClockStepHours) {
    cluster.stepWallClock(Duration.ofHours(wallClockStepHours));
    long first = takeSnapshot();
    for (int count = 0; count < 50; count++) {
      cluster.advanceMillis(200);
      oracle.replaceLeader();
    }
    cluster.advanceMillis(20);

    assertThat(takeSnapshot() - first)
        .isLessThanOrEqualTo(
            Timestamps.toInterval(Timestamps.addMargin(Duration.ofMillis(10_020))));
  }

  @Test
  @DetectsMutation(
      name = "transaction-timestamp-majority",
      rule =
          "An oracle timestamp is accepted only once a majority has answered with no higher term.")
  void timestampOfDeposedOracleIsNotAccepted() {
    Filter partition = network.hold(isTo(oracle.deposeLeader()));
    commit(HOME, add(HOME_KEY, 1));
    partition.remove();

    assertThat(startRead(HOME_KEY, KEY).awaitRecord().getCounter()).isEqualTo(1);
  }

  @Test
  void timestampRequestFollowsMembershipChangeWithinOneTerm() {
    TestReplica leader = oracle.getLeader();
    List<Integer> currentVoterIds = leader.voterIds;
    leader.voterIds = List.of(currentVoterIds.getFirst(), 1_000, 1_001);
    PendingResponse read = startRead(HOME_KEY, KEY);
    assertThat(read.isDone()).isFalse();
    leader.voterIds = currentVoterIds;

    assertThat(read.awaitRead().getRecordsCount()).isEqualTo(2);
  }

  @Test
  @DetectsMutation(
      name = "transaction-timestamp-recovering",
      rule = "Only the processes that the oracle's membership names confirm a timestamp.")
  void recoveringReplicaDoesNotConfirmTimestamp() {
    Filter partition = network.hold(isTo(oracle.deposeLeader()));
    commit(HOME, add(HOME_KEY, 1));
    partition.remove();
    TestReplica rolledBack = oracle.replicas.get(2);
    rolledBack.recovering = true;
    rolledBack.term = 1;
    Filter newLeader = network.hold(isTo(oracle.getLeader()));
    PendingResponse read = startRead(HOME_KEY, KEY);
    cluster.advanceMillis(100);
    newLeader.release();

    assertThat(read.awaitRecord().getCounter()).isEqualTo(1);
  }

  @Test
  @DetectsMutation(
      name = "transaction-offset-overflow",
      rule = "A commit whose offset overflows fetches another oracle timestamp.")
  void readSeesCommitsThatExhaustedOffsetsOfOneTimestamp() {
    // One gateway starts only 32 requests at once.
    List<TestNode> gateways =
        Stream.generate(() -> cluster.addGateway(TransactionOptions.DEFAULT)).limit(200).toList();
    List<PendingResponse> commits = new ArrayList<>();
    for (int count = 0; count < Timestamps.ORACLE_SPACING + 1_000; count++) {
      TestNode gateway = gateways.get(count % gateways.size());
      Request request = createCommit(createId(HOME), put(HOME_KEY, NEW, ANY)).build();
      commits.add(new PendingResponse(cluster, gateway, request));
    }
    long newest = commits.stream().mapToLong(PendingResponse::awaitCommit).max().orElseThrow();

    assertThat(read(HOME_KEY).getVersion()).isEqualTo(ofTimestamp(newest));
    assertThat(cluster.getEventCount(Event.TIMESTAMP_OFFSET_OVERFLOWED)).isPositive();
  }

  @Test
  @DetectsMutation(
      name = "transaction-commit-floor",
      rule = "The floor covers every commit timestamp applied on the shard.")
  void delayedWriteCommitsAboveEarlierWrite() {
    assertDelayedWriteCommitsAbove(() -> commit(OTHER, put(KEY, OLD, ABSENT)));
  }

  @Test
  @DetectsMutation(
      name = "transaction-check-floor",
      rule = "The floor covers the commit timestamps of check steps.")
  void delayedWriteCommitsAboveEarlierCheck() {
    assertDelayedWriteCommitsAbove(() -> commit(OTHER, check(KEY, ABSENT)));
  }

  @Test
  @DetectsMutation(
      name = "transaction-new-leader-floor",
      rule = "A new shard leader fetches an oracle timestamp as its floor.")
  void delayedWriteCommitsAboveReadOfPreviousLeader() {
    assertDelayedWriteCommitsAbove(
        () -> {
          long snapshot = startRead(KEY).awaitRead().getSnapshot();
          participant.replaceLeader();
          return snapshot;
        });
  }

  @Test
  @DetectsMutation(
      name = "transaction-read-floor",
      rule = "A read raises the floor to its timestamp.")
  void commitRecordIsAboveReadOfHomeKey() {
    Filter replies = holdValidatedReplies(PARTICIPANT);
    PendingResponse write = startCommit(id, add(HOME_KEY, 1), add(KEY, 1));
    ReadResult before = startRead(HOME_KEY).awaitRead();
    replies.release();

    assertThat(write.awaitCommit()).isGreaterThan(before.getSnapshot());
    assertThat(readAt(before.getSnapshot(), HOME_KEY)).isEqualTo(before.getRecords(0));
  }

  @Test
  void commitAbortsWhenOracleIsUnreachable() {
    network.hold(isCall(GET_TIMESTAMP, ORACLE));

    assertThat(startCommit(id, add(KEY, 1)).awaitAbort(ABORT_REASON_UNAVAILABLE).getMessage())
        .contains("oracle");
    assertDrained();
  }

  /** The write takes its oracle timestamp before action runs, and validates after that. */
  private void assertDelayedWriteCommitsAbove(LongSupplier action) {
    Filter validation = network.hold(isCall(VALIDATE, PARTICIPANT));
    PendingResponse write = startCommit(id, put(KEY, NEW, ANY));
    validation.remove();
    long timestamp = action.getAsLong();
    validation.release();

    assertThat(write.awaitCommit()).isGreaterThan(timestamp);
    assertThat(read(KEY).getValue()).isEqualTo(NEW);
  }
}
