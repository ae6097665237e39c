package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.proto.AbortReason.ABORT_REASON_TIMED_OUT;
import static io.cedarleaf.tx.api.proto.RefusalCode.EXPIRED;
import static io.cedarleaf.tx.api.proto.RefusalCode.SNAPSHOT_EXPIRED;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.transaction.TestNetwork.isTo;
import static io.cedarleaf.tx.transaction.sbe.MessageType.GET_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.cedarleaf.tx.api.CommitTimes;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.ClockHistory;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.PinRequest;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.RestoreFinish;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.timestamp.ExpiryDates;
import io.cedarleaf.tx.transaction.timestamp.TimestampDates;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lifetimes and dates when the timestamps jump, or when the oracle is unreachable. */
class ClockJumpTest extends Scenario {
  private static final Duration JUMP = Duration.ofHours(8);
  private static final Duration TTL = Duration.ofHours(2);
  private static final Duration SHORT_TTL = Duration.ofSeconds(100);
  private static final long CONFIRMATION_MILLIS = 3_610_000;

  /** Passes an hour in few ticks. */
  private static final long LONG_TICK_NANOS = 250_000_000;

  private final Random random = new Random(2);

  @Test
  @DetectsMutation(name = "lifetime-value-jump", rule = "A jump does not count toward a TTL.")
  @DetectsMutation(
      name = "lifetime-refuted-jump",
      rule = "A jump never counts once the clocks have been corrected.")
  @DetectsMutation(
      name = "lifetime-history-checkpoint",
      rule = "The oracle checkpoints the history of its clock.")
  void valueOutlivesStartWithFutureClocks() {
    commit(HOME, put(KEY, OLD, ANY, TTL));
    restartOracle(JUMP);
    assertThat(oracle.getLeader().getStatus().getUnconfirmedJumpMillis())
        .isBetween(JUMP.toMillis(), JUMP.toMillis() + 2_000);
    restartOracle(JUMP.negated());
    cluster.advanceMillis(CONFIRMATION_MILLIS * 3 / 2, LONG_TICK_NANOS);
    assertThat(oracle.getLeader().getStatus().getUnconfirmedJumpMillis()).isZero();
    assertThat(read(KEY).getValue()).isEqualTo(OLD);

    cluster.advanceMillis(CONFIRMATION_MILLIS, LONG_TICK_NANOS);
    assertThat(read(KEY).getKind()).isEqualTo(RecordKind.ABSENT);
  }

  @Test
  @DetectsMutation(
      name = "lifetime-deposed-clock",
      rule = "A leader that steps down forgets a jump that it has not replicated.")
  void valueOutlivesJumpOfLeaderThatIsElectedAgain() {
    commit(HOME, put(KEY, OLD, ANY, TTL));
    Filter clockPolls = network.hold(isCall(Call.BodyCase.GET_HOST_CLOCKS, ORACLE));
    cluster.stepWallClock(JUMP);
    oracle.replicas.forEach(TestReplica::restartStateMachine);
    oracle.replaceLeader();
    oracle.holdCommits();
    clockPolls.release();
    cluster.advanceMillis(500);

    oracle.reelectLeader();
    cluster.advanceMillis(5_000);

    assertThat(oracle.getLeader().getStatus().getUnconfirmedJumpMillis())
        .isBetween(JUMP.toMillis(), JUMP.toMillis() + 2_000);
    assertThat(read(KEY).getValue()).isEqualTo(OLD);
  }

  @Test
  void downtimeCountsAfterAnHour() {
    commit(HOME, put(KEY, OLD, ANY, TTL));
    restartOracle(JUMP);
    cluster.advanceMillis(CONFIRMATION_MILLIS - 60_000, LONG_TICK_NANOS);
    assertThat(read(KEY).getValue()).isEqualTo(OLD);

    cluster.advanceMillis(60_000);
    assertThat(read(KEY).getKind()).isEqualTo(RecordKind.ABSENT);
  }

  @Test
  @DetectsMutation(
      name = "lifetime-unknown-jump",
      rule = "A loop counts no jump that its copy of the history lacks.")
  void valueOutlivesJumpThatItsShardHasNotLearned() {
    commit(HOME, put(KEY, OLD, ANY, TTL));
    network.hold(isCall(Call.BodyCase.GET_CLOCK_REPORT, ORACLE));
    restartOracle(JUMP);

    assertThat(read(KEY).getValue()).isEqualTo(OLD);
  }

