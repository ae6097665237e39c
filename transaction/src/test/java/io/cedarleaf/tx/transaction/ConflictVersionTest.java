package io.cedarleaf.tx.transaction;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.testing.KnownBug;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.api.Test;
import java.util.ArrayList;
import java.util.List;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Request;
import static org.assertj.core.api.Assertions.assertThat;
import static io.cedarleaf.tx.transaction.sbe.MessageType.VALIDATE;
import static io.cedarleaf.tx.transaction.sbe.MessageType.SETTLE;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.api.Versions.ofTimestamp;
import static io.cedarleaf.tx.api.Versions.ABSENT;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.Steps.checkRange;
import static io.cedarleaf.tx.api.Steps.check;
import static io.cedarleaf.tx.api.Steps.delete;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Steps.append;
import static io.cedarleaf.tx.api.Steps.add;

/** A conflict's current_version includes every commit that was acknowledged before. */
class ConflictVersionTest extends Scenario {
  @Test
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
