package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.check;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ABSENT;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.Versions.ofTimestamp;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Slow reruns get their turn, and writes without a condition do not wait for all turns. */
class RerunFairnessTest extends Scenario {
  private static final Version STALE = ofTimestamp(1);

  @ParameterizedTest
  @ValueSource(ints = {120, 1_500, 2_500})
  void slowClientUpdatesValueBesideFastOne(int delayMillis) {
    assertThat(updateSlowly(delayMillis, /* isRivalBlind= */ false)).isTrue();
  }

  @Test
  void slowClientUpdatesValueBesideBlindWrites() {
    assertThat(updateSlowly(120, /* isRivalBlind= */ true)).isTrue();
  }

  @Test
  void clientSlowerThanLongestReservationUpdatesValue() {
    boolean hasCommitted = updateSlowly(5_500, /* isRivalBlind= */ false);

    KnownBug.expectFailure(
        "H8",
        "the slow client committed",
        () -> assertThat(hasCommitted).as("the slow client committed").isTrue());
  }

  @Test
  void longReservationEndsIfItsClientStalls() {
    Version version = ofTimestamp(commit(HOME, put(KEY, OLD, ABSENT)));
    startRerun(1, put(KEY, NEW, STALE)).awaitConflict();
    cluster.advanceMillis(1_900);
    commit(HOME, put(KEY, OLD, ANY));
    startRerun(1, put(KEY, NEW, version)).awaitConflict();
    PendingResponse younger = startCommit(HOME, put(KEY, NEW, ANY));

    cluster.advanceMillis(1_900);
    assertThat(younger.isDone()).isFalse();
    cluster.advanceMillis(120);

    assertThat(younger.isDone()).isTrue();
    younger.awaitCommit();
  }

  @Test
  @DetectsMutation(
      name = "rerun-long-turn-yields",
      rule = "A reservation above 2 s ends before another writer times out.")
  void longestReservationEndsBeforeAnotherWriterTimesOut() {
    Version version = ofTimestamp(commit(HOME, put(KEY, OLD, ABSENT)));
    startRerun(1, put(KEY, NEW, STALE)).awaitConflict();
    cluster.advanceMillis(3_000);
    commit(HOME, put(KEY, OLD, ANY));
    startRerun(1, put(KEY, NEW, version)).awaitConflict();

    PendingResponse younger =
        submit(createCommit(createId(HOME), put(KEY, NEW, ANY)).setTimeoutMillis(1_000));
    cluster.advanceMillis(300);

    assertThat(younger.isDone()).isFalse();
    younger.awaitCommit();
  }