  @Test
  @DetectsMutation(
      name = "lifetime-stale-report",
      rule = "An old copy of the history is not extrapolated past a lag and its jump.")
  void valueOutlivesJumpAfterALagThatItsShardHasNotLearned() {
    cluster.advanceMillis(2_000);
    Filter reports = network.hold(isCall(Call.BodyCase.GET_CLOCK_REPORT, ORACLE));
    restartOracle(JUMP.negated());
    cluster.advanceMillis(300_000, LONG_TICK_NANOS);
    commit(HOME, put(KEY, OLD, ANY, Duration.ofSeconds(25)));
    restartOracle(JUMP);
    cluster.advanceMillis(5_000);
    assertThat(read(KEY).getValue()).isEqualTo(OLD);

    reports.release();
    cluster.advanceMillis(25_000);
    assertThat(read(KEY).getKind()).isEqualTo(RecordKind.ABSENT);
  }

  @Test
  @DetectsMutation(
      name = "expiry-skip-kept-values",
      rule = "The values that a jump keeps delay no later value's expiry.")
  void newValueExpiresBehindKeptValues() {
    for (int index = 0; index < 5 * OPTIONS.batchKeyCount(); index++) {
      commit(HOME, put(createKey(PARTICIPANT, "kept" + index), OLD, ANY, TTL));
    }
    restartOracle(JUMP);
    commit(HOME, put(KEY, OLD, ANY, Duration.ofSeconds(5)));
    cluster.advanceMillis(8_000);

    assertThat(read(KEY).getKind()).isEqualTo(RecordKind.ABSENT);
    assertThat(read(createKey(PARTICIPANT, "kept0")).getValue()).isEqualTo(OLD);
  }

  @Test
  void valueOutlivesRemovalOfLag() {
    Filter absentReplica = startWithUndecidedClocks();
    commit(HOME, put(KEY, OLD, ANY, TTL));
    long before = takeSnapshot();
    absentReplica.release();
    cluster.advanceMillis(2_000);
    assertThat(takeSnapshot() - before).isGreaterThan(Timestamps.toInterval(JUMP));
    cluster.advanceMillis(CONFIRMATION_MILLIS, LONG_TICK_NANOS);

    assertThat(read(KEY).getValue()).isEqualTo(OLD);
  }

  @Test
  @DetectsMutation(
      name = "lifetime-lag-removal",
      rule = "A jump that ends a lag never counts toward the lifetimes that began during the lag.")
  void valueOutlivesCorrectionOfSlowClocks() {
    cluster.stepWallClock(JUMP.negated());
    cluster.advanceMillis(600_000, LONG_TICK_NANOS);
    commit(HOME, put(KEY, OLD, ANY, Duration.ofMillis(CONFIRMATION_MILLIS + 30_000)));
    cluster.stepWallClock(JUMP);
    cluster.advanceMillis(CONFIRMATION_MILLIS, LONG_TICK_NANOS);

    assertThat(read(KEY).getValue()).isEqualTo(OLD);
  }

  @Test
  @DetectsMutation(
      name = "oracle-wait-for-clocks",
      rule = "A restarted oracle issues no timestamp before it has added the downtime.")
  void firstTimestampWaitsForHostClocks() {
    long before = takeSnapshot();
    Filter poll = network.hold(isCall(Call.BodyCase.GET_HOST_CLOCKS, ORACLE));
    restartOracle(JUMP);
    PendingResponse read = startRead(HOME_KEY, KEY);
    poll.release();

    assertThat(read.awaitRead().getSnapshot() - before).isGreaterThan(Timestamps.toInterval(JUMP));
  }

  @Test
  @DetectsMutation(
      name = "lifetime-lag-before-downtime",
      rule = "A new oracle leader does not take its predecessor's lag for a downtime.")
  void valueOutlivesRestartThatEndsLag() {
    Filter absentReplica = startWithUndecidedClocks();
    commit(HOME, put(KEY, OLD, ANY, TTL));
    absentReplica.remove();
    restartOracle(Duration.ZERO);
    cluster.advanceMillis(CONFIRMATION_MILLIS, LONG_TICK_NANOS);

    assertThat(read(KEY).getValue()).isEqualTo(OLD);
  }

