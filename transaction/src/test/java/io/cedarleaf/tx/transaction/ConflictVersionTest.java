package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.checkRange;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.Versions.ofTimestamp;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A conflict's current_version includes every commit that was acknowledged before. */
class ConflictVersionTest extends Scenario {
  @Test
  @DetectsMutation(
      name = "transaction-conflict-version",
      rule = "A conflict waits for the intents that may have been acknowledged.")
  void conflictNamesVersionOfUnresolvedIntent() {
    long first = commit(PARTICIPANT, put(KEY, OLD, ANY));
    commit(PARTICIPANT, put(KEY, OLD, ANY));
    holdResolutions(PARTICIPANT);
    long newest = commit(HOME, put(KEY, NEW, ANY));

    assertCurrentVersion(startCommit(OTHER, put(KEY, NEW, ofTimestamp(first))), newest);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rangeConflictNamesVersionOfUnresolvedIntent(boolean invalidatesHeads) {
    cluster.invalidatesHeads = invalidatesHeads;
    long snapshot = takeSnapshot();
    commit(PARTICIPANT, add(KEY, 1));
    holdResolutions(PARTICIPANT);
    long newest = commit(HOME, add(KEY, 1));

    assertCurrentVersion(startCommit(OTHER, checkRange(KEY.getPartition(), "", snapshot)), newest);
  }

  @Test
  @DetectsMutation(
      name = "transaction-conflict-answer-order",
      rule = "Only an answer to a later request shows that an intent was not acknowledged.")
  void answerFromBeforeTheCommitDoesNotCount() {
    commit(PARTICIPANT, put(KEY, OLD, ANY));
    Filter replies = holdValidatedReplies(PARTICIPANT);
    holdResolutions(PARTICIPANT);
    PendingResponse write = startCommit(id, put(KEY, NEW, ANY));
    Filter answers = network.hold(TestNetwork.isReply(MessageType.SETTLED, HOME));
    startRead(KEY);
    replies.release();
    long newest = write.awaitCommit();
    PendingResponse stale = startCommit(OTHER, put(KEY, NEW, ofTimestamp(1)));

    answers.release();

    assertCurrentVersion(stale, newest);
  }

  @Test
  void conflictNeitherWaitsForNorEndsLiveAttempt() {
    long version = commit(PARTICIPANT, put(KEY, OLD, ANY));
    holdValidatedReplies(PARTICIPANT);
    startCommit(id, put(KEY, NEW, ANY));

    PendingResponse stale = startCommit(OTHER, put(KEY, NEW, ofTimestamp(1)));

    assertThat(stale.isDone()).isTrue();
    assertCurrentVersion(stale, version);
    assertThat(cluster.getEventCount(Event.ATTEMPT_ENDED)).isZero();
  }

  private static void assertCurrentVersion(PendingResponse write, long expectedVersion) {
    assertThat(write.awaitConflict().getConflictsList())
        .extracting(Conflict::getCurrentVersion)
        .containsExactly(ofTimestamp(expectedVersion));
  }
}