  @Test
  void commitsBehindReservationMakeNoOtherKeyRefuseItsWriters() {
    Version missedVersion = ofTimestamp(commit(HOME, put(KEY, OLD, ABSENT)));
    startRerun(1, put(KEY, NEW, STALE)).awaitConflict();
    cluster.advanceMillis(1_900);
    Version version = ofTimestamp(commit(HOME, put(KEY, OLD, ANY)));
    startRerun(1, put(KEY, NEW, missedVersion)).awaitConflict();
    Key title = createKey(PARTICIPANT, "title");
    for (int round = 0; round < 4; round++) {
      for (int count = 0; count < 10; count++) {
        startCommit(PARTICIPANT, check(KEY, version), put(title, NEW, ANY));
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

  @Test
  void blindWriteWaitsForOneTurnOnly() {
    commit(HOME, put(KEY, OLD, ABSENT));
    for (int priority = 1; priority <= 30; priority++) {
      startRerun(priority, put(KEY, NEW, STALE));
    }
    PendingResponse write = startCommit(HOME, put(KEY, NEW, ANY));

    cluster.advanceMillis(150);

    assertThat(write.isDone()).isTrue();
    write.awaitCommit();
  }

  @Test
  void addWaitsForOneTurnOnlyAlsoBehindWaitingCheck() {
    Version version = ofTimestamp(commit(HOME, add(KEY, 1)));
    for (int priority = 1; priority <= 30; priority++) {
      startRerun(priority, check(KEY, STALE), add(KEY, 1));
    }
    startRerun(31, check(KEY, version), add(KEY, 1));
    PendingResponse write = startCommit(HOME, add(KEY, 1));

    cluster.advanceMillis(150);

    assertThat(write.isDone()).isTrue();
    write.awaitCommit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void currentWriteCommitsBesideRerunsThatCannotCommit(boolean expectsAbsence) {
    Version outdated = expectsAbsence ? ABSENT : STALE;
    Version version = ofTimestamp(commit(HOME, put(KEY, OLD, ABSENT)));
    PendingResponse[] reruns = new PendingResponse[4];
    Arrays.setAll(reruns, index -> startRerun(index + 1, put(KEY, OLD, outdated)));
    PendingResponse write = startCommit(HOME, put(KEY, NEW, version));

    for (int millis = 0; millis < 3_000 && !write.isDone(); millis += 20) {
      cluster.advanceMillis(20);
      for (int index = 0; index < reruns.length; index++) {
        if (reruns[index].isDone()) {
          reruns[index].awaitConflict();
          reruns[index] = startRerun(index + 1, put(KEY, OLD, outdated));
        }
      }
    }

    assertThat(write.isDone()).isTrue();
    write.awaitCommit();
  }

  @Test
  void repeatedVersionGetsNoTurnAfterTheKeyHasChanged() {
    commit(HOME, put(KEY, OLD, ABSENT));
    startRerun(1, put(KEY, NEW, STALE)).awaitConflict();
    cluster.advanceMillis(900);
    Version version = ofTimestamp(commit(HOME, put(KEY, OLD, ANY)));
    startRerun(1, put(KEY, NEW, STALE)).awaitConflict();
    PendingResponse write = startCommit(HOME, put(KEY, NEW, version));

    cluster.advanceMillis(30);

    assertThat(write.isDone()).isTrue();
    write.awaitCommit();
  }

  @Test
  void repeatedAbsenceGetsNoTurnAfterTheKeyHasChanged() {
    commit(HOME, put(KEY, OLD, ABSENT));
    startRerun(1, put(KEY, NEW, ABSENT)).awaitConflict();
    startRerun(1, put(KEY, NEW, ABSENT)).awaitConflict();

    for (int count = 0; count < 3; count++) {
      Version version = ofTimestamp(commit(HOME, put(KEY, OLD, ANY)));
      startRerun(1, put(KEY, NEW, ABSENT)).awaitConflict();
      assertThat(isReserved(KEY, version)).isFalse();
    }
  }

  @Test
  void conflictOnAnotherKeyWithTheSameVersionsGetsATurn() {
    Key other = createKey(PARTICIPANT, "other");
    Version version = ofTimestamp(commit(HOME, put(KEY, OLD, ABSENT), put(other, OLD, ABSENT)));
    startRerun(1, put(KEY, NEW, STALE)).awaitConflict();
    startRerun(1, put(other, NEW, STALE)).awaitConflict();

    assertThat(isReserved(other, version)).isTrue();
  }

  @Test
  void priorityFromTheFutureAdmitsNobodyToAFullQueue() {
    commit(HOME, put(KEY, OLD, ABSENT));
    for (int priority = 1; priority <= 100; priority++) {
      startRerun(priority, put(KEY, NEW, STALE));
    }
    startRerun(Long.MAX_VALUE / 2, put(KEY, NEW, STALE)).awaitResponse();
    // The queue has room for 50 reruns with this timeout.
    Request.Builder request =
        createCommit(createId(HOME), put(KEY, NEW, STALE)).setTimeoutMillis(200);

    assertThat(submit(request).awaitResponse().getRefusal().getContendedKey()).isEqualTo(KEY);
  }

  /** Writes key, which has version, and returns whether that had to wait for a rerun's turn. */
  private boolean isReserved(Key key, Version version) {
    PendingResponse write = startCommit(HOME, put(key, NEW, version));
    cluster.advanceMillis(30);
    boolean hasWaited = !write.isDone();
    write.awaitCommit();
    return hasWaited;
  }

  /** Returns whether a client with delayMillis between its read and commit succeeds in 6 tries. */
  private boolean updateSlowly(int delayMillis, boolean isRivalBlind) {
    commit(HOME, put(KEY, OLD, ABSENT));
    TestNode gateway = cluster.addGateway(TransactionOptions.DEFAULT);
    PendingResponse rival = null;
    long priority = 0;
    for (int tryCount = 0; tryCount < 6; tryCount++) {
      Version version = read(KEY).getVersion();
      for (int millis = 0; millis < delayMillis; millis += 10) {
        if (rival == null || rival.isDone()) {
          Version expected =
              isRivalBlind ? ANY : submit(gateway, createRead(0, KEY)).awaitRecord().getVersion();
          rival = submit(gateway, createCommit(createId(HOME), put(KEY, OLD, expected)));
        }
        cluster.advanceMillis(10);
      }
      Outcome outcome = startRerun(priority, put(KEY, NEW, version)).awaitResponse().getOutcome();
      if (outcome.getCommitTimestamp() != 0) {
        return true;
      }
      assertThat(outcome.getReason()).isEqualTo(AbortReason.ABORT_REASON_CONFLICT);
      priority = outcome.getPriority();
    }
    return false;
  }

  private PendingResponse startRerun(long priority, Step... steps) {
    Request.Builder request = createCommit(createId(HOME), steps);
    request.getCommitBuilder().setPriority(priority);
    return submit(request);
  }
}