  @Test
  @DetectsMutation(
      name = "lifetime-deadline-jump",
      rule = "A jump does not count toward the lifetime of staged steps.")
  void stagedStepKeepsItsLifetime() {
    startStage(0, add(KEY, 1), 30).awaitResponse();
    restartOracle(JUMP);
    cluster.advanceMillis(20_000);
    startInspect().awaitOutcome(TransactionStatus.OPEN);

    cluster.advanceMillis(15_000);
    startInspect().awaitAbort(ABORT_REASON_TIMED_OUT);
  }

  @Test
  void earlierJumpDoesNotProlongStagedStep() {
    restartOracle(JUMP);
    startStage(0, add(KEY, 1), 30).awaitResponse();
    cluster.advanceMillis(35_000);

    startInspect().awaitAbort(ABORT_REASON_TIMED_OUT);
  }

  @Test
  @DetectsMutation(name = "lifetime-age-jump", rule = "A jump does not age a snapshot.")
  void snapshotKeepsItsLifetime() {
    long snapshot = takeSnapshot();
    restartOracle(JUMP);
    assertThat(readAt(snapshot, KEY).getKind()).isEqualTo(RecordKind.ABSENT);

    cluster.advanceMillis(OPTIONS.snapshotLifetime().toMillis());
    submit(createRead(snapshot, KEY)).awaitRefusal(SNAPSHOT_EXPIRED);
  }

  @Test
  @DetectsMutation(
      name = "lifetime-pin-jump",
      rule = "A jump does not count toward the lifetime of a pin.")
  void pinKeepsItsLifetime() {
    long snapshot = takeSnapshot();
    var pin = PinRequest.newBuilder().setPinId(id).setSnapshot(snapshot).setLifetimeSeconds(60);
    runMaintenance(PARTICIPANT, MaintenanceRequest.newBuilder().setPin(pin));
    restartOracle(JUMP);
    cluster.advanceMillis(50_000);
    assertThat(readAt(snapshot, KEY).getKind()).isEqualTo(RecordKind.ABSENT);

    cluster.advanceMillis(15_000);
    submit(createRead(snapshot, KEY)).awaitRefusal(SNAPSHOT_EXPIRED);
  }

  @Test
  void feedKeepsItsMaximumLag() {
    var feed = CreateFeedRequest.newBuilder().setName("feed").setMaxLagSeconds(120);
    submit(Request.newBuilder().setCreateFeed(feed)).awaitResponse();
    restartOracle(JUMP);
    cluster.advanceMillis(100_000);
    assertThat(cluster.getEventCount(Event.FEED_EXPIRED)).isZero();

    cluster.advanceMillis(60_000);
    assertThat(cluster.getEventCount(Event.FEED_EXPIRED)).isPositive();
  }

  @Test
  @DetectsMutation(
      name = "lifetime-confirmed-date",
      rule = "An unconfirmed jump does not raise the outcome horizon.")
  void oldOutcomeAndNewIdOutliveStartWithFutureClocks() {
    setRetention(3_600);
    TransactionId oldId = createCurrentId(HOME_KEY);
    long timestamp = startCommit(oldId, add(KEY, 1)).awaitCommit();
    restartOracle(JUMP);
    restartOracle(JUMP.negated());

    assertThat(startCommit(oldId, add(KEY, 1)).awaitCommit()).isEqualTo(timestamp);
    startCommit(createCurrentId(HOME_KEY), add(KEY, 1)).awaitCommit();
  }

  @Test
  void valueOutlivesFutureClocksThatLastOverAnHour() {
    commit(HOME, put(KEY, OLD, ANY, TTL));
    runWithFutureClocksForOverAnHour();

    RecordKind kind = read(KEY).getKind();
    KnownBug.expectFailure("L303", "ABSENT", () -> assertThat(kind).isEqualTo(RecordKind.VALUE));
  }

  @Test
  void newIdCommitsAfterFutureClocksThatLastOverAnHour() {
    setRetention(3_600);
    runWithFutureClocksForOverAnHour();

    Response response = startCommit(createCurrentId(HOME_KEY), add(KEY, 1)).awaitResponse();
    KnownBug.expectFailure(
        "L303",
        "code: EXPIRED",
        () ->
            assertThat(response.getOutcome().getStatus())
                .as("%s", response)
                .isEqualTo(TransactionStatus.COMMITTED));
  }

