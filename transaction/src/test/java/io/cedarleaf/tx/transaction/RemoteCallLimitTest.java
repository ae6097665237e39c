package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.createStageRequest;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.proto.AbortReason.ABORT_REASON_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.StageRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each commit enters through a node of its own, and all write to the shard PARTICIPANT. */
class RemoteCallLimitTest extends Scenario {
  private static final int COMMIT_COUNT = 36;
  private static final ByteString VALUE = ByteString.copyFrom(new byte[2 << 20]);
  private static final ByteString NOTE = VALUE.substring(0, 20_000);
  private static final long MIN_HELD_BYTES = 40 << 20;
  private static final long MAX_HELD_BYTES = 50 << 20;

  @Test
  @DetectsMutation(
      name = "memory-remote-call-home",
      rule = "A loop's homes hold a bounded size of calls from other nodes.")
  void homeHoldsBoundedCommitsAndFinishesAll() {
    assertBoundedUntilCommitted(_ -> PARTICIPANT);
  }

  @Test
  @DetectsMutation(
      name = "memory-remote-call-participant",
      rule = "A loop's participants hold a bounded size of calls from other nodes.")
  void participantHoldsBoundedValidationsAndFinishesAll() {
    assertBoundedUntilCommitted(index -> index % 2 == 0 ? HOME : OTHER);
  }

  @Test
  void largeCommitsLeaveRoomForSmallerOnes() {
    participant.holdCommits();
    startCommits(_ -> PARTICIPANT);
    long proposedBytes = getProposedBytes();

    startCommit(PARTICIPANT, put(KEY, NOTE, ANY));

    assertThat(getProposedBytes()).isGreaterThan(proposedBytes + NOTE.size());
  }

  @Test
  @DetectsMutation(
      name = "memory-remote-call-leadership",
      rule = "The end of a leadership releases its calls.")
  void endOfLeadershipReleasesItsCalls() {
    participant.holdCommits();
    startCommits(_ -> PARTICIPANT);
    TestReplica leader = participant.getLeader();
    do {
      participant.replaceLeader();
    } while (!participant.getLeader().equals(leader));

    startCommit(PARTICIPANT, put(KEY, VALUE, ANY)).awaitCommit();
  }

  @Test
  @DetectsMutation(
      name = "memory-remote-call-proposal",
      rule = "An expired call counts until its proposal is applied.")
  void expiredCallsCountUntilTheirProposalsAreApplied() {
    participant.holdCommits();
    startCommits(_ -> PARTICIPANT);
    long proposedBytes = getProposedBytes();
    cluster.advanceMillis(12_000);

    startCommit(PARTICIPANT, put(KEY, VALUE, ANY));
    assertThat(getProposedBytes()).isLessThan(proposedBytes + VALUE.size());

    participant.releaseCommits();
    startCommit(PARTICIPANT, put(createKey(PARTICIPANT, "later"), VALUE, ANY)).awaitCommit();
  }

  @Test
  @DetectsMutation(
      name = "memory-stalled-commits",
      rule = "Commits that wait for an unresponsive shard yield their room to other calls.")
  void commitsForASilentShardMakeRoomForOthers() {
    network.hold(TestNetwork.isTo(participant.getLeader()));
    List<PendingResponse> stalledCommits = startCommits(_ -> HOME);

    startCommit(HOME, put(OTHER_KEY, VALUE, ANY)).awaitCommit();

    assertThat(stalledCommits.getFirst().awaitAbort(ABORT_REASON_UNAVAILABLE).getMessage())
        .contains("shards [1]", "memory");
    stalledCommits.forEach(commit -> commit.awaitAbort(ABORT_REASON_UNAVAILABLE));
  }

  @Test
  @DetectsMutation(
      name = "memory-stalled-stagings",
      rule =
          "Staging requests that wait for an unresponsive shard yield their room to other calls.")
  void stagingsForASilentShardMakeRoomForOthers() {
    network.hold(TestNetwork.isTo(participant.getLeader()));
    List<PendingResponse> stagings = new ArrayList<>();
    for (int count = 0; count < COMMIT_COUNT; count++) {
      var stage = StageRequest.newBuilder().setId(createId(HOME)).setStep(put(KEY, VALUE, ANY));
      stagings.add(submit(Request.newBuilder().setStage(stage).setTimeoutMillis(20_000)));
    }

    startCommit(HOME, put(OTHER_KEY, VALUE, ANY)).awaitCommit();

    stagings.getFirst().awaitRefusal(RefusalCode.UNAVAILABLE);
  }

