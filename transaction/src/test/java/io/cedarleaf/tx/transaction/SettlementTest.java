package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.check;
import static io.cedarleaf.tx.api.Versions.ofTimestamp;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.transaction.TestNetwork.isFrom;
import static io.cedarleaf.tx.transaction.TestNetwork.isReply;
import static io.cedarleaf.tx.transaction.TestNetwork.isTo;
import static io.cedarleaf.tx.transaction.sbe.MessageType.RESOLVE;
import static io.cedarleaf.tx.transaction.sbe.MessageType.SETTLE;
import static io.cedarleaf.tx.transaction.sbe.MessageType.SETTLED;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How validated intents learn their outcome. */
class SettlementTest extends Scenario {
  @Test
  @DetectsMutation(
      name = "transaction-push-floor",
      rule = "A push raises the home floor to the read timestamp.")
  void readPushesLiveAttempt() {
    Filter replies = holdValidatedReplies(PARTICIPANT);
    PendingResponse write = startCommit(id, add(KEY, 1));
    ReadResult before = startRead(KEY).awaitRead();
    replies.release();

    assertThat(before.getRecords(0).getKind()).isEqualTo(RecordKind.ABSENT);
    assertThat(write.awaitCommit()).isGreaterThan(before.getSnapshot());
    assertThat(cluster.getEventCount(Event.ATTEMPT_ENDED)).isZero();
  }

  @Test
  @DetectsMutation(
      name = "transaction-push-timestamp",
      rule = "A push releases only reads at or below its timestamp.")
  void pushDoesNotReleaseLaterRead() {
    Filter replies = holdValidatedReplies(PARTICIPANT);
    holdResolutions(PARTICIPANT);
    PendingResponse write = startCommit(id, add(KEY, 1));
    read(KEY);
    replies.release();
    write.awaitCommit();

    assertThat(read(KEY).getCounter()).isEqualTo(1);
  }

  @Test
  @DetectsMutation(
      name = "transaction-settle-proposed-flip",
      rule = "A settle answer waits for a proposed flip that names the intent.")
  void answerWaitsForProposedCommitRecord() {
    home.holdCommits();
    PendingResponse write = startCommit(id, add(KEY, 1));
    PendingResponse read = startRead(KEY);
    home.releaseCommits();

    write.awaitCommit();
    assertThat(read.awaitRecord().getCounter()).isEqualTo(1);
  }

  @Test
  @DetectsMutation(
      name = "transaction-settle-term",
      rule = "A home leader does not judge an attempt of a later term.")
  void deposedHomeDoesNotSettleAttemptOfLaterTerm() {
    home.deposeLeader();
    holdResolutions(PARTICIPANT);
    startCommit(id, add(KEY, 1)).awaitCommit();

    assertThat(read(KEY).getCounter()).isEqualTo(1);
  }

  @Test
  @DetectsMutation(
      name = "transaction-answer-names-intent",
      rule = "A settle answer applies only to the attempt and log index that it names.")
  void lateAnswerAboutEarlierAttemptKeepsIntent() {
    Filter replies = holdValidatedReplies(OTHER);
    startCommit(id, add(KEY, 1), add(OTHER_KEY, 1));
    home.replaceLeader();
    Filter deadAnswer = network.hold(isReply(SETTLED, HOME));
    startRead(KEY);
    PendingResponse retry = startCommit(id, add(KEY, 1), add(OTHER_KEY, 1));
    deadAnswer.release();
    cluster.advanceMillis(20);
    replies.release();

    retry.awaitCommit();
    assertThat(read(KEY).getCounter()).isEqualTo(1);
  }

  @Test
  @DetectsMutation(
      name = "transaction-wait-for-resolution",
      rule = "After the answer \"dead\", readers wait until the resolving entry is applied.")
  void deposedParticipantDoesNotReadPastIntentReportedDead() {
    TestReplica oldLeader = participant.getLeader();
    network.hold(
        isCall(RESOLVE, PARTICIPANT)
            .or(isCall(Call.BodyCase.GET_WATERMARK, PARTICIPANT))
            .and(isTo(oldLeader)));
    startCommit(id, add(KEY, 1)).awaitCommit();
    Filter settlement = network.hold(isCall(SETTLE, HOME).and(isFrom(oldLeader)));
    PendingResponse read = startRead(KEY);
    Filter resentRead = network.hold(isCall(MessageType.READ, PARTICIPANT));
    participant.deposeLeader();
    // The home learns the watermark of the new leader.
    cluster.advanceMillis(2_200);
    settlement.release();
    resentRead.release();

    assertThat(cluster.getEventCount(Event.SETTLED_DEAD)).isEqualTo(1);
    assertThat(read.awaitRecord().getCounter()).isEqualTo(1);
  }

  @Test
  @DetectsMutation(
      name = "transaction-watermark-resend",
      rule = "After a poll, the home resends the resolutions above the watermark.")
  void newHomeResumesResolutionFromCheckpoint() {
    Filter resolutions = holdResolutions(PARTICIPANT);
    network.hold(isCall(SETTLE, HOME));
    startCommit(id, add(KEY, 1)).awaitCommit();
    for (TestGroup group : List.of(participant, home)) {
      group.replicas.get(1).writeCheckpoint();
      group.replicas.get(1).restoreCheckpoint();
      group.replaceLeader();
    }
    resolutions.release();

    assertDrained();
    assertThat(read(KEY).getCounter()).isEqualTo(1);
  }

  @Test
  void sweeperSettlesIntentsThatNobodyReads() {
    holdResolutions(PARTICIPANT);
    commit(HOME, add(KEY, 1));
    startCommit(HOME, add(KEY, 10), check(HOME_KEY, ofTimestamp(1))).awaitConflict();
    assertThat(participant.getLeader().getStatus().getValidatedIntentCount()).isEqualTo(2);

    assertDrained();
    assertThat(read(KEY).getCounter()).isEqualTo(1);
  }

  @Test
  void queuedReadWaitsOnlyForIntentsBelowItsSnapshot() {
    holdResolutions(PARTICIPANT);
    commit(HOME, add(KEY, 1));
    Filter firstSettlement = network.hold(isCall(SETTLE, HOME));
    Filter secondSettlement = network.hold(isCall(SETTLE, OTHER));
    PendingResponse earlierRead = startRead(KEY);
    commit(OTHER, add(KEY, 2));
    PendingResponse laterRead = startRead(KEY);

    firstSettlement.release();
    assertThat(earlierRead.awaitRecord().getCounter()).isEqualTo(1);
    secondSettlement.release();
    assertThat(laterRead.awaitRecord().getCounter()).isEqualTo(3);
  }

  @Test
  void settleRequestsDoNotGrowWithReaders() {
    holdResolutions(PARTICIPANT);
    IntStream.range(0, 20).forEach(_ -> commit(HOME, add(KEY, 1)));
    cluster.advanceMillis(10);
    Filter settlement = network.hold(isCall(SETTLE, HOME));
    List<PendingResponse> reads = Stream.generate(() -> startRead(KEY)).limit(100).toList();
    settlement.release();

    assertThat(reads).allMatch(read -> read.awaitRecord().getCounter() == 20);
    assertThat(cluster.getEventCount(Event.SETTLE_REQUEST)).isEqualTo(1);
  }
}