  @Test
  @DetectsMutation(
      name = "lifetime-recent-jump-date",
      rule = "A recent jump does not raise the outcome horizon, even if it only ends a lag.")
  void newIdOutlivesRestartAfterForwardStep() {
    setRetention(3_600);
    cluster.stepWallClock(JUMP);
    cluster.advanceMillis(3_000);
    restartOracle(Duration.ZERO);
    assertThat(oracle.getLeader().getStatus().getUnconfirmedJumpMillis())
        .isGreaterThan(JUMP.toMillis() - 2_000);
    restartOracle(JUMP.negated());

    startCommit(createCurrentId(HOME_KEY), add(KEY, 1)).awaitCommit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "oracle-demoted-clocks",
      rule = "The clocks that move the timestamps are a majority of all replicas, demoted or not.")
  void twoWrongClocksOfFiveMoveNoTimestampBesideTwoDemotedReplicas(boolean isThirdVoterDown) {
    long before = takeSnapshot();
    oracle.replicas.forEach(replica -> replica.demotedCount = 2);
    for (TestReplica replica : oracle.replicas.subList(0, 2)) {
      replica.node.clockOffsetMicros = JUMP.toNanos() / 1_000;
    }
    if (isThirdVoterDown) {
      network.hold(isTo(oracle.replicas.getLast()));
    }
    restartOracle(Duration.ZERO);

    assertThat(takeSnapshot() - before).isLessThan(Timestamps.toInterval(Duration.ofMinutes(1)));
  }

  @Test
  void datesAreRightAfterCorrection() {
    long earlyTimestamp = takeSnapshot();
    cluster.advanceMillis(5_000);
    restartOracle(JUMP);
    long wrongDate = getDate() - Timestamps.toInterval(JUMP);
    cluster.advanceMillis(10_000);
    restartOracle(JUMP.negated());
    cluster.advanceMillis(600_000, LONG_TICK_NANOS);
    long date = getDate();
    long timestamp = takeSnapshot();

    ClockHistory history =
        runMaintenance(HOME, MaintenanceRequest.newBuilder().setDescribe(true)).getClockHistory();
    long tolerance = Timestamps.toInterval(Duration.ofMillis(300));
    assertThat(TimestampDates.findUncertainty(history, date)).isEmpty();
    assertThat(TimestampDates.findTimestamp(history, date))
        .isBetween(timestamp - tolerance, timestamp + tolerance);
    assertThat(TimestampDates.findUncertainty(history, wrongDate)).isPresent();
    assertThat(TimestampDates.findUncertainty(history, earlyTimestamp)).isEmpty();
    assertThat(TimestampDates.findTimestamp(history, earlyTimestamp)).isEqualTo(earlyTimestamp);
  }

  @Test
  @DetectsMutation(
      name = "date-revoked-correction",
      rule = "The dates since a backward step are uncertain once the clocks have undone it.")
  void datesAreUncertainWhileClocksWereBehind() {
    cluster.stepWallClock(JUMP.negated());
    cluster.advanceMillis(60_000);
    long wrongDate = getDate() + Timestamps.toInterval(JUMP);
    cluster.advanceMillis(60_000);
    cluster.stepWallClock(JUMP);
    cluster.advanceMillis(5_000);
    long date = getDate();
    // A later downtime does not undo the same step again.
    restartOracle(JUMP);

    ClockHistory history = getHistory();
    assertThat(TimestampDates.findUncertainty(history, wrongDate)).isPresent();
    assertThat(TimestampDates.findUncertainty(history, date)).isEmpty();
    assertThat(TimestampDates.findTimestamp(history, date)).isEqualTo(date);
  }

  @ParameterizedTest
  @CsvSource({"1, 3, false", "1, 3, true", "2, 1, false", "1, 100, false", "100, 1, false"})
  void datesAreUncertainIfSlowClocksAreCorrected(
      int backwardStepCount, int forwardStepCount, boolean restartsOracle) {
    Duration error = Duration.ofMinutes(10);
    for (int count = 0; count < backwardStepCount; count++) {
      cluster.stepWallClock(error.dividedBy(-backwardStepCount));
      cluster.advanceMillis(2_000);
    }
    // Longer than the error, so that no single step skips or repeats wrongDate.
    cluster.advanceMillis(60_000);
    long wrongDate = getDate() + Timestamps.toInterval(error);
    cluster.advanceMillis(1_800_000, LONG_TICK_NANOS);
    long lastWrongDate = getDate() + Timestamps.toInterval(error);
    for (int count = 0; count < forwardStepCount; count++) {
      if (restartsOracle) {
        restartOracle(error.dividedBy(forwardStepCount));
      } else {
        cluster.stepWallClock(error.dividedBy(forwardStepCount));
        cluster.advanceMillis(2_000);
      }
    }
    cluster.advanceMillis(5_000);

    assertThat(TimestampDates.findUncertainty(getHistory(), wrongDate)).isPresent();
    assertThat(TimestampDates.findUncertainty(getHistory(), lastWrongDate)).isPresent();
    assertDateIsRight(getDate(), takeSnapshot());
  }