  @Test
  void commitWaitsForASilentShardWhileOthersHaveRoom() {
    TestNetwork.Filter outage = network.hold(TestNetwork.isTo(participant.getLeader()));
    PendingResponse commit = startCommit(HOME, put(KEY, VALUE, ANY));
    cluster.advanceMillis(4_000);
    outage.release();

    commit.awaitCommit();
  }

  @Test
  void commitsOutlastAShortOutageAtTheLimit() {
    TestNetwork.Filter outage = network.hold(TestNetwork.isTo(participant.getLeader()));
    List<PendingResponse> commits = startCommits(_ -> HOME);
    cluster.advanceMillis(1_500);
    outage.release();

    commits.forEach(PendingResponse::awaitCommit);
  }

  @Test
  @DetectsMutation(
      name = "memory-remote-call-copies",
      rule = "The resends of a held call take no room.")
  void resendsOfAHeldCallTakeNoRoom() {
    holdValidatedReplies(PARTICIPANT);
    for (int index = 0; index < 10; index++) {
      Step step = put(createKey(PARTICIPANT, "item" + index), VALUE, ANY);
      submit(createCommit(createId(HOME), step).setTimeoutMillis(20_000));
    }
    cluster.advanceMillis(5_000);

    startCommit(HOME, put(OTHER_KEY, VALUE, ANY)).awaitCommit();
  }

  @Test
  void commitsBehindAnIntentOfASilentHomeMakeRoomForOthers() {
    leaveIntentOfSilentHome(KEY);
    List<PendingResponse> stalledCommits = startLongCommits(HOME, KEY, COMMIT_COUNT);

    startCommit(HOME, put(HOME_KEY, VALUE, ANY)).awaitCommit();

    assertThat(stalledCommits.getFirst().awaitAbort(ABORT_REASON_UNAVAILABLE).getMessage())
        .contains("on shard 1", "home, shard 2", "memory");
  }

  @Test
  @DetectsMutation(
      name = "memory-stalled-home-steps",
      rule = "At its limit, a home ends the commits that wait for another, unresponsive home.")
  void homeStepsBehindAnIntentOfASilentHomeMakeRoomForOthers() {
    leaveIntentOfSilentHome(HOME_KEY);
    startLongCommits(HOME, HOME_KEY, COMMIT_COUNT);

    startCommit(HOME, put(createKey(HOME, "other"), VALUE, ANY)).awaitCommit();
  }

  /** Only the participant is full, as a home does not count a commit from its own node. */
  @Test
  @DetectsMutation(
      name = "memory-stalled-validations",
      rule =
          "At its limit, a participant fails the validations that wait for an unresponsive home.")
  void validationsBehindAnIntentOfASilentHomeMakeRoomForOthers() {
    leaveIntentOfSilentHome(KEY);
    ByteString largeValue = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);
    List<PendingResponse> stalledCommits = new ArrayList<>();
    for (int count = 0; count < 5; count++) {
      Request.Builder commit =
          createCommit(createId(HOME), put(KEY, largeValue, ANY)).setTimeoutMillis(20_000);
      stalledCommits.add(count == 0 ? submit(home.getLeader().node, commit) : submit(commit));
    }

    startCommit(HOME, put(createKey(PARTICIPANT, "other"), largeValue, ANY)).awaitCommit();

