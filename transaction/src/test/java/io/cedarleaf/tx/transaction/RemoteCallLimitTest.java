package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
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
  void homeHoldsBoundedCommitsAndFinishesAll() {
    assertBoundedUntilCommitted(_ -> PARTICIPANT);
  }

  @Test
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

  private long getProposedBytes() {
    return participant.getLeader().uncommittedEntries.stream().mapToLong(ByteString::size).sum();
  }
}