  @Test
  void datesAreUncertainAfterRestartWithCorrectedSlowClocks() {
    // The step is attributed to this downtime, so the dates since then seem certain at first.
    restartOracle(JUMP.multipliedBy(2));
    long earlyDate = getDate();
    cluster.advanceMillis(10_000);
    cluster.stepWallClock(JUMP.negated());
    cluster.advanceMillis(60_000);
    long wrongDate = getDate() + Timestamps.toInterval(JUMP);
    cluster.advanceMillis(60_000);
    restartOracle(JUMP);

    ClockHistory history = getHistory();
    assertThat(TimestampDates.findUncertainty(history, earlyDate)).isPresent();
    assertThat(TimestampDates.findUncertainty(history, wrongDate)).isPresent();
    assertThat(TimestampDates.findUncertainty(history, getDate())).isEmpty();
  }

  @Test
  void shortDowntimeLeavesCorrectedDatesCertain() {
    restartOracle(JUMP);
    restartOracle(JUMP.negated());
    long date = getDate();
    long timestamp = takeSnapshot();
    cluster.advanceMillis(10_000);
    restartOracle(Duration.ofHours(1));

    ClockHistory history = getHistory();
    long tolerance = Timestamps.toInterval(Timestamps.MAX_ORACLE_LEAD);
    assertThat(TimestampDates.findUncertainty(history, date)).isEmpty();
    assertThat(TimestampDates.findTimestamp(history, date))
        .isBetween(timestamp - tolerance, timestamp + tolerance);
  }

  @Test
  @DetectsMutation(
      name = "date-negative-lead",
      rule = "Dates follow a forward step of the clocks, although timestamps do not.")
  @DetectsMutation(
      name = "date-skipped-by-step",
      rule = "The dates that a forward step skips are uncertain.")
  void datesAreRightAfterForwardCorrection() {
    // The nodes boot with the time of their stop, and a time server then adds the downtime.
    restartOracle(Duration.ZERO);
    long skippedDate = getDate() + Timestamps.toInterval(JUMP);
    cluster.advanceMillis(10_000);
    cluster.stepWallClock(JUMP);
    cluster.advanceMillis(1_800_000, LONG_TICK_NANOS);
    long date = getDate();
    long timestamp = takeSnapshot();
    cluster.advanceMillis(60_000);
    assertDateIsRight(date, timestamp);
    assertThat(TimestampDates.findUncertainty(getHistory(), skippedDate)).isPresent();

    restartOracle(Duration.ofMinutes(5));
    assertDateIsRight(date, timestamp);
    assertDateIsRight(getDate(), takeSnapshot());
  }

  @Test
  @DetectsMutation(
      name = "date-undone-forward-step",
      rule = "Only the dates since a wrong forward step are uncertain once it has been undone.")
  void datesAreRightAfterWrongForwardStep() {
    Duration error = Duration.ofMinutes(10);
    long earlyDate = getDate();
    long earlyTimestamp = takeSnapshot();
    cluster.advanceMillis(5_000);
    cluster.stepWallClock(error);
    cluster.advanceMillis(900_000, LONG_TICK_NANOS);
    long wrongDate = getDate() - Timestamps.toInterval(error);
    cluster.advanceMillis(60_000);
    cluster.stepWallClock(error.negated());
    cluster.advanceMillis(30_000);

    assertDateIsRight(earlyDate, earlyTimestamp);
    assertThat(TimestampDates.findUncertainty(getHistory(), wrongDate)).isPresent();
    assertDateIsRight(getDate(), takeSnapshot());
  }

  @Test
  void forwardStepOfOneClockChangesNoDate() {
    oracle.getLeader().node.clockOffsetMicros = JUMP.toNanos() / 1_000;
    cluster.advanceMillis(10_000);

    assertThat(getHistory().getCorrectionsList()).isEmpty();
  }