    assertThat(stalledCommits.getFirst().awaitAbort(ABORT_REASON_UNAVAILABLE).getMessage())
        .contains("memory");
  }

  @Test
  void commitWaitsForAnIntentOfASilentHomeWhileOthersHaveRoom() {
    TestNetwork.Filter outage = leaveIntentOfSilentHome(KEY);
    PendingResponse commit = startLongCommits(HOME, KEY, 1).getFirst();
    cluster.advanceMillis(6_000);
    outage.release();
    cluster.getGroup(OTHER).releaseCommits();

    commit.awaitCommit();
  }

  /** Probes answer for a shard whose only calls wait. */
  @Test
  void commitsWaitForAHealthyShardAtTheLimit() {
    participant.holdCommits();
    List<PendingResponse> commits = startLongCommits(HOME, KEY, COMMIT_COUNT);
    cluster.advanceMillis(6_000);

    assertThat(commits).noneMatch(PendingResponse::isDone);
  }

  @Test
  void stagingIsNotRefusedForASilentShardThatHasReplied() {
    TestGroup other = cluster.getGroup(OTHER);
    other.holdCommits();
    StageRequest.Builder stage =
        createStageRequest(0, List.of(put(KEY, VALUE, ANY), put(OTHER_KEY, NEW, ANY))).setId(id);
    PendingResponse staging = submit(Request.newBuilder().setStage(stage).setTimeoutMillis(20_000));
    network.hold(TestNetwork.isTo(participant.getLeader()));
    PendingResponse stalledCommit = startCommits(_ -> HOME).getFirst();
    assertThat(stalledCommit.awaitAbort(ABORT_REASON_UNAVAILABLE).getMessage()).contains("memory");
    other.releaseCommits();

    assertThat(staging.awaitResponse().hasRefusal()).isFalse();
  }

  @Test
  @DetectsMutation(
      name = "memory-abandoned-call",
      rule = "A call that is dropped without a reply takes no room.")
  void abortedValidationsTakeNoRoom() {
    cluster.getGroup(OTHER).holdCommits();
    startCommit(OTHER, put(KEY, OLD, ANY));
    for (int count = 0; count < COMMIT_COUNT; count++) {
      TransactionId abortedId = createId(HOME);
      submit(createCommit(abortedId, put(KEY, VALUE, ANY)).setTimeoutMillis(60_000));
      submit(Request.newBuilder().setAbort(abortedId).setTimeoutMillis(200)).awaitResponse();
    }

    startCommit(HOME, put(createKey(PARTICIPANT, "other"), VALUE, ANY)).awaitCommit();
  }

  /** The home drops a query that has waited for DEFAULT_TIMEOUT_MILLIS. */
  @Test
  @DetectsMutation(
      name = "memory-settle-lifetime",
      rule = "A large settle call is accepted again once its home has dropped it.")
  void largeSettleCallIsAnsweredAfterItsFirstCopyHasExpired() {
    home.holdCommits();
    for (int index = 0; index < 600; index++) {
      startCommit(HOME, put(createKey(PARTICIPANT, "item" + index), NEW, ANY));
    }
    holdResolutions(PARTICIPANT);
    participant.replaceLeader();
    cluster.advanceMillis(Limits.DEFAULT_TIMEOUT_MILLIS + 1_000);
    home.releaseCommits();

    assertThat(read(createKey(PARTICIPANT, "item0")).getValue()).isEqualTo(NEW);
  }

  private void assertBoundedUntilCommitted(IntUnaryOperator homeByIndex) {
    participant.holdCommits();
    List<PendingResponse> commits = startCommits(homeByIndex);
    assertThat(getProposedBytes()).isBetween(MIN_HELD_BYTES, MAX_HELD_BYTES);

    participant.releaseCommits();
    commits.forEach(PendingResponse::awaitCommit);
  }

  private List<PendingResponse> startCommits(IntUnaryOperator homeByIndex) {
    return IntStream.range(0, COMMIT_COUNT)
        .mapToObj(
            index ->
                startCommit(
                    homeByIndex.applyAsInt(index),
                    put(createKey(PARTICIPANT, "item" + index), VALUE, ANY)))
        .toList();
  }

  private List<PendingResponse> startLongCommits(int homeShard, Key key, int commitCount) {
    return IntStream.range(0, commitCount)
        .mapToObj(
            _ ->
                submit(
                    createCommit(createId(homeShard), put(key, VALUE, ANY))
                        .setTimeoutMillis(20_000)))
        .toList();
  }

  private TestNetwork.Filter leaveIntentOfSilentHome(Key key) {
    TestGroup other = cluster.getGroup(OTHER);
    other.holdCommits();
    startCommit(OTHER, put(key, OLD, ANY));
    return network.hold(TestNetwork.isTo(other.getLeader()));
  }

  private long getProposedBytes() {
    return participant.getLeader().uncommittedEntries.stream().mapToLong(ByteString::size).sum();
  }
}