  @Test
  @DetectsMutation(
      name = "lifetime-lag-of-forward-step",
      rule = "A restart does not take an earlier forward step of the clocks for a downtime.")
  void valueOutlivesRestartAfterForwardCorrection() {
    cluster.stepWallClock(JUMP);
    cluster.advanceMillis(10_000);
    commit(HOME, put(KEY, OLD, ANY, TTL));
    restartOracle(Duration.ZERO);
    cluster.advanceMillis(CONFIRMATION_MILLIS, LONG_TICK_NANOS);

    assertThat(read(KEY).getValue()).isEqualTo(OLD);
  }

  /** A history of a cluster's clocks, after which the true time is JUMP after the start. */
  enum ClockFault {
    NONE,
    BEHIND_AT_START,
    BEHIND_AT_START_AND_RESTARTED,
    AHEAD_AT_START,
    WRONG_BACKWARD_STEP,
    WRONG_BACKWARD_STEP_AFTER_LAG
  }

  @ParameterizedTest
  @EnumSource(ClockFault.class)
  @DetectsMutation(name = "expiry-date-lead", rule = "An export has the date of each expiry.")
  @DetectsMutation(
      name = "expiry-unexplained-lead",
      rule = "Clocks that step back without a preceding jump shorten no lifetime in a copy.")
  @DetectsMutation(
      name = "expiry-consumed-jump",
      rule = "A jump explains only the first correction of the clocks after it.")
  void exportedTimeOfExpiryIsADate(ClockFault fault) {
    KeyRecord value = writeValueAfterFault(fault);
    long expectedDate =
        getDate()
            + Timestamps.toInterval(SHORT_TTL.minusSeconds(3))
            + (fault.name().startsWith("WRONG_BACKWARD_STEP") ? Timestamps.toInterval(JUMP) : 0);

    assertThat(
            fetchExpiryDates().computeDate(value.getVersion().getTimestamp(), value.getExpiresAt()))
        .isCloseTo(expectedDate, within(Timestamps.toInterval(Duration.ofSeconds(3))));
  }

  @ParameterizedTest
  @CsvSource({
    "BEHIND_AT_START, NONE, 0",
    "BEHIND_AT_START_AND_RESTARTED, NONE, 30",
    "AHEAD_AT_START, NONE, 0",
    "AHEAD_AT_START, NONE, 60",
    "AHEAD_AT_START, AHEAD_AT_START, 30",
    "BEHIND_AT_START, AHEAD_AT_START, 30",
    "NONE, AHEAD_AT_START, 30",
    "WRONG_BACKWARD_STEP, NONE, 60",
    "WRONG_BACKWARD_STEP_AFTER_LAG, NONE, 0"
  })
  @DetectsMutation(
      name = "expiry-inherited-jumps",
      rule = "A restored value expires when it would have on its source.")
  @DetectsMutation(
      name = "expiry-inherited-lead",
      rule = "A restore takes the lead of its source's timestamps into account.")
  @DetectsMutation(
      name = "expiry-inherited-skip",
      rule = "A restored cluster's timestamps are at least those that its source would have.")
  void restoredValueExpiresAtItsDate(
      ClockFault sourceFault, ClockFault destinationFault, int backupAgeSeconds) {
    var source = new ClockJumpTest();
    KeyRecord value = source.writeValueAfterFault(sourceFault);
    ExpiryDates sourceDates = source.fetchExpiryDates();
    runFault(destinationFault);
    cluster.advanceMillis(3_000 + backupAgeSeconds * 1_000L);
    restoreValue(value, source.takeSnapshot(), sourceDates);
    participant.replicas.forEach(TestReplica::restartStateMachine);
    participant.replaceLeader();

    cluster.advanceMillis(SHORT_TTL.minusSeconds(backupAgeSeconds + 12).toMillis());
    assertThat(read(KEY).getValue()).isEqualTo(OLD);
    // Timestamps that are ahead lose 10%.
    cluster.advanceMillis(28_000);
    assertThat(read(KEY).getKind()).isEqualTo(RecordKind.ABSENT);
  }

  @Test
  void restoredValueOutlivesSourceClocksThatAreStillBehind() {
    var source = new ClockJumpTest();
    // The source's clocks stand still during a downtime of JUMP, which the destination's include.
    source.restartOracle(Duration.ZERO);
    source.cluster.advanceMillis(CONFIRMATION_MILLIS, LONG_TICK_NANOS);
    source.commit(HOME, put(KEY, OLD, ANY, TTL));
    runFault(ClockFault.NONE);
    restoreValue(source.read(KEY), source.takeSnapshot(), source.fetchExpiryDates());
    cluster.advanceMillis(10_000);
    RecordKind kind = read(KEY).getKind();

    KnownBug.expectFailure("L921", "ABSENT", () -> assertThat(kind).isEqualTo(RecordKind.VALUE));
  }

  @Test
  void exportedTimeOfExpiryIsADateAfterACorrectionInTwoSteps() {
    restartOracle(JUMP);
    restartOracle(JUMP.dividedBy(-2));
    restartOracle(JUMP.dividedBy(-2));
    commit(HOME, put(KEY, OLD, ANY, TTL));
    long expectedDate = getDate() + Timestamps.toInterval(TTL);
    KeyRecord value = read(KEY);
    long date =
        fetchExpiryDates().computeDate(value.getVersion().getTimestamp(), value.getExpiresAt());
    long tolerance = Timestamps.toInterval(Duration.ofMinutes(1));
    assertThat(date).isGreaterThan(expectedDate - tolerance);

    KnownBug.expectFailure(
        "P633",
        "the exported date",
        () -> assertThat(date).as("the exported date").isLessThan(expectedDate + tolerance));
  }

  @Test
  void forwardStepDoesNotRaiseOutcomeHorizon() {
    setRetention(3_600);
    TransactionId id = createCurrentId(HOME_KEY);
    cluster.stepWallClock(JUMP);
    cluster.advanceMillis(120_000);

    startCommit(id, add(KEY, 1)).awaitCommit();
  }

  @Test
  void smallCorrectionLeavesEarlierDatesCertain() {
    restartOracle(JUMP);
    long date = getDate();
    cluster.advanceMillis(30_000);
    cluster.stepWallClock(Duration.ofSeconds(-10));
    long repeatedDate = getDate() + Timestamps.toInterval(Duration.ofSeconds(5));
    cluster.advanceMillis(3_000);

    ClockHistory history =
        runMaintenance(HOME, MaintenanceRequest.newBuilder().setDescribe(true)).getClockHistory();
    assertThat(TimestampDates.findUncertainty(history, date)).isEmpty();
    assertThat(TimestampDates.findUncertainty(history, repeatedDate)).isPresent();
  }

  @Test
  @DetectsMutation(
      name = "lifetime-oracle-outage",
      rule = "A lifetime that begins during an outage of the oracle does not include the outage.")
  void abortDuringOutageOfOracleIsKeptForTheRetentionPeriod() {
    setRetention(60);
    Request.Builder abort = Request.newBuilder().setAbort(createCurrentId(HOME_KEY));
    Filter outage = network.hold(isCall(GET_TIMESTAMP, ORACLE));
    cluster.advanceMillis(50_000);
    submit(abort).awaitOutcome(TransactionStatus.ABORTED);
    outage.remove();

    cluster.advanceMillis(58_000);
    submit(abort).awaitOutcome(TransactionStatus.ABORTED);
    cluster.advanceMillis(10_000);
    submit(abort).awaitRefusal(EXPIRED);
  }

  @Test
  void feedHasDelayOfAbortDuringOutageOfOracle() {
    var feed = CreateFeedRequest.newBuilder().setName("feed");
    submit(Request.newBuilder().setCreateFeed(feed)).awaitResponse();
    cluster.advanceMillis(2_000);
    Filter outage = network.hold(isCall(GET_TIMESTAMP, ORACLE));
    cluster.advanceMillis(10_000);
    startAbort().awaitOutcome(TransactionStatus.ABORTED);
    outage.remove();
    cluster.advanceMillis(2_000);

    var read = ReadFeedRequest.newBuilder().setName("feed").setIncludeOutcomes(true);
    assertThat(
            submit(Request.newBuilder().setReadFeed(read))
                .awaitResponse()
                .getFeedPage()
                .getTransactionsList())
        .singleElement()
        .matches(
            abort ->
                abort.getOutcome().getAbortDelay()
                    >= Timestamps.toInterval(Duration.ofSeconds(10)));
  }

  /**
   * After a downtime, one clock shows the time of the stop, and the last replica is unreachable.
   */
  private Filter startWithUndecidedClocks() {
    oracle.replicas.getFirst().node.clockOffsetMicros = -JUMP.toNanos() / 1_000;
    Filter absentReplica = network.hold(isTo(oracle.replicas.getLast()));
    restartOracle(JUMP);
    return absentReplica;
  }

  private void restartOracle(Duration clockStep) {
    cluster.stepWallClock(clockStep);
    oracle.replicas.forEach(TestReplica::restartStateMachine);
    oracle.replaceLeader();
    cluster.advanceMillis(3_000);
  }

  private void runWithFutureClocksForOverAnHour() {
    restartOracle(JUMP);
    cluster.advanceMillis(CONFIRMATION_MILLIS, LONG_TICK_NANOS);
    restartOracle(JUMP.negated());
  }

  private void runFault(ClockFault fault) {
    if (fault == ClockFault.WRONG_BACKWARD_STEP_AFTER_LAG) {
      runFault(ClockFault.BEHIND_AT_START);
      restartOracle(Duration.ZERO);
      cluster.stepWallClock(JUMP.negated());
      cluster.advanceMillis(3_000);
      return;
    }
    boolean isBehind =
        fault == ClockFault.BEHIND_AT_START || fault == ClockFault.BEHIND_AT_START_AND_RESTARTED;
    restartOracle(isBehind ? Duration.ZERO : JUMP);
    cluster.advanceMillis(CONFIRMATION_MILLIS, LONG_TICK_NANOS);
    if (fault == ClockFault.AHEAD_AT_START) {
      restartOracle(JUMP);
      restartOracle(JUMP.negated());
    } else {
      if (fault != ClockFault.NONE) {
        cluster.stepWallClock(isBehind ? JUMP : JUMP.negated());
      }
      cluster.advanceMillis(6_000);
    }
  }

  /** Returns 3 s after the commit. */
  private KeyRecord writeValueAfterFault(ClockFault fault) {
    runFault(fault);
    commit(HOME, put(KEY, OLD, ANY, SHORT_TTL));
    if (fault == ClockFault.BEHIND_AT_START_AND_RESTARTED) {
      restartOracle(Duration.ZERO);
    } else {
      cluster.advanceMillis(3_000);
    }
    return read(KEY);
  }

  private ExpiryDates fetchExpiryDates() {
    return ExpiryDates.fromState(
        runMaintenance(PARTICIPANT, MaintenanceRequest.newBuilder().setDescribe(true)));
  }

  private void restoreValue(KeyRecord value, long snapshot, ExpiryDates sourceDates) {
    runRestore(RestoreRequest.newBuilder().setBeginSnapshot(snapshot));
    runRestore(RestoreRequest.newBuilder().setLoad(BackupPage.newBuilder().addRecords(value)));
    // The first attempt of each of these two requests can make the oracle skip.
    var describe = MaintenanceRequest.newBuilder().setDescribe(true);
    startMaintenance(PARTICIPANT, describe).awaitResponse();
    cluster.advanceMillis(50);
    var finish =
        RestoreFinish.newBuilder()
            .setHorizon(runMaintenance(PARTICIPANT, describe).getOracleTimestamp());
    sourceDates.addToFinish(finish, fetchExpiryDates());
    var restore = RestoreRequest.newBuilder().setBackupId("backup").setFinish(finish);
    startMaintenance(PARTICIPANT, MaintenanceRequest.newBuilder().setRestore(restore))
        .awaitResponse();
    cluster.advanceMillis(50);
    runRestore(restore);
  }

  private void runRestore(RestoreRequest.Builder restore) {
    runMaintenance(
        PARTICIPANT, MaintenanceRequest.newBuilder().setRestore(restore.setBackupId("backup")));
  }

  private void assertDateIsRight(long date, long timestamp) {
    ClockHistory history = getHistory();
    long tolerance = Timestamps.toInterval(Timestamps.MAX_ORACLE_LEAD);
    assertThat(TimestampDates.findUncertainty(history, date)).isEmpty();
    assertThat(TimestampDates.findTimestamp(history, date))
        .isBetween(timestamp - tolerance, timestamp + tolerance);
  }

  private ClockHistory getHistory() {
    return runMaintenance(HOME, MaintenanceRequest.newBuilder().setDescribe(true))
        .getClockHistory();
  }

  private long getDate() {
    return (cluster.getEpochMicros() - CommitTimes.ORIGIN_EPOCH_MICROS) * Timestamps.ORACLE_SPACING;
  }

  private TransactionId createCurrentId(Key key) {
    return TransactionIds.generateId(key.getPartition(), cluster.getEpochMicros() / 1_000, random);
  }

  private void setRetention(long seconds) {
    runMaintenance(HOME, MaintenanceRequest.newBuilder().setSetRetentionSeconds(seconds));
  }
}
